package ledger

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/lab/bench/driver"
)

var testShape = Shape{ItemBytes: 21, OrderBytes: 32, FinalStage: Shipped}

// A state is one version of the modelled user's data.
type state struct {
	at      time.Duration
	cart    map[int][]byte
	orders  map[uint32][]byte
	balance int64
}

// A model is a store for one user that takes every liberty the promises allow:
// it reorders overlapping requests, serves any version that is fresh enough,
// refuses, and lets copies of writes in doubt land long afterwards.
type model struct {
	random  *rand.Rand
	now     time.Duration
	account Account
	history []state
	floors  [2]int // the oldest version that each region may serve
	session Session
	token   int
	open    []uint32 // orders that await a change of status
	agenda  map[time.Duration][]func()
	// cheat is how many versions too far back a read may go.
	cheat      int
	violations []Violation
}

const step = 10 * time.Millisecond

func (m *model) later(maxSteps int, event func()) {
	at := m.now + step*time.Duration(1+m.random.IntN(maxSteps))
	m.agenda[at] = append(m.agenda[at], event)
}

func (m *model) apply(op *Operation, payload []byte) (version int) {
	last := m.history[len(m.history)-1]
	next := state{m.now, maps.Clone(last.cart), last.orders, last.balance}
	switch op.Kind {
	case driver.SetItem:
		next.cart[int(op.Field)] = payload
	case driver.RemoveItem:
		delete(next.cart, int(op.Field))
	case driver.TopUp:
		next.balance += driver.TopUpAmount
	case driver.Checkout:
		next.cart, next.orders, next.balance = map[int][]byte{}, maps.Clone(last.orders), last.balance-driver.Price
		next.orders[op.Order] = payload
	case driver.SetStatus:
		next.orders = maps.Clone(last.orders)
		next.orders[op.Order] = payload
	}
	m.history = append(m.history, next)
	return len(m.history) - 1
}

func (m *model) answer(op *Operation, reply *driver.Reply, version int, inSession bool) {
	m.later(10, func() {
		if violation := m.account.End(op, reply, m.now, testShape); violation != "" {
			m.violations = append(m.violations, violation)
		}
		if op.WritesOrder() && reply.Status == driver.Answered && op.Stage < Shipped {
			m.open = append(m.open, op.Order)
		}
		if inSession && reply.Status == driver.Answered && op.Session.AtLeast(m.session) {
			m.session, m.token = op.Session, version
		}
	})
}

func (m *model) request() {
	op := &Operation{Kind: driver.Kind(m.random.IntN(int(driver.Load))), Region: uint8(m.random.IntN(2)), Field: uint8(m.random.IntN(3))}
	inSession, token := m.random.IntN(2) == 0, 0
	if inSession {
		op.Session, token = m.session, m.token
	}
	if op.Kind == driver.SetStatus {
		if len(m.open) == 0 {
			return
		}
		op.Order, m.open = m.open[0], m.open[1:]
	}
	if op.Kind.IsWrite() {
		m.write(op, inSession)
		return
	}
	op.Level, op.Order = driver.Level(m.random.IntN(3)), m.account.AnyOrder(0, m.random.Uint32())
	if op.Kind == driver.ReadOrders {
		op.Page = []uint32{op.Order, m.account.LastOrder(), m.account.LastOrder() / 2}
	}
	m.account.BeginRead(op, m.now)
	oldest := slices.IndexFunc(m.history, func(s state) bool { return s.at >= m.now-StalenessBound }) - 1
	if oldest < 0 || op.Level == driver.Strong {
		oldest = len(m.history) - 1
	}
	if op.Level != driver.Bounded {
		oldest = max(oldest, token, m.floors[op.Region])
	}
	m.later(10, func() {
		version := max(0, oldest-m.cheat)
		if m.random.IntN(2) == 0 {
			version += m.random.IntN(len(m.history) - version)
		}
		s := m.history[version]
		reply := &driver.Reply{Balance: s.balance, Order: s.orders[op.Order]}
		for _, field := range slices.Sorted(maps.Keys(s.cart)) {
			reply.Items = append(reply.Items, driver.Item{Field: field, Payload: s.cart[field]})
		}
		for _, number := range op.Page {
			reply.Values = append(reply.Values, s.orders[number])
		}
		if op.Kind == driver.ReadPage {
			op.Page = slices.Sorted(maps.Keys(s.orders))
			slices.Reverse(op.Page)
			op.Page = op.Page[:min(len(op.Page), driver.PageOrders)]
		}
		m.answer(op, reply, max(version, token), inSession)
	})
}

func (m *model) write(op *Operation, inSession bool) {
	payload := m.account.BeginWrite(op, m.now, testShape, nil)
	m.later(10, func() {
		fate := m.random.IntN(60)
		if op.InDoubt = fate < 2; fate == 0 || fate == 1 && !op.Kind.IsPayment() {
			m.later(1000, func() { m.apply(op, payload) })
		}
		if fate == 0 || fate == 2 {
			m.answer(op, &driver.Reply{Status: driver.Refused}, 0, false)
			return
		}
		version := m.apply(op, payload)
		m.floors[op.Region] = version
		m.answer(op, &driver.Reply{Balance: m.history[version].balance}, version, inSession)
	})
}

func simulate(seed uint64, cheat int) []Violation {
	var load driver.Request
	FillLoad(&load, seed, testShape)
	m := &model{
		random: rand.New(rand.NewPCG(seed, 0)), account: LoadedAccount(seed, testShape), agenda: map[time.Duration][]func(){}, cheat: cheat, open: []uint32{0},
		history: []state{{longAgo, maps.Collect(slices.All(load.Items)), map[uint32][]byte{0: load.Payload}, driver.TopUpAmount}},
	}
	for gap := 1 + int(seed%30); m.now < 30*time.Second; m.now += step {
		for _, event := range m.agenda[m.now] {
			event()
		}
		if m.random.IntN(gap) == 0 {
			m.request()
		}
	}
	return m.violations
}

func TestNoFalseAlarms(t *testing.T) {
	for seed := range uint64(600) {
		if violations := simulate(seed, 0); violations != nil {
			t.Fatalf("seed %d: %q", seed, violations)
		}
	}
}

func TestCatchesReadsThatAreOneVersionTooOld(t *testing.T) {
	found := map[Violation]bool{}
	for seed := range uint64(30) {
		violations := simulate(seed, 1)
		if violations == nil {
			t.Errorf("seed %d went unnoticed", seed)
		}
		for _, violation := range violations {
			found[violation] = true
		}
	}
	for _, want := range []Violation{StaleItem, LostItem, StaleBalance, LostOrder, StaleOrder, UnlistedOrder} {
		if !found[want] {
			t.Errorf("never found %q", want)
		}
	}
}

func TestAPageListsOnlyPlacedOrdersNewestFirst(t *testing.T) {
	shape := Shape{OrderBytes: 32, LastLoaded: 2}
	account := LoadedAccount(1, shape)
	refused := &Operation{Kind: driver.Checkout}
	account.BeginWrite(refused, 0, shape, nil)
	account.End(refused, &driver.Reply{Status: driver.Refused}, 0, shape)
	for _, c := range []struct {
		page []uint32
		want Violation
	}{
		{[]uint32{2, 1, 0}, ""}, {[]uint32{2, 1}, UnlistedOrder}, {[]uint32{0, 1, 2}, UnlistedOrder}, {nil, UnlistedOrder},
		{[]uint32{2, 2, 1, 0}, NeverWritten}, {[]uint32{2, 1, 0, 0}, NeverWritten}, {[]uint32{3, 2, 1, 0}, NeverWritten}, {[]uint32{9, 2, 1, 0}, NeverWritten},
	} {
		if got := account.End(&Operation{Kind: driver.ReadPage, Page: c.page}, &driver.Reply{}, 0, shape); got != c.want {
			t.Errorf("page %v: got %q, want %q", c.page, got, c.want)
		}
	}
}

func TestEveryByteOfAPayloadIsChecked(t *testing.T) {
	for size := 16; size <= testShape.ItemBytes+16; size++ {
		payload := appendPayload(nil, size, 1, 2, 3)
		if serial, ok := readPayload(payload, size, 1, 2); !ok || serial != 3 {
			t.Fatalf("read back %d, %v", serial, ok)
		}
		for bit := range 8 * size {
			damaged := slices.Clone(payload)
			damaged[bit/8] ^= 1 << (bit % 8)
			if _, ok := readPayload(damaged, size, 1, 2); ok {
				t.Errorf("missed a flip of bit %d in %d bytes", bit, size)
			}
		}
	}
}
