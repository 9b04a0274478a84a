package cluster

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/client"
)

var (
	rateFlag  = flag.Int("rate", 5000, "writes a second in BenchmarkEvents")
	valueFlag = flag.Int("value-bytes", 100, "the size of its values")
)

const eventUsers, eventTick, eventSpan = 25_000, 20 * time.Millisecond, 8 * time.Second

// waits gathers durations from any goroutine.
type waits struct {
	sync.Mutex
	all []time.Duration
}

func (s *waits) add(d time.Duration) {
	s.Lock()
	defer s.Unlock()
	s.all = append(s.all, d)
}

func (s *waits) String() string {
	if slices.Sort(s.all); len(s.all) == 0 {
		return "none"
	}
	return fmt.Sprintf("p50 %.1f, p99 %.1f ms of %d", 1e3*s.all[len(s.all)/2].Seconds(), 1e3*s.all[len(s.all)*99/100].Seconds(), len(s.all))
}

// processes returns those of the nodes that run.
func (w world) processes() (all []procfs.Proc) {
	for _, n := range w.cluster.Nodes {
		if process, err := procfs.NewProc(w.process(n.Name).PID); err == nil {
			all = append(all, process)
		}
	}
	return all
}

func (w world) nodesSeconds() (total float64) {
	for _, process := range w.processes() {
		stat, err := process.Stat()
		w.must(err)
		total += stat.CPUTime()
	}
	return total
}

// flood sends each node a numbered pipeline of its own region's users at every tick, and says when each was confirmed.
func (w world) flood(label string, rate int, command func(user string, pipeline int) []any) (confirmed []time.Time) {
	var running sync.WaitGroup
	var took waits
	var failed atomic.Int64
	byRegion := map[string]*waits{}
	for _, region := range w.cluster.Regions {
		byRegion[region] = new(waits)
	}
	nodes, began, spent := w.cluster.Nodes, time.Now(), w.nodesSeconds()
	confirmed = make([]time.Time, int(eventSpan/eventTick)*len(nodes))
	for i := range confirmed {
		time.Sleep(time.Until(began.Add(eventTick * time.Duration(i) / time.Duration(len(nodes)))))
		running.Go(func() {
			n, sent := nodes[i%len(nodes)], time.Now()
			upTo := func(i int) int { return i * rate * int(eventSpan.Seconds()) / len(confirmed) }
			if _, err := w.clients[n.Name].Pipelined(w.Context(), func(p redis.Pipeliner) error {
				for range upTo(i+1) - upTo(i) {
					p.Do(w.Context(), command(fmt.Sprintf("{%s/%d}", n.Region, rand.N(eventUsers)), i)...)
				}
				return nil
			}); err != nil {
				failed.Add(1)
			}
			confirmed[i] = time.Now()
			took.add(time.Since(sent))
			byRegion[n.Region].add(time.Since(sent))
		})
	}
	running.Wait()
	fmt.Printf("%s, %d a second: %.2f cores; pipelines %v, %d failed\n", label, rate, (w.nodesSeconds()-spent)/time.Since(began).Seconds(), &took, failed.Load())
	for _, region := range w.cluster.Regions {
		fmt.Printf("    in %s: %v\n", region, byRegion[region])
	}
	return confirmed
}

// BenchmarkEvents prints what a feed and sends cost the nodes, and how long they take. Run it with -benchtime 1x.
func BenchmarkEvents(b *testing.B) {
	w := start(b)
	set := func(user string, pipeline int) []any {
		value := fmt.Appendf(nil, "%08d", pipeline)
		for len(value) < *valueFlag {
			value = binary.LittleEndian.AppendUint64(value, rand.Uint64())
		}
		return []any{"SET", "cart:" + user, value}
	}
	w.flood("warming up", *rateFlag, set)
	w.flood("plain writes", *rateFlag, set)

	w.surely(usWest, "HS.FEED", "CREATE", "carts", "MATCH", "cart:*")
	ctx, stop := context.WithCancel(b.Context())
	var consuming sync.WaitGroup
	var mu sync.Mutex
	arrivals := map[int][]time.Time{}
	for region := range w.cluster.Regions {
		consuming.Go(func() {
			who := client.Consumer{Feed: "carts", Group: "g", Part: region, Parts: len(w.cluster.Regions), OnGap: func(context.Context, error) error { return nil }}
			_ = w.goClient(region, false).Consume(ctx, who, func(_ context.Context, changes []client.Change) error {
				now := time.Now()
				mu.Lock()
				defer mu.Unlock()
				for _, change := range changes {
					pipeline, _ := strconv.Atoi(change.Value[:8])
					arrivals[pipeline] = append(arrivals[pipeline], now)
				}
				return nil
			})
		})
	}
	time.Sleep(2 * time.Second) // for the streams to move to their readers
	confirmed := w.flood("with a feed", *rateFlag, set)
	time.Sleep(2 * time.Second)
	stop()
	consuming.Wait()
	var delivery waits
	for pipeline, times := range arrivals {
		for _, at := range times {
			delivery.add(at.Sub(confirmed[pipeline]))
		}
	}
	fmt.Printf("  from confirmation to a consumer: %v\n", &delivery)
	w.surely(usWest, "HS.FEED", "DROP", "carts")

	seller := func() string {
		return fmt.Sprintf("{%s/seller%d}", w.cluster.Regions[rand.N(4)], rand.N(1+rand.N(5)/4*1000))
	}
	w.flood("debits", *rateFlag/5, func(user string, _ int) []any { return []any{"HS.DO", user, "RUN", 2, "DECR", user} })
	var arrival waits
	for region := range w.cluster.Regions {
		for i := range 8 {
			consuming.Go(func() { w.timeSends(w.cluster.Regions[region], w.cluster.Regions[i%4], &arrival) })
		}
	}
	w.flood("debits with sends", *rateFlag/5, func(user string, _ int) []any {
		return []any{"HS.DO", user, "RUN", 2, "DECR", user, 3, "HS.SEND", "INCR", seller()}
	})
	consuming.Wait()
	fmt.Printf("  from confirmation to a read at the receiver: %v\n", &arrival)
}

// timeSends sends to a busy seller, and watches for each send in the seller's region.
func (w world) timeSends(from, to string, arrival *waits) {
	for began := time.Now(); time.Since(began) < eventSpan; {
		key := fmt.Sprintf("{%s/seller0}%d", to, rand.Uint64())
		if w.do(from, "HS.DO", newKey(from), "RUN", 3, "HS.SEND", "INCR", key).Err() != nil {
			continue
		}
		confirmed := time.Now()
		for w.do(to, "GET", key).Err() != nil {
			time.Sleep(20 * time.Millisecond)
		}
		arrival.add(time.Since(confirmed))
	}
}
