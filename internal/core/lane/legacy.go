package lane

import (
	"math"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// This file reads what formats 1 and 2 stored, and no later one does. They kept operators'
// orders in the log, and loaded a copy over the cell's own data.

// A Tear describes data that such a copy had begun to replace. It is of no one moment, so the
// cell is no source, and stays Loading until a copy has ended.
type Tear struct {
	Torn bool
	// Floor is zero unless the copy was a merge, which spared the partitions in which the cell
	// was ahead. Another merge can then do, if its source has applied this much.
	Floor Vector
}

// Code implements wire.Value.
func (t *Tear) Code(c *wire.Codec) {
	if c.Bool(&t.Torn); t.Torn {
		t.Floor.Code(c)
	}
}

// decodeLegacy reads the middle of a State. The orders in it lapse.
func (s *State) decodeLegacy(c *wire.Codec) {
	c.Bool(&s.Tear.Torn)
	if c.Since(2) {
		c.Bool(&s.Doubt)
		wire.Slice(c, &s.lineages, topology.MaxRegions, (*Lineage).Code)
		wire.Int(c, new(topology.RegionSet))
		wire.Slice(c, new([]LostNode), math.MaxInt, (*LostNode).Code)
		s.Tear.Floor.Code(c)
		return
	}
	var generation Generation
	wire.Int(c, &generation)
	wire.Slice(c, &s.lineages, topology.MaxRegions, (*Lineage).Code)
	c.Bool(new(bool))
	wire.Int(c, new(topology.RegionSet))
	s.Doubt = generation == 0 || int(s.Region) >= len(s.lineages) || s.lineages[s.Region].RecoveryGeneration != generation
}

// LostRegion is format 2's record that a region was declared lost. The loss stays counted, as
// other regions may have recorded it, but a recovery that has not ended needs the order again.
type LostRegion struct {
	Region  topology.Region
	Lineage Lineage
}

// Code implements wire.Value.
func (l *LostRegion) Code(c *wire.Codec) {
	wire.Int(c, &l.Region)
	l.Lineage.Code(c)
}

// LostNode is the same for a member of the cell.
type LostNode struct {
	Node       topology.NodeID
	Generation Generation
}

// Code implements wire.Value.
func (l *LostNode) Code(c *wire.Codec) {
	wire.Int(c, &l.Node)
	wire.Int(c, &l.Generation)
}

// Level is format 2's record that a cell was ready to merge. A Merge implies it.
type Level struct{ Applied Vector }

// Code implements wire.Value.
func (l *Level) Code(c *wire.Codec) { l.Applied.Code(c) }

// Merge is format 2's record that a cell which had applied Own began to merge, in place, with
// one that had applied Source.
type Merge struct{ Own, Source Vector }

// Code implements wire.Value.
func (m *Merge) Code(c *wire.Codec) {
	m.Own.Code(c)
	m.Source.Code(c)
}

// BeginMerge passes the entries up to Own to apply, and tears the data. It reports whether the
// replica has then applied just what the merge took it to have.
func (s *State) BeginMerge(m *Merge, apply func(ID, Entry)) bool {
	for id := range s.Logs {
		s.Logs[id].finalize(s.Logs[id].PointAt(m.Own[id]))
	}
	for more := true; more; {
		more = false
		for id := range s.Logs {
			if log := &s.Logs[id]; log.Applied < m.Own[id] && s.ready(log.cached(log.Applied+1)) {
				apply(ID(id), log.advance(0))
				more = true
			}
		}
	}
	s.Tear.Torn = true
	for id := range s.Logs { // another source must be ahead in the same lanes, but not by as much
		s.Tear.Floor[id] = min(m.Source[id], m.Own[id]+1)
	}
	return s.Applied() == m.Own
}

// applyLegacy replays a stored order.
func (s *State) applyLegacy(record wire.Value) {
	switch r := record.(type) {
	case *LostRegion:
		if s.Doubt = true; int(r.Region) < len(s.lineages) {
			s.lineages[r.Region].merge(r.Lineage)
		}
	case *LostNode:
		s.Doubt = true
	}
}
