package server

import (
	"bytes"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/budget"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/lab/knownbug"
	"github.com/homestead-db/homestead/internal/lab/slow"
	"github.com/homestead-db/homestead/internal/redis/admission"
	"github.com/homestead-db/homestead/internal/redis/inbound"
	"github.com/homestead-db/homestead/internal/redis/library"
	"github.com/homestead-db/homestead/internal/redis/outbound"
)

// dialAs returns a client that has named its library.
func (r *rig) dialAs(library string) *peer {
	p := r.dial()
	p.play("CLIENT SETINFO LIB-NAME " + library + " -> OK")
	return p
}

// awaitConn stands in for the answers and timers that wake the only connection.
func (r *rig) awaitConn(what string, done func(*conn) bool) {
	c := r.connections()[0]
	eventually(r.t, what, func() bool {
		c.task.Wake()
		c.mu.Lock()
		defer c.mu.Unlock()
		return done(c)
	})
}

// resume answers the calls that are held, once there are any, and runs later ones at once.
func (r *rig) resume() {
	eventually(r.t, "a call has started", func() (started bool) {
		r.backend.locked(func() {
			for _, c := range r.backend.held {
				r.backend.run(c)
				go c.Done(c)
			}
			if started = len(r.backend.held) > 0; started {
				r.backend.held, r.backend.holding = nil, false
			}
		})
		return started
	})
}

// age makes all that a connection has been sent older. The caller holds its lock.
func (c *conn) age(by time.Duration) {
	c.input.Backdate(by)
}

// sendAside sends so many bytes that they may have to wait.
func (p *peer) sendAside(requests []byte) <-chan error {
	sent := make(chan error, 1)
	go func() {
		_, err := p.Write(requests)
		sent <- err
	}()
	return sent
}

// largeIncrements returns requests of 5 kB. Of these, largeCount are more than a window and both sockets hold.
func largeIncrements(count int) []byte {
	return bytes.Repeat(resp.AppendCommand(nil, "HS.DO", "k", "RUN", "3", "SET", "{k}v", strings.Repeat("x", 5000), "2", "INCR", "k"), count)
}

const largeCount = 12_000

func TestTraitsGoByWhatAConnectionSays(t *testing.T) {
	const name = "CLIENT SETINFO LIB-NAME "
	for opening, want := range map[string]library.Traits{
		"PING":                                library.Patient | library.NeedsReplicas,
		"CLIENT SETNAME shop":                 library.Patient | library.NeedsReplicas,
		"HELLO 3":                             0,
		name + "shop":                         0,
		name + "shop\nCLIENT SETNAME patient": library.Patient,
		name + "shop\nCLIENT SETNAME patient-web": 0,
		name + "go-redis(,go1.26)":                traitsOf("go-redis"),
		name + "go-redis(patient,go1.26)":         traitsOf("go-redis") | library.Patient,
		name + "go-redis\ninfo":                   traitsOf("go-redis"),
		name + "valkey-py":                        traitsOf("redis-py"),
		name + "valkey":                           traitsOf("rueidis"),
		name + "iovalkey":                         traitsOf("ioredis"),
		"SELECT 0\ninfo":                          traitsOf("ioredis")&^library.ResendsOnlyUnanswered | library.OpensLikeIoredis,
		"INFO":                                    library.Patient | library.NeedsReplicas,
		"info server":                             library.Patient | library.NeedsReplicas,
		strings.Repeat("PING\n", 5) + "info":      library.Patient | library.NeedsReplicas,
	} {
		r := startRig(t, nil)
		r.dial().play(strings.ReplaceAll(opening, "\n", " -> …\n") + " -> …")
		if got := r.connections()[0].allTraits(); got != want {
			t.Errorf("after %q it has %b, want %b", opening, got, want)
		}
	}
}

func TestOnlyAClientThatIsKnownToWaitIsSlowedPastTheDeadline(t *testing.T) {
	const count = 4000 // more than a window takes
	for opening, refused := range map[string]bool{
		"CLIENT SETINFO LIB-NAME go-redis(,go1.26)": true, "CLIENT SETINFO LIB-NAME other": true, "HELLO 3": true,
		"CLIENT SETINFO LIB-NAME go-redis(patient,go1.26)": false, "CLIENT SETINFO LIB-NAME redis-py": false, "PING": false,
	} {
		t.Run(opening, func(t *testing.T) {
			r := startRig(t, func(_ *Options, l *limits) { l.roomTimeout = time.Hour })
			p := r.dial()
			p.play(opening + " -> …")
			r.backend.hold()
			p.send(slices.Repeat([]string{"INCR k"}, count)...)
			started := r.awaitBacklog(count, func(c *conn) { c.age(time.Hour) })
			r.backend.answer(started)
			for i := range count {
				if refused && i >= len(started) {
					p.expect("-TRYAGAIN: batch too long")
				} else {
					if reply := p.receive(); reply.Kind != resp.Integer {
						t.Fatalf("request %d got %s", i, reply)
					}
				}
			}
			p.play("SET k 0 -> OK")
		})
	}
}

func TestTheWaitInALongPipelineCountsAgainstItsCalls(t *testing.T) {
	const count = 4000
	r := startRig(t, func(_ *Options, l *limits) { l.roomTimeout = time.Hour })
	p := r.dialAs("go-redis")
	r.backend.hold()
	p.send(slices.Repeat([]string{"INCR k"}, count)...)
	var started []*call.Call
	r.awaitConn("the batch waits", func(c *conn) bool {
		if c.input.BusyBytes >= count*len(resp.AppendCommand(nil, "INCR", "k")) && c.output.Places() > 0 {
			c.age(time.Minute)
			r.backend.locked(func() { started, r.backend.held = r.backend.held, nil })
		}
		return started != nil
	})
	r.backend.answer(started)
	eventually(t, "another call has started", func() bool { return r.backend.heldCalls() > 0 })
	r.backend.locked(func() {
		if waited := r.backend.held[0].Waited; waited < time.Minute {
			t.Errorf("it has waited only %v", waited)
		}
	})
	r.resume()
}

func TestAScanExcusesNothingBehindIt(t *testing.T) {
	r := startRig(t, func(_ *Options, l *limits) { l.roomTimeout = time.Hour })
	p := r.dialAs("go-redis")
	r.backend.hold()
	p.send("INCR k", "SCAN 0", "INCR k")
	r.awaitConn("it waits", func(c *conn) bool {
		if c.output.Places() > 0 {
			c.age(time.Hour)
		}
		return c.output.Places() > 0
	})
	r.resume()
	p.expect("1", "-TRYAGAIN: batch too long", "-TRYAGAIN: batch too long")
}

func TestARoundIsSentAgainOnlyWhileItsClientWaits(t *testing.T) {
	const count = 100
	for library, repeated := range map[string]int{"go-redis": 0, "redis-py": count - 2, "go-redis(patient)": count - 1} {
		t.Run(library, func(t *testing.T) {
			r := startRig(t, func(_ *Options, l *limits) { l.roomTimeout = time.Hour })
			r.stopWindows()
			p := r.dialAs(library)
			r.backend.hold()
			p.send(slices.Repeat([]string{"INCR k"}, count)...)
			calls := r.backend.take(t, count)
			r.backend.answer(calls[:1])
			p.expect("1")
			r.awaitIdle()
			c := r.connections()[0]
			c.mu.Lock()
			c.input.Deep, c.queue.poppedAt = true, c.queue.poppedAt-time.Hour
			for k := c.output.First(); k != nil; k = k.place.Next() {
				k.since -= time.Hour
			}
			for _, k := range calls[1:] {
				endAs(k, call.Refused, busy)
			}
			c.mu.Unlock()
			p.expect(slices.Repeat([]string{"-" + tryAgain + busy}, count-1-repeated)...)
			for i := range repeated {
				p.expect(fmt.Sprint(i + 2))
			}
		})
	}
}

func TestNoWaitHoldsUpASenderThatCannotBearIt(t *testing.T) {
	slow.SkipIfShort(t)
	for name, wait := range map[string]struct {
		opening string
		adjust  func(*limits)
	}{
		"for a window":        {"", func(*limits) {}},
		"for a SCAN":          {"SET other v\r\nSCAN 0\r\n", func(*limits) {}},
		"for a reply's size":  {strings.Repeat("LPOP other\r\n", probeCalls+1), func(l *limits) { l.probeTime = time.Hour }},
		"for its share again": {"SET other v\r\n", func(l *limits) { l.pipelineBytes = 1 << 20 }},
	} {
		t.Run(name, func(t *testing.T) {
			r := startRig(t, func(_ *Options, l *limits) { l.roomTimeout = time.Hour; wait.adjust(l) })
			p := r.dialAs("redis-py")
			r.backend.hold()
			must(t, <-p.sendAside(append([]byte(wait.opening), largeIncrements(largeCount)...)))
			r.resume()
			p.expect(slices.Repeat([]string{"…"}, strings.Count(wait.opening, "\n"))...)
			for i := range largeCount {
				p.expect(fmt.Sprintf("…OK %d]]", i+1))
			}
		})
	}
}

func TestABatchThatOutgrowsMemoryIsRefusedAndNotHeldUp(t *testing.T) {
	r := startRig(t, func(o *Options, l *limits) { o.Budget, l.roomTimeout = budget.New(16<<20), time.Hour })
	p := r.dialAs("redis-py")
	r.backend.hold()
	must(t, <-p.sendAside(largeIncrements(largeCount)))
	if held := r.Stats().BufferedBytes; held > 18<<20 {
		t.Errorf("%d bytes are buffered", held)
	}
	r.resume()
	ran := 0
	for range largeCount {
		if reply := p.receive().String(); strings.HasSuffix(reply, fmt.Sprintf("OK %d]]", ran+1)) {
			ran++
		} else if !strings.HasPrefix(reply, "-"+tryAgain) {
			t.Fatalf("after %d had run, it was sent %s", ran, reply)
		}
	}
	p.play(fmt.Sprintf("INCR k -> %d", ran+1))
}

// Its replies are over its share from the start, and the refusals alone are many times that.
func TestASenderThatReadsNothingMeanwhileIsNeverStuck(t *testing.T) {
	slow.SkipIfShort(t)
	const share, count, size = 4 << 20, 1_500_000, 4 << 20
	for _, opening := range []string{"CLIENT SETINFO LIB-NAME redis-py", "PING"} {
		r := startRig(t, func(o *Options, l *limits) {
			o.Budget, l.pipelineBytes, l.roomTimeout, l.patience = budget.New(4*share), share, time.Hour, 1000*time.Hour
		})
		p := r.dial()
		p.play(opening + " -> …\nSET large " + strings.Repeat("x", size) + " -> OK")
		p.send(slices.Repeat([]string{"GET large"}, 4)...)
		sent := p.sendAside(bytes.Repeat(resp.AppendCommand(nil, "GET", strings.Repeat("k", 20)), count))
		for began := time.Now(); len(sent) == 0; time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > 5*time.Minute {
				t.Fatal("the sender is stuck")
			}
			r.outwait(func(c *conn) { c.sightings.stalledFor = 0 }) // as only the host makes this sender stall
		}
		must(t, <-sent)
		for range 4 + count {
			if reply := p.receive(); reply.Kind == resp.Error && !bytes.HasPrefix(reply.Bytes, []byte(tryAgain)) {
				t.Fatalf("it was sent %s", reply)
			}
		}
		p.play("INCR k -> 1")
	}
}

func TestABatchThatIsOutOfTimeWaitsInNoLine(t *testing.T) {
	const limit, count = 64 << 20, 20_000
	r := startRig(t, func(o *Options, l *limits) { o.Budget, l.roomTimeout = budget.New(limit), time.Hour })
	r.fill(limit)
	defer r.budget.Await(func() {}).Leave() // a first in line that never moves
	p := r.dialAs("go-redis")
	r.backend.hold()
	p.sendAside(bytes.Repeat([]byte("INCR k\r\n"), count))
	r.awaitConn("it has been through them all", func(c *conn) bool {
		if c.inLine.Load() {
			c.age(time.Hour)
		}
		return c.requests.Load() == 1+count
	})
	r.resume()
	p.expect(slices.Repeat([]string{"…"}, count-1)...)
	p.expect("-TRYAGAIN: …")
}

func TestAWriterThatStallsAmidARequestIsKept(t *testing.T) {
	r := startPatientRig(t, nil, 1<<20)
	p := r.dial()
	p.play("INCR k -> 1")
	stall := func(start string) {
		p.sendRaw(start)
		r.awaitConn("it is taken in", func(c *conn) bool { return len(c.input.Partial) == len(start) && c.work == nil })
		r.outwait(func(c *conn) { c.suspended.Store(false) })
	}
	stall("*2\r\n$4\r\nINCR\r\n$1")
	p.sendRaw("\r\nk\r\n")
	p.expect("2")

	half := strings.Repeat("x", 100_000)
	stall("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$200000\r\n" + half)
	p.expect("-TRYAGAIN: request not completed within…")
	eventually(t, "its memory is free", func() bool { return r.Stats().BufferedBytes == 0 })
	p.sendRaw(half + "\r\n")
	p.play("INCR k -> 3")
}

func TestAWriterThatTakesNoRepliesIsKeptUntilAnOrder(t *testing.T) {
	r := startPatientRig(t, nil, 64<<20)
	p := r.dial()
	p.play("SET large " + strings.Repeat("x", 8<<20) + " -> OK")
	must(t, p.Conn.(*net.TCPConn).SetReadBuffer(1<<20))
	deafen := func() {
		p.send("GET large", "GET large", "GET large")
		r.awaitConn("the replies wait", func(c *conn) bool { return c.output.Waiting() > 16<<20 && c.work == nil })
		r.outwait(func(*conn) {})
	}
	deafen()
	eventually(t, "the patrol has noticed", func() bool {
		r.outwait(func(*conn) {})
		return r.connections()[0].deaf.Load()
	})
	p.expectLengths(8<<20, 8<<20, 8<<20)
	deafen()
	r.dial().play("CLIENT KILL ID 7 -> 0\nCLIENT KILL ADDR " + p.LocalAddr().String() + " -> 1")
	eventually(t, "it is gone", func() bool { return r.Stats().Connections == 1 && r.Stats().BufferedBytes == 0 })
}

// A socket announces its input once, and a full one gets no more.
func TestAWaitLeavesNothingInASocketThatHadFilledBeforeIt(t *testing.T) {
	r := startRig(t, func(_ *Options, l *limits) { l.roomTimeout = time.Hour })
	r.stopWindows()
	for i := range r.windows {
		others, _ := r.windows[i].writes.Enter(admission.Applicant{Bytes: 1 << 30, Again: true}, 0)
		defer r.windows[i].writes.Abandon(others, 0)
	}
	p := r.dialAs("redis-py")
	r.awaitIdle()
	c, batch := r.connections()[0], strings.Repeat("INCR k\r\n", 3*inbound.ReadBytes/2/len("INCR k\r\n"))
	stopped, resume := make(chan struct{}), make(chan struct{})
	r.options.Loop.Post(func() {
		close(stopped)
		<-resume
	})
	<-stopped
	p.sendRaw(batch)
	eventually(t, "it has arrived", func() bool { return c.socket.Unread() == len(batch) })
	close(resume)
	eventually(t, "it is taken in", func() bool { return c.socket.Unread() == 0 })
	c.abort()
}

// Each of these runs alone, so a pipeline of them takes a round trip for each.
func TestACommandThatRunsAloneExcusesNothingBehindIt(t *testing.T) {
	for _, request := range []string{"BLPOP jobs 0", "DBSIZE", "INFO keyspace"} {
		t.Run(request, func(t *testing.T) {
			r := startRig(t, func(_ *Options, l *limits) { l.roomTimeout = time.Hour })
			p := r.dialAs("go-redis")
			p.play("RPUSH jobs a b -> 2")
			r.backend.locked(func() { r.backend.holdsCounts = true })
			r.backend.hold()
			p.send(request, request, "INCR k")
			eventually(t, "it has started", func() bool { return r.backend.heldCalls() > 0 })
			r.awaitConn("it is old", func(c *conn) bool { c.age(time.Hour); return true })
			r.resume()
			p.expect("…", "-TRYAGAIN: batch too long", "-TRYAGAIN: batch too long")
		})
	}
}

func TestACountHasOnlyWhatIsLeftOfItsTime(t *testing.T) {
	r := startRig(t, func(_ *Options, l *limits) { l.roomTimeout = time.Hour })
	p := r.dialAs("go-redis")
	r.backend.locked(func() { r.backend.holdsCounts = true })
	r.backend.hold()
	p.send("INCR k", "DBSIZE")
	write := r.backend.take(t, 1)
	r.backend.hold()
	r.awaitConn("it is old", func(c *conn) bool { c.age(time.Minute); return true })
	r.backend.answer(write)
	for _, k := range r.backend.take(t, r.backend.cluster.Shards) {
		if k.Waited < time.Minute {
			t.Errorf("it has waited only %v", k.Waited)
		}
		endAs(k, call.Refused, "dark")
	}
	p.expect("1", "-TRYAGAIN: …")
}

func TestAWriterThatTakesNoRepliesGivesUpTheirMemoryOnceOthersNeedIt(t *testing.T) {
	const limit, size, count = 64 << 20, 1 << 20, 40
	r := startPatientRig(t, budget.New(limit), limit)
	p := r.dial()
	p.play("SET large " + strings.Repeat("x", size) + " -> OK")
	must(t, p.Conn.(*net.TCPConn).SetReadBuffer(size))
	p.send(slices.Repeat([]string{"GET large", "INCR k"}, count)...)
	r.awaitConn("the replies wait", func(c *conn) bool {
		return c.requests.Load() == 1+2*count && c.output.Places() == 0 && c.work == nil
	})
	r.fill(limit - 4*size)
	eventually(t, "there is room again", func() bool {
		r.outwait(func(*conn) {})
		return !r.budget.Exhausted()
	})
	dropped := 0
	for i := range count {
		if reply := p.receive(); reply.Kind == resp.Error && bytes.HasPrefix(reply.Bytes, []byte(unknown)) {
			dropped++
		} else if len(reply.Bytes) != size {
			t.Fatalf("read %d got %.100s", i, reply)
		}
		p.expect(fmt.Sprint(i + 1))
	}
	if p.play("PING -> PONG"); dropped == 0 {
		t.Error("no reply was dropped")
	}
}

func TestAWriterThatStallsAmidAReplyGivesUpItsMemory(t *testing.T) {
	const limit, size, count = 64 << 20, 1 << 20, 14
	r := startPatientRig(t, budget.New(limit), limit)
	p := r.dial()
	p.play("SET {k}large " + strings.Repeat("x", size) + " -> OK")
	must(t, p.Conn.(*net.TCPConn).SetReadBuffer(outbound.ChunkBytes))
	p.send("MGET" + strings.Repeat(" {k}large", count))
	r.awaitConn("the reply waits", func(c *conn) bool { return c.output.Waiting() > 4*size && c.work == nil })
	r.fill(limit - 2*size)
	r.outwait(func(*conn) {})
	r.awaitConn("it has given up what it can", func(c *conn) bool { return c.deaf.Load() && !c.inTheWay.Load() && c.work == nil })
	knownbug.Expect(t, "stalled-writers-keep-the-buffers", func(t testing.TB) {
		if r.budget.Exhausted() {
			t.Error("other clients have no room")
		}
	})
}

func TestAnOldCallOnASharedConnectionCostsANewOneNothing(t *testing.T) {
	r := startRig(t, func(_ *Options, l *limits) { l.roomTimeout = time.Hour })
	p := r.dialAs("go-redis")
	r.backend.hold()
	p.send("INCR first")
	calls := r.backend.take(t, 1)
	r.awaitIdle()
	r.awaitConn("it is old", func(c *conn) bool { c.age(time.Hour); c.input.Deep = true; return true })
	p.send("INCR second")
	r.awaitConn("it is taken", func(c *conn) bool { return c.requests.Load() == 3 })
	r.backend.answer(calls)
	p.expect("1", "1")
}

func TestAWaitInVainForARedirectCountsAgainstTheRequest(t *testing.T) {
	r := startRoutedRig(t, func(l *limits) { l.roomTimeout = time.Hour })
	p := r.dialNamed("node-redis")
	r.backend.hold()
	p.send("INCR b", "INCR c")
	calls := r.backend.take(t, 2)
	if waited := calls[1].Waited; waited < r.limits.PassingTime {
		t.Errorf("it has waited only %v", waited)
	}
	r.backend.answer(calls)
}

func traitsOf(name string) library.Traits { return library.Greeting{Library: name}.Traits() }
