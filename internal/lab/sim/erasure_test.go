package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/lab/slow"
)

const erasedText = "Tulip-Street"

// An eraser stores an address, has a ONCE reply repeat it, erases the user, and tries the id again, over and over.
// Each attempt goes through any process, so the user's home moves about.
type eraser struct {
	basket
	rounds int
	// ending has it stop after this round, and ended says that it has.
	ending, ended bool
}

// insist sends a program until it is answered.
func (e *eraser) insist(id, text string, then func(reply string)) {
	answered := false
	var attempt func()
	attempt = func() {
		if answered {
			return
		}
		p := command.Program{Mode: command.Atomic, Once: fmt.Append(nil, id, e.rounds)}
		e.ask(pick(e.random, e.processes...), 0, call.Write, p, strings.ReplaceAll(text, "#", "{"+e.partition+"}"), func(reply []byte) {
			if !answered && !bytes.HasPrefix(reply, []byte("-"+engine.FullCode)) {
				answered = true
				then(string(reply))
			}
		})
		e.after(e.between(100*millisecond, second), attempt)
	}
	attempt()
}

func (e *eraser) round() {
	const order = "GET #address; INCR #orders"
	e.insist("set", "SET #address "+erasedText+" EX 9999; SET #note "+strings.Repeat(erasedText, 30), func(string) {
		e.insist("order", order, func(reply string) {
			e.expect(strings.HasSuffix(reply, erasedText+"\r\n:1\r\n"), "the order gave %q", reply)
			e.insist("erase", "HS.ERASE #", func(reply string) {
				e.expect(reply == "*1\r\n:3\r\n", "the erasure gave %q", reply)
				e.insist("order", order, func(reply string) {
					e.expect(strings.HasPrefix(reply, "-ERASED"), "after the erasure, the order gave %q", reply)
					if e.rounds, e.ended = e.rounds+1, e.ending; !e.ended {
						e.round()
					}
				})
			})
		})
	})
}

func (w *world) logsWithErasedText() (names string) {
	for _, p := range w.nodes() {
		if slices.ContainsFunc(p.folder.disk.(*model).log.records, func(r record) bool { return bytes.Contains(r.data, []byte(erasedText)) }) {
			names += " " + p.node.Name
		}
	}
	return names
}

func TestErasuresHoldAmidFaultsAndLeaveEveryLog(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	seeds := []uint64{7, 209} // which came to a merge, and to a node without replicas
	for seed, last := flaggedSeeds(t, 4); seed <= last; seed++ {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		random := newRandom(seed)
		l := randomLayout(random)
		torment := drawTorment(random, &l)
		w := newWorld(random, l, flaggedTrace())
		err := w.attempt(func() {
			w.await(recoveryTime, func() string { return w.unready(w.nodes()) })
			e := &eraser{basket: basket{workload: &workload{world: w}, partition: "ann"}}
			e.round()
			torment(w)
			e.ending = true
			w.conclude()
			w.await(recoveryTime, func() string { return map[bool]string{false: "the eraser's last round"}[e.ended] })
			w.await(300*second, w.logsWithErasedText)
			w.conclude()
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestAnErasureLeavesTheLogsOfAShardThatIsNeverIdle(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.regions, l.limits.CheckpointInterval = 2, 30*second
	playOn(t, l, 1, func(w *world) {
		w.callAll(w.processes[0], callOf(call.Write, "ann", []string{"SET", "ann", erasedText}))
		w.callAll(w.processes[0], callOf(call.Write, "ann", []string{"HS.ERASE", "ann"}))
		for waited := 0 * second; w.logsWithErasedText() != ""; waited += second {
			w.expect(waited < 120*second, "after %v, the value is in the logs of%s", waited, w.logsWithErasedText())
			w.callAll(w.processes[0], callOf(call.Write, "bob", []string{"INCR", "bob"}))
			w.run(second)
		}
	})
}
