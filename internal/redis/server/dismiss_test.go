package server

import (
	"fmt"
	"testing"
)

// dismissed returns a client, and a way to poll its dismissal until that ends or n polls have passed.
func dismissed(t *testing.T, r *rig, library string) (p *peer, poll func(n int) (done bool)) {
	p = r.dial()
	p.play("CLIENT SETINFO LIB-NAME " + library + " -> OK")
	c := r.connections()[0]
	return p, func(n int) (done bool) {
		t.Helper()
		for ; n > 0 && !done; n-- {
			done = c.pollDismissal()
		}
		return done
	}
}

func (r *rig) awaitCommands(n int) {
	eventually(r.t, "requests have run", func() bool { return r.Stats().Commands == uint64(n) })
}

func TestADismissalNeverSplitsAPipeline(t *testing.T) {
	r := startRig(t, nil)
	p, poll := dismissed(t, r, "redis-py")
	const parts = 4
	for i := range parts { // of one pipeline, with pauses between them
		if poll(dismissalPolls - 1) {
			t.Fatal("a short pause was taken for the pipeline's end")
		}
		p.send("INCR k")
		r.awaitCommands(2 + i)
	}
	if !poll(dismissalPolls + 1) {
		t.Fatal("a client that waits for its replies was not dismissed")
	}
	p.expect("1", "2", "3", "4")
	p.send("INCR k")
	p.expectEnd()
	r.dial().play("GET k -> \"4\"")
}

func TestADismissalKeepsABusyClientWaiting(t *testing.T) {
	r := startRig(t, nil)
	p, poll := dismissed(t, r, "redis-py")
	poll(1)
	p.send("PING")
	got := make([]byte, 16)
	if n, err := p.Read(got); err != nil || string(got[:n]) != "+PONG\r" {
		t.Fatalf("it was sent %q (%v)", got[:n], err)
	}
	poll(restlessPolls)
	if n, err := p.Read(got); err != nil || string(got[:n]) != "\n" {
		t.Fatalf("it was then sent %q (%v)", got[:n], err)
	}
}

func TestADismissalWaitsForATransaction(t *testing.T) {
	r := startRig(t, nil)
	p, poll := dismissed(t, r, "redis-py")
	poll(1)
	p.play("WATCH k -> OK")
	if poll(2 * dismissalPolls) {
		t.Fatal("a connection was dismissed with its WATCH")
	}
	p.send("MULTI", "SET k 1", "EXEC")
	r.awaitCommands(5)
	poll(restlessPolls)
	p.expect("OK", "QUEUED", "[OK]")
	p.send("WATCH k")
	p.expectEnd()
}

func TestARestlessClientIsDismissedOnlyIfThatIsSafe(t *testing.T) {
	for library, safe := range map[string]bool{"ioredis": true, "redis-py": false} {
		r := startRig(t, nil)
		p, poll := dismissed(t, r, library)
		sent := 0
		for !poll(dismissalPolls / 2) {
			p.send("INCR k")
			sent++
			r.awaitCommands(1 + sent)
		}
		for i := range sent {
			p.expect(fmt.Sprint(i + 1))
		}
		if p.send("PING"); safe {
			p.expectEnd()
		} else {
			p.expect("PONG")
		}
	}
}
