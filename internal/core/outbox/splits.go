package outbox

import (
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/split"
	"github.com/homestead-db/homestead/internal/data/event"
)

func (r *Relay) takeSplit(id lane.ID, position lane.Position, record []byte) {
	served := r.Splits.End
	r.Splits.Note(id, record, r.env.Now())
	r.replica.ShowAncestry()
	if !r.Splits.Steady() || r.Splits.End != served {
		r.replica.Store().Keys().Lose()
		r.changed[id] = position // a new shard's changes may be waiting for the feeds to get this far
	}
}

// awaitsParent reports whether the shard may have changes whose users' earlier ones have yet to reach the feeds.
func (r *Relay) awaitsParent() bool {
	stage := r.Splits.Progress().Stage
	return stage >= split.Filled && stage < split.Feeding
}

// moving presents a relay to its mover.
type moving struct{ *Relay }

// ClosedFrom is that of the Splits.
func (r *Relay) ClosedFrom() topology.Slot { return r.Splits.ClosedFrom(r.lanes()) }

func (m moving) Lanes() topology.RegionSet { return m.lanes() }

func (m moving) Fed(upTo lane.Vector) bool { return new(m.Start()).Covers(upTo) }

func (m moving) Handover(child topology.Shard) (rounds [][]*call.Call) {
	progress := &event.Progress{Sends: m.sends || m.progress.Sends}
	if m.progress.Undone > m.progress.Retold { // the tombstones may be gone from here before they are retold
		progress.Undone = m.progress.Undone
	}
	if m.Splits.Own().To(child).Phase < split.Released { // after that, its scans leave the child's slots out
		progress.Scans = m.progress.Scans
	}
	return [][]*call.Call{
		laneCalls(call.Write, m.cluster, m.lanes(), child, event.Install, event.Encode(m.feeds())),
		{laneCall(call.Write, m.cluster, child, dutyLane(m.cluster, child), event.Advance, event.Encode(progress))},
	}
}

// Close is for a host that has stopped.
func (r *Relay) Close() { r.mover.Close() }
