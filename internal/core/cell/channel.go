package cell

import (
	"bytes"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
)

const (
	// resendTime, beyond a round trip, is how long an order may go unanswered.
	resendTime = 200 * time.Millisecond
	// answerTimeout is how long a home's answer waits for the local copy to
	// catch up, before all reads of the lane are made to wait instead.
	answerTimeout = 50 * time.Millisecond
)

// A channel carries tickets to one tenure of one lane.
//
// The lane itself says how each ends. An entry with its receipt means that it
// ran. A handoff of its partition, or the opening of another tenure, without a
// receipt before it, means that it never will, and may be sent elsewhere. So a
// write is neither lost nor run twice when its home moves, dies or is cut off.
type channel struct {
	id     uint64
	lane   lane.ID
	tenure lane.Position

	sent     []*ticket // by number, from first; nil for those that have left
	first    uint64
	sequence uint64 // of the last logged order
	unlogged int
	byHash   map[uint64]int // how many tickets each partition has in sent

	gate gate

	settling []*ticket // run by this cell, in order of position
	answered []*ticket // by another region
	resendAt time.Duration
}

func (c *Cell) openChannel(id lane.ID) {
	c.tickets.channels[id] = &channel{
		id: c.env.Random(), lane: id, tenure: c.lanes.Logs[id].Tenure, byHash: make(map[uint64]int),
	}
}

// enter makes a ticket's order, and counts the ticket as sent.
func (ch *channel) enter(t *ticket, moves uint32, logged bool, now time.Duration) {
	t.channel, t.sentAt = ch, now
	t.order = order{
		Lane: ch.lane, Tenure: ch.tenure, Moves: moves, Incidental: t.Incidental, Request: &t.Request,
		Ticket: ticketID{ch.id, ch.first + uint64(len(ch.sent))}, cargo: t.order.cargo,
	}
	if logged {
		ch.sequence++
		t.order.Sequence = ch.sequence
	} else {
		ch.unlogged++
	}
	if t.Kind.Changes() {
		t.charge = t.Program.Size()
		ch.gate.charge(t.Hash, t.charge)
	}
	ch.sent = append(ch.sent, t)
	ch.byHash[t.Hash]++
	if t.stream.sent++; t.stream.sent == 1 {
		t.stream.turn = 0 // it may be of another tenure
	}
	t.order.Floor = ch.floor()
}

// oldestAge returns how long the first of the sent tickets has been on its way.
func (ch *channel) oldestAge(now time.Duration) time.Duration {
	if len(ch.sent) == 0 {
		return 0
	}
	return now - ch.sent[0].sentAt
}

// floor returns a sequence number below which no order is still wanted.
func (ch *channel) floor() uint64 { return ch.sent[0].order.Sequence }

func (ch *channel) leave(t *ticket) {
	ch.sent[t.order.Ticket.Number-ch.first] = nil
	for len(ch.sent) > 0 && ch.sent[0] == nil {
		ch.sent, ch.first = ch.sent[1:], ch.first+1
	}
	if !t.logged() {
		ch.unlogged--
	}
	if n := ch.byHash[t.Hash]; n > 1 {
		ch.byHash[t.Hash] = n - 1
	} else {
		delete(ch.byHash, t.Hash)
	}
	ch.gate.confirmed += t.charge
	ch.gate.freight -= freightIn(t.charge)
	t.stream.sent--
	t.channel, t.result, t.position = nil, nil, 0
}

// withdraw undoes enter, for a ticket that has not run.
func (ch *channel) withdraw(t *ticket) {
	ch.gate.freight -= freightIn(t.charge)
	ch.gate.charged, t.charge = ch.gate.charged-t.charge, 0
	ch.leave(t)
}

func (ch *channel) find(id ticketID) *ticket {
	if id.Channel != ch.id || id.Number < ch.first || id.Number-ch.first >= uint64(len(ch.sent)) {
		return nil
	}
	return ch.sent[id.Number-ch.first]
}

// recall takes the matching tickets back, to be held again.
func (c *Cell) recall(ch *channel, match func(*ticket) bool) {
	for _, t := range slices.Clone(ch.sent) {
		if t != nil && match(t) {
			c.recallTicket(t)
		}
	}
}

func (c *Cell) recallTicket(t *ticket) {
	t.channel.leave(t)
	c.hold(t.stream)
	c.tickets.retryAt = 0
}

// recallPartition is recall for one partition, without a look at every ticket.
func (c *Cell) recallPartition(ch *channel, name []byte) {
	hash := partition.Hash(name)
	left := ch.byHash[hash]
	for sent, i := ch.sent, 0; left > 0; i++ {
		if t := sent[i]; t != nil && t.Hash == hash {
			if left--; bytes.Equal(t.Partition, name) {
				c.recallTicket(t)
			}
		}
	}
}

// settle ends or recalls the tickets whose fate an applied entry decides.
func (c *Cell) settle(id lane.ID, entry *lane.Entry, p *payload) {
	ch := c.tickets.channels[id]
	if entry.Opens {
		c.recall(ch, func(*ticket) bool { return true })
		c.openChannel(id)
		return
	}
	for len(ch.settling) > 0 && (ch.settling[0].channel != ch || ch.settling[0].position <= entry.Position) {
		t := ch.settling[0]
		ch.settling[0], ch.settling = nil, ch.settling[1:]
		if t.channel == ch && t.result != nil {
			c.conclude(t, t.result)
		}
	}
	for i := range p.Receipts {
		if t := ch.find(p.Receipts[i].Ticket); t != nil {
			c.conclude(t, &p.Receipts[i])
		}
	}
	c.concludeAnswered(ch)
	for _, h := range p.Handoffs {
		c.recallPartition(ch, h.Partition)
	}
}

// conclude ends a sent ticket with its receipt.
func (c *Cell) conclude(t *ticket, r *receipt) {
	seen := c.lanes.Applied()
	seen[t.order.Lane] = max(seen[t.order.Lane], t.position)
	c.finish(t, call.Result{Outcome: r.Outcome, Reply: append(t.Reply[:0], r.Reply...), Seen: seen})
}

func (l *leader) onAnswer(m *answer) {
	if int(m.Lane) >= len(l.tickets.channels) {
		return
	}
	ch := l.tickets.channels[m.Lane]
	t := ch.find(m.Ticket)
	switch {
	case t == nil || t.result != nil:
	case m.Outcome != call.Answered:
		l.conclude(t, &m.receipt)
	default:
		t.result, t.position, t.turn, t.answeredAt = &m.receipt, m.Position, m.Turn, l.env.Now()
		ch.answered = append(ch.answered, t)
		if len(ch.answered) == 1 {
			l.concludeAnswered(ch)
		}
	}
}

// concludeAnswered passes on other regions' answers. Later reads in this region
// must not go back behind one, so it waits until the local copy has caught up,
// or else raises the lane's floor.
func (c *Cell) concludeAnswered(ch *channel) {
	applied, l := c.lanes.Logs[ch.lane].Applied, c.leader
	ch.answered = slices.DeleteFunc(ch.answered, func(t *ticket) bool {
		if t.channel != ch || t.result == nil {
			return true
		}
		s := t.stream
		if !t.logged() && s.tickets[0] != t {
			return false
		}
		if !t.logged() && t.turn < s.turn {
			t.result, t.sentAt = nil, 0 // it ran before the read ahead of it, so ask again
			return true
		}
		if t.position > applied {
			if l == nil || c.env.Now()-t.answeredAt < answerTimeout || !l.Leads() {
				return false
			}
			l.logger.Debug("holding up a lane's reads until they catch up with an answer")
			l.floors[ch.lane] = max(l.floors[ch.lane], t.position)
			l.publish()
		}
		s.turn = max(s.turn, t.turn)
		c.conclude(t, t.result)
		return true
	})
}

func (c *Cell) tickTickets(now time.Duration) {
	for _, ch := range c.tickets.channels {
		c.concludeAnswered(ch)
		for len(ch.sent) > 0 && now >= ch.sent[0].Deadline {
			c.finish(ch.sent[0], ch.sent[0].Kind.Failure(true, "the partition's home did not confirm in time"))
		}
		if c.leader != nil && len(ch.sent) > 0 && now >= ch.resendAt {
			c.leader.resend(ch, now)
		}
	}
	c.retryHeld(c.env.Now())
}

// resend repeats a channel's orders, if the oldest seems to have been lost.
func (l *leader) resend(ch *channel, now time.Duration) {
	owner, serving := l.replicator.Owner(ch.lane)
	timeout := l.cluster.RTT[l.self.Region][owner] + resendTime
	if !serving || owner == l.self.Region || now-ch.sent[0].sentAt < timeout {
		return
	}
	l.logger.Debug("repeating orders that seem lost")
	ch.resendAt = now + timeout
	var floor uint64
	for _, t := range ch.sent {
		if t == nil || t.result != nil || t.servingTerm != l.servingTerm {
			continue
		}
		if floor == 0 {
			floor = t.order.Sequence
		}
		t.order.Floor, t.order.Request, t.sentAt = floor, &t.Request, now
		l.forward(t, owner)
	}
}

func (l *leader) forward(t *ticket, home topology.Region) {
	t.order.Expiry, t.order.ServingTermCount = l.replicator.Translate(t.Deadline, home), t.servingTerm.Count
	if _, freight := Classify(&t.order); freight { // it takes long, there and back
		t.channel.resendAt = l.env.Now() + 2*lane.CarryTime
	}
	l.Send(home, &t.order)
}
