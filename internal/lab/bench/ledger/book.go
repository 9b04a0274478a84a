package ledger

import (
	"cmp"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/lab/bench/driver"
)

// A Stage is how far an order has come.
type Stage uint8

// The stages. Where statuses do not change, an order stays Placed.
const (
	Placed Stage = iota
	Paid
	Shipped
)

// A book follows an account's orders, which are numbered as they are sent.
type book struct {
	first uint32 // 0, unless the preload stored none
	last  uint32
	// open holds orders by number. Any other from first to last has reached its final
	// stage, and every read is owed that.
	open []order
	// These two spare most reads a search of open, which would wait for memory.
	unconfirmed uint32        // orders, including those that were refused
	confirmedAt time.Duration // the latest of any write of an order
}

// An order's changes are sent one at a time, each once the last is confirmed.
type order struct {
	number  uint32
	sent    Stage // the latest that may have been stored
	refused bool  // it was never placed
	// confirmed ends at the first stage of which a stray copy may yet land.
	confirmed [Shipped + 1]receipt
	strayed   bool
}

func newOrder(number uint32, placed receipt) order {
	return order{number: number, confirmed: [...]receipt{placed, {at: never}, {at: never}}}
}

func (b *book) find(number uint32) *order {
	// The latest orders are all open, so most are found without a search.
	if back := int(b.last - number); back >= 0 && back < len(b.open) && b.open[len(b.open)-1-back].number == number {
		return &b.open[len(b.open)-1-back]
	}
	if len(b.open) == 0 || number < b.open[0].number {
		return nil
	}
	i, found := slices.BinarySearchFunc(b.open, number, func(o order, number uint32) int { return cmp.Compare(o.number, number) })
	if !found {
		return nil
	}
	return &b.open[i]
}

// AnyOrder returns the number of a confirmed order from oldest on, chosen by
// draw, or else of one that does not exist.
func (a *Account) AnyOrder(oldest, draw uint32) uint32 {
	b := &a.book
	if oldest = max(oldest, b.first); b.last < oldest {
		return b.last
	}
	return b.confirmedOrder(oldest + draw%(b.last-oldest+1))
}

// LastOrder returns the number of the latest confirmed order, if there is any.
func (a *Account) LastOrder() uint32 { return a.book.confirmedOrder(a.book.last) }

// confirmedOrder returns the last confirmed order's number up to the given one.
func (b *book) confirmedOrder(number uint32) uint32 {
	if b.unconfirmed == 0 {
		return number
	}
	for o := b.find(number); o != nil && o.confirmed[Placed].at == never; o = b.find(number) {
		number--
	}
	return number
}

func (b *book) begin(op *Operation, shape Shape) {
	switch op.Kind {
	case driver.Checkout:
		if len(b.open) == cap(b.open) {
			b.open = slices.DeleteFunc(b.open, func(o order) bool { return o.confirmed[shape.FinalStage].at < op.sentAt-memory })
		}
		b.last++
		b.unconfirmed++
		op.Order, b.open = b.last, append(b.open, newOrder(b.last, receipt{at: never}))
	case driver.SetStatus:
		o := b.find(op.Order)
		o.sent++
		op.Stage = o.sent
	}
}

func (b *book) confirm(op *Operation, confirmed receipt) {
	if b.confirmedAt = max(b.confirmedAt, confirmed.at); op.Kind == driver.Checkout {
		b.unconfirmed--
	}
	if o := b.find(op.Order); !o.strayed {
		// A checkout is retried only under ONCE, so no second copy of it can land.
		o.confirmed[op.Stage], o.strayed = confirmed, op.InDoubt && op.Kind == driver.SetStatus
	}
}

func (b *book) withdraw(op *Operation) {
	if o := b.find(op.Order); op.Kind == driver.Checkout {
		o.refused = true
	} else {
		o.sent--
	}
}

// bounds returns the stages in which a read may find an order, and whether it may
// find the order at all, or must.
func (b *book) bounds(op *Operation, number uint32, shape Shape) (least, most Stage, may, must bool) {
	var o *order
	if shape.FinalStage != Placed || b.unconfirmed > 0 || b.confirmedAt >= op.sentAt-StalenessBound {
		o = b.find(number)
	}
	if o == nil {
		exists := number >= b.first && number <= b.last
		return shape.FinalStage, shape.FinalStage, exists, exists
	}
	for stage, write := range o.confirmed {
		if write.at != never && op.owed(write) {
			least, must = Stage(stage), true
		}
	}
	return least, o.sent, !o.refused, must
}

func (a *Account) checkOrder(op *Operation, number uint32, content []byte, at time.Duration, shape Shape) Violation {
	least, most, may, must := a.book.bounds(op, number, shape)
	stage, ok := most, false
	if content != nil {
		stage, ok = shape.readOrder(content, a.key, number, most)
	}
	switch {
	case content == nil && must && !op.outlived(at):
		return LostOrder
	case content == nil:
		return ""
	case !may:
		return NeverWritten
	case !ok:
		return Corrupt
	case stage > most:
		return NeverWritten
	case stage < least && !op.outlived(at):
		return StaleOrder
	}
	return ""
}

// checkPage holds the numbers that the index gave to be those of the latest
// orders, newest first.
func (a *Account) checkPage(op *Operation, at time.Duration, shape Shape) Violation {
	b, listed := &a.book, op.Page
	if len(listed) > driver.PageOrders {
		return Corrupt
	}
	full := len(listed) == driver.PageOrders
	for number := int64(b.last); number >= int64(b.first) && (len(listed) > 0 || !full); number-- {
		_, _, may, must := b.bounds(op, uint32(number), shape)
		switch {
		case len(listed) > 0 && int64(listed[0]) == number && may:
			listed = listed[1:]
		case len(listed) > 0 && int64(listed[0]) >= number:
			return NeverWritten // or listed out of order
		case must && !op.outlived(at):
			return UnlistedOrder
		}
	}
	if len(listed) > 0 {
		return NeverWritten
	}
	return ""
}

func (a *Account) checkOrders(op *Operation, orders [][]byte, at time.Duration, shape Shape) Violation {
	if len(orders) != len(op.Page) {
		return UnexpectedErr
	}
	for i, number := range op.Page {
		if violation := a.checkOrder(op, number, orders[i], at, shape); violation != "" {
			return violation
		}
	}
	return ""
}
