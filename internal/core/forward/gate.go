package forward

import (
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
)

const (
	// queueTime is how long entries may queue, beyond the trip to the partner.
	queueTime = 60 * time.Millisecond
	// slackBytes may be in flight on top of that, which lets the rate grow. Once
	// the queue is that long there is no call for growth, and trickleBytes will do.
	slackBytes   = 384 << 10
	trickleBytes = 16 << 10
	// While a partition writes over 1/heavyShare of a lane's bytes, the others get a
	// second helping of slack, so a flood holds up only its own source.
	heavyShare = 16
	// LaggingDelay in several other regions means that they are not keeping up.
	LaggingDelay = 200 * time.Millisecond

	// usageHalfLife is how soon a flood is forgotten.
	usageHalfLife = 500 * time.Millisecond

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
	call.Patience // of the writes that wait for room

	full     bool // the oldest write has queued for queueTime
	squeezed bool // other regions lag

	charged   int            // bytes of writes, since the channel opened
	confirmed int            // of those, that have ended
	large     int            // of the rest, in large writes
	history   []confirmation // within the horizon, and one before

	usage    [256]int // recent charges, by partition
	topUsage int
	allUsage int
	halveAt  time.Duration
}

type confirmation struct {
	at        time.Duration
	confirmed int
}

func (g *gate) charge(hash uint64, bytes int) {
	g.charged += bytes
	g.large += largeIn(bytes)
	g.allUsage += bytes
	g.usage[uint8(hash>>32)] += bytes
	g.topUsage = max(g.topUsage, g.usage[uint8(hash>>32)])
}

func (g *gate) confirm(bytes int) {
	g.confirmed += bytes
	g.large -= largeIn(bytes)
}

func largeIn(charge int) int {
	if charge < lane.LargeBytes {
		return 0
	}
	return charge
}

// tick moves the window on. The partner's own queue is in its confirmations, but
// the other regions' is not: while they lag, the window is made to shrink.
func (g *gate) tick(now, trip, oldestAge, othersDelay time.Duration) {
	horizon := trip + queueTime
	g.full = oldestAge > horizon
	if g.squeezed = othersDelay > LaggingDelay; g.squeezed {
		horizon = trip
	}
	g.history = append(g.history, confirmation{now, g.confirmed})
	for len(g.history) > 1 && now-g.history[1].at >= horizon {
		g.history = g.history[1:]
	}
	if now >= g.halveAt {
		g.halveAt, g.topUsage, g.allUsage = now+usageHalfLife, g.topUsage/2, g.allUsage/2
		for i := range g.usage {
			g.usage[i] /= 2
		}
	}
}

// hasRoom reports whether a partition may write now.
func (g *gate) hasRoom(hash uint64) bool { return g.hasRoomBeside(0, hash) }

// admits is hasRoom for a request. One large write fills the window, but shuts out only
// other large ones: its links have been found able to carry it.
func (g *gate) admits(r *Request) bool {
	return g.hasRoom(r.Hash) || g.large > 0 && g.hasRoomBeside(g.large, r.Hash) && r.Program.Size() < lane.LargeBytes
}

func (g *gate) hasRoomBeside(uncounted int, hash uint64) bool {
	slack, credit := slackBytes, 0
	if g.full || g.squeezed {
		slack = trickleBytes
	}
	if heavy := g.allUsage / heavyShare; g.topUsage > heavy && g.usage[uint8(hash>>32)] <= heavy && !g.squeezed {
		slack += slackBytes
	}
	if len(g.history) > 0 {
		credit = g.confirmed - g.history[0].confirmed
	}
	if g.squeezed {
		credit /= 2
	}
	return g.charged-g.confirmed-uncounted <= slack+credit
}
