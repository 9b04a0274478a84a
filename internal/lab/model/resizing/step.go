package resizing

import (
	"math/bits"

	"github.com/homestead-db/homestead/internal/lab/model"
)

// step lists what can happen in one state.
type step struct {
	Rules
	from, to state
	names    [2]any
	steps    *model.Steps[state]
}

// offer adds the step that a change makes, if it makes any. Its label names some regions.
func (x *step) offer(change func(*state), format string, regions ...int) {
	x.to = x.from
	if change(&x.to); x.to != x.from {
		for i, r := range regions {
			x.names[i] = x.from.name(r)
		}
		x.steps.Add(&x.to, format, x.names[:len(regions)]...)
	}
}

func (x *step) all() {
	x.conclude()
	for r := range int(x.from.left.Regions) {
		x.offer(func(s *state) { x.hear(s, r, max(begun, s.reached)) }, "%s hears of the change", r)
		if x.from.cells[r].inDoubt() {
			x.recover(r)
			continue
		}
		x.fetch(r)
		x.own(r)
		x.takeOver(r)
		x.join(r)
	}
	if b := x.from.delayed; b != (batch{}) {
		x.offer(func(s *state) { s.delayed = batch{}; s.receive(b) }, "the late batch reaches %s", int(b.to))
	}
	x.lose()
}

// conclude has region 0 collect the others' word, and end the change.
func (x *step) conclude() {
	f := &x.from
	if a := f.cells[0]; a.inDoubt() || a.stage == done || a.stage == before && x.ItselfFirst {
		return
	}
	all := f.tally.begun == f.others()
	if all && (f.left.Adding || !x.Spread || f.tally.holding == f.others()) {
		x.offer(func(s *state) { s.cells[0].stage, s.reached, s.tally = done, done, tally{} }, "A ends the change")
		return
	}
	for r, c := range f.cells[:f.d()] {
		leased := c.lessors.has(f.d()) || f.cells[f.d()].lessors.has(r)
		switch {
		case c.inDoubt() || leased && x.OutlastLeases:
		case c.stage == before && (f.left.Adding && x.AllCount || !f.left.Adding && x.AllBar):
		case !f.tally.begun.has(r):
			x.offer(func(s *state) {
				if s.tally.begun |= 1 << r; !s.left.Adding {
					s.tally.end = max(s.tally.end, c.log.end())
				}
			}, "%s tells A that it has begun", r)
		case all && f.final(c.log).end() >= f.tally.end:
			x.offer(func(s *state) { s.tally.holding |= 1 << r }, "%s tells A that it has caught up", r)
		}
	}
}

// final returns the part of a log that is confirmed.
func (s *state) final(l log) log {
	for !s.confirmed.has(l) {
		clear(l[l.len()-1:])
	}
	return l
}

// fetch has a cell take final entries.
func (x *step) fetch(r int) {
	f := &x.from
	for p, c := range f.cells[:f.left.Regions] {
		if final := f.final(c.log); !f.cells[r].log.has(final) && f.counted(f.cells[r].stage).has(p) {
			x.offer(func(s *state) { s.cells[r].log = final; s.cells[r].seal(c.promised) }, "%s fetches from %s", r, p)
		}
	}
}

func (x *step) hear(s *state, r int, at stage) {
	c := &s.cells[r]
	if at <= c.stage {
		return
	}
	admitted := s.left.Adding && r == s.d() && at == done
	if admitted && x.RecoverToVote && !c.inDoubt() {
		c.role = joining
		return
	}
	if admitted && x.RecoverToVote || c.inDoubt() && x.Restart && s.counted(at) != s.counted(c.stage) {
		c.become(doubting)
	}
	if c.stage = at; !c.inDoubt() && !s.vote(r, r) {
		c.become(following)
	}
}

func (x *step) join(r int) {
	f, c := &x.from, x.from.cells[r]
	if c.role != joining {
		return
	}
	if isQuorum(c.answered|1<<r, f.counted(done)) || !x.QuorumToVote && c.answered != 0 {
		x.offer(func(s *state) { s.cells[r].stage = done; s.cells[r].become(following) }, "%s begins to vote", r)
		return
	}
	x.offer(func(s *state) { s.cells[r].stage = done; s.cells[r].become(doubting) }, "%s turns to a recovery", r)
	for p, other := range f.cells[:f.d()] {
		if !other.inDoubt() || !x.SureToVote {
			x.offer(func(s *state) { s.cells[r].seal(other.promised); s.cells[r].answered |= 1 << p }, "%s takes the seal of %s", r, p)
		}
	}
}

func isQuorum(cells, counted set) bool {
	return bits.OnesCount8(uint8(cells&counted)) >= max(2, bits.OnesCount8(uint8(counted))-1)
}

func (x *step) own(r int) {
	f, c := &x.from, x.from.cells[r]
	if c.role != owning {
		return
	}
	n := c.log.len()
	for p, other := range f.cells[:f.left.Regions] {
		if p == r {
			continue
		}
		if b := (batch{c.log, uint8(r), uint8(p), f.vote(r, p)}); n > 0 && c.log[n-1].epoch == c.promised {
			x.offer(func(s *state) { s.receive(b) }, "%s ships to %s", r, p)
			if f.left.Delays > 0 && f.delayed == (batch{}) {
				x.offer(func(s *state) { s.left.Delays--; s.delayed = b }, "%s sends %s a batch that will be late", r, p)
			}
		}
		if f.left.Leases > 0 && f.vote(r, p) && f.vote(p, r) && !other.inDoubt() && other.promised <= c.promised {
			x.offer(func(s *state) { s.left.Leases--; s.cells[r].lessors |= 1 << p }, "%s gets a lease from %s", r, p)
		}
	}
	x.offer(func(s *state) { s.cells[r].lessors = 0 }, "%s's lease ends", r)
	if f.left.Writes > 0 {
		x.offer(func(s *state) {
			entry := &s.cells[r].log[n]
			entry.epoch, entry.write = c.promised, s.left.Writes
			s.left.Writes--
		}, "%s writes", r)
	}
}

func (s *state) receive(b batch) {
	c, e := &s.cells[b.to], b.log[b.log.len()-1].epoch
	if c.inDoubt() || c.promised > e {
		return
	}
	if c.seal(e); !c.log.has(b.log) {
		c.log = b.log
	}
	if !b.confirms || !s.vote(int(b.to), int(b.from)) || s.confirmed.has(b.log) {
		return
	}
	s.overwritten, s.confirmed = s.overwritten || !b.log.has(s.confirmed), b.log
	for _, other := range s.cells {
		s.stale = s.stale || other.lessors != 0 && other.promised < e
	}
}

func (s *state) hasGranted(r int) bool {
	return (s.cells[0].lessors | s.cells[1].lessors | s.cells[2].lessors | s.cells[3].lessors).has(r)
}

func (x *step) takeOver(r int) {
	f, c := &x.from, x.from.cells[r]
	counted := f.counted(c.stage)
	if c.role == bidding {
		if isQuorum(c.answered, counted) {
			x.offer(func(s *state) { s.cells[r].log.raise(c.best); s.cells[r].become(owning) }, "%s takes the lane over", r)
		}
		for p, other := range f.cells {
			if (counted &^ c.answered).has(p) && !other.inDoubt() && other.promised <= c.promised && !f.hasGranted(p) {
				x.offer(func(s *state) {
					if s.answer(r, p); x.BidderHeeds {
						x.hear(s, r, other.stage)
					}
				}, "%s gets a promise from %s", r, p)
			}
		}
	}
	if f.left.Takeovers > 0 && f.vote(r, r) && !f.hasGranted(r) {
		x.offer(func(s *state) {
			s.left.Takeovers--
			s.cells[r].seal(s.highest(counted).next(r))
			s.cells[r].role, s.cells[r].answered = bidding, 1<<r
		}, "%s bids", r)
	}
}

func (s *state) highest(among set) (e epoch) {
	for p, c := range s.cells {
		if among.has(p) {
			e = max(e, c.promised)
		}
	}
	return e
}

// answer has cell p seal the epoch of cell r, and report its log.
func (s *state) answer(r, p int) {
	s.cells[p].seal(s.cells[r].promised)
	s.cells[r].answered |= 1 << p
	s.cells[r].best.raise(s.cells[p].log)
}

func (x *step) recover(r int) {
	f, c := &x.from, x.from.cells[r]
	asked := f.counted(c.stage) &^ (1 << r)
	switch {
	case c.role == doubting:
		x.offer(func(s *state) { x.firstRound(s, r, asked) }, "%s begins to recover", r)
	case asked&^c.answered == 0:
		x.offer(func(s *state) { s.cells[r].log.raise(c.best); s.cells[r].become(following) }, "%s recovers", r)
	default:
		for p, other := range f.cells {
			if (asked &^ c.answered).has(p) {
				x.offer(func(s *state) {
					if s.answer(r, p); x.Relearn {
						x.hear(s, r, other.stage)
					}
				}, "%s gets a report from %s", r, p)
			}
		}
	}
}

func (x *step) firstRound(s *state, r int, asked set) {
	c, e, allInDoubt := &s.cells[r], s.highest(asked|1<<r), true
	if int(e%maxRegions) == r {
		e = e.next(r)
	}
	c.promised, c.role = e, recovering
	for p := range s.cells {
		allInDoubt = allInDoubt && (!asked.has(p) || s.cells[p].inDoubt())
	}
	if allInDoubt && x.AskListed {
		x.hear(s, r, s.cells[s.d()].stage)
	}
}

func (x *step) lose() {
	f := &x.from
	for _, c := range f.cells {
		if c.inDoubt() {
			return
		}
	}
	for r := range int(f.left.Regions) {
		if f.left.Losses > 0 {
			x.offer(func(s *state) { s.left.Losses--; s.restart(r, disk{}) }, "%s is emptied", r)
		}
		if old := f.cells[r].disk; f.left.Losses > 0 && old.stage > before {
			old.stage--
			x.offer(func(s *state) { s.left.Losses--; s.restart(r, old) }, "%s is back on a disk from before its last stage", r)
		}
	}
	if d := f.cells[f.d()]; f.left.Relapses > 0 && d.stage == done && d.log.has(f.confirmed) {
		x.offer(func(s *state) {
			s.left.Relapses--
			for r := range s.d() {
				s.restart(r, firstDisk(s.left))
			}
		}, "all but D are back on their first disks")
	}
}

func (s *state) restart(r int, on disk) {
	if s.cells[r] = (cell{disk: on, role: doubting}); r == 0 {
		s.tally = tally{}
	}
}
