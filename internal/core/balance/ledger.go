package balance

import (
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/timing"
)

const (
	// moveInterval separates a node's moves, so that each is judged by loads that reflect the last.
	moveInterval = 3 * timing.Heartbeat
	// settleTime is how long a node's usage takes to reflect its leads.
	settleTime = 3 * time.Second
	// rateWindow is the time over which a shard's calls are counted.
	rateWindow = time.Second
	// One reading of the clock in sampling counts calls, so that threads seldom share the counter. It is a
	// prime, as some clocks move in steps.
	sampling = 17
)

// WriteCost is how many local reads a call costs that has to go to its home.
const WriteCost = 10

// A Ledger sums the accounts of a node's replicas, which may run side by side. The zero value is ready.
type Ledger struct {
	planned, borrowed  atomic.Int64
	surplus, rate      atomic.Int64
	changedAt, movedAt atomic.Int64
	offeredAt          atomic.Int64
	flights            atomic.Int64
}

// Flights counts the leads that have left the node because it was starved.
func (l *Ledger) Flights() int64 { return l.flights.Load() }

// Rate returns the calls a second of all the node's leads, as local reads.
func (l *Ledger) Rate() int64 { return l.rate.Load() }

// AtRest reports whether the node has as many leads as are planned, and no calls for them.
func (l *Ledger) AtRest() bool { return l.surplus.Load() == 0 && l.rate.Load() == 0 }

// An Account is one replica's part of a Ledger.
type Account struct {
	ledger         *Ledger
	calls          atomic.Int64
	leads, planned bool
	borrowed       bool
	surplus, rate  int64
	countedFrom    time.Duration
	offeredAt      time.Duration
}

// Open returns a new account.
func (l *Ledger) Open() *Account { return &Account{ledger: l} }

// Count notes some local reads, or their equal. Any goroutine may call it.
func (a *Account) Count(reads int, now time.Duration) {
	if now%sampling == 0 {
		a.calls.Add(int64(reads))
	}
}

// Note says whether the replica leads, and whether it is planned to. It wants a call at every tick.
func (a *Account) Note(leads, planned bool, now time.Duration) {
	count(&a.ledger.planned, &a.planned, planned)
	surplus, rate := int64(0), a.rate
	if leads && !planned {
		surplus = 1
	} else if planned && !leads {
		surplus = -1
	}
	if span := now - a.countedFrom; leads != a.leads {
		a.calls.Store(0)
		a.leads, a.countedFrom, rate = leads, now, 0
		a.ledger.changedAt.Store(int64(now))
	} else if leads && span >= rateWindow {
		a.countedFrom, rate = now, int64(float64(a.calls.Swap(0)*sampling)/span.Seconds())
	}
	if surplus != a.surplus || rate != a.rate {
		a.ledger.surplus.Add(surplus - a.surplus)
		a.ledger.rate.Add(rate - a.rate)
		a.surplus, a.rate = surplus, rate
	}
}

// InUse reports whether calls have lately been counted.
func (a *Account) InUse() bool { return a.rate > 0 || a.calls.Load() > 0 }

// NoteBorrowed says whether the replica has one of the leads that Move.Borrowed counts.
func (a *Account) NoteBorrowed(borrowed bool) { count(&a.ledger.borrowed, &a.borrowed, borrowed) }

// NoteFlight counts one of the ledger's Flights.
func (a *Account) NoteFlight() { a.ledger.flights.Add(1) }

// count sets one of the flags that a total counts.
func count(total *atomic.Int64, flag *bool, value bool) {
	if value && !*flag {
		total.Add(1)
	} else if !value && *flag {
		total.Add(-1)
	}
	*flag = value
}

// Load returns that of the node.
func (a *Account) Load(own Processors, now time.Duration) Load {
	return Load{Surplus: int(a.ledger.surplus.Load()), Processors: own, Changing: a.ledger.changing(now)}
}

// MoveTo describes a handover of the replica's lead. All of the node's usage is put down to its leads.
func (a *Account) MoveTo(to Load, own Processors, now time.Duration) Move {
	share := own.Usage * Percent(a.rate) / Percent(max(a.ledger.rate.Load(), 1))
	return Move{
		From: a.Load(own, now), To: to, Share: share,
		Planned: int(a.ledger.planned.Load()), Borrowed: int(a.ledger.borrowed.Load()),
	}
}

// TakeTurn reports whether the node may make a move now, and if so counts it as made.
func (a *Account) TakeTurn(now time.Duration) bool {
	last := a.ledger.movedAt.Load()
	return now-time.Duration(last) >= moveInterval && a.ledger.movedAt.CompareAndSwap(last, int64(now))
}

// Offers reports whether it is this replica's turn to have back a lead that its node gave up. One has its turn at a time, and
// none while the node's last change has yet to show. Holders judge apart, and would all see the same room.
func (a *Account) Offers(now time.Duration) bool {
	if a.ledger.changing(now) {
		return false
	}
	last := a.ledger.offeredAt.Load()
	wait := now - time.Duration(last) - settleTime
	if a.offeredAt == time.Duration(last) {
		if wait < 0 {
			return true
		}
		wait -= moveInterval // so that another goes next, if this one's holder declines
	}
	if wait < 0 || !a.ledger.offeredAt.CompareAndSwap(last, int64(now)) {
		return false
	}
	a.offeredAt = now
	return true
}

func (l *Ledger) changing(now time.Duration) bool {
	return now-time.Duration(l.changedAt.Load()) < settleTime
}
