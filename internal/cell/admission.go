package cell

import (
	"time"
)

const (
	// queueTime is how long entries may queue, beyond the trip to the partner.
	queueTime = 60 * time.Millisecond
	// slackBytes may be in flight on top of that, which lets the rate grow.
	slackBytes = 384 << 10
	// A partition that writes over 1/heavyShare of a lane's bytes gets no second
	// helping of slack, so a flood holds up only its own source.
	heavyShare = 16
	// backlogBytes bounds a lane's entries that are ordered and not yet applied.
	backlogBytes = 32 << 20
	// laggingDelay in several other regions means that they are not keeping up.
	laggingDelay = 200 * time.Millisecond

	// A write waits gatePatience for room, which rides out a stall and paces a bulk
	// load. Once one has waited in vain the lane is overloaded, and for overloadTime
	// writes wait only overloadPatience.
	gatePatience     = time.Second
	overloadPatience = 20 * time.Millisecond
	overloadTime     = 500 * time.Millisecond

	overloaded = "overloaded: writes are arriving faster than the regions can store them"
)

// A gate admits a channel's writes before they are ordered, so that under overload
// those that it takes stay fast, and every region's copy stays fresh.
//
// It is a window, clocked by confirmations: what is sent and unconfirmed may
// not exceed what was confirmed in the last round trip plus queueTime. Whatever
// the bottleneck is, a disk, a processor or a link, the queue before it is then
// about that long, and never long enough to cost a lease.
type gate struct {
	squeezed bool // other regions lag

	charged   int            // bytes of writes, since the channel opened
	confirmed int            // of those, that have ended
	history   []confirmation // within the horizon, and one before

	usage     [256]int // recent charges, by partition
	allUsage  int
	halveAt   time.Duration
	refusedAt time.Duration
}

type confirmation struct {
	at        time.Duration
	confirmed int
}

func (g *gate) charge(hash uint64, bytes int) {
	g.charged += bytes
	g.allUsage += bytes
	g.usage[uint8(hash>>32)] += bytes
}

// tick moves the window on. The partner's own queue is in its confirmations, but
// the other regions' is not: while they lag, the window is made to shrink.
func (g *gate) tick(now, trip, othersDelay time.Duration) {
	horizon := trip + queueTime
	if g.squeezed = othersDelay > laggingDelay; g.squeezed {
		horizon = trip
	}
	g.history = append(g.history, confirmation{now, g.confirmed})
	for len(g.history) > 1 && now-g.history[1].at >= horizon {
		g.history = g.history[1:]
	}
	if now >= g.halveAt {
		g.halveAt, g.allUsage = now+overloadTime, g.allUsage/2
		for i := range g.usage {
			g.usage[i] /= 2
		}
	}
}

// hasRoom reports whether a partition may write now.
func (g *gate) hasRoom(hash uint64) bool {
	slack, credit := slackBytes, 0
	if g.usage[uint8(hash>>32)] <= g.allUsage/heavyShare {
		slack *= 2
	}
	if len(g.history) > 0 {
		credit = g.confirmed - g.history[0].confirmed
	}
	if g.squeezed {
		slack, credit = slack/8, credit/2
	}
	return g.charged-g.confirmed <= slack+credit
}

// givesUp reports whether a write that has waited for room should be refused.
func (g *gate) givesUp(waited, now time.Duration) bool {
	if waited < overloadPatience || waited < gatePatience && now-g.refusedAt > overloadTime {
		return false
	}
	g.refusedAt = now
	return true
}

// backlog counts a lane's entries that are ordered and not yet applied.
type backlog struct {
	sizes []int // oldest first
	bytes int
}

func (b *backlog) appended(bytes int) { b.sizes, b.bytes = append(b.sizes, bytes), b.bytes+bytes }

func (b *backlog) applied() {
	if len(b.sizes) > 0 {
		b.sizes, b.bytes = b.sizes[1:], b.bytes-b.sizes[0]
	}
}

// admit decides whether to run an order, and gives the cause if not. Its sender's
// gate could not know how much it adds to the lane: a write's effects, or the reply
// to a logged read, which is kept until the lane reaches it.
func (d *desk) admit(o *order) (cause string) {
	switch {
	case !o.Request.Kind.Changes() && o.Sequence == 0:
	case d.backlog.bytes > backlogBytes:
		return overloaded
	case d.saving.overBudget && d.envoy.Confined(d.lane):
		return "the log is full of writes that two regions have yet to receive"
	}
	return ""
}
