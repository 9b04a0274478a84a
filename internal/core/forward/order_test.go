package forward

import (
	"testing"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
)

// The first read rests on a closed entry, and is queued behind another connection's write in the next.
func TestAReadNeverEndsBeforeTheOneAheadOfIt(t *testing.T) {
	r := newRig(t, here)
	r.submit(call.Write, 1, "write")
	r.submit(call.StrongRead, 2, "first")
	sent := r.expectSent("write", "first")
	r.Ran(response(sent[0], 6, 0))
	r.Ran(response(sent[1], 5, 0))
	r.Applied(here, 5, nil)
	r.submit(call.Read, 2, "second")
	r.Ran(response(r.expectSent("second")[0], 5, 0))
	r.Serve(nil)
	r.expectEnded("first returned", "second returned")
}

func TestAWriteThatIsKnownToHaveRunIsNeverSentAgain(t *testing.T) {
	r := newRig(t, there)
	r.submit(call.Write, 1, "a")
	r.Receive(response(r.expectSent("a")[0], 3, 1))
	r.Opened(there, lane.Point{Position: 2})
	r.expectSent()
	r.expectEnded("a unknown")
}

func TestAWriteIsNotSentTwiceBehindOneThatWasDeclined(t *testing.T) {
	r := newRig(t, here)
	r.submit(call.Write, 1, "a")
	r.submit(call.Write, 1, "b")
	r.Declined(here, r.expectSent("a", "b")[0].ID)
	r.expectSent("a")
}

func TestOnlyReadsBehindACallForTheHomeAreQueued(t *testing.T) {
	for first, want := range map[call.Kind]bool{call.Write: true, call.StrongRead: true, call.Read: false} {
		r := newRig(t, there)
		r.reading = Overdue
		r.submit(first, 1, "a")
		r.submit(call.Read, 1, "b")
		r.submit(call.Read, 1, "c")
		if sent := r.expectSent("a", "b", "c"); sent[0].Queued || sent[1].Queued != want || sent[2].Queued != want {
			t.Errorf("behind kind %d, the calls are %+v", first, sent)
		}
	}
}
