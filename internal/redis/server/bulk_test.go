package server

import (
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/budget"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/redis/admission"
	"github.com/homestead-db/homestead/internal/redis/scatter"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

const busy = call.Overload + "busy"

// A fickleBackend refuses calls as it is told, in their order.
type fickleBackend struct {
	*fakeBackend
	mu      sync.Mutex
	refuses func(*call.Call) (cause string)
}

func (b *fickleBackend) Submit(c *call.Call) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if cause := b.refuses(c); cause != "" {
		go endAs(c, call.Refused, cause)
	} else {
		b.fakeBackend.Submit(c)
	}
}

func startFickle(t *testing.T, refuses func(*call.Call) (cause string)) *rig {
	return startRig(t, func(o *Options, _ *limits) {
		o.Backend = &fickleBackend{fakeBackend: o.Backend.(*fakeBackend), refuses: refuses}
	})
}

// appends returns a batch in which each of some users appends to a list, time after time.
func appends(users, each int) (requests []string) {
	for i := range users * each {
		requests = append(requests, fmt.Sprint("RPUSH user", i%users, " ", i/users))
	}
	return requests
}

func TestABatchIsFinishedHoweverLittleEachRoundGetsDone(t *testing.T) {
	const users, each = 3, 1000
	var round call.Round
	var left int
	r := startFickle(t, func(c *call.Call) string {
		if c.Round != round {
			round, left = c.Round, 100
		}
		if left--; left < 0 {
			return busy
		}
		return ""
	})
	p := r.dial()
	p.send(appends(users, each)...)
	for i := range users * each {
		p.expect(fmt.Sprint(1 + i/users))
	}
}

func TestACallThatWasOvertakenIsNotSentAgain(t *testing.T) {
	const users, each = 50, 60
	random := rand.New(rand.NewPCG(1, 2))
	r := startFickle(t, func(c *call.Call) string {
		if c.Kind.Changes() && random.IntN(3) == 0 {
			return busy
		}
		return ""
	})
	p, want := r.dial(), make([][]string, users)
	p.send(appends(users, each)...)
	for i := range users * each {
		if reply := p.receive().String(); reply != "-"+tryAgain+busy {
			if want[i%users] = append(want[i%users], fmt.Sprint(i/users)); reply != fmt.Sprint(len(want[i%users])) {
				t.Fatalf("request %d got %s, after %v", i, reply, want[i%users])
			}
		}
	}
	for user, list := range want {
		p.play(fmt.Sprintf(`LLEN user%d -> %d`, user, len(list)))
		p.play(fmt.Sprintf(`LINDEX user%d -1 -> "%s"`, user, list[len(list)-1]))
	}
}

func TestOnlyOverloadInABulkLoadThatGetsOnIsSentAgain(t *testing.T) {
	for name, c := range map[string]struct {
		requests, answered int
		cause              string
		mostTries          int
	}{
		"a short pipeline":       {100, 50, busy, 1},
		"a fault":                {1400, 50, "the home is unreachable", 1},
		"a batch with no answer": {1400, 0, busy, 1},
		"a batch that is stuck":  {1400, 50, busy, 2},
	} {
		t.Run(name, func(t *testing.T) {
			tries := map[string]int{}
			r := startFickle(t, func(k *call.Call) string {
				if tries[string(k.Partition)]++; tries[string(k.Partition)] > c.mostTries {
					t.Errorf("%s was sent again", k.Partition)
				}
				if len(tries) > c.answered {
					return c.cause
				}
				return ""
			})
			p := r.dial()
			p.send(increments(1000, c.requests)...)
			p.expect(slices.Repeat([]string{"1"}, c.answered)...)
			p.expect(slices.Repeat([]string{"-" + tryAgain + c.cause}, c.requests-c.answered)...)
		})
	}
}

// sendStarved sends a batch to a window that others' rounds keep full, and that goes on answering those.
func sendStarved(t *testing.T) (*rig, *peer) {
	r := startOneShard(t, 2*time.Second)
	r.stopWindows()
	window := &r.windows[0].writes
	rounds, _ := window.Enter(admission.Applicant{Bytes: 1 << 30, Again: true}, 0)
	go func() {
		defer window.Abandon(rounds, 0)
		for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			seat, _ := window.Enter(admission.Applicant{Again: true}, 0)
			window.Leave(seat, poll.Now(), admission.Answer{})
		}
	}()
	p := r.dial()
	p.play("CLIENT SETINFO LIB-NAME redis-py -> OK")
	p.send(slices.Repeat([]string{"INCR k"}, 4000)...)
	return r, p
}

func TestABatchIsAnsweredWhileOthersKeepItsWindowFull(t *testing.T) {
	_, p := sendStarved(t)
	p.expect("1", "2", "3")
}

func TestWhatWasReadOfAResetConnectionRunsNoFurther(t *testing.T) {
	r, p := sendStarved(t)
	p.expect("1")
	must(t, p.Conn.(*net.TCPConn).SetLinger(0))
	must(t, p.Close())
	eventually(t, "the connection ends", func() bool { return r.Stats().Connections == 0 })
	if stats := r.Stats(); stats.Refused == 0 {
		t.Errorf("all %d requests that had been read ran", stats.Commands)
	}
}

func TestASplitRequestHasOneDeadline(t *testing.T) {
	const wait = 50 * time.Millisecond
	r := startOneShard(t, time.Hour)
	p := r.dial()
	r.backend.hold()
	for i := range 30 { // as one batch would hold up nobody else
		r.dial().send(increments(100*i, 100)...)
	}
	eventually(t, "the window is full, and late", func() bool {
		n := r.backend.heldCalls()
		time.Sleep(4 * wait)
		return n >= 64 && n == r.backend.heldCalls()
	})
	p.send("PING", "DEL a b c")
	p.expect("PONG")
	time.Sleep(wait)
	var waited []time.Duration
	eventually(t, "all parts are let in", func() bool {
		var calls []*call.Call
		r.backend.locked(func() { calls, r.backend.held = r.backend.held, nil })
		for _, c := range calls {
			if len(c.Partition) == 1 {
				waited = append(waited, c.Waited)
			}
			endAs(c, call.Refused, "later")
		}
		return len(waited) == 3
	})
	if r.backend.release(); slices.Min(waited) < wait {
		t.Errorf("the parts had waited for %v", waited)
	}
}

func TestASplitRequestIsChargedForItsParts(t *testing.T) {
	const keys, limit = 20_000, 1 << 20
	r := startRig(t, func(o *Options, _ *limits) { o.Budget = budget.New(limit) })
	var request strings.Builder
	for i := range keys {
		fmt.Fprint(&request, " k", i)
	}
	r.backend.hold()
	first := r.dial()
	first.send("DEL" + request.String())
	eventually(t, "it is charged", func() bool { return r.Stats().BufferedBytes >= keys*scatter.WordBytes })
	r.dial().play("MGET" + request.String()[:5000] + " -> -TRYAGAIN: the node is at its limit…\nMGET a b -> [nil nil]")
	r.backend.release()
	first.expect("0")
	eventually(t, "all is given back", func() bool { return r.Stats().BufferedBytes < limit/2 })
}
