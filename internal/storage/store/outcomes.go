package store

import (
	"cmp"
	"context"
	"encoding/binary"

	"github.com/homestead-db/homestead/internal/storage/once"
	"github.com/homestead-db/homestead/internal/storage/pace"
)

// Outcomes pass through the memtables like any record. A checkpoint then hands them to package
// once, under their slot and key, and they never reach the base or the cache. They cannot be
// scanned, and go only by date.

// ForgetOutcomes lets the shard drop those that are overdue at a date, and leave them out of
// snapshots. It reports whether a checkpoint would drop any.
func (sh *Bank) ForgetOutcomes(nowMillis int64) bool {
	sh.date.Store(nowMillis)
	return !sh.blank && sh.outcomes.Load().Expired(nowMillis)
}

// OutcomeTableBytes returns the memory that finding outcomes takes. The cache gives way to it.
func (s *Store) OutcomeTableBytes() (bytes int64) {
	for _, v := range s.opened() {
		bytes += v.banks[0].outcomes.Load().MemoryBytes() + v.banks[1].outcomes.Load().MemoryBytes()
	}
	return bytes
}

// holdOutcomes returns the bank's, which the caller releases.
func (sh *Bank) holdOutcomes() *once.Set {
	for {
		if set := sh.outcomes.Load(); set.Hold() {
			return set
		}
	}
}

func (sh *Bank) openOutcomes(saved []once.File) error {
	set, err := once.Open(sh.history, saved, pace.None{})
	if set == nil {
		return err
	}
	sh.outcomes.Swap(set).Release()
	_ = sh.note(err) // which is damage, if anything
	return nil
}

func (v keptVolume) IndexOutcomes(ctx context.Context) (err error) {
	for _, sh := range v.banks {
		if sh.Damage() != nil {
			continue
		}
		set := sh.holdOutcomes()
		indexes, unwritten := set.WriteIndexes(ctx, v.date.Load(), v.store.leastFileBytes/4, v.store.pace.Upkeep)
		if set.Release(); len(indexes) > 0 {
			v.writing.Lock()
			sh.outcomes.Load().Adopt(indexes)
			v.writing.Unlock()
		}
		err = cmp.Or(err, sh.note(unwritten))
	}
	return err
}

// lacksOutcome reports that no checkpoint has saved a key's.
func (tx *Tx) lacksOutcome(key []byte) bool {
	tx.key = appendEntryKey(tx.key[:0], tx.slot.number, key)
	return tx.shard.void.Load() || !tx.shard.forfeit.Load() && !tx.shard.outcomes.Load().MayHave(tx.key)
}

// getOutcome is get for a key of Outcomes.
func (sh *Bank) getOutcome(key []byte, found func(value []byte)) error {
	if sh.void.Load() {
		return nil
	}
	set := sh.holdOutcomes()
	defer set.Release()
	value, err := set.Get(appendEntryKey(nil, slotOfKey(key), key[slotKeyBytes+1:]))
	if value != nil {
		found(value)
	} else if err == nil && sh.outcomes.Load() != set { // a redaction may have moved it to a file that this set lacks
		return sh.getOutcome(key, found)
	}
	return sh.note(err)
}

func (f *frozenBank) commitOutcomes() { f.shard.outcomes.Swap(f.outcomes.Commit()).Release() }

func (f *frozenBank) closeOutcomes() {
	if f.outcomes != nil {
		f.outcomes.Close()
	}
}

func outcomesCursor(address uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{outcomesStage}, address)
}

func (sn *Snapshot) readOutcomes(effects, cursor []byte, limit int) (_, next []byte, err error) {
	if len(cursor) != len(outcomesCursor(0)) || sn.outcomes == nil {
		return nil, nil, errBadCursor
	}
	out, rewritten := entryWriter{effects: effects}, sn.rewritten(Outcomes)
	err = sn.outcomes.Visit(&sn.sweep, binary.BigEndian.Uint64(cursor[1:]), sn.date, func(address uint64, key, value []byte) bool {
		if len(out.effects) >= limit {
			next = outcomesCursor(address)
			return false
		}
		if !rewritten(slotOfKey(key), key[slotKeyBytes:]) && sn.markers.Note(key[slotKeyBytes:], value) {
			out.put(Outcomes, key, value)
		}
		return true
	})
	if next == nil {
		next = sn.firstMarking()
	}
	return out.effects, next, sn.base.shard.note(err)
}
