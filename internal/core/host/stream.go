package host

import "github.com/homestead-db/homestead/internal/core/stream"

// Stream returns the event that serves a reader's request, in its shard's run. Done must not
// block, and is not called if the host stops first. Any goroutine may call Stream.
func (h *Host) Stream(r *stream.Request, done func(*stream.Response)) Event {
	return Task(func() {
		if int(r.Shard) >= len(h.shards) || h.shards[r.Shard].cell == nil {
			done(&stream.Response{Failure: stream.Unavailable, Cause: "the node has no replica of the shard"})
			return
		}
		s := &h.shards[r.Shard]
		s.post(Task(func() { s.cell.Stream().Serve(r, done) }))
	})
}
