package command

import (
	"github.com/homestead-db/homestead/internal/storage/headroom"
)

// lacksRoomFor reports whether a command is one that must wait for room.
func (r *Runner) lacksRoomFor(spec *Spec) bool {
	return r.Env.Full != "" && spec.Flags&(Write|Frees) == Write
}

// lacksRoomForRewrites reports whether what a program has stored is too much. A new deadline, or
// one member less, stores the rest of a value again, and the old one takes a while to go. When
// that has begun to eat into the reserve, only a real removal may store anything, and only a little.
func (r *Runner) lacksRoomForRewrites() bool {
	const littleBytes = 512
	return r.Env.Shortage >= headroom.Overdrawn && r.PutBytes > 0 && (!r.Freed || r.PutBytes > littleBytes)
}

// lacksRoomForOutcome reports whether a ONCE id must go unused. An outcome is data
// too, kept for a day, so it has to be small, and paid for with something deleted.
// That may have been smaller still, so the last of the room is kept for deletes without one.
func (r *Runner) lacksRoomForOutcome(replyBytes int) bool {
	const smallBytes = 4 << 10
	return r.Env.Full != "" && (!r.Freed || replyBytes > smallBytes || r.Env.Shortage >= headroom.Critical)
}
