// Package ledger checks every answer that the benchmark gets, as it arrives.
//
// It never learns the order in which a store ran writes that overlapped, and
// does not guess. It relies on real time alone: a write that was confirmed
// before another was sent comes before it. So whatever it reports is a true
// violation, and it lets pass only what some order of overlapping writes, or a
// write of unknown outcome, could explain.
//
// An answer has an upper bound, the writes sent so far, and a lower bound, the
// writes that it is owed (see Operation.owed). Checking one costs time in
// proportion to its size, and an account remembers only its last few seconds.
package ledger

import (
	"math"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/lab/bench/driver"
)

const (
	// MaxFields is the most items that a cart holds.
	MaxFields = 30
	// LoadedItems is the number of items in a preloaded cart.
	LoadedItems = 3
	// StalenessBound is how long after its confirmation a write is owed to all.
	StalenessBound = 2 * time.Second

	// memory is how long a replaced item is remembered: until no read that may
	// rightly return it can still be in flight.
	memory = StalenessBound + 2*driver.ReplyLimit

	allFields = 1<<MaxFields - 1
	never     = time.Duration(math.MaxInt64)
	longAgo   = -time.Hour
)

// A Violation names a kind of wrong answer. The empty one is none.
type Violation string

// The violations.
const (
	Corrupt       Violation = "corrupt value"
	NeverWritten  Violation = "value never written"
	RefusedWrite  Violation = "refused write applied"
	StaleItem     Violation = "stale cart item"
	LostItem      Violation = "missing cart item"
	LostOrder     Violation = "missing order"
	StaleOrder    Violation = "stale order status"
	UnlistedOrder Violation = "order missing from index"
	StaleBalance  Violation = "payment missing from balance"
	ExtraPayment  Violation = "payment applied twice or though refused"
	WrongGuard    Violation = "checkout aborted despite funds"
	UnexpectedErr Violation = "unexpected reply"
)

// Shape describes the users' data.
type Shape struct {
	ItemBytes, OrderBytes int
	JSONOrders            bool
	// LastLoaded is the number of a user's latest preloaded order. They count from 0.
	LastLoaded uint32
	// FinalStage is that of all preloaded orders but the latest, which is Placed.
	FinalStage Stage
}

// A tally counts an account's payments.
type tally struct{ topUps, checkouts uint32 }

func (t *tally) of(kind driver.Kind) *uint32 {
	if kind == driver.TopUp {
		return &t.topUps
	}
	return &t.checkouts
}

func (t tally) covers(other tally) bool {
	return t.topUps >= other.topUps && t.checkouts >= other.checkouts
}

func (t tally) max(other tally) tally {
	return tally{max(t.topUps, other.topUps), max(t.checkouts, other.checkouts)}
}

// A receipt says which write was confirmed, when, and through which region.
type receipt struct {
	at     time.Duration // never, until it is confirmed
	serial uint32
	region uint8
}

// A Session is what one session is known to have seen of its account. The zero
// value has seen nothing.
type Session struct {
	// The latest write that it made or saw. Having seen that, it has seen
	// everything that was confirmed before that was sent.
	serial uint32
	fields uint32 // those that the write set or removed
	sentAt time.Duration

	payments tally
}

// AtLeast reports whether s has seen as late a write as other has.
func (s Session) AtLeast(other Session) bool { return s.serial >= other.serial }

// Merge adds what other has seen.
func (s *Session) Merge(other Session) {
	s.saw(other.serial, other.fields, other.sentAt)
	s.payments = s.payments.max(other.payments)
}

func (s *Session) saw(serial, fields uint32, sentAt time.Duration) {
	if serial > s.serial {
		s.serial, s.fields, s.sentAt = serial, fields, sentAt
	}
}

// An Operation is the ledger's note of one request.
type Operation struct {
	Kind   driver.Kind
	Level  driver.Level
	Region uint8 // where the latest attempt went
	Field  uint8
	Stage  Stage // in which a write leaves its order
	Order  uint32
	Page   []uint32 // the orders that an index listed
	// Session is what the request's session had seen when it was sent. Checking
	// the answer adds what that showed.
	Session Session
	// InDoubt is set once any attempt has ended with an unknown outcome.
	InDoubt bool

	serial uint32 // a write's number within its account
	sentAt time.Duration
	least  tally // of the payments that the answer must reflect
}

// Serial returns a write's number, which is unique within its account.
func (op *Operation) Serial() uint32 { return op.serial }

// owed reports whether a read's answer must reflect a write.
func (op *Operation) owed(write receipt) bool {
	switch {
	case write.at < op.sentAt-StalenessBound:
		return true
	case op.Level == driver.Bounded:
		return false
	case write.at < op.sentAt && (write.region == op.Region || op.Level == driver.Strong):
		return true
	default:
		return write.serial == op.Session.serial || write.at < op.Session.sentAt
	}
}

// outlived reports whether a read's answer came after the account may have forgotten
// what it was owed, which takes a stall of the generator itself.
func (op *Operation) outlived(at time.Duration) bool { return at-op.sentAt > memory-StalenessBound }

// WritesOrder reports whether the operation places an order or changes one.
func (op *Operation) WritesOrder() bool {
	return op.Kind == driver.Checkout || op.Kind == driver.SetStatus
}

// fields returns the set of cart fields that a write sets or removes.
func (op *Operation) fields() uint32 {
	switch op.Kind {
	case driver.SetItem, driver.RemoveItem:
		return 1 << op.Field
	case driver.Checkout:
		return allFields
	}
	return 0
}

func (op *Operation) removes() bool {
	return op.Kind == driver.RemoveItem || op.Kind == driver.Checkout
}

// An Account is what is known of one user's data.
type Account struct {
	key    uint64 // seeds its payloads
	writes uint32
	cart   cart
	wallet wallet
	book   book
}

// NewAccount returns the account of a user with no data. Its key should differ
// from every other account's.
func NewAccount(key uint64, shape Shape) Account {
	return Account{key: key, book: book{first: shape.LastLoaded + 1, last: shape.LastLoaded}}
}

// LoadedAccount returns the account of a user for whom the requests made by
// FillHistory and FillLoad were confirmed at least StalenessBound ago.
func LoadedAccount(key uint64, shape Shape) Account {
	a := Account{key: key, writes: LoadedItems, book: book{last: shape.LastLoaded}}
	if shape.FinalStage != Placed {
		a.book.open = []order{newOrder(shape.LastLoaded, receipt{at: longAgo})}
	}
	a.wallet.sent.topUps, a.wallet.confirmed.topUps = 1, 1
	a.cart.live, a.cart.assured = make([]item, LoadedItems, LoadedItems+1), 1<<LoadedItems-1
	for field := range uint8(LoadedItems) {
		a.cart.live[field] = item{receipt: receipt{at: longAgo, serial: uint32(field) + 1}, sentAt: longAgo, field: field}
	}
	return a
}

// FillHistory gives a LoadOrder request one of the orders before shape.LastLoaded.
func FillHistory(request *driver.Request, key uint64, number uint32, stage Stage, shape Shape) {
	request.Payload = shape.appendOrder(request.Payload[:0], key, number, stage)
}

// FillLoad gives a Load request the data that LoadedAccount expects.
func FillLoad(request *driver.Request, key uint64, shape Shape) {
	b := shape.appendOrder(request.Payload[:0], key, shape.LastLoaded, Placed)
	request.Items = request.Items[:0]
	for field := range uint8(LoadedItems) {
		b = appendPayload(b, shape.ItemBytes, key, field, uint32(field)+1)
		request.Items = append(request.Items, b[len(b)-shape.ItemBytes:])
	}
	request.Payload = b[:shape.OrderBytes]
}

// IsAsLoaded reports whether a read's answer is what the preload stored, in the
// cart, the balance or the latest order.
func IsAsLoaded(kind driver.Kind, reply *driver.Reply, key uint64, shape Shape) bool {
	switch kind {
	case driver.ReadOrder:
		return shape.isOrder(reply.Order, key, shape.LastLoaded, Placed)
	case driver.ReadBalance:
		return reply.Balance == driver.TopUpAmount
	}
	return len(reply.Items) == LoadedItems && !slices.ContainsFunc(reply.Items, func(item driver.Item) bool {
		serial, ok := readPayload(item.Payload, shape.ItemBytes, key, uint8(item.Field))
		return !ok || item.Field >= LoadedItems || serial != uint32(item.Field)+1
	})
}

// HoldsPreload reports whether an order is the latest that the preload stored, in any stage.
func HoldsPreload(order []byte, key uint64, shape Shape) bool {
	_, ok := shape.readOrder(order, key, shape.LastLoaded, Placed)
	return ok
}

// Written reports whether any write was begun after the preload.
func (a *Account) Written() bool { return a.cart.touched }

// BeginRead notes what a read that is sent now is owed. Each attempt needs it.
func (a *Account) BeginRead(op *Operation, now time.Duration) {
	op.sentAt = now
	if op.Kind == driver.ReadBalance {
		a.wallet.beginRead(op)
	}
}

// BeginWrite notes a write before its first attempt, gives a checkout its order
// number, and appends the write's payload, if it has one.
func (a *Account) BeginWrite(op *Operation, now time.Duration, shape Shape, payload []byte) []byte {
	a.writes++
	op.serial, op.sentAt = a.writes, now
	a.cart.begin(op)
	a.book.begin(op, shape)
	if op.Kind.IsPayment() {
		a.wallet.begin(op)
	}
	switch op.Kind {
	case driver.SetItem:
		return appendPayload(payload, shape.ItemBytes, a.key, op.Field, op.serial)
	case driver.Checkout, driver.SetStatus:
		return shape.appendOrder(payload, a.key, op.Order, op.Stage)
	}
	return payload
}

// End checks the reply to an operation's last attempt, which arrived at the
// given time, and notes its outcome.
func (a *Account) End(op *Operation, reply *driver.Reply, at time.Duration, shape Shape) Violation {
	switch {
	case reply.Status == driver.Answered && op.Kind.IsWrite():
		return a.confirm(op, reply, at)
	case reply.Status == driver.Answered:
		return a.checkRead(op, reply, at, shape)
	case reply.Status == driver.Aborted:
		if a.withdraw(op); op.least.topUps > 0 {
			return WrongGuard
		}
	case reply.Status == driver.Refused && op.Kind.IsWrite() && !op.InDoubt:
		if a.withdraw(op) {
			return RefusedWrite
		}
	case reply.Status == driver.Unexpected:
		return UnexpectedErr
	}
	return "" // a write in doubt stays pending for good
}

func (a *Account) confirm(op *Operation, reply *driver.Reply, at time.Duration) Violation {
	confirmed := receipt{at, op.serial, op.Region}
	op.Session.saw(op.serial, op.fields(), op.sentAt)
	a.cart.confirm(op, confirmed)
	if op.WritesOrder() {
		a.book.confirm(op, confirmed)
	}
	if !op.Kind.IsPayment() {
		return ""
	}
	a.wallet.confirm(op, confirmed)
	return a.wallet.checkBalance(op, reply.Balance)
}

// withdraw forgets a write that had no effect, and reports whether a read saw it.
func (a *Account) withdraw(op *Operation) (seen bool) {
	if op.Kind.IsPayment() {
		*a.wallet.sent.of(op.Kind)--
	}
	if op.WritesOrder() {
		a.book.withdraw(op)
	}
	return a.cart.withdraw(op)
}

func (a *Account) checkRead(op *Operation, reply *driver.Reply, at time.Duration, shape Shape) Violation {
	switch op.Kind {
	case driver.ReadCart:
		return a.checkCart(op, reply.Items, at, shape.ItemBytes)
	case driver.ReadBalance:
		return a.wallet.checkBalance(op, reply.Balance)
	case driver.ReadPage:
		return a.checkPage(op, at, shape)
	case driver.ReadOrders:
		return a.checkOrders(op, reply.Values, at, shape)
	}
	return a.checkOrder(op, op.Order, reply.Order, at, shape)
}
