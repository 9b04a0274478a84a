package directory

import (
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/watches"
)

// watchesSince is the first format in which nodes tell each other of a WATCH.
const watchesSince wire.Version = 7

// watchesByCellSince is the first in which they tell only a cell's holders, and do so for every library that may need it.
const watchesByCellSince wire.Version = 8

// watching is this process's part in finding lost ones.
type watching struct {
	watches.Exchange // which has no ledger until it is needed
	// It was last placed by these, and by the map of shards.
	record *Record
	format wire.Version
}

// Watches returns this process's part in finding lost ones.
func (d *Directory) Watches() *watches.Exchange {
	if d.watches.Ledger == nil {
		d.watches.Ledger = watches.NewLedger(d.Env.Random())
	}
	d.placeWatches()
	return &d.watches.Exchange
}

// openWatches follows the reading of the saved records.
func (d *Directory) openWatches() {
	d.watches.Exchange = watches.Exchange{
		Env: d.Env, Self: d.Self.ID, Gateway: d.Gateway, Forgetful: d.local().Watched, StartedAt: d.Env.Now(),
		Up:        func(id topology.NodeID) bool { return d.up(id) && !d.hearsNoNode() },
		Watched:   func() bool { return d.local().Watched },
		Unwatched: func() bool { return d.Gateway && d.gossip.caughtUp && !d.local().Watched }, // as other regions would have told it
	}
}

func (d *Directory) tickWatches() {
	if d.watches.Ledger != nil {
		d.Watches().Tick()
	}
}

// receiveOfWatches also notes the region's first, as its nodes can forget some from then on.
func (d *Directory) receiveOfWatches(from topology.NodeID, message wire.Value) {
	d.gossip.unanswered.Store(0) // so that a gateway waits for the other nodes again
	d.Watches().Receive(from, message)
	if q, ok := message.(*watches.Question); ok && len(q.Entries) > 0 && !d.local().Watched && len(d.amendments) == 0 {
		d.Amend(func(r *Record) error {
			r.Watched = true
			return nil
		}, func(error) {}) // the next one tries again
	}
}

func (d *Directory) placeWatches() {
	w, r, shards, format := &d.watches, d.local(), d.Cluster.Map(), d.Format.Version()
	if w.record == r && w.format == format {
		return
	}
	w.record, w.format = r, format
	var nodes []topology.NodeID
	for _, n := range r.Nodes {
		nodes = append(nodes, n.ID)
	}
	var cells []watches.Cell
	for _, shard := range shards.Shards() {
		c := watches.Cell{Holders: r.Cell(shard).Holders()}
		if c.Slots, _ = shards.SlotsOf(shard); len(c.Holders) < 2 { // which would take its WATCHes with it
			c.Holders = nodes
		}
		if format >= watchesByCellSince {
			cells = append(cells, c)
		}
	}
	w.Place(nodes, cells)
}
