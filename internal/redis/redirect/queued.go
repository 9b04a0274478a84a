package redirect

import (
	"math/rand/v2"
	"slices"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// Queued stands for a slot's requests that have yet to run at the old primary, on a connection that is in some epoch.
// Later ones wait for those as for a redirect that has arrived. It is in no ledger, and has no id.
func Queued(slot topology.Slot, epoch uint64) topology.Redirect {
	return topology.Redirect{Slot: slot, State: topology.Arrived, Digest: epoch}
}

// IsQueued reports whether a redirect only stands for queued requests.
func IsQueued(r topology.Redirect) bool { return r.ID == 0 }

// Epochs divide a connection's input. Whatever was reported in one has begun to run by the next but one.
// They start at random, which tells connections apart. Earlier releases always report zero.
type Epochs struct {
	epoch uint64
	// The epoch lasts until the input up to end has begun. These are in bytes from its start.
	end, reported uint64
}

// Of returns the epoch for a report of the input between two offsets.
func (e *Epochs) Of(begun, end uint64) uint64 {
	if e.epoch == 0 {
		e.epoch = rand.Uint64()
	}
	if e.reported = max(e.reported, end); begun >= e.end {
		e.epoch, e.end = e.epoch+1, e.reported
	}
	return e.epoch
}

// A Wait is that of one connection at a slot's new primary. Its client had stopped sending to other nodes by then. So
// it waits only for what was queued at first, or a client that goes on sending there would hold it up for good.
type Wait struct {
	// Turn is that of the slot's shard.
	Turn uint64
	// Failures counts the requests in a row that have waited in vain.
	Failures int
	epochs   []uint64
}

// NewWait takes a report that was asked for after the connection's request had come.
func NewWait(report []topology.Redirect, slot topology.Slot, turn uint64) *Wait {
	w := &Wait{Turn: turn}
	for _, r := range report {
		if IsQueued(r) && r.Slot == slot {
			w.epochs = append(w.epochs, r.Digest)
		}
	}
	return w
}

// Earlier returns a later report without the slot's requests that have been queued since.
func (w *Wait) Earlier(report []topology.Redirect, slot topology.Slot) []topology.Redirect {
	later := func(r topology.Redirect) bool {
		return IsQueued(r) && r.Slot == slot && !slices.ContainsFunc(w.epochs, func(first uint64) bool { return r.Digest-first <= 1 })
	}
	if !slices.ContainsFunc(report, later) {
		return report
	}
	return slices.DeleteFunc(slices.Clone(report), later)
}
