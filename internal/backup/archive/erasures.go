package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/data/sends"
	"github.com/homestead-db/homestead/internal/storage/once"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// An erasure leaves a tombstone among a shard's data, for good. A generation has a list of those
// that its copy and its log have, so a reader of an earlier date finds them without reading either.

// tombstones are the effects that put some.
type tombstones []byte

func (t *tombstones) Code(c *wire.Codec) {
	c.Stamp()
	c.Bytes((*[]byte)(t))
}

func (t *tombstones) gather(effects []byte) {
	for w := range store.Writes(effects) {
		if _, _, erased := erasureIn(w); erased {
			*t = store.AppendPut(*t, w)
		}
	}
}

func erasureIn(w store.Write) (name []byte, atMillis int64, erased bool) {
	if !w.Put {
		return nil, 0, false
	}
	return layout.Erasure(w.Slot, w.Space, w.Key, w.Value)
}

func (t *tombstones) save(ctx context.Context, g *Generation, name string) (err error) {
	if len(*t) > 0 {
		_, err = g.archive.save(ctx, g.folder+erasedFolder+name, t)
	}
	return err
}

// An erasure is a partition's last.
type erasure struct {
	atMillis  int64
	tombstone store.Write
}

// erasures returns the last of each partition that bears on the moment.
//
// Tombstones stay for good, so an earlier generation's are in the copy that
// is read, unless an order has given them up. The user was then served again, and such an erasure must not hide their later writes.
// The furthest generation counts even if it is an earlier one, as a second writer can go on with that.
func (m *Moment) erasures(ctx context.Context, shard topology.Shard) (map[string]erasure, error) {
	kin, err := m.kin(ctx, shard)
	if err != nil {
		return nil, err
	}
	var lists []tombstones
	for _, other := range append(kin, shard) {
		some, err := m.tombstonesIn(ctx, other, m.generations[shard])
		if lists = append(lists, some...); err != nil {
			return nil, err
		}
	}
	all := lastErasures(lists...)
	maps.DeleteFunc(all, func(name string, _ erasure) bool { return m.ShardOf([]byte(name)) != shard })
	return all, nil
}

// tombstonesIn returns those of a shard that bear on a generation, which may be of another.
func (m *Moment) tombstonesIn(ctx context.Context, shard topology.Shard, read *Generation) ([]tombstones, error) {
	ctx = WithoutJournals(ctx) // which have no erasures
	generations, err := m.skimmed(ctx, shard)
	if err != nil {
		return nil, err
	}
	lists, last := make([]tombstones, len(generations)), furthest(generations)
	return lists, inParallel(ctx, len(generations), func(ctx context.Context, i int) error {
		if g := generations[i]; g == last || g.folder == read.folder {
			return g.findTombstones(ctx, &lists[i], g.folder != read.folder, m.chosenRanks())
		} else if g.folder > read.folder { // whose erasures the furthest has too, unless they were given up
			_, err := g.readLists(ctx, &lists[i])
			return err
		}
		return nil
	})
}

func lastErasures(lists ...tombstones) map[string]erasure {
	all := map[string]erasure{}
	for _, list := range lists {
		for w := range store.Writes(list) {
			if name, at, _ := erasureIn(w); at >= all[string(name)].atMillis {
				all[string(name)] = erasure{at, w}
			}
		}
	}
	return all
}

// readLists adds the tombstones of the lists that are sound, and returns their names.
func (g *Generation) readLists(ctx context.Context, t *tombstones) (sound map[string]bool, _ error) {
	names, err := g.archive.names(ctx, g.folder+erasedFolder)
	if err != nil {
		return nil, err
	}
	lists := make([]tombstones, len(names))
	err = inParallel(ctx, len(names), func(ctx context.Context, i int) error {
		if err := g.archive.load(ctx, g.folder+erasedFolder+names[i], &lists[i]); !errors.Is(err, ErrDamaged) {
			return err
		}
		return nil
	})
	sound = map[string]bool{}
	for i, list := range lists {
		*t, sound[names[i]] = append(*t, list...), len(list) > 0
	}
	return sound, err
}

// findTombstones adds those of the log, and perhaps of the copy. Where a list is damaged, it reads what that was made from.
func (g *Generation) findTombstones(ctx context.Context, t *tombstones, withCopy bool, ranks []rank) error {
	if err := g.Load(ctx); err != nil {
		return err
	}
	sound, err := g.readLists(ctx, t)
	if err != nil {
		return err
	}
	unlisted := g.unlisted
	for name, ok := range sound {
		if !ok && name != copyName {
			unlisted = append(unlisted, segmentName{name: name})
		}
	}
	for _, fetched := range g.fetch(ctx, unlisted) {
		s, err := fetched()
		if err != nil {
			return err
		}
		*t = append(*t, s.tombstones()...)
	}
	if !withCopy || sound[copyName] || g.Copy.Erasures == noErasures || g.Copy.Erasures != someErasures && !g.hasCopy {
		return nil
	}
	var parts index
	if err := g.archive.load(ctx, g.folder+indexName, &parts); err != nil {
		return err
	}
	copied := merge{advanced: func(int64) {}}
	for _, part := range parts {
		copied.add(&g.archive.objects, part, ranks)
	}
	return copied.each(ctx, func(i *item, _ bool) error {
		t.gather(i.effects)
		return nil
	})
}

// auditLists names a list that cannot be read.
func (g *Generation) auditLists(ctx context.Context) (map[string]erasure, error) {
	var t tombstones
	sound, err := g.readLists(ctx, &t)
	for name, ok := range sound {
		if !ok && err == nil {
			err = fmt.Errorf("%w: %s%s%s is cut short, or has been changed", ErrDamaged, g.folder, erasedFolder, name)
		}
	}
	return lastErasures(t), err
}

// Erasures returns when each of a shard's partitions was last erased, as far as the archive knows now.
func (m *Moment) Erasures(ctx context.Context, shard topology.Shard) (atMillis map[string]int64, _ error) {
	all, err := m.erasures(ctx, shard)
	atMillis = map[string]int64{}
	for name, e := range all {
		atMillis[name] = e.atMillis
	}
	return atMillis, err
}

// isIn reports whether a partition's effects have the erasure behind them.
func (e *erasure) isIn(effects []byte) bool {
	for w := range store.Writes(effects) {
		if _, at, erased := erasureIn(w); erased && at >= e.atMillis {
			return true
		}
	}
	return false
}

// without returns what it leaves of earlier effects: its tombstone, the ONCE ids without their replies, and what makes sends run once.
func (e *erasure) without(effects []byte) (_ []byte, dropped bool) {
	left := store.AppendPut(nil, e.tombstone)
	for w := range store.Writes(effects) {
		if w, outlasts := AfterErasure(w); outlasts {
			left = store.AppendPut(left, w)
		} else if _, isKey := layout.UserKey(w.Space, w.Key); isKey {
			dropped = true
		}
	}
	return left, dropped
}

// AfterErasure returns what is left of something that an erased partition had stored, if anything.
func AfterErasure(w store.Write) (_ store.Write, outlasts bool) {
	if w.Space == store.Outcomes && !once.IsMarker(w.Key) {
		w.Value = once.Redacted(w.Value)
		return w, true
	}
	return w, sends.Owns(w)
}

// notesErasure reports whether the lists have a partition's tombstone, if it has one.
func (r *reading) notesErasure(p *Partition) bool {
	for w := range store.Writes(p.Effects) {
		if _, at, erased := erasureIn(w); erased {
			return r.erased[string(p.Name)].atMillis >= at
		}
	}
	return true
}
