package router

import "github.com/homestead-db/homestead/internal/core/call"

// Unhindered reports whether a stream's read of a partition is owed nothing beyond what the local
// leader would show anyone: it is behind no call, and none has lately bypassed the local cell.
// Any goroutine may call it.
func (s *Shard) Unhindered(stream call.Stream, hash uint64) bool {
	return !s.busy.has(stream, hash) && s.floor.Load() == nil // a call raises the floor before it ends
}
