package store

import "github.com/homestead-db/homestead/internal/base/topology"

// A transaction that takes long must hold neither its slot nor its Pending. So it runs on a
// fork of that, on any goroutine, and leaves a Draft for a short transaction to commit.
// Nothing checks that what it read is still so: its caller keeps other writers off those keys.

// A Fork is a private copy of one slot's pending writes.
type Fork struct {
	pending *Pending
	slot    topology.Slot
}

// Fork copies a slot's pending writes. No transaction may be open on p.
func (p *Pending) Fork(slot topology.Slot) Fork {
	own := p.shard.NewPending()
	for number := p.writes.First(); number != p.writes.End(); number++ {
		if w := p.writes.At(number); w.slot == slot {
			own.push(*w)
		}
	}
	if own.committed = own.writes.End(); own.writes.Len() > 0 {
		p.memory = arena{} // as the fork may outlast those writes
	}
	return Fork{own, slot}
}

// A Draft is the writes of a transaction on a fork.
type Draft struct {
	writes    []pendingWrite
	bytes     int
	dependsOn uint64
}

// Draft is Shard.Read for a writable transaction, which is detached.
func (f Fork) Draft(tx *Tx, run func()) (d Draft, err error) {
	p := f.pending
	err = p.shard.Read(tx, f.slot, func() {
		tx.pending = p
		tx.Detach()
		run()
		d = Draft{writes: d.writes[:0], dependsOn: tx.dependsOn}
		for number := p.committed; number != p.writes.End(); number++ {
			if w := p.writes.At(number); p.isEffect(number) {
				d.writes, d.bytes = append(d.writes, *w), d.bytes+len(w.record)
			}
		}
	})
	return d, err
}

// Redo makes a draft's writes in a writable transaction on its slot, and copies none of their data.
func (tx *Tx) Redo(d *Draft) {
	tx.dependsOn = max(tx.dependsOn, d.dependsOn)
	for _, w := range d.writes {
		tx.pending.push(w)
	}
	tx.writtenBytes += d.bytes
}

// Size returns the number of a draft's writes, and their bytes.
func (d *Draft) Size() (writes, bytes int) { return len(d.writes), d.bytes }
