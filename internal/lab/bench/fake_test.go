package bench

import (
	"bufio"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/lab/bench/driver"
)

// A flaw is one way in which the fake store misbehaves.
type flaw int

const (
	flawless flaw = iota
	// unreliable refuses, leaves in doubt and hangs up, but keeps every promise.
	unreliable
	// runsAhead shows some connections more than their region has reached. It keeps
	// every promise too, and hangs up often so that visits change connections.
	runsAhead
	corruptsValues
	mixesUpUsers
	losesWrites
	losesHistory
	ignoresOnce
	appliesRefused
	ignoresTokens
	lagsTooFar
	forgetsLocalWrites
	goesBackward
	connectionsGoBackward
	splitsCheckouts
	abortsCheckouts
	talksNonsense
)

// A fakeStore is a tiny multi-region store that keeps every version of every
// partition. Each region sees other regions' writes as late as it may.
type fakeStore struct {
	flaw  flaw
	addrs [][]string

	mu          sync.Mutex
	random      *rand.Rand
	partitions  map[string]*fakePartition
	down        map[int]bool // by region
	faults      []string
	commands    map[string]int
	connections int
}

type fakePartition struct {
	versions []version
	visible  map[int]int // the version that each region has reached
	outcomes map[string][]byte
}

// A version holds strings under their keys, and hash fields under "key field".
type version struct {
	at   time.Time
	data map[string]string
}

// fewConnections keeps a fake that is short of CPU from being sent thousands of
// new connections, which would use up the process's files.
type fewConnections struct{ driver.Homestead }

func (f fewConnections) Pool(lane driver.Lane) (driver.Sharing, int) {
	sharing, size := f.Homestead.Pool(lane)
	return sharing, min(size, 16)
}

func startFake(t *testing.T, regions int, flaw flaw) *fakeStore {
	s := &fakeStore{
		flaw: flaw, random: rand.New(rand.NewPCG(1, 2)),
		partitions: map[string]*fakePartition{}, down: map[int]bool{}, commands: map[string]int{},
	}
	for region := range regions {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = listener.Close() })
		s.addrs = append(s.addrs, []string{listener.Addr().String()})
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				go s.serve(conn, region)
			}
		}()
	}
	return s
}

func (s *fakeStore) serve(conn net.Conn, region int) {
	defer conn.Close() //nolint:errcheck // nothing is left to do about it
	s.mu.Lock()
	s.connections++
	s.mu.Unlock()
	parser := resp.RequestParser{Limits: resp.Limits{Bytes: 1 << 20, Words: 1 << 10}}
	requests := bufio.NewScanner(conn)
	var words []string
	requests.Split(func(data []byte, _ bool) (int, []byte, error) {
		parsed, size, err := parser.Parse(data)
		if size == 0 {
			return 0, nil, err
		}
		words = nil
		for _, word := range parsed {
			words = append(words, string(word))
		}
		return size, data[:size], nil
	})
	for shown := map[*fakePartition]int{}; requests.Scan(); {
		reply := s.answer(words, region, shown)
		if _, err := conn.Write(reply); reply == nil || err != nil {
			return
		}
	}
}

func (s *fakeStore) sometimes(f flaw) bool { return s.flaw == f && s.random.IntN(20) == 0 }

// answer returns nil to hang up. shown holds the versions that the connection has read.
func (s *fakeStore) answer(words []string, region int, shown map[*fakePartition]int) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.commands[words[0]]++
	switch {
	case s.down[region]:
		return nil
	case words[0] == "PING", words[0] == "HELLO", words[0] == "CLIENT":
		return []byte("+PONG\r\n")
	case words[0] == "HS.HOME":
		return resp.AppendCommand(nil, "epoch", "1", "region", "0")
	case words[0] == "HS.MOVE":
		return []byte("+OK\r\n")
	case words[0] == "CLUSTER":
		host, port, _ := net.SplitHostPort(s.addrs[region][0])
		return append(resp.AppendBulkString([]byte("*1\r\n*3\r\n:0\r\n:16383\r\n*2\r\n"), host), ":"+port+"\r\n"...)
	}
	options, commands := map[string]string{}, [][]string{words}
	if words[0] == "HS.DO" {
		rest := words[2:]
		for ; rest[0] != "RUN"; rest = rest[2:] {
			options[rest[0]] = rest[1]
			s.commands[rest[0]]++
		}
		for commands, rest = nil, rest[1:]; len(rest) > 0; {
			n, _ := strconv.Atoi(rest[0])
			commands, rest = append(commands, rest[1:1+n]), rest[1+n:]
		}
	}
	p := s.partition(words[1])
	if name := commands[0][0]; name == "GET" || name == "HGETALL" {
		return s.read(p, words, commands, options, region, shown)
	}
	if words[0] == "SET" { // the preload is spared
		if !s.sometimes(losesHistory) {
			p.versions[len(p.versions)-1].data[words[1]] = words[2]
		}
		return []byte("+OK\r\n")
	}
	if commands[0][0] == "DEL" {
		return s.write(p, words, commands, options, region)
	}
	return s.writeBadly(p, words, commands, options, region)
}

func (s *fakeStore) partition(key string) *fakePartition {
	name := string(partition.Of([]byte(key)))
	if s.partitions[name] == nil {
		s.partitions[name] = &fakePartition{
			versions: []version{{data: map[string]string{}}}, visible: map[int]int{}, outcomes: map[string][]byte{},
		}
	}
	return s.partitions[name]
}

func (s *fakeStore) read(p *fakePartition, words []string, commands [][]string, options map[string]string, region int, shown map[*fakePartition]int) []byte {
	lag := 1500 * time.Millisecond
	if s.flaw == lagsTooFar && len(p.versions) > 2 {
		lag = time.Hour
	}
	at := p.visible[region]
	for at+1 < len(p.versions) && (at == 0 || time.Since(p.versions[at+1].at) > lag || options["READ"] == "strong") {
		at++
	}
	if token, _ := strconv.Atoi(options["SESSION"]); s.flaw != ignoresTokens {
		at = max(at, token)
	}
	p.visible[region] = at
	if s.flaw == runsAhead && s.random.IntN(3) == 0 {
		shown[p] = len(p.versions) - 1
	}
	at = max(at, shown[p])
	data := p.versions[at].data
	_, hasToken := options["SESSION"]
	switch {
	case (s.flaw == goesBackward && hasToken || s.flaw == connectionsGoBackward && !hasToken) && s.random.IntN(2) == 0:
		data = p.versions[len(p.versions)-1].data // a glimpse ahead, which the session does not keep
	case s.flaw == runsAhead && words[0] != "HS.DO" && s.random.IntN(10) == 0:
		return nil
	case s.sometimes(unreliable):
		return []byte("-TRYAGAIN: stale\r\n")
	case s.sometimes(talksNonsense):
		return []byte("+OK\r\n")
	case s.sometimes(corruptsValues):
		data = maps.Clone(data)
		for key, value := range data {
			if !strings.HasPrefix(key, "balance") {
				data[key] = value[:len(value)-1] + string([]byte{^value[len(value)-1]})
			}
		}
	case s.sometimes(mixesUpUsers):
		commands = [][]string{{commands[0][0], strings.Replace(commands[0][1], string(partition.Of([]byte(words[1]))), "u0", 1)}}
		data = s.partition("{u0}").versions[1].data
	}
	return frame(words, at, len(commands), execute(data, commands))
}

func (s *fakeStore) writeBadly(p *fakePartition, words []string, commands [][]string, options map[string]string, region int) []byte {
	switch checkout := commands[0][0] == "HS.REQUIRE"; {
	case s.sometimes(unreliable):
		return [][]byte{[]byte("-TRYAGAIN: busy\r\n"), []byte("-UNKNOWN lost\r\n")}[s.random.IntN(2)]
	case s.sometimes(unreliable), s.sometimes(ignoresOnce):
		s.write(p, words, commands, options, region)
		if s.random.IntN(10) == 0 {
			return nil
		}
		return []byte("-UNKNOWN slow\r\n")
	case s.flaw == connectionsGoBackward, s.flaw == runsAhead, s.flaw == goesBackward && s.random.IntN(2) == 0:
		s.write(p, words, commands, options, -1) // so that there is something ahead of the region
		return []byte("-UNKNOWN slow\r\n")
	case s.flaw == appliesRefused && commands[0][0] == "HSET" && commands[0][2] == "7":
		s.write(p, words, commands, options, region)
		return []byte("-TRYAGAIN: busy\r\n")
	case s.sometimes(losesWrites):
		return frame(words, 0, len(commands), execute(maps.Clone(p.versions[len(p.versions)-1].data), commands))
	case checkout && s.sometimes(splitsCheckouts):
		commands = slices.Clone(commands)
		commands[2] = []string{"SET", "nowhere", ""}
	case checkout && s.sometimes(abortsCheckouts):
		return []byte("-ABORTED guard\r\n")
	case s.flaw == forgetsLocalWrites:
		region = -1
	}
	return s.write(p, words, commands, options, region)
}

func (s *fakeStore) write(p *fakePartition, words []string, commands [][]string, options map[string]string, region int) []byte {
	reply, repeated := p.outcomes[options["ONCE"]]
	if !repeated {
		data := maps.Clone(p.versions[len(p.versions)-1].data)
		if reply = execute(data, commands); reply[0] != '-' {
			p.versions = append(p.versions, version{time.Now(), data})
		}
		if options["ONCE"] != "" && s.flaw != ignoresOnce {
			p.outcomes[options["ONCE"]] = reply
		}
	}
	p.visible[region] = len(p.versions) - 1
	return frame(words, len(p.versions)-1, len(commands), reply)
}

func frame(words []string, token, count int, replies []byte) []byte {
	if words[0] != "HS.DO" || replies[0] == '-' {
		return replies
	}
	return append(resp.AppendArray(resp.AppendBulkString([]byte("*2\r\n"), strconv.Itoa(token)), count), replies...)
}

func execute(data map[string]string, commands [][]string) (b []byte) {
	for _, c := range commands {
		key := c[1]
		number, _ := strconv.ParseInt(data[key], 10, 64)
		amount, _ := strconv.ParseInt(c[len(c)-1], 10, 64)
		result := int64(1)
		switch c[0] {
		case "GET":
			if value, ok := data[key]; ok {
				return resp.AppendBulkString(b, value)
			}
			return resp.AppendNull(b, false)
		case "HGETALL":
			var hash []string
			for name, value := range data {
				if field, ok := strings.CutPrefix(name, key+" "); ok {
					hash = append(hash, field, value)
				}
			}
			return resp.AppendCommand(b, hash...)
		case "HS.REQUIRE":
			if number < amount {
				return []byte("-ABORTED guard\r\n")
			}
		case "INCRBY":
			result = number + amount
			data[key] = strconv.FormatInt(result, 10)
		case "DECRBY":
			result = number - amount
			data[key] = strconv.FormatInt(result, 10)
		case "SET":
			data[key] = c[2]
		case "HSET", "HSETNX":
			for pair := range slices.Chunk(c[2:], 2) {
				data[key+" "+pair[0]] = pair[1]
			}
		case "HDEL":
			delete(data, key+" "+c[2])
		case "DEL":
			maps.DeleteFunc(data, func(name, _ string) bool { return strings.HasPrefix(name, key+" ") })
		}
		b = resp.AppendInt(b, result)
	}
	return b
}

// Fault makes the fake an Injector. Its regions are named by their number.
func (s *fakeStore) Fault(verb string, targets ...string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.faults = append(s.faults, verb+" "+strings.Join(targets, " "))
	if region, err := strconv.Atoi(targets[0]); err == nil && len(targets) == 1 {
		s.down[region] = verb == "kill"
	}
	return nil
}

func (s *fakeStore) LinkBytes(_, _ string) (uint64, error) { return 0, nil }
