package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/history"
)

// InTurn implements host.Env. Work takes no time here, so only a rush has a line.
func (l *life) InTurn(hash uint64, timeout time.Duration, work func()) bool {
	ran := timeout > 0 && !slices.Contains(l.crowdedOut, hash)
	if ran {
		work()
	}
	return ran
}

// A rush is a batch of dear writes that never get their turns, and so run out of time together. The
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

func (r *rush) write(via *process, name string, dear bool, then func(*request)) {
	r.send(via, &request{Op: history.Op{Kind: history.Write, Partition: name, ID: r.nextWrite()}, dear: dear, then: then})
}

func (r *rush) begin() {
	via, over := r.leader(r.home), false
	for _, name := range r.names {
		r.crowdedOut = append(r.crowdedOut, partition.Hash([]byte(name)))
		r.write(via, name, true, func(*request) {
			if !over {
				over, r.crowdedOut = true, nil
				r.follow(via, pick(r.random, r.names...))
			}
		})
	}
}

// follow sends another dear write, and plain ones while its draft is being made.
func (r *rush) follow(via *process, name string) {
	if r.stopped {
		return
	}
	r.write(via, name, true, nil)
	for range 3 {
		r.after(r.between(0, r.diskTime), func() { r.write(via, name, false, nil) })
	}
	r.after(r.between(200*millisecond, 500*millisecond), func() { r.later(r.begin) })
}
