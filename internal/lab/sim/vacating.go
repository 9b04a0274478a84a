package sim

import (
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/core/host"
)

// vacate has a partition's home take it a step toward giving up its header, as the sweep would if
// it were empty. Nothing may depend on that, so these have data, and are in use.
func (w *world) vacate(name string) {
	shard := w.cluster.ShardOf(partition.Slot([]byte(name)))
	for _, p := range w.nodes() {
		if l := p.life; l != nil {
			l.deliver(host.Exclusive(func() {
				for _, c := range l.host.Cells() {
					if c.Shard() == shard {
						c.Vacate([]byte(name))
					}
				}
			}))
		}
	}
}

// vacateSome does so for as long as the workload runs, as often as its clients move partitions.
func (l *workload) vacateSome() {
	if l.chance(4 * l.moves) {
		l.vacate(pick(l.random, l.partitions...))
	}
	l.after(l.between(0, l.think), func() { l.later(l.vacateSome) })
}
