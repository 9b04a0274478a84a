package history

import (
	"cmp"
	"slices"
	"time"
)

// inFlight is how long after a cut the messages sent before it may still act.
const inFlight = 500 * time.Millisecond

// confirmedDuring reports whether a write was first sent, and confirmed, within a
// fault. A repeat of an older ONCE write may be answered from its stored outcome.
func (p *partition) confirmedDuring(f Fault, op *Op) bool {
	return op.confirmed() && f.contains(op, p.Uncertainty) && p.byID[op.ID].attempts[0] == op
}

// checkIsolatedRegions finds a write that a region confirmed all by itself.
func checkIsolatedRegions(p *partition) *finding {
	for _, f := range p.faults {
		for _, op := range p.during(f) {
			if op.Region == f.Isolated && p.confirmedDuring(f, op) && !p.triedElsewhere(op) {
				return found("a region confirmed a write while it was cut off", op)
			}
		}
	}
	return nil
}

// lapseTime outlasts a home's lease, and a call.
const lapseTime = 2 * time.Second

// checkMuteRegions finds a write that a region took after it had been cut off for longer than its lease. No other
// region can have been sent it, so it shows by taking effect once the cut heals.
func checkMuteRegions(p *partition) *finding {
	for _, f := range p.faults {
		couldLeave := func(op *Op) bool { return op.Region != f.Isolated || !f.contains(op, lapseTime+p.Uncertainty) }
		for _, op := range p.during(f) {
			if f.Mute && op.Kind == Write && !slices.ContainsFunc(p.byID[op.ID].attempts, couldLeave) && slices.Contains(p.audit.Journal, op.ID) {
				return found("a region took a write long after it was cut off", op, p.audit)
			}
		}
	}
	return nil
}

// triedElsewhere reports whether an attempt through another region may be the
// one that op's reply describes.
func (p *partition) triedElsewhere(op *Op) bool {
	return slices.ContainsFunc(p.byID[op.ID].attempts, func(other *Op) bool {
		return other.Region != op.Region && other.Start <= op.End+p.Uncertainty
	})
}

// checkRehoming finds a write that was accepted elsewhere without a re-homing:
// the region that confirmed it went on naming the cut-off region as the home.
func checkRehoming(p *partition) *finding {
	for _, f := range p.faults {
		f.Start += inFlight
		ops := p.during(f)
		if len(ops) == 0 || p.mayMoveDuring(f) {
			continue
		}
		firstConfirmed := map[string]*Op{}
		for _, op := range ops {
			write := firstConfirmed[op.Region]
			switch {
			case op.Region == f.Isolated:
			case write == nil:
				if p.confirmedDuring(f, op) {
					firstConfirmed[op.Region] = op
				}
			case op.Kind == Route && op.Home == f.Isolated && write.End+p.Uncertainty < op.Start && f.contains(op, p.Uncertainty):
				return found("a write was accepted while the home was still the cut-off region", write, op)
			}
		}
	}
	return nil
}

// mayMoveDuring reports whether a client's move may have handed the partition to
// the cut-off region after a write elsewhere.
func (p *partition) mayMoveDuring(f Fault) bool {
	return slices.ContainsFunc(p.ops, func(op *Op) bool {
		return op.Kind == Move && op.Outcome != Refused && (op.Outcome != OK || f.Overlaps(op))
	})
}

// during returns the operations that started while a fault isolated a region.
func (p *partition) during(f Fault) []*Op {
	if f.Isolated == "" || f.End <= f.Start {
		return nil
	}
	startedBefore := func(t time.Duration) int {
		n, _ := slices.BinarySearchFunc(p.ops, t, func(op *Op, t time.Duration) int { return cmp.Compare(op.Start, t) })
		return n
	}
	return p.ops[startedBefore(f.Start):startedBefore(f.End)]
}
