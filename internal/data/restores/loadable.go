package restores

import (
	"bytes"
	"slices"

	"github.com/homestead-db/homestead/internal/base/glob"
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/data/sends"
	"github.com/homestead-db/homestead/internal/storage/once"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// lostFeed returns the partition of a backup's write, if that is of a feed's stream or of its note. The cluster's own partitions have catalogs under that key.
func lostFeed(w store.Write) (name []byte, _ bool) {
	if key, ok := layout.UserKey(w.Space, w.Key); ok {
		return partition.Of(key), layout.IsFeedRecord(key, w.Value)
	}
	name, noted := bytes.CutPrefix(w.Key, []byte(layout.CatalogPrefix))
	return name, noted && w.Space == store.Members && !OutsideFence(name)
}

// A Load is what HS.LOAD is to store of a partition.
type Load struct {
	// Writes begins with so many that are Unkeyed: a tombstone, ONCE ids and the records of sends.
	Writes  []store.Write
	Unkeyed int
	// Keys counts those among the writes, and Lost those that are left out, as every replica had lost their values.
	Keys, Lost int
	ErasedAt   int64
	// Counter is that of the partition's sends, as it is stored.
	Counter []byte
	// Sending says that some of them were on their way.
	Sending bool
}

// Loadable picks what HS.LOAD takes of a partition's effects. Each key comes right after its members, so it is never
// seen without them. It leaves out what is overdue at a time, and a feed's stream is only noted as dropped.
//
// A pattern is for chosen users. It takes only the keys that match, and nothing of sends, as other users go on from where they are.
func Loadable(effects, pattern []byte, nowMillis int64) (l Load) {
	members, lost := map[uint64][]store.Write{}, func(w store.Write) bool { return store.Unfit(w.Value) }
	for w := range store.Writes(effects) {
		if sends.IsCounter(w) {
			l.Counter = w.Value
		} else if w.Space == store.Members && bytes.HasPrefix(w.Key, []byte(layout.OutboxPrefix)) {
			l.Sending = true
		}
		if _, at, tombstone := layout.Erasure(w.Slot, w.Space, w.Key, w.Value); tombstone {
			l.Writes, l.ErasedAt = append(l.Writes, w), at
		} else if w.Space == store.Outcomes && !once.Overdue(w.Value, nowMillis) || pattern == nil && sends.Owns(w) {
			l.Writes = append(l.Writes, w)
		} else if _, id := layout.Owner(w.Slot, w.Space, w.Key); id != 0 {
			members[id] = append(members[id], w)
		} else if name, lost := lostFeed(w); lost && pattern == nil {
			w.Space, w.Key, w.Value = store.Members, append([]byte(layout.CatalogPrefix), name...), event.Encode(new(event.Dropped))
			l.Writes = append(l.Writes, w)
		}
	}
	l.Unkeyed = len(l.Writes)
	redactOutcomes(l.Writes)
	for w := range store.Writes(effects) {
		var c layout.Record
		if w.Space != store.Records && w.Space != store.History || pattern != nil && !glob.Match(pattern, w.Key[layout.HashBytes:]) {
			continue
		} else if lost(w) {
			l.Lost++
		} else if c.Parse(w.Value); c.Overdue(nowMillis) || c.IsFeed() {
			continue
		} else if slices.ContainsFunc(members[c.ID], lost) {
			l.Lost++
		} else {
			l.Writes, l.Keys = append(append(l.Writes, members[c.ID]...), w), l.Keys+1
		}
	}
	return l
}

// redactOutcomes takes the replies out of those that have been erased. A copy has them, and every marker, until they are purged.
func redactOutcomes(writes []store.Write) {
	var erasedUpTo int64
	for _, w := range writes {
		if marker, _ := once.Parse(w.Value); w.Space == store.Outcomes && once.IsMarker(w.Key) {
			erasedUpTo = max(erasedUpTo, marker.Deadline)
		}
	}
	for i, w := range writes {
		if outcome, _ := once.Parse(w.Value); w.Space == store.Outcomes && !once.IsMarker(w.Key) && outcome.Erased(erasedUpTo) {
			writes[i].Value = once.Redacted(w.Value)
		}
	}
}

// MoveOutcome returns the put of a ONCE id as another partition would have it. A deadline that erasures
// have put off comes back, or the next erasure there would not reach it.
func MoveOutcome(w store.Write, name []byte, nowMillis int64) store.Write {
	if outcome, ok := once.Parse(w.Value); ok && outcome.Deadline > once.Deadline(0, nowMillis) {
		outcome.Deadline = once.Deadline(0, nowMillis)
		w.Value = outcome.Append(nil)
	}
	_, id := layout.CutField(w.Key)
	w.Slot, w.Key = partition.Slot(name), layout.AppendOutcomeKey(nil, name, id)
	return w
}
