package bench

import (
	"context"
	"math"
	"time"

	"github.com/homestead-db/homestead/internal/lab/bench/results"
)

// The callers behave as a fleet of applications behind a load balancer, unless Options.Harsh.

const (
	// Under overload every pool grows to its limit. A generator's together stay near
	// pooledConnections, or it would run out of files.
	pooledConnections, minPoolSize = 8192, 32
	// fleetConnections bounds the pools that all generators of a run have to one server.
	fleetConnections = 4000

	// The balancer checks every healthInterval, and wants two passes in a row.
	healthInterval = time.Second
	// It sends a region callers in proportion to its healthy nodes, and all of them once wholeShare of those are.
	// That is how Envoy fails back to a priority level, but a little sooner: its default share is 1/1.4.
	wholeShare = 2.0 / 3
)

// poolSize returns the most connections that one of the workers may pool for one server.
func (o *Options) poolSize(workers, pools int) int {
	size := max(minPoolSize, pooledConnections/pools)
	if o.Harsh {
		return size
	}
	return min(size, max(1, int(fleetConnections*o.partShare())/workers))
}

// balancedServers are Servers that have a health check for load balancers.
type balancedServers interface {
	// Serving returns the share of a region's nodes that pass it, if that can be known.
	Serving(ctx context.Context, region int) (share float64, known bool)
}

// balancer returns the servers' health check, if callers go by one.
func (o *Options) balancer() balancedServers {
	if servers, ok := o.Servers.(balancedServers); ok && !o.Harsh {
		return servers
	}
	return nil
}

// awaitServing sends a region's callers back after an outage, as a balancer would, and
// returns how long after the outage's end the last went. Without a health check, they go by o.over.
func (r *run) awaitServing(ctx context.Context, o *outage) *float64 {
	for before := 0.0; r.elapsed() < o.until+results.RebuildLimit; {
		serving, known := r.balancer().Serving(ctx, o.target.Region)
		if !known {
			o.balanced.Store(false)
			break
		}
		healthy := min(serving, before)
		before = serving
		if o.backPercent.Store(uint32(math.Round(100 * healthy / wholeShare))); healthy >= wholeShare {
			now := r.elapsed()
			o.backAt.Store(int64(now))
			r.say("%5.0f s callers return to %s", now.Seconds(), o.Target)
			return new((now - o.until).Seconds())
		}
		if r.sleepUntil(ctx, r.elapsed()+healthInterval) != nil {
			break
		}
	}
	return nil
}
