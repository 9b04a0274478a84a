package mobility

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// ways is the number of places in the table that one partition may take.
const ways = 4

// moment is a time in milliseconds that wraps around. Zero is never.
type moment uint32

func at(now time.Duration) moment { return moment(now.Milliseconds()) | 1 }

func (m moment) age(now time.Duration) time.Duration {
	return time.Duration(at(now)-m) * time.Millisecond
}

func (m moment) within(d, now time.Duration) bool { return m != 0 && m.age(now) < d }

// use is what the home remembers of a partition.
type use struct {
	fingerprint uint16
	moves       uint8 // since one region last had it to itself
	writer      topology.Region
	streak      uint8           // of the writer's writes
	leader      topology.Region // the only region that may be making most of the writes
	lead        uint8
	reader      topology.Region // the last to ask
	guest       bool            // it followed its user here from origin
	origin      topology.Region
	early       bool // it may have moved here ahead of the write that changes its writer

	touchedAt   moment
	wroteAt     moment
	homeWroteAt moment
	switchedAt  moment // it arrived, or its writer changed, or either may have happened
	askedAt     moment
	sharedAt    moment // it was used by others between two requests for it
}

// age lets go of what no longer matters.
func (u *use) age(idle, now time.Duration) {
	if !u.switchedAt.within(idle, now) {
		u.moves = 0
	}
	if !u.wroteAt.within(guestTime, now) {
		u.guest = false
	}
}

func (u *use) noteWrite(from topology.Region, idle, now time.Duration) {
	switch {
	case !u.wroteAt.within(idle, now):
		u.streak, u.lead = 0, 0
	case u.writer != from || u.early:
		u.streak, u.switchedAt = 0, at(now)
	}
	u.writer, u.wroteAt, u.streak = from, at(now), min(u.streak+1, streakWrites)
	u.early = false
	if u.lead == 0 {
		u.leader = from
	}
	if u.leader == from {
		u.lead = min(u.lead+1, winningLead)
	} else {
		u.lead -= min(u.lead, rivalPoints)
	}
}

func (u *use) rivalWroteWithin(region topology.Region, d, now time.Duration) bool {
	return u.homeWroteAt.within(d, now) || u.writer != region && u.wroteAt.within(d, now)
}

// reason returns the reason for a move that no rival stands in the way of.
func (u *use) reason() Reason {
	if u.moves > 0 {
		return Contested
	}
	return Followed
}

// useTable keeps, of the partitions that hash to each set, those touched last.
type useTable struct {
	uses    []use
	started moment
}

func newUseTable(size int, now time.Duration) useTable {
	return useTable{uses: make([]use, max(size, ways)), started: at(now)}
}

// locate returns a hash's place in a table, and a nonzero fingerprint.
func locate(hash uint64, size int) (int, uint16) {
	return int(hash>>16) & (size - 1), uint16(hash>>48) | 1
}

func (t *useTable) touchedWithin(hash uint64, d, now time.Duration) bool {
	_, fingerprint := locate(hash, len(t.uses))
	return t.started.within(d, now) || slices.ContainsFunc(t.setOf(hash), func(u use) bool {
		return u.fingerprint == fingerprint && u.touchedAt.within(d, now)
	})
}

func (t *useTable) setOf(hash uint64) []use {
	i, _ := locate(hash, len(t.uses))
	return t.uses[i&^(ways-1):][:ways]
}

// touch returns a partition's record, in place of the set's oldest if need be.
func (t *useTable) touch(hash uint64, now time.Duration) *use {
	_, fingerprint := locate(hash, len(t.uses))
	set := t.setOf(hash)
	oldest := &set[0]
	for i := range set {
		u := &set[i]
		if u.fingerprint == fingerprint {
			u.touchedAt = at(now)
			return u
		}
		if u.touchedAt == 0 || oldest.touchedAt != 0 && u.touchedAt.age(now) > oldest.touchedAt.age(now) {
			oldest = u
		}
	}
	// An unknown partition may have been written as lately as the table can have
	// forgotten: before it was made, or before the record that now gives way.
	horizon := oldest.touchedAt
	if horizon == 0 {
		horizon = t.started
	}
	*oldest = use{fingerprint: fingerprint, touchedAt: at(now), switchedAt: horizon}
	return oldest
}
