package ledger

import "github.com/homestead-db/homestead/internal/lab/bench/driver"

// A wallet follows an account's balance. A balance decodes into a
// count of top-ups and one of checkouts, so a lost or a doubled payment shows
// as soon as no other in flight can hide it.
type wallet struct {
	sent      tally // without those that certainly had no effect
	confirmed tally
	recent    []payment // confirmed, but perhaps not yet owed to every read
	regions   uint8     // covers the regions of the recent payments
}

type payment struct {
	receipt
	kind driver.Kind
}

func (w *wallet) begin(op *Operation) {
	*w.sent.of(op.Kind)++
	op.least = w.confirmed
	*op.least.of(op.Kind)++
}

func (w *wallet) confirm(op *Operation, confirmed receipt) {
	*w.confirmed.of(op.Kind)++
	w.recent = dropOldest(w.recent, func(p *payment) bool { return p.at < confirmed.at-StalenessBound })
	if len(w.recent) == 0 {
		w.regions = 0
	}
	w.recent, w.regions = append(w.recent, payment{confirmed, op.Kind}), w.regions|1<<op.Region
}

func (w *wallet) beginRead(op *Operation) {
	op.least = w.confirmed
	owedAll := op.Level == driver.Strong || op.Level == driver.Default && w.regions&^(1<<op.Region) == 0
	for i := 0; !owedAll && i < len(w.recent); i++ {
		if p := &w.recent[i]; !op.owed(p.receipt) {
			*op.least.of(p.kind)--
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
