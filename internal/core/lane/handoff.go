package lane

import (
	"slices"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// An entry that writes for a partition from another lane names the handoff that brought it. A cell
// accepts the entry only once it holds that handoff, and takes the name as proof that it is final.
//
// So no loss of disks leaves an entry without its handoff, and a recovery may adopt each lane's best
// log by itself. And what a replica can apply of a final lane depends on its cell's records alone,
// so a new leader never waits where its predecessor went on.

// A Handoff names an entry of another lane, which the namer's owner had applied.
type Handoff struct {
	Lane ID
	// Point has only a position in entries of format 4 or earlier. See orphans.go.
	Point
	// Promised is that owner's promise in the lane, which comes with knowing what is final: see Log.Final.
	Promised Epoch
}

// Code implements wire.Value.
func (h *Handoff) Code(c *wire.Codec) {
	wire.Int(c, &h.Lane)
	h.Point.Code(c)
	wire.Int(c, &h.Promised)
}

func (h *Handoff) bare() bool { return h.Epoch == 0 }

func codeHandoffs(c *wire.Codec, handoffs *[]Handoff) {
	if c.Since(5) {
		wire.Slice(c, handoffs, topology.MaxRegions, (*Handoff).Code)
		return
	}
	var positions Vector // of a format that is only read
	positions.Code(c)
	for id, position := range positions {
		if position != 0 {
			*handoffs = append(*handoffs, Handoff{Lane: ID(id), Point: Point{Position: position}})
		}
	}
}

// name returns the handoffs at some applied positions.
func (s *State) name(positions Vector) (handoffs []Handoff) {
	for id := range s.Logs {
		if log := &s.Logs[id]; positions[id] != 0 {
			handoffs = append(handoffs, Handoff{ID(id), log.PointAt(positions[id]), log.Promised})
		}
	}
	return handoffs
}

func (s *State) lacks(h Handoff) bool { return !h.bare() && !s.Logs[h.Lane].Holds(h.Point) }

// firstLacking returns the index of the first entry that follows a lacking handoff, or -1.
func firstLacking(entries []Entry, lacks func(Handoff) bool) int {
	for i := range entries {
		if slices.ContainsFunc(entries[i].After, lacks) {
			return i
		}
	}
	return -1
}

func (s *State) finalizeHandoffs(entries []Entry) {
	for i := range entries {
		for _, h := range entries[i].After {
			if !h.bare() {
				log := &s.Logs[h.Lane]
				log.Promised = max(log.Promised, h.Promised)
				log.finalize(h.Point)
			}
		}
	}
}

// ready reports whether the handoffs that an entry follows have been applied, or never will be.
func (s *State) ready(e *Entry) bool {
	return !slices.ContainsFunc(e.After, func(h Handoff) bool { return s.Logs[h.Lane].Applied < h.Position && !s.overtaken(h) })
}
