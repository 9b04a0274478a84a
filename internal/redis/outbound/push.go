package outbound

import (
	"sync"
	"sync/atomic"
)

// pushes are messages that answer no request, and that their connection has yet to take.
type pushes struct {
	mu       sync.Mutex
	messages []byte
	any      atomic.Bool
	// ahead is what the connection holds in front of them, as it last said.
	ahead atomic.Int64
	taken bool // some, ever
}

// Push copies one or more whole messages, and wakes the task to take them. Any goroutine may call it.
//
// It reports false, and drops them, if the writer is aborted or would then hold more than a limit. The client
// has then missed something, so its connection should be ended.
func (w *Writer[T]) Push(message []byte, limit int) bool {
	p := &w.pushes
	p.mu.Lock()
	fits := !w.Aborted() && int(p.ahead.Load())+len(p.messages)+len(message) <= limit
	if fits {
		p.messages = append(p.messages, message...)
		p.any.Store(true)
	}
	p.mu.Unlock()
	if fits {
		w.Task.Wake()
	}
	return fits
}

// TakePushes adds the messages so far to the buffer, and returns that. They then leave after all earlier requests'
// replies, and before whatever is added later.
func (w *Writer[T]) TakePushes(out []byte) []byte {
	if !w.pushes.any.Load() {
		return out
	}
	return w.pushes.take(out)
}

func (p *pushes) take(out []byte) []byte {
	const reusedBytes = 4 << 10
	p.mu.Lock()
	defer p.mu.Unlock()
	out, p.taken = append(out, p.messages...), true
	p.ahead.Add(int64(len(p.messages)))
	if p.messages = p.messages[:0]; cap(p.messages) > reusedBytes {
		p.messages = nil
	}
	p.any.Store(false)
	return out
}

func (p *pushes) noteAhead(bytes int) {
	if p.ahead.Load() != int64(bytes) {
		p.ahead.Store(int64(bytes))
	}
}
