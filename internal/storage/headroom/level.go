// Package headroom keeps a node's disk from filling up, and a node whose disk fills
// anyway from failing.
//
// All that the rest of the node learns is a Level.
package headroom

import "math"

// A Level says how short of room a disk is. Each has the effects of those before it.
type Level uint8

// The levels, from the most room to the least.
const (
	Ample Level = iota
	// Low is only a warning.
	Low
	// Tight makes the node give up what it keeps for speed's sake: most of its log,
	// and deleted data that awaits a merge.
	Tight
	// Full means that only the reserve is left, so that writes which add data must stop.
	Full
	// Overdrawn leaves only the room that freeing some takes. Nothing else may use it.
	Overdrawn
	// Critical means that even that is nearly gone, which stops a staged copy too.
	Critical
	// Exhausted means that it is. The disk counts as stalled.
	Exhausted
)

// Grade numbers the levels for operators, to whom all within the reserve are one.
func (l Level) Grade() int {
	if l == Exhausted {
		return int(Full) + 1
	}
	return int(min(l, Full))
}

const (
	// floorBytes are not spent on new entries, so that work under way can end.
	floorBytes = 32 << 20
	// flightBytes is for the writes that are ordered before every region has heard
	// that a disk is full, and logBytes for the log that deletes go through afterwards.
	flightBytes = 128 << 20
	logBytes    = 96 << 20
	// CriticalBytes are the least that a staged copy leaves free.
	CriticalBytes = floorBytes + logBytes/2
	// tightBytes before the reserve are time for freed room to show.
	tightBytes = 128 << 20
	// slackBytes must be gained beyond a level's bound to leave it.
	slackBytes = 8 << 20
)

// CarryBytes returns how much of the log may be written again, in order to free what is older.
func (l Level) CarryBytes() int {
	switch {
	case l >= Critical:
		return floorBytes / 4
	case l == Overdrawn:
		return logBytes * 2 / 3
	}
	return math.MaxInt
}

// Usage is what a level is judged by. The size of the disk is not part of it: a
// small node is at ease on a large disk that is mostly someone else's.
type Usage struct {
	FreeBytes int64
	// DirtyBytes are in memory, and on their way to the store.
	DirtyBytes int64
	// StoredBytes are in the store, and ShardBytes in the largest of its shards.
	StoredBytes, ShardBytes int64
}

// ReserveBytes returns the free space below which the disk is Full. Deleting takes
// room before it gives any, as a merge writes a shard anew and then drops the old.
func (u Usage) ReserveBytes() int64 {
	return floorBytes + flightBytes + logBytes + u.DirtyBytes + max(u.ShardBytes, u.StoredBytes/20)
}

func (u Usage) level() Level {
	switch spare := u.FreeBytes - u.ReserveBytes(); {
	case u.FreeBytes < floorBytes:
		return Exhausted
	case u.FreeBytes < CriticalBytes+u.DirtyBytes:
		return Critical
	case spare < -flightBytes:
		return Overdrawn
	case spare < 0:
		return Full
	case spare < tightBytes:
		return Tight
	case spare < 2*tightBytes+u.StoredBytes/4:
		return Low
	}
	return Ample
}

// levelAfter returns the level of a disk that was at another.
func (u Usage) levelAfter(last Level) Level {
	now := u.level()
	u.FreeBytes -= slackBytes
	return max(now, min(last, u.level()))
}
