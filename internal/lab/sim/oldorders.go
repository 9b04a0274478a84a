package sim

import (
	"fmt"
	"slices"
	"strings"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/lab/history"
)

// An order is long enough to be history. Its stub is a short, hot key that is written with it,
// so a read of both shows whether a list, a file or a read set has served an old one.
const (
	partitionOrders = 12
	ordersInRead    = 3
	stubsInOrder    = 16
)

// orderOf makes one order in four twice as long. That takes it out of history, as a run seldom
// changes one often enough to.
func orderOf(stub string) string {
	if strings.LastIndexAny(stub, "159d") == len(stub)-1 {
		stub += stub
	}
	return strings.Repeat(stub, stubsInOrder)
}

// shop adds a request's commands on orders, if it has any.
func (r *request) shop(run func(words ...string)) {
	keys := func(n int) (stub, order string) {
		name := fmt.Sprintf("%d{%s}", n%partitionOrders, r.Partition)
		return "s" + name, "o" + name
	}
	switch {
	case r.order == 0:
	case r.Kind == history.Write:
		stub, order := keys(r.order)
		if r.ID%4 == 0 { // or else an old one is changed
			run("DEL", order)
		}
		value := fmt.Sprintf("%016x", uint64(r.ID))
		run("MSET", stub, value, order, orderOf(value))
	case r.Kind == history.Read:
		words := []string{"MGET"}
		for i := range ordersInRead {
			stub, order := keys(r.order + i)
			words = append(words, stub, order)
		}
		run(words...)
	}
}

// ordersAgree checks the last part of a read's reply.
func (r *request) ordersAgree(values resp.Value) bool {
	if r.order == 0 || r.Kind != history.Read {
		return true
	}
	for pair := range slices.Chunk(slices.Collect(values.Elements()), 2) {
		if len(pair) < 2 || string(pair[1].Bytes) != orderOf(string(pair[0].Bytes)) {
			return false
		}
	}
	return values.Len == 2*ordersInRead
}
