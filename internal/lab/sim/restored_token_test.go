package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/lab/history"
)

// The backup is restored twice, so that two histories have the same epochs.
func TestATokenForLostWritesIsRefusedOnceTheLaneHasGrown(t *testing.T) {
	t.Parallel()
	w := newWorld(newRandom(1), referenceLayout(), flaggedTrace())
	w.watch.stopped = true // it would object to the loss
	if err := w.attempt(func() {
		w.await(recoveryTime, w.unsettled)
		user, kept := w.homed(usWest, "user"), w.newSession()
		write := history.Op{Kind: history.Write, Partition: user, ID: w.nextWrite()}
		w.must(kept.do(w.gateway(usWest), write))
		w.run(second)
		restore := w.backUp()
		for range 2 {
			lost := w.newSession()
			write.ID = w.nextWrite()
			w.must(lost.do(w.gateway(usWest), write))
			unmarked := []lane.Cursor{{Positions: lost.token[0].Positions}} // as format 4 would have it
			w.receipts = nil
			all(w.reboot(w.nodes()...), restore(w.nodes()...))()
			w.await(recoveryTime, w.unsettled)
			for range 10 {
				w.persist(w.dial(w.gateway(usWest), w.homed(usWest, "other")), aWrite)
			}
			w.expectTokens(user, kept.token, lost.token, unmarked)
		}
	}); err != nil {
		t.Fatal(err)
	}
}

// The lane stays shorter than the token says, and the partition is no longer in it.
func TestATokenForLostWritesIsRefusedOnceItsUserHasMoved(t *testing.T) {
	t.Parallel()
	w := newWorld(newRandom(1), referenceLayout(), flaggedTrace())
	w.watch.stopped = true // it would object to the loss
	if err := w.attempt(func() {
		w.await(recoveryTime, w.unsettled)
		user, kept, lost := w.homed(usWest, "user"), w.newSession(), w.newSession()
		write := func(s *session) {
			w.must(s.do(w.gateway(usWest), history.Op{Kind: history.Write, Partition: user, ID: w.nextWrite()}))
		}
		write(kept)
		w.run(second)
		restore := w.backUp()
		for range 40 {
			write(lost)
		}
		w.receipts = nil
		all(w.reboot(w.nodes()...), restore(w.nodes()...))()
		w.await(recoveryTime, w.unsettled)
		w.pin(user, euWest)
		w.run(second)
		w.expectTokens(user, kept.token, lost.token, []lane.Cursor{{Positions: lost.token[0].Positions}})
	}); err != nil {
		t.Fatal(err)
	}
}

// datedToken returns that of a session which has begun just now, and has forgotten the shard.
func (w *world) datedToken() []lane.Cursor {
	return []lane.Cursor{{Begun: lane.Date((w.firstDate() + w.now + wallError).Milliseconds())}}
}

func TestAnOrderThatGivesUpDataEndsEveryOlderSession(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(w *world){
		"two regions' folders": func(w *world) {
			w.wipe(slices.Concat(w.nodesIn(usWest), w.nodesIn(usEast))...)()
			w.run(8 * second)
			w.insist(usWest, call.DeclareLost, usWest)
			w.insist(usEast, call.DeclareLost, usEast)
		},
		"all the data": func(w *world) {
			kept := w.nodes()[0].folder.founding
			restart := w.wipe(w.nodes()...)
			w.nodes()[0].folder.founding = kept
			restart()
			w.run(8 * second)
			w.insist(usWest, call.StartEmpty, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playUnwatched(t, referenceLayout(), func(w *world) {
				user, older := w.homed(usWest, "user"), w.datedToken()
				w.unattended = true
				w.pin(user, usWest)            // as the lanes that lose nothing serve until they hear of the order
				w.wipe(w.nodesIn(usWest)...)() // which gives up nothing
				w.run(second)
				w.await(recoveryTime, w.unsettled)
				w.expectTokens(user, older)

				w.receipts, w.history.Ops = nil, nil
				lose(w)
				for range 100 { // from the first answer on
					for region := range topology.Region(w.regions) {
						r := w.send(w.gateway(region), &request{Op: history.Op{Kind: history.Read, Level: history.Session, Partition: user}, token: slices.Clone(older)})
						w.after(2*second, func() { w.expect(r.Outcome != history.OK, "an older session was answered: %+v", r.Op) })
					}
					w.run(30 * millisecond)
				}
				w.await(recoveryTime, w.unsettled)
				later := w.datedToken()
				w.expectTokens(user, later, older)
				all(w.reboot(w.nodes()...), w.wipe(w.nodesIn(euNorth)...))()
				w.giveUpFolders(user, w.nodesIn(euNorth)...)
				w.await(recoveryTime, w.unsettled)
				w.expectTokens(user, later, older)
			})
		})
	}
}

// expectTokens tries every kind of call in every region.
func (w *world) expectTokens(user string, good []lane.Cursor, bad ...[]lane.Cursor) {
	for region := range topology.Region(w.regions) {
		for _, op := range []history.Op{
			{Kind: history.Read, Level: history.Session}, {Kind: history.Read, Level: history.Bounded},
			{Kind: history.Read, Level: history.Strong}, {Kind: history.Write},
		} {
			send := func(token []lane.Cursor) *request {
				op.Partition, op.ID = user, w.nextWrite()
				return w.wait(w.send(w.gateway(region), &request{Op: op, token: slices.Clone(token)}))
			}
			for _, token := range bad {
				r := send(token)
				w.expect(strings.HasPrefix(r.Detail, "-BADTOKEN "), "a session was answered without its own write: %+v", r.Op)
			}
			w.expect(send(good).Outcome == history.OK, "a token for writes that were kept was refused")
		}
	}
}
