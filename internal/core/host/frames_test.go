package host

import (
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/founding"
	"github.com/homestead-db/homestead/internal/core/router"
	"github.com/homestead-db/homestead/internal/redis/command"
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
	env, out := new(frameSizes), new(outbox)
	out.init(Config{Env: env}, new(wire.Format), new(founding.Member))
	for _, bytes := range []int{frameBytes - 64, command.MaxReplyBytes} {
		out.add(1, transport.Calls, 0, &router.Outcome{Result: call.Result{Reply: make([]byte, bytes)}})
	}
	if len(env.sent) != 2 || env.sent[1] > transport.MaxFrameBytes {
		t.Fatalf("sent frames of %v bytes, and the limit is %d", env.sent, transport.MaxFrameBytes)
	}
}
