package cell

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/relay"
	"github.com/homestead-db/homestead/internal/core/sequencer"
)

// lastRequest is the last forwarded call that a leader has taken from a region.
type lastRequest struct {
	servingTerm ServingTerm
	at          time.Duration
	early       sequencer.ReorderBuffer
}

// admits keeps an earlier serving term's calls from landing behind a later one's,
// for as long as they may not have expired.
func (r *lastRequest) admits(servingTerm ServingTerm, now time.Duration) bool {
	if servingTerm.Before(r.servingTerm) && now-r.at < call.Timeout {
		return false
	}
	r.servingTerm, r.at = servingTerm, now
	return true
}

// onRequest takes a letter's forwarded call, and then those that have overtaken it. If the letter is not to be
// heeded, or a later serving term has sent one, it declines them. A former leader would wait for their receipts in vain.
func (l *leader) onRequest(letter *relay.Envelope, m *call.ForwardRequest, heeded bool) {
	for last, now := &l.requests[letter.From], l.Now(); m != nil; m = last.early.After(m) {
		s := l.sequencer(m.Lane)
		if s == nil || s.Tenure != m.Tenure && m.Logged() || l.dispute.Silenced() {
			return
		}
		var early bool
		if heeded && last.admits(ServingTerm{letter.Term, m.ServingTermCount}, now) {
			early = s.Receive(letter.From, m)
		} else if m.Logged() {
			early = s.Decline(letter.From, m)
		}
		if early {
			last.early.Hold(m, now)
		}
		if early || !m.Logged() {
			return
		}
	}
}

func (l *leader) Send(to topology.Region, body wire.Value) { l.post(to, body, false) }

func (l *leader) SendBulk(to topology.Region, body wire.Value) {
	if b, ok := body.(*lane.Batch); ok {
		if notice := b.BatchNotice(); notice != nil {
			l.Send(to, notice)
		}
	}
	l.post(to, body, true)
}

func (l *leader) post(to topology.Region, body wire.Value, bulk bool) {
	now := l.env.Now()
	m := &l.envelope
	*m = relay.Envelope{
		From: l.self.Region, To: to, Leader: l.self.ID, Term: l.servingTerm.Term, Version: l.group.Members().Rank(),
		Lineages: l.replicator.LineagesFor(to), Shortage: l.toldShortage(), Bulk: bulk, Body: body,
	}
	switch b := body.(type) {
	case *lane.Batch:
		l.stopwatch.Sent(b, now+l.cluster.RTT[l.self.Region][to])
	case *lane.Beacon:
		m.Members = l.group.Members().Voters
	}
	cargo := relay.Timed
	if series, large := Classify(body); bulk || series == Vital {
		cargo = relay.Untimed
	} else if large {
		cargo = relay.Large
	}
	l.contacts.Post(m, cargo, now)
	m.Body = nil
}
