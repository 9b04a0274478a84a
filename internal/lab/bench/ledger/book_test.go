package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/lab/bench/driver"
)

// TestSkippingTheSearchChangesNoVerdict compares a book with a copy that always searches,
// while checkouts are confirmed out of order, refused, or left in doubt.
func TestSkippingTheSearchChangesNoVerdict(t *testing.T) {
	shape := Shape{ItemBytes: 16, OrderBytes: 16, LastLoaded: 1}
	outcomes := []driver.Status{driver.Refused, driver.Aborted, driver.Unknown}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		a := LoadedAccount(seed, shape)
		var pending []*Operation
		for now := time.Duration(0); now < time.Minute; now += time.Duration(random.Int64N(int64(StalenessBound))) {
			switch {
			case random.IntN(4) == 0:
				op := &Operation{Kind: driver.Checkout}
				a.BeginWrite(op, now, shape, nil)
				pending = append(pending, op)
			case len(pending) > 0:
				i, status := random.IntN(len(pending)), driver.Answered
				if random.IntN(10) == 0 {
					status = outcomes[random.IntN(len(outcomes))]
				}
				a.End(pending[i], &driver.Reply{Status: status}, now, shape)
				pending = slices.Delete(pending, i, i+1)
			}
			searching := a.book
			searching.unconfirmed, searching.confirmedAt = 1, never
			read := &Operation{Kind: driver.ReadOrder, Region: uint8(random.IntN(2)), sentAt: now}
			for number := range a.book.last + 2 {
				verdict := func(b *book) [5]any {
					least, most, may, must := b.bounds(read, number, shape)
					return [...]any{least, most, may, must, b.confirmedOrder(number)}
				}
				if got, want := verdict(&a.book), verdict(&searching); got != want {
					t.Fatalf("seed %d, order %d at %v: got %v, want %v", seed, number, now, got, want)
				}
			}
		}
	}
}
