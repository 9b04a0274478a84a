package store

import "github.com/homestead-db/homestead/internal/topology"

// lockedSteps is how many records a read-only transaction may look at before it
// lets go of its slot's lock, so that a long read never holds up the loop.
const lockedSteps = 256

// A Tx is a consistent view of one slot. The zero value is ready for Begin, and
// so is a Tx that has ended. It holds the slot's lock, so a goroutine has one
// open at a time, and does not call the shard's methods meanwhile.
//
// Everything that a Tx returns is immutable and stays valid until End. After a
// storage error, reads report keys as missing, and End returns the error.
type Tx struct {
	shard *Shard
	slot  *slot
	err   error

	view     *view // made by the first Scan
	steps    int
	detached bool // the lock is released, and every read goes to the view

	filledBytes int // added to the cache
	memory      slab
	key         []byte

	// Only in writable transactions.
	pending      *Pending
	undo         []pendingWrite // what each uncommitted write replaced
	writtenBytes int
	dependsOn    uint64
}

// Begin starts a read-only transaction. Any goroutine may call it.
func (sh *Shard) Begin(tx *Tx, slot topology.Slot) {
	tx.shard, tx.slot, tx.dependsOn = sh, sh.slot(slot), 0
	tx.slot.mu.Lock()
}

// End finishes the transaction and discards its uncommitted writes. If it
// returns an error, what the transaction read means nothing.
func (tx *Tx) End() error {
	if tx.pending != nil {
		tx.Rollback(0)
	}
	if !tx.detached {
		tx.slot.mu.Unlock()
	}
	if tx.view != nil && tx.view.base != nil {
		tx.fail(tx.view.base.close())
	}
	if tx.filledBytes > 0 {
		tx.shard.store.budget.trim(evictionsFor(tx.filledBytes))
	}
	err := tx.err
	tx.err, tx.view, tx.pending = nil, nil, nil
	tx.steps, tx.detached, tx.filledBytes = 0, false, 0
	return err
}

// Err returns the storage error that End is going to return, if any.
func (tx *Tx) Err() error { return tx.err }

func (tx *Tx) fail(err error) {
	if tx.err == nil {
		tx.err = err
	}
}

// Get returns a key's value.
func (tx *Tx) Get(space Space, key []byte) (value []byte, ok bool) {
	r := tx.find(space, key)
	if r == nil || r.operation() != opPut {
		return nil, false
	}
	return r.value(), true
}

func (tx *Tx) find(space Space, key []byte) record {
	if tx.detached {
		return tx.findInView(space, key)
	}
	if tx.pending != nil {
		if r := tx.findPending(space, key); r != nil {
			return r
		}
	}
	if r := tx.slot.get(space, key); r != nil || tx.slot.complete {
		return r
	}
	return tx.load(space, key)
}

// load reads a key from the base, and caches the answer, even if that is
// "missing".
func (tx *Tx) load(space Space, key []byte) record {
	var r record
	tx.key = append(appendKey(tx.key[:0], tx.slot.number, []byte{byte(space)}), key...)
	err := tx.shard.store.base.get(tx.key, func(value []byte) {
		r = tx.memory.record(opPut, space, tx.key[slotKeyBytes+1:], value)
	})
	if err != nil {
		tx.fail(err)
		return nil
	}
	if r == nil {
		r = tx.memory.record(opDelete, space, key, nil)
	}
	if !tx.slot.cache.crowded() {
		tx.slot.fill(r)
		tx.filledBytes += len(r)
	}
	tx.step()
	return r
}

func (tx *Tx) findInView(space Space, key []byte) (found record) {
	tx.key = append(append(tx.key[:0], key...), 0)
	tx.fail(tx.view.scan(newBounds(&tx.memory, space, key, tx.key), nil, &tx.memory, func(r record) bool {
		found = r
		return false
	}))
	return found
}

// Scan visits the keys from from up to, but not including, to, until visit
// returns false. A nil bound is no bound. Visit may read but must not write.
func (tx *Tx) Scan(space Space, from, to []byte, reverse bool, visit func(key, value []byte) bool) {
	b := newBounds(&tx.memory, space, from, to)
	b.reverse = reverse
	var top cursor
	if tx.pending != nil {
		top = tx.pendingCursor(b)
	}
	if !tx.detached {
		// Sorting the originals, rather than the view's copies, keeps the work
		// for later transactions.
		tx.slot.active.sort(space)
		tx.slot.frozen.sort(space)
		tx.captureView()
	}
	tx.fail(tx.view.scan(b, top, &tx.memory, func(r record) bool {
		tx.step()
		return r.operation() != opPut || visit(r.name()[1:], r.value())
	}))
}

// captureView runs under the slot's lock, so each call sees the same content.
func (tx *Tx) captureView() {
	s := tx.slot
	v := s.capture()
	if tx.view != nil {
		v.base = tx.view.base
	} else if !s.erased {
		var err error
		v.base, err = tx.shard.store.base.pin(spanOf(topology.SlotRange{First: s.number, End: s.number + 1}))
		tx.fail(err)
	}
	tx.view = &v
}

// step counts work done under the slot's lock, and detaches once there was too
// much. A writable transaction runs on the loop, and so has no one to yield to.
func (tx *Tx) step() {
	if tx.steps++; tx.steps == lockedSteps && tx.pending == nil {
		tx.captureView()
		tx.detached = true
		tx.slot.mu.Unlock()
	}
}
