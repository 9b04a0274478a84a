package store

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/delta"
)

// A patch that does not fit shows that this replica differs from the one that made it, and not which
// is wrong. So it is not damage. The name's value becomes a marker, which is saved, merged, hashed and
// copied like any other, and which no caller takes for data. The bank notes the misfit, and its replica
// has the regions compare their data.

var (
	errUnfit    = fmt.Errorf("%w: %w", ErrDamaged, delta.ErrMismatch)
	errOutvoted = fmt.Errorf("%w: it differs from what the regions agree on", ErrDamaged)
)

// Unfit reports whether a value of Records stands for one that is lost, as a patch did not fit it.
// A transaction that reads one fails until it is excused, as other replicas may have the value. For
// one of Members it fails even then, unless it has a LossHandler.
func Unfit(value []byte) bool { return delta.IsMarker(value) }

// A NameHash stands for one name of a shard, with its marker.
type NameHash uint64

// misfits is what a bank has seen of those.
type misfits struct {
	found   atomic.Bool
	excused atomic.Pointer[[]NameHash] // in order
}

func (m *misfits) lookUp(slot topology.Slot, r record) (name NameHash, known bool) {
	name = NameHash(xxhash.Sum64(append(appendKey(nil, slot, r.name()), r.value()...)))
	if excused := m.excused.Load(); excused != nil {
		_, known = slices.BinarySearch(*excused, name)
	}
	return name, known
}

func (m *misfits) note(slot topology.Slot, r record) (name NameHash, known bool) {
	if name, known = m.lookUp(slot, r); !known {
		m.found.Store(true)
	}
	return name, known
}

// distinguish renames a new delta of a record's name, if its marker would pass for one that is excused.
// A verdict excuses at most one marker of a name.
func (m *misfits) distinguish(slot topology.Slot, r record, d delta.Delta) {
	if excused := m.excused.Load(); excused == nil || len(*excused) == 0 {
		return
	}
	if _, known := m.lookUp(slot, newRecord(opPut, r.space(), r.key(), delta.Marker(d))); known {
		d.Rename()
	}
}

// Misfit reports whether a patch has been found not to fit, since the last call of Excuse.
func (sh *Bank) Misfit() bool { return sh.misfits.found.Load() }

// Excuse forgets the misfits that were found, and names in order the markers that are no news.
func (sh *Bank) Excuse(names []NameHash) {
	sh.DrainBacklog()
	for _, bank := range sh.banks {
		bank.misfits.excused.Store(&names)
	}
	sh.misfits.found.Store(false)
}

// Outvote makes the bank count as damaged until it is erased, though it can still be read.
func (sh *Bank) Outvote() { sh.damage.Store(&errOutvoted) }

// Outvoted reports whether that has been done.
func (sh *Bank) Outvoted() bool {
	err := sh.damage.Load()
	return err != nil && errors.Is(*err, errOutvoted)
}

// Misfits returns in order the names whose markers have been read from the snapshot.
func (sn *Snapshot) Misfits() []NameHash {
	sn.mu.Lock()
	defer sn.mu.Unlock()
	return slices.Compact(slices.Sorted(slices.Values(sn.unfit)))
}

// A LossHandler is told that a transaction has read a member whose value is lost, and which it is given as absent.
type LossHandler interface{ ValueLost() }

// HandleLosses sets the handler for the rest of the transaction.
func (tx *Tx) HandleLosses(h LossHandler) { tx.lost = h }

// value is record.stored for whatever leaves a transaction.
func (tx *Tx) value(r record) (value []byte, ok bool) {
	if value, ok = r.stored(); !Unfit(value) {
		return value, ok
	}
	if tx.err != nil { // the old value may only have been unreadable
		return nil, false
	}
	switch _, excused := tx.shard.misfits.note(tx.slot.number, r); {
	case !excused:
		tx.fail(errUnfit)
	case r.space() != Members:
		return value, true
	case tx.lost != nil:
		tx.lost.ValueLost()
	default:
		tx.fail(errUnfit)
	}
	return nil, false
}

// visit hands a put to a scan's visitor.
func (tx *Tx) visit(r record, visit func(key, value []byte) bool) bool {
	r = tx.decoy(r)
	value, ok := tx.value(r)
	return ok && visit(r.key(), value)
}
