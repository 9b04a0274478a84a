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
)

// Freight is a write or a reply of lane.LargeBytes or more. An ordered write holds up its
// lane until it has crossed to another region, and cannot be taken back. So freight
// waits until its links have been measured, and is refused if they are too slow.

// A Series is a kind of message from one cell to one node. Those of a series are dealt
// with most cheaply in the order in which they were sent.
type Series uint8

// The series. The first two keep no order.
const (
	Vital Series = iota // is small, and leases or elections depend on it
	Loose
	Appends
	Batches
	Orders
)

// Classify returns the series of a message that a cell sends, and whether it has freight.
func Classify(message wire.Value) (_ Series, freight bool) {
	switch m := message.(type) {
	case *group.Raft:
		switch m.Type {
		case raftpb.MsgApp:
			return Appends, slices.ContainsFunc(m.Entries, func(e *raftpb.Entry) bool { return len(e.GetData()) >= lane.LargeBytes })
		case raftpb.MsgAppResp:
			return Loose, false
		}
	case *group.EntryResponse:
		return Loose, len(m.Data) >= lane.LargeBytes
	case *Letter:
		return Classify(m.Body)
	case *lane.Batch:
		return Batches, slices.ContainsFunc(m.Entries, func(e lane.Entry) bool { return len(e.Payload) >= lane.LargeBytes })
	case *lane.LogEnd:
		return Batches, false
	case *order:
		return Orders, m.Request.Program.Size() >= lane.LargeBytes
	case *answer:
		return Loose, len(m.Reply) >= lane.LargeBytes
	case *lane.Ack, *visit:
		return Loose, false
	}
	return Vital, false
}

// cargo is what running an order would send.
type cargo struct {
	entryBytes int // to the cell's followers, and then to every region
	replyBytes int // to the order's region
}

func (c cargo) isFreight() bool { return max(c.entryBytes, c.replyBytes) >= lane.LargeBytes }

// A leg is one step of freight's way, by any one of some routes.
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
		if verdict == flow.TooSlow {
			l.logger.Debug("refusing freight that its link cannot carry in time")
			return verdict, fmt.Sprintf("the %s is too large for the link %s, which cannot carry %d KiB in time", leg.what, leg.link, leg.bytes>>10)
		}
	}
	return verdict, ""
}

// consign is clearance for freight that leaves at once if it may.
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
		if l.reaches(region, l.Now()) {
			routes = append(routes, l.routeTo(region))
		}
	}
	return routes
}

func (l *leader) routeTo(region topology.Region) flow.Route {
	return flow.Route{To: l.contacts[region].leader, RTT: l.cluster.RTT[l.self.Region][region]}
}

// legTo returns the leg to one region, or to whichever may relay to it.
func (l *leader) legTo(region topology.Region, what string, bytes int) leg {
	routes := []flow.Route{l.routeTo(region)}
	if l.relays(region) {
		routes = l.routesAbroad()
	}
	return leg{what, bytes, routes, "to " + l.cluster.Regions[region]}
}

// legsOf returns the ways that an order's cargo has to go. One follower commits an entry,
// and any one region confirms it.
func (d *sequencer) legsOf(from topology.Region, c cargo) (legs []leg) {
	if c.replyBytes >= lane.LargeBytes {
		legs = append(legs, d.legTo(from, "reply", c.replyBytes))
	}
	if c.entryBytes < lane.LargeBytes {
		return legs
	}
	var followers []flow.Route
	for _, id := range d.group.Members().Voters {
		if id != d.self.ID {
			followers = append(followers, flow.Route{To: id})
		}
	}
	abroad := d.routesAbroad()
	if len(abroad) == 0 { // for the moment, as the lane is still owned
		abroad = append(abroad, d.routeTo(d.cluster.ByDistance(d.self.Region)[1]))
	}
	return append(legs,
		leg{"write", c.entryBytes, abroad, "to other regions"},
		leg{"write", c.entryBytes, followers, "within " + d.cluster.Regions[d.self.Region]})
}

// timeLeft returns how long an order's cargo may take to cross a link.
func (d *sequencer) timeLeft(o *order, t *ticket) time.Duration {
	switch {
	case t != nil:
		return t.Deadline - d.Now() - d.replicator.PartnerTrip()
	case d.replicator.Stamped(o.Expiry):
		return o.Expiry.Time - d.Now() - d.replicator.PartnerTrip()
	}
	return lane.CarryTime
}

// awaitsLinks reports whether an order that has shown its cargo is not worth running again yet.
func (d *sequencer) awaitsLinks(from topology.Region, o *order, t *ticket) bool {
	if !o.cargo.isFreight() {
		return false
	}
	verdict, _ := d.clearance(d.legsOf(from, o.cargo), d.timeLeft(o, t))
	return verdict == flow.NotYet
}

// weigh judges the cargo of an order that has just run, and refuses it if that is due.
func (d *sequencer) weigh(from topology.Region, o *order, t *ticket, result *receipt) flow.Verdict {
	o.cargo = cargo{entryBytes: d.scratch.tx.WrittenBytes()}
	if t == nil {
		if o.cargo.replyBytes = len(result.Reply); o.Sequence != 0 {
			o.cargo.entryBytes += len(result.Reply)
		}
	}
	if !o.cargo.isFreight() || d.scratch.tx.Err() != nil {
		return flow.InTime
	}
	verdict, cause := d.consign(d.legsOf(from, o.cargo), d.timeLeft(o, t))
	if verdict == flow.TooSlow {
		result.Outcome, result.Reply = call.Refused, []byte(cause)
	}
	return verdict
}

// mayForward judges a call's way to its home. What it writes has to come back in the lane.
func (l *leader) mayForward(t *ticket, home topology.Region) (verdict flow.Verdict, cause string) {
	bytes := t.Program.Size()
	if bytes < lane.LargeBytes {
		return flow.InTime, ""
	}
	left := t.Deadline - l.Now() - 2*l.cluster.RTT[l.self.Region][home]
	return l.consign([]leg{l.legTo(home, "request", bytes)}, left/2)
}

// A shipment is a read's large reply that may still be on its way. Its reader cannot know
// that, and repeats the order.
type shipment struct {
	ticket ticketID
	until  time.Duration
}

func (d *sequencer) noteShipment(to topology.Region, ticket ticketID) {
	now := d.Now()
	d.shipments = slices.DeleteFunc(d.shipments, func(s shipment) bool { return now >= s.until })
	d.shipments = append(d.shipments, shipment{ticket, now + lane.CarryTime + d.cluster.RTT[d.self.Region][to]})
}

func (d *sequencer) isShipping(ticket ticketID) bool {
	return slices.ContainsFunc(d.shipments, func(s shipment) bool { return s.ticket == ticket && d.Now() < s.until })
}
