package bench

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/homestead-db/homestead/internal/lab/bench/driver"
	"github.com/homestead-db/homestead/internal/lab/bench/ledger"
)

const (
	// bulkBytesPerServer is what all generators together keep in flight during
	// the preload and the audit. More would only queue up in the servers.
	bulkBytesPerServer = 1 << 20
	// auditOneIn is the sample of unwritten users that the audit reads as well.
	auditOneIn = 64
)

// inBulk sends operations as fast as the store takes them.
func (w *worker) inBulk(ctx context.Context, operations iter.Seq[*operation]) error {
	next, stop := iter.Pull(operations)
	defer stop()
	servers := len(slices.Concat(w.Target.Addrs...))
	windowBytes := max(1, int(float64(servers*bulkBytesPerServer)*w.partShare())/len(w.workers))
	return w.loop(ctx, func() (done, behind bool) {
		for range maxBurst {
			if w.inFlightBytes >= windowBytes {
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

// preloadHistory stores all orders but each user's latest. It goes round the users,
// an order at a time, so that a user's orders arrive as far apart as in real life.
func (w *worker) preloadHistory(ctx context.Context) error {
	return w.inBulk(ctx, func(yield func(*operation) bool) {
		for number := range w.shape.LastLoaded {
			for i := range w.crowd.users {
				u := &w.crowd.users[i]
				op := w.newLoad(driver.LoadOrder, u, number)
				ledger.FillHistory(&op.Request, w.keyOf(u), number, w.shape)
				if w.visited.Add(1); !yield(op) {
					return
				}
			}
		}
	})
}

func (w *worker) newLoad(kind driver.Kind, u *user, order uint32) *operation {
	op := w.newOperation(forPreload, kind, nil, u.home, w.now)
	op.Tag, op.Slot, op.note.Order = w.appendTag(op.Tag, u), u.slot, order
	return op
}

// preload writes every user from their home, over whatever an earlier run left.
func (w *worker) preload(ctx context.Context) error {
	return w.inBulk(ctx, func(yield func(*operation) bool) {
		for i := range w.crowd.users {
			u := &w.crowd.users[i]
			op := w.newLoad(driver.Load, u, w.shape.LastLoaded)
			ledger.FillLoad(&op.Request, w.keyOf(u), w.shape)
			if w.visited.Add(1); !yield(op) {
				return
			}
		}
	})
}

// continuePreload brings a loaded user home, in case an earlier run ended in
// the middle of their trip.
func (w *worker) continuePreload(done *operation, reply *driver.Reply) {
	home, next := w.Workload.Regions[done.from], driver.Locate
	switch {
	case reply.Status != driver.Answered:
		w.err = fmt.Errorf("preloading user %s: %s", done.Tag, reply.Cause)
		return
	case done.Kind == driver.Load && !w.Light:
	case done.Kind == driver.Locate && string(reply.Region) != home:
		next = driver.Move
		w.broughtHome.Add(1)
	default:
		return
	}
	op := w.newOperation(forPreload, next, nil, done.from, w.now)
	op.Tag, op.Slot, op.Payload = append(op.Tag, done.Tag...), done.Slot, append(op.Payload, home...)
	w.followUps.Push(w.complete(op))
}

// audit reads back the cart, balance and last order of every user who was
// written, each from one region. Every confirmed write is owed by then.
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
				for _, kind := range [...]driver.Kind{driver.ReadCart, driver.ReadBalance, driver.ReadOrder} {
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
