package load

import (
	"math"
	"slices"

	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/data/rdb"
)

const (
	// mostNames bounds a stream's groups, and a group's consumers, as XINFO lists them in one reply.
	mostNames = 25_000
	// longestGroupName is Homestead's limit, for consumers too.
	longestGroupName = 1024
	// longestWaitMillis is how long Write waits for the time of a delivery, as XCLAIM takes none that is still to come.
	longestWaitMillis = 5000
)

// Fit makes an entry what Write can leave in a Homestead at some date, or says why there is no such thing.
func Fit(e *rdb.Entry, nowMillis int64) (obstacle string) {
	longest, longestName := len(e.Text), 0
	for _, m := range e.Members {
		longest, longestName = max(longest, len(m.Name), len(m.Value)), max(longestName, len(m.Name))
		if len(m.Name)+len(m.Value) > layout.MaxValueBytes+layout.MaxValueBytes/2 {
			return "a field and its value of over 12 MiB together"
		}
	}
	switch {
	case len(e.Key) > engine.MaxKeyBytes:
		return "a name of over 64 KiB"
	case longest > layout.MaxValueBytes:
		return "a string or a member of over 8 MiB"
	case e.Type == rdb.SortedSet && longestName > engine.MaxKeyBytes:
		return "a sorted set's member of over 64 KiB"
	case e.FieldsExpire():
		return fitExpiring(&e.Value)
	case e.Type == rdb.Stream:
		return fitStream(e.Stream, whole(&e.Value), nowMillis)
	}
	return ""
}

// fitExpiring checks that one RESTORE can write a hash whose fields expire.
func fitExpiring(v *rdb.Value) (obstacle string) {
	const mostFields, mostBytes = 20_000, 4 << 20
	fields, nameBytes := 0, 0
	for _, m := range v.Members {
		if m.ExpiresAt != 0 {
			fields, nameBytes = fields+1, nameBytes+len(m.Name)
		}
	}
	switch {
	case fields > engine.MaxExpiringFields || nameBytes > engine.MaxExpiringBytes:
		return "over 10,000 fields that expire, or over 256 KiB of their names"
	case len(v.Members) > mostFields || Size(v) > mostBytes:
		return "fields that expire, in a hash of over 20,000 fields or 4 MiB"
	}
	return ""
}

func fitStream(s *rdb.StreamValue, whole bool, nowMillis int64) (obstacle string) {
	anyGroup := func(is func(rdb.Group) bool) bool { return slices.ContainsFunc(s.Groups, is) }
	longName := func(g rdb.Group) bool {
		return len(g.Name) > longestGroupName || slices.ContainsFunc(g.Consumers, func(c rdb.Consumer) bool { return len(c.Name) > longestGroupName })
	}
	neverAdded := func(g rdb.Group) bool {
		return slices.ContainsFunc(g.Pending, func(p rdb.Pending) bool { return p.ID == rdb.ID{} || p.ID.Compare(s.LastID) > 0 })
	}
	switch {
	case slices.ContainsFunc(s.Entries, func(e rdb.StreamEntry) bool { return entryBytes(e) > layout.MaxValueBytes }):
		return "a stream's entry of over 8 MiB"
	case anyGroup(longName):
		return "a group or a consumer whose name has over 1,024 bytes"
	case whole:
		return ""
	case len(s.Groups) > mostNames || anyGroup(func(g rdb.Group) bool { return len(g.Consumers) > mostNames }):
		return "over 25,000 groups, or consumers in a group"
	case anyGroup(neverAdded) || s.MaxDeletedID.Compare(s.LastID) > 0 || s.EntriesAdded > math.MaxInt64:
		return "a large stream whose last ID or count of entries XSETID would refuse"
	case lastDelivery(s) > nowMillis+longestWaitMillis:
		return "a large stream with a delivery that is dated in the future"
	}
	// XDEL leaves this trace, which Redis 6 did not keep, and which XSETID cannot clear.
	if _, deleted := gone(s); len(deleted) > 0 && s.MaxDeletedID == (rdb.ID{}) {
		s.MaxDeletedID = deleted[len(deleted)-1]
	}
	return ""
}

func lastDelivery(s *rdb.StreamValue) (at int64) {
	for _, g := range s.Groups {
		for _, p := range g.Pending {
			at = max(at, p.DeliveredAt)
		}
	}
	return at
}
