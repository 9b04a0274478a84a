package group

import "time"

// A snapshot of a folder is just like the folder, but for what has happened since. So a replica that has caught up
// keeps syncing new shifts, which its machine then notes outside the folder. That outlasts a reboot, as no mark does.
const (
	// shiftTime is how long one lasts while the log grows, and idleShiftTime while it does not.
	shiftTime     = time.Second
	idleShiftTime = 4 * shiftTime
)

// A shift is the replica's latest. It is zero until the replica has caught up after its start.
type shift struct {
	began            Point // the log's end
	ends, endsIfIdle time.Duration
}

// tickShift begins the next when that is due. A node that is stopping may have no time for a later one.
func (g *Group) tickShift(now time.Duration) {
	s := g.shift
	if s == (shift{}) || g.log.memory.Forgot {
		return
	}
	if due := now >= s.endsIfIdle || (now >= s.ends || g.withdrawn) && g.log.last() != s.began; due && !g.env.DiskStalled() {
		g.beginShift()
	}
}

// beginShift has the folder record one first, so that no crash blames it. All of a node's end together, and share a sync.
func (g *Group) beginShift() {
	g.shift = shift{g.log.last(), g.env.Next(shiftTime), g.env.Next(idleShiftTime)}
	if number, term := g.marks.NextShift(g.log.shard, g.log.memory.Shift), g.term; number != 0 {
		g.log.memory.Shift = number
		g.noteMemory()
		g.env.AfterSync(func() { g.marks.NoteShift(g.log.shard, number, term) })
	}
}

// HasServed reports whether the replica has had a shift on its machine, in whichever folder.
func (g *Group) HasServed() bool { return g.marks.Supersedes(g.log.shard, 0) }
