package cell

import (
	"cmp"
	"time"

	"github.com/homestead-db/homestead/internal/call"
	"github.com/homestead-db/homestead/internal/lane"
)

// Under overload a lane's owner refuses writes before it orders them, so that
// those it takes stay fast, and every region's copy stays fresh.
//
// The sign of overload is a standing queue: for a whole period, records took
// long to be committed and applied, here or in several regions. That covers a
// slow disk, a busy processor and slow checkpoints alike, and is blind to a far
// or failed partner. The gate then cuts the lane's rate, and lets it grow back
// once the queue is gone.
const (
	tolerableDelay = 80 * time.Millisecond
	gatePeriod     = 200 * time.Millisecond
	// usualPeriod is how long the quickest commit is remembered.
	usualPeriod = 10 * time.Second
	// writeCostBytes is charged for a write on top of its effects.
	writeCostBytes = 256
	// leastAllowance is what a lane may write in a period however bad things are.
	leastAllowance = 64 << 10
	// backlogBytes bounds a lane's entries that are ordered and not yet applied.
	backlogBytes = 32 << 20
	// A partition that writes over 1/heavyShare of a lane's bytes is refused first.
	heavyShare = 16
)

// congestion times a leader's entries from proposal to application.
type congestion struct {
	proposedAt []time.Duration
	// quickest is the least time taken in this period and in the last. It is what
	// the disks and the network need without a queue.
	quickest  [2]time.Duration
	periodEnd time.Duration
}

func (c *congestion) proposed(now time.Duration) { c.proposedAt = append(c.proposedAt, now) }

func (c *congestion) applied(now time.Duration) {
	if len(c.proposedAt) == 0 {
		return
	}
	took := now - c.proposedAt[0]
	c.proposedAt, c.quickest[0] = c.proposedAt[1:], min(c.quickest[0], took)
	if now >= c.periodEnd {
		c.quickest, c.periodEnd = [2]time.Duration{took, cmp.Or(c.quickest[0], took)}, now+usualPeriod
	}
}

// Delay returns how much longer than usual the oldest entry in the cell's queue
// has been there. An entry may have to wait out one sync before its own.
func (l *leader) Delay() time.Duration {
	c := &l.congestion
	if len(c.proposedAt) == 0 {
		return 0
	}
	return max(0, l.env.Now()-c.proposedAt[0]-2*min(c.quickest[0], c.quickest[1]))
}

// A gate limits the rate of one lane's writes.
type gate struct {
	allowance int // bytes a period; zero is no limit
	tokens    int
	filledAt  time.Duration

	periodEnd time.Duration
	relieved  bool // the queue was short at some time in this period
	charged   int
	usage     [256]int // of charged, by partition

	backlog      []unapplied
	backlogBytes int
}

type unapplied struct {
	position lane.Position
	bytes    int
}

func (g *gate) appended(position lane.Position, bytes int) {
	g.backlog, g.backlogBytes = append(g.backlog, unapplied{position, bytes}), g.backlogBytes+bytes
}

func (g *gate) applied(position lane.Position) {
	for len(g.backlog) > 0 && g.backlog[0].position <= position {
		g.backlog, g.backlogBytes = g.backlog[1:], g.backlogBytes-g.backlog[0].bytes
	}
}

func (g *gate) limited() bool { return g.allowance != 0 }

func (g *gate) charge(hash uint64, bytes int) {
	bytes += writeCostBytes
	g.charged += bytes
	g.tokens -= bytes
	g.usage[uint8(hash>>32)] += bytes
}

// adjust refills the gate, and at the end of a period sets its rate.
func (g *gate) adjust(delay, now time.Duration) {
	elapsed := min(now-g.filledAt, gatePeriod)
	g.tokens = min(g.tokens+int(time.Duration(g.allowance)*elapsed/gatePeriod), g.allowance/2)
	g.filledAt, g.relieved = now, g.relieved || delay < tolerableDelay
	if now < g.periodEnd {
		return
	}
	switch {
	case !g.relieved && g.periodEnd != 0:
		cut := max(min(cmp.Or(g.allowance, g.charged), g.charged)*7/8, leastAllowance)
		if !g.limited() {
			g.tokens = cut / 2
		}
		g.allowance = cut
	case g.allowance > 2*g.charged:
		g.allowance = 0
	default:
		g.allowance += g.allowance / 6
	}
	g.periodEnd, g.relieved, g.charged = now+gatePeriod, false, 0
	for i := range g.usage {
		g.usage[i] /= 2
	}
}

// admits reports whether a partition may write. Heavy ones cannot take the last
// half of the tokens or of the backlog, so a flood gets only its source refused.
func (g *gate) admits(hash uint64) bool {
	if g.usage[uint8(hash>>32)] > max(g.allowance, g.charged)/heavyShare {
		return g.backlogBytes < backlogBytes/2 && (!g.limited() || g.tokens > g.allowance/4)
	}
	return g.backlogBytes < backlogBytes && (!g.limited() || g.tokens > 0)
}

// admit decides whether to order a write, and gives the cause if not.
func (d *desk) admit(r *call.Request, hash uint64) (cause string) {
	if r.Kind.Changes() && !d.gate.admits(hash) {
		return "overloaded: writes are arriving faster than the regions can store them"
	}
	if r.Kind.Changes() && d.saving.overBudget && d.envoy.Confined(d.lane) {
		return "the log is full of writes that two regions have yet to receive"
	}
	return ""
}
