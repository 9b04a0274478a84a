package admission

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
)

const ms = time.Millisecond

// A plant is a node that serves so many calls in each millisecond, in their order, and answers
// them a round trip later.
type plant struct {
	shards   []Window
	capacity int
	trip     time.Duration
	lag      time.Duration // of each answer besides, as from a slow disk
	strain   call.Strain
	// busy is the share of its capacity that it has lately used.
	busy float64

	now    time.Duration
	random *rand.Rand
	queue  []job
	ending map[time.Duration][]job
}

type job struct {
	seat   Seat
	began  time.Duration
	from   *source
	window *Window
}

// A source offers so many calls in each millisecond, and gives up on those that find no room.
type source struct {
	rate, bytes int
	bulk        bool
	// oneUser sends all its calls to one partition. Those of a stuck source time out, and those
	// of an instant one skip the queue.
	oneUser, stuck, instant bool
	// retries is how many of its refused calls it may offer again in each millisecond. It keeps those of half a second.
	retries int
	toRetry []uint64 // their fingerprints
	due     int      // of those, in this millisecond
	// window, unless zero, is the most calls that it has under way.
	window, underWay int

	offered, answered int
	refused           [Backlog]int
	waits             []time.Duration
}

func newPlant(capacity int, trip time.Duration) *plant {
	return &plant{shards: make([]Window, 1), capacity: capacity, trip: trip, now: time.Hour, random: rand.New(rand.NewPCG(1, 2)), ending: map[time.Duration][]job{}}
}

// run starts the sources' counts afresh.
func (p *plant) run(d time.Duration, sources ...*source) {
	for _, s := range sources {
		s.offered, s.answered, s.refused, s.waits = 0, 0, [Backlog]int{}, nil
	}
	for end := p.now + d; p.now < end; p.now += ms {
		var offers []*source
		for _, s := range sources {
			s.toRetry = s.toRetry[max(len(s.toRetry)-500*s.retries, 0):]
			s.due = min(s.retries, len(s.toRetry))
			n := s.rate + s.due
			if s.window > 0 {
				n = min(n, s.window-s.underWay)
			}
			offers = append(offers, slices.Repeat([]*source{s}, n)...)
		}
		p.random.Shuffle(len(offers), func(i, j int) { offers[i], offers[j] = offers[j], offers[i] })
		for _, s := range offers {
			p.offer(s)
		}
		n := min(p.capacity, len(p.queue))
		p.busy += (float64(n)/float64(max(p.capacity, 1)) - p.busy) / 100
		due := p.now + p.trip + p.lag
		p.ending[due], p.queue = append(p.ending[due], p.queue[:n]...), p.queue[n:]
		for _, j := range p.ending[p.now] {
			p.end(j)
		}
		delete(p.ending, p.now)
	}
}

func (p *plant) offer(s *source) {
	a := Applicant{Bytes: s.bytes, Bulk: s.bulk}
	if s.offered++; !s.oneUser {
		a.Slot = 1 + topology.Slot(p.random.Uint64()%(topology.Slots-1)) // any but that one user's
	}
	if s.due > 0 {
		a.Fingerprint, s.toRetry, s.due = s.toRetry[0], s.toRetry[1:], s.due-1
	} else if a.Slot%sampledSlots == 0 {
		a.Fingerprint = p.random.Uint64()
	}
	window := &p.shards[int(a.Slot)%len(p.shards)]
	seat, full := window.Enter(a, p.now)
	switch j := (job{seat, p.now, s, window}); {
	case full != None:
		s.refused[full]++
		s.toRetry = append(s.toRetry, a.Fingerprint)
		window.Refuse(a, p.now)
	case s.stuck:
		p.ending[p.now+1700*ms] = append(p.ending[p.now+1700*ms], j)
	case s.instant:
		p.ending[p.now] = append(p.ending[p.now], j)
	default:
		p.queue = append(p.queue, j)
		s.underWay++
	}
}

func (p *plant) end(j job) {
	switch {
	case j.from.stuck:
		j.window.Abandon(j.seat, p.now)
		return
	case j.from.instant:
		j.window.Leave(j.seat, p.now, Answer{})
	default:
		j.window.Leave(j.seat, p.now, Answer{p.trip, p.strain})
		j.from.underWay--
	}
	j.from.answered++
	j.from.waits = append(j.from.waits, p.now-j.began)
}

func (s *source) expect(t *testing.T, answered int, longest time.Duration) {
	t.Helper()
	if s.answered < answered {
		t.Fatalf("%d of %d calls were answered, want %d", s.answered, s.offered, answered)
	}
	if worst := slices.Max(s.waits); worst > longest {
		t.Errorf("a call took %v, want %v at most", worst, longest)
	}
}

func TestOverloadKeepsThePlantBusyAndItsQueueShort(t *testing.T) {
	for _, capacity := range []int{2, 20, 200} {
		for _, trip := range []time.Duration{0, 30 * ms, 180 * ms} {
			p, s := newPlant(capacity, trip), &source{rate: 2 * capacity}
			p.run(3*time.Second, s)
			p.run(5*time.Second, s)
			s.expect(t, 4900*capacity, trip+2*(trip+queueTime)+tickTime)

			s.rate = capacity / 2
			p.run(time.Second, s)
			p.run(time.Second, s)
			s.expect(t, s.offered, trip)
		}
	}
}

func TestTheSlackCountsBytes(t *testing.T) {
	p, s := newPlant(1, 60*ms), &source{rate: 100, bytes: 50 << 10}
	p.run(5*time.Second, s)
	s.expect(t, 4800, 60*ms+2*(60*ms+queueTime))
}

func TestTheRateMayTrebleAtOnce(t *testing.T) {
	p, s := newPlant(1000, 60*ms), &source{rate: 100}
	p.run(time.Second, s)
	s.rate = 300
	p.run(time.Second, s)
	s.expect(t, s.offered-60*200, 60*ms)
}

func TestOthersFindRoomBesideAFlood(t *testing.T) {
	for name, flood := range map[string]*source{
		"a bulk load": {rate: 200, bulk: true},
		"one user":    {rate: 200, oneUser: true},
	} {
		t.Run(name, func(t *testing.T) {
			p, others := newPlant(50, 60*ms), &source{rate: 10}
			p.run(2*time.Second, flood, others)
			p.run(5*time.Second, flood, others)
			others.expect(t, others.offered*99/100, 110*ms)
			flood.expect(t, 5000*39, 110*ms)
		})
	}
}

// A batch is seated on the slack before anything shows that its calls are expensive.
func TestOthersFindRoomBesideABatchThatTurnsOutExpensive(t *testing.T) {
	for name, batch := range map[string]Applicant{
		"a bulk load": {Bulk: true},
		"one user":    {},
		"sent again":  {Again: true},
	} {
		var w Window
		for range slack {
			w.Enter(batch, 0)
		}
		for now := tickTime; now < 1700*ms; now += tickTime {
			// Any other slot will do, however like the batch's.
			seat, full := w.Enter(Applicant{Slot: 256}, now)
			if full != None {
				t.Fatalf("%s: another user was refused after %v", name, now)
			}
			w.Leave(seat, now, Answer{})
			if now > bulkQueueTime && w.hasRoom(true) {
				t.Fatalf("%s: there is room for more of it after %v", name, now)
			}
		}
	}
}

func TestAHotUserIsNotRefusedWhileThereIsCapacity(t *testing.T) {
	p, hot, others := newPlant(1000, 60*ms), &source{rate: 20, oneUser: true}, &source{rate: 1}
	p.run(time.Second, hot, others)
	p.run(time.Second, hot, others)
	hot.expect(t, hot.offered*99/100, 60*ms)
	p.lag = 110 * ms
	p.run(5*time.Second, hot, others)
	hot.expect(t, hot.offered*9/10, 170*ms)

	p.lag, p.capacity = 0, 10
	p.run(probeInterval, hot, others)
	p.run(time.Second, hot, others)
	others.expect(t, others.offered*9/10, 120*ms)
}

func TestStuckCallsDoNotFillTheWindow(t *testing.T) {
	p, healthy, stuck := newPlant(50, 60*ms), &source{rate: 20}, &source{rate: 20, stuck: true}
	p.run(time.Second, healthy)
	p.run(5*time.Second, healthy, stuck)
	healthy.expect(t, healthy.offered, 60*ms)
}

func TestAFewInstantAnswersDoNotOpenTheWindow(t *testing.T) {
	p, slow, instant := newPlant(20, 60*ms), &source{rate: 40}, &source{rate: 6, instant: true}
	p.run(5*time.Second, slow, instant)
	p.run(10*time.Second, slow, instant)
	slow.expect(t, 9800*20, 700*ms)
}

type counter int

func (c *counter) Wake() { *c++ }

func TestEveryWaiterIsWoken(t *testing.T) {
	var w Window
	var woken counter
	var seats []Seat
	const refused = 3 * slack
	for i := range topology.Slot(slack + refused) {
		if seat, full := w.Enter(Applicant{Slot: i, Waiter: &woken}, 0); full == None {
			seats = append(seats, seat)
		}
	}
	if len(seats) != slack || woken != 0 {
		t.Fatalf("%d calls were seated and %d woken", len(seats), woken)
	}
	for _, seat := range seats {
		w.Abandon(seat, ms)
	}
	if woken != refused {
		t.Errorf("%d of %d waiters were woken", woken, refused)
	}
}

func TestCallsThatOutlastItsMemoryLeaveTheWindowSound(t *testing.T) {
	var w Window
	old, _ := w.Enter(Applicant{}, 0)
	later := rememberedTicks * tickTime
	young, _ := w.Enter(Applicant{}, later)
	if w.Leave(old, later, Answer{}); w.all.seated != 1 {
		t.Errorf("%d calls are seated, want the young one", w.all.seated)
	}
	if w.Leave(young, later, Answer{}); w.all.seated != 0 || w.underWay != 0 || *w.ofSlot(0) != 0 {
		t.Errorf("%d calls are seated, and %d under way", w.all.seated, w.underWay)
	}
}
