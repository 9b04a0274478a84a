package node

import (
	"sync"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/core/host"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

// A puppet is a host that stops in each turn, until its test says how that ends.
type puppet struct {
	*testing.T
	*loop
	stop func()

	handled   int
	gathering bool
	turns     chan int // the events that each has handled
	endings   chan ending
}

type ending struct {
	wait      time.Duration
	gathering bool
}

func startPuppet(t *testing.T) *puppet {
	l, err := newLoop(poll.Now)
	if err != nil {
		t.Fatal(err)
	}
	p, stopping := &puppet{T: t, loop: l, turns: make(chan int, 16), endings: make(chan ending)}, make(chan struct{})
	p.stop = sync.OnceFunc(func() {
		close(stopping)
		close(p.endings)
		<-l.done
	})
	t.Cleanup(p.stop)
	go l.run(p, stopping)
	p.expectTurn(0)
	return p
}

func (p *puppet) Handle(host.Event) { p.handled++ }
func (p *puppet) Gathering() bool   { return p.gathering }

func (p *puppet) Advance() time.Duration {
	p.turns <- p.handled
	e, ok := <-p.endings
	if p.handled, p.gathering = 0, e.gathering; !ok {
		e.wait = time.Hour
	}
	return poll.Now() + e.wait
}

func (p *puppet) expectTurn(events int) {
	p.Helper()
	select {
	case got := <-p.turns:
		if got != events {
			p.Fatalf("a turn had %d events, want %d", got, events)
		}
	case <-time.After(30 * time.Second):
		p.Fatal("no turn came")
	}
}

// settle waits for two passes, the first of which has thus had any turn that it was due.
func (p *puppet) settle() {
	for range 2 {
		passed := make(chan struct{})
		p.Post(func() { close(passed) })
		select {
		case <-passed:
		case <-p.turns:
			p.Fatal("the host was given a turn for nothing")
		}
	}
}

func TestTheHostGetsTheTurnsThatItAsksFor(t *testing.T) {
	p := startPuppet(t)
	p.endings <- ending{wait: 0}
	p.expectTurn(0)
	asked := poll.Now()
	p.endings <- ending{wait: 20 * time.Millisecond}
	if p.expectTurn(0); poll.Now()-asked < 20*time.Millisecond {
		t.Error("the turn came early")
	}
	p.endings <- ending{wait: time.Hour}
	p.settle()
}

func TestWhatArrivesInATurnSharesTheNext(t *testing.T) {
	p := startPuppet(t)
	p.deliver(host.Event{}, host.Event{})
	p.offer(host.Event{}, true)
	p.endings <- ending{wait: time.Hour}
	p.expectTurn(3)
}

func TestAWriteWaitsOnlyForARoundThatIsGathering(t *testing.T) {
	p := startPuppet(t)
	p.endings <- ending{wait: time.Hour, gathering: true}
	p.settle()
	p.offer(host.Event{}, true)
	p.flush()
	p.settle()

	p.offer(host.Event{}, false)
	p.flush()
	p.expectTurn(2)
	p.endings <- ending{wait: time.Hour}
	p.settle()
	p.offer(host.Event{}, true)
	p.flush()
	p.expectTurn(1)
}

func TestAFullInboxHoldsOnlyPeersBack(t *testing.T) {
	p := startPuppet(t)
	p.deliver(make([]host.Event, inboxEvents)...)
	if !p.offer(host.Event{}, false) {
		t.Error("a call that had been let in was not taken")
	}
	delivered := make(chan struct{})
	go func() {
		p.deliver(host.Event{})
		close(delivered)
	}()
	p.endings <- ending{wait: time.Hour}
	p.expectTurn(inboxEvents + 1)
	<-delivered
	p.endings <- ending{wait: time.Hour}
	p.expectTurn(1)
}

func TestAStoppedLoopKeepsNobodyWaiting(t *testing.T) {
	p := startPuppet(t)
	p.stop()
	p.deliver(make([]host.Event, inboxEvents)...)
	p.deliver(host.Event{})
	if p.offer(host.Event{}, false) {
		t.Error("a call was taken")
	}
}
