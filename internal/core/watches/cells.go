package watches

import (
	"slices"
	"sort"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// A request is for the holders of one cell, and needs most of them to vouch for it, so that any two meet. A node vouches
// only once it has held the cell for settleTime, in which the living tell it of theirs, and has then asked all nodes for
// their legacies. Without such a majority the request goes to all the region's nodes.

// settleTime is far longer than news of a placement, or of a death, takes to spread.
const settleTime = 2 * time.Second

// A Cell names the nodes that are told of the WATCHes in some slots.
type Cell struct {
	Slots   topology.SlotRange
	Holders []topology.NodeID
}

type cell struct {
	Cell
	held, settled bool // by this node
	// witnessed says that another holder has answered which has forgotten nothing.
	witnessed bool
	// missed says that no holder has answered since missedAt.
	missed   bool
	missedAt time.Duration
}

// cells are in the order of their slots.
type cells struct {
	all       []cell
	gainedAt  time.Duration
	unsettled bool
}

func (cs *cells) of(slot topology.Slot) *cell {
	return &cs.all[sort.Search(len(cs.all)-1, func(i int) bool { return slot < cs.all[i].Slots.End })]
}

// place replaces them, and reports whether the node has gained one whose former holders are all down.
func (cs *cells) place(all []Cell, self topology.NodeID, up func(topology.NodeID) bool, now time.Duration) (orphaned bool) {
	next := make([]cell, len(all))
	for i, c := range all {
		if cs.all != nil {
			next[i] = *cs.of(c.Slots.First)
		}
		was, held := next[i], slices.Contains(c.Holders, self)
		if next[i].Cell, next[i].held = c, held; held && !was.held {
			next[i].settled, next[i].witnessed, cs.gainedAt, cs.unsettled = false, false, now, true
			orphaned = orphaned || cs.all != nil && !slices.ContainsFunc(was.Holders, up)
		}
	}
	cs.all = next
	return orphaned
}

// settle follows the inheritance that was asked for at some time.
func (cs *cells) settle(askedAt time.Duration) {
	if askedAt-cs.gainedAt >= settleTime {
		cs.unsettled = false
		for i := range cs.all {
			cs.all[i].settled = true
		}
	}
}

func (c *cell) vouched() bool { return c.held && c.settled }

// witness notes that a node has forgotten nothing, and reports whether each cell of this one has had such a holder.
func (cs *cells) witness(id topology.NodeID) (all bool) {
	all = true
	for i := range cs.all {
		if c := &cs.all[i]; c.held {
			c.witnessed = c.witnessed || slices.Contains(c.Holders, id)
			all = all && c.witnessed
		}
	}
	return all
}
