package lsm

import (
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// grantInterval is how often a compaction that waits in vain is looked for.
const grantInterval = 200 * time.Millisecond

// A granter is Pebble's own scheduler of compactions, but all of a process's look in the same
// instant. Each with its own ticker, they were a fifth of what an idle node costs.
//
// The looking cannot be left out: a manual compaction may then wait for ever.
type granter struct {
	*pebble.ConcurrencyLimitScheduler
	stop chan struct{}
}

func newGranter() granter {
	return granter{pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest(), make(chan struct{})}
}

func (g granter) Register(goroutines int, db pebble.DBForCompaction) {
	g.ConcurrencyLimitScheduler.Register(goroutines, db)
	go g.look()
}

func (g granter) Unregister() {
	close(g.stop)
	g.ConcurrencyLimitScheduler.Unregister()
}

func (g granter) look() {
	for {
		select {
		case <-g.stop:
			return
		case <-time.After(time.Until(time.Now().Truncate(grantInterval).Add(grantInterval))):
		}
		if granted, grant := g.TrySchedule(); granted {
			grant.Done() // which passes it to any compaction that is waiting
		}
	}
}
