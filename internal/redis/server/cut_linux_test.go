package server

import (
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/homestead-db/homestead/internal/core/call"
)

// cut has the client's system drop all that it is sent.
func (p *peer) cut() {
	drop := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	p.control(func(fd int) error { return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &drop) })
	must(p.t, p.Conn.(*net.TCPConn).SetLinger(0))
}

func (p *peer) unsent() (bytes int) {
	p.control(func(fd int) (err error) {
		bytes, err = unix.IoctlGetInt(fd, unix.SIOCOUTQ)
		return err
	})
	return bytes
}

func (p *peer) control(f func(fd int) error) {
	raw, err := p.Conn.(*net.TCPConn).SyscallConn()
	must(p.t, err)
	must(p.t, raw.Control(func(fd uintptr) { err = f(int(fd)) }))
	must(p.t, err)
}

func TestTheBatchOfAClientThatIsCutOffRunsNoFurther(t *testing.T) {
	r := startRig(t, func(_ *Options, l *limits) { l.roomTimeout = time.Hour })
	p := r.dialAs("redis-py")
	r.backend.hold()
	must(t, <-p.sendAside(largeIncrements(largeCount)))
	eventually(t, "all has arrived", func() bool { return p.unsent() == 0 })
	p.cut()
	c := r.connections()[0]
	c.mu.Lock()
	c.output.Send([]byte("+a reply\r\n"), false, c.now)
	c.mu.Unlock()
	eventually(t, "the client is missed", func() bool { return c.socket.Unheard() >= pauseTime })
	eventually(t, "the batch has ended", func() bool {
		r.backend.release()
		return r.Stats().Commands == 1+largeCount
	})
	if refused := r.Stats().Refused; refused < largeCount/2 {
		t.Errorf("only %d requests were refused", refused)
	}
}

func TestWhatWasReadOfAClientThatIsCutOffRunsNoFurther(t *testing.T) {
	r := startRig(t, nil)
	p := r.dial()
	r.backend.hold()
	p.send("INCR k", "SCAN 0", "INCR k", "INCR k")
	calls := r.backend.take(t, 1)
	p.cut()
	c := r.connections()[0]
	c.mu.Lock()
	c.output.Send([]byte("+a reply\r\n"), false, c.now)
	c.mu.Unlock()
	eventually(t, "the client is missed", func() bool { return c.socket.Unheard() >= pauseTime })
	r.backend.answer(calls)
	eventually(t, "the batch has ended", func() bool {
		r.backend.release()
		return r.Stats().Commands == 4
	})
	r.dial().play("INCR k -> 2")
}

func TestARoundIsSentAgainOnlyForAClientThatIsStillThere(t *testing.T) {
	const count = 100
	for name, client := range map[string]struct {
		leave func(*peer, *conn)
		ran   int
	}{
		"cut off": {func(p *peer, c *conn) {
			p.cut()
			c.socket.Send([]byte("+a reply\r\n"))
			// Unheard is blind for a moment after each retransmission, and those grow rarer.
			eventually(p.t, "the client is missed", func() bool { return c.socket.Unheard() >= 4*pauseTime })
		}, 1},
		"reset": {func(p *peer, c *conn) {
			must(p.t, p.Conn.(*net.TCPConn).SetLinger(0))
			must(p.t, p.Close())
			eventually(p.t, "a write meets the reset", func() bool { c.socket.Send([]byte("+")); return c.socket.Failed() })
		}, 1},
		"done sending": {func(p *peer, c *conn) {
			must(p.t, p.Conn.(*net.TCPConn).CloseWrite())
			eventually(p.t, "its end is read", c.stopped.Load)
		}, count},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startRig(t, nil)
			r.stopWindows()
			p := r.dial()
			r.backend.hold()
			p.send(slices.Repeat([]string{"INCR k"}, count)...)
			calls := r.backend.take(t, count)
			r.awaitIdle()
			c := r.connections()[0]
			client.leave(p, c)
			c.mu.Lock()
			c.input.Deep = true
			r.backend.answer(calls[:1])
			for _, k := range calls[1:] {
				endAs(k, call.Refused, busy)
			}
			c.mu.Unlock()
			eventually(t, "the batch has ended", func() bool {
				c.mu.Lock()
				defer c.mu.Unlock()
				return c.output.Places() == 0
			})
			r.dial().play(fmt.Sprint("INCR k -> ", client.ran+1))
		})
	}
}

func TestTheSystemKeepsASilentClientForTenMinutes(t *testing.T) {
	r := startRig(t, nil)
	r.dial().play("INCR k -> 1")
	must(t, r.connections()[0].socket.Control(func(fd int) {
		option := func(name int) int {
			value, err := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, name)
			must(t, err)
			return value
		}
		if seconds := option(unix.TCP_KEEPIDLE) + option(unix.TCP_KEEPINTVL)*option(unix.TCP_KEEPCNT); seconds != 600 {
			t.Errorf("it is given up after %d s", seconds)
		}
	}))
}
