package watches

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// A Request is for a cell's holders to be told of what has changed in this process. It may also ask about a transaction.
type Request struct {
	// Slot names the cell.
	Slot topology.Slot
	// Watch, unless zero, is the id of the one that they must know of.
	Watch uint64
	// Survey asks which of the cell's keys are worth a claim.
	Survey bool
	// Claim, unless zero, is the key of a transaction that will be refused if the claim is met.
	Claim Key
	// First is that of the transaction's own WATCH, if it has one.
	First uint64
	// Age returns that of its connection, and Opening is as in a Claim.
	Age     func() time.Duration
	Opening bool
	// Held is how long the transaction has been already, which is taken off its DoubtTime.
	Held time.Duration
	// Last tells all nodes that this process's connections have ended for good, so that nobody need wait for it again.
	Last bool
}

// A Report ends a Request.
type Report struct {
	// Suspects are in order, and are those of the Slots.
	Suspects []Bucket
	Slots    topology.SlotRange
	Met      bool
	// Alone says that there are nodes to ask, and none has answered.
	Alone bool
	// Unwatched says that the region is known never to have had a WATCH.
	Unwatched bool
	// Restarted, unless zero, is how long ago the first came back of holders that had all forgotten their WATCHes.
	// While none is back, it is how long they have been missed.
	Restarted time.Duration
}

// Forgot reports whether a connection of some age may stand in for one whose WATCH the whole cell has forgotten.
func (r *Report) Forgot(age time.Duration) bool {
	return r.Restarted != 0 && age > r.Restarted-RefusalTime
}

// Suspect reports whether a survey has found a key worth a claim.
func (r *Report) Suspect(key Key) bool {
	_, found := slices.BinarySearch(r.Suspects, key.Bucket())
	return found
}

// A waiter is a request that has yet to end.
type waiter struct {
	Request
	id    uint64
	since time.Duration
	done  func(Report)
	// heir says that it asks all nodes for their legacies.
	heir bool
	// unheard are the nodes that its next attempt has the others answer for.
	unheard []topology.NodeID
}

// An attempt asks each of some nodes once for a waiter.
type attempt struct {
	waiter
	Cell
	asked, awaited []topology.NodeID
	// wide says that those are all the region's. vouched counts the holders that have.
	wide    bool
	vouched int
	// aloneUntil ends its wait for any node that may be back.
	aloneUntil time.Duration
	over       bool

	// runs are those that have answered, and referrals those that should.
	runs         []uint64
	referrals    []Referral
	suspects     []Bucket
	met, doubted bool
	// restarts has what each holder that answered said of its own.
	restarts []time.Duration
}

func (a *attempt) addTo(q *Question) {
	q.Slots, q.Unheard, q.Heir = append(q.Slots, a.Slot), append(q.Unheard, a.unheard...), q.Heir || a.heir
	if a.Survey && !slices.Contains(q.Surveyed, a.Slots) {
		q.Survey, q.Surveyed = true, append(q.Surveyed, a.Slots)
		q.Slots = append(q.Slots, a.Slots.First, a.Slots.End-1)
	}
	if a.Claim != 0 {
		q.Claims = append(q.Claims, Claim{Entry{ID: a.id, Key: a.Claim, First: a.First, Age: a.Age()}, a.Opening})
	}
}

// take notes an answer whose lists are sorted, and returns the nodes that it refers to.
func (a *attempt) take(from topology.NodeID, m *Answer) (referred []topology.NodeID) {
	_, met := slices.BinarySearch(m.Met, a.id)
	_, doubted := slices.BinarySearch(m.Doubted, a.id)
	if a.met, a.doubted = a.met || met, a.doubted || doubted; a.Survey {
		a.suspects = append(a.suspects, m.Suspects...)
	}
	if slices.Contains(a.Holders, from) {
		if a.restarts = append(a.restarts, m.Restarted); !slices.ContainsFunc(m.Unvouched, a.covers) {
			a.vouched++
		}
	}
	i, _ := slices.BinarySearchFunc(m.Referrals, Referral{Claim: a.id}, Referral.compare)
	for ; i < len(m.Referrals) && m.Referrals[i].Claim == a.id; i++ {
		referred, a.referrals = append(referred, m.Referrals[i].Node), append(a.referrals, m.Referrals[i])
	}
	a.runs = append(a.runs, m.Run)
	return referred
}

func (a *attempt) covers(slot topology.Slot) bool {
	return slot == a.Slot || a.Survey && a.Slots.Has(slot)
}

func (a *attempt) alone() bool { return len(a.asked) > 0 && len(a.awaited) == len(a.asked) }

// overlooked returns the nodes that have not answered, or not in the run that has a WATCH, unless the others were asked
// to answer for them.
func (a *attempt) overlooked() []topology.NodeID {
	missed := slices.Clone(a.awaited)
	for _, r := range a.referrals {
		if !slices.Contains(a.runs, r.Run) {
			missed = append(missed, r.Node)
		}
	}
	return slices.DeleteFunc(missed, func(id topology.NodeID) bool { return a.Claim == 0 || slices.Contains(a.unheard, id) })
}

func (e *Exchange) begin(w waiter) {
	a := &attempt{waiter: w, Cell: e.cells.of(w.Slot).Cell}
	e.attempts = append(e.attempts, a)
	if e.include(a, a.Holders); w.heir || w.Last {
		a.wide = true
		e.include(a, e.peers)
	}
	if a.unheard == nil && slices.ContainsFunc(a.asked, e.worthWaitingFor) {
		a.unheard = slices.DeleteFunc(slices.Clone(a.asked), e.worthWaitingFor)
	}
	if e.cells.of(w.Slot).vouched() {
		a.vouched++
	}
}

// include has an attempt ask some nodes, unless it has.
func (e *Exchange) include(a *attempt, nodes []topology.NodeID) {
	for _, id := range nodes {
		if k := e.linkTo(id); k != nil && !slices.Contains(a.asked, id) {
			a.asked, a.awaited, k.attempts, k.news = append(a.asked, id), append(a.awaited, id), append(k.attempts, asked{attempt: a}), true
			if _, open := e.told[a.Watch]; open && !k.known[a.Watch] {
				e.tell(k, a.Watch)
			}
		}
	}
}

func (e *Exchange) worthWaitingFor(id topology.NodeID) bool {
	return e.Up(id) && (e.links[id] == nil || !e.links[id].silent)
}

// review ends an attempt, unless it has someone to wait for.
func (e *Exchange) review(a *attempt) {
	waits := func() bool { return slices.ContainsFunc(a.awaited, e.worthWaitingFor) }
	if a.over || waits() {
		return
	}
	if !a.wide && 2*a.vouched <= len(a.Holders) {
		a.wide = true
		e.include(a, e.peers)
	}
	now := e.Env.Now()
	if !waits() && a.alone() && a.aloneUntil == 0 {
		a.aloneUntil = now + askInterval
		for _, id := range a.awaited {
			if k := e.links[id]; k != nil {
				k.hurry()
			}
		}
	}
	if waits() || a.alone() && now < a.aloneUntil {
		return
	}
	for _, id := range a.awaited {
		e.Ledger.loseUnless(id, 0)
	}
	own := new(Question) // with the ages of this moment
	a.addTo(own)
	own.Heir = false
	answer := e.answer(own, false)
	answer.sort()
	if e.include(a, a.take(e.Self, answer)); !waits() {
		e.end(a)
	}
}

func (e *Exchange) end(a *attempt) {
	a.over = true
	now, w := e.Env.Now(), a.waiter
	if overlooked := a.overlooked(); !a.alone() && len(overlooked) > 0 {
		w.unheard = append(overlooked, a.unheard...)
		e.begin(w)
		return
	}
	if w.unheard = nil; a.doubted && !a.met && now-a.since < DoubtTime {
		e.doubted = append(e.doubted, w)
		return
	}
	slices.Sort(a.suspects)
	report := Report{Suspects: a.suspects, Slots: a.Slots, Met: a.met || a.doubted, Alone: a.alone(), Unwatched: e.Unwatched != nil && e.Unwatched()}
	c, missed := e.cells.of(a.Slot), len(a.restarts) == 0 && !a.alone()
	if missed && !c.missed {
		c.missedAt = now
	}
	if c.missed = missed; missed && e.Watched() && now-c.missedAt < Memory {
		report.Restarted = max(now-c.missedAt, 1)
	} else if len(a.restarts) > 0 && !slices.Contains(a.restarts, 0) {
		report.Restarted = slices.Max(a.restarts)
	}
	a.done(report)
}
