package host

import (
	"maps"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/flow"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/transport"
)

// convoyTime outlasts the crossing of any freight that was admitted for the link.
const convoyTime = 2 * lane.CarryTime

// A convoy is a series of messages that has lately had freight. The rest follow that
// in its class, since to overtake it would look like a loss. No other series waits.
type convoy struct {
	to     topology.NodeID
	shard  topology.Shard
	series cell.Series
}

// post sends one of a cell's messages in the class that suits it.
func (o *outbox) post(to topology.NodeID, shard topology.Shard, message wire.Value) {
	class := transport.Writes
	switch series, freight := cell.Classify(message); {
	case series == cell.Vital:
		class = transport.Control
	case series == cell.Loose && freight, series != cell.Loose && o.inConvoy(convoy{to, shard, series}, freight):
		class = transport.Freight
	}
	o.add(to, class, shard, message)
}

func (o *outbox) inConvoy(c convoy, freight bool) bool {
	if !freight && len(o.convoys) == 0 {
		return false
	}
	now := o.env.Now()
	until, formed := o.convoys[c]
	if formed && now >= until || !formed && now >= o.disbandAt {
		maps.DeleteFunc(o.convoys, func(_ convoy, until time.Duration) bool { return now >= until })
		formed, o.disbandAt = false, now+convoyTime
	}
	if freight {
		if ahead := o.frames[address{c.to, transport.Writes}]; ahead != nil && !formed {
			o.send(ahead)
		}
		o.convoys[c] = now + convoyTime
	}
	return freight || formed
}

// clockProbe makes a task of a gauge's message. It does the part that is timed on the
// spot, since the host may be in the middle of a long turn.
func (h *Host) clockProbe(e *Event) {
	switch m := e.message.(type) {
	case *flow.Probe:
		f, echo := frame{address: address{e.from, transport.Control}}, wire.Value(m.Answer())
		h.outbox.put(&f, &e.shard, &echo)
		h.outbox.send(&f)
		*e = Task(func() {})
	case *flow.Echo:
		from, at := e.from, h.env.Now()
		*e = Task(func() { h.outbox.gauges.Hear(from, m, at) })
	}
}

// gaugeEnv presents a host to its gauges.
type gaugeEnv struct {
	Env
	outbox *outbox
}

func (e gaugeEnv) Send(to topology.NodeID, probe *flow.Probe) {
	class := transport.Control
	if len(probe.Padding) > 0 {
		class = transport.Freight
	}
	e.outbox.add(to, class, 0, probe)
}
