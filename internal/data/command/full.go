package command

import "github.com/homestead-db/homestead/internal/storage/headroom"

// While some region's disks are full, a program is refused as a whole at its first
// command that may add data. What it had deleted by then stays too, so that a
// transaction is never half done.

// FullCode starts the error of a program that was refused for lack of room.
const FullCode = "DISKFULL"

func (r *Runner) errFull() error {
	return replyError(FullCode + " the disks of " + r.env.Full + " are nearly full, so only writes that delete data are taken")
}

// lacksRoomFor reports whether a command is one that must wait for room.
func (r *Runner) lacksRoomFor(spec *Spec) bool {
	return r.env.Full != "" && spec.Flags&(Write|Frees) == Write
}

// lacksRoomForRewrites reports whether what a program has stored is too much. A new deadline, or
// one member less, stores the rest of a value again, and the old one takes a while to go. When
// that has begun to eat into the reserve, only a real removal may store anything, and only a little.
func (r *Runner) lacksRoomForRewrites() bool {
	const littleBytes = 512
	return r.env.Shortage >= headroom.Overdrawn && r.putBytes > 0 && (!r.freed || r.putBytes > littleBytes)
}

// lacksRoomForOutcome reports whether a ONCE id must go unused. An outcome is data
// too, kept for a day, so it has to be small, and paid for with something deleted.
// That may have been smaller still, so the last of the room is kept for deletes without one.
func (r *Runner) lacksRoomForOutcome(replyBytes int) bool {
	const smallBytes = 4 << 10
	return r.env.Full != "" && (!r.freed || replyBytes > smallBytes || r.env.Shortage >= headroom.Critical)
}
