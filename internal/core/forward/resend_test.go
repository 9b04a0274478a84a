package forward

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
)

var largeName = strings.Repeat("x", lane.LargeBytes)

// A home drops every write behind one that it has not got. So a channel that does not repeat them
// confirms nothing for as long as it is never empty.
func TestABusyChannelRecoversFromALostLargeWrite(t *testing.T) {
	const gap = 50 * time.Millisecond
	for name, largeEvery := range map[string]time.Duration{"one large write": time.Hour, "one each second": time.Second} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, there)
			for since := time.Duration(0); since <= call.Timeout+testTrip+resendTime; since += gap {
				if since%largeEvery == 0 { // all have spent some of their time, and this one more, waiting for its link
					r.submit(call.Write, 1, largeName).Deadline -= 250 * time.Millisecond
				}
				r.submit(call.Write, call.Stream(2+since/gap), "small").Deadline -= 100 * time.Millisecond
				if since == 0 {
					r.sent = r.sent[1:] // lost
				}
				if slices.ContainsFunc(r.sent, func(m call.ForwardRequest) bool { return m.Sequence == max(m.Floor, 1) }) {
					return
				}
				r.sent = nil
				r.pass(gap)
			}
			t.Error("nothing has been sent since the loss that the home would take")
		})
	}
}

func TestWritesBehindALargeOneAreGivenItsTime(t *testing.T) {
	r := newRig(t, there)
	r.submit(call.Write, 1, largeName)
	r.submit(call.Write, 2, "small")
	r.Applied(there, 1, []call.Receipt{{ID: r.expectSent(largeName, "small")[0].ID}})
	r.pass(2*lane.CarryTime - testTick)
	r.expectSent()
	r.pass(testTick)
	r.expectSent("small")
}
