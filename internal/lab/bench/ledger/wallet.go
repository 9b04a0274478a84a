package ledger

import (
	"slices"

	"github.com/homestead-db/homestead/internal/lab/bench/driver"
)

// A wallet follows an account's balance and orders. A balance decodes into a
// count of top-ups and one of checkouts, so a lost or a doubled payment shows
// as soon as no other in flight can hide it.
type wallet struct {
	sent      tally // without those that certainly had no effect
	confirmed tally
	recent    []payment // confirmed, but perhaps not yet owed to every read
	regions   uint8     // covers the regions of the recent payments

	firstOrder  uint32   // 0, unless the preload stored none
	lastOrder   uint32   // the highest number given out
	unconfirmed []uint32 // order numbers, ascending
}

type payment struct {
	receipt
	kind  driver.Kind
	order uint32
}

// AnyOrder returns the number of a confirmed order from oldest on, chosen by
// draw, or else of one that does not exist.
func (a *Account) AnyOrder(oldest, draw uint32) uint32 {
	w := &a.wallet
	if oldest = max(oldest, w.firstOrder); w.lastOrder < oldest {
		return w.lastOrder
	}
	return w.confirmedOrder(oldest + draw%(w.lastOrder-oldest+1))
}

// LastOrder returns the number of the latest confirmed order, if there is any.
func (a *Account) LastOrder() uint32 { return a.wallet.confirmedOrder(a.wallet.lastOrder) }

// confirmedOrder returns the last confirmed order's number up to the given one.
func (w *wallet) confirmedOrder(number uint32) uint32 {
	i, found := slices.BinarySearch(w.unconfirmed, number)
	for ; found && i >= 0 && w.unconfirmed[i] == number; i-- {
		number--
	}
	return number
}

func (w *wallet) begin(op *Operation) {
	*w.sent.of(op.Kind)++
	op.least = w.confirmed
	*op.least.of(op.Kind)++
	if op.Kind == driver.Checkout {
		w.lastOrder++
		op.Order, w.unconfirmed = w.lastOrder, append(w.unconfirmed, w.lastOrder)
	}
}

func (w *wallet) confirm(op *Operation, confirmed receipt) {
	*w.confirmed.of(op.Kind)++
	w.recent = dropOldest(w.recent, func(p *payment) bool { return p.at < confirmed.at-StalenessBound })
	if len(w.recent) == 0 {
		w.regions = 0
	}
	w.recent, w.regions = append(w.recent, payment{confirmed, op.Kind, op.Order}), w.regions|1<<op.Region
	if i, found := slices.BinarySearch(w.unconfirmed, op.Order); found && op.Kind == driver.Checkout {
		w.unconfirmed = slices.Delete(w.unconfirmed, i, i+1)
	}
}

func (w *wallet) beginRead(op *Operation) {
	op.least, op.orderOwed = w.confirmed, op.Order >= w.firstOrder
	owedAll := op.Level == driver.Strong || op.Level == driver.Default && w.regions&^(1<<op.Region) == 0
	for i := 0; !owedAll && i < len(w.recent); i++ {
		if p := &w.recent[i]; !op.owed(p.receipt) {
			*op.least.of(p.kind)--
			op.orderOwed = op.orderOwed && (p.kind != driver.Checkout || p.order != op.Order)
		}
	}
	if op.Level != driver.Bounded {
		op.least = op.least.max(op.Session.payments)
	}
}

func (w *wallet) checkBalance(op *Operation, balance int64) Violation {
	if balance < 0 {
		return Corrupt
	}
	topUps := (uint64(balance) + driver.TopUpAmount - 1) / driver.TopUpAmount
	got := tally{uint32(topUps), uint32((topUps*driver.TopUpAmount - uint64(balance)) / driver.Price)}
	switch {
	case !w.sent.covers(got):
		return ExtraPayment
	case !got.covers(op.least):
		return StaleBalance
	}
	op.Session.payments = op.Session.payments.max(got)
	return ""
}
