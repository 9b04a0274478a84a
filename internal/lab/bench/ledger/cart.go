package ledger

import (
	"slices"
	"sort"
	"time"

	"github.com/homestead-db/homestead/internal/lab/bench/driver"
	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

// An item is one write of a cart field.
type item struct {
	receipt
	sentAt time.Duration
	field  uint8
	// exposed: some removal of the field may be ordered after this write.
	exposed bool
	// inDoubt: a copy of this write may yet land, after any other.
	inDoubt bool
	seen    bool
}

// precedes reports whether the item certainly comes before a write to the given
// fields that was sent at the given time.
func (i *item) precedes(fields uint32, sentAt time.Duration) bool {
	return fields&(1<<i.field) != 0 && i.at < sentAt && !i.inDoubt
}

// A replacedItem is one that a confirmed write certainly overwrote or removed.
type replacedItem struct {
	item
	by receipt
}

// A cart holds every item that a read could still rightly return.
type cart struct {
	live     []item         // by serial
	replaced []replacedItem // oldest replacement first
	assured  uint32         // covers the fields that have a live item that is not exposed
	removals uint32         // how many may still take effect
	removing uint32         // covers their fields
	touched  bool
}

// Prefetch adds to a batch what checking an answer is going to read, beside the account itself.
func (a *Account) Prefetch(batch *prefetch.Batch, kind driver.Kind) {
	c := &a.cart
	if kind == driver.ReadCart || kind.IsWrite() {
		prefetch.Slice(batch, c.live[:min(len(c.live), MaxFields)])
	}
	if kind.IsWrite() {
		prefetch.Start(batch, c.replaced)
		prefetch.Start(batch, c.replaced[len(c.replaced):cap(c.replaced)])
	}
	if kind.IsPayment() {
		prefetch.Start(batch, a.wallet.recent)
	}
	if kind == driver.Checkout || kind == driver.ReadOrder {
		prefetch.Start(batch, a.book.open[max(0, len(a.book.open)-1):])
	}
}

// AnyField returns a field that is probably in the cart, chosen by draw.
func (a *Account) AnyField(draw uint32) uint8 {
	if len(a.cart.live) == 0 {
		return 0
	}
	return a.cart.live[int(draw%uint32(len(a.cart.live)))].field
}

func (c *cart) begin(op *Operation) {
	c.touched = true
	fields := op.fields()
	switch {
	case op.Kind == driver.SetItem:
		c.live = append(c.live, item{
			receipt: receipt{at: never, serial: op.serial},
			sentAt:  op.sentAt, field: op.Field, exposed: c.removing&fields != 0,
		})
		c.assured |= fields &^ c.removing
	case op.removes():
		c.removals++
		c.removing |= fields
		if c.assured&fields != 0 {
			c.assured &^= fields
			for i := range c.live {
				c.live[i].exposed = c.live[i].exposed || fields&(1<<c.live[i].field) != 0
			}
		}
	}
}

func (c *cart) endRemoval() {
	if c.removals--; c.removals == 0 {
		c.removing = 0
	}
}

func (c *cart) confirm(op *Operation, confirmed receipt) {
	fields := op.fields()
	if fields == 0 {
		return
	}
	// A checkout is retried only under ONCE, so no second copy of it can land.
	if op.removes() && (!op.InDoubt || op.Kind == driver.Checkout) {
		c.endRemoval()
	}
	c.replaced = dropOldest(c.replaced, func(r *replacedItem) bool { return r.by.at < confirmed.at-memory })
	kept := 0
	for i := range c.live {
		it := &c.live[i]
		if it.serial == op.serial {
			it.receipt, it.inDoubt = confirmed, op.InDoubt
		}
		if it.precedes(fields, op.sentAt) {
			c.replaced = append(c.replaced, replacedItem{*it, confirmed})
			continue
		}
		c.live[kept] = *it
		kept++
	}
	c.live = c.live[:kept]
}

// dropOldest removes the leading entries that have expired, without copying the
// rest, and keeps the memory of a list that it empties.
func dropOldest[T any](list []T, expired func(*T) bool) []T {
	for i := range list {
		if !expired(&list[i]) {
			return list[i:]
		}
	}
	return list[:0]
}

func (c *cart) withdraw(op *Operation) (seen bool) {
	if op.removes() {
		c.endRemoval()
	}
	if i := c.findLive(op.serial); i >= 0 {
		seen = c.live[i].seen
		c.live = slices.Delete(c.live, i, i+1)
	}
	return seen
}

func (c *cart) findLive(serial uint32) int {
	i := sort.Search(len(c.live), func(i int) bool { return c.live[i].serial >= serial })
	if i == len(c.live) || c.live[i].serial != serial {
		return -1
	}
	return i
}

// find returns the item that a read returned, and whether the read is owed a
// write that replaced it.
func (c *cart) find(op *Operation, serial uint32) (found *item, stale bool) {
	if i := c.findLive(serial); i >= 0 {
		return &c.live[i], false
	}
	for i := len(c.replaced) - 1; i >= 0; i-- {
		if r := &c.replaced[i]; r.serial == serial {
			return &r.item, op.owed(r.by)
		}
	}
	return nil, true // replaced long ago, or refused
}

func (a *Account) checkCart(op *Operation, items []driver.Item, at time.Duration, itemBytes int) Violation {
	var present uint32
	session := op.Session
	for _, got := range items {
		if got.Field < 0 || got.Field >= MaxFields || present&(1<<got.Field) != 0 {
			return Corrupt
		}
		present |= 1 << got.Field
		serial, ok := readPayload(got.Payload, itemBytes, a.key, uint8(got.Field))
		if !ok {
			return Corrupt
		}
		if serial > a.writes {
			return NeverWritten
		}
		it, stale := a.cart.find(op, serial)
		if it == nil && op.outlived(at) {
			continue
		}
		if stale || op.Level != driver.Bounded && it.precedes(op.Session.fields, op.Session.sentAt) {
			return StaleItem
		}
		it.seen = true
		session.saw(serial, 1<<it.field, it.sentAt)
	}
	if absent := a.cart.assured &^ present; absent != 0 {
		for i := range a.cart.live {
			if it := &a.cart.live[i]; absent&(1<<it.field) != 0 && !it.exposed && op.owed(it.receipt) {
				return LostItem
			}
		}
	}
	op.Session = session
	return ""
}
