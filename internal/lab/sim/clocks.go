package sim

import (
	"fmt"
	"strconv"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/clock"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/lab/history"
)

const (
	// wallError is the most by which wall clocks that count as right disagree.
	wallError = second
	year      = 365 * 24 * time.Hour
)

// sleep is the time that each of a machine's clocks has missed.
type sleep struct{ monotonic, boot, wall time.Duration }

// A clockSet names the clocks that run on while a machine is suspended.
type clockSet uint8

const (
	bootClock clockSet = 1 << iota
	wallClock
	noClock clockSet = 0
)

// Now implements host.Env.
func (l *life) Now() time.Duration {
	return l.origin + time.Duration(float64(l.toil.now(l)-l.born-l.sleep.monotonic)*l.rate)
}

// Clocks implements host.Env.
func (l *life) Clocks() clock.Readings {
	now := l.Now()
	return clock.Readings{
		Wall:      l.firstDate() + l.now + l.origin%wallError + l.skew - l.sleep.wall,
		Boot:      now + l.sleep.monotonic - l.sleep.boot,
		Monotonic: now,
	}
}

// leases reports whether a replica would act on its cell's lease. A machine whose
// clocks all stood still is not held to that.
func (l *life) leases(c *cell.Cell) bool {
	now, ok := l.host.Clock().In(l.host.Clock().Era())
	return ok && now < c.Group().LeaseEnd() && min(l.sleep.boot, l.sleep.wall) == 0
}

// suspend stops processes together with their monotonic clocks.
func (w *world) suspend(running clockSet, processes ...*process) (wake func()) {
	var lives []*life
	for _, p := range processes {
		if p.life != nil && !p.life.suspended {
			p.life.suspended, lives = true, append(lives, p.life)
		}
	}
	began, resume := w.now, func() {}
	wake = w.record(history.Fault{Name: describe("suspend", processes)}, func() {
		for _, l := range lives {
			l.suspended = false
			l.sleep.monotonic += w.now - began
			if running&bootClock == 0 {
				l.sleep.boot += w.now - began
			}
			if running&wallClock == 0 {
				l.sleep.wall += w.now - began
			}
		}
		resume()
	})
	resume = w.pause(processes...)
	return wake
}

// setClock makes a machine's wall clock wrong, through any restarts.
func (w *world) setClock(p *process, skew time.Duration) (correct func()) {
	p.skew = skew
	return w.record(history.Fault{Name: fmt.Sprintf("set the clock of %s by %v", p.node.Name, skew)}, func() { p.skew = 0 })
}

func (n *nemesis) suspendSome() (wake func()) {
	some := pick(n.random, []*process{n.victim()}, []*process{n.victim(), n.victim()}, n.nodesIn(n.focus), n.in(n.focus))
	return n.suspend(pick(n.random, bootClock|wallClock, wallClock), some...)
}

// skewClock always picks on the same machine, as only one may be wrong.
func (n *nemesis) skewClock() (end func()) {
	if n.culprit == nil {
		if n.culprit = n.victim(); n.chance(0.1) {
			n.culprit = n.gateway(n.focus)
		}
		n.keepDeadlines(n.culprit.node.Region)
	}
	skew := pick(n.random, 50*millisecond, 5*second, 2*time.Hour, 50*time.Hour, 20*year)
	if n.chance(0.3) {
		n.kill(n.culprit)()
	}
	return n.setClock(n.culprit, pick(n.random, skew, -skew))
}

// keepDeadlines keeps on storing keys that expire and ONCE ids, and holds them to the
// true time.
func (n *nemesis) keepDeadlines(home topology.Region) {
	name := n.sweptFirst(home)
	var timers []*timer
	var step func()
	step = func() {
		if n.over {
			return
		}
		if via := pick(n.random, pick(n.random, n.processes...), n.culprit); len(timers) == 0 || n.chance(0.25) {
			timers = append(timers, n.startTimer(via, name, pick(n.random, 1500*millisecond, 4*second, time.Hour)))
		} else {
			pick(n.random, timers[0], pick(n.random, timers...)).check(via)
		}
		n.after(n.between(0, 200*millisecond), step)
	}
	step()
}

// sweptFirst returns a partition in the slot at which a new leader's sweep begins.
func (w *world) sweptFirst(home topology.Region) string {
	for i := 0; ; i++ {
		if name := w.homed(home, strconv.Itoa(i)); partition.Slot([]byte(name)) == 0 {
			return name
		}
	}
}

// A timer is a key that expires, stored with a ONCE id by a write that counts its runs.
type timer struct {
	*world
	partition, key  string
	life            time.Duration
	sent, confirmed time.Duration
	checks          int // that have been answered
}

func (w *world) startTimer(via *process, partition string, life time.Duration) *timer {
	t := &timer{world: w, partition: partition, key: fmt.Sprintf("%d{%s}", w.nextStream(), partition), life: life, sent: w.now}
	t.store(via)
	return t
}

func (t *timer) store(via *process) {
	commands := [][]string{{"INCR", "runs" + t.key}, {"SET", t.key, "1", "PX", strconv.FormatInt(t.life.Milliseconds(), 10)}}
	t.ask(via, call.Write, t.key, commands, func(runs int64) {
		if runs != 1 {
			t.failf("a ONCE id was forgotten early\n  %s, after %v", t.key, t.now-t.sent)
		}
		if t.checks++; t.confirmed == 0 {
			t.confirmed = t.now
		}
	})
}

// check repeats the timer's write, and asks how long its key has left.
func (t *timer) check(via *process) {
	if t.store(via); t.confirmed == 0 {
		return
	}
	// The time that nodes go by is among the right clocks, but for a little drift. A
	// vague one adds up to a second to a life, and takes as much from a reply.
	const early, vague = wallError + 50*millisecond, second
	most := max(0, t.life-(t.now-t.confirmed)+early+vague)
	t.ask(via, call.StrongRead, "", [][]string{{"PTTL", t.key}}, func(millis int64) {
		t.checks++
		t.cover("a deadline was checked")
		left, least := time.Duration(millis)*millisecond, t.life-(t.now-t.sent)-early
		if millis < 0 && least > 0 || left < least-vague || left > most {
			t.failf("a key does not expire on time\n  %s has %v left of %v, after %v", t.key, left, t.life, t.now-t.sent)
		}
	})
}

// ask runs commands outside the history. It passes on the first one's number, if they
// are answered.
func (t *timer) ask(via *process, kind call.Kind, once string, commands [][]string, then func(int64)) {
	c := t.callFor(&request{Op: history.Op{Kind: history.Route, Partition: t.partition}})
	c.Kind, c.Program.Once = kind, []byte(once)
	for _, words := range commands {
		var args [][]byte
		for _, word := range words {
			args = append(args, []byte(word))
		}
		c.Program.Commands = append(c.Program.Commands, args)
	}
	mayAdd := kind == call.Write && t.confirmed == 0 // a repeat needs no room
	c.Done = func(c *call.Call) {
		if c.Outcome != call.Answered {
			return
		}
		reply, _, err := resp.ParseReply(c.Reply)
		if err == nil && mayAdd && reply.IsError() && reply.Code() == engine.FullCode {
			return
		}
		if err != nil || reply.IsError() {
			t.failf("a timer's call failed\n  %q", c.Reply)
		}
		for first := range reply.Elements() {
			then(first.Int)
			break
		}
	}
	if l := via.life; l != nil {
		l.do(func() { l.deliver(l.host.Prepare(c)) })
	}
}

// firstDate is the true time since the Unix epoch as a world begins. If it is undated, that is too early
// for generations to follow, so that it hides no faults in what keeps them in order without a clock.
func (w *world) firstDate() time.Duration {
	if !w.undated {
		return 1_800_000_000 * second
	}
	return 1_200_000_000 * second
}
