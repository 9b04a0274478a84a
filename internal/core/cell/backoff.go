package cell

import (
	"time"

	"github.com/homestead-db/homestead/internal/storage/headroom"
)

// A backoff spaces out the copies that there is no room for. Nothing but another try can show
// whether the data has shrunk enough.
type backoff struct {
	until, wait time.Duration
	level       headroom.Level // before the last try
}

const firstBackoff, lastBackoff = 10 * time.Second, 15 * time.Minute

func (b *backoff) extend(now time.Duration) {
	b.wait = min(max(b.wait*3/2, firstBackoff), lastBackoff)
	b.until = now + b.wait
}

// holds reports whether to wait, which is needless once there is more room than last time.
func (b *backoff) holds(level headroom.Level, now time.Duration) bool {
	return now < b.until && level >= b.level
}
