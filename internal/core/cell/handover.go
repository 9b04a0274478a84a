package cell

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/relay"
	"github.com/homestead-db/homestead/internal/core/sequencer"
)

// A new leader would serve no read of a lane until it had heard from its owner, and the other regions
// would write to the old one until they had heard from the new. So a leader that hands over sends its
// successor its proofs of freshness, and for a moment passes letters on. Package lab/model/succeeding
// has the rules for the first. The second needs none, as any letter may come late or twice.
//
// Nor would it order a write until its own opening was final, a round trip later. So it is also sent the lanes'
// leases, and what their unapplied entries change. It orders all other writes at once: see forward.OpenEarly.

const (
	// passingTime outlasts the round trip in which the farthest region learns of the new leader.
	passingTime = 2 * timing.Suspicion
	// maxHeldLetters wait for a successor to be elected, for up to timing.Suspicion.
	maxHeldLetters = 256
)

// A Handover goes ahead of a leader's request that a member take over.
type Handover struct {
	Succession group.Succession
	Proofs     lane.Proofs
	Tenures    []EndedTenure
}

// An EndedTenure is one of the former leader's.
type EndedTenure struct {
	Lane      lane.ID
	Opening   lane.Position
	Footprint sequencer.Footprint
}

// Code implements wire.Value.
func (m *Handover) Code(c *wire.Codec) {
	m.Succession.Code(c)
	if m.Proofs.Code(c); c.Since(8) {
		wire.Slice(c, &m.Tenures, topology.MaxRegions, func(t *EndedTenure, c *wire.Codec) {
			wire.Int(c, &t.Lane)
			wire.Int(c, &t.Opening)
			t.Footprint.Code(c)
		})
	}
}

// handover is a replica's part in one, on either side.
type handover struct {
	successor topology.NodeID
	passUntil time.Duration

	received *Handover
	letters  []heldLetter
}

type heldLetter struct {
	*relay.Passed
	until time.Duration
}

func (m machine) HandOver(to *group.Successor) {
	l := m.leader
	// What has gathered would have to be fetched or sent again.
	if l.propose(true); !l.Leads() {
		return
	}
	now := m.env.Now()
	m.handover.successor, m.handover.passUntil = to.ID, now+passingTime
	l.contacts.PassBeacons(to.ID, now)
	if !l.serving {
		return
	}
	proofs := l.replicator.Proofs(to.Translate)
	for id := range proofs.Lanes {
		if len(l.floors[id]) > 0 { // callers have been shown more than the cell has
			proofs.Lanes[id].AsOf = 0
		}
	}
	message := &Handover{Succession: to.Succession, Proofs: proofs}
	for s := range l.owned {
		if footprint, ok := s.Footprint(); ok {
			message.Tenures = append(message.Tenures, EndedTenure{s.Lane, s.Tenure, footprint})
		}
	}
	m.env.Send(to.ID, message)
}

// passOn sends a letter to the member that the replica has just handed over to, and reports whether it did.
func (c *Cell) passOn(from topology.NodeID, m *relay.Envelope) bool {
	switch m.Body.(type) {
	case *call.ForwardRequest, *call.ForwardResponse: // which are for one tenure, or one replica
		return false
	}
	if m.Bulk || c.env.Now() >= c.handover.passUntil || c.group.Members().Has(from) {
		return false
	}
	c.env.Send(c.handover.successor, &relay.Passed{From: from, Letter: *m})
	return true
}

func (c *Cell) onPassedLetter(m *relay.Passed) {
	if h := &c.handover; c.leader != nil {
		c.receiveLetter(m.From, &m.Letter)
	} else if len(h.letters) < maxHeldLetters {
		h.letters = append(h.letters, heldLetter{m, c.env.Now() + timing.Suspicion})
	}
}

func (c *Cell) onHandover(m *Handover) {
	if c.group.Awaits(m.Succession) {
		c.handover.received = m
	}
}

func (h *handover) tick(now time.Duration) {
	h.letters = slices.DeleteFunc(h.letters, func(m heldLetter) bool { return now >= m.until })
}

// inherit gives a new leader what its predecessor has sent.
func (l *leader) inherit() {
	h := l.handover
	l.handover = handover{}
	if h.received != nil && l.group.Succeeds(h.received.Succession) {
		l.logger.Debug("going on from the last leader's proofs of freshness")
		l.replicator.Inherit(&h.received.Proofs)
		l.applyFinal()
		for i := range h.received.Tenures {
			l.succeed(&h.received.Tenures[i])
		}
	}
	for _, m := range h.letters {
		l.onPassedLetter(m.Passed)
	}
}

// succeed starts a lane's sequencer a round trip early, if it may.
func (l *leader) succeed(t *EndedTenure) {
	if int(t.Lane) >= len(l.sequencers) {
		return
	}
	if opening, ok := l.replicator.Succession(t.Lane, t.Opening); ok && l.forwarder.OpenEarly(t.Lane, opening, t.Footprint.Lookup()) {
		l.logger.Debug("ordering writes before the opening is final")
		l.startSequencer(t.Lane)
	}
}
