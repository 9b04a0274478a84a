package host

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/router"
)

// A shard is all that a host has of one: an actor, its mailbox, and its part's dealings with it.
type shard struct {
	actor
	listing
	rest
	tickDue    bool
	putOff     bool // the last run left its applying for later
	proposedAt time.Duration
	spareMail  []Event
	synced     func() // bound once
	spent      atomic.Int64

	mu     sync.Mutex
	mail   []Event
	report report // which its own part reads without the lock
}

// A listing says which of its part's lists a shard is on. It stays runnable until its run has been joined.
type listing struct{ runnable, watched, proposing, hedging, behind bool }

func (s *shard) init(h *Host, id topology.Shard) {
	s.host, s.part, s.id, s.route, s.report.idle = h, h.first, id, h.router.Shard(id), true
	s.left = s.report
	release := Task(s.releaseSynced)
	s.synced = func() { s.post(release) }
}

// post has the shard run for an event. Any goroutine may call it, as it may offer and lastReport.
func (s *shard) post(e Event) {
	p, _ := s.leave(e)
	p.summon()
}

// offer is post, put off until Flush. What is only to be proposed here waits for a beat that is coming. A write
// that is to be passed on does not, as it will wait for its leader's.
func (s *shard) offer(e Event, forProposal bool) {
	p, leads := s.leave(e)
	p.summonAtFlush(forProposal && leads)
}

// leave keeps an event for the next turn of a part, which it returns.
func (s *shard) leave(e Event) (_ *Part, leads bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.part
	if s.mail = append(s.mail, e); len(s.mail) == 1 {
		p.mu.Lock()
		p.mailed = append(p.mailed, s)
		p.mu.Unlock()
	}
	return p, s.report.leads
}

func (s *shard) lastReport() report {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.report
	if s.quiescent && r.leads { // it would be woken well before that ended
		r.leaseEnd = never
	}
	return r
}

func (s *shard) stir() {
	if !s.runnable {
		s.runnable, s.part.runnable = true, append(s.part.runnable, s)
	}
}

// takeMail gives the actor what has been left for it.
func (s *shard) takeMail() {
	s.mu.Lock()
	mail := s.mail
	s.mail = s.spareMail
	s.mu.Unlock()
	for _, e := range mail {
		s.take(e)
	}
	clear(mail)
	s.spareMail = mail[:0]
}

// brief gives the actor its orders.
func (s *shard) brief(o orders) {
	s.wake()
	// Applying gives way to mail, but not twice in a row.
	o.tick, o.apply = s.tickDue, o.yielding || s.putOff
	s.orders, s.tickDue, s.putOff = o, false, s.report.behind && !o.apply
}

func (s *shard) hasWork() bool { return s.report.more || len(s.inbox)+s.calls.Len() > 0 }

// resting reports whether the shard has nothing to time but heartbeats and beacons.
func (s *shard) resting(now time.Duration) bool {
	return s.report.idle && now-s.proposedAt > idleTickInterval
}

func isForRouter(e Event) bool {
	switch e.message.(type) {
	case *router.Dispatch, *router.Outcome, *router.Locate, *router.Floor, *router.Inquiry, *router.Pull, *router.Piece, *cell.Announcement:
		return true
	}
	return false
}
