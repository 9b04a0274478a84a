package founding

import (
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
// hear gateways, which can outlive every folder.
//
// A node that has seen every folder empty takes only a founding that is ordered after that. An
// older one means that the folders were missing, and are coming back. Its own may be yet to come,
// and joining would have the cluster recover from the first few, without what they lack.
type survey struct {
	neighbours []topology.NodeID // asked every time
	next       int               // the one other node that is
	witnesses  map[topology.NodeID]ID
	endAt      time.Duration // set by the first witness

	empty map[topology.NodeID]bool // the nodes that were heard to have no founding
	rolls map[ID]bool              // the foundings that it was called to the roll for
	// unmounted says that it has met an older founding after all nodes were empty.
	unmounted bool
}

func (s *survey) heard() bool { return s != nil && (len(s.witnesses) > 0 || s.unmounted) }

func (m *Member) startSurvey() {
	s := &survey{next: int(m.self.ID), witnesses: map[topology.NodeID]ID{}}
	s.empty, s.rolls = map[topology.NodeID]bool{m.self.ID: true}, map[ID]bool{}
	local := m.cluster.NodesIn(m.self.Region)
	for i := range topology.CellSize {
		s.neighbours = append(s.neighbours, local[(s.next+i)%len(local)].ID)
	}
	m.survey = s
}

func (m *Member) tickSurvey(now time.Duration) {
	s := m.survey
	if s == nil {
		return
	}
	if s.heard() && now >= s.endAt {
		if id := s.plurality(); id != 0 {
			m.conclude(id)
			return
		}
		clear(s.witnesses)
	}
	s.next++
	for node := range topology.Either(s.neighbours, []topology.NodeID{m.nodes[s.next%len(m.nodes)].ID}) {
		if node != m.self.ID {
			m.env.Send(node, &Query{ID: m.ID()})
		}
	}
}

// meet notes which founding a process is of. A founder's word is enough by itself.
func (m *Member) meet(from topology.NodeID, id ID, founder bool) {
	i := slices.IndexFunc(m.nodes, func(n topology.Node) bool { return n.ID == from })
	if i < 0 {
		return
	}
	if id == 0 {
		if s := m.survey; s != nil && m.Save != nil && !s.heard() {
			s.empty[from] = true
		}
		return
	}
	if own := m.ID(); own != 0 && id != own {
		if m.met[from] != id {
			m.met[from] = id
			m.logger.Warn("ignoring a node whose data is of another founding of the cluster", "peer", m.nodes[i].Name, "its", id, "ours", own)
		}
		if m.Outlived != nil && m.survey == nil {
			m.startSurvey()
		}
	}
	s := m.survey
	if s == nil {
		return
	}
	if len(s.empty) == len(m.nodes) && !founder && !s.rolls[id] {
		if !s.unmounted {
			m.logger.Warn("not joining the cluster, as every folder was missing and this one still is", "founding", id)
		}
		s.unmounted = true
		return
	}
	if len(s.witnesses) == 0 {
		s.endAt = m.env.Now() + patience
	}
	s.witnesses[from] = id
	if n := s.tally()[id]; n == len(s.witnesses) && (n >= enoughWitnesses || founder) {
		m.conclude(id)
	}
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

func (m *Member) conclude(id ID) {
	m.survey = nil
	if own := m.ID(); own == 0 {
		m.logger.Info("joining the cluster", "founding", id)
		m.keep(Record{ID: id})
	} else if id != own {
		m.Outlived()
	}
}
