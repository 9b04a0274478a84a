package marks

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/base/logpos"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/provenance"
)

func reached(index logpos.Index) provenance.Progress {
	return provenance.Progress{Shift: 5, Last: logpos.Point{Term: 3, Index: index}}
}

// serve notes that some shards have reached an index, and returns the file.
func (m machine) serve(shards topology.Shard, index logpos.Index) []byte {
	roster, err := OpenRoster(m.folder, "node", 1, func(err error) { m.Error(err) })
	m.must(err)
	table := Private(int(shards))
	table.SetRoster(roster)
	for shard := range shards {
		table.note(shard, reached(index), 3)
	}
	m.must(table.Close())
	saved, err := os.ReadFile(m.note)
	m.must(err)
	return saved
}

// damages returns a file with a bit flipped in each of its bytes, and cut off at each length.
func damages(sound []byte) (damaged [][]byte) {
	for at := range sound {
		flipped := bytes.Clone(sound)
		flipped[at] ^= 1
		damaged = append(damaged, flipped, sound[:at])
	}
	return damaged
}

// idWith returns the id under which the folder would serve after a reboot. The cache is in that folder, so it is only read.
func (m machine) idWith(note, stamp []byte) (uint64, *Table) {
	folder := filepath.Dir(filepath.Dir(m.note))
	path, _ := notePath("rosters", folder, "node")
	m.must(os.WriteFile(path, note, 0o600), os.WriteFile(filepath.Join(folder, stampFile), stamp, 0o600))
	roster, _ := OpenRoster(folder, "node", 2, func(error) {})
	table := Private(0)
	table.SetRoster(roster)
	m.must(table.Close())
	return roster.ID, table
}

func (m machine) stamp() []byte {
	saved, err := os.ReadFile(filepath.Join(m.folder, stampFile))
	m.must(err)
	return saved
}

func TestADamagedNoteVouchesForNoFolder(t *testing.T) {
	m := newMachine(t).begin()
	note, stamp := m.serve(2, 9), m.stamp()
	if id, _ := m.idWith(note, stamp); id != 1 {
		t.Fatalf("the sound note has the id %x", id)
	}
	repeated := slices.Concat(note[:2*recordBytes], note[recordBytes:2*recordBytes])
	for _, damaged := range append(damages(note), repeated) {
		if id, _ := m.idWith(damaged, stamp); id == 1 {
			t.Fatalf("a snapshot would pass under %q", damaged)
		}
	}
	m.must(os.WriteFile(m.note, repeated, 0o600))
	if id := m.run(2); id == 1 || m.run(3) != id {
		t.Error("the damaged note is not replaced")
	}
}

func TestAFlippedBitInAStampLetsNoEarlierNoteVouch(t *testing.T) {
	m := newMachine(t).begin()
	earlier := m.serve(1, 9)
	m.away(1)
	for _, damaged := range damages(m.stamp()) {
		if id, _ := m.idWith(earlier, damaged); id == 1 {
			t.Fatalf("a snapshot would pass with the stamp %q", damaged)
		}
	}
}

func TestATornSaveLeavesANoteSound(t *testing.T) {
	m := newMachine(t).begin()
	before, after := m.serve(2, 8), m.serve(2, 9)
	for name, torn := range map[string][]byte{
		"of two entries":          slices.Concat(before[:2*recordBytes], after[2*recordBytes:]),
		"of a new entry in place": slices.Concat(after, make([]byte, recordBytes)),
	} {
		if id, table := m.idWith(torn, m.stamp()); id != 1 || !table.Supersedes(0, reached(7)) || !table.Supersedes(1, reached(8)) {
			t.Errorf("after a torn save %s, the id is %x, with %+v", name, id, table.roster.entries)
		}
	}
}

func TestNotesOfEarlierReleasesCountUnlessALineIsDamaged(t *testing.T) {
	m := newMachine(t).begin()
	m.serve(2, 9)
	m.runV070(2)
	note, err := os.ReadFile(m.note)
	m.must(err)
	if id, table := m.idWith(note, m.stamp()); id != 1 || table.LastShift(0) != 5 || table.LastShift(1) != 5 {
		t.Errorf("after a return to v0.7.0, the id is %x, with %+v", id, table.roster.entries)
	}
	for _, damaged := range [][]byte{note[:len(note)-1], bytes.Replace(note, []byte("shard 1"), []byte("shart 1"), 1)} {
		if id, _ := m.idWith(damaged, m.stamp()); id == 1 {
			t.Errorf("a snapshot would pass under %q", damaged)
		}
	}
	if _, table := m.idWith(fmt.Appendf(nil, shiftLayout, 0, 1, 6), m.stamp()); table.LastShift(1) != 6 {
		t.Errorf("v0.6.0's note has become %+v", table.roster.entries)
	}
}

// Its successor lacks its entries, and so must not vouch for the same folders.
func TestANoteThatIsReplacedInItsFirstBootGetsAnotherID(t *testing.T) {
	for name, spoil := range map[string]func(path string, note []byte) error{
		"damaged": func(path string, note []byte) error {
			note[len(note)-recordBytes] ^= 1
			return os.WriteFile(path, note, 0o600)
		},
		"emptied": func(path string, _ []byte) error { return os.Truncate(path, 0) },
		"deleted": func(path string, _ []byte) error { return os.Remove(path) },
	} {
		m := newMachine(t)
		first := m.run(1)
		m.must(spoil(m.note, m.serve(2, 9)))
		if id := m.run(1); id == first || m.run(1) != id {
			t.Errorf("the successor of a note that was %s has the id %x, or does not keep it", name, id)
		}
	}
}

// The node starts while no note can be saved, and so takes the id of the deleted one.
func TestANoteThatIsSavedLateVouchesOnlyForAFolderThatHasServed(t *testing.T) {
	for _, serves := range []bool{false, true} {
		m := newMachine(t)
		first, cache := m.run(1), filepath.Dir(filepath.Dir(m.note))
		m.must(os.RemoveAll(cache), os.Symlink(m.folder, cache))
		roster, unsaved := OpenRoster(m.folder, "node", 1, func(error) {})
		table := Private(1)
		table.SetRoster(roster)
		if m.must(os.Remove(cache)); serves {
			table.note(0, reached(9), 3)
		}
		m.must(table.Close())
		if rebooted := m.run(2); unsaved == nil || roster.ID != first || (rebooted == first) != serves || table.Unnoted() {
			t.Errorf("having served: %t, the ids are %x, %x and %x", serves, first, roster.ID, rebooted)
		}
	}
}
