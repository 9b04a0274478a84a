package sim

import (
	"math/rand/v2"
	"time"

	"github.com/homestead-db/homestead/internal/core/health"
	"github.com/homestead-db/homestead/internal/lab/stalls"
)

// One torment in stallEvery is on noisy machines.
const stallEvery = 6

// A stall of over longStall is recorded as a pause. A node must answer in time in spite of shorter ones, though
// it may meet one at each end of a call.
const longStall = 35 * millisecond

// keepStalling has a machine stand still at random, for some share of the time, and its node's gauge show that.
func (w *world) keepStalling(p *process, share float64, random *rand.Rand) (end func()) {
	var (
		over       bool
		lost       time.Duration
		next, read func()
	)
	next = func() {
		gap, length := stalls.Next(random, share)
		w.after(gap+length, next)
		w.after(gap, func() {
			if l := p.life; l != nil && !over {
				unseen := time.Duration(random.Int64N(int64(health.StallInterval)))
				if lost += health.LostTime(length-unseen, health.StallInterval); length > longStall {
					w.after(length, w.pause(p))
					return
				}
				l.paused.shut++
				w.after(length, func() { l.reopen(&l.paused) })
			}
		})
	}
	read = func() {
		if p.life != nil {
			p.life.supply.Stalled = lost.Seconds()
		}
		if lost = 0; !over {
			w.after(second, read)
		}
	}
	next()
	read()
	return func() { over, lost, next = true, 0, func() {} }
}

// stallAll gives each node's machine one of some shares, in turn.
func (w *world) stallAll(nodes []*process, seed uint64, shares ...float64) (end func()) {
	random := newRandom(seed)
	var ends []func()
	for i, p := range nodes {
		ends = append(ends, w.keepStalling(p, shares[i%len(shares)], random))
	}
	return all(ends...)
}
