package host

import (
	"sync/atomic"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/founding"
	"github.com/homestead-db/homestead/internal/core/router"
	"github.com/homestead-db/homestead/internal/transport"
)

type lastFrame struct {
	Env
	frame []byte
}

func (f *lastFrame) Send(_ topology.NodeID, _ transport.Class, frame []byte) { f.frame = frame }

func BenchmarkFrame(b *testing.B) {
	env, h := new(lastFrame), &Host{byShard: make([]atomic.Pointer[cell.Cell], 1), founding: new(founding.Member)}
	h.env = env
	h.outbox = new(h.newOutbox())
	m := &router.Outcome{Result: call.Result{Reply: make([]byte, 100)}}
	encode := func() {
		for range 8 {
			h.outbox.add(1, transport.Calls, 0, m)
		}
		h.outbox.flush(cell.Prompt)
	}
	encode()
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			encode()
		}
	})
	b.Run("decode", func(b *testing.B) {
		var events []Event
		for b.Loop() {
			events, _ = h.Accept(1, transport.Calls, env.frame, events[:0])
		}
	})
}
