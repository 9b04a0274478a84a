package sim

import (
	"testing"

	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/lab/history"
	"github.com/homestead-db/homestead/internal/transport"
)

func (w *world) laneOf(p *process, of int) *lane.Log { return &p.cells()[0].Lanes().Logs[of] }

// orphan has us-west's leader order a write that its followers never get, and then die.
func (w *world) orphan(partition string) (r *request, restart func()) {
	home := w.leader(usWest)
	heal := w.cut([]*process{home}, bothWays, others(w.nodesIn(usWest), home))
	r = w.write(home, partition)
	w.run(20 * millisecond)
	return r, all(heal, w.kill(home))
}

// A deposed leader's early batch is held up. The next leader's opening takes its place, and is final,
// but only a leader that then dies knows that. If its successor took the batch, a takeover would adopt
// an entry where us-west has applied another.
func TestAnEarlyBatchCannotReplaceALaterLeadersEntries(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		partition, home, partner := w.homed(usWest, "user"), w.leader(usWest), w.leader(usEast)
		w.must(w.write(home, partition))
		w.run(second)
		opening := w.last(usWest, usWest) + 1

		var held [][]byte
		w.network.eavesdrop = func(from, to *process, frame []byte) {
			if from == home && to == partner {
				held = append(held, frame)
			}
		}
		w.cut([]*process{home}, outward, w.outside(usWest))
		_, restart := w.orphan(partition)
		w.network.eavesdrop = nil

		reconnect := w.apart(regions(usWest, usEast), bothWays, euWest, euNorth)
		w.until("the next leader's opening", func() bool { return w.laneOf(partner, 0).Final >= opening })
		w.run(100 * microsecond)
		stall := w.cut([]*process{partner}, outward, w.nodesIn(usEast)) // so its followers never hear that it is final
		w.until("its confirmation", func() bool { return w.laneOf(w.leader(usWest), 0).Applied >= opening })
		dark, back := w.isolate(usWest, bothWays), w.kill(partner)
		w.until("the partner's next leader", func() bool {
			p := w.leader(usEast)
			return p != partner && p.cells()[0].Announcement() != nil
		})
		w.run(20 * millisecond)
		successor := w.leader(usEast)
		log, index := *w.laneOf(successor, 0), successor.cells()[0].Group().Last().Index
		w.expect(log.Final < opening && log.Last().Position == opening, "the successor has %v", &log)
		for _, frame := range held {
			successor.life.receive(home, transport.Writes, frame)
		}
		w.run(20 * millisecond)
		w.expect(successor.cells()[0].Group().Last().Index > index, "the batch never reached the cell's log")

		reconnect()
		w.until("a takeover", func() bool { return w.coverage[takeover] > 0 })
		w.run(second)
		all(stall, dark, back, restart)()
	})
}

func TestAWriteThatOnlyThePartnerHoldsIsNotConfirmed(t *testing.T) {
	t.Parallel()
	for _, adopted := range []bool{false, true} {
		play(t, func(w *world) {
			partition := w.homed(usWest, "user")
			w.must(w.write(w.gateway(usWest), partition))
			w.run(second)
			before := w.last(usEast, usWest)
			_, restart := w.orphan(partition)
			if adopted {
				restart = all(restart, w.kill(w.nodesIn(usWest)...))
			}
			w.run(60 * millisecond)
			log := w.laneOf(w.leader(usEast), 0)
			w.expect(log.Last().Position == before+1 && log.Final == before, "the partner has %v", log)
			if adopted {
				w.expectNext(usEast, partition, 2)
			} else {
				w.expectNext(usEast, partition, 1)
				w.expectSeen("replacing entries that were never final")
			}
			restart()
		})
	}
}

// The partner commits a write and loses its disks, both before the home's commit.
func TestAnEarlyBatchThatThePartnerHasForgottenConfirmsNothing(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		partition, home := w.homed(usWest, "user"), w.leader(usWest)
		w.must(w.write(home, partition))
		w.run(second)
		before := w.last(usEast, usWest)
		thaw := w.freeze(w.nodesIn(usWest)...)
		r := w.write(home, partition)
		w.until("the partner's commit", func() bool { return w.last(usEast, usWest) > before })
		w.wipe(w.nodesIn(usEast)...)()
		w.apart(regions(usWest), outward, euWest, euNorth)
		w.run(5 * millisecond)
		thaw()
		w.run(100 * millisecond)
		w.expect(r.Outcome != history.OK, "a write was confirmed that only the home has")
	})
}
