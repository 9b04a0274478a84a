package host

import (
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/founding"
	"github.com/homestead-db/homestead/internal/core/router"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/transport"
)

// frameSizes is an Env that can only send.
type frameSizes struct {
	Env
	sent []int
}

func (f *frameSizes) Send(_ topology.NodeID, _ transport.Class, frame []byte) {
	f.sent = append(f.sent, len(frame))
}

// The transport used to drop the frame, and other clients' replies with it.
func TestLargestReplyFitsAfterAFrameThatIsNearlyFull(t *testing.T) {
	env := new(frameSizes)
	out := (&Host{env: env, founding: new(founding.Member)}).newOutbox()
	for _, bytes := range []int{frameBytes - 64, engine.MaxReplyBytes} {
		out.add(1, transport.Calls, 0, &router.Outcome{Result: call.Result{Reply: make([]byte, bytes)}})
	}
	if out.flush(cell.Prompt); len(env.sent) != 2 || env.sent[1] > transport.MaxFrameBytes {
		t.Fatalf("sent frames of %v bytes, and the limit is %d", env.sent, transport.MaxFrameBytes)
	}
}

// The cluster has been upgraded, so its founding's id does not name its format.
func TestAGatewayKnowsTheFormatAsSoonAsTheFounding(t *testing.T) {
	h, id := newLonely(t).host, founding.NewID(1, wire.Oldest)
	for from := range topology.NodeID(2) {
		answer := &founding.Answer{Record: founding.Record{ID: id}}
		c, shard, message := wire.Newest.Encoder(nil), topology.Shard(0), wire.Value(answer)
		codeHead(&c, &id)
		codeMessage(&c, &shard, &message)
		if _, err := h.Accept(from+1, transport.Control, c.Buffer(), nil); err != nil || h.Format() != wire.Floor || h.KnownFormat() != 0 {
			t.Fatalf("a stranger's frame left it in format %d (%v)", h.Format(), err)
		}
		h.founding.Receive(from+1, answer)
	}
	if h.founding.ID() != id || h.KnownFormat() != wire.Newest {
		t.Errorf("it has joined %v in format %d", h.founding.ID(), h.Format())
	}
}

func TestAProcessJoinsNoClusterBelowTheFloor(t *testing.T) {
	h := newLonely(t).host
	accept := func(version wire.Version, id founding.ID) ([]Event, error) {
		c, shard, message := version.Encoder(nil), topology.Shard(0), wire.Value(&founding.Answer{Record: founding.Record{ID: id}})
		codeHead(&c, &id)
		codeMessage(&c, &shard, &message)
		return h.Accept(1, transport.Control, c.Buffer(), nil)
	}
	if events, err := accept(wire.Floor-1, founding.NewID(1, wire.Floor-1)); len(events) > 0 || err == nil || !strings.Contains(err.Error(), "finish-upgrade") {
		t.Errorf("an unfinished upgrade's node gives %d events and %v", len(events), err)
	}
	if events, err := accept(wire.Oldest, 0); len(events) != 1 || err != nil {
		t.Errorf("an earlier release's empty node gives %d events and %v", len(events), err)
	}
}
