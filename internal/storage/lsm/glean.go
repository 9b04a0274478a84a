package lsm

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// A gleaner goes through a span in which some table is damaged. It reads each table alone, but only to learn
// which keys there may be. Every value comes from an ordinary lookup, which goes from the newest layer down and
// fails if it needs the damaged block. It passes that table only if its filter shows it to lack the key, so no
// value that was replaced or deleted comes back.
type gleaner struct {
	base   *Pebble
	within Span
	held   Pinned         // and with it the tables' files
	tables []gleanedTable // yet to be opened, by their first keys
	open   []*gleanedTable
	// opaque tables fail every lookup that reaches them, and slowly. So the keys beneath them are not tried.
	opaque     []gleanedTable
	key, value []byte
	err        error // other than damage
}

type gleanedTable struct {
	pebble.SSTableInfo
	level  int
	reader *sstable.Reader
	keys   sstable.Iterator
	key    []byte // nil at the end, or at any damage
	next   func()
}

func (p *Pebble) glean(within Span) *gleaner {
	g := &gleaner{base: p, within: within}
	for g.held == nil && g.err == nil {
		g.err = g.hold()
	}
	return g
}

// hold lists the tables, and keeps them. It holds nothing if a merge comes between.
func (g *gleaner) hold() error {
	before, err := g.list()
	if err != nil {
		return err
	}
	held, err := g.base.Pin()
	if err != nil {
		return err
	}
	after, err := g.list()
	if err != nil || !slices.EqualFunc(before, after, func(a, b gleanedTable) bool { return a.FileNum == b.FileNum }) {
		return errors.Join(err, held.Close())
	}
	g.held, g.tables = held, after
	return nil
}

func (g *gleaner) list() (tables []gleanedTable, err error) {
	levels, err := g.base.db.SSTables()
	for level, all := range levels {
		for _, t := range all {
			if bytes.Compare(t.Smallest.UserKey, g.within.End) < 0 && bytes.Compare(t.Largest.UserKey, g.within.Start) >= 0 {
				tables = append(tables, gleanedTable{SSTableInfo: t, level: level})
			}
		}
	}
	slices.SortStableFunc(tables, func(a, b gleanedTable) int { return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	return tables, err
}

// next moves to the next key whose value can be had.
func (g *gleaner) next() (found bool) {
	for !found && g.err == nil {
		first := g.first()
		if first == nil {
			break
		}
		g.key = append(g.key[:0], first...)
		readable := false
		for _, t := range g.open {
			if !bytes.Equal(t.key, g.key) {
				continue
			}
			readable = readable || !slices.ContainsFunc(g.opaque, func(o gleanedTable) bool { return o.hides(t) })
			if t.next(); t.key == nil {
				g.closeTable(t)
			}
		}
		g.open = slices.DeleteFunc(g.open, func(t *gleanedTable) bool { return t.key == nil })
		if readable {
			g.note(g.base.getNewest(g.key, func(value []byte) { g.value, found = append(g.value[:0], value...), true }))
		}
	}
	return found && g.err == nil
}

// first returns the lowest key that any table is at, and opens those that may have one as low.
func (g *gleaner) first() (key []byte) {
	for {
		for _, t := range g.open {
			if key == nil || bytes.Compare(t.key, key) < 0 {
				key = t.key
			}
		}
		if len(g.tables) == 0 || key != nil && bytes.Compare(g.tables[0].Smallest.UserKey, key) > 0 {
			return key
		}
		t := &g.tables[0]
		g.tables = g.tables[1:]
		if err := MarkDamage(t.begin(g.base, g.within)); err != nil {
			g.note(err)
			g.opaque = append(g.opaque, *t)
		}
		if t.key == nil {
			g.closeTable(t)
		} else {
			g.open = append(g.open, t)
		}
	}
}

func (g *gleaner) note(err error) { g.err = cmp.Or(g.err, UnlessDamage(err)) }

func (g *gleaner) closeTable(t *gleanedTable) {
	if t.keys != nil {
		g.note(MarkDamage(t.keys.Close()))
	}
	if t.reader != nil {
		g.note(MarkDamage(t.reader.Close()))
	}
}

func (g *gleaner) close() error {
	for _, t := range g.open {
		g.closeTable(t)
	}
	if g.held != nil {
		g.note(g.held.Close())
	}
	return g.err
}

// begin moves to a table's first key in a span. It fails if the table lacks something that every lookup needs.
func (t *gleanedTable) begin(p *Pebble, within Span) error {
	e, ctx := p.engine, context.Background()
	name := e.FS.PathJoin(p.dir, tableName(uint64(t.BackingSSTNum)))
	file, err := e.FS.Open(name)
	if err != nil {
		return markUnreadable(err)
	}
	if file, err = e.tableFS(p.known).check(file, name); err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	if t.reader, err = sstable.NewReader(ctx, readable, p.reading); err != nil {
		return cmp.Or(err, readable.Close())
	}
	if t.keys, err = t.reader.NewIter(sstable.NoTransforms, nil, within.End, sstable.AssertNoBlobHandles); err != nil {
		return err
	}
	absent := append(bytes.Clone(within.Start), "\x00 is in no filter"...)
	t.keys.SeekPrefixGE(absent, absent, 0)
	unfiltered := t.keys.Error()
	kv := t.keys.SeekGE(within.Start, 0)
	t.next = func() { // a patch needs a whole value, so that is all to look for
		for ; kv != nil; kv = t.keys.Next() {
			if kind := kv.Kind(); (kind == pebble.InternalKeyKindSet || kind == pebble.InternalKeyKindSetWithDelete) && !bytes.Equal(kv.K.UserKey, t.key) {
				t.key = append(t.key[:0], kv.K.UserKey...)
				return
			}
		}
		t.key = nil
	}
	t.next()
	deletions, err := t.reader.NewRawRangeDelIter(ctx, sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if deletions != nil {
		deletions.Close()
	}
	return cmp.Or(unfiltered, err)
}

// hides reports whether a lookup of the key that another table is at would come to this one first.
func (t *gleanedTable) hides(other *gleanedTable) bool {
	above := t.level < other.level || t.level == other.level && t.LargestSeqNum >= other.LargestSeqNum
	return above && bytes.Compare(t.Smallest.UserKey, other.key) <= 0 && bytes.Compare(other.key, t.Largest.UserKey) <= 0
}
