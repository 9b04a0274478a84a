package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/history"
)

// A line has the expensive work of a rush, which waits in vain until that is over.
type line struct {
	crowdedOut []uint64 // the partitions, by hash
	joined     bool     // by the job that is running
	waiting    []func()
	// delay, unless nil, draws how long expensive work takes. The job that is running ends through later, if that is set.
	delay func() time.Duration
	later func(end func())
}

// leave ends a job of the background, unless that has joined the line.
func (l *line) leave(end func()) {
	if l.joined {
		l.joined, l.waiting = false, append(l.waiting, end)
	} else if later := l.later; later != nil {
		l.later = nil
		later(end)
	} else {
		end()
	}
}

func (l *line) disperse() {
	for _, end := range l.waiting {
		end()
	}
	*l = line{}
}

// InTurn implements host.Env. Expensive work takes no time here, unless the line has a delay.
func (l *life) InTurn(hash uint64, timeout time.Duration, work func()) bool {
	l.line.joined = slices.Contains(l.line.crowdedOut, hash)
	ran := timeout > 0 && !l.line.joined
	if ran {
		work()
	}
	if ran && l.line.delay != nil {
		l.line.later = func(end func()) { l.after(l.line.delay(), func() { l.do(end) }) }
	}
	return ran
}

// A rush is a batch of expensive writes that never get their turns, and so run out of time together. The
// first refusal lets more in, as at a socket's window, while the home is still clearing up.
type rush struct {
	*workload
	home  topology.Region
	names []string
}

func (l *workload) startRushes() {
	r := &rush{workload: l, home: l.anyRegion()}
	for i := range 8 {
		r.names = append(r.names, l.homed(r.home, fmt.Sprint("rush", i)))
	}
	r.begin()
}

// write sends one that has waited at the socket for some time.
func (r *rush) write(via *process, name string, expensive bool, waited time.Duration, then func(*request)) {
	r.send(via, &request{Op: history.Op{Kind: history.Write, Partition: name, ID: r.nextWrite()}, expensive: expensive, waited: waited, then: then})
}

func (r *rush) begin() {
	if r.stopped {
		return
	}
	via, waited, over := r.leader(r.home), r.between(0, second), false
	for _, name := range r.names {
		r.line.crowdedOut = append(r.line.crowdedOut, partition.Hash([]byte(name)))
		r.write(via, name, true, waited, func(*request) {
			if !over {
				over = true
				r.line.disperse()
				r.follow(via, pick(r.random, r.names...))
			}
		})
	}
}

// follow sends more expensive writes, and then plain ones.
func (r *rush) follow(via *process, name string) {
	if r.stopped {
		return
	}
	for range 3 {
		r.write(via, name, true, r.between(0, second), nil)
		r.after(r.between(0, 20*millisecond), func() { r.write(via, name, false, 0, nil) })
	}
	r.after(r.between(200*millisecond, second), r.begin)
}
