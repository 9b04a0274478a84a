package bench

import (
	"bytes"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/homestead-db/homestead/internal/lab/bench/driver"
	"github.com/homestead-db/homestead/internal/lab/bench/ledger"
	"github.com/homestead-db/homestead/internal/lab/bench/results"
	"github.com/homestead-db/homestead/internal/lab/workload"
)

// An openOrder awaits its next change of status. Each worker's wait in one queue,
// which begins with every user's latest order, and so keeps about its length.
type openOrder struct {
	account *account
	number  uint32
}

func shapeOf(w *workload.Workload, orders int) ledger.Shape {
	shape := ledger.Shape{ItemBytes: w.CartItemBytes, OrderBytes: w.OrderBytes, JSONOrders: w.OrderFormat == workload.JSON, LastLoaded: uint32(orders - 1)}
	if w.WriteMix.OrderStatus > 0 {
		shape.FinalStage = ledger.Shipped
	}
	return shape
}

func (r *run) shape(u *user) ledger.Shape {
	if u.kind == hotUser {
		return r.hotShape
	}
	return r.usualShape
}

// indexed reports whether each user has an index of orders.
func (r *run) indexed() bool { return r.Workload.ReadMix.OrderPage > 0 }

// readKinds returns the reads that together show all that a checkout changes.
func (r *run) readKinds() []driver.Kind {
	if r.indexed() {
		return []driver.Kind{driver.ReadCart, driver.ReadBalance, driver.ReadOrder, driver.ReadPage}
	}
	return []driver.Kind{driver.ReadCart, driver.ReadBalance, driver.ReadOrder}
}

func (w *worker) queueLoadedOrders() {
	if w.usualShape.FinalStage == ledger.Placed {
		return
	}
	for _, i := range w.random.Perm(len(w.crowd.users)) {
		u := &w.crowd.users[i]
		w.openOrders.Push(openOrder{w.accountOf(u), w.shape(u).LastLoaded})
	}
}

// nextOpenOrder returns the order that has waited longest. A traveller's waits for
// their return, as it would otherwise draw their home back.
func (w *worker) nextOpenOrder() (_ openOrder, found bool) {
	for range min(w.openOrders.Len(), patientDraws) {
		order := w.openOrders.Pop()
		if !order.account.onTrip {
			return order, true
		}
		w.openOrders.Push(order)
	}
	return openOrder{}, false
}

// changeStatus makes the shop's own write to an order, which is part of no visit.
func (w *worker) changeStatus(order openOrder, scheduled time.Duration) {
	a := order.account
	if w.drops(scheduled, results.HomeWrite, a.home) {
		w.openOrders.Push(order)
		return
	}
	op := w.newOperation(forVisit, driver.SetStatus, a, a.home, scheduled)
	op.class, op.note.Order, op.Session = results.HomeWrite, order.number, w.Tokens
	w.launch(op)
}

// continueOrder queues an order that a confirmed write has left open.
func (w *worker) continueOrder(op *operation) {
	if op.note.WritesOrder() && op.note.Stage < w.usualShape.FinalStage {
		w.openOrders.Push(openOrder{op.account, op.note.Order})
	}
}

// notePage takes down the orders that an index has listed.
func (w *worker) notePage(op *operation, names [][]byte) {
	for _, name := range names {
		op.note.Page = append(op.note.Page, w.orderNumber(name, &op.account.user))
	}
}

// fetchPage turns a read of the index into one of the orders that it listed. The
// two count as one operation.
func (w *worker) fetchPage(op *operation, at time.Duration) {
	op.Kind, op.note.Kind = driver.ReadOrders, driver.ReadOrders
	op.due, op.attempts = at, 0
	op.Names = slices.Grow(op.Names, len(op.note.Page))[:len(op.note.Page)]
	for i, number := range op.note.Page {
		op.Names[i] = w.appendOrderName(op.Names[i][:0], number, &op.account.user)
	}
	w.pages.Push(op)
}

func (w *worker) appendOrderName(b []byte, number uint32, u *user) []byte {
	if number <= w.shape(u).LastLoaded { // each run's preload overwrites the last one's
		return strconv.AppendUint(b, uint64(number), 10)
	}
	return w.appendUnique(b, number)
}

// orderNumber undoes appendOrderName. A name that it never made gets the number of no order.
func (w *worker) orderNumber(name []byte, u *user) uint32 {
	base := 10
	digits, placed := bytes.CutPrefix(name, []byte(w.prefix))
	if placed {
		base = 36
	}
	number, _ := strconv.ParseUint(string(digits), base, 32)
	var space [32]byte
	if !bytes.Equal(name, w.appendOrderName(space[:0], uint32(number), u)) {
		return math.MaxUint32
	}
	return uint32(number)
}
