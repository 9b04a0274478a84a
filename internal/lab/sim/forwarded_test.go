package sim

import (
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/lab/history"
)

func (w *world) writeOn(via *process, stream call.Stream, partition string, ballast int) *request {
	return w.send(via, &request{Op: history.Op{Kind: history.Write, Partition: partition, ID: w.nextWrite()}, ballast: ballast, stream: stream})
}

// The new leader's letters have connections of their own, and reach the home first.
func TestAHandoverFailsNoWriteThatIsOnItsWayHome(t *testing.T) {
	t.Parallel()
	for name, busy := range map[string]bool{"idle": false, "busy": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playOn(t, referenceLayout(), 3, func(w *world) {
				for _, partition := range []string{"large", "small", "other"} {
					w.pin(partition, usWest)
				}
				via, stream := w.gateway(euWest), call.Stream(w.nextStream())
				w.run(4 * second)
				w.must(w.writeOn(via, 0, "large", lane.LargeBytes)) // which has its links measured
				link := w.network.link(w.leader(euWest), w.leader(usWest))
				for class := range link.sockets {
					link.sockets[class].arrives = w.now + 200*millisecond
				}
				writes := []*request{w.writeOn(via, stream, "large", lane.LargeBytes), w.writeOn(via, stream, "large", 0), w.writeOn(via, 0, "small", 0)}
				w.run(10 * millisecond)
				w.handOverIn(euWest)
				if w.run(20 * millisecond); busy {
					writes = append(writes, w.write(w.leader(euWest), "other"))
				}
				for _, r := range writes {
					w.must(r)
				}
				w.expect(writes[0].Position < writes[1].Position, "a connection's writes changed places")
			})
		})
	}
}

func TestALargeReadBehindAWriteGoesOnlyToItsReader(t *testing.T) {
	t.Parallel()
	playOn(t, referenceLayout(), 3, func(w *world) {
		w.keepLargeFramesTo(euWest, "user")
		via, stream := w.gateway(euWest), call.Stream(w.nextStream())
		read := func() *request {
			return w.send(via, &request{Op: history.Op{Kind: history.Read, Partition: "user", Level: history.Session}, ballast: 1, stream: stream})
		}
		calls := []*request{w.writeOn(via, stream, "user", 0), read(), w.writeOn(via, stream, "user", 0), read()}
		for i, r := range calls {
			w.expect(w.must(r).ID == calls[i-i%2].ID, "a read saw %d, and not the write before it", r.ID)
		}
		w.run(second)
		w.network.eavesdrop = nil
	})
}

func TestTheLargeReplyOfASmallWriteGoesOnlyToItsWriter(t *testing.T) {
	t.Parallel()
	playBug(t, "large-read-is-logged-everywhere", referenceLayout(), "a large frame", func(w *world) {
		w.keepLargeFramesTo(euWest, "user")
		w.submit(w.gateway(euWest), call.Write, command.Single, "GETDEL b{user}", "user", func(*call.Call) {})
		w.run(2 * second)
		w.network.eavesdrop = nil
	})
}

// keepLargeFramesTo gives a user of us-west a large value, which from then on may be sent to only one region.
func (w *world) keepLargeFramesTo(region topology.Region, partition string) {
	w.pin(partition, usWest)
	w.must(w.writeOn(w.gateway(region), 0, partition, 2*lane.LargeBytes))
	w.run(4 * second)
	w.network.eavesdrop = func(_, to *process, frame []byte) {
		w.expect(to.node.Region == region || len(frame) < lane.LargeBytes, "%s was sent a large frame", to.node.Name)
	}
}
