package sim

import (
	"fmt"
	"testing"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/lab/market"
)

// A storekeeper changes, reads and moves a stock from any process.
type storekeeper struct {
	station
	market.Stock
}

func (k *storekeeper) work() {
	if k.stopped {
		return
	}
	k.after(k.between(0, 100*millisecond), k.work)
	kind, start := pick(k.random, call.Write, call.Read, call.BoundedRead, call.StrongRead), k.firstDate()+k.now
	r := k.request(kind, k.Read()...)
	if kind == call.Write {
		r = k.request(kind, k.Change(k.random, k.nextStream(), start)...)
	}
	if k.chance(0.02) {
		k.move(&r)
	}
	k.call(k.anyProcess(), r, func(result *call.Result) {
		reply, _, _ := resp.ParseReply(result.Reply)
		switch {
		case result.Outcome != call.Answered || r.Kind == call.Move:
		case kind == call.Write:
			k.expect(!reply.IsError() || reply.Code() == "ABORTED" || reply.Code() == engine.FullCode, "a change of the stock gives %s", reply)
		default:
			err := k.Check(reply, kind == call.StrongRead, start, k.firstDate()+k.now)
			k.expect(err == nil, "%v", err)
		}
	})
}

func TestFieldsExpireOnTimeThroughFaultsMovesAndSplits(t *testing.T) {
	t.Parallel()
	eachTroubledSeed(t, 8, func(w *world, seed uint64, troubles func()) {
		var keepers []*storekeeper
		for _, name := range []string{fmt.Sprint("stock", seed), w.sweptFirst(w.anyRegion())} {
			k := &storekeeper{station{world: w, channel: name}, market.Stock{Partition: name}}
			k.work()
			keepers = append(keepers, k)
		}
		troubles()
		w.run(3 * second)
		for _, k := range keepers {
			k.stopped = true
			w.expect(k.Held > 0 && k.Lapsed > 0, "reads found %d reservations, and %d gone", k.Held, k.Lapsed)
		}
	})
}
