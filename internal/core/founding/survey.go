package founding

import (
	"fmt"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

const (
	askInterval = 100 * time.Millisecond
	// patience is how long a running node may take to be heard from.
	patience = time.Second
	// enoughWitnesses need no patience, if none contradicts them.
	enoughWitnesses = 2
)

// A survey looks for the founding that the cluster's nodes are of. It does not take the
// first that it hears, as that node may have been given the wrong folder. Nor does it
// hear gateways, which can outlive every folder. It does hear nodes that were added since its
// file was written, as those may be the last with data.
type survey struct {
	witnesses map[topology.NodeID]ID
	endAt     time.Duration // set by the first witness
	finished  map[ID]bool
	unused    map[topology.NodeID]bool // see Answer
}

func (s *survey) heard() bool { return s != nil && len(s.witnesses) > 0 }

func (m *Member) startSurvey() {
	m.survey = &survey{witnesses: map[topology.NodeID]ID{}, finished: map[ID]bool{}, unused: map[topology.NodeID]bool{}}
}

func (m *Member) tickSurvey(now time.Duration) {
	s := m.survey
	if s.heard() && now >= s.endAt {
		if id := s.plurality(); id != 0 {
			m.conclude(id)
			return
		}
		clear(s.witnesses)
	}
	if s != nil || m.Saved.Unfinished {
		m.ask()
	}
}

// ask queries a few neighbours every time, and all other nodes in turn.
func (m *Member) ask() {
	var neighbours []topology.NodeID
	local := m.cluster.NodesIn(m.self.Region)
	for i := range topology.CellSize {
		neighbours = append(neighbours, local[(int(m.self.ID)+i)%len(local)].ID)
	}
	if slices.Contains(m.added, m.self.ID) && !slices.Contains(neighbours, m.founder()) {
		neighbours = append(neighbours, m.founder()) // whose file may lack this node
	}
	if m.asked++; m.mayResume() {
		for _, n := range m.nodes {
			neighbours = append(neighbours, n.ID)
		}
	}
	for node := range topology.Either(neighbours, []topology.NodeID{m.nodes[(int(m.self.ID)+m.asked)%len(m.nodes)].ID}) {
		if node != m.self.ID {
			m.env.Send(node, &Query{ID: m.ID(), Added: m.added})
		}
	}
}

// meet notes which founding a process is of. Only an answer says whether that is finished.
func (m *Member) meet(from topology.NodeID, id ID, a *Answer) {
	if id == 0 || !m.env.IsNode(from) {
		return
	}
	finished := a != nil && !a.Unfinished
	switch own := m.ID(); {
	case id == own && finished && m.Saved.Unfinished:
		m.keep(Record{ID: id})
	case id != own && own != 0:
		if m.met[from] != id {
			m.met[from] = id
			m.logger.Warn("ignoring a node whose data is of another founding of the cluster", "peer", m.nameOf(from), "its", id, "ours", own)
		}
		if m.Outlived != nil && m.survey == nil {
			m.startSurvey()
		}
	}
	s := m.survey
	if s == nil {
		return
	}
	if len(s.witnesses) == 0 {
		s.endAt = m.env.Now() + patience
	}
	s.witnesses[from], s.finished[id] = id, s.finished[id] || finished
	if a != nil {
		s.unused[from] = a.Unused
	}
	if m.mayResume() && !m.unused(id) {
		return // until the others have answered, or its patience ends
	}
	drew := from == m.founder() && a != nil && a.Unfinished // so its word is enough by itself
	if n := s.tally()[id]; n == len(s.witnesses) && (n >= enoughWitnesses || drew) {
		m.conclude(id)
	}
}

func (m *Member) nameOf(id topology.NodeID) string {
	if i := slices.IndexFunc(m.nodes, func(n topology.Node) bool { return n.ID == id }); i >= 0 {
		return m.nodes[i].Name
	}
	return fmt.Sprintf("node %d", id)
}

func (s *survey) tally() map[ID]int {
	tally := map[ID]int{}
	for _, id := range s.witnesses {
		tally[id]++
	}
	return tally
}

// plurality returns the ID that has more witnesses than any other, or zero.
func (s *survey) plurality() (best ID) {
	most := 0
	for id, n := range s.tally() {
		if n > most {
			best, most = id, n
		} else if n == most {
			best = 0
		}
	}
	return best
}

// mayResume reports whether this is the founder, which has lost a founding that no node is known to have finished.
func (m *Member) mayResume() bool {
	s := m.survey
	return m.self.ID == m.founder() && m.ID() == 0 && s.heard() && !s.finished[s.plurality()]
}

// unused reports whether a founding can have lost no write. Every other node must be of it. A write is on
// two nodes in each of two regions, and one that has run since the roll call still has all that it was given.
func (m *Member) unused(id ID) bool {
	var once, twice topology.RegionSet // where nodes have restarted
	for _, n := range m.nodes {
		unused, answered := m.survey.unused[n.ID]
		switch {
		case gone(n):
		case n.ID != m.self.ID && (!answered || m.survey.witnesses[n.ID] != id):
			return false
		case unused:
		case once.Has(n.Region):
			twice = twice.With(n.Region)
		default:
			once = once.With(n.Region)
		}
	}
	return twice.Len() < 2
}

func (m *Member) conclude(id ID) {
	// A founder that did not draw the ID in this folder starts no shard that may have had a write, and a gateway serves none.
	finished := m.survey.finished[id] || m.Noted == Record{ID: id} || m.self.ID == m.founder() && !m.unused(id) || m.Save == nil
	m.survey = nil
	if own := m.ID(); own == 0 {
		m.logger.Info("joining the cluster", "founding", id)
		m.keep(Record{ID: id, Unfinished: !finished})
	} else if id != own {
		m.Outlived()
	}
}
