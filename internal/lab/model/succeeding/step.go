package succeeding

import "github.com/homestead-db/homestead/internal/lab/model"

// step lists what can happen in one state.
type step struct {
	Rules
	from  state
	steps *model.Steps[state]
}

// allow adds the step that a change makes, if it makes any.
func (x step) allow(label string, change func(*state, *leader)) {
	s := x.from
	if change(&s, &s.leader); s != x.from {
		x.steps.Add(&s, "%s (replica %d, term %d)", label, s.leader.id, s.leader.term)
	}
}

func (x step) all() {
	x.world()
	switch x.from.leader.phase {
	case elected:
		x.begin()
	case serving:
		x.serve()
	case gone:
		for id := uint8(0); id < replicas && x.from.left.Elections > 0; id++ {
			x.allow("a leader is elected", func(s *state, l *leader) {
				*l = leader{id: id, term: l.term + 1}
				s.left.Elections--
			})
		}
	}
}

func (x step) world() {
	if x.from.confirmed < x.from.left.Writes {
		x.allow("another region confirms a write", func(s *state, _ *leader) { s.confirmed++ })
	}
	x.allow("the leader answers a caller, or a former one does", func(s *state, l *leader) { s.shown = max(s.shown, s.known, s.recorded, l.applied) })
	x.allow("the leader loses its lease", stepDown)
	x.allow("the handover arrives", func(s *state, l *leader) {
		// A replica that does not lead may know of no later term.
		if campaigned := l.id == s.sent.to && l.term > s.sent.term; !campaigned || !x.BeforeCampaign {
			s.received[s.sent.to] = s.sent
		}
	})
	for asleep := range uint8(replicas + 1) {
		x.allow("the bound passes, while one follower may be suspended", func(s *state, l *leader) {
			s.due, l.proof = s.confirmed, proof{}
			for _, h := range []*handover{&s.sent, &s.received[0], &s.received[1], &s.received[2]} {
				if h.proof.valid && h.to == asleep {
					h.missedTime = true
				} else {
					h.proof = proof{}
				}
			}
		})
	}
}

func (x step) begin() {
	x.allow("a caller is answered through another region, and the elected leader agrees", func(s *state, l *leader) {
		if s.shown = s.confirmed; x.FloorDropsIt {
			s.received[l.id] = handover{}
		}
	})
	x.allow("the leader begins to serve", func(s *state, l *leader) {
		l.phase, l.final, l.applied = serving, s.recorded, s.recorded
		h := s.received[l.id]
		if h.term != 0 && (h.term+1 == l.term || !x.NextTermOnly) && (!h.missedTime || !x.SameClock) {
			l.final, l.proof, l.inherited = max(l.final, h.final), h.proof, true
		}
		s.received[l.id] = handover{}
	})
}

func (x step) serve() {
	x.allow("a caller is answered through another region, and the leader raises its floor", func(s *state, l *leader) {
		s.shown, l.floor = s.confirmed, s.confirmed
	})
	x.allow("the owner echoes the leader's beacon", func(s *state, l *leader) { l.proof, l.inherited = proof{true, s.confirmed}, false })
	x.allow("the leader learns that a write is final", func(s *state, l *leader) { l.final = min(l.final+1, s.confirmed) })
	x.allow("the leader applies", func(_ *state, l *leader) { l.applied = l.final })
	x.allow("the cell records what is final", func(s *state, l *leader) {
		if s.recorded = l.final; x.AppliesFirst {
			l.applied = l.final
		}
	})
	for to := range uint8(replicas) {
		x.allow("the leader hands over", func(s *state, l *leader) {
			if to == l.id {
				return
			}
			s.sent = handover{term: l.term, to: to, final: l.final}
			if s.sent.proof.valid = l.fresh() && (l.applied >= l.floor || !x.NoneUnderAFloor); x.CoversFinal {
				s.sent.proof.upTo = l.final
			}
			stepDown(s, l)
		})
	}
}

func stepDown(s *state, l *leader) {
	s.known, *l = max(s.known, l.final), leader{id: l.id, term: l.term, phase: gone}
}
