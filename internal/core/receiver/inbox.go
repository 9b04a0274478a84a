package receiver

import (
	"cmp"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/snapshot"
)

// A rebuild that is cut short leaves its whole files in the store's inbox. The next one takes a new snapshot,
// and is spared those files if it has the same source. So the data is still that of one moment.

const (
	// resendRate is about how fast another source would send as much, in bytes a second.
	resendRate = 256 << 20
	// inboxTime is how long files are kept for a rebuild that does not begin.
	inboxTime = 5 * snapshot.Patience
)

// inbox is what a receiver knows of those files.
type inbox struct {
	from       topology.NodeID
	bytes      int64
	receivedAt time.Duration
	usedAt     time.Duration
	clearing   bool
}

func (in *inbox) received(from topology.NodeID, bytes int, now time.Duration) {
	if from != in.from {
		in.from, in.bytes = from, 0
	}
	in.bytes, in.receivedAt = in.bytes+int64(bytes), now
}

// awaits reports whether to put off a rebuild from some leader. The last source may only be restarting, and
// then soon leads again. That is worth a wait of as long as its files would take to replace.
func (in *inbox) awaits(leader topology.NodeID, now time.Duration) bool {
	return in.clearing || leader != in.from && now-in.receivedAt < min(time.Duration(in.bytes/resendRate)*time.Second, snapshot.Patience)
}

func (r *Receiver) tickInbox(now time.Duration) {
	if _, used := r.Live().Inbox().Held(); !used || r.rebuild != nil {
		r.inbox.usedAt = 0
	} else if r.inbox.usedAt = cmp.Or(r.inbox.usedAt, now); now-r.inbox.usedAt > inboxTime || !r.hasRoomToRebuild() {
		r.ClearInbox()
	}
}

// ClearInbox deletes them, in the background.
func (r *Receiver) ClearInbox() {
	files := r.Live().Inbox()
	if _, used := files.Held(); !used || r.inbox.clearing {
		return
	}
	r.inbox = inbox{clearing: true}
	var err error
	r.env.Background(func() { err = files.Clear() }, func() {
		if r.inbox.clearing = false; err != nil {
			r.logger.Warn("cannot delete the files of a copy", "error", err)
		}
	})
}
