package server

import (
	"context"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
)

// block sends requests on a new connection, and waits until the first has blocked.
func (r *rig) block(requests ...string) *peer {
	p, before := r.dial(), r.blocked.Len()
	p.send(requests...)
	r.awaitBlocked(before + 1)
	return p
}

func (r *rig) awaitBlocked(n int) {
	eventually(r.t, "so many clients are blocked", func() bool { return r.blocked.Len() == n })
}

func TestEachCommandWaitsForItsElement(t *testing.T) {
	r := startRig(t, nil)
	other := r.dial()
	other.play("XADD {q}x 1 old v -> …\nXGROUP CREATE {q}x g $ -> OK")
	for _, c := range []struct{ blocked, write, want string }{
		{"BLPOP {q}a {q}b 0", "RPUSH {q}b v", `["{q}b" "v"]`},
		{"BRPOP {q}a 0", "RPUSH {q}a v", `["{q}a" "v"]`},
		{"BLMPOP 0 2 {q}a {q}b LEFT COUNT 2", "RPUSH {q}b v w", `["{q}b" ["v" "w"]]`},
		{"BLMOVE {q}a {q}c LEFT LEFT 0", "RPUSH {q}a v", `"v"`},
		{"BRPOPLPUSH {q}a {q}c 0", "RPUSH {q}a w", `"w"`},
		{"BZPOPMIN {q}z 0", "ZADD {q}z 1 m", `["{q}z" "m" "1"]`},
		{"BZPOPMAX {q}z 0", "ZADD {q}z 2 m", `["{q}z" "m" "2"]`},
		{"BZMPOP 0 1 {q}z MIN", "ZADD {q}z 3 m", `["{q}z" [["m" "3"]]]`},
		{"XREADGROUP GROUP g c BLOCK 0 STREAMS {q}x >", "XADD {q}x 2 f v", `[["{q}x" [["2-0" ["f" "v"]]]]]`},
		{"XREAD BLOCK 0 STREAMS {q}y {q}x $ $", "XADD {q}x 3 f v", `[["{q}x" [["3-0" ["f" "v"]]]]]`},
		{"XREAD BLOCK 0 STREAMS {q}y $", "XADD {q}y 1 f v", `[["{q}y" [["1-0" ["f" "v"]]]]]`},
	} {
		p := r.block(c.blocked, "PING")
		other.play(c.write + " -> …")
		p.expect(c.want, "PONG")
		r.awaitBlocked(0)
	}
}

func TestAWaitEnds(t *testing.T) {
	r := startRig(t, nil)
	p := r.dial()
	p.play(`BLPOP a 0.01 -> nil
		XREAD BLOCK 1 STREAMS x $ -> nil
		BLPOP a -1 -> -ERR timeout is negative
		BLPOP a b 0 -> -CROSSSLOT…
		HS.DO a RUN 3 BLPOP a 0 -> [… [nil]]
		XGROUP CREATE x g $ MKSTREAM -> OK`)
	reader := r.block("XREADGROUP GROUP g c BLOCK 0 STREAMS x >")
	p.play("DEL x -> 1")
	reader.expect("-NOGROUP…")

	r.awaitBlocked(0)
	last := r.block("BLPOP a 0")
	must(t, p.Close())
	must(t, reader.Close())
	go func() { _ = r.Shutdown(context.Background()) }()
	last.expect("-TRYAGAIN: the node is stopping")
	must(t, last.Close())
}

func TestBlockedClientsAreServedInTurn(t *testing.T) {
	r := startRig(t, nil)
	clients, other := []*peer{r.block("BLPOP a 0"), r.block("BLPOP a 0"), r.block("BLPOP a 0")}, r.dial()
	other.play("SET a wrong-type -> OK\nDEL a -> 1")
	for _, p := range clients {
		other.play("RPUSH a v -> 1")
		p.expect(`["a" "v"]`)
	}
}

func TestNothingIsPoppedForAClientThatHasGone(t *testing.T) {
	r := startRig(t, nil)
	gone := r.block("BLPOP a 0", "LPOP b")
	other := r.dial()
	other.play("RPUSH b v -> 1")
	must(t, gone.Conn.(*net.TCPConn).CloseWrite())
	gone.expectEnd()
	r.awaitBlocked(0)
	other.play("RPUSH a v -> 1\nLLEN a -> 1\nLLEN b -> 1")
}

func TestABlockedClientOutlastsRefusals(t *testing.T) {
	r := startRig(t, nil)
	p := r.block("BLPOP a 0")
	r.backend.hold()
	r.backend.locked(func() {
		push := &call.Call{}
		push.Kind, push.Partition, push.Slot = call.Write, []byte("a"), slotOf([]byte("a"))
		push.Program.Commands = [][][]byte{{[]byte("rpush"), []byte("a"), []byte("v")}}
		r.backend.run(push)
	})
	for _, c := range []struct {
		mode    command.Mode
		refused bool
	}{{command.Ready, true}, {command.Ready, false}, {command.Single, true}, {command.Ready, false}, {command.Single, false}} {
		calls := r.backend.take(t, 1)
		r.backend.hold()
		if !slices.ContainsFunc(calls, func(k *call.Call) bool { return k.Program.Mode == c.mode }) {
			t.Fatalf("got a call in mode %d, want %d", calls[0].Program.Mode, c.mode)
		} else if c.refused {
			endAs(calls[0], call.Refused, "no leader")
		} else {
			r.backend.answer(calls)
		}
	}
	p.expect(`["a" "v"]`)
}

// refuseCalls has the backend refuse all, as in a region that is cut off.
func (r *rig) refuseCalls() {
	r.backend.locked(func() { r.backend.far, r.backend.refusal = true, "cut off" })
}

func TestAWaitThatCannotReadDoesNotSayThatNothingCame(t *testing.T) {
	r := startRig(t, nil)
	waiters := []*peer{r.block("BLPOP a 3"), r.block("XREAD BLOCK 3000 STREAMS x $")}
	r.refuseCalls()
	for _, p := range waiters {
		p.expect("-TRYAGAIN: cut off")
	}
}

func TestAWaitWithoutATimeoutIsRefusedInTheEnd(t *testing.T) {
	r := startRig(t, func(_ *Options, l *limits) { l.blindTime = 0 })
	p := r.block("BLPOP a 0")
	r.refuseCalls()
	p.expect("-TRYAGAIN: cut off")
}

func TestClientsThatShareAKeyAreServedInTurn(t *testing.T) {
	for _, c := range []struct{ first, second, write string }{
		{"BLPOP {q}a {q}b 0", "BLPOP {q}b 0", "RPUSH {q}b v"},
		{"BLMPOP 0 1 {q}b LEFT COUNT 2", "BLPOP {q}b {q}a 0", "RPUSH {q}b v"},
		{"BZPOPMIN {q}y {q}z 0", "BZPOPMAX {q}z {q}y 0", "ZADD {q}z 1 m"},
		{"XREADGROUP GROUP g c COUNT 5 BLOCK 0 STREAMS {q}x >", "XREADGROUP GROUP g d BLOCK 0 STREAMS {q}x >", "XADD {q}x * f v"},
	} {
		t.Run(c.first, func(t *testing.T) {
			t.Parallel()
			r := startRig(t, nil)
			other := r.dial()
			other.play("XGROUP CREATE {q}x g $ MKSTREAM -> OK")
			commands, waiters := []string{c.first, c.second, c.second, c.first, c.first, c.second}, []*peer{}
			for _, command := range commands {
				waiters = append(waiters, r.block(command))
			}
			for i, p := range waiters {
				other.play(c.write + " -> …")
				p.expect("[…")
				r.awaitBlocked(len(waiters) - i - 1)
			}
		})
	}
}

func TestALaterWaiterLeavesAnEarlierOneItsJob(t *testing.T) {
	r := startRig(t, nil)
	first, second := r.block("BLPOP {q}a 0"), r.block("BLPOP {q}a {q}b 0")
	r.backend.hold()
	reads := r.backend.take(t, 2)
	if string(reads[0].Program.Commands[0][1]) == "{q}a" {
		slices.Reverse(reads)
	}
	r.dial().play("RPUSH {q}a 1 -> 1\nRPUSH {q}b 2 -> 1")
	r.backend.hold()
	r.backend.answer(reads[:1]) // so that the second is called first
	r.resume()
	r.backend.answer(reads[1:])
	second.expect(`["{q}b" "2"]`)
	first.expect(`["{q}a" "1"]`)
}

func TestAWaiterStandsBackForNoKeyThatItWouldNotReach(t *testing.T) {
	r := startRig(t, nil)
	first, second := r.block("BLPOP {q}b 0"), r.block("BLPOP {q}a {q}b 0")
	r.backend.hold()
	reads := r.backend.take(t, 2)
	if string(reads[0].Program.Commands[0][1]) == "{q}b" {
		slices.Reverse(reads)
	}
	r.dial().play("RPUSH {q}a 1 -> 1\nRPUSH {q}b 2 -> 1")
	r.backend.answer(reads[:1])
	second.expect(`["{q}a" "1"]`)
	r.backend.answer(reads[1:])
	first.expect(`["{q}b" "2"]`)
}

func TestAWaiterWithManyKeysKeepsOneReadAndItsPlace(t *testing.T) {
	r := startRig(t, nil)
	first, second := r.block("BLPOP {q}a {q}b {q}c {q}d {q}e 0"), r.block("BLPOP {q}e {q}f {q}g {q}h {q}i 0")
	r.backend.hold()
	reads := r.backend.take(t, 2)
	if condition := reads[0].Program.Commands[0]; len(condition) != 6 {
		t.Errorf("a read is for %q", condition)
	} else if string(condition[1]) == "{q}a" {
		slices.Reverse(reads)
	}
	r.dial().play("RPUSH {q}e 1 -> 1\nRPUSH {q}i 2 -> 1")
	r.backend.hold()
	r.backend.answer(reads[:1]) // so that the second is called first
	r.resume()
	r.backend.answer(reads[1:])
	second.expect(`["{q}i" "2"]`)
	first.expect(`["{q}e" "1"]`)
}

func TestNoCallStartsLongAfterAWaitsTimeout(t *testing.T) {
	for _, c := range []struct{ blocked, write, want string }{
		{"BLPOP a 0.001", "RPUSH a job", "nil"},
		{"XREAD BLOCK 1 STREAMS a $", "XADD a 1 f v", "-TRYAGAIN: the timeout has passed…"},
	} {
		r := startRig(t, nil)
		p := r.dial()
		r.backend.hold()
		p.send("DEL a", c.blocked) // so that a read too is a call
		calls := r.backend.take(t, 2)
		for _, k := range calls {
			r.backend.locked(func() { r.backend.run(k) })
		}
		r.awaitConn("its timeout has long passed", func(c *conn) bool {
			c.waitEnd -= 2 * r.limits.roomTimeout
			return true
		})
		r.dial().play(c.write + " -> …")
		for _, k := range calls {
			k.Done(k)
		}
		p.expect("0", c.want)
		p.play("EXISTS a -> 1")
	}
}

// Through another region a write needs nearly all its time. With less, it would take the job and end in UNKNOWN.
func TestALastPopHasAWholeDeadlineOrDoesNotStart(t *testing.T) {
	for late, want := range map[time.Duration]string{time.Minute: `["a" "job"]`, 7 * time.Minute: "nil", 10 * time.Minute: "-TRYAGAIN: the timeout has passed…"} {
		r := startRig(t, func(_ *Options, l *limits) { l.roomTimeout, l.emptyTime = time.Hour, 9*time.Minute })
		p := r.dial()
		r.backend.hold()
		p.send("BLPOP a 0.001")
		first := r.backend.take(t, 1)[0]
		r.backend.locked(func() { r.backend.run(first) })
		r.awaitConn("its timeout has passed", func(c *conn) bool {
			c.waitEnd = c.now - late
			return true
		})
		r.dial().play("RPUSH a job -> 1")
		first.Done(first)
		p.expect(want)
		r.backend.locked(func() {
			if r.backend.longestWriteWait >= late {
				t.Errorf("the pop has used %v of its time", r.backend.longestWriteWait)
			}
		})
	}
}

// The worker that is called is the one that has waited longest, and so the next to time out.
func TestAPopThatARivalForestalledStandsForTheLast(t *testing.T) {
	t.Parallel()
	const timeout = 5 * time.Second
	for name, refused := range map[string]bool{"it found nothing": false, "it was refused": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startRig(t, func(_ *Options, l *limits) { l.roomTimeout, l.emptyTime = time.Hour, 9*time.Minute })
			p := r.block(fmt.Sprint("BLPOP a ", timeout.Seconds()))
			worker, timedOut, rival := r.connections()[0], time.After(timeout), r.dial()
			r.backend.hold()
			read := r.backend.take(t, 1)
			rival.play("RPUSH a first -> 1")
			r.backend.hold()
			r.backend.answer(read)
			pop := r.backend.take(t, 1)[0]
			rival.play(`LPOP a -> "first"`)
			r.backend.locked(func() { r.backend.run(pop) })

			<-timedOut
			rival.play("RPUSH a second -> 1")
			worker.mu.Lock()
			worker.waitEnd -= 10 * time.Minute // too late for a last pop, and too long since the first
			worker.mu.Unlock()
			if refused {
				endAs(pop, call.Refused, "no leader")
				p.expect("-TRYAGAIN: the timeout has passed…")
			} else {
				pop.Done(pop)
				p.expect("nil")
			}
			rival.play("LLEN a -> 1")
		})
	}
}

func TestWaitersThatShuffleTheirKeysShareOneRead(t *testing.T) {
	r := startRig(t, nil)
	var waiters []*peer
	for _, keys := range []string{"{q}a {q}b {q}c {q}d {q}e", "{q}e {q}d {q}c {q}b {q}a", "{q}c {q}a {q}e {q}b {q}d"} {
		waiters = append(waiters, r.block("BLPOP "+keys+" 0"))
	}
	r.backend.hold()
	read := r.backend.take(t, 1)
	r.dial().play("RPUSH {q}a 1 -> 1\nRPUSH {q}e 2 -> 1")
	r.backend.hold()
	r.backend.answer(read)
	pops := r.backend.take(t, 2)
	if slices.ContainsFunc(pops, func(k *call.Call) bool { return k.Program.Mode == command.Ready }) {
		t.Error("a waiter reads its keys again, though one read has called it and all who are ahead")
	}
	r.backend.answer(pops)
	waiters[0].expect(`["{q}a" "1"]`)
	waiters[1].expect(`["{q}e" "2"]`)
}
