package host

import (
	"maps"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/flow"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/transport"
)

// convoyTime outlasts the crossing of any large message that was admitted for the link.
const convoyTime = 2 * lane.CarryTime

// A convoy is a series of a shard's messages that has lately had a large one. The rest follow that
// in its class, since to overtake it would look like a loss. No other series waits.
type convoy struct {
	to     topology.NodeID
	series cell.Series
}

// travelsAsLarge reports whether a message must leave the class of Writes.
func (a *actor) travelsAsLarge(c convoy, large bool) bool {
	if c.series == cell.Loose || !large && len(a.convoys) == 0 {
		return large
	}
	now, o := a.host.env.Now(), &a.part.outbox
	maps.DeleteFunc(a.convoys, func(_ convoy, until time.Duration) bool { return now >= until })
	_, formed := a.convoys[c]
	if large {
		if ahead := o.frames[address{c.to, transport.Writes}]; ahead != nil && !formed {
			o.end(ahead)
		}
		if a.convoys == nil {
			a.convoys = map[convoy]time.Duration{}
		}
		a.convoys[c] = now + convoyTime
	}
	return large || formed
}

// clockProbe makes a task of a gauge's message. It does the part that is timed on the
// spot, since the host may be in the middle of a long turn.
func (h *Host) clockProbe(e *Event) {
	switch m := e.message.(type) {
	case *flow.Probe:
		h.sendNow(address{e.from, transport.Control}, m.Answer())
		*e = Task(func() {})
	case *flow.Booking:
		if answer := h.gauges.Book(m); answer != nil {
			h.sendNow(address{e.from, transport.Control}, answer)
			*e = Task(func() {})
		} else {
			*e = Task(h.stirAll)
		}
	case *flow.Echo:
		from, at := e.from, h.env.Now()
		*e = Task(func() {
			h.gauges.Hear(from, m, at)
			h.stirAll()
		})
	}
}

// gaugeEnv presents a host to its gauges.
type gaugeEnv struct {
	Env
	host *Host
}

func (e gaugeEnv) Send(to topology.NodeID, probe *flow.Probe) {
	class := transport.Control
	if len(probe.Padding) > 0 {
		class = transport.Large
	}
	e.host.sendNow(address{to, class}, probe)
}

func (e gaugeEnv) AskCoordinator(m *flow.Booking) (sent bool) {
	coordinator := topology.NodeID(e.host.coordinatorID.Load())
	if sent = coordinator != 0 && coordinator != e.host.cfg.Self.ID; sent {
		e.host.sendNow(address{coordinator, transport.Control}, m)
	}
	return sent
}
