package receiver

import (
	"time"

	"github.com/homestead-db/homestead/internal/core/flow"
	"github.com/homestead-db/homestead/internal/core/snapshot"
)

const (
	// sourceTimeout is about how long a source may be silent, and slowLinkRate what makes
	// that longer: it would take as long to copy its part again.
	sourceTimeout = 4 * time.Second
	slowLinkRate  = 1 << 20 // bytes a second
)

// A transfer is a download that has its turn on a link.
type transfer struct {
	*snapshot.Download
	link    *flow.Link
	turn    flow.Permit
	beganAt time.Duration
	// excusedAt is when the source last had a reason to send nothing.
	excusedAt time.Duration
}

func (r *Receiver) transfer(link *flow.Link, from snapshot.Position, wants snapshot.Wants, send func(*snapshot.Request), now time.Duration) *transfer {
	return &transfer{Download: snapshot.NewDownload(from, wants, r.env.Random(), &link.Copies, send, now), link: link, beganAt: now}
}

// pursue keeps the turn, and asks for more. Its arguments are those of Ask.
func (t *transfer) pursue(backlogBytes int, full bool, now time.Duration) {
	t.link.Copy(&t.turn, now)
	t.Ask(backlogBytes, full, now)
}

// silence returns for how long the source has sent nothing, without an excuse.
func (t *transfer) silence(now time.Duration) time.Duration {
	return now - max(t.excusedAt, t.ProgressAt())
}

func (t *transfer) recopyTime() time.Duration {
	return time.Duration(t.Position().Offset/slowLinkRate) * time.Second
}

func (t *transfer) begun() bool { return t.Position().Offset > 0 }

func (t *transfer) end() {
	t.Close()
	t.turn.Release()
}
