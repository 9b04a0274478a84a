package group

import (
	"github.com/homestead-db/homestead/internal/base/logpos"
	"github.com/homestead-db/homestead/internal/storage/provenance"
)

// A snapshot of a folder is just like the folder, but for what has happened since. So a replica acknowledges nothing
// until its machine has noted the folder's provenance.Progress, outside the folder. That outlasts a reboot, as no mark does.
//
// The log's end shows most progress. For all else, the folder takes a new shift.

// A shift is what the replica last had its machine note.
type shift struct {
	// term is that in which the replica caught up with its generation. It is zero until it has, after its start.
	term    Term
	reached Point
}

// noteProgress is for a replica that has appended to its log. It takes effect with the next sync.
func (g *Group) noteProgress() {
	if kept := g.lastKept(); kept.Before(g.shift.reached) || kept != g.log.last() && g.shift.term != 0 {
		g.beginShift()
	} else if kept != g.shift.reached {
		g.tellMachine()
	}
}

// beginShift has the folder record one first, so that no crash blames it.
func (g *Group) beginShift() {
	if number := g.marks.NextShift(g.log.shard, g.log.memory.Shift); number != 0 && !g.log.memory.Forgot {
		g.log.memory.Shift = number
		g.noteMemory()
		g.tellMachine()
	}
}

// tellMachine leaves the note of another folder alone, until this one has caught up.
func (g *Group) tellMachine() {
	if m := &g.log.memory; !m.Forgot {
		g.shift.reached = g.lastKept()
		g.marks.NoteProgress(g.log.shard, provenance.Progress{Shift: m.Shift, Last: g.shift.reached}, g.shift.term)
	}
}

// superseded reports whether the replica has got further on its machine than its folder shows.
func (g *Group) superseded() bool {
	lost := g.log.lost
	if lost == unknownEnd {
		lost = g.log.found.end
	}
	return g.marks.Supersedes(g.log.shard, provenance.Progress{Shift: g.log.memory.Shift, Last: logpos.Latest(g.lastKept(), lost)})
}

// HasServed reports whether the replica, or any that its generation was formed with, has made progress on its machine, in whichever folder.
func (g *Group) HasServed() bool { return g.servedHere() || g.bootstrap != nil && g.bootstrap.Served }

func (g *Group) servedHere() bool { return g.marks.Supersedes(g.log.shard, provenance.Progress{}) }
