package store

import (
	"bytes"
	"cmp"
	"context"
	"hash/maphash"
	"slices"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/history"
)

// A checkpoint deletes a key's pointer without reading it, and so knows only that some file has
// gained garbage. A collection finds out which by marking every pointer, which reads a twentieth
// of the bank. It then takes the files with the most garbage, a piece at a time: it copies their
// live entries to a new file, and commits the new pointers. It needs room for one file.

const (
	// A file is collected once this share of it is dead.
	deadShare, thriftyDeadShare = 0.3, 0.01
	// A collection is due once deletes come to this share of the entries. Fewer may have been of
	// large values, so any will do after collectionRests times what the last one took.
	deletedShare    = 0.05
	collectionRests = 100
	// A collection ends early rather than remember more writes than this.
	maxTouched = 1 << 20
	// markStep pointers are read at a time.
	markStep = 8 << 10
)

// A collection belongs to one goroutine, except that checkpoints touch it under the volume's lock.
type collection struct {
	*Shard
	began bankStamp
	sweep history.Sweep
	// touched has the hashes of the keys that were written since the marking. Their entries may have died.
	touched map[uint64]struct{}
}

type move struct {
	slot topology.Slot
	placement
}

func (c *collection) touch(entryKey []byte) {
	if c != nil {
		c.touched[maphash.Bytes(hashSeed, entryKey)] = struct{}{}
	}
}

// collect frees the live bank's garbage, if that is due.
func (v *volume) collect(ctx context.Context, roomBytes func() int64) error {
	c, pinned, err := v.beginCollection(v.garbageDue)
	if c == nil {
		return err
	}
	defer c.end()
	s, began := v.store, v.store.now()
	err = c.eachPointer(ctx, pinned, func(_ []byte, at pointer, _ summary) error { return c.sweep.Marks.Mark(pinned.files, at) })
	v.upkeep.collectAt = s.now().Add(collectionRests * s.now().Sub(began))

	done := err == nil
	for victims := c.victims(); len(victims) > 0 && err == nil; {
		var piece []history.Extent
		piece, victims = c.cutPiece(victims, roomBytes())
		var moved bool
		moved, err = c.evacuate(ctx, piece)
		done = done && moved
	}
	v.writing.Lock()
	defer v.writing.Unlock()
	if b := &v.saved.banks[c.bank]; done {
		b.deletes = max(0, b.deletes-c.began.deletes)
	}
	return c.note(err)
}

func (v *volume) garbageDue(sh *Shard, b *bankStamp) bool {
	thrifty := v.store.pacing.thrifty.Load()
	if thrifty && !v.upkeep.thrifty { // what was too little before may now be worth it
		b.deletes = max(b.deletes, 1)
	}
	v.upkeep.thrifty = thrifty
	due := thrifty || float64(b.deletes) >= deletedShare*float64(b.total().Entries) || !v.store.now().Before(v.upkeep.collectAt)
	return due && b.deletes > 0 && len(b.files) > 0 && sh.Damage() == nil
}

// beginCollection returns nil unless one is due for the live bank.
func (v *volume) beginCollection(due func(*Shard, *bankStamp) bool) (*collection, *pinnedBank, error) {
	v.writing.Lock()
	defer v.writing.Unlock()
	sh, b := v.banks[v.saved.live], &v.saved.banks[v.saved.live]
	if !due(sh, b) {
		return nil, nil, nil
	}
	pinned, err := sh.pin()
	if err != nil {
		return nil, nil, err
	}
	v.store.pacing.garbage.Store(upkeepDoublings - checkpointDoublings)
	v.upkeep.collection = &collection{
		Shard: sh, began: *b, touched: map[uint64]struct{}{},
		sweep: history.Sweep{Marks: history.Marks{}, Pacer: &v.store.pacing.upkeep},
	}
	return v.upkeep.collection, pinned, nil
}

func (c *collection) end() {
	c.store.pacing.garbage.Store(0)
	c.writing.Lock()
	defer c.writing.Unlock()
	c.upkeep.collection = nil
}

type pointerVisitor func(key []byte, at pointer, of summary) error

// eachPointer visits all that a bank has, and closes it.
func (c *collection) eachPointer(ctx context.Context, pinned *pinnedBank, visit pointerVisitor) (err error) {
	for from := appendKey(nil, c.bounds.First, nil); from != nil && err == nil; err = cmp.Or(err, ctx.Err()) {
		c.sweep.Pacer.Step(func() { from, err = pinned.somePointers(from, markStep, visit) })
	}
	return cmp.Or(err, pinned.close())
}

// somePointers visits so many of the bank's pointers from a key on, and returns the next key.
func (p *pinnedBank) somePointers(from []byte, count int, visit pointerVisitor) (next []byte, err error) {
	it, err := p.iterateTier(historyTier(p.shard.bank), span{from, appendKey(nil, p.shard.bounds.End, nil)})
	if err != nil {
		return nil, err
	}
	for more := it.First(); more && it.err == nil; more = it.Next() {
		if count--; count < 0 {
			next = bytes.Clone(it.Key())
			break
		}
		if at, of, ok := it.pointer(); ok {
			it.err = visit(it.Key(), at, of)
		}
	}
	return next, it.Close()
}

// victims returns the files that are worth collecting, the deadest first. Small ones that
// earlier collections left go along with them.
func (c *collection) victims() []history.Extent {
	least := deadShare
	if c.upkeep.thrifty {
		least = thriftyDeadShare
	}
	share := func(e history.Extent) float64 { return float64(c.sweep.Marks.DeadBytes(e)) / float64(e.Bytes) }
	files := slices.SortedStableFunc(slices.Values(c.began.files), func(a, b history.Extent) int { return cmp.Compare(share(b), share(a)) })
	if share(files[0]) < least {
		return nil
	}
	small := c.fileBytes(&c.began) / 8
	return slices.DeleteFunc(files, func(e history.Extent) bool { return share(e) < least && (e.Bytes >= small || e.Number == c.began.tail) })
}

// cutPiece returns the first victims whose live entries fit in one file, and in the room.
func (c *collection) cutPiece(victims []history.Extent, roomBytes int64) (piece, rest []history.Extent) {
	var live history.Extent
	for i, e := range victims {
		live.Bytes += c.sweep.Marks.LiveBytes(e.Number)
		live.Entries += e.Entries * c.sweep.Marks.LiveBytes(e.Number) / e.Bytes
		if live.Bytes > max(roomBytes, 0) || i > 0 && (live.Bytes > c.fileBytes(&c.began) || live.Entries > history.MaxFileEntries) {
			return victims[:i], victims[max(i, 1):]
		}
	}
	return victims, nil
}

// evacuate moves the live entries of some files, deletes those, and reports whether it did for all.
func (c *collection) evacuate(ctx context.Context, piece []history.Extent) (all bool, err error) {
	files := c.holdFiles()
	defer files.Release()
	asked := len(piece)
	if piece = c.seal(piece); len(piece) == 0 {
		return false, nil
	}
	out := c.history.NewWriter(nil, history.MaxFileBytes, c.sweep.Pacer)
	defer out.Close()
	var moves []move
	var keys slab
	for _, e := range piece {
		unread := c.sweep.Visit(files.Find(e.Number), 0, func(was pointer, key, value []byte) bool {
			m := move{slotOfKey(key), placement{key: keys.bound(History, key[slotKeyBytes:]).key(), was: was, of: summarize(value)}}
			m.at, err = out.Add(key, value)
			moves, err = append(moves, m), cmp.Or(err, ctx.Err())
			return err == nil
		})
		if err = cmp.Or(err, unread); err != nil {
			return false, err
		}
	}
	return len(piece) == asked, c.commitMoves(piece, out, moves)
}

// seal keeps checkpoints from adding to some files, and returns those that are still as they were marked.
func (c *collection) seal(piece []history.Extent) []history.Extent {
	c.writing.Lock()
	defer c.writing.Unlock()
	b := &c.saved.banks[c.bank]
	return slices.DeleteFunc(slices.Clone(piece), func(e history.Extent) bool {
		if e.Number == b.tail {
			b.tail = 0
		}
		return !slices.Contains(b.files, e) || len(c.touched) > maxTouched
	})
}

func (c *collection) commitMoves(piece []history.Extent, out *history.Writer, moves []move) error {
	written, err := out.Finish()
	if err != nil {
		return err
	}
	slices.SortFunc(moves, func(a, b move) int { return cmp.Or(cmp.Compare(a.slot, b.slot), bytes.Compare(a.key, b.key)) })
	c.writing.Lock()
	defer c.writing.Unlock()
	if !slices.Contains(c.saved.banks[c.bank].files, piece[0]) {
		return nil // the bank has been erased
	}
	slots, placed, err := c.stillLive(moves)
	if err != nil {
		return err
	}
	err = c.commit(nil, func(b batch, next *stamp) (err error) {
		c.addFiles(written)
		bank := &next.banks[c.bank]
		bank.record(written)
		for _, e := range piece {
			bank.forget(e.Number)
		}
		w := slotWriter{batch: b, bank: c.bank}
		for i := 0; i < len(slots) && err == nil; i++ {
			err = w.writePointers(slots[i], placed[i])
		}
		return err
	})
	if err != nil {
		return err
	}
	breathe := c.store.newSpell()
	for i, number := range slots {
		c.retire(c.slot(number), nil, placed[i], breathe)
	}
	c.dropFiles()
	return nil
}

// stillLive groups by slot the moves of the entries that the base still points to.
func (c *collection) stillLive(moves []move) (slots []topology.Slot, placed [][]placement, err error) {
	var key []byte
	for _, m := range moves {
		key = appendEntryKey(key[:0], m.slot, m.key)
		if _, touched := c.touched[maphash.Bytes(hashSeed, key)]; touched {
			if at, err := c.pointerOf(append(appendKey(key[:0], m.slot, []byte{byte(History)}), m.key...)); err != nil {
				return nil, nil, err
			} else if at != m.was {
				continue
			}
		}
		if len(slots) == 0 || slots[len(slots)-1] != m.slot {
			slots, placed = append(slots, m.slot), append(placed, nil)
		}
		placed[len(placed)-1] = append(placed[len(placed)-1], m.placement)
	}
	return slots, placed, nil
}
