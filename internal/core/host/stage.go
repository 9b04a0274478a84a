package host

// A Stage is how far a part's round has got. It tells the driver when other work, or a pause, would delay a commit.
type Stage uint8

// The stages, in their order.
const (
	BetweenRounds Stage = iota
	Mustering           // the sync waits for the rest of the round's entries
	Committing          // it is under way, or a follower's answer is
)

// Stage is as of the part's last turn, and is for the goroutine that takes those.
func (p *Part) Stage() Stage { return p.stage }

// Stage is the first part's.
func (h *Host) Stage() Stage { return h.first.stage }

func (p *Part) noteStage(mustering bool) {
	switch {
	case mustering:
		p.stage = Mustering
	case p.host.log.syncingSince() != 0 || len(p.hedging) > 0:
		p.stage = Committing
	default:
		p.stage = BetweenRounds
	}
}
