// Package moving models one partition that moves between two lanes and gives up its header, while a
// third region sends it a write. The sender is told nothing but what the lanes' entries say.
//
// Each lane keeps one owner, and all entries are final, as package recovery deals with the rest.
package moving

import (
	"fmt"

	"github.com/homestead-db/homestead/internal/lab/model"
)

// Rules are the protocol's safeguards.
type Rules struct {
	// Floors count a partition without a header from the highest Moves that its slot has given up.
	Floors bool
	// Remembers lets an owner run a write from below the floor only if it knows that the partition stayed.
	Remembers bool
	// Refuses answers any other such write. Its sender may have no handoff to see.
	Refuses bool
	// Ordered has every region apply a header's deletion after the handoff that came before it.
	Ordered bool
}

// Current are the rules that the code follows.
var Current = Rules{Floors: true, Remembers: true, Refuses: true, Ordered: true}

// A Budget bounds a run. Regions apply entries, and the write arrives, in any order.
type Budget struct {
	// Entries hand the partition off, store or delete its header, or raise the floor for another.
	Entries uint8
}

// The claims.
const (
	Once       = "a write runs at most once"
	AtHome     = "only the partition's home runs a write"
	Monotonic  = "no region sees the partition's epoch fall"
	Agreement  = "regions that have applied every entry have the same header"
	Conclusion = "the sender can come to know how the write ended"
)

// Spec returns the model, which starts from a partition that has never had a header.
func Spec(rules Rules, budget Budget) model.Spec[state] {
	return model.Spec[state]{
		Initial: state{left: budget},
		Next:    func(s state, steps *model.Steps[state]) { step{rules, s, steps}.all() },
		Invariants: []model.Predicate[state]{
			{Name: Once, Holds: func(s *state) bool { return s.runs <= 1 }},
			{Name: AtHome, Holds: func(s *state) bool { return !s.strayed }},
			{Name: Monotonic, Holds: func(s *state) bool { return !s.fell }},
			{Name: Agreement, Holds: func(s *state) bool {
				for _, r := range s.regions {
					if r.applied == s.lengths && r.header != s.latest {
						return false
					}
				}
				return true
			}},
		},
		Prospects: []model.Prospect[state]{{
			Name: Conclusion,
			Suppose: func(s state) []state {
				s.left = Budget{}
				return []state{s}
			},
			Goal: func(s *state) bool { return s.ended },
		}},
		Witnesses: []model.Predicate[state]{
			{Name: "a write from below the floor runs", Holds: func(s *state) bool { return s.lenient }},
			{Name: "a write is sent again, and its first copy outlasts the header", Holds: func(s *state) bool {
				return s.attempt > 1 && s.requests[0].underWay && !s.latest.stored && s.regions[first].floor > 1
			}},
		},
	}
}

// The lanes, each owned by the region of the same number, and the region that sends.
const (
	first, other, sender = 0, 1, 2

	maxEntries, maxAttempts = 12, 4
)

type header struct {
	stored            bool
	lane, moves, base uint8
	// at is the position of the last handoff, in the other lane than this header's.
	at uint8
}

type kind uint8

const (
	put kind = iota
	handoff
	deletion
	rise // of the floor, for another partition
	receipt
)

type entry struct {
	kind   kind
	header header
	floor  uint8
	// after is the position in the other lane that it is applied after.
	after   uint8
	attempt uint8 // that a receipt is for
}

type region struct {
	applied [2]uint8
	header  header
	floor   uint8
}

// route returns the header that the region goes by.
func (r *region) route() header {
	if !r.header.stored {
		return header{lane: first, moves: r.floor, base: r.floor}
	}
	return r.header
}

type request struct {
	underWay    bool
	lane, moves uint8
}

// memory is what the first lane's owner has of the headers that it gave up lately.
type memory struct {
	dropped, raised bool
	moves, floor    uint8
}

type state struct {
	left    Budget
	logs    [2][maxEntries]entry
	lengths [2]uint8
	regions [3]region
	memory  [2]memory // this period's, and the last's

	requests [maxAttempts]request
	attempt  uint8 // how many were sent
	awaiting bool  // the last, which has not been recalled
	ended    bool

	// These are known only to the model.
	latest                 header
	runs                   uint8
	fell, strayed, lenient bool
}

func (s state) String() string {
	return fmt.Sprintf("regions %+v, requests %+v, memory %+v, runs %d", s.regions, s.requests[:s.attempt], s.memory, s.runs)
}
