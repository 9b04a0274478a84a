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

	handled int
	turns   chan int // the events that each has handled
	waits   chan time.Duration
}

func startPuppet(t *testing.T) *puppet {
	l, err := newLoop(poll.Now)
	if err != nil {
		t.Fatal(err)
	}
	p, stopping := &puppet{T: t, loop: l, turns: make(chan int, 16), waits: make(chan time.Duration)}, make(chan struct{})
	p.stop = sync.OnceFunc(func() {
		close(stopping)
		close(p.waits)
		<-l.Done()
	})
	t.Cleanup(p.stop)
	go l.run(p, stopping)
	p.expectTurn(0)
	return p
}

func (p *puppet) Handle(host.Event) { p.handled++ }

func (p *puppet) Advance() time.Duration {
	p.turns <- p.handled
	wait, ok := <-p.waits
	if p.handled = 0; !ok {
		wait = time.Hour
	}
	return poll.Now() + wait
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
	p.waits <- 0
	p.expectTurn(0)
	asked := poll.Now()
	p.waits <- 20 * time.Millisecond
	if p.expectTurn(0); poll.Now()-asked < 20*time.Millisecond {
		t.Error("the turn came early")
	}
	p.waits <- time.Hour
	p.settle()
}

func TestWhatArrivesInATurnSharesTheNext(t *testing.T) {
	p := startPuppet(t)
	p.deliver(host.Event{}, host.Event{})
	p.post(host.Event{})
	p.waits <- time.Hour
	p.expectTurn(3)
}

func TestAFullInboxHoldsOnlyPeersBack(t *testing.T) {
	p := startPuppet(t)
	p.deliver(make([]host.Event, inboxEvents)...)
	if !p.post(host.Event{}) {
		t.Error("a call that had been let in was not taken")
	}
	delivered := make(chan struct{})
	go func() {
		p.deliver(host.Event{})
		close(delivered)
	}()
	p.waits <- time.Hour
	p.expectTurn(inboxEvents + 1)
	<-delivered
	p.waits <- time.Hour
	p.expectTurn(1)
}

func TestAStoppedLoopKeepsNobodyWaiting(t *testing.T) {
	p := startPuppet(t)
	p.stop()
	p.deliver(make([]host.Event, inboxEvents)...)
	p.deliver(host.Event{})
	if p.post(host.Event{}) {
		t.Error("a call was taken")
	}
}
