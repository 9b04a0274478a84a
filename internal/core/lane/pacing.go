package lane

import (
	"time"

	"github.com/homestead-db/homestead/internal/core/flow"
)

// While a stand-in serves a cell's callers, its lanes are fetched only as fast as its node's processors allow.
// However busy those are, each gets three entries for every two that are written, and so catches up.

// farEntries are a few seconds of a busy lane. Fewer are not worth a longer round trip.
const farEntries = 1000

// allowance is what a lane may fetch by the second rule.
type allowance struct {
	end        Position // of the lane in any region, as last counted
	countedAt  time.Duration
	entryBytes int // the mean in the last batch fetched
	bytes      int
	far        bool // it was farEntries behind
}

// paced returns how much of its share of a link a lane may fetch now, which may be nothing. That is over a
// batch only to outrun its writes, as the source answers within one turn, and its own callers wait for that.
func (e *Replicator) paced(t *track, from *peer, shareBytes int, now time.Duration) int {
	a, end := &t.intake.allowance, e.HeardOf()[t.id]
	if now-a.countedAt > maxTransit {
		*a = allowance{end: end}
	}
	a.bytes += int(end-min(a.end, end)) * a.entryBytes * 3 / 2
	a.end, a.countedAt = end, now
	allowed := min(a.bytes, shareBytes)
	a.bytes = min(a.bytes-allowed, shareBytes)
	most := min(shareBytes, max(e.batchBytes, e.outrunning(t, now)))
	return allowed + e.env.Link(from.region).Pace.Take(max(most-allowed, 0), now)
}

// An asking is when a lane's last fetch was sent, and where the lane then ended in any region.
type asking struct {
	end Position
	at  time.Duration
}

// outrunning returns the size of fetch with which a lane gains on its writes: twice what has come since the last.
func (e *Replicator) outrunning(t *track, now time.Duration) (bytes int) {
	in, end := &t.intake, e.HeardOf()[t.id]
	if now-in.asked.at > maxTransit {
		return 0
	}
	return min(2*int(end-min(in.asked.end, end))*in.allowance.entryBytes, flow.MostFetchBytes)
}

// spareStandIn returns another source for a lane that has far to go, if there is one whose link has room. The
// stand-in has two regions' users. Lanes and shards share the others out.
func (e *Replicator) spareStandIn(t *track, standIn *peer, prev Position, now time.Duration) *peer {
	a, end := &t.intake.allowance, standIn.beacon.Lanes[t.id].Last.Position
	if a.far = a.far || end > prev+farEntries; !a.far {
		return standIn
	}
	var others []*peer
	for _, p := range e.peers {
		s := &p.beacon.Lanes[t.id]
		hasMost := s.First <= prev+1 && s.Final.Position > max(prev, (prev+3*end)/4)
		if p != standIn && p != t.intake.slowPeer && p.live(now) && hasMost && !e.env.Link(p.region).Fetches.Full(now) {
			others = append(others, p)
		}
	}
	if len(others) == 0 {
		return standIn
	}
	return others[(int(e.env.Shard())+int(t.id))%len(others)]
}
