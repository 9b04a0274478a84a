package sim

import (
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/core/watches"
)

func (w *world) stopwatch() func() time.Duration {
	began := w.now
	return func() time.Duration { return w.now - began }
}

// askOfWatches does as a server would for a new connection, after any change to its ledger.
func (w *world) askOfWatches(p *process, change func(*watches.Ledger), request watches.Request) (refused bool) {
	w.until("the founding", func() bool { return !p.silent() && p.life.host.Founding().ID() != 0 })
	l, answered := p.life, false
	request.Age = w.stopwatch()
	l.do(func() {
		l.Post(func() {
			exchange := l.host.Directory().Watches()
			change(exchange.Ledger)
			exchange.Ask(request, func(r watches.Report) { answered, refused = true, r.Met || r.Forgot(request.Age()) })
		})
	})
	w.until("the report", func() bool { return answered })
	return refused
}

func TestATransactionIsRefusedWhateverBecameOfItsWatch(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		var id uint64
		fates := []func(p *process){
			func(*process) {}, // as only its client knows that the connection has ended
			func(p *process) { w.askOfWatches(p, func(l *watches.Ledger) { l.Lose(id) }, watches.Request{}) },
			func(p *process) { w.kill(p)() },
			func(p *process) { defer w.pause(p)(); w.run(2 * second) },
			func(*process) { w.reboot(w.in(usWest)...)() },
		}
		var key watches.Key
		for i, fate := range fates {
			for _, p := range []*process{pick(w.random, w.nodesIn(usWest)...), w.gateway(usWest)} {
				key++
				watch := watches.Watch{Key: key, First: 1, Abandoned: func() bool { return false }, Quiet: w.stopwatch()}
				w.askOfWatches(p, func(l *watches.Ledger) { id = l.Open(watch) }, watches.Request{})
				fate(p)
				w.run(pick(w.random, 10*millisecond, 3*second))
				for _, next := range w.in(usWest) {
					refuses := func(key watches.Key) bool {
						return w.askOfWatches(next, func(*watches.Ledger) {}, watches.Request{Claim: key})
					}
					w.expect(refuses(key), "after fate %d at %s, its transaction runs at %s", i, p.node.Name, next.node.Name)
					w.expect(i == len(fates)-1 || !refuses(99), "after fate %d at %s, another is refused at %s", i, p.node.Name, next.node.Name)
				}
			}
		}
	})
}
