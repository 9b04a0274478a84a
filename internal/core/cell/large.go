package cell

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/flow"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/relay"
	"github.com/homestead-db/homestead/internal/core/sequencer"
)

// A write or a reply of lane.LargeBytes or more is large. It travels apart from the others,
// and only once its links are known to carry it in time.

// A Series is a kind of message from one cell to one node. Those of a series are dealt
// with most cheaply in the order in which they were sent.
type Series uint8

// The series. The first two keep no order.
const (
	Vital Series = iota // is small, and leases or elections depend on it
	Loose
	Appends
	Batches
	Requests
)

// A Patience says how long a busy node may keep a message for a frame that goes to its peer anyway.
type Patience uint8

// The degrees of patience, from the least.
const (
	Prompt    Patience = iota
	UntilSync          // has begun, in the same turn
	UntilBeat          // which may be the one that has just come
	PastBeat           // and so until the one after
)

// PatienceOf returns a message's.
func PatienceOf(message wire.Value) Patience {
	switch m := message.(type) {
	case *group.Raft:
		if m.Leisurely {
			return PastBeat
		}
	case *relay.Envelope:
		return PatienceOf(m.Body)
	case *call.ForwardRequest:
		if m.Request.Kind == call.Write { // which would only wait for its home's beat
			return UntilBeat
		}
	case *call.ForwardResponse:
		if m.Logged {
			return PastBeat
		}
	case *relay.Visit:
		return UntilBeat
	case *lane.Batch:
		if !m.Urgent && !m.Early {
			return UntilSync
		}
	}
	return Prompt
}

// Classify returns the series of a message that a cell sends, and whether it is large.
func Classify(message wire.Value) (_ Series, large bool) {
	switch m := message.(type) {
	case *group.Raft:
		switch m.Type {
		case raftpb.MsgApp:
			return Appends, slices.ContainsFunc(m.Entries, func(e raftpb.Entry) bool { return len(e.Data) >= lane.LargeBytes })
		case raftpb.MsgAppResp:
			return Loose, false
		}
	case *group.EntryResponse:
		return Loose, len(m.Data) >= lane.LargeBytes
	case *group.RemnantResponse:
		return Loose, slices.ContainsFunc(m.Data, func(data []byte) bool { return len(data) >= lane.LargeBytes })
	case *relay.Passed:
		return Classify(m.Letter.Body)
	case *relay.Envelope:
		return Classify(m.Body)
	case *lane.Batch:
		return Batches, slices.ContainsFunc(m.Entries, func(e lane.Entry) bool { return len(e.Payload) >= lane.LargeBytes })
	case *lane.LogEnd:
		return Batches, false
	case *call.ForwardRequest:
		return Requests, m.Request.Program.Size() >= lane.LargeBytes
	case *call.ForwardResponse:
		return Loose, len(m.Reply) >= lane.LargeBytes
	case *lane.Ack, *relay.Visit:
		return Loose, false
	}
	return Vital, false
}

// A leg is one step of a large message's way, by any one of some routes.
type leg struct {
	what   string
	bytes  int
	routes []flow.Route
	link   string
}

// clearance judges all legs at once, and gives the cause if one is too slow for the time left.
func (l *leader) clearance(legs []leg, left time.Duration) (verdict flow.Verdict, cause string) {
	verdict = flow.InTime
	for _, leg := range legs {
		verdict = min(verdict, l.env.Gauges().Judge(leg.routes, leg.bytes, min(left, lane.CarryTime)))
		if verdict == flow.TooSlow && left < lane.CarryTime && l.env.Gauges().Fits(leg.routes, leg.bytes, lane.CarryTime) {
			return verdict, fmt.Sprintf("overloaded: the link %s was not free in time for a %s of %d KiB", leg.link, leg.what, leg.bytes>>10)
		} else if verdict == flow.TooSlow {
			l.logger.Debug("refusing a large message that its link cannot carry in time")
			return verdict, fmt.Sprintf("the %s is too large for the link %s, which cannot carry %d KiB in time", leg.what, leg.link, leg.bytes>>10)
		}
	}
	return verdict, ""
}

// consign is clearance for a message that leaves at once if it may.
func (l *leader) consign(legs []leg, left time.Duration) (verdict flow.Verdict, cause string) {
	if verdict, cause = l.clearance(legs, left); verdict == flow.InTime {
		for _, leg := range legs {
			l.env.Gauges().Load(leg.routes, leg.bytes)
		}
	}
	return verdict, cause
}

// routesAbroad returns the other cells' leaders that are reached directly, nearest first.
func (l *leader) routesAbroad() (routes []flow.Route) {
	for _, region := range l.cluster.ByDistance(l.self.Region)[1:] {
		if l.contacts.Reaches(region, l.Now()) {
			routes = append(routes, l.routeTo(region))
		}
	}
	return routes
}

func (l *leader) routeTo(region topology.Region) flow.Route {
	return flow.Route{To: l.contacts.Leader(region), RTT: l.cluster.RTT[l.self.Region][region], Abroad: true, Region: region}
}

// legTo returns the leg to one region, or to whichever may relay to it.
func (l *leader) legTo(region topology.Region, what string, bytes int) leg {
	routes := []flow.Route{l.routeTo(region)}
	if l.contacts.Relays(region, l.Now()) {
		routes = l.routesAbroad()
	}
	return leg{what, bytes, routes, "to " + l.cluster.Regions[region]}
}

// legsOf returns the ways that a call's cargo has to go. One follower commits an entry,
// and any one region confirms it.
func (l *leader) legsOf(from topology.Region, c sequencer.Cargo) (legs []leg) {
	if c.ReplyBytes >= lane.LargeBytes {
		legs = append(legs, l.legTo(from, "reply", c.ReplyBytes))
	}
	if c.EntryBytes < lane.LargeBytes {
		return legs
	}
	var followers []flow.Route
	for _, id := range l.group.Members().Voters {
		if id != l.self.ID {
			followers = append(followers, flow.Route{To: id})
		}
	}
	abroad := l.routesAbroad()
	if len(abroad) == 0 { // for the moment, as the lane is still owned
		abroad = append(abroad, l.routeTo(l.cluster.ByDistance(l.self.Region)[1]))
	}
	return append(legs,
		leg{"write", c.EntryBytes, abroad, "to other regions"},
		leg{"write", c.EntryBytes, followers, "within " + l.cluster.Regions[l.self.Region]})
}

// noteMeasurements wakes the calls that wait to learn the speed of a link.
func (l *leader) noteMeasurements() {
	if n := l.env.Gauges().Measurements(); n != l.measurements {
		l.measurements = n
		l.forwarder.Measured()
		for s := range l.owned {
			s.Measured()
		}
	}
}
