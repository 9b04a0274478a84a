package sim

import (
	"testing"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/lab/history"
	"github.com/homestead-db/homestead/internal/transport"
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
				w.must(w.writeOn(via, 0, "large", lane.LargeBytes)) // which has its links measured
				w.run(4 * second)
				w.network.link(w.leader(euWest), w.leader(usWest)).sockets[transport.Writes].arrives = w.now + 200*millisecond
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
		w.pin("user", usWest)
		via, stream := w.gateway(euWest), call.Stream(w.nextStream())
		w.must(w.writeOn(via, 0, "user", 2*lane.LargeBytes))
		w.run(4 * second)
		w.network.eavesdrop = func(_, to *process, frame []byte) {
			w.expect(to.node.Region == euWest || len(frame) < lane.LargeBytes, "%s was sent %d bytes", to.node.Name, len(frame))
		}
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
