package group

import (
	"slices"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/provenance"
)

// Of a write's two holders, one may come back on an old folder just as the other lacks its own. Only the third
// voter can then tell. A voter that changes folders waits until both others have recorded that, but a learner
// needs only its leader's word. So the leader changes the voters only once those that stay know each other's folders.

// witnessed reports whether some members have each synced all that the leader knows of the others' folders.
// It tells any that has not, and asks it again.
func (g *Group) witnessed(staying []topology.NodeID) bool {
	ignorant := slices.DeleteFunc(slices.Clone(staying), func(id topology.NodeID) bool {
		if id == g.self {
			return true
		}
		its := provenance.FolderState{Sightings: g.leader.peer(id).sightings}
		return !slices.ContainsFunc(staying, func(other topology.NodeID) bool {
			return other != id && its.Sighted(other).Before(g.log.memory.Sighted(other))
		})
	})
	if len(ignorant) > 0 {
		g.send(ignorant, g.describe())
		g.greet(ignorant, g.follower.ticket)
	}
	return len(ignorant) == 0 && g.memoriesUnsaved == 0
}

// mayPromote reports whether the learner's folder is witnessed, by all but a voter that is to leave.
func (g *Group) mayPromote() bool {
	return slices.ContainsFunc(g.members.Voters, func(id topology.NodeID) bool {
		return !slices.Contains(g.wanted(), id) && g.witnessed(without(g.members.all(), id))
	})
}

// SilentWitness returns a voter that is to stay through a change of members, and has long given its leader no answer, or zero.
func (g *Group) SilentWitness() topology.NodeID {
	if g.members.Steady() || g.env.Now() >= g.LeaseEnd() {
		return 0
	}
	for _, id := range g.wanted() {
		if p := g.leader.peer(id); p != nil && g.members.votes(id) && g.env.Now()-p.silentSince > learnerPatience {
			return id
		}
	}
	return 0
}

// noteWitness takes a member's answer to its leader.
func (g *Group) noteWitness(from topology.NodeID, m *RejoinResponse) {
	if p := g.leader.peer(from); p != nil && !m.Saving {
		p.sightings = slices.Clone(m.Memory.Sightings)
	}
}

func without(nodes []topology.NodeID, one topology.NodeID) []topology.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(id topology.NodeID) bool { return id == one })
}
