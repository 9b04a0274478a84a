package bench

import (
	"context"
	"math/rand/v2"
	"runtime"
	"strconv"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/bench/driver"
	"github.com/homestead-db/homestead/internal/lab/bench/ledger"
	"github.com/homestead-db/homestead/internal/lab/bench/results"
	"github.com/homestead-db/homestead/internal/sys/alarm"
	"github.com/homestead-db/homestead/internal/sys/hugepage"
	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

const (
	tick = time.Millisecond
	// submitInterval is how often a worker wakes the recorder with its samples.
	submitInterval = 10 * time.Millisecond
	// maxBurst bounds the operations sent between two looks at the replies.
	maxBurst = 1024
	// An operation is dropped unsent, which counts against the run, once the
	// worker is maxLateness behind or has maxInFlightBytes outstanding.
	maxLateness      = time.Second
	maxInFlightBytes = 1 << 30
	// operationBytes is about what an operation in flight costs without its payload.
	operationBytes = 1 << 10
)

// A worker generates and checks the load of one crowd.
type worker struct {
	*run
	crowd  *crowd
	random *rand.Rand
	client *driver.Client
	now    time.Duration
	// nonce keeps this run's new users, orders and ONCE ids apart from earlier runs'.
	nonce  uint64
	prefix string // the nonce, as text

	phase              int
	rate               float64 // operations a second
	kinds              chooser
	underWay, starting chooser // kinds of visit
	visits             []visit // never reallocated: operations point into it
	accounts           slab[account]
	operations         slab[operation]
	upcoming           [visitsDrawnAhead]*visit // a ring
	drawn              uint
	wanted             prefetch.Batch
	secondSessions     driver.Queue[*account]
	openOrders         driver.Queue[openOrder]
	newUsers           []user
	lastNewID          uint32

	inFlight      int // operations begun and not ended
	inFlightBytes int
	window        window
	spare         []*operation
	coldSpares    int                      // the first so many ended before this tick
	followUps     driver.Queue[*operation] // probes, and the later steps of a preload
	pages         driver.Queue[*operation] // whose orders are yet to be fetched
	retries       [len(backoffs)]driver.Queue[*operation]
	retryBudgets  [topology.MaxRegions]float64 // by the caller's own region

	samples []results.Sample
	counts  results.Counts
	err     error
}

func newWorker(r *run, c *crowd, stream uint64, unpipelined int) *worker {
	w := &worker{run: r, crowd: c, random: rand.New(rand.NewPCG(r.Workload.Seed, stream)), nonce: rand.Uint64()}
	w.prefix = strconv.FormatUint(w.nonce>>24, 36) + "."
	w.client = driver.NewClient(r.router, unpipelined, w.onReply)
	w.client.Expect = w.expect
	all, _ := r.peakVisits()
	var share float64
	for _, phase := range r.Workload.Phases {
		share = max(share, newChooser(c.visitMix(r.Workload, phase)...).total())
	}
	w.visits = hugepage.Make[visit](int(all*share) + 2)[:0]
	return w
}

func (w *worker) measuring() bool { return w.now >= w.origin }

// loop runs step once a tick, or at once if step says that it is behind, until
// step is done and nothing is left in flight.
func (w *worker) loop(ctx context.Context, step func() (done, behind bool)) error {
	sleep := alarm.Sleep
	if runtime.GOMAXPROCS(0) < int(threads.Load()) { // none can be spared for a sleeper
		sleep = time.Sleep
	}
	phase := time.Duration(w.nonce % uint64(tick)) // so that workers that share a core take turns
	for submittedAt := w.now; w.err == nil && ctx.Err() == nil; {
		nextTick := (driver.Now() + phase).Truncate(tick) + tick - phase
		w.coldSpares = len(w.spare)
		prefetch.Slice(&w.wanted, w.samples[len(w.samples):min(cap(w.samples), len(w.samples)+int(w.rate*tick.Seconds()))])
		w.wanted.Load()
		w.client.Poll()
		w.now = driver.Now()
		w.sendDue(&w.followUps)
		w.sendDue(&w.pages)
		for i := range w.retries {
			w.sendDue(&w.retries[i])
		}
		done, behind := step()
		w.client.Flush(w.now)
		done = done && w.inFlight == 0
		if len(w.samples) > 0 && (done || w.now-submittedAt >= submitInterval) {
			w.samples, submittedAt = w.recorder.Submit(w.samples), w.now
		}
		if done {
			return w.err
		}
		for !behind && driver.Now() < nextTick {
			sleep(nextTick - driver.Now())
		}
	}
	if w.err != nil {
		return w.err
	}
	return context.Cause(ctx)
}

func (w *worker) sendDue(queue *driver.Queue[*operation]) {
	for queue.Len() > 0 && (*queue.Front()).due <= w.now {
		w.send(queue.Pop())
	}
}

// generate sends the warm-up and the phases.
func (w *worker) generate(ctx context.Context) error {
	w.enterPhase(0)
	for region := range w.retryBudgets {
		w.retryBudgets[region] = w.fullRetryBudget()
	}
	next := w.arrivalAfter(w.origin - w.Warmup)
	return w.loop(ctx, func() (done, behind bool) {
		for range maxBurst {
			phaseEnd := w.origin + w.timeline.phaseEnds[w.phase]
			switch {
			case next >= phaseEnd && w.phase == len(w.Workload.Phases)-1:
				return true, false
			case min(next, phaseEnd) > w.now:
				return false, false
			case next >= phaseEnd:
				w.enterPhase(w.phase + 1)
				next = w.arrivalAfter(phaseEnd)
			default:
				w.arrive(next)
				next = w.arrivalAfter(next)
			}
		}
		return false, true
	})
}

func (w *worker) arrivalAfter(previous time.Duration) time.Duration {
	const longestGapSeconds = 1e6 // a crowd may have no load at all
	return previous + time.Duration(0.5+1e9*min(w.random.ExpFloat64()/w.rate, longestGapSeconds))
}

// arrive makes the operation that was scheduled for the given time.
func (w *worker) arrive(scheduled time.Duration) {
	kind := driver.Kind(w.kinds.choose(w.random.Float64()))
	if kind == driver.SetStatus {
		if order, found := w.nextOpenOrder(); found {
			w.changeStatus(order, scheduled)
			return
		}
		kind = driver.Checkout
	}
	v := w.nextVisit()
	a := v.account
	class := results.Read
	switch {
	case !kind.IsWrite():
	case v.role != atHome:
		class = results.AwayWrite
	case a.kind == newUser && !a.Written():
		class = results.FirstWrite
	default:
		class = results.HomeWrite
	}
	if w.drops(scheduled, class, v.region) {
		return
	}

	op := w.newOperation(forVisit, kind, a, v.region, scheduled)
	op.class, op.visit, op.generation, op.seen = class, v, v.generation, v.seen
	if v.carryToken {
		op.Session, op.Token = true, append(op.Token, v.token...)
		here := w.timeline.refugeOf(&a.user, v.region, w.now-w.origin)
		op.foreignToken = v.tokenRegion != here
		op.earlyToken = op.foreignToken && w.now-v.tokenAt < seconds(w.Workload.RTTMillis[v.tokenRegion][here]/1000)
	}
	switch kind {
	case driver.ReadOrder:
		oldest := w.shape(&a.user).LastLoaded
		if w.random.Float64() < w.Workload.HistoryShare {
			oldest = 0
		}
		op.note.Order = a.AnyOrder(oldest, w.random.Uint32())
	case driver.SetItem:
		op.note.Field = uint8(w.random.IntN(w.cartFields))
	case driver.RemoveItem:
		op.note.Field = a.AnyField(w.random.Uint32())
	}
	w.launch(op)
	w.maybeFinish(v)
}

// drops reports whether the worker is too far behind to make an operation, which it then counts as refused.
func (w *worker) drops(scheduled time.Duration, class results.Class, region uint8) bool {
	if w.now-scheduled <= maxLateness && w.inFlightBytes <= maxInFlightBytes {
		return false
	}
	w.samples = append(w.samples, results.Sample{
		Scheduled: scheduled - w.origin, Wait: results.Refused, Late: results.Refused,
		Condition: results.Condition{Phase: w.phase}, Class: class, Region: w.timeline.refuge(region, scheduled-w.origin),
	})
	return true
}

// launch tells the ledger of a scheduled operation, and makes its first attempt.
func (w *worker) launch(op *operation) {
	if op.Kind.IsWrite() {
		op.Payload = op.account.BeginWrite(&op.note, w.now, w.shape(&op.account.user), op.Payload)
	} else {
		op.note.Level = w.ReadLevel
	}
	w.retryBudgets[op.from] = min(w.retryBudgets[op.from]+retriesPerOperation, w.fullRetryBudget())
	w.send(w.complete(op))
}

// probe schedules reads of a confirmed write from the other regions, for the
// moment when it is owed to them.
func (w *worker) probe(write *operation, confirmedAt time.Duration) {
	kind := driver.ReadCart
	switch write.Kind {
	case driver.TopUp:
		kind = driver.ReadBalance
	case driver.Checkout:
		kinds := w.readKinds()
		kind = kinds[w.random.IntN(len(kinds))]
	case driver.SetStatus:
		kind = driver.ReadOrder
	}
	due := confirmedAt + ledger.StalenessBound + time.Microsecond
	for region := range uint8(len(w.Workload.Regions)) {
		if region != write.note.Region && !w.timeline.isOut(region, due-w.origin) {
			op := w.newOperation(forProbe, kind, write.account, region, due)
			op.class, op.phase = results.Probe, write.phase
			op.note.Level, op.note.Order = driver.Bounded, write.note.Order
			w.followUps.Push(w.complete(op))
		}
	}
}
