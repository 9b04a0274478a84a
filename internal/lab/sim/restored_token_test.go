package sim

import (
	"testing"

	"github.com/homestead-db/homestead/internal/lab/history"
	"github.com/homestead-db/homestead/internal/lab/knownbug"
)

func TestATokenForLostWritesIsRefusedOnceTheLaneHasGrown(t *testing.T) {
	t.Parallel()
	var read *request
	w := newWorld(newRandom(1), referenceLayout(), flaggedTrace())
	w.watch.stopped = true // it would object to the loss
	if err := w.attempt(func() {
		w.await(recoveryTime, w.unsettled)
		user, session := w.homed(usWest, "user"), w.newSession()
		w.run(second)
		restore := w.backUp()
		w.must(session.do(w.gateway(usWest), history.Op{Kind: history.Write, Partition: user, ID: w.nextWrite()}))
		w.receipts = nil
		all(w.reboot(w.nodes()...), restore(w.nodes()...))()
		w.await(recoveryTime, w.unsettled)
		for range 5 {
			w.persist(w.dial(w.gateway(usWest), w.homed(usWest, "other")), aWrite)
		}
		read = w.wait(session.do(w.gateway(usWest), history.Op{Kind: history.Read, Partition: user, Level: history.Session}))
	}); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "token-outlives-its-writes", func(t testing.TB) {
		if read.Outcome == history.OK {
			t.Error("a session was answered without its own write")
		}
	})
}
