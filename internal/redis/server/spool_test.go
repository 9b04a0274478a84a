package server

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/lab/knownbug"
	"github.com/homestead-db/homestead/internal/redis/resp"
)

// spoolCount requests of 5 kB are more than a window, a backlog and both sockets hold.
const spoolCount = 12_000

// startSpooling has redis-py send a batch to a backend that answers nothing.
func startSpooling(t *testing.T, adjust func(*Scratch, *limits)) (r *rig, p *peer, sent <-chan error) {
	return startSpoolingBehind(t, "", adjust)
}

func startSpoolingRig(t *testing.T, adjust func(*Scratch, *limits)) (r *rig, p *peer) {
	scratch := &Scratch{Dir: t.TempDir(), HasRoom: func() bool { return true }, Hangs: func() bool { return false }, Patience: time.Hour}
	r = startRig(t, func(o *Options, l *limits) {
		o.Scratch, l.roomTimeout = scratch, time.Hour
		adjust(scratch, l)
	})
	p = r.dial()
	p.play("CLIENT SETINFO LIB-NAME redis-py -> OK")
	r.backend.hold()
	return r, p
}

// startSpoolingBehind opens startSpooling's batch with other requests.
func startSpoolingBehind(t *testing.T, opening string, adjust func(*Scratch, *limits)) (r *rig, p *peer, sent <-chan error) {
	r, p = startSpoolingRig(t, adjust)
	var batch strings.Builder
	batch.WriteString(opening)
	for i := range spoolCount {
		fmt.Fprintf(&batch, "HS.DO k RUN 3 SET {k}v %05000d 3 INCRBY k %d\r\n", i, i)
	}
	result := make(chan error, 1)
	go func() {
		_, err := io.WriteString(p, batch.String())
		result <- err
	}()
	return r, p, result
}

// awaitSending stands in for the answers and timers that wake a connection which waits for room.
func (r *rig) awaitSending(what string, done func(*conn) bool) {
	c := r.connections()[0]
	eventually(r.t, what, func() bool {
		c.task.Wake()
		c.mu.Lock()
		defer c.mu.Unlock()
		return done(c)
	})
}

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

func expectReplies(p *peer) {
	for i := range spoolCount {
		p.expect(fmt.Sprintf("…OK %d]]", i*(i+1)/2))
	}
}

func expectWholeBatch(r *rig, p *peer) {
	r.resume()
	expectReplies(p)
	eventually(r.t, "the file is gone", func() bool { return r.spools.Load() == 0 && r.spooled.Load() == 0 })
}

func TestRedisPyIsNotHeldUpInSendingABatch(t *testing.T) {
	r, p, sent := startSpooling(t, func(*Scratch, *limits) {})
	r.awaitSending("all is sent", func(*conn) bool { return len(sent) > 0 })
	must(t, <-sent)
	if names, err := os.ReadDir(r.options.Scratch.Dir); err != nil || len(names) > 0 {
		t.Errorf("the folder has %v: %v", names, err)
	}
	expectWholeBatch(r, p)
}

func TestNoWaitHoldsRedisPyUpInSending(t *testing.T) {
	for name, wait := range map[string]struct {
		opening string
		adjust  func(*Scratch, *limits)
	}{
		"for a SCAN":          {"SET other v\r\nSCAN 0\r\n", func(*Scratch, *limits) {}},
		"for a reply's size":  {strings.Repeat("LPOP other\r\n", probeCalls+1), func(_ *Scratch, l *limits) { l.probeTime = time.Hour }},
		"for its share again": {"SET other v\r\n", func(_ *Scratch, l *limits) { l.pipelineBytes = 1 << 20 }},
	} {
		t.Run(name, func(t *testing.T) {
			r, p, sent := startSpoolingBehind(t, wait.opening, wait.adjust)
			eventually(t, "all is sent", func() bool { return len(sent) > 0 })
			must(t, <-sent)
			r.resume()
			for range strings.Count(wait.opening, "\n") {
				p.expect("…")
			}
			expectReplies(p)
		})
	}
}

func TestABatchThatTheDiskCannotTakeIsSlowed(t *testing.T) {
	for name, adjust := range map[string]func(*Scratch, *limits){
		"no folder": func(s *Scratch, _ *limits) { s.Dir += "/missing" },
		"the limit": func(_ *Scratch, l *limits) { l.spoolBytes = 3 * spoolChunk },
	} {
		t.Run(name, func(t *testing.T) {
			r, p, sent := startSpooling(t, adjust)
			r.awaitSending("the spool is full", func(c *conn) bool { return c.spool != nil && c.spool.full })
			if held := r.spooled.Load(); held > r.limits.spoolBytes {
				t.Errorf("the file has %d bytes", held)
			}
			expectWholeBatch(r, p)
			must(t, <-sent)
		})
	}
}

// sendPlainBatch sends so many requests of startSpooling's size as redis-py does, which the census can follow.
func sendPlainBatch(p *peer, count int) <-chan error {
	request := resp.AppendCommand(nil, "HS.DO", "k", "RUN", "3", "SET", "{k}v", strings.Repeat("x", 5000), "2", "INCR", "k")
	sent := make(chan error, 1)
	go func() {
		_, err := p.Write(bytes.Repeat(request, count))
		sent <- err
	}()
	return sent
}

// withoutSpool has the ways in which a batch finds no room on the disk.
var withoutSpool = map[string]func(*Scratch, *limits){
	"a full disk":       func(s *Scratch, _ *limits) { s.HasRoom = func() bool { return false } },
	"a disk that hangs": func(s *Scratch, _ *limits) { s.Hangs = func() bool { return true } },
	"no folder":         func(s *Scratch, _ *limits) { s.Dir += "/missing" },
	"the limit":         func(_ *Scratch, l *limits) { l.spoolBytes = 3 * spoolChunk },
}

func TestRedisPyIsNotHeldUpByAFullDisk(t *testing.T) {
	for name, adjust := range withoutSpool {
		t.Run(name, func(t *testing.T) {
			r, p := startSpoolingRig(t, func(s *Scratch, l *limits) { adjust(s, l); l.holdTime = 50 * time.Millisecond })
			sent := sendPlainBatch(p, spoolCount)
			r.awaitSending("all is sent", func(*conn) bool { return len(sent) > 0 })
			must(t, <-sent)
			r.resume()
			ran := 0
			for range spoolCount {
				if reply := p.receive().String(); strings.HasSuffix(reply, fmt.Sprintf("OK %d]]", ran+1)) {
					ran++
				} else if !strings.Contains(reply, tryAgain+string(causeStalled)) {
					t.Fatalf("after %d had run, it was sent %s", ran, reply)
				}
			}
			p.play("PING -> PONG")
			r.awaitIdle()
			p.play(fmt.Sprintf("INCR k -> %d", ran+1))
			eventually(t, "all is given back", func() bool { return r.spools.Load() == 0 && r.spooled.Load() == 0 && r.budget.Used() == 0 })
		})
	}
}

func TestWithoutTheDiskABatchIsRefusedOnlyIfItIsBothLargeAndSlow(t *testing.T) {
	for name, adjust := range withoutSpool {
		for count, holdTime := range map[int]time.Duration{maxAheadBytes / 5200: time.Nanosecond, spoolCount / 2: time.Hour} {
			t.Run(fmt.Sprint(name, count), func(t *testing.T) {
				r, p := startSpoolingRig(t, func(s *Scratch, l *limits) { adjust(s, l); l.holdTime = holdTime })
				p.send("SET other v", "SCAN 0") // behind which all is spooled
				r.awaitSending("it waits", func(c *conn) bool { return c.queue.calls > 0 && c.socket.Unread() == 0 })
				sent := sendPlainBatch(p, count)
				r.awaitSending("it has no file", func(c *conn) bool { return c.heldUpUntil != 0 && (holdTime == time.Hour || len(sent) > 0) })
				r.resume()
				p.expect("OK", "[…]")
				for i := range count {
					p.expect(fmt.Sprintf("…OK %d]]", i+1))
				}
				must(t, <-sent)
			})
		}
	}
}

func TestRedisPyIsNotHeldUpByASlowDisk(t *testing.T) {
	var writes atomic.Int32
	r, p := startSpoolingRig(t, func(s *Scratch, l *limits) {
		l.holdTime = time.Millisecond
		s.HasRoom = func() bool { time.Sleep(l.holdTime); writes.Add(1); return true }
	})
	sent := sendPlainBatch(p, spoolCount)
	r.awaitSending("all is sent", func(*conn) bool { return len(sent) > 0 })
	must(t, errors.Join(<-sent, p.Conn.(*net.TCPConn).SetLinger(0), p.Close()))
	r.resume()
	knownbug.Expect(t, "slowed-batch-repeats-in-asyncio", func(t testing.TB) {
		if n := writes.Load(); n > 20 {
			t.Errorf("the sender waited for %d writes, each as long as it may be held up in all", n)
		}
	})
}

func TestTheSpoolOfAResetConnectionIsDropped(t *testing.T) {
	r, p, sent := startSpooling(t, func(*Scratch, *limits) {})
	r.awaitSending("all is sent", func(*conn) bool { return len(sent) > 0 })
	must(t, <-sent)
	must(t, p.Conn.(*net.TCPConn).SetLinger(0))
	must(t, p.Close())
	r.resume()
	eventually(t, "it has ended", func() bool { return r.Stats().Connections == 0 && r.spools.Load() == 0 })
	if ran := r.Stats().Commands; ran > spoolCount/2 {
		t.Errorf("%d requests ran", ran)
	}
}

func TestABatchIsAnsweredWhileTheDiskIsFrozen(t *testing.T) {
	var writes atomic.Int32
	thaw := make(chan struct{})
	r, p, sent := startSpooling(t, func(s *Scratch, _ *limits) {
		s.Patience = 10 * time.Millisecond
		s.HasRoom = func() bool { writes.Add(1); <-thaw; return true }
	})
	r.awaitSending("a write hangs", func(*conn) bool { return writes.Load() > 0 })
	r.resume()
	expectReplies(p)
	must(t, <-sent)
	if n := writes.Load(); n != 1 {
		t.Errorf("%d writes were begun", n)
	}
	close(thaw)
	eventually(t, "all is given back", func() bool {
		return r.spools.Load() == 0 && r.spooled.Load() == 0 && r.overdueWrites.Load() == 0
	})
}

func TestNoSpoolIsBegunOnADiskThatHangs(t *testing.T) {
	var asked atomic.Bool
	r, p, sent := startSpooling(t, func(s *Scratch, _ *limits) {
		s.Hangs = func() bool { asked.Store(true); return true }
		s.HasRoom = func() bool { t.Error("the disk is used"); return false }
	})
	r.awaitSending("a spool is wanted", func(*conn) bool { return asked.Load() })
	expectWholeBatch(r, p)
	must(t, <-sent)
}

// A frozenFile is not read until it thaws.
type frozenFile struct {
	scratchFile
	reached atomic.Bool
	thaw    chan struct{}
}

func (f *frozenFile) ReadAt(b []byte, offset int64) (int, error) {
	f.reached.Store(true)
	<-f.thaw
	return f.scratchFile.ReadAt(b, offset)
}

// freezeReadBack returns once a batch hangs in its file, and the calls before that have had their replies.
func freezeReadBack(t *testing.T) (*rig, *peer, *frozenFile) {
	r, p, sent := startSpooling(t, func(*Scratch, *limits) {})
	file := &frozenFile{thaw: make(chan struct{})}
	r.awaitSending("all is sent", func(*conn) bool { return len(sent) > 0 })
	must(t, <-sent)
	r.awaitSending("all is stored", func(c *conn) bool {
		if c.socket.Unread() > 0 || len(c.spool.tail) == spoolChunk {
			return false
		}
		file.scratchFile, c.spool.file = c.spool.file, file
		return true
	})
	r.resume()
	r.awaitSending("it hangs, and owes no reply", func(c *conn) bool { return file.reached.Load() && c.queue.calls == 0 })
	return r, p, file
}

func TestWhatWaitedForAFrozenDiskIsRefused(t *testing.T) {
	r, p, file := freezeReadBack(t)
	sum := func() string {
		p := r.dial()
		p.send("GET k")
		return p.receive().String()
	}
	before := sum()
	time.Sleep(pauseTime)
	close(file.thaw)
	for range spoolCount - 1 {
		p.expect("…")
	}
	p.expect("…TRYAGAIN…")
	if after := sum(); after != before {
		t.Errorf("the sum went from %s to %s at the thaw", before, after)
	}
}

func TestAConnectionEndsWhileItsSpoolIsFrozen(t *testing.T) {
	r, _, file := freezeReadBack(t)
	r.connections()[0].abort()
	eventually(t, "it has ended", func() bool { return r.Stats().Connections == 0 })
	close(file.thaw)
	eventually(t, "the file is gone", func() bool { return r.spools.Load() == 0 && r.spooled.Load() == 0 })
}
