package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/homestead-db/homestead/internal/backup/load"
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
	"github.com/homestead-db/homestead/internal/lab/valkeytest"
	"github.com/homestead-db/homestead/internal/lab/workload"
	"github.com/homestead-db/homestead/internal/storage/bucket/buckettest"
)

var (
	megabytesFlag = flag.Int("megabytes", 300, "the size of the values in BenchmarkBackup and BenchmarkSplit")
	shardsFlag    = flag.Int("shards", 6, "how many BenchmarkBackup has")
	onNodesFlag   = flag.Bool("on-nodes", true, "whether the nodes move BenchmarkBackup's data")
	shopRateFlag  = flag.Int("shop-rate", 20_000, "the operations a second of the shop in BenchmarkSplit")
	keysFlag      = flag.Int("keys", 500_000, "how many BenchmarkImport copies")
)

// timeStep prints how long a step takes, its rate, the nodes' CPU time, and the most memory that any has had in it.
func (w world) timeStep(label string, amount int, unit string, step func()) {
	for _, process := range w.processes() {
		_ = os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", process.PID), []byte("5"), 0) // or else the peak may be an earlier one
	}
	began, spent := time.Now(), w.nodesSeconds()
	step()
	took := time.Since(began).Seconds()
	var peakBytes uint64
	for _, process := range w.processes() {
		status, err := process.NewStatus()
		w.must(err)
		peakBytes = max(peakBytes, status.VmHWM)
	}
	fmt.Printf("%s: %.2f s, %.0f %s/s, nodes' CPU %.1f s, peak %d MiB\n", label, took, float64(amount)/took, unit, w.nodesSeconds()-spent, peakBytes>>20)
}

// fillOrders gives each user 50 of 600 bytes, which do not compress.
func (w world) fillOrders(megabytes int) (keys int) {
	const orders, orderBytes = 50, 600
	users, regions := megabytes*1e6/(orders*orderBytes), w.cluster.Regions
	var filling errgroup.Group
	for first, region := range regions {
		server, err := load.Dial(w.Context(), redis.Options{Addr: w.addr(region)})
		w.must(err)
		filling.Go(func() (err error) {
			defer func() { _ = server.Close() }()
			loader, random := server.NewLoader(w.Context()), rand.NewChaCha8([32]byte{byte(first)})
			for user := first; user < users && err == nil; user += len(regions) {
				write := load.Command{"MSET"}
				for order := range orders {
					value := make([]byte, orderBytes)
					_, _ = random.Read(value)
					write = append(write, fmt.Appendf(nil, "order:{%d}:%d", user, order), value)
				}
				err = loader.Do(fmt.Append(nil, user), write, nil)
			}
			return loader.Flush() // which has any error of Do's
		})
	}
	w.must(filling.Wait())
	return users * orders
}

// BenchmarkBackup times a start, a rebuild, an encrypted backup and its restores. Each of the six nodes has all of the data,
// and 1 GiB of memory. Run it with -benchtime 1x.
func BenchmarkBackup(b *testing.B) {
	b.Run("folder", func(b *testing.B) { timeBackup(b, buckettest.Folder(b)) })
	b.Run("S3", func(b *testing.B) { timeBackup(b, buckettest.S3(b)) })
}

func timeBackup(b *testing.B, url string) {
	keyFile, size := filepath.Join(b.TempDir(), "key"), *megabytesFlag
	options := dev.Options{Dir: b.TempDir(), Shards: *shardsFlag, MemoryBytes: 1 << 30, Workload: &workload.Workload{Regions: []string{usWest, usEast}, RTTMillis: [][]float64{{0, 60}, {60, 0}}}}
	source := devtest.Start(b, options)
	w := open(b, source.ManifestPath())
	w.must(os.WriteFile(keyFile, []byte(strings.Repeat("5a", 32)), 0o600))
	var keys int
	w.timeStep("filling", size, "MB", func() { keys = w.fillOrders(size) })
	w.fault("kill", w.cluster.Regions...)
	w.timeStep("a start after kills", size, "MB", func() {
		w.fault("start", w.cluster.Regions...)
		w.awaitReady()
	})
	wiped := w.cluster.NodesOf(usEast)[1].Name
	w.fault("wipe", wiped)
	w.timeStep("a rebuild", size, "MB", func() {
		w.fault("start", wiped)
		w.awaitReady()
	})
	bulk := func(args ...string) []string {
		if *onNodesFlag {
			return append(args, "--on-nodes")
		}
		return args
	}
	run := func(label string, amount int, unit, want string, args ...string) {
		var done *tool
		w.timeStep(label, amount, unit, func() {
			done = w.startTool(b.TempDir(), append(args, "--key-file", keyFile, "--addr", w.addr(usWest))...).expect(true)
		})
		if !strings.Contains(done.output.String()+done.said.String(), want) {
			b.Fatalf("it should have said %q:\n%s%s", want, &done.output, &done.said)
		}
		fmt.Printf("  the command's CPU: %.1f s, and memory: %d MB\n", (done.ProcessState.UserTime() + done.ProcessState.SystemTime()).Seconds(),
			done.ProcessState.SysUsage().(*syscall.Rusage).Maxrss>>10)
	}
	run("backup", size, "MB", "has every write", bulk("backup", "create", "--to", url)...)
	run("one user's restore", 50, "keys", "Restored 50 keys", "restore", "--from", url, "--partition", "42", "--at", "latest", "--replace")
	w.must(source.Stop())
	w.must(os.RemoveAll(options.Dir))
	w = open(b, devtest.Start(b, options).ManifestPath())
	run("whole restore", size, "MB", fmt.Sprint("Restored ", keys, " keys"), bulk("restore", "--from", url)...)
	w.expectKeys(usEast, keys, 0)
}

// BenchmarkSplit splits one shard in four regions under the shop's load, while each has users on either side
// who keep writing and reading. Run it with -benchtime 1x.
func BenchmarkSplit(b *testing.B) {
	const calmTime = 10 * time.Second
	path, _ := filepath.Abs("../../workloads/shop.json")
	shop, err := workload.Load(path)
	if err != nil {
		b.Fatal(err)
	}
	cluster := devtest.Start(b, dev.Options{Dir: b.TempDir(), Shards: 1, MemoryBytes: 1 << 30, Workload: shop})
	w := open(b, cluster.ManifestPath())
	for _, n := range w.cluster.Nodes { // a restart, which is timed elsewhere
		_ = w.do(n.Name, "HS.ADMIN", "MAKE-ROOM", 2)
	}
	time.Sleep(time.Second)
	w.awaitReady()
	w.fillOrders(*megabytesFlag)
	load := w.startTool(b.TempDir(), "bench", "--cluster", cluster.ManifestPath(), "--workload", path, "--rate", fmt.Sprint(*shopRateFlag),
		"--users", "20000", "--seconds", "1200", "--warmup", "1s", "--await-saving=false", "--share-cores")
	load.await("warm-up")
	go func() {
		for load.messages.Scan() { // or else it would block
		}
	}()

	watch := func(label string, until func()) {
		ctx, stop := context.WithCancel(b.Context())
		var probing sync.WaitGroup
		var writes, reads waits
		var longest [2]waits
		for i := range 8 * len(w.cluster.Regions) {
			region, moves := i%len(w.cluster.Regions), i/len(w.cluster.Regions)%2
			var key string
			for n := 0; key == "" || int(partition.Slot(partition.Of([]byte(key))))/(topology.Slots/2) != moves; n++ {
				key = fmt.Sprintf("{%s/probe%d.%d}", w.cluster.Regions[region], i, n)
			}
			c := w.goClient(region, true)
			probing.Go(func() { longest[moves].add(w.probe(ctx, c, key)) })
			probing.Go(func() {
				for at := w.cluster.Regions[region]; moves == 0 && ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
					began := time.Now()
					_ = w.do(at, "INCR", key+"timed")
					wrote := time.Now()
					_ = w.do(at, "GET", key+"timed")
					reads.add(time.Since(wrote))
					writes.add(wrote.Sub(began))
				}
			})
		}
		until()
		stop()
		probing.Wait()
		fmt.Printf("%s: keys that stay have writes at %v, and reads at %v; the longest without a write is %v, and %v for those that move\n",
			label, &writes, &reads, slices.Max(longest[0].all).Round(time.Millisecond), slices.Max(longest[1].all).Round(time.Millisecond))
	}
	watch("before", func() { time.Sleep(calmTime) })
	watch("copying and switching", func() {
		w.expectTool(true, "The order is stored", "shards", "split", "--addr", w.addr(usWest), "--no-wait")
		w.eventually("the opening", func() error {
			time.Sleep(time.Second)
			if said, _ := w.tool("shards", "--addr", w.addr(usWest)); !strings.Contains(said, "cleaning up") && !strings.Contains(said, "has 2 shards") {
				return errors.New(said)
			}
			return nil
		})
		time.Sleep(time.Second)
	})
	copying := w.loggedAt("a new shard is catching up").Sub(w.loggedAt("a new shard is copying"))
	fmt.Printf("copying: %.1f s, %.0f MB/s of the half that moves\n", copying.Seconds(), float64(*megabytesFlag)/2/copying.Seconds())
	watch("deleting", func() {
		w.expectTool(true, "The cluster has 2 shards.", "shards", "split", "--addr", w.addr(usWest), "--to", "2")
	})
	fmt.Printf("from the opening to the end: %.1f s\n", w.loggedAt("a new shard is done").Sub(w.loggedAt("a new shard is serving")).Seconds())
}

// BenchmarkManyNodes founds 96 nodes with 512 shards, leaves them idle, and kills a region. It needs 20 GB. Run it with -benchtime 1x.
func BenchmarkManyNodes(b *testing.B) {
	const shards, settleTime, idleTime = 512, 35 * time.Second, 16 * time.Second
	devtest.Binary(b)
	began := time.Now()
	w := open(b, devtest.Start(b, dev.Options{Dir: b.TempDir(), Nodes: 24, Shards: shards, MemoryBytes: 256 << 20}).ManifestPath())
	fmt.Printf("ready after %.1f s, and %.0f s of CPU\n", time.Since(began).Seconds(), w.nodesSeconds())
	time.Sleep(settleTime)
	spent := w.nodesSeconds()
	time.Sleep(idleTime)
	fmt.Printf("idle on %.2f cores\n", (w.nodesSeconds()-spent)/idleTime.Seconds())
	var keys []string
	for _, key := range load.KeysOfShards(usWest+"/", shards) {
		keys = append(keys, string(key))
	}
	began = time.Now()
	w.fault("kill", usWest)
	w.eventually("writes", func() error {
		return w.pipeline(usEast, keys, func(key string) []any { return []any{"SET", key, 1} }).err
	})
	fmt.Printf("a dead region's users in every shard are written after %.2f s\n", time.Since(began).Seconds())
}

// loggedAt returns when some node logged a message.
func (w world) loggedAt(message string) time.Time {
	for _, n := range w.cluster.Nodes {
		log, err := os.ReadFile(n.Log)
		w.must(err)
		for line := range bytes.Lines(log) {
			var record struct {
				Time time.Time
				Msg  string
			}
			if json.Unmarshal(line, &record) == nil && record.Msg == message {
				return record.Time
			}
		}
	}
	w.Fatalf("no node has logged %q", message)
	return time.Time{}
}

// BenchmarkImport copies keys of all types from a Valkey that takes 2,000 writes a second, while a node
// dies. It then exports them into another, and compares those two's digests. Run it with -benchtime 1x.
func BenchmarkImport(b *testing.B) {
	const types, usersAtOnce = 6, 1000
	w, keys := start(b), *keysFlag
	source, again := valkeytest.Start(b, "--enable-debug-command", "yes"), valkeytest.Start(b, "--enable-debug-command", "yes")
	for first := 0; first*types < keys; first += usersAtOnce {
		w.must(source.Eval(b.Context(), `for i = ARGV[1], ARGV[1] + ARGV[2] - 1 do
			redis.call('SET', 'session:' .. i, redis.sha1hex(i), 'EX', 9999) redis.call('HSET', 'cart:' .. i, 'tulips', i % 7, 'roses', 2)
			redis.call('RPUSH', 'log:' .. i, 'in', 'out', i) redis.call('SADD', 'tags:' .. i, 'new', i)
			redis.call('ZADD', 'orders:' .. i, i / 7, 'a', i, 'b') redis.call('XADD', 'events:' .. i, '*', 'n', i)
			end return 1`, nil, first, usersAtOnce).Err())
	}
	ctx, stop := context.WithCancel(b.Context())
	defer stop()
	var writing sync.WaitGroup
	writing.Go(func() {
		for random, ticks := rand.New(rand.NewPCG(1, 2)), time.Tick(10*time.Millisecond); ctx.Err() == nil; <-ticks {
			w.changeUsers(source, random, keys/types, 20)
		}
	})

	run := w.startTool(b.TempDir(), "import", "--from", "redis://"+source.Addr, "--addr", w.addr(usWest), "--follow")
	w.timeStep("checking", keys, "keys", func() { run.await("Every key can be imported") })
	w.fault("kill", "us-west-2")
	w.timeStep("copying", keys, "keys", func() { run.await("Comparing") })
	w.timeStep("comparing", keys, "keys", func() { run.await("Following.") })
	run.await("Following:")
	stop()
	writing.Wait()
	_, _ = io.WriteString(run.input, "\n")
	w.timeStep("cutting over", keys, "keys", func() { run.await(equals) })
	w.timeStep("ending", keys, "keys", func() { run.expect(true) })
	fmt.Printf("the import's own CPU: %.1f s, and memory: %d MB\n", (run.ProcessState.UserTime() + run.ProcessState.SystemTime()).Seconds(),
		run.ProcessState.SysUsage().(*syscall.Rusage).Maxrss*1024/1e6)
	w.timeStep("exporting", keys, "keys", func() { w.exportInto(again) })

	digest := func(s *valkeytest.Server) string {
		text, err := s.WithTimeout(patience).Do(b.Context(), "DEBUG", "DIGEST").Text()
		w.must(err)
		return text
	}
	if digest(source) != digest(again) {
		b.Fatal("the export differs from the source")
	}
}
