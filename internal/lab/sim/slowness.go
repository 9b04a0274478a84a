package sim

import (
	"fmt"
	"time"

	"github.com/homestead-db/homestead/internal/lab/history"
)

// slowness is the most that a sick machine adds to each turn, and to each job of its disk.
// A loaded one adds work to each turn, which unlike the others uses its processor.
type slowness struct{ turn, disk, work time.Duration }

// slow makes a machine sick, through any restart.
func (w *world) slow(p *process, s slowness) (cure func()) {
	p.slowness = s
	f := history.Fault{Name: fmt.Sprintf("slow %s %+v", p.node.Name, s), Down: []string{p.node.Name}}
	return w.record(f, func() { p.slowness = slowness{} })
}

// sluggish returns what a sick machine adds this time.
func (w *world) sluggish(most time.Duration) time.Duration {
	if most == 0 {
		return 0
	}
	return w.between(most/2, most)
}
