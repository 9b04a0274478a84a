package store

import (
	"github.com/homestead-db/homestead/internal/storage/lsm"
)

// rescuedValues of History make a chunk.
const rescuedValues = 16

// A rescue reads what is left of a damaged snapshot. It leaves out damaged entries of history files, the
// outcomes from the first damaged one on, and the keys whose newest value may be in a damaged block.
type rescue struct{ *Snapshot }

// rescue takes over a snapshot that has a base, and no other user.
func (sn *Snapshot) rescue() rescue {
	p := sn.base.base.(*pass)
	p.rewind()
	p.Pinned = lsm.SkipDamage(p.Pinned, sn.base.shard.index())
	sn.misfits = new(misfits) // a patch of a value that is left out is none
	return rescue{sn}
}

// chunk is like Snapshot.Chunk.
func (r rescue) chunk(cursor []byte, maxBytes int) (effects, next []byte, err error) {
	switch {
	case len(cursor) == 0 || cursor[0] < outcomesStage:
		effects, next, err = r.readKeys(cursor, maxBytes)
		return withoutMarkers(effects), next, err
	case cursor[0] == outcomesStage:
		effects, next, err = r.readOutcomes(nil, cursor, maxBytes)
		return effects, next, lsm.UnlessDamage(err)
	}
	return r.followPointers(cursor[1:])
}

// followPointers takes the place of the last two stages, as a sweep cannot find the entry after a damaged one.
func (r rescue) followPointers(from []byte) (effects, next []byte, err error) {
	var out entryWriter
	rewritten := r.rewritten(History)
	next, err = r.base.somePointers(from, rescuedValues, func(key []byte, at pointer, of summary) error {
		slot, name := slotOfKey(key), key[slotKeyBytes+1:]
		// A request for each value would take days. The objects stay for as long as the shard's own files are kept.
		if f := r.base.files.Find(at.File()); rewritten(slot, name) || f != nil && f.ReadsRemotely(at) {
			return nil
		}
		value, err := readValue(r.base.files, key, at, of)
		if err == nil {
			out.put(History, appendEntryKey(nil, slot, name), value)
		}
		return lsm.UnlessDamage(err)
	})
	if next != nil {
		next = append([]byte{markingStage}, next...)
	}
	return out.effects, next, err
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
