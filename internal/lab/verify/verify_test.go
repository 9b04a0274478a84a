package verify

import (
	"bytes"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/lab/history"
)

// fakeStore is one map behind a lock, served as several regions. It keeps every
// promise trivially, except where its flaw says otherwise.
type fakeStore struct {
	flaw     string
	mutex    sync.Mutex
	values   map[string]string
	outcomes map[string][]byte
	requests int
}

func startFake(t *testing.T, flaw string) *Target {
	store := &fakeStore{flaw: flaw, values: map[string]string{}, outcomes: map[string][]byte{}}
	target := &Target{Password: "secret"}
	for _, region := range []string{"west", "east"} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = listener.Close() })
		target.Endpoints = append(target.Endpoints, Endpoint{region + "-1", region, listener.Addr().String()})
		go func() {
			for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
				go store.serve(&connection{socket: socket}, region)
			}
		}()
	}
	return target
}

func (s *fakeStore) serve(c *connection, region string) {
	defer c.close()
	for request, err := c.receive(); err == nil; request, err = c.receive() {
		var words []string
		for word := range request.Elements() {
			words = append(words, text(word))
		}
		if c.send(time.Minute, s.answer(words, region)) != nil {
			return
		}
	}
}

func (s *fakeStore) answer(words []string, region string) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch words[0] {
	case "AUTH":
		if words[1] != "secret" {
			return resp.AppendError(nil, "WRONGPASS no")
		}
		return resp.AppendSimple(nil, "OK")
	case "PING", "HS.MOVE":
		return resp.AppendSimple(nil, "OK")
	case "HS.HOME":
		return resp.AppendCommand(nil, "region", "west", "epoch", "1")
	case "HS.ADMIN":
		digest := map[bool]string{true: region}[s.flaw == "diverges"]
		return resp.AppendBulkString(nil, "["+strings.Repeat(`,{"shard":0,"digest":"`+digest+`"}`, 3)[1:]+"]")
	}
	if len(words) == 1 || strings.HasPrefix(words[1], "basket:") || strings.HasPrefix(words[1], "turns:") {
		return resp.AppendError(nil, "TRYAGAIN: there are no baskets here")
	}
	// A correct store may refuse a request, or leave it in doubt either way.
	s.requests++
	luck := s.requests % 50
	if s.flaw == "refuses writes" && slices.Contains(words, "APPEND") || luck == 1 && s.flaw != "applies refused writes" {
		return resp.AppendError(nil, "TRYAGAIN: busy")
	}
	if luck == 2 {
		return resp.AppendError(nil, "UNKNOWN lost on the way in")
	}
	reply := s.execute(words)
	switch luck {
	case 1:
		return resp.AppendError(nil, "TRYAGAIN: busy")
	case 3:
		return resp.AppendError(nil, "UNKNOWN lost on the way out")
	}
	return reply
}

func (s *fakeStore) execute(words []string) []byte {
	if words[0] != "HS.DO" {
		return s.command(words)
	}
	options := map[string]string{}
	for words = words[2:]; words[0] != "RUN"; words = words[2:] {
		options[words[0]] = words[1]
	}
	if outcome := s.outcomes[options["ONCE"]]; outcome != nil && options["ONCE"] != "" && s.flaw != "forgets ONCE" {
		return outcome
	}
	if s.flaw == "ignores tokens" && options["SESSION"] != "" && options["READ"] != "" {
		return []byte("*2\r\n$1\r\nt\r\n*1\r\n$0\r\n\r\n")
	}
	before := maps.Clone(s.values)
	var replies [][]byte
	for words = words[1:]; len(words) > 0; {
		n, _ := strconv.Atoi(words[0])
		replies, words = append(replies, s.command(words[1:1+n])), words[1+n:]
	}
	outcome := fmt.Appendf(nil, "*2\r\n$1\r\nt\r\n*%d\r\n%s", len(replies), bytes.Join(replies, nil))
	if bytes.Contains(outcome, []byte("-ABORTED")) {
		s.values, outcome = before, resp.AppendError(nil, "ABORTED")
	}
	s.outcomes[options["ONCE"]] = outcome
	return outcome
}

func (s *fakeStore) command(words []string) []byte {
	value := s.values[words[1]]
	count, _ := strconv.Atoi(value)
	switch words[0] {
	case "APPEND":
		if s.flaw != "loses writes" || s.requests%10 != 0 {
			s.values[words[1]] += words[2]
		}
		return resp.AppendInt(nil, int64(len(value)+len(words[2])))
	case "INCR":
		s.values[words[1]] = strconv.Itoa(count + 1)
		return resp.AppendInt(nil, int64(count+1))
	case "HS.REQUIRE":
		if strconv.Itoa(count) != words[3] && s.flaw != "ignores guards" {
			return resp.AppendError(nil, "ABORTED")
		}
	case "GETRANGE":
		value = value[max(0, len(value)-entryBytes):]
	}
	return resp.AppendBulkString(nil, value)
}

// recordTwice merges two recorders' histories, as from two machines. It records
// more until enough has happened for any flaw to show.
func recordTwice(t *testing.T, target *Target) *history.History {
	var merged history.History
	for round := 0; len(merged.Ops) < 3000 && !t.Failed(); round++ {
		var parts [2]*history.History
		var recorders sync.WaitGroup
		for i := range parts {
			recorders.Go(func() {
				var err error
				if parts[i], err = Record(t.Context(), target, fmt.Sprint("round", round), uint64(2*round+i), func() { time.Sleep(500 * time.Millisecond) }); err != nil {
					t.Error(err)
				}
			})
		}
		recorders.Wait()
		for _, part := range parts {
			merged.Ops = append(merged.Ops, part.Ops...)
		}
	}
	return &merged
}

var patient = history.Options{Uncertainty: time.Millisecond, AnswerSlack: time.Minute}

func printed(r *Report) string {
	var out strings.Builder
	r.Print(&out)
	return out.String()
}

func TestACorrectStorePasses(t *testing.T) {
	target := startFake(t, "")
	report := Judge(recordTwice(t, target), patient)
	report.Add(compareReplicas(target))
	if !report.Passed() || min(report.Aborted, report.Refused, report.Unknown, report.Moves) == 0 {
		t.Fatalf("want a pass that saw every outcome; got %s", printed(report))
	}
}

func TestFlawedStoresFail(t *testing.T) {
	for flaw, want := range map[string]string{
		"loses writes":           string(history.Durability),
		"ignores guards":         string(history.Linearizability),
		"ignores tokens":         string(history.SessionOrder),
		"forgets ONCE":           string(history.ExactlyOnce),
		"applies refused writes": string(history.CleanRefusal),
		"refuses writes":         "too little to go on",
		"diverges":               "the replicas of shard 0 differ",
	} {
		t.Run(flaw, func(t *testing.T) {
			t.Parallel()
			target := startFake(t, flaw)
			report := Judge(recordTwice(t, target), patient)
			report.Add(compareReplicas(target))
			if out := printed(report); report.Passed() || !strings.Contains(out, want) {
				t.Fatalf("want a failure that says %q; got %s", want, out)
			}
		})
	}
}

func TestAWrongPasswordStopsARecorderAtOnce(t *testing.T) {
	target := startFake(t, "")
	target.Password = "wrong"
	if _, err := Record(t.Context(), target, "run", 1, func() { t.Error("the load began") }); err == nil || !strings.Contains(err.Error(), "WRONGPASS") {
		t.Fatalf("got %v", err)
	}
}

func TestARecorderStartsWhileItsFirstNodeIsDown(t *testing.T) {
	target := startFake(t, "")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			_ = socket.Close()
		}
	}()
	target.Endpoints = slices.Insert(target.Endpoints, 0, Endpoint{"west-2", "west", listener.Addr().String()})
	began := false
	if _, err := Record(t.Context(), target, "run", 1, func() { began = true }); err != nil || !began {
		t.Fatalf("the load began: %v; the error is %v", began, err)
	}
}

func FuzzSettle(f *testing.F) {
	for _, reply := range []string{":16\r\n", "*2\r\n$1\r\nt\r\n*1\r\n$-1\r\n", "-TRYAGAIN: no\r\n", "*1\r\n+region\r\n"} {
		f.Add([]byte(reply))
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		reply, _, err := resp.ParseReply(raw)
		for _, q := range []request{read("p", history.Strong), read("p", history.Session), route("p"), {Op: history.Op{Kind: history.Write}, once: true}} {
			if q.settle(reply, err); q.Outcome == "" {
				t.Errorf("%s has no outcome", q.Kind)
			}
		}
	})
}
