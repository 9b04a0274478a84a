package founding

import (
	"slices"

	"github.com/homestead-db/homestead/internal/lab/model"
)

// maxFoundings bounds the runs in which nodes need no order.
const maxFoundings = 4

// A step works on its own copy of a state.
type step struct {
	Rules
	state
	steps *model.Steps[state]
}

func (s step) add(format string, args ...any) { s.steps.Add(&s.state, format, args...) }

func (s step) all() {
	for i := range name(size) {
		s.faults(i)
		if s.nodes[i].down {
			continue
		}
		s.order(i)
		s.fetchTicket(i)
		s.lapse(i)
		s.found(i)
		s.save(i)
		s.begin(i)
		s.finish(i)
		for id := uint8(1); id <= s.ids; id++ {
			s.adopt(i, id)
		}
		for j := range name(size) {
			if i != j && !s.nodes[j].down {
				s.answerRoll(i, j)
				s.copy(i, j)
			}
		}
	}
	s.write()
}

func (s step) faults(i name) {
	n := s.nodes[i]
	toggled := node{folder: n.folder, shelf: n.shelf, unmounted: n.unmounted, down: !n.down}
	if s := s; n.down {
		s.become(i, toggled, "starts")
	} else if s.left.Crashes > 0 {
		s.left.Crashes--
		s.become(i, toggled, "crashes")
	}
	s.missed, s.held[i] = true, false
	if s := s; n.unmounted {
		s.wiped = s.wiped || n.history != 0 // which the stand-in had
		s.become(i, node{folder: n.shelf}, "gets its folder back")
	} else if s.left.Unmounts > 0 {
		s.left.Unmounts--
		s.become(i, node{shelf: n.folder, unmounted: true}, "starts without its volume")
	}
	if s.left.Wipes > 0 {
		s.left.Wipes--
		s.wiped = true
		s.become(i, node{}, "loses its folder")
		s.become(i, node{folder: folder{id: n.id, unfinished: n.unfinished}}, "loses the shard")
	}
}

func (s step) become(i name, n node, what string) {
	s.nodes[i] = n
	for j := range s.nodes {
		if i == 0 && s.nodes[j].ticket == thisRun {
			s.nodes[j].ticket = earlierRun
		}
	}
	s.add("%v %s", i, what)
}

func (s step) order(i name) {
	if s.left.Orders == 0 || s.nodes[i].ordered {
		return
	}
	for j := range s.nodes {
		if s.held[j] = s.nodes[j].history != 0; s.FreshRoll {
			s.nodes[j].empty = [size]bool{}
		}
	}
	s.left.Orders--
	s.nodes[i].ordered, s.asked = true, true
	s.add("%v is given the order", i)
}

func (s step) fetchTicket(i name) {
	if n := &s.nodes[i]; s.Ticketed && n.ordered && n.ticket == noRun && !s.nodes[0].down {
		n.ticket = thisRun
		s.add("the order at %v gets a ticket", i)
	}
}

func (s step) lapse(i name) {
	if s.nodes[i].ordered {
		s.nodes[i].ordered, s.nodes[i].drew, s.nodes[i].ticket = false, false, noRun
		for j := range name(size) {
			if !s.tasked(j) {
				s.nodes[j].empty = [size]bool{}
			}
		}
		s.add("the order at %v ends", i)
	}
}

// tasked reports whether a node is carrying out an order.
func (s *step) tasked(i name) bool {
	if s.OneFounder {
		return i == 0 && (!s.Ordered || slices.ContainsFunc(s.nodes[:], s.taken))
	}
	return !s.Ordered || s.nodes[i].ordered
}

// taken reports whether the founder takes the order that is at a node.
func (s *step) taken(n node) bool {
	return n.ordered && (!s.Ticketed || n.ticket == thisRun || n.ticket == earlierRun && s.nodes[0].id != 0)
}

func (s step) answerRoll(i, j name) {
	if n := &s.nodes[i]; s.tasked(i) && n.id == 0 && !n.empty[j] && s.nodes[j].id == 0 {
		n.empty[j] = true
		s.add("%v tells %v that it has no founding", j, i)
	}
}

func (s step) found(i name) {
	n := &s.nodes[i]
	if !s.tasked(i) || n.id != 0 || n.unsaved != 0 || s.ids == maxFoundings {
		return
	}
	for j := range name(size) {
		if j != i && !n.empty[j] && (s.FullRoll || !s.nodes[j].down) {
			return
		}
	}
	s.ids++
	for j := range s.nodes {
		if o := &s.nodes[j]; s.taken(*o) {
			s.twice, o.drew = s.twice || o.drew, true
		}
	}
	s.overData = s.overData || slices.Contains(s.held[:], true)
	if s.SaveFirst {
		n.id, n.unfinished = s.ids, true
	} else {
		n.unsaved = s.ids
	}
	n.empty = [size]bool{}
	s.add("%v draws founding %d", i, s.ids)
}

func (s step) save(i name) {
	if n := &s.nodes[i]; n.unsaved != 0 {
		n.id, n.unfinished, n.unsaved = n.unsaved, true, 0
		s.add("%v saves it", i)
	}
}

// adopt takes any founding that was ever drawn, as a message that names it may be late.
func (s step) adopt(i name, id uint8) {
	if n := &s.nodes[i]; n.id == 0 && n.unsaved == 0 {
		n.id, n.empty = id, [size]bool{}
		s.add("%v hears of founding %d", i, id)
	}
}

func (s step) begin(i name) {
	n := &s.nodes[i]
	ordered := s.tasked(i) && n.unfinished
	if !s.vacant() || s.Vacancy && !ordered || s.histories == maxFoundings {
		return
	}
	s.histories++
	n.history, s.unasked = s.histories, s.unasked || s.written != 0 && !s.asked
	s.add("%v starts the shard empty", i)
}

func (s step) finish(i name) {
	if n := &s.nodes[i]; s.tasked(i) && n.unfinished && n.history != 0 && s.finished&(1<<n.id) == 0 {
		n.unfinished, s.finished = !s.Finish, s.finished|1<<n.id
		s.add("%v finishes the founding", i)
	}
}

// copy stands for recoveries and rebuilds, in which either history may turn out to be the better.
func (s step) copy(from, to name) {
	a, b := s.nodes[from], &s.nodes[to]
	if a.history != 0 && a.history != b.history && b.id != 0 && (a.id == b.id || !s.Fenced) {
		s.erased = s.erased || b.history != 0 && b.history == s.written
		b.history = a.history
		s.add("%v takes %v's data", to, from)
	}
}

// write leaves out a shard that has begun twice, as it has then lost all its data.
func (s step) write() {
	if n := s.nodes[0]; s.written == 0 && s.histories == 1 && s.serves() && (s.finished&(1<<n.id) != 0 || !s.Gated) {
		s.written = n.history
		s.asked = slices.ContainsFunc(s.nodes[:], func(n node) bool { return n.ordered })
		s.add("a write is confirmed")
	}
}
