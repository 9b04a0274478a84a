package server

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/budget"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/lab/slow"
)

// startPatientRig starts a server that times nothing by itself.
func startPatientRig(t *testing.T, b *budget.Budget, pipelineBytes int) *rig {
	return startRig(t, func(o *Options, l *limits) {
		o.Budget, l.pipelineBytes = b, pipelineBytes
		l.patience, l.probeTime, l.roomTimeout = 1000*time.Hour, time.Hour, time.Hour
	})
}

// fill takes some of a budget until it is freed or the test ends.
func (r *rig) fill(bytes int) (free func()) {
	other := new(budget.Account)
	other.Settle(r.budget, bytes)
	free = func() { other.Settle(r.budget, 0) }
	r.t.Cleanup(free)
	return free
}

// outwait has the patrol look at the only connection for longer than its patience.
func (r *rig) outwait(before func(*conn)) {
	c := r.connections()[0]
	for range 2 * patrolsPerPatience {
		before(c)
		c.inspect(false)
	}
}

func TestRepliesToWritesAreKeptHoweverFullTheNodeIs(t *testing.T) {
	const limit, jobs = 64 << 20, 8
	r := startPatientRig(t, budget.New(limit), limit)
	p, job := r.dial(), strings.Repeat("j", 1<<20)
	for range jobs + 1 {
		p.play("RPUSH q " + job + " -> …")
	}
	r.backend.hold()
	p.send(slices.Repeat([]string{"LPOP q"}, jobs)...)
	pops := r.backend.take(t, jobs)
	r.fill(2 * limit)
	r.backend.answer(pops)
	p.expect(slices.Repeat([]string{`"` + job + `"`}, jobs)...)
	p.play(`
		LPOP q -> -TRYAGAIN: the node is at its limit…
		SET k v GET -> -TRYAGAIN: the node is at its limit…
		SET k get -> OK
		LLEN q -> 1`)
}

func TestAPipelineIsReadByTheSizeOfItsReplies(t *testing.T) {
	const size, pops = 100_000, 200
	r := startPatientRig(t, nil, probeCalls*size/2)
	p, job := r.dial(), strings.Repeat("j", size)
	p.play("SET k " + job + " -> OK")
	r.backend.hold()
	p.send(append([]string{"PING"}, slices.Repeat([]string{"GETEX k PERSIST"}, pops)...)...)
	p.expect("PONG") // sent only when the reader stops
	probes := r.backend.take(t, probeCalls)

	r.backend.hold()
	r.backend.answer(probes[:1])
	p.expect(`"jjj…"`)
	r.backend.answer(probes[1:2])
	p.expect(`"jjj…"`)
	last := r.backend.take(t, 1) // which had been read already
	r.backend.answer(append(probes[2:], last...))
	p.expect(slices.Repeat([]string{`"` + job + `"`}, pops-2)...)
}

func TestWholePipelinesFinishInTurnWhileTheBudgetIsSpent(t *testing.T) {
	slow.SkipIfShort(t)
	const limit, clients, requests = 64 << 20, 3, 2500
	r := startPatientRig(t, budget.New(limit), limit)
	r.fill(limit)
	word := strings.Repeat("x", 10_000)
	for range clients {
		p := r.dial()
		p.send(slices.Repeat([]string{"ECHO " + word}, requests)...)
		p.expect(slices.Repeat([]string{`"` + word + `"`}, requests)...)
	}
}

func TestARequestIsNotTimedWhileTheNodeDoesNotReadIt(t *testing.T) {
	r := startPatientRig(t, nil, 1<<20)
	p, large := r.dial(), strings.Repeat("x", 8<<20)
	p.play("SET large " + large + " -> OK")
	r.backend.locked(func() { r.backend.far = true })
	r.backend.hold()
	p.send("GET large", "GET large", "GET large")
	r.backend.answer(r.backend.take(t, 3))
	c := r.connections()[0]
	eventually(t, "the reply waits", func() bool { return c.output.Held() > 0 })
	p.sendRaw("*2\r\n$4\r\nECHO\r\n$100000\r\n" + large[:100_000] + "\r\n")
	eventually(t, "the node has stopped reading", func() (stopped bool) {
		c.mu.Lock() // so that it stays so
		defer c.mu.Unlock()
		if stopped = c.midRequest.Load() && c.suspended.Load(); stopped {
			r.outwait(func(c *conn) { c.sightings.deafFor = 0 })
		}
		return stopped
	})
	p.expectLengths(len(large), len(large), len(large), 100_000)
}

func TestAClientIsNotDeafWhileItsPipelineWaitsForTheNode(t *testing.T) {
	r := startPatientRig(t, nil, 64<<20)
	p := r.dial()
	p.play("SET large " + strings.Repeat("x", 8<<20) + " -> OK")
	r.backend.hold()
	p.send("GET large", "GET large", "INCR n", "SCAN 0") // which waits for the write
	write := r.backend.take(t, 1)
	r.outwait(func(c *conn) {
		c.task.Wake()
		eventually(t, "the connection waits", c.heldBack.Load)
	})
	r.backend.answer(write)
	p.expectLengths(8<<20, 8<<20)
	p.expect("1", "[…]")
}

func (p *peer) expectLengths(lengths ...int) {
	p.t.Helper()
	for _, want := range lengths {
		if got := p.receive(); len(got.Bytes) != want {
			p.t.Fatalf("got %.100q, want %d bytes", got.Bytes, want)
		}
	}
}

func TestWritesThatReturnDataAreNotSentAgainByANodeThatIsOverrun(t *testing.T) {
	const limit, requests, answered = 64 << 20, 1400, 50
	buffers, other, tried := budget.New(limit), new(budget.Account), map[string]bool{}
	r := startRig(t, func(o *Options, _ *limits) {
		o.Budget = buffers
		o.Backend = &fickleBackend{fakeBackend: o.Backend.(*fakeBackend), refuses: func(k *call.Call) string {
			if tried[string(k.Partition)] {
				t.Errorf("%s was sent again", k.Partition)
			}
			if tried[string(k.Partition)] = true; len(tried) <= answered {
				return ""
			}
			other.Settle(buffers, 2*limit)
			return busy
		}}
	})
	var pops []string
	for i := range requests {
		pops = append(pops, fmt.Sprint("LPOP user", 1000+i))
	}
	p := r.dial()
	p.send(pops...)
	p.expect(slices.Repeat([]string{"nil"}, answered)...)
	p.expect(slices.Repeat([]string{"-TRYAGAIN: …"}, requests-answered)...)
	backend := r.options.Backend.(*fickleBackend)
	backend.mu.Lock()
	defer backend.mu.Unlock()
	other.Settle(buffers, 0)
}

func TestABatchIsSentAgainOnlyAsItsRepliesHaveRoom(t *testing.T) {
	const share, size, count = 8 << 20, 256 << 10, 400
	r := startRig(t, func(_ *Options, l *limits) { l.pipelineBytes, l.probeTime = share, 0 })
	r.stopWindows()
	p, key := r.dial(), strings.Repeat("k", 200)
	p.play("SET " + key + " " + strings.Repeat("x", size) + " -> OK")
	must(t, p.Conn.(*net.TCPConn).SetReadBuffer(size))
	r.backend.hold()
	p.send(slices.Repeat([]string{"GETEX " + key + " PERSIST"}, count)...)
	calls := r.backend.take(t, count)
	r.backend.answer(calls[:1])
	for _, c := range calls[1:] {
		endAs(c, call.Refused, busy)
	}
	for read := range count {
		var ran int
		r.backend.locked(func() { ran = int(r.backend.position) - 1 })
		if (ran-read)*size > 4*share { // of which the sockets hold some
			t.Fatalf("%d writes have run whose replies are unread", ran-read)
		}
		p.expectLengths(size)
	}
}

// What is left in the socket would get a fresh deadline, even from a client that may be held up.
func TestRequestsBehindAWaitForAReplysSizeAreDatedAsTheyCome(t *testing.T) {
	r := startPatientRig(t, nil, 1<<20)
	p := r.dial()
	r.backend.hold()
	p.send(append([]string{"PING"}, slices.Repeat([]string{"LPOP q"}, probeCalls+1)...)...)
	p.expect("PONG") // sent only when the reader stops
	p.send("INCR k")
	r.awaitConn("the request has been read", func(c *conn) bool { return c.input.Bytes() > 0 })
	r.resume()
}
