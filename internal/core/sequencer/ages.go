package sequencer

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/ring"
	"github.com/homestead-db/homestead/internal/core/lane"
)

// ageBuckets are shared among a lane's partitions. One that shares a busy one's only seems younger.
const ageBuckets = 4096

// ages knows how long each partition has at least been as it is in the applied data. See call.Result.Age.
type ages struct {
	since     time.Duration // the tenure's opening has been applied
	changedAt [ageBuckets]time.Duration
	unapplied ring.Queue[change]
}

type change struct {
	hash     uint64
	position lane.Position
}

func (a *ages) changed(hash uint64, now time.Duration) { a.changedAt[hash%ageBuckets] = now }

func (a *ages) applied(position lane.Position, now time.Duration) {
	for a.unapplied.Len() > 0 && a.unapplied.Front().position <= position {
		a.changed(a.unapplied.Pop().hash, now)
	}
}

func (a *ages) of(hash uint64, now time.Duration) time.Duration {
	return max(0, now-max(a.since, a.changedAt[hash%ageBuckets]))
}
