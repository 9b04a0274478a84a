package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
	events "github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/lab/knownbug"
)

func (w *world) throttleWest(bytesPerSecond int) (lift func()) {
	east, west, north := w.throttle(usWest, usEast, bytesPerSecond), w.throttle(usWest, euWest, bytesPerSecond), w.throttle(usWest, euNorth, bytesPerSecond)
	return func() { east(); west(); north() }
}

// awaitBacklog waits until some keys' lengths add up, while a visitor writes to us-west.
func (w *world) awaitBacklog(within time.Duration, length string, keys []string, want int) (failedShare float64) {
	var writes, failed int
	w.await(within, func() string {
		key := fmt.Sprintf("{us-west/visitor%d}", writes)
		calls := []*call.Call{callOf(call.Write, key, []string{"INCR", key})}
		for _, key := range keys {
			calls = append(calls, callOf(call.BoundedRead, key, []string{length, key}))
		}
		for _, c := range calls {
			c.NoMove = true
		}
		w.callAll(w.gateway(usEast), calls...)
		if writes++; calls[0].Outcome != call.Answered {
			failed++
		}
		got := 0
		for _, c := range calls[1:] {
			var n int
			if _, err := fmt.Sscanf(string(c.Reply), ":%d", &n); err == nil {
				got += n
			}
		}
		if w.run(second); got != want {
			return fmt.Sprintf("%d of %d have arrived", got, want)
		}
		return ""
	})
	return float64(failed) / float64(writes)
}

func TestABacklogOfSendsDrainsOverASlowLink(t *testing.T) {
	t.Parallel()
	l := roomyLayout()
	l.shards = 6
	var failed float64
	var took time.Duration
	playOn(t, l, 1, func(w *world) {
		const sends = 40
		defer w.throttleWest(megabyte)()
		var keys []string
		var calls []*call.Call
		for i := range sends {
			from := fmt.Sprintf("{eu-west/%d}", i)
			keys = append(keys, fmt.Sprintf("in:{us-west/%d}", i))
			calls = append(calls, callOf(call.Write, from, []string{"DECR", from}, []string{"HS.SEND", "RPUSH", keys[i], w.noise(200_000)}))
		}
		for some := range slices.Chunk(calls, 5) {
			w.callAll(w.gateway(euWest), some...)
		}
		began := w.now
		failed = w.awaitBacklog(time.Minute, "LLEN", keys, sends)
		took = w.now - began
	})
	t.Run("at its speed, and failing no other write", func(t *testing.T) {
		knownbug.Expect(t, "backlog-of-events-collapses-a-link", func(t testing.TB) {
			if failed > 0 || took > 10*second {
				t.Errorf("8 MB took %v, and %.2f of a visitor's writes failed", took, failed)
			}
		})
	})
}

func TestAMediumSendThatNeverCrossesItsLinkInTimeFails(t *testing.T) {
	t.Parallel()
	playOn(t, roomyLayout(), 1, func(w *world) {
		const ann, bob = "eu-west/ann", "{us-west/bob}"
		defer w.throttleWest(100_000)()
		w.callAll(w.gateway(euWest), callOf(call.Write, ann, []string{"HS.SEND", "SET", "photo" + bob, w.noise(240_000)}, []string{"HS.SEND", "RPUSH", "paid" + bob, "300"}))
		failed := w.awaitBacklog(90*second, "LLEN", []string{"paid" + bob}, 1)
		w.expect(failed < 0.4, "%.2f of a visitor's writes have failed", failed)
		fields := fmt.Sprint(w.awaitEntries(string(events.ErrorsKeyOf([]byte(ann))), 1))
		w.expect(strings.Contains(fields, "too large for the link") && strings.Contains(fields, "0 SET 1 photo"+bob), "the record is %.300s", fields)
		w.expect(w.answerTo(call.StrongRead, bob, "EXISTS", "photo"+bob).Int == 0, "a send that is recorded as failed has run")
	})
}

func TestAMediumChangeGetsPastALinkThatItNeverCrossesInTime(t *testing.T) {
	t.Parallel()
	playOn(t, roomyLayout(), 1, func(w *world) {
		const key = "doc:{eu-west/u}"
		w.feedOrder("CREATE", "f", "MATCH", "doc:*", "STREAMS", "1")
		w.pin("f:0", usWest)
		defer w.throttleWest(100_000)()
		for _, value := range []string{w.noise(240_000), "later"} {
			w.callAll(w.gateway(euWest), callOf(call.Write, key, []string{"SET", key, value}))
		}
		w.awaitBacklog(90*second, "XLEN", []string{"feed:{f:0}"}, 2)
	})
}

func TestASnapshotGetsPastAMediumKeyThatIsNeverConfirmedInTime(t *testing.T) {
	t.Parallel()
	playOn(t, roomyLayout(), 1, func(w *world) {
		const key = "doc:{us-west/u}"
		w.pin("us-west/u", usWest)
		w.answerTo(call.Write, key, "SET", key, w.noise(240_000))
		defer w.throttleWest(100_000)()
		w.feedOrder("CREATE", "f", "MATCH", "doc:*", "STREAMS", "1", "SNAPSHOT")
		w.run(100 * second)
		for _, p := range w.nodes() {
			s := p.cells()[0].Relay().Status()
			w.expect(s.FeedTrouble == "", "%s", s.FeedTrouble)
		}
	})
}

func TestAFeedsBacklogDrainsOverASlowLink(t *testing.T) {
	t.Parallel()
	l := roomyLayout()
	l.shards = 6
	playOn(t, l, 1, func(w *world) {
		const changes = 2000
		w.feedOrder("CREATE", "doc", "MATCH", "doc:*")
		var streams []string
		for i := range 16 {
			streams = append(streams, fmt.Sprintf("feed:{doc:%d}", i))
		}
		defer w.throttleWest(300_000)()
		var calls []*call.Call
		for i := range changes {
			key := fmt.Sprintf("doc:{eu-west/%d}", i)
			calls = append(calls, callOf(call.Write, key, []string{"SET", key, w.noise(3900)}))
		}
		for some := range slices.Chunk(calls, 250) {
			w.callAll(w.gateway(euWest), some...)
		}
		failed := w.awaitBacklog(90*second, "XLEN", streams, changes)
		w.expect(failed < 0.4, "%.2f of a visitor's writes have failed", failed)
	})
}
