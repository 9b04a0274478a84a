package bench

import (
	"bufio"
	"context"
	"encoding/json"
	"flag"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/bench/driver"
	"github.com/homestead-db/homestead/internal/lab/bench/ledger"
	"github.com/homestead-db/homestead/internal/lab/bench/results"
	"github.com/homestead-db/homestead/internal/lab/workload"
)

var (
	generatorRate        = flag.Float64("rate", 3_300_000, "BenchmarkGenerator's operations a second, over all parts")
	generatorParts       = flag.Int("parts", 1, "BenchmarkGenerator runs one of this many parts, to fit a small host")
	generatorSeconds     = flag.Float64("seconds", 10, "how long BenchmarkGenerator measures")
	generatorConnections = flag.Int("connections", 0, "how many unpipelined connections BenchmarkGenerator uses, if any")
	mockProcess          = flag.Bool("mock", false, "be BenchmarkGenerator's store")
)

// BenchmarkGenerator gives the generator's own cost, with the reference workload and
// every check, against a mock in another process. Run it with -benchtime 1x.
func BenchmarkGenerator(b *testing.B) {
	if *mockProcess {
		serveMock(b)
		return
	}
	mock := exec.CommandContext(b.Context(), os.Args[0], "-test.run=^$", "-test.bench=Generator", "-test.benchtime=1x", "-mock")
	mock.Env = append(os.Environ(), "GOGC=400")
	_, _ = mock.StdinPipe() // the mock ends with it
	out, _ := mock.StderrPipe()
	if err := mock.Start(); err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = mock.Wait() })
	o := Options{
		Workload: workload.Reference(), Rate: *generatorRate, Warmup: 5 * time.Second, Unpipelined: *generatorConnections,
		Target: driver.Target{Protocol: driver.Homestead{}, FollowSlots: true},
		Part:   results.Part{Count: *generatorParts}, Servers: mockServers{pid: mock.Process.Pid},
	}
	if err := json.NewDecoder(bufio.NewReader(out)).Decode(&o.Target.Addrs); err != nil {
		b.Fatal(err)
	}
	if o.Workload.SetSeconds(*generatorSeconds); *generatorParts > 1 {
		o.Start = time.Now().Add(ledger.StalenessBound + 5*time.Second)
	}
	o.OwnCores = o.Cores()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(o.Threads()))
	recording, err := Run(b.Context(), o)
	if err != nil {
		b.Fatal(err)
	}
	report := recording.Report()
	if report.SafetyViolations > 0 {
		b.Fatal(report.Examples)
	}
	b.ReportMetric(1e9*report.GeneratorCores/report.OpsPerSecond, "ns/op")
	b.ReportMetric(report.GeneratorCores, "cores")
	b.ReportMetric(report.OpsPerSecond, "ops/s")
	b.ReportMetric(float64(report.Lateness.P99), "late-p99-ms")
	b.ReportMetric(float64(report.Reads.P50), "read-p50-ms")
	b.ReportMetric(float64(report.Reads.P99), "read-p99-ms")
	b.ReportMetric(float64(report.Writes.P99), "write-p99-ms")
}

// The mock has a dev cluster's layout, and answers writes as late and in as few batches.
const (
	mockRegions, mockNodes, mockShards = 4, 3, 6
	mockRoundTrip, mockBeat            = 60 * time.Millisecond, 4 * time.Millisecond
)

// A mockStore keeps one copy of each user's data. Unlike fakeStore, it is quick.
type mockStore [topology.Slots]struct {
	sync.Mutex
	users map[string]*mockUser
}

type mockUser struct {
	cart    [ledger.MaxFields][]byte // each a field and its value, encoded
	balance int64
	orders  map[string][]byte
}

// serveMock prints its addresses on stderr, and serves until stdin ends.
func serveMock(b *testing.B) {
	store, addrs := new(mockStore), make([][]string, mockRegions)
	for region := range addrs {
		var listeners []net.Listener
		for range mockNodes {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				b.Fatal(err)
			}
			listeners, addrs[region] = append(listeners, listener), append(addrs[region], listener.Addr().String())
		}
		slots := resp.AppendArray(nil, mockShards)
		for shard := range topology.Shard(mockShards) {
			span := (&topology.Cluster{Shards: mockShards}).SlotsOf(shard)
			slots = resp.AppendInt(resp.AppendInt(resp.AppendArray(slots, 3), int64(span.First)), int64(span.End-1))
			slots = resp.AppendInt(resp.AppendBulkString(resp.AppendArray(slots, 2), "127.0.0.1"), int64(listeners[shard%mockNodes].Addr().(*net.TCPAddr).Port))
		}
		for _, listener := range listeners {
			go func() {
				for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
					go store.serve(conn, workload.Reference().Regions[region], slots)
				}
			}()
		}
	}
	_ = json.NewEncoder(os.Stderr).Encode(addrs)
	_, _ = io.Copy(io.Discard, os.Stdin)
}

func (s *mockStore) serve(conn net.Conn, region string, slots []byte) {
	type batch struct {
		replies []byte
		due     time.Time
	}
	late := make(chan batch, 256)
	defer close(late)
	go func() {
		for next := range late {
			time.Sleep(time.Until(next.due))
			_, _ = conn.Write(next.replies)
		}
	}()
	var (
		parser  = resp.RequestParser{Limits: resp.Limits{Bytes: 1 << 20, Words: 1 << 10}}
		in, out = make([]byte, 0, 16<<10), []byte(nil)
		writes  bool // the connection has carried some
	)
	for {
		n, err := conn.Read(in[len(in):cap(in)])
		if err != nil {
			return
		}
		rest := in[:len(in)+n]
		for words, size, _ := parser.Parse(rest); size > 0; words, size, _ = parser.Parse(rest) {
			switch rest = rest[size:]; string(words[0]) {
			case "HELLO", "CLIENT", "PING":
				out = append(out, "+OK\r\n"...)
			case "CLUSTER":
				out = append(out, slots...)
			case "HS.HOME":
				out = resp.AppendCommand(out, "region", region)
			default:
				out = s.run(out, words, &writes)
			}
		}
		if in = in[:copy(in[:cap(in)], rest)]; writes {
			late <- batch{out, time.Now().Add(mockRoundTrip).Truncate(mockBeat).Add(mockBeat)}
			out = nil
		} else {
			_, _ = conn.Write(out)
			out = out[:0]
		}
	}
}

func (s *mockStore) run(out []byte, words [][]byte, wrote *bool) []byte {
	name := partition.Of(words[1])
	slot := &s[partition.Slot(name)]
	slot.Lock()
	defer slot.Unlock()
	u := slot.users[string(name)]
	if u == nil {
		if slot.users == nil {
			slot.users = map[string]*mockUser{}
		}
		u = &mockUser{orders: map[string][]byte{}}
		slot.users[string(name)] = u
	}
	if string(words[0]) != "HS.DO" {
		return u.run(out, words, wrote)
	}
	for string(words[0]) != "RUN" {
		words = words[2:]
	}
	commands := make([][][]byte, 0, 4)
	for words = words[1:]; len(words) > 0; {
		n, _ := strconv.Atoi(string(words[0]))
		commands, words = append(commands, words[1:1+n]), words[1+n:]
	}
	if string(commands[0][0]) == "HS.REQUIRE" && u.balance < driver.Price {
		return append(out, "-ABORTED guard\r\n"...)
	}
	out = resp.AppendArray(resp.AppendBulkString(resp.AppendArray(out, 2), "a token that is about as long as a real one"), len(commands))
	for _, command := range commands {
		out = u.run(out, command, wrote)
	}
	return out
}

func (u *mockUser) run(out []byte, words [][]byte, wrote *bool) []byte {
	number := func(i int) int64 { n, _ := strconv.ParseInt(string(words[i]), 10, 64); return n }
	balance, result := words[1][0] == 'b', int64(1)
	switch string(words[0]) {
	case "HGETALL":
		count := 0
		for _, item := range u.cart {
			count += min(len(item), 2)
		}
		out = resp.AppendArray(out, count)
		for _, item := range u.cart {
			out = append(out, item...)
		}
		return out
	case "GET":
		if balance {
			return resp.AppendBulk(out, strconv.AppendInt(make([]byte, 0, 20), u.balance, 10))
		}
		if order, ok := u.orders[string(words[1])]; ok {
			return resp.AppendBulk(out, order)
		}
		return resp.AppendNull(out, false)
	case "HSET":
		for i := 2; i < len(words); i += 2 {
			u.cart[number(i)] = resp.AppendBulk(resp.AppendBulk(make([]byte, 0, 24+len(words[i+1])), words[i]), words[i+1])
		}
	case "HDEL":
		u.cart[number(2)] = nil
	case "DEL":
		clear(u.cart[:])
	case "INCRBY":
		u.balance += number(2)
		result = u.balance
	case "DECRBY":
		u.balance -= number(2)
		result = u.balance
	case "SET":
		if balance {
			u.balance = number(2)
		} else {
			u.orders[string(words[1])] = append([]byte(nil), words[2]...)
		}
	}
	*wrote = true
	return resp.AppendInt(out, result)
}

// mockServers tell the run only which process to keep off the generator's cores.
type mockServers struct {
	Servers
	pid int
}

func (m mockServers) LocalProcesses() []int               { return []int{m.pid} }
func (mockServers) Usage(context.Context) results.Usage   { return results.Usage{Unseen: true} }
func (mockServers) Totals(context.Context) results.Totals { return nil }
