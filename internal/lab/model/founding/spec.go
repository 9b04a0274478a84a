// Package founding models the order that founds a cluster, and folders that go missing and
// come back: package founding, and the vacancy of a shard in package lane.
//
// There are three nodes and one shard. Each node stands for a region, and its cell has all of
// some history or nothing. The operator gives `found` at any time, however unwise that is.
package founding

import (
	"fmt"
	"slices"
	"strings"

	"github.com/homestead-db/homestead/internal/lab/model"
)

// Rules are the protocol's safeguards. Those of v0.4.0 are the zero value.
type Rules struct {
	// Ordered has nodes without a founding wait for an operator.
	Ordered bool
	// OneFounder has the first node carry out every order.
	OneFounder bool
	// FullRoll makes it wait for the nodes that are down, and FreshRoll ask again for each order.
	FullRoll, FreshRoll bool
	// SaveFirst has it save the ID before it tells anyone.
	SaveFirst bool
	// Fenced keeps nodes of different foundings from exchanging data.
	Fenced bool
	// Vacancy has a shard without data wait for an order.
	Vacancy bool
	// Finish keeps a repeated order from starting the shard, once that has begun.
	Finish bool
	// Gated keeps writes out until then.
	Gated bool
	// Ticketed lets only one run of the founder draw an ID for an order.
	Ticketed bool
}

// Current are the rules that the code follows.
var Current = Rules{true, true, true, true, true, true, true, true, true, true}

// A Budget bounds how often each thing happens in a run. All else is unbounded.
type Budget struct {
	Orders, Crashes uint8
	// Unmounts start a node on an empty folder, and its own may come back. Wipes destroy that.
	Unmounts, Wipes uint8
}

// The claims.
const (
	OneFounding    = "while no folder goes missing, there is at most one founding"
	OncePerOrder   = "no order founds the cluster twice"
	NotOverData    = "no cluster is founded while a node has had data since before the order"
	NeverUnasked   = "no shard starts again without an order"
	NothingErased  = "no folder gives up confirmed writes"
	FoundingEnds   = "while no folder goes missing, one more order makes every node serve"
	FoldersSuffice = "with no order given since, putting the folders back makes every node serve the writes"
)

// Spec returns the model, which starts from running nodes with empty folders.
func Spec(rules Rules, budget Budget) model.Spec[state] {
	return model.Spec[state]{
		Initial: state{left: budget},
		Next:    func(s state, steps *model.Steps[state]) { step{rules, s, steps}.all() },
		Invariants: []model.Predicate[state]{
			{Name: OneFounding, Holds: func(s *state) bool { return s.missed || s.foundings() <= 1 }},
			{Name: OncePerOrder, Holds: func(s *state) bool { return !s.twice }},
			{Name: NotOverData, Holds: func(s *state) bool { return !s.overData }},
			{Name: NeverUnasked, Holds: func(s *state) bool { return !s.unasked }},
			{Name: NothingErased, Holds: func(s *state) bool { return !s.erased }},
		},
		Prospects: []model.Prospect[state]{
			{Name: FoundingEnds, Goal: (*state).serves, Suppose: func(s state) []state {
				if s.left = (Budget{Orders: 1}); s.missed {
					return nil
				}
				return []state{s}
			}},
			{Name: FoldersSuffice, Goal: func(s *state) bool { return s.serves() && s.nodes[0].history == s.written }, Suppose: func(s state) []state {
				if s.left = (Budget{}); s.written == 0 || s.asked || s.wiped || s.ids > 1 {
					return nil
				}
				return []state{s}
			}},
		},
		Witnesses: []model.Predicate[state]{
			{Name: "two orders are under way", Holds: func(s *state) bool { return s.nodes[0].ordered && s.nodes[1].ordered }},
			{Name: "a crash leaves a founding unfinished", Holds: func(s *state) bool { return s.nodes[0].down && s.nodes[0].unfinished }},
			{Name: "confirmed writes meet another founding", Holds: func(s *state) bool {
				a, b := s.nodes[0], s.nodes[1]
				return s.written != 0 && a.history == s.written && b.history != 0 && a.id != b.id
			}},
			{Name: "a finished founding has a vacant shard", Holds: func(s *state) bool { return s.written != 0 && s.vacant() && !s.nodes[0].unfinished }},
		},
	}
}

const size = 3

// Foundings and histories are numbered from 1, as they arise.
type folder struct {
	id, history uint8
	unfinished  bool
}

// A ticket says which run of the founder has answered an order first.
type ticket uint8

const (
	noRun ticket = iota
	thisRun
	earlierRun
)

type node struct {
	folder
	// shelf is its own folder while it is unmounted.
	shelf           folder
	unmounted, down bool
	// ordered says that an operator's order is at the node. Only the model knows whether that drew an ID.
	ordered, drew bool
	ticket        ticket
	// The rest is a founder's.
	empty   [size]bool
	unsaved uint8
}

type state struct {
	nodes          [size]node
	ids, histories uint8
	left           Budget

	// The rest is known only to the model. Finished has a bit for each founding. Written is the
	// history that took writes after that, and asked says that an order has been given since.
	finished, written                uint8
	asked, missed, wiped             bool
	held                             [size]bool // the node has had data since before the last order
	overData, unasked, erased, twice bool
}

func (s *state) foundings() (n int) {
	for id := uint8(1); id <= s.ids; id++ {
		if slices.ContainsFunc(s.nodes[:], func(n node) bool { return n.id == id }) {
			n++
		}
	}
	return n
}

// together reports whether all nodes run, with one founding and one history or none.
func (s *state) together() bool {
	first := s.nodes[0]
	return !slices.ContainsFunc(s.nodes[:], func(n node) bool { return n.down || n.id == 0 || n.id != first.id || n.history != first.history })
}

func (s *state) vacant() bool { return s.together() && s.nodes[0].history == 0 }
func (s *state) serves() bool { return s.together() && s.nodes[0].history != 0 }

func (s state) String() string {
	var parts []string
	for i, n := range s.nodes {
		part := fmt.Sprintf("%v: founding %d, history %d", name(i), n.id, n.history)
		for j, word := range []string{"unfinished", "unmounted", "down", "ordered"} {
			if [...]bool{n.unfinished, n.unmounted, n.down, n.ordered}[j] {
				part += ", " + word
			}
		}
		parts = append(parts, part)
	}
	return strings.Join(parts, " | ")
}

type name int

func (n name) String() string { return string('A' + rune(n)) }
