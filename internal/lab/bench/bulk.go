package bench

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/lab/bench/driver"
)

const (
	// What all generators together keep in flight during the preload and the audit
	// stays within these bounds, for each server.
	minBulkBytes, maxBulkBytes = 1 << 20, 32 << 20
	// bulkQueue is how long, beyond its round trip, the window lets a request wait.
	bulkQueue = 60 * time.Millisecond
	// auditOneIn is the sample of unwritten users that the audit reads as well.
	auditOneIn = 64
)

// A window is the bytes that a worker may have in flight in bulk. It grows while
// the store answers promptly, and so finds the store's own speed without flooding it.
type window struct{ bytes, least, most int }

func (w *worker) newWindow() window {
	share := float64(len(slices.Concat(w.Target.Addrs...))) * w.partShare() / float64(len(w.workers))
	least := max(1, int(share*minBulkBytes))
	return window{least, least, int(share*maxBulkBytes) + 1}
}

// pace changes the window by a quarter in each round of attempts that all end alike.
func (w *worker) pace(op *operation, answered bool, at time.Duration) {
	step := op.bytes() / 4
	trip := seconds(w.Workload.NearestRTTMillis(int(op.from))/1000) + w.distances[op.from]
	switch {
	case !answered || at-op.due > trip+bulkQueue:
		w.window.bytes = max(w.window.bytes-step, w.window.least)
	case w.inFlightBytes > w.window.bytes/2: // else something other than the window is the limit
		w.window.bytes = min(w.window.bytes+step, w.window.most)
	}
}

// inBulk sends operations as fast as the store takes them.
func (w *worker) inBulk(ctx context.Context, operations iter.Seq[*operation]) error {
	next, stop := iter.Pull(operations)
	defer stop()
	return w.loop(ctx, func() (done, behind bool) {
		for range maxBurst {
			if w.inFlightBytes >= w.window.bytes {
				return false, false
			}
			op, more := next()
			if !more {
				return true, false
			}
			w.send(w.complete(op))
		}
		return false, true
	})
}

// audit reads back the cart, balance and last order or page of every user who
// was written, each from one region. Every confirmed write is owed by then.
func (w *worker) audit(ctx context.Context) error {
	return w.inBulk(ctx, func(yield func(*operation) bool) {
		for _, users := range [][]user{w.crowd.users, w.newUsers} {
			for i := range users {
				u := &users[i]
				if w.visited.Add(1); (u.account == nil || !u.account.Written()) && i%auditOneIn != 0 {
					continue
				}
				a, region := w.accountOf(u), uint8(w.random.IntN(len(w.Workload.Regions)))
				if w.Light {
					region = a.home
				}
				for _, kind := range w.readKinds() {
					op := w.newOperation(forAudit, kind, a, region, w.now)
					op.note.Level, op.note.Order = w.auditLevel(), a.LastOrder()
					if !yield(op) {
						return
					}
				}
				if w.counts.Unaudited > 0 {
					return // the run has failed, and a dead store would take an age
				}
			}
		}
	})
}

// auditLevel keeps the audit's reads from drawing users' homes toward them.
func (w *worker) auditLevel() driver.Level {
	if w.Light {
		return driver.Default
	}
	return driver.Bounded
}
