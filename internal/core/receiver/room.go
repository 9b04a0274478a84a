package receiver

import (
	"time"

	"github.com/homestead-db/homestead/internal/core/snapshot"
	"github.com/homestead-db/homestead/internal/storage/headroom"
)

// A node's reserve has room for one shard twice, which is its bay. So the replicas that stage a
// copy beside data of their own take turns. One that is empty has no need to.

// doubles reports whether a copy takes room beside the replica's own data. A cell that is
// being founded has next to none.
func (r *Receiver) doubles() bool { return !r.replica.Lanes().Doubt }

// fits reports whether a copy may go on at some level. One that replaces data may use the room that is
// kept for freeing some. One that only adds may not.
func (r *Receiver) fits(level headroom.Level) bool {
	return level < headroom.Overdrawn || level < headroom.Critical && r.doubles()
}

// HeldBack reports that a new member is not to join. It only adds to its node, and must not be what stops writes.
func (r *Receiver) HeldBack() bool {
	g := r.replica.Group()
	return r.env.Headroom() >= headroom.Tight && g != nil && g.Members().Learner == r.self.ID
}

// Declines reports that a new member is held back, or has found that the copy does not fit.
func (r *Receiver) Declines(now time.Duration) bool {
	return r.HeldBack() || r.replica.Group().Members().Learner == r.self.ID && r.noRoom.holds(r.env.Headroom(), now)
}

// occupyBay claims the room for as long as a source would wait.
func (r *Receiver) occupyBay(now time.Duration) {
	if r.doubles() {
		r.HoldBay(now)
	}
}

// HoldBay makes or renews that claim.
func (r *Receiver) HoldBay(now time.Duration) {
	r.env.Bay().Occupy(&r.claim, now+snapshot.Patience, now)
}

// vacateBay gives the claim up, once the spare bank has nothing and a checkpoint has freed its room.
func (r *Receiver) vacateBay() {
	if r.rebuild == nil && (!r.holdsPart() || !r.filled) && r.replica.Saved() {
		r.claim.Release()
	}
}

// LacksRoomToSetAside reports that the disk is down to its reserve. Above that, any one shard fits a second time.
func (r *Receiver) LacksRoomToSetAside() bool { return r.env.Headroom() >= headroom.Full }

// ReserveRoomToSetAside takes the bay, if it is free and the data fits once more.
func (r *Receiver) ReserveRoomToSetAside(now time.Duration) bool {
	if r.LacksRoomToSetAside() || r.env.Bay().Taken(&r.claim, now) {
		return false
	}
	r.HoldBay(now)
	return true
}

// Crowded reports that the replica would need the bay, and that another has it.
func (r *Receiver) Crowded(now time.Duration) bool {
	return r.doubles() && r.env.Bay().Taken(&r.claim, now)
}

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
