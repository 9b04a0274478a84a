package mobility

import (
	"time"

	"github.com/homestead-db/homestead/internal/topology"
)

// rival replaces the policy with another, for comparison. It is set by the linker
// (-X) to "never", "3-writes", "first-write" or "first-write-guarded".
var rival string

func followIf(move bool) Reason {
	if move {
		return Followed
	}
	return Stay
}

// rivalWrite is Write under the rivals that have no other hysteresis than a count.
func (p *Policy) rivalWrite(hash uint64, from topology.Region, now time.Duration) Reason {
	u := p.uses.touch(hash, now)
	u.noteWrite(from, time.Hour, now)
	due := rival == "first-write" || rival == "3-writes" && u.streak == 3
	return followIf(due && Worthwhile(p.cluster, p.home, from))
}
