package bench

import (
	"context"
	"encoding/gob"
	"sync"
	"time"

	"github.com/homestead-db/homestead/internal/core/stages"
	"github.com/homestead-db/homestead/internal/lab/bench/results"
)

// tracedServers are Servers that tell of the steps of single writes.
type tracedServers interface {
	// Trace passes on their events, from any goroutine, until the context ends.
	Trace(ctx context.Context, take func([]stages.Event))
}

// observeWrites follows writes through the servers while the measurement lasts.
func (r *run) observeWrites(ctx context.Context) {
	if servers, ok := r.Servers.(tracedServers); ok {
		ctx, cancel := context.WithTimeout(ctx, r.timeline.end()-r.elapsed()+results.TraceDelay)
		defer cancel()
		tracer := results.NewTracer(r.Workload)
		servers.Trace(ctx, tracer.Take)
		r.recording.WriteWaits = tracer.Close()
	}
}

// Trace asks only nodes on this host, which share a clock. Earlier releases have no trace.
func (c *cluster) Trace(ctx context.Context, take func([]stages.Event)) {
	var reading sync.WaitGroup
	defer reading.Wait()
	for _, node := range c.manifest.Nodes {
		reading.Go(func() {
			for isLocal(node) && ctx.Err() == nil {
				if stream, err := node.Open(ctx, "/debug/writes"); err == nil {
					decoder := gob.NewDecoder(stream)
					for events := []stages.Event(nil); decoder.Decode(&events) == nil; events = events[:0] {
						take(events)
						clear(events) // a gob leaves out the fields that are zero
					}
					_ = stream.Close()
				}
				select { // the node may restart
				case <-ctx.Done():
				case <-time.After(time.Second):
				}
			}
		})
	}
}
