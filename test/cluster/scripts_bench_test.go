package cluster

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/lab/dev"
)

// BenchmarkRunaways prints what other users wait while six connections send an endless script again and again. Run it with -benchtime 1x.
func BenchmarkRunaways(b *testing.B) {
	w := startWith(b, dev.Options{MemoryBytes: 256 << 20})
	for _, script := range [][2]string{
		{"none", ""},
		{"loop", "while true do end"},
		{"recursion", "local function f(n) if n > 0 then f(n-1) f(n-1) end end f(99)"},
		{"tables", "local t = {} for i = 1, 1/0 do t[i] = {i} end"},
		{"string", "local s = 'x' while true do s = s..s..s..s end"},
		{"none", ""},
	} {
		w.timeNeighbours(script[0], script[1])
	}
}

func (w world) timeNeighbours(label, script string) {
	const runaways, neighbours, span = 6, 96, 8 * time.Second
	ctx, stop := context.WithTimeout(w.Context(), span)
	defer stop()
	var running sync.WaitGroup
	var reads, writes waits
	var stopped, failed atomic.Int64
	nodes := w.cluster.NodesOf(usWest)
	for i := range runaways + neighbours {
		at, key := nodes[i%len(nodes)].Name, fmt.Sprintf("{us-west/runaway%d}", i)
		timed := func(took *waits, args ...any) {
			began := time.Now()
			if w.do(at, args...).Err() != nil {
				failed.Add(1)
			}
			took.add(time.Since(began))
		}
		running.Go(func() {
			for i < runaways && script != "" && ctx.Err() == nil {
				if err := w.do(at, "EVAL", "redis.call('SET', KEYS[1], 1) "+script, 1, key).Err(); strings.Contains(fmt.Sprint(err), "exceeds the limit") {
					stopped.Add(1)
				}
				if w.do(at, "EXISTS", key).Val() == int64(1) {
					w.Errorf("a script that was stopped has written %s", key)
				}
			}
			for i >= runaways && ctx.Err() == nil {
				time.Sleep(rand.N(40 * time.Millisecond))
				key = fmt.Sprintf("{us-west/%d}", rand.N(5000))
				timed(&reads, "STRLEN", key)
				timed(&writes, "INCR", key)
			}
		})
	}
	running.Wait()
	var peak uint64
	for _, process := range w.processes() {
		status, err := process.NewStatus()
		w.must(err)
		peak = max(peak, status.VmHWM)
	}
	fmt.Printf("%s: %d stopped; reads %v; writes %v; %d failed; peak %d MiB\n", label, stopped.Load(), &reads, &writes, failed.Load(), peak>>20)
}
