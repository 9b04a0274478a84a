package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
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
