package lane

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// A cell that has heard that its region is a member may still lack the seals, lineages and renewals of takeovers and
// recoveries that did not count it. At least two cells have each of those. So before it records that it votes, it takes
// them from enough cells that have kept serving to make a takeover's quorum. It has forgotten nothing, and goes on
// answering bids meanwhile, as a region that dies just then cannot be taken over without it.

// joining is that round.
type joining struct {
	nonce             uint64
	askAt             time.Duration
	answered, serving topology.RegionSet
}

// advanceJoining reports whether the cell has proposed all that it lacked.
func (e *Replicator) advanceJoining() bool {
	j, now := &e.joining, e.env.Now()
	switch {
	case j.serving.Len()+1 >= e.takeoverQuorum():
		return true
	case j.answered.Len() == len(e.counted):
		e.logger.Info("recovering, in order to join as a member")
		e.doubt()
	case now >= j.askAt:
		if j.askAt = now + requestInterval; j.nonce == 0 {
			j.nonce = e.env.Random() | 1
		}
		for _, p := range e.among(e.membership.Counting() &^ j.serving) {
			e.env.Send(p.region, &RecoveryRequest{Nonce: j.nonce})
		}
	}
	return false
}

func (e *Replicator) onJoiningReport(p *peer, m *Report) {
	j := &e.joining
	if j.nonce == 0 || m.Nonce != j.nonce || e.InDoubt() {
		return
	}
	if j.answered = j.answered.With(p.region); m.InDoubt || p.resumed {
		return
	}
	missed := RecoveryRequest{Lineages: m.Lineages, Renewals: m.Renewals}
	for _, said := range m.Lanes {
		missed.Seals = append(missed.Seals, said.Promised)
	}
	e.obey(&missed)
	j.serving = j.serving.With(p.region)
}
