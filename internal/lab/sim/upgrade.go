package sim

import (
	"cmp"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/transport"
)

const (
	upgradeEvery = 5
	// upgradeSpan outlasts most runs, so that some meet all their faults in the previous format.
	upgradeSpan     = 20 * second
	upgradeInterval = 500 * millisecond
)

// foundOutdated gives the cluster an earlier release's founding, and has it run in wire.Floor. An operator finishes
// the upgrade after a while, whatever faults are under way by then.
func (w *world) foundOutdated(format wire.Version, after time.Duration) {
	w.outdated = format
	w.after(after, w.finishUpgrade)
}

func (w *world) peerReads(topology.NodeID, transport.Class) wire.Version {
	return cmp.Or(w.outdated, wire.Newest)
}

// finishUpgrade repeats the order until the format has risen.
func (w *world) finishUpgrade() {
	for _, p := range w.processes {
		if p.life != nil && p.life.host.Format() == wire.Newest {
			if w.outdated != 0 {
				w.failf("%s writes a format that was not ordered", p.node.Name)
			}
			w.cover("the format has risen")
			return
		}
	}
	w.outdated = 0
	if via := pick(w.random, w.nodes()...); !via.silent() {
		w.tracef(via, "operator: finish-upgrade")
		l := via.life
		l.do(func() { l.Post(func() { l.host.Directory().FinishUpgrade(func(error) {}) }) })
	}
	w.after(upgradeInterval, w.finishUpgrade)
}
