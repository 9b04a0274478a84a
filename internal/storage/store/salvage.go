package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/homestead-db/homestead/internal/storage/history"
)

// Damage to a history file is mended without a copy of the shard. A salvage follows every pointer
// into the file, and so finds the keys whose values are lost. The shard's owner gets those from
// any other replica, however far that has applied: a pointer has its value's hash. The file is
// then collected like any other, with those values in place of the damaged ones.

// A file that has lost more than this is damage to the whole bank.
const maxLostValues, maxLostBytes = 16 << 10, 64 << 20

var errTooFlawed = fmt.Errorf("%w: too much of a history file is lost", ErrDamaged)

// flaws are a bank's damaged files.
type flaws struct {
	first atomic.Pointer[history.Flaw] // nil while there are none

	mu    sync.Mutex // under which no other is taken
	files []*history.Flaw
	lost  map[string]*lostValue // by the key of its entry
}

type lostValue struct {
	file  history.Number
	of    summary
	value []byte // nil until it is found
}

func (f *flaws) add(flaw *history.Flaw) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !slices.ContainsFunc(f.files, func(known *history.Flaw) bool { return known.At.File() == flaw.At.File() }) {
		f.files = append(f.files, flaw)
		f.first.Store(f.files[0])
	}
}

func (f *flaws) drop(mended func(history.Number) bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.files = slices.DeleteFunc(f.files, func(flaw *history.Flaw) bool { return mended(flaw.At.File()) })
	maps.DeleteFunc(f.lost, func(_ string, l *lostValue) bool { return mended(l.file) })
	if len(f.files) == 0 {
		f.first.Store(nil)
	} else {
		f.first.Store(f.files[0])
	}
}

// ready returns a damaged file that waits for no value, or zero.
func (f *flaws) ready() history.Number {
	f.mu.Lock()
	defer f.mu.Unlock()
	waiting := map[history.Number]bool{}
	for _, l := range f.lost {
		waiting[l.file] = waiting[l.file] || l.value == nil
	}
	for _, flaw := range f.files {
		if !waiting[flaw.At.File()] {
			return flaw.At.File()
		}
	}
	return 0
}

// replacement returns the value that was found for an entry, or else notes that one is wanted.
func (f *flaws) replacement(key []byte, m move) []byte {
	f.mu.Lock()
	defer f.mu.Unlock()
	if l := f.lost[string(key)]; l != nil && l.of == m.of {
		return l.value
	}
	if f.lost == nil {
		f.lost = map[string]*lostValue{}
	}
	f.lost[string(key)] = &lostValue{file: m.was.File(), of: m.of}
	return nil
}

// Salvage says how a damaged bank can be mended in place, if it can: with the values that another
// replica's Recall gives for some keys. If none is wanted, the rest is up to Reclaim.
func (sh *Shard) Salvage() (wanted [][]byte, possible bool) {
	if sh.forfeit.Load() || sh.damage.Load() != nil {
		return nil, false
	}
	sh.flaws.mu.Lock()
	defer sh.flaws.mu.Unlock()
	for key, l := range sh.flaws.lost {
		if l.value == nil {
			wanted = append(wanted, []byte(key))
		}
	}
	slices.SortFunc(wanted, bytes.Compare)
	return wanted, true
}

// Recall returns the value of such a key, or nil. Any goroutine may call it.
func (sh *Shard) Recall(key []byte) (value []byte) {
	if len(key) < slotKeyBytes || slotOfKey(key) < sh.bounds.First || slotOfKey(key) >= sh.bounds.End {
		return nil
	}
	var tx Tx
	if sh.Read(&tx, slotOfKey(key), func() { value, _ = tx.Get(History, key[slotKeyBytes:]) }) != nil {
		return nil
	}
	return value
}

// Supply reports whether a value is one that is wanted.
func (sh *Shard) Supply(key, value []byte) bool {
	of := summarize(value)
	sh.flaws.mu.Lock()
	defer sh.flaws.mu.Unlock()
	l := sh.flaws.lost[string(key)]
	if l == nil || l.value != nil || l.of != of {
		return false
	}
	l.value = append([]byte{}, value...)
	return true
}

// salvage goes as far as it can with each of the live bank's damaged files.
func (v *volume) salvage(ctx context.Context, _ func() int64) error {
	for {
		var n history.Number
		c, pinned, err := v.beginCollection(func(sh *Shard, b *bankStamp) bool {
			if n = sh.flaws.ready(); n != 0 && n == b.tail {
				b.tail = 0
			}
			return n != 0 && sh.damage.Load() == nil
		})
		if c == nil {
			return err
		}
		err = c.salvageFile(ctx, pinned, n)
		if c.end(); err != nil {
			return c.note(err)
		}
	}
}

func (c *collection) salvageFile(ctx context.Context, pinned *pinnedBank, n history.Number) error {
	mended := func() { c.flaws.drop(func(m history.Number) bool { return m == n }) }
	i := slices.IndexFunc(c.began.files, func(e history.Extent) bool { return e.Number == n })
	if i < 0 { // it was a snapshot's
		mended()
		return pinned.close()
	}
	file := pinned.files.Borrow(n)
	defer file.Release()
	var moves []move
	var keys slab
	if err := c.eachPointer(ctx, pinned, func(key []byte, at pointer, of summary) error {
		if at.File() == n {
			moves = append(moves, move{slotOfKey(key), placement{key: keys.bound(History, key[slotKeyBytes+1:]).key(), was: at, of: of}})
		}
		return nil
	}); err != nil {
		return err
	}
	slices.SortFunc(moves, func(a, b move) int { return cmp.Compare(a.was.Address, b.was.Address) })

	out := c.history.NewWriter(nil, history.MaxFileBytes, c.sweep.Pacer)
	defer out.Close()
	whole, err := c.copySound(ctx, file, moves, out)
	if whole && err == nil {
		if err = c.commitMoves(c.began.files[i:i+1], out, moves); err == nil {
			mended()
		}
	}
	return err
}

// copySound writes the moves' values, until it finds one that is still wanted. It notes all of those.
func (c *collection) copySound(ctx context.Context, from *history.File, moves []move, out *history.Writer) (whole bool, err error) {
	var key []byte
	lostValues, lostBytes := 0, 0
	whole = true
	for i := 0; i < len(moves) && err == nil; i++ {
		m := &moves[i]
		key = appendEntryKey(key[:0], m.slot, m.key)
		var value []byte
		if _, value, err = c.sweep.Read(from, m.was); errors.Is(err, ErrDamaged) {
			if lostValues, lostBytes = lostValues+1, lostBytes+int(m.was.Length); lostValues > maxLostValues || lostBytes > maxLostBytes {
				return false, errTooFlawed
			}
			value, err = c.flaws.replacement(key, *m), nil
			whole = whole && value != nil
		}
		if err = cmp.Or(err, ctx.Err()); whole && err == nil {
			m.at, err = out.Add(key, value)
		}
	}
	return whole, err
}
