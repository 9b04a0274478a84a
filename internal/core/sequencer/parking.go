package sequencer

import (
	"math"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/ring"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/inflight"
	"github.com/homestead-db/homestead/internal/core/wait"
)

// parking holds the tasks that cannot run yet, and those behind them in their partitions.
// Each region's forwarder bounds how many it has sent.
type parking struct {
	queues    map[uint64]*queue // by the partition's hash; none is empty
	waiting   wait.List[*queue]
	readIndex wait.Event[*queue]
	measured  wait.Event[*queue]
	memory    wait.Event[*queue]
	setbacks  call.Setbacks
	hauls     hauls
}

// A queue is one partition's parked tasks.
type queue struct {
	hash     uint64
	tasks    ring.Queue[task]
	status   status        // of the first
	busy     bool          // with work in the background, which it waits for whatever wakes it
	expireAt time.Duration // no task's time is up before then
	waiter   wait.Waiter[*queue]
}

// take runs a task or parks it, and reports whether it is settled.
func (s *Sequencer) take(t *task, applied *partition.Header, now time.Duration) bool {
	if t.Request.Kind == call.StrongRead {
		t.readIndex = s.Log.NextReadIndex()
	}
	t.bytes, t.hauled = t.Request.Program.Size(), s.parked.hauls[t.Request.Stream].bytes
	q := s.parked.queues[t.hash]
	if q == nil {
		status := s.run(t, applied, now)
		if status == settled || status == ignored {
			return status == settled
		}
		q = &queue{hash: t.hash, status: status, expireAt: t.until()}
		if q.waiter.Value = q; !s.prepare(q, t, now) {
			return true
		}
		s.parked.queues[t.hash] = q
		s.wait(q, t, now)
	} else if t.until() < q.expireAt {
		q.expireAt = t.until()
		s.parked.waiting.Ready(&q.waiter)
	}
	q.tasks.Push(*t)
	return false
}

// prepare starts what a queue's first task waits for, or else refuses the task.
func (s *Sequencer) prepare(q *queue, t *task, now time.Duration) (waits bool) {
	switch q.status {
	case needsHandoff:
		s.Logger.Debug("parking a call that overtook its handoff")
	case needsRoom:
		t.margin = s.Regions.PartnerTrip() + inflight.ConfirmTime
		q.expireAt = min(q.expireAt, t.until())
	case needsTime:
		if s.parked.hauls.exceeded(t) {
			s.giveUp(t, needsMemory, now)
			return false
		}
		s.startDraft(q, t, now)
	case needsLoad:
		t.reads = s.tx.ReadSet()
		if t.reads.Stalled() && t.draft == nil && t.Request.Kind != call.Move {
			q.status = needsTime
			return s.prepare(q, t, now)
		}
		cause := call.DataDamaged
		if !t.reads.Failed() {
			s.Logger.Debug("parking a call until its data is loaded")
			cause = s.Env.Fetch(t.reads, t.Request.Bulk, func() { s.wake(q) })
		}
		if q.busy = cause == ""; !q.busy {
			s.reject(t, cause, now)
			return false
		}
	}
	return true
}

// wake follows a queue's work in the background.
func (s *Sequencer) wake(q *queue) {
	if q.busy = false; s.parked.queues[q.hash] == q {
		s.parked.waiting.Ready(&q.waiter)
	}
}

func (s *Sequencer) wait(q *queue, first *task, now time.Duration) {
	switch p := &s.parked; q.status {
	case needsReadIndex:
		p.waiting.Add(&q.waiter, &p.readIndex, q.expireAt)
	case needsLoad, needsTime, needsHandoff:
		p.waiting.Add(&q.waiter, nil, q.expireAt)
	case needsRoom:
		p.waiting.Add(&q.waiter, s.room.Line(first.bytes), q.expireAt)
	case needsMemory:
		p.waiting.Add(&q.waiter, &p.memory, q.expireAt)
	case needsRest:
		p.waiting.Add(&q.waiter, nil, min(q.expireAt, s.pacer.restUntil(q.hash, now)))
	case needsLinks: // which also clear with time
		p.waiting.Add(&q.waiter, &p.measured, now)
	default: // these depend on the time, so the next tick may do
		p.waiting.Add(&q.waiter, nil, now)
	}
}

// reject refuses a task without running it.
func (s *Sequencer) reject(t *task, cause string, now time.Duration) {
	s.beginResult(t)
	s.refuse(cause)
	s.settle(t, false, 0, now)
}

// Arrived says that a partition's handoff to this lane has been applied.
func (s *Sequencer) Arrived(h *Handoff) {
	hash, age := partition.Hash(h.Partition), s.removals.current()
	age.arrivals[hash] = arrival{h.Quiet, s.Log.Head()}
	s.ages.changed(hash, s.Env.Now())
	if q := s.parked.queues[hash]; q != nil {
		s.parked.waiting.Ready(&q.waiter)
	}
}

// Proved says that a quorum has confirmed the leader again.
func (s *Sequencer) Proved() { s.parked.waiting.Wake(&s.parked.readIndex) }

// Measured says that more is known about the speed of some link.
func (s *Sequencer) Measured() { s.parked.waiting.Wake(&s.parked.measured) }

// Tick acts on the passing of time. It comes before Local's, so that a call whose time is
// up is known not to have run.
func (s *Sequencer) Tick(now time.Duration) {
	s.dropped.age(now)
	s.removals.tick(now)
	s.callForDraft()
	p := &s.parked
	p.setbacks.Tick(now)
	p.hauls.tick(now)
	s.pacer.tick(now)
	s.room.tick(now, s.confirmTrip(), s.Regions.Lag())
	var due []*queue
	for p.waiting.WakeDue(now); p.waiting.HasReady(); {
		due = append(due, p.waiting.Next())
	}
	for _, q := range due {
		s.expire(q, now)
		s.requeue(q)
	}
}

// Advance runs the tasks whose waits have ended, and reports whether it left some for
// another call. Partitions take turns.
func (s *Sequencer) Advance() (more bool) {
	waiting := &s.parked.waiting
	ready := func() bool { return waiting.HasReady() || s.room.CallNext(waiting) }
	if !ready() {
		return false
	}
	for now, end := s.Env.Now(), s.Env.TurnEnd(); ready(); {
		s.resume(waiting.Next(), now)
		if now = s.Env.Now(); now >= end {
			break
		}
	}
	return ready()
}

// resume tries a queue's first task again.
func (s *Sequencer) resume(q *queue, now time.Duration) {
	s.expire(q, now)
	if t := q.tasks.Front(); t != nil {
		if q.busy || !s.retry(q, t, now) {
			s.wait(q, t, now)
			return
		}
		s.dropDraft(t)
		q.tasks.Pop()
	}
	s.requeue(q)
}

// requeue follows the taking of a queue from the waiting list. It gets another turn, or else ends.
func (s *Sequencer) requeue(q *queue) {
	if q.tasks.Len() > 0 {
		s.parked.waiting.Ready(&q.waiter)
	} else {
		delete(s.parked.queues, q.hash)
	}
}

func (s *Sequencer) retry(q *queue, t *task, now time.Duration) (done bool) {
	if t.Request = s.requestOf(t); t.Request == nil {
		return true
	}
	stream := t.Request.Stream // whose memory is its caller's again once it is settled
	status := s.run(t, nil, now)
	if status == settled && t.draft != nil {
		s.parked.hauls.add(stream, len(t.draft.reply), now)
	}
	if status == settled || status == ignored {
		return true
	}
	q.status = status
	return !s.prepare(q, t, now)
}

// expire refuses a queue's tasks whose time is up.
func (s *Sequencer) expire(q *queue, now time.Duration) {
	if now < q.expireAt {
		return
	}
	s.filter(q, func(t *task) bool {
		if now >= t.until() {
			s.giveUp(t, q.status, now)
		}
		return now < t.until()
	})
}

// giveUp refuses a task that has waited in vain.
func (s *Sequencer) giveUp(t *task, awaited status, now time.Duration) {
	cause := delays[awaited]
	if awaited == needsRoom {
		cause = s.room.Cause()
	}
	if r := s.requestOf(t); r != nil {
		s.parked.setbacks.Note(r, t.hash, cause, now)
	}
	s.reject(t, cause, now)
}

// requestOf returns nil for a parked task of this cell's that has ended, or been recalled.
func (s *Sequencer) requestOf(t *task) *call.Request {
	if s.isLocal(t) {
		return s.Local.Pending(s.Lane, t.ID)
	}
	return t.Request
}

// delays are the causes for refusing a call that has waited in vain.
var delays = [...]string{
	needsLoad:      call.TooCold,
	needsTime:      call.TooExpensive,
	needsMemory:    "overloaded: the node has no room for more large writes that wait",
	needsRest:      "overloaded: the partition's large writes are being spaced out, as they hold up other users",
	needsHandoff:   "the partition's home is changing",
	needsReadIndex: "the shard's leader could not reach a quorum",
	needsLease:     "the partition's home has lost touch with the other regions",
	needsDate:      "the node cannot tell the time, as it hears no other whose clock agrees with its own",
	needsFeeds:     "the partition's home has yet to read its list of feeds",
	needsRelay:     "overloaded: the shard's feeds are far behind, and its log has no room for more changes",
	needsLinks:     "overloaded: the links are busy with other large writes or replies, or could not be measured",
}

// DeclineLocal gives this cell's parked calls back to it.
func (s *Sequencer) DeclineLocal() {
	var all []*queue
	for s.parked.waiting.WakeAll(); s.parked.waiting.HasReady(); {
		all = append(all, s.parked.waiting.Next())
	}
	for _, q := range all {
		s.filter(q, func(t *task) bool {
			if s.isLocal(t) {
				s.Local.Declined(s.Lane, t.ID)
			}
			return !s.isLocal(t)
		})
		s.requeue(q)
	}
}

func (s *Sequencer) filter(q *queue, keep func(*task) bool) {
	q.expireAt = math.MaxInt64
	for range q.tasks.Len() {
		if t := q.tasks.Pop(); keep(&t) {
			q.tasks.Push(t)
			q.expireAt = min(q.expireAt, t.until())
		} else {
			s.dropDraft(&t)
		}
	}
}
