package cluster

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/client"
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
	"github.com/homestead-db/homestead/internal/lab/market"
	"github.com/homestead-db/homestead/internal/lab/workload"
	"github.com/homestead-db/homestead/internal/storage/bucket/buckettest"
)

var splitUsersFlag = flag.Int("split-users", 200, "store so many, of 5 KB each, in TestShardsDoubleUnderLoad")

// stock stores users with values of every kind that the store tells apart.
func (w world) stock(users int) (tags []string) {
	for i := range users {
		tags = append(tags, fmt.Sprintf("{%s/stocked%d}", w.cluster.Regions[i%len(w.cluster.Regions)], i))
	}
	w.inParallel(slices.Collect(slices.Chunk(tags, 100)), func(some []string) {
		w.eventually("the users to be stored", func() error {
			_, err := w.at(usEast).Pipelined(w.Context(), func(p redis.Pipeliner) error {
				for _, tag := range some {
					fields, history := []any{"HSET", tag + "hash"}, make([]byte, 3000)
					for i := range 150 {
						fields = append(fields, i, i)
					}
					_, _ = rand.NewChaCha8([32]byte([]byte(fmt.Sprintf("%32s", tag)))).Read(history)
					p.Do(w.Context(), append([]any{
						"HS.DO", tag, "ONCE", "stock", "RUN", 2, "INCR", tag, 3, "SET", tag + "order", history, 5, "SET", tag + "cart", 1, "EX", 9999, len(fields),
					}, fields...)...)
				}
				return nil
			})
			return err
		})
	})
	return tags
}

// probe writes to a key until ctx ends, and returns the longest that none was confirmed.
func (w world) probe(ctx context.Context, c *client.Client, key string) (longest time.Duration) {
	session := c.Session("")
	for last := time.Now(); ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		brief, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
		if _, err := session.Write(brief, key, client.Command{"INCR", key}); err == nil {
			longest, last = max(longest, time.Since(last)), time.Now()
		}
		cancel()
	}
	return longest
}

func TestShardsDoubleUnderLoad(t *testing.T) {
	takeRoom(t)
	url, source := buckettest.Folder(t), devtest.Start(t, dev.Options{Shards: 3})
	w := open(t, source.ManifestPath())
	w.addToConfigs(fmt.Sprintf("[backup]\nto = %q\n", url))
	tags, m := w.stock(*splitUsersFlag), market.New("shop", w.cluster.Regions, 40, 8)
	trade := w.openMarket(m)
	var tokens []any
	for _, tag := range tags[:8] {
		tokens = append(tokens, w.tokenOf(tag+"seen"))
	}
	w.awaitBackup(usWest)
	before := time.Now()

	split := []string{"shards", "split", "--addr", w.addrIn(euWest), "--to"}
	w.expectTool(false, "give --to 6", append(split, "12")...)
	var calm atomic.Bool
	trade.begin(4, func(uint64) bool { return !calm.Load() })
	w.underLoad(func() {
		w.expectTool(true, "The order is stored", append(split, "6", "--no-wait")...)
		ctx, stop := context.WithCancel(t.Context())
		var probing sync.WaitGroup
		defer probing.Wait()
		defer stop()
		began := time.Now()
		for i := range 8 {
			key := fmt.Sprintf("{%s/probe%d}", w.cluster.Regions[i%4], i)
			probing.Go(func() { t.Logf("%s went %v without a write", key, w.probe(ctx, trade.clients[i%4], key)) })
		}
		w.expectTool(true, "The cluster has 6 shards.", append(split, "6")...)
		t.Logf("the split took %v from the order", time.Since(began))
		calm.Store(true)
		trade.end()
	})

	shape, moved := topology.Cluster{Shards: 3}, 0
	for i, tag := range tags[:8] {
		region := w.cluster.Regions[(i+1)%4]
		if seen := fmt.Sprint(w.surely(region, "HS.DO", tag, "SESSION", tokens[i], "RUN", 2, "GET", tag+"seen", 2, "HLEN", tag+"hash").([]any)[1]); seen != "[1 150]" {
			t.Errorf("with its token from before, %s has %s", tag, seen)
		}
		if w.tokenOf(tag + "seen"); w.strongly(region, tag, []any{"GET", tag + "seen"}) != "[1]" {
			t.Errorf("a ONCE id of %s ran again", tag)
		}
		if shape.MapAfter(1, func(topology.Shard) bool { return true }).ShardOf(partition.Slot(partition.Of([]byte(tag)))) >= 3 {
			moved++
		}
		w.surely(region, "HS.ERASE", tag)
	}
	if moved == 0 {
		t.Fatal("none of those users has moved")
	}
	expectStock := func(w world) {
		time.Sleep(2 * time.Second) // the staleness bound
		w.eventually("every key to be found once, and counted", func() error {
			all, stocked, scan := 0, 0, w.at(usWest).Scan(t.Context(), 0, "", 1000).Iterator()
			for key := range scan.Vals(t.Context()) {
				all, stocked = all+1, stocked+strings.Count(key, "stocked")
			}
			size, err := w.at(usWest).DBSize(t.Context()).Result()
			if err = cmp.Or(err, scan.Err()); err == nil && (stocked != 4*(len(tags)-8) || size != int64(all)) {
				err = fmt.Errorf("SCAN has %d keys, %d of them stocked, and DBSIZE is %d", all, stocked, size)
			}
			return err
		})
	}
	expectStock(w)
	w.awaitBackup(usWest)
	w.fault("kill", w.cluster.Regions...)
	w.must(source.Stop())

	w.expectTool(true, "The backup is sound", "backup", "verify", "--from", url)
	if listing, _ := w.tool("backup", "list", "--from", url); strings.Count(listing, "Z to ") != 1 {
		t.Errorf("the backup has a gap:\n%s", listing)
	}
	for _, at := range []string{"latest", before.Format(time.RFC3339Nano)} {
		pair := &workload.Workload{Regions: []string{usWest, "asia"}, RTTMillis: [][]float64{{0, 10}, {10, 0}}}
		w := open(t, devtest.Start(t, dev.Options{Shards: 2, Workload: pair}).ManifestPath())
		w.expectTool(true, "", "restore", "--from", url, "--addr", w.addrIn(usWest), "--at", at, "--other-cluster")
		w.awaitBooks(m, (*market.Books).CheckSends)
		expectStock(w) // without those who were erased in their new shards
		w.fault("kill", w.cluster.Regions...)
		m.Confirmed = nil
	}
}

// keysIn returns one in each of some shards.
func keysIn(shape topology.ShardMap, home string) []string {
	keys := make([]string, len(shape.Shards()))
	for i := 0; slices.Contains(keys, ""); i++ {
		name := fmt.Sprint(home, "/in", i)
		keys[shape.ShardOf(partition.Slot([]byte(name)))] = "{" + name + "}"
	}
	return keys
}

// makeRoom has the nodes start again, as a split would.
func (w world) makeRoom(shards int) {
	for _, n := range w.cluster.Nodes {
		w.eventually(n.Name+" to have room", func() error {
			if reply, _ := w.do(n.Name, "HS.ADMIN", "SHARDS").Text(); !strings.Contains(reply, fmt.Sprint(`"room":`, shards)) {
				return fmt.Errorf("%s (%w)", reply, w.do(n.Name, "HS.ADMIN", "MAKE-ROOM", shards).Err())
			}
			return nil
		})
	}
	w.awaitReady()
}

// All of it begins on one shard, whose followers have their history in a bucket, and ends on four.
func TestWhatClientsHaveUnderWayOutlivesTwoSplits(t *testing.T) {
	takeRoom(t)
	w, ctx := startWithInvoices(t, buckettest.Folder(t)), t.Context()
	tags := keysIn((&topology.Cluster{Shards: 1}).MapAfter(2, func(topology.Shard) bool { return true }), usWest)
	w.awaitRoles(usWest)
	const largeBytes = 3 << 20 // which is more than a step of the copy
	large := make([]byte, largeBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(large)
	for _, tag := range tags {
		w.surely(usWest, "SET", tag+"large", large)
		w.surely(usWest, "SET", tag+"kept", 1)
	}
	for _, count := range []any{0, -1, 3, 4, 1 << 16, "two"} {
		if err := w.do(usWest, "HS.ADMIN", "SPLIT", count).Err(); !strings.Contains(fmt.Sprint(err), "can only be doubled") {
			t.Errorf("an order for %v shards gives %v", count, err)
		}
	}
	gateway, err := w.cluster.StartGateway(ctx, usEast, devtest.Binary(t))
	w.must(err)
	defer func() { w.must(gateway.Stop()) }()
	mapped := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{w.addrIn(usEast)}})
	defer func() { _ = mapped.Close() }()
	scanned, cursor := map[string]int{}, uint64(0)
	scanOn := func() {
		w.eventually("a step of SCAN", func() error {
			keys, next, err := w.at(usWest).Scan(ctx, cursor, "*invoice", 50).Result()
			for _, key := range keys {
				scanned[key]++
			}
			if err == nil {
				cursor = next
			}
			return err
		})
	}
	for scanOn(); len(scanned) < 400; {
		scanOn()
	}
	w.eventually("the cluster client's first map", func() error { return mapped.Get(ctx, tags[3]+"kept").Err() })
	split := []string{"shards", "split", "--addr", w.addrIn(usEast), "--to"}
	w.expectTool(true, "The cluster has 2 shards.", append(split, "2")...)

	// Connections do not outlast the restarts, so the rest begins between those and the order.
	w.makeRoom(4)
	var blocked sync.WaitGroup
	watching := map[string]*redis.Conn{}
	for _, tag := range tags {
		blocked.Go(func() {
			got, err := w.at(usEast).BLPop(ctx, 0, tag+"queue").Result()
			for hasCode(err, "TRYAGAIN") {
				t.Log("a blocked client got", err)
				got, err = w.at(usEast).BLPop(ctx, 0, tag+"queue").Result()
			}
			if ctx.Err() == nil && !hasCode(err, "UNKNOWN") && !slices.Equal(got, []string{tag + "queue", "job"}) {
				t.Errorf("a blocked client got %q and %v", got, err)
			}
		})
		for _, key := range []string{tag + "kept", tag + "fleeting"} {
			watching[key] = w.at(usWest).Conn()
			w.eventually("WATCH", func() error {
				return errors.Join(watching[key].Do(ctx, "UNWATCH").Err(), watching[key].Do(ctx, "WATCH", key).Err())
			})
		}
		w.surely(usWest, "SET", tag+"fleeting", 1)
		w.surely(usWest, "DEL", tag+"fleeting")
	}
	w.surely(usWest, "HS.ADMIN", "SPLIT", 4)
	w.surely(usWest, "HS.FEED", "CREATE", "all", "MATCH", "*invoice", "STREAMS", 3, "SNAPSHOT")
	w.expectTool(true, "The cluster has 4 shards.", append(split, "4")...)

	for key, c := range watching {
		w.must(errors.Join(c.Do(ctx, "MULTI").Err(), c.Do(ctx, "SET", key, 1).Err()))
		err := c.Do(ctx, "EXEC").Err()
		if changed := strings.HasSuffix(key, "fleeting"); changed && err == nil || !changed && errors.Is(err, redis.Nil) {
			t.Errorf("the transaction that watched %s gives %v", key, err)
		}
	}
	for _, tag := range tags {
		w.surely(usWest, "RPUSH", tag+"queue", "job")
		if got := w.surely(usWest, "EVAL", "return redis.call('STRLEN', KEYS[1])", 1, tag+"large"); got != int64(largeBytes) {
			t.Errorf("a script finds %v bytes in %s", got, tag)
		}
		for _, c := range []redis.Cmdable{mapped, w.connect(gateway.Addr)} {
			w.eventually("a cluster client, or a gateway, to find "+tag, func() error { return c.Get(ctx, tag+"kept").Err() })
		}
		w.expectTool(true, "Exported 1 key", "export", "--addr", w.addrIn(usEast), "--match", tag+"kept")
	}
	blocked.Wait()
	for cursor != 0 {
		scanOn()
	}
	if counts := slices.Collect(maps.Values(scanned)); len(counts) != 1200 || slices.Max(counts) != 1 {
		t.Errorf("SCAN found %d keys, and one %d times", len(counts), slices.Max(counts))
	}
	fed, after := map[any]bool{}, []string{"-", "-", "-"}
	w.eventually("the feed's snapshot", func() error {
		for i := range after {
			for _, m := range w.at(usWest).XRangeN(ctx, fmt.Sprintf("feed:{all:%d}", i), after[i], "+", 50).Val() {
				fed[m.Values["key"]], after[i] = true, "("+m.ID
			}
		}
		if len(fed) != len(scanned) {
			return fmt.Errorf("it has %d keys", len(fed))
		}
		return nil
	})
	leader := w.leaderOf(usEast, tags[3])
	w.fault("kill", leader)
	w.expectInvoices(w.followersOf(usEast, leader)[0], usWest, usEast)
	w.fault("start", leader)
	added := w.spawn(usWest, 1)[0]
	w.nodes(usWest, "add", added)
	w.restoreFolders(w.backUpFolders())
	w.fault("start", w.cluster.Regions...)
	w.awaitReady()
	w.expectInvoices(added, usWest, usEast)
}

func TestASplitIsRefusedDuringAWholeRestore(t *testing.T) {
	w := startWith(t, dev.Options{Shards: 1, Workload: twoNearRegions()})
	w.surely(usWest, "HS.FENCE", "ON", 0)
	w.expectTool(false, "is being restored", "shards", "split", "--addr", w.addrIn(usWest))
}

// A new shard cannot start while a region is away, and has no users meanwhile.
func TestASplitThatIsHeldUpStopsNoExportOrBackup(t *testing.T) {
	takeRoom(t)
	url, w := buckettest.Folder(t), open(t, devtest.Start(t, dev.Options{Shards: 2}).ManifestPath())
	tags, addr := w.stock(40), w.addr(usWest)
	w.expectTool(true, "The order is stored", "shards", "split", "--addr", addr, "--no-wait")
	w.fault("kill", euNorth)

	exported, err := w.tool("export", "--addr", addr)
	if keys := strings.Count(exported, "stocked"); err != nil || keys < 4*len(tags) {
		t.Errorf("the export has %d keys, and ends with %s", keys, exported[max(len(exported)-500, 0):])
	}
	w.expectTool(true, "has every write", "backup", "create", "--no-encrypt", "--to", url, "--addr", addr)
	if restorable, _ := w.tool("export", "--from", url); strings.Count(restorable, "stocked") < 4*len(tags) {
		t.Errorf("the backup lacks keys: %s", restorable[max(len(restorable)-500, 0):])
	}
	w.expectTool(true, "waiting", "shards", "--addr", addr)
}

// A streamer adds to some counters in turn. It never waits for a reply, so no stop can tell where its pipeline ends.
type streamer struct {
	stopped           atomic.Bool
	applied, possibly [64]int64
}

func (s *streamer) key(request int) string {
	return fmt.Sprintf("{streamed%d}", request%len(s.applied))
}

func (s *streamer) send(c net.Conn) {
	for request, err := 0, error(nil); err == nil && !s.stopped.Load(); request++ {
		_, err = fmt.Fprintf(c, "INCR %s\r\n", s.key(request))
		time.Sleep(time.Millisecond)
	}
}

// tally reads until the connection is closed. A request that has no reply by then must not have run.
func (s *streamer) tally(c net.Conn) error {
	for request, replies := 0, bufio.NewScanner(c); replies.Scan(); request++ {
		switch counter, reply := request%len(s.applied), replies.Text(); {
		case strings.HasPrefix(reply, ":"):
			s.applied[counter]++
		case strings.HasPrefix(reply, "-UNKNOWN"):
			s.possibly[counter]++
		case !strings.HasPrefix(reply, "-TRYAGAIN"):
			return fmt.Errorf("request %d got %q", request, reply)
		}
	}
	return nil
}

// A gateway starts again only for its third split. Its old clients may take two minutes to go, and must not keep new ones out.
// They are refused the new shards' keys meanwhile, but are not cut off amid a pipeline.
func TestAGatewayServesThroughSplits(t *testing.T) {
	takeRoom(t)
	w := open(t, devtest.Start(t, dev.Options{Shards: 2, Workload: &workload.Workload{Regions: []string{usWest, usEast}, RTTMillis: [][]float64{{0, 10}, {10, 0}}}}).ManifestPath())
	gateway, err := w.cluster.StartGateway(t.Context(), usEast, devtest.Binary(t))
	w.must(err)
	defer func() { w.must(gateway.Stop()) }()
	dial := func() net.Conn {
		c, err := net.Dial("tcp", gateway.Addr)
		w.must(err)
		return c
	}
	loader, kept := dial(), dial()
	defer func() { _, _ = loader.Close(), kept.Close() }()
	stream, tallied := new(streamer), make(chan error, 1)
	go stream.send(loader)
	go func() { tallied <- stream.tally(loader) }()

	replies := bufio.NewReader(kept)
	for _, to := range []string{"4", "8"} {
		w.expectTool(true, "The cluster has "+to+" shards.", "shards", "split", "--addr", w.addr(usWest), "--to", to)
		w.must(dial().Close())
		for user := range 64 {
			_, _ = fmt.Fprintf(kept, "SET {%d} %s\r\n", user, to)
			if reply, err := replies.ReadString('\n'); reply != "+OK\r\n" {
				t.Fatalf("with %s shards, a connection from before gets %q (%v)", to, reply, err)
			}
		}
	}

	w.expectTool(true, "The cluster has 16 shards.", "shards", "split", "--addr", w.addr(usWest), "--to", "16")
	later := w.connect(gateway.Addr)
	w.eventually("the gateway to take new clients", func() error {
		var errs []error
		for user := range 64 {
			errs = append(errs, later.Set(t.Context(), fmt.Sprintf("{%d}", user), 16, 0).Err())
		}
		return errors.Join(errs...)
	})

	stream.stopped.Store(true)
	select {
	case err := <-tallied:
		w.must(err)
	case <-time.After(patience):
		t.Fatal("the gateway has kept a connection from before, which cannot reach the new shards")
	}
	for counter, applied := range stream.applied {
		key, count := stream.key(counter), int64(0)
		w.eventually("a counter", func() (err error) {
			count, err = later.IncrBy(t.Context(), key, 0).Result()
			return err
		})
		if count < applied || count > applied+stream.possibly[counter] {
			t.Errorf("%s is %d, after %d confirmed additions and %d unknown ones", key, count, applied, stream.possibly[counter])
		}
	}
}
