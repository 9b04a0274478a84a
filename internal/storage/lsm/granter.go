package lsm

import (
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/homestead-db/homestead/internal/sys/tick"
)

// grantInterval is how often a compaction that waits in vain is looked for. After so many looks
// without any word from the database, that is done only every idleGrantInterval.
const grantInterval, eagerLooks, idleGrantInterval = 200 * time.Millisecond, 25, 5 * time.Second

// A granter is Pebble's own scheduler of compactions, but all of a process's look in the same
// instant. Each with its own ticker, they were a fifth of what an idle node costs.
//
// The looking cannot be left out: a manual compaction may then wait for ever.
type granter struct {
	*pebble.ConcurrencyLimitScheduler
	stop, stirred chan struct{}
}

func newGranter() granter {
	return granter{pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest(), make(chan struct{}), make(chan struct{}, 1)}
}

func (g granter) Register(goroutines int, db pebble.DBForCompaction) {
	g.ConcurrencyLimitScheduler.Register(goroutines, db)
	go g.look()
}

func (g granter) Unregister() {
	close(g.stop)
	g.ConcurrencyLimitScheduler.Unregister()
}

func (g granter) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	g.stir()
	return g.ConcurrencyLimitScheduler.TrySchedule()
}

// UpdateGetAllowedWithoutPermission follows every change of the database's tables.
func (g granter) UpdateGetAllowedWithoutPermission() {
	g.stir()
	g.ConcurrencyLimitScheduler.UpdateGetAllowedWithoutPermission()
}

func (g granter) stir() {
	select {
	case g.stirred <- struct{}{}:
	default:
	}
}

func (g granter) look() {
	for looks := 0; ; looks++ {
		interval, stirred := grantInterval, chan struct{}(nil)
		if looks >= eagerLooks {
			interval, stirred = idleGrantInterval, g.stirred
		}
		select {
		case <-g.stop:
			return
		case <-stirred:
			looks = 0
		case <-time.After(tick.Until(interval)):
		}
		if granted, grant := g.ConcurrencyLimitScheduler.TrySchedule(); granted {
			grant.Done() // which passes it to any compaction that is waiting
		}
	}
}
