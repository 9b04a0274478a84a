package server

import (
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/budget"
	"github.com/homestead-db/homestead/internal/redis/outbound"
)

// lineUp has the only client ask for more replies than a socket can hold, and then spends the budget.
// It returns once the connection has a place in the line.
func (r *rig) lineUp(p *peer, request string, placed func(*conn) bool) (c *conn, free func()) {
	r.backend.locked(func() { r.backend.far = true })
	r.backend.hold()
	p.send(request, request, request)
	r.backend.answer(r.backend.take(r.t, 3))
	c = r.connections()[0]
	eventually(r.t, "the replies wait", func() bool { return c.output.Held() > 2*lineReplyBytes })
	free = r.fill(lineLimit)
	p.send("PING")
	eventually(r.t, "it has a place", func() bool { return placed(c) })
	return c, free
}

const lineLimit, lineReplyBytes = 256 << 20, 8 << 20

// startLine returns a server with a large value, and its only client, which has written nothing.
func startLine(t *testing.T) (*rig, *peer) {
	r := startPatientRig(t, budget.New(lineLimit), lineLimit)
	loader := r.dial()
	loader.play("SET large " + strings.Repeat("x", lineReplyBytes) + " -> OK")
	must(t, loader.Close())
	eventually(t, "the loader has left", func() bool { return len(r.connections()) == 0 })
	return r, r.dial()
}

func TestAWriterIsKeptHoweverLongItWaitsInLine(t *testing.T) {
	r, p := startLine(t)
	ahead := r.budget.Await(func() {})
	r.lineUp(p, "GETEX large PERSIST", func(c *conn) bool { return c.inLine.Load() })
	r.outwait(func(*conn) {})
	ahead.Leave()
	p.expectLengths(lineReplyBytes, lineReplyBytes, lineReplyBytes)
	p.expect("PONG")
}

func TestAReaderThatIsStillSendingIsKeptInLine(t *testing.T) {
	r, p := startLine(t)
	ahead := r.budget.Await(func() {})
	c, _ := r.lineUp(p, "GET large", func(c *conn) bool { return c.inLine.Load() })
	p.send("ECHO " + strings.Repeat("x", fullSocketBytes))
	eventually(t, "the rest has arrived", func() bool { return c.socket.Unread() >= fullSocketBytes })
	r.outwait(func(*conn) {})
	ahead.Leave()
	p.expectLengths(lineReplyBytes, lineReplyBytes, lineReplyBytes)
	p.expect("PONG")
}

func TestALineThatIsStuckIsClearedOfDeafReaders(t *testing.T) {
	r, p := startLine(t)
	defer r.budget.Await(func() {}).Leave()
	c, _ := r.lineUp(p, "GET large", func(c *conn) bool { return c.inLine.Load() })
	for range 2 * patrolsPerPatience {
		c.inspect(true)
	}
	if c.output.Aborted() {
		t.Fatal("it was closed in a line that moved")
	}
	eventually(t, "it is closed", func() bool {
		c.inspect(false)
		return c.output.Aborted()
	})
}

func TestALineMovesWhileItsFirstReads(t *testing.T) {
	r, p := startLine(t)
	c, _ := r.lineUp(p, "GET large", func(c *conn) bool { return c.leadsLine.Load() })
	c.heldBack.Store(false)
	c.sightings.taken = -outbound.ChunkBytes // as if it had read that since
	if c.inspect(false); !r.lineMoved.Load() {
		t.Error("the line counts as stuck")
	}
}

func TestFreedRoomAloneLetsTheLineGoOn(t *testing.T) {
	r, first := startLine(t)
	_, free := r.lineUp(first, "GET large", func(c *conn) bool { return c.leadsLine.Load() })
	woken := make(chan struct{}, 1)
	behind := r.budget.Await(func() {
		select {
		case woken <- struct{}{}:
		default:
		}
	})
	defer behind.Leave()
	free()
	eventually(t, "the next in line is woken", func() bool { return len(woken) > 0 })
}
