package server

import (
	"context"
	"errors"
	"io"
	"testing"
)

// parting returns a client, and a way to poll it as a server that stops does, up to the given poll.
func parting(r *rig, library string) (p *peer, pollUpTo func(int) (done bool)) {
	p = r.dial()
	p.play("CLIENT SETINFO LIB-NAME " + library + " -> OK")
	c, polls := r.connections()[0], 0
	return p, func(last int) (done bool) {
		for r.awaitIdle(); polls < last && !done; polls++ {
			done = c.pollParting(polls)
		}
		return done
	}
}

func TestAStopWaitsForATransaction(t *testing.T) {
	for _, library := range []string{"go-redis", "ioredis", "unknown"} {
		r := startRig(t, nil)
		p, idle := r.dial(), r.dial()
		p.play("CLIENT SETINFO LIB-NAME " + library + " -> OK\nWATCH k -> OK")
		idle.play("INCR k -> 1")
		stopped := make(chan error)
		go func() { stopped <- r.Shutdown(context.Background()) }()
		idle.expectEnd()
		p.send("MULTI", "SET k 7", "EXEC")
		p.expect("OK", "QUEUED", "…nil…")
		p.expectEnd()
		must(t, errors.Join(p.Close(), <-stopped))
	}
}

func TestAStopNeverSplitsAPipeline(t *testing.T) {
	r := startRig(t, nil)
	p, pollUpTo := parting(r, "go-redis")
	const step = dismissalPolls / 2
	sent := 0
	for ; sent*step < restlessPolls+2*step; sent++ { // parts of one pipeline
		if pollUpTo((sent + 1) * step) {
			t.Fatal("the connection was closed in a pipeline")
		}
		p.send("SET k v")
		r.awaitCommands(2 + sent)
	}
	if !pollUpTo(partingPolls) {
		t.Fatal("the connection was not closed after its pipeline")
	}
	for i := range sent {
		if (i+1)*step <= restlessPolls {
			p.expect("OK")
		} else {
			p.expect("…TRYAGAIN: the node is stopping")
		}
	}
	p.expectEnd()
}

func TestABusyNodeJSClientIsNotReset(t *testing.T) {
	r := startRig(t, nil)
	p, pollUpTo := parting(r, "ioredis")
	c := r.connections()[0]
	pollUpTo(1)
	p.expectEnd()
	// Another client's linger began later, and has run out.
	other := r.dial()
	other.play("QUIT -> OK")
	eventually(t, "the other is closed", func() bool { return r.Stats().Connections < 2 })
	if c.socket.Failed() {
		t.Fatal("the connection was closed before its client had done so")
	}
	_, err := io.WriteString(p, "PING\r\n")
	must(t, err)
}

// openFragile returns a client of redis-py that is in a transaction.
func openFragile(r *rig) *peer {
	p := r.dial()
	p.play("CLIENT SETINFO LIB-NAME redis-py -> OK\nWATCH k -> OK")
	r.awaitIdle()
	return p
}

func TestADismissalSparesRedisPyBesideItsTransaction(t *testing.T) {
	r := startRig(t, nil)
	p, poll := dismissed(t, r, "redis-py")
	watching := openFragile(r)
	poll(restlessPolls)
	p.play("PING -> PONG")
	watching.play("UNWATCH -> OK")
	p.play("PING -> PONG") // which might be the rest of a pipeline
}

func TestAStopSparesRedisPyBesideItsTransaction(t *testing.T) {
	r := startRig(t, nil)
	watching := openFragile(r)
	asked := make(chan bool, 1)
	stopped := make(chan error)
	go func() {
		stopped <- r.Shutdown(askedContext{t.Context(), func() {
			select {
			case asked <- r.stopping.Err() != nil:
			default:
			}
		}})
	}()
	if begun := <-asked; begun {
		t.Error("the port was closed before the transaction had ended")
	}
	must(t, watching.Close())
	must(t, <-stopped)
}

// An askedContext shows when a wait has begun.
type askedContext struct {
	context.Context
	asked func()
}

func (c askedContext) Err() error {
	c.asked()
	return c.Context.Err()
}
