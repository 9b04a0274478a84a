package group

import (
	"slices"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/provenance"
)

// A member has forgotten if what it acknowledged may be in some other folder than the one that
// it runs on. That folder may be lost, or only not mounted, and nothing here can tell. The group
// just keeps track of who has, for the machine's recovery to judge: see Group.Founders.
//
// A replica knows it of itself if it starts empty, behind its mark, behind its machine's last shift,
// or anywhere but where it last served: see Imprint. It notes that on its disk,
// since what it copies from a member that lags would hide it at the next start.
//
// A folder that another has replaced looks whole, so the others have to know. Before a folder
// acknowledges anything in another's place it takes a higher FolderEpoch, which they record. In a
// generation that recovers, the machine has the founders and the other regions record that instead.
//
// A backup that is restored under a new founding is recorded in the same way, but has forgotten nothing.

// NotedIn returns the segment with the last note of the replica's memory that a replay found, or zero.
func (l *Log) NotedIn() uint32 { return l.memoryAt.Segment }

// StandsIn notes that the disk is a new one, and that the one which the checkpoint was written beside may be elsewhere.
func (l *Log) StandsIn() { l.standsIn = true }

// noteMemory appends the memory to the disk. NoteEnd repeats it, so that old segments can go.
func (g *Group) noteMemory() {
	g.log.write(Header{Shard: g.log.shard, class: memoryNote, memory: g.log.memory}, nil)
}

func (g *Group) saveMemory() {
	if g.noteMemory(); g.shift.term != 0 {
		g.beginShift()
	}
	g.hadForgotten = g.hadForgotten || g.log.memory.Forgot
	g.memoriesUnsaved++
	g.env.AfterSync(func() { g.memoriesUnsaved-- })
}

// forget notes that the folder lacks what the member may have acknowledged.
func (g *Group) forget() {
	if m := &g.log.memory; !m.Forgot || m.FolderEpoch != (provenance.FolderEpoch{}) {
		m.Forgot, m.FolderEpoch = true, provenance.FolderEpoch{}
		g.saveMemory()
	}
}

// Forgot reports whether the replica has, and has yet to catch up.
func (g *Group) Forgot() bool { return g.log.memory.Forgot }

// copied reports whether the folder is a Copy that nobody could yet tell from the others of its original.
func (g *Group) copied() bool { return g.marks.Locate(g.log.memory.Imprint) == provenance.Copy }

// regain is for a replica that holds all that its member has acknowledged, as of the next sync.
func (g *Group) regain() {
	m := &g.log.memory
	forgot, sighted, imprint := m.Forgot, m.Sighted(g.self), g.marks.Imprint()
	if m.Forgot || m.Missed || m.Imprint != imprint ||
		m.FolderEpoch.Before(sighted) || m.FolderEpoch.Generation < g.standing.RecoveryGeneration || g.Provisional() {
		m.FolderEpoch = m.FolderEpoch.Max(sighted).Max(provenance.FolderEpoch{Generation: g.logStanding().RecoveryGeneration})
		m.Forgot, m.Imprint = false, imprint
		m.Missed, m.Former = false, 0
		g.noteMemory()
	}
	if g.shift.term == 0 || g.shift.term.Generation() != g.term.Generation() || forgot {
		g.shift.term = g.term
		g.beginShift()
	}
}

// sight records members' folder epochs. Of former members' it keeps one that is the highest of all, for learners to pass.
func (g *Group) sight(sightings ...provenance.Sighting) {
	m := &g.log.memory
	for _, s := range sightings {
		highest := m.HighestBut(0).Max(s.FolderEpoch)
		needless := func(o provenance.Sighting) bool { return !g.members.Has(o.ID) && o.FolderEpoch != highest }
		if !needless(s) && m.Sighted(s.ID).Before(s.FolderEpoch) {
			others := slices.DeleteFunc(slices.Clone(m.Sightings), func(o provenance.Sighting) bool { return o.ID == s.ID || needless(o) })
			m.Sightings = append(others, s)
			g.saveMemory()
		}
	}
}

// replaced reports whether a member, as it describes itself, is known to have served from a later folder.
func (g *Group) replaced(id topology.NodeID, m *RejoinResponse) bool {
	return m.Trust != provenance.Unbroken && m.Memory.FolderEpoch.Before(g.log.memory.Sighted(id))
}

// owesFolderEpoch reports whether a member needs a new one to serve. A folder that has missed a recovery
// may have been replaced in it.
func (g *Group) owesFolderEpoch(id topology.NodeID, heard map[topology.NodeID]*RejoinResponse) bool {
	m := heard[id]
	return m.Copied || g.replaced(id, m) || m.Trust != provenance.Unbroken && m.Memory.FolderEpoch.Generation < lastRecovery(heard)
}

func lastRecovery(heard map[topology.NodeID]*RejoinResponse) (last Generation) {
	for _, m := range heard {
		last = max(last, m.Standing.RecoveryGeneration)
	}
	return last
}

// recorded reports whether the members that were heard could tell a member's folder from its earlier ones.
func (g *Group) recorded(id topology.NodeID, heard map[topology.NodeID]*RejoinResponse) bool {
	own := heard[id].Memory
	for other, m := range heard {
		if other != id && own.Forgot && (m.Saving || m.Memory.Sighted(id).Before(own.FolderEpoch)) {
			return false
		}
	}
	return !g.owesFolderEpoch(id, heard)
}

// takeFolderEpoch is for a replica that could serve without a recovery. It asks the members that were
// heard to record its folder, if need be, and reports whether they have.
//
// Until then the folder counts as having forgotten, since another could yet take a lower folder epoch. One that has only
// missed a recovery is excused once all have recorded it, unless it has stopped meanwhile.
func (g *Group) takeFolderEpoch(heard map[topology.NodeID]*RejoinResponse) bool {
	m, r := &g.log.memory, g.rejoin
	sound := g.members.votes(g.self) && len(heard) == len(g.members.Voters) && (!m.Forgot || g.isExcusable())
	floor := g.learnersFloor(heard)
	if !g.owesFolderEpoch(g.self, heard) && !m.FolderEpoch.Before(floor) {
		recorded := g.recorded(g.self, heard)
		if recorded && sound && m.Forgot {
			m.Forgot = false
			g.saveMemory()
		}
		return recorded
	}
	last := m.Sighted(g.self)
	if sound = sound && !g.copied() && !m.FolderEpoch.Before(last); sound {
		m.Missed, m.Former = true, m.Since()
	}
	if g.copied() && last.Before(m.FolderEpoch) {
		last = m.FolderEpoch // which its original has too
	}
	m.Imprint = g.marks.Imprint()
	m.Forgot, m.FolderEpoch = true, last.Max(floor).Next(lastRecovery(heard), g.env.Random())
	if sound {
		g.excusable = m.FolderEpoch
	}
	g.saveMemory()
	g.greet(g.members.Voters, r.nonce)
	return false
}

// isExcusable reports that the replica has run since it took such an epoch, so that no other folder has served meanwhile.
func (g *Group) isExcusable() bool {
	return g.excusable.Count > 0 && g.excusable == g.log.memory.FolderEpoch
}

// learnersFloor returns an epoch that no folder is above from a learner's earlier times as a member. It is zero for a voter.
func (g *Group) learnersFloor(heard map[topology.NodeID]*RejoinResponse) (floor provenance.FolderEpoch) {
	if last := lastRecovery(heard); g.members.Learner == g.self && last != 0 {
		floor = g.log.memory.HighestBut(g.self).Max(provenance.FolderEpoch{Generation: last, Count: provenance.LearnersCount})
	}
	return floor
}

// A Renewal says that a member is about to serve from the folder that it runs on, after a recovery.
type Renewal struct {
	ID topology.NodeID
	// Forgot says that it is known to have had another. If not, it is renewed only in case it has.
	Forgot bool
}

// Renew has the founders of a leader's provisional generation record one. The log would not do, as a founder may be waiting for a copy.
func (g *Group) Renew(r Renewal) {
	if l := g.leader; g.Provisional() && !slices.Contains(l.renewed, r) {
		l.renewed, l.beatAt = append(l.renewed, r), g.env.Now()
		g.recordRenewed(l.renewed)
	}
}

// recordRenewed returns how many of them are now on the disk.
func (g *Group) recordRenewed(renewed []Renewal) int {
	for _, r := range renewed {
		if m, generation := &g.log.memory, g.term.Generation(); r.Forgot {
			g.sight(provenance.Sighting{ID: r.ID, FolderEpoch: provenance.FolderEpoch{Generation: generation}})
		} else if r.ID == g.self && m.Spared < generation {
			m.Spared = generation
			g.saveMemory()
		}
	}
	if g.memoriesUnsaved > 0 {
		return 0
	}
	return len(renewed)
}

// Unaware returns the voters that have yet to record all that a leader has renewed.
func (g *Group) Unaware() []topology.NodeID {
	l := g.leader
	return slices.DeleteFunc(slices.Clone(g.members.Voters), func(id topology.NodeID) bool {
		if id == g.self {
			return len(l.renewed) == 0 || g.memoriesUnsaved == 0
		}
		return l.peer(id).recorded == len(l.renewed) || g.awareFromAside(id)
	})
}

// Founders returns the voters that founded a leader's provisional generation. In an established one it returns
// all, as of its last recovery: their marks may have vouched for folders that were replaced on other machines.
func (g *Group) Founders() (founders []Founder) {
	for _, id := range g.members.Voters {
		if !g.Provisional() {
			founders = append(founders, Founder{ID: id, Since: g.standing.RecoveryGeneration})
		} else if m := g.bootstrap.founder(id); m != nil {
			founders = append(founders, *m)
		}
	}
	for i := range founders {
		if m := &founders[i]; m.ID == g.self {
			m.Since = max(m.Since, g.log.memory.Spared)
		} else {
			m.Since = max(m.Since, g.leader.peer(m.ID).spared)
		}
	}
	return founders
}

// Silent reports whether a founder has yet to take part in a leader's provisional generation.
func (g *Group) Silent(id topology.NodeID) bool { return g.Provisional() && !g.present(id) }
