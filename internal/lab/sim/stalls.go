package sim

import (
	"math/rand/v2"
	"time"

	"github.com/homestead-db/homestead/internal/core/health"
	"github.com/homestead-db/homestead/internal/lab/stalls"
)

// One torment in stallEvery is on noisy machines.
const stallEvery = 6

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
				l.paused.shut++
				lost += max(length-health.StallTime, 0)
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
