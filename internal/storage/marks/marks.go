// Package marks keeps a node's group.Marks in shared memory, which outlives the process
// and is gone after a reboot.
package marks

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/storage/provenance"
)

// A slot is a checksum, and then a mark's four numbers. A process that is killed while it
// stores one leaves no mark, which only costs it trust.
const (
	wordBytes = 8
	slotBytes = 5 * wordBytes
	sumsBytes = 2 * wordBytes
)

// A Table has a slot for each shard. It implements group.Marks.
type Table struct {
	// Instance is drawn when a table is made, and so tells it from its node's others.
	Instance uint64
	founding uint64
	imprint  uint64
	place    uint64
	roster   *Roster
	slots    []byte
	sums     []byte // of the tied file's last two versions
	address  []byte // see Inherit
	release  func() error
}

func (t *Table) slot(shard topology.Shard) (checksum, mark []byte) {
	slot := t.slots[int(shard)*slotBytes:][:slotBytes]
	return slot[:wordBytes], slot[wordBytes:]
}

// Bind says which founding the node's folder is of. The marks of any other are not found.
func (t *Table) Bind(founding uint64) { t.founding = founding }

// Load returns the last mark that was stored for a shard.
func (t *Table) Load(shard topology.Shard) (provenance.AckWatermark, bool) {
	checksum, mark := t.slot(shard)
	if binary.NativeEndian.Uint64(checksum) != xxhash.Sum64(mark)^t.founding {
		return provenance.AckWatermark{}, false
	}
	word := func(i int) uint64 { return binary.NativeEndian.Uint64(mark[i*wordBytes:]) }
	return provenance.AckWatermark{
		Trust: provenance.Trust(word(0)), Term: group.Term(word(1)),
		Last: group.Point{Term: group.Term(word(2)), Index: group.Index(word(3))},
	}, true
}

// Overwritten reports whether a shard has had a mark since the boot, and now has one that shows nothing: a broken one, or another founding's.
func (t *Table) Overwritten(shard topology.Shard) bool {
	checksum, _ := t.slot(shard)
	mark, _ := t.Load(shard)
	return binary.NativeEndian.Uint64(checksum) != 0 && mark.Trust == provenance.Broken
}

// Store replaces a shard's mark. It makes no system call.
func (t *Table) Store(shard topology.Shard, m provenance.AckWatermark) {
	checksum, mark := t.slot(shard)
	for i, word := range [...]uint64{uint64(m.Trust), uint64(m.Term), uint64(m.Last.Term), uint64(m.Last.Index)} {
		binary.NativeEndian.PutUint64(mark[i*wordBytes:], word)
	}
	binary.NativeEndian.PutUint64(checksum, xxhash.Sum64(mark)^t.founding)
}

// Tie ties the marks to a file that says what else the node has promised, given what that holds
// and a way to replace it. Unless it is as the last process left it, and in the same folder, no mark goes on showing
// that nothing was forgotten. They still show what the disk has lost. Tie must follow SetImprint, and precede any Load.
func (t *Table) Tie(content []byte, save func([]byte)) (tiedSave func([]byte)) {
	saved, saving := t.sums[:wordBytes], t.sums[wordBytes:]
	sum := binary.NativeEndian.AppendUint64(nil, xxhash.Sum64(content)^t.imprint)
	if !bytes.Equal(sum, saved) && !bytes.Equal(sum, saving) {
		for shard := range topology.Shard(len(t.slots) / slotBytes) {
			t.demote(shard)
		}
	}
	copy(saved, sum)
	copy(saving, sum)
	return func(content []byte) {
		binary.NativeEndian.PutUint64(saving, xxhash.Sum64(content)^t.imprint)
		save(content)
		copy(saved, saving) // even if that failed, as the node now acts on the new version
	}
}

// demote lowers the trust in a slot, of whichever founding it is.
func (t *Table) demote(shard topology.Shard) {
	checksum, mark := t.slot(shard)
	if binary.NativeEndian.Uint64(mark) == uint64(provenance.Unbroken) {
		founding := binary.NativeEndian.Uint64(checksum) ^ xxhash.Sum64(mark)
		binary.NativeEndian.PutUint64(mark, uint64(provenance.Rebooted))
		binary.NativeEndian.PutUint64(checksum, xxhash.Sum64(mark)^founding)
	}
}

// Close leaves the marks for the next process.
func (t *Table) Close() error {
	t.roster.close()
	return t.release()
}

func newInstance() uint64 { return rand.Uint64() | 1 }

// Private returns a table that ends with the process, as if every start followed a reboot.
func Private(shards int) *Table {
	return &Table{
		Instance: newInstance(), slots: make([]byte, shards*slotBytes), sums: make([]byte, sumsBytes), release: func() error { return nil },
	}
}
