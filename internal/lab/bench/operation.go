package bench

import (
	"fmt"
	"time"

	"github.com/homestead-db/homestead/internal/lab/bench/driver"
	"github.com/homestead-db/homestead/internal/lab/bench/ledger"
	"github.com/homestead-db/homestead/internal/lab/bench/results"
	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

const (
	// probeShare is the share of confirmed writes that are read back from afar.
	probeShare = 0.01

	// patience is how long after its schedule an operation may still be retried.
	patience = 3 * time.Second
	// A long preload is worth more patience than the audit.
	preloadTimeout, auditTimeout = 2 * time.Minute, 30 * time.Second
	// Each region's retries draw on a budget that holds two seconds of its load, so
	// that they ride out a failover but cannot multiply an overload.
	retriesPerOperation = 0.1
	retryBudgetSeconds  = 2
	minRetryBudget      = 1000
)

// backoffs are the pauses before each retry. The last one repeats.
var backoffs = [...]time.Duration{20 * time.Millisecond, 100 * time.Millisecond, 250 * time.Millisecond, 500 * time.Millisecond}

// A purpose is why an operation is made.
type purpose uint8

const (
	forVisit purpose = iota
	forProbe
	forPreload
	forAudit
)

// An operation is a request through all of its attempts.
type operation struct {
	driver.Request
	note ledger.Operation
	course
	orderSpace [16]byte // for the usual Order
}

// A course is what the worker itself keeps of an operation.
type course struct {
	account *account // nil in the preload
	loading *user    // nil outside it

	visit        *visit
	seen         ledger.Session      // the visit's, when it made the operation
	generation   uint32              // likewise
	connection   driver.ConnectionID // of its latest attempt
	foreignToken bool                // its token is from another region
	earlyToken   bool                // and younger than the round trip there, so that it is likely to wait

	purpose   purpose
	class     results.Class
	from      uint8 // the caller's own region
	attempts  int
	phase     int
	scheduled time.Duration
	due       time.Duration // of its next attempt
	late      time.Duration
	distance  time.Duration // the round trips that its attempts spent leaving the generator's region
}

func (w *worker) newOperation(why purpose, kind driver.Kind, a *account, from uint8, scheduled time.Duration) *operation {
	var op *operation
	if last := len(w.spare) - 1; last >= 0 {
		op, w.spare = w.spare[last], w.spare[:last]
	} else {
		op = w.operations.next()
		op.Owner, op.Order = op, op.orderSpace[:]
	}
	// A literal of the whole would be built on the stack, and then copied.
	op.Reset(kind)
	page := op.note.Page[:0]
	op.note, op.course = ledger.Operation{}, course{}
	op.note.Kind, op.note.Page = kind, page
	op.account, op.purpose, op.from, op.phase, op.scheduled, op.due = a, why, from, w.phase, scheduled, scheduled
	if a != nil {
		op.Tag, op.Slot = w.tagOf(a), a.slot
	}
	return op
}

// complete fills in the request from the ledger's note, and counts it in flight.
func (w *worker) complete(op *operation) *operation {
	op.Field, op.Level = op.note.Field, op.note.Level
	switch op.Kind {
	case driver.ReadOrder, driver.Checkout, driver.SetStatus, driver.Load, driver.LoadOrder, driver.ListOrder:
		op.Order, op.Number, op.Indexed = w.appendOrderName(op.Order, op.note.Order, op.user()), op.note.Order, w.indexed()
	}
	if (op.Kind.IsPayment() || op.Kind == driver.Load) && !w.Light {
		op.Once = w.appendUnique(op.Once, op.note.Serial())
	}
	w.inFlight++
	w.inFlightBytes += op.bytes()
	return op
}

func (op *operation) user() *user {
	if op.account == nil {
		return op.loading
	}
	return &op.account.user
}

func (op *operation) bytes() int { return operationBytes + len(op.Payload) }

// send makes an attempt.
func (w *worker) send(op *operation) {
	region := op.from
	if op.purpose == forVisit || op.purpose == forProbe {
		region = w.timeline.refugeOf(&op.account.user, op.from, w.now-w.origin)
	}
	if op.attempts++; op.attempts == 1 && op.Kind != driver.ReadOrders {
		op.late = w.now - op.scheduled
	}
	op.note.Region = region
	op.distance += w.distances[region]
	op.connection, op.note.Session = w.client.Send(&op.Request, int(region), op.lane(), w.now), op.seen
	if op.readsInConnection() && op.connection == op.account.readOn {
		op.note.Session.Merge(op.account.readSeen)
	}
	if !op.Kind.IsWrite() && op.account != nil {
		op.account.BeginRead(&op.note, w.now)
	}
}

// readsInConnection reports whether the operation is a read whose session is the
// connection that it went out on.
func (op *operation) readsInConnection() bool {
	return !op.Kind.IsWrite() && !op.Session && op.Level == driver.Default && op.connection != 0
}

func (op *operation) lane() driver.Lane {
	switch {
	case op.purpose == forProbe:
		return driver.Probes
	case op.Kind == driver.Locate, op.purpose == forPreload && !op.Kind.IsWrite():
		return driver.Reads
	case op.purpose != forVisit:
		return driver.Bulk
	}
	write, detour := op.Kind.IsWrite(), op.attempts > 1 || op.note.Region != op.from
	needsHome, homeMayBeFar := write || op.Level == driver.Strong, op.account.onTrip || op.account.unsettled > 0
	switch {
	case needsHome && homeMayBeFar, op.foreignToken && !detour && (write || op.earlyToken):
		return driver.Unpredictable
	case write && detour:
		return driver.DetourWrites
	case write:
		return driver.Writes
	case detour, op.foreignToken:
		return driver.DetourReads
	}
	return driver.Reads
}

// expect prefetches what checking a reply will read.
func (w *worker) expect(request *driver.Request, step int, wanted *prefetch.Batch) {
	switch op, ok := request.Owner.(*operation); {
	case !ok:
	case step == 0:
		prefetch.Value(wanted, op)
	case op.account == nil:
	case step == 1:
		prefetch.Value(wanted, op.account)
		if op.visit != nil && !op.readsInConnection() {
			prefetch.Value(wanted, op.visit)
		}
	default:
		op.account.Prefetch(wanted, op.Kind)
	}
}

// onReply ends an attempt.
func (w *worker) onReply(request *driver.Request, reply *driver.Reply, at time.Duration) {
	op := request.Owner.(*operation)
	answered := reply.Status == driver.Answered || reply.Status == driver.Aborted
	if op.purpose == forAudit || op.purpose == forPreload && op.Kind != driver.Locate {
		w.pace(op, answered, at)
	}
	if !answered && reply.Status != driver.Unexpected {
		w.counts.Fail(reply.Cause)
		if reply.Status == driver.Unknown {
			op.note.InDoubt = true
			w.counts.Unknown++
		}
		if w.retry(op, at) {
			return
		}
	}
	if op.Kind == driver.ReadPage {
		w.notePage(op, reply.Values)
	}
	if op.account != nil {
		if violation := op.account.End(&op.note, reply, at, w.shape(op.user())); violation != "" {
			w.report(violation, op, reply, at)
		} else if op.Kind == driver.ReadPage && answered && len(op.note.Page) > 0 {
			w.fetchPage(op, at)
			return
		}
	}
	switch {
	case op.purpose == forPreload:
		w.continuePreload(op, reply)
	case op.purpose == forAudit && answered:
		w.counts.Audited++
	case op.purpose == forAudit:
		w.counts.Unaudited++
	default:
		w.sample(op, answered, at)
		if op.purpose == forVisit && reply.Status == driver.Answered {
			w.continueVisit(op, reply, at)
		}
	}
	w.inFlight--
	w.inFlightBytes -= op.bytes()
	w.spare = append(w.spare, op)
}

func (w *worker) fullRetryBudget() float64 {
	return max(retryBudgetSeconds*w.rate/float64(len(w.Workload.Regions)), minRetryBudget)
}

func (w *worker) retry(op *operation, at time.Duration) bool {
	step := min(op.attempts, len(backoffs)) - 1
	op.due = at + backoffs[step]
	switch {
	case op.note.InDoubt && op.Kind.IsPayment() && len(op.Once) == 0:
		return false
	case op.purpose == forPreload && op.due > op.scheduled+preloadTimeout, op.purpose == forAudit && op.due > op.scheduled+auditTimeout:
		return false
	case op.purpose == forPreload || op.purpose == forAudit:
	case op.due > op.scheduled+patience || w.retryBudgets[op.from] < 1:
		return false
	default:
		w.retryBudgets[op.from]--
	}
	w.counts.Retries++
	w.retries[step].Push(op)
	return true
}

func (w *worker) sample(op *operation, answered bool, at time.Duration) {
	wait := results.Refused
	if answered {
		wait = max(0, at-op.scheduled-op.distance)
	}
	scheduled := op.scheduled - w.origin
	w.samples = append(w.samples, results.Sample{
		Scheduled: scheduled, Wait: wait, Late: op.late, Backoff: op.due - op.scheduled, Class: op.class, Region: op.note.Region,
		Condition: w.timeline.condition(op.phase, op.note.Region, scheduled, at-w.origin),
	})
}

// continueVisit carries what an answer showed into the rest of its session.
func (w *worker) continueVisit(op *operation, reply *driver.Reply, at time.Duration) {
	a := op.account
	if op.Kind.IsWrite() {
		if a.unsettled > 0 && !a.onTrip {
			a.unsettled--
		}
		w.continueOrder(op)
		if !w.Light && w.random.Float64() < probeShare {
			w.probe(op, at)
		}
	}
	switch v := op.visit; {
	case op.readsInConnection():
		if a.readOn != op.connection {
			a.readOn, a.readSeen = op.connection, ledger.Session{}
		}
		a.readSeen.Merge(op.note.Session)
	case v == nil, v.generation != op.generation:
	case !v.carryToken:
		if op.Kind.IsWrite() || op.Level == driver.Strong {
			v.seen.Merge(op.note.Session)
		}
	case op.note.Session.AtLeast(v.seen):
		// Tokens are opaque, so those of overlapping requests cannot be merged. The
		// session keeps the one that has seen the latest write.
		v.seen, v.token, v.tokenRegion = op.note.Session, append(v.token[:0], reply.Token...), op.note.Region
		v.tokenAt = at
	}
}

func (w *worker) report(violation ledger.Violation, op *operation, reply *driver.Reply, at time.Duration) {
	w.counts.Violate(string(violation))
	if len(w.counts.Examples) >= results.MaxExamples {
		return
	}
	example := fmt.Sprintf("%s: in %s at %.3f s, attempt %d of %s, %.120q; balance %#x, %d items",
		violation, w.Workload.Regions[op.note.Region], (at - w.origin).Seconds(), op.attempts, op, reply.Cause, reply.Balance, len(reply.Items))
	w.counts.Examples = append(w.counts.Examples, example)
	w.say("WRONG ANSWER: %s", example)
}

func (op *operation) String() string {
	kinds := [...]string{"read cart", "read balance", "read order", "read page", "read orders", "set item", "remove item", "top up", "check out", "set status"}
	purposes := [...]string{"visit", "probe", "preload", "audit"}
	return fmt.Sprintf("%s {%s} (%s, token %q)", kinds[op.Kind], op.Tag, purposes[op.purpose], op.Token)
}
