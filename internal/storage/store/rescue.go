package store

import (
	"errors"

	"github.com/homestead-db/homestead/internal/storage/history"
	"github.com/homestead-db/homestead/internal/storage/lsm"
)

// rescuedValues of History make a chunk.
const rescuedValues = 16

// A rescue reads what is left of a damaged snapshot. It leaves out damaged entries of history files, the rest of
// a damaged object, damaged outcomes, and the keys whose newest value may be in a damaged block.
type rescue struct{ *Snapshot }

// rescue takes over a snapshot that has a base, and no other user.
func (sn *Snapshot) rescue() rescue {
	p := sn.base.base.(*pass)
	p.rewind()
	p.Pinned = lsm.SkipDamage(p.Pinned, sn.base.shard.index())
	sn.misfits = new(misfits) // a patch of a value that is left out is none
	sn.sweep.Marks, sn.sweep.Rescuing = history.Marks{}, true
	return rescue{sn}
}

// chunk is like Snapshot.Chunk.
func (r rescue) chunk(cursor []byte, maxBytes int) (effects, next []byte, err error) {
	switch {
	case len(cursor) == 0 || cursor[0] < outcomesStage:
		effects, next, err = r.readKeys(cursor, maxBytes)
		return withoutMarkers(effects), next, err
	case cursor[0] == outcomesStage:
		return r.readOutcomes(nil, cursor, maxBytes)
	case cursor[0] == filesStage:
		effects, next, err = r.readFiles(nil, cursor, maxBytes)
		if flaw, confined := errors.AsType[*history.Flaw](err); confined {
			return effects, cursorAt((flaw.At.File() + 1).Start()), nil
		}
		return effects, next, err
	}
	return r.followPointers(cursor[1:])
}

// followPointers reads each value that is on the disk, as a sweep cannot find the entry after a damaged one.
// It only marks those in the bucket, since a request for each would take days.
func (r rescue) followPointers(from []byte) (effects, next []byte, err error) {
	var out entryWriter
	rewritten := r.rewritten(History)
	next, err = r.base.somePointers(from, rescuedValues, func(key []byte, at pointer, of summary) error {
		slot, name := slotOfKey(key), key[slotKeyBytes+1:]
		if rewritten(slot, name) {
			return nil
		} else if f := r.base.files.Find(at.File()); f != nil && f.ReadsRemotely(at) {
			return lsm.UnlessDamage(r.sweep.Marks.Mark(r.base.files, appendEntryKey(nil, slot, name), at, of))
		}
		value, err := readValue(r.base.files, key, at, of)
		if err == nil {
			out.put(History, appendEntryKey(nil, slot, name), value)
		}
		return lsm.UnlessDamage(err)
	})
	if next == nil {
		return out.effects, cursorAt(pointer{}), err
	}
	return out.effects, append([]byte{markingStage}, next...), err
}

func withoutMarkers(chunk []byte) (effects []byte) {
	for slot, body, rest, ok := cutTransaction(chunk); ok; slot, body, rest, ok = cutTransaction(rest) {
		effects = appendTransaction(effects, slot, func(buf []byte) []byte {
			for _, r := range records(body, 0) {
				if !Unfit(r.value()) {
					buf = append(buf, r...)
				}
			}
			return buf
		})
	}
	return effects
}
