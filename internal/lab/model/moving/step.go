package moving

import "github.com/homestead-db/homestead/internal/lab/model"

type step struct {
	Rules
	state
	steps *model.Steps[state]
}

func (t step) all() {
	for r := range uint8(len(t.regions)) {
		t.apply(r, first)
		t.apply(r, other)
	}
	if t.left.Entries > 0 {
		t.left.Entries--
		t.change(first)
		t.change(other)
		t.raise()
		t.left.Entries++
	}
	t.forget()
	t.send()
	for attempt := range t.attempt {
		t.arrive(attempt)
	}
}

// log appends an entry, which its owner sees at once.
func (s *state) log(lane uint8, e entry) {
	s.logs[lane][s.lengths[lane]] = e
	if s.lengths[lane]++; e.kind <= deletion {
		s.latest = e.header
	}
	s.take(lane, lane)
}

func (s *state) take(region, lane uint8) {
	r := &s.regions[region]
	e, before := s.logs[lane][r.applied[lane]], r.route().moves
	if r.applied[lane]++; e.kind <= deletion {
		r.header = e.header
	}
	r.floor = max(r.floor, e.floor)
	s.fell = s.fell || r.route().moves < before
	if region == sender && s.awaiting && s.requests[s.attempt-1].lane == lane {
		s.ended = e.kind == receipt && e.attempt == s.attempt-1
		s.awaiting = !s.ended && e.kind != handoff
	}
}

func (t step) apply(region, lane uint8) {
	applied := t.regions[region].applied
	if applied[lane] < t.lengths[lane] && applied[1-lane] >= t.logs[lane][applied[lane]].after {
		t.take(region, lane)
		t.steps.Add(&t.state, "region %d applies an entry of lane %d", region, lane)
	}
}

func (t step) change(lane uint8) {
	h := t.regions[lane].route()
	if h.lane != lane {
		return
	}
	s := t.state
	s.log(lane, entry{kind: handoff, after: h.at, header: header{true, 1 - lane, h.moves + 1, h.base, s.lengths[lane] + 1}})
	t.steps.Add(&s, "lane %d hands the partition off", lane)

	if s = t.state; lane == first && !h.stored {
		h.stored = true
		s.log(lane, entry{kind: put, header: h})
		t.steps.Add(&s, "the header is stored")
	} else if lane == first {
		e := entry{kind: deletion}
		if t.Ordered {
			e.after = h.at
		}
		if t.Floors {
			e.floor = h.moves
		}
		s.memory[0].dropped, s.memory[0].moves = true, h.moves
		s.noteRise(e.floor)
		s.log(lane, e)
		t.steps.Add(&s, "the header is given up")
	}
}

func (t step) raise() {
	if floor := t.regions[first].floor + 2; t.Floors {
		t.noteRise(floor)
		t.log(first, entry{kind: rise, floor: floor})
		t.steps.Add(&t.state, "another partition raises the floor")
	}
}

func (s *state) noteRise(to uint8) {
	if m, floor := &s.memory[0], s.regions[first].floor; to > floor && !m.raised {
		m.raised, m.floor = true, floor
	}
}

func (t step) forget() {
	if t.memory != [2]memory{} {
		t.memory = [2]memory{{}, t.memory[0]}
		t.steps.Add(&t.state, "the owner forgets a period")
	}
}

func (t step) send() {
	if t.ended || t.awaiting {
		return
	}
	if h := t.regions[sender].route(); t.attempt == maxAttempts {
		t.ended = true // by its deadline
	} else {
		t.requests[t.attempt] = request{true, h.lane, h.moves}
		t.attempt, t.awaiting = t.attempt+1, true
	}
	t.steps.Add(&t.state, "the write is sent")
}

func (t step) arrive(attempt uint8) {
	q := t.requests[attempt]
	h := t.regions[q.lane].route()
	if !q.underWay || h.moves < q.moves { // it is parked until its handoff comes
		return
	}
	t.requests[attempt].underWay = false
	unmoved := h.lane == q.lane && h.moves == h.base
	switch answer := (entry{kind: receipt, after: h.at, attempt: attempt}); {
	case h.lane == q.lane && h.moves == q.moves, unmoved && (!t.Remembers || t.stayed(q)):
		t.runs, t.lenient = t.runs+1, h.moves != q.moves
		t.strayed = t.latest.lane != q.lane
		t.log(q.lane, answer)
		t.steps.Add(&t.state, "attempt %d runs", attempt)
	case unmoved && t.Refuses:
		t.log(q.lane, answer)
		t.steps.Add(&t.state, "attempt %d is refused", attempt)
	default:
		t.steps.Add(&t.state, "attempt %d is ignored", attempt)
	}
}

func (s *state) stayed(q request) bool {
	bound := s.regions[first].floor
	for _, m := range s.memory {
		if m.dropped {
			return q.moves >= m.moves
		} else if m.raised {
			bound = m.floor
		}
	}
	return q.moves >= bound
}
