package cluster

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"
)

// A read takes one of several paths, by its command and by what its key holds. Whichever they
// take, a connection's reads see its earlier writes, and never less than its earlier reads saw.
func TestPipelinedReadsKeepTheirOrder(t *testing.T) {
	w := start(t)
	key := newKey(usWest)
	small, large, own, far := key+"small", key+"large", key+"own", newKey(usWest)
	leader := w.clients[w.leaderOf(usWest, key)]
	w.must(leader.Do(w.Context(), "HSET", large, "n", 0, "padding", strings.Repeat("x", 8<<10)).Err())
	w.must(leader.MSet(w.Context(), key, 0, own, 0).Err())
	w.must(leader.HSet(w.Context(), small, "n", 0).Err())

	var done atomic.Bool
	var writers sync.WaitGroup
	defer writers.Wait()
	defer done.Store(true)
	for range 16 {
		writers.Go(func() {
			for !done.Load() { // all three counters are always equal
				leader.Do(w.Context(), "HS.DO", key, "RUN", 2, "INCR", key, 4, "HINCRBY", small, "n", 1, 4, "HINCRBY", large, "n", 1)
			}
		})
	}

	reads := [][]any{
		{"GET", key}, {"GET", key}, {"HGET", small, "n"}, {"HGET", large, "n"},
		{"MGET", own, key}, {"MGET", far, key}, {"HS.DO", key, "RUN", 2, "GET", key},
	}
	conn, random := leader.Conn(), rand.New(rand.NewPCG(1, 2))
	defer conn.Close() //nolint:errcheck // the test is over
	for seen, written := 0, 0; seen < 1000; {
		pipeline := conn.Pipeline()
		for range 500 {
			pipeline.Do(w.Context(), reads[random.IntN(len(reads))]...)
		}
		if random.IntN(50) == 0 {
			pipeline.Do(w.Context(), "INCR", own)
		}
		pipeline.Do(w.Context(), "GET", own)
		replies, _ := pipeline.Exec(w.Context())
		for _, reply := range replies[:500] {
			if n, answered := lastNumber(w, reply); answered && n < seen {
				w.Fatalf("%v after a read of %d", reply, seen)
			} else {
				seen = max(seen, n)
			}
		}
		if before := replies[len(replies)-2]; before.Name() == "incr" && before.Err() == nil {
			written = int(before.(*redis.Cmd).Val().(int64))
		}
		if n, answered := lastNumber(w, replies[len(replies)-1]); answered && n < written {
			w.Fatalf("read %d after %d writes", n, written)
		}
	}
}

func lastNumber(w world, reply redis.Cmder) (n int, answered bool) {
	value, err := reply.(*redis.Cmd).Result()
	if hasCode(err, "TRYAGAIN") {
		return 0, false
	}
	w.must(err)
	for list, nested := value.([]any); nested; list, nested = value.([]any) {
		value = list[len(list)-1]
	}
	n, err = strconv.Atoi(value.(string))
	w.must(err)
	return n, true
}
