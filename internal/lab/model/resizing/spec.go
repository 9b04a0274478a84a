// Package resizing models one lane while region D is added to a cluster or removed from it, amid takeovers,
// lost regions and old disks.
//
// A cell is one machine here, and the first round of a recovery is one step. Package recovery has the rest.
package resizing

import (
	"fmt"
	"strings"

	"github.com/homestead-db/homestead/internal/lab/model"
)

// Rules are the protocol's safeguards.
type Rules struct {
	// AllCount lets D vote only once every other cell counts it in takeovers and recoveries.
	AllCount bool
	// RecoverToVote has D take the others' seals, or recover, after it hears that it may vote, and before it does.
	RecoverToVote bool
	// QuorumToVote has it take them from a takeover's quorum, and SureToVote only from cells that are not in doubt.
	QuorumToVote, SureToVote bool
	// AskListed has cells that are all in doubt hear from D, although none remembers counting it.
	AskListed bool
	// AllBar removes D only once every other cell has stopped confirming writes with it.
	AllBar bool
	// Spread then waits until they all have whatever any of them had by then.
	Spread bool
	// OutlastLeases has a cell say that it has barred D only once their leases have ended.
	OutlastLeases bool
	// ItselfFirst has the cell that collects the others' word commit the stage before it asks.
	ItselfFirst bool
	// BidderHeeds has a promise tell its bidder of the stage, so that D gives up a takeover once it is barred.
	BidderHeeds bool
	// Relearn has a recovery take the stages that the other cells know.
	Relearn bool
	// Restart begins a recovery again when it learns that other regions count.
	Restart bool
}

// Current are the rules that the code follows.
var Current = Rules{true, true, true, true, true, true, true, true, true, true, true, true}

// A Budget bounds a run.
type Budget struct {
	// Regions is 3 or 4, with D. It is added if Adding is set, and otherwise removed.
	Regions uint8
	Adding  bool
	// Owner has the lane at first. Region 0 is the one that collects the others' word.
	Owner             uint8
	Writes, Takeovers uint8
	// Losses each leave one cell with an empty or an old disk, while no other is in doubt.
	Losses uint8
	// Relapses put every cell but D back on its first disk, while D has all that is confirmed.
	Relapses uint8
	// Delays each let a batch arrive at any later time.
	Delays, Leases uint8
}

// The claims.
const (
	NoLoss   = "no confirmed write is lost"
	OneLease = "no write is confirmed while an earlier owner has a lease"
	Finishes = "the change can finish"
)

// A stage is how far a cell knows the change to have come.
type stage uint8

const (
	before stage = iota
	begun        // D is counted, or barred
	done         // D votes, or is removed
)

// An epoch's low bits name its owner.
type epoch uint8

const maxRegions = 4

func (e epoch) next(owner int) epoch { return (e/maxRegions+1)*maxRegions + epoch(owner) }

// A log has each entry's epoch, and its number among all writes.
type log [3]struct {
	epoch epoch
	write uint8
}

func (l log) len() (n int) {
	for n < len(l) && l[n].epoch != 0 {
		n++
	}
	return n
}

// end orders logs by their last epoch, and then by length.
func (l log) end() uint8 {
	if n := l.len(); n > 0 {
		return uint8(l[n-1].epoch)*uint8(len(l)+1) + uint8(n)
	}
	return 0
}

func (l log) has(prefix log) bool {
	clear(l[prefix.len():])
	return l == prefix
}

func (l *log) raise(to log) {
	if l.end() < to.end() {
		*l = to
	}
}

type set uint8

func (s set) has(r int) bool { return s>>r&1 == 1 }

type role uint8

const (
	following role = iota
	bidding
	owning
	joining // D takes the seals that it has missed
	doubting
	recovering // in its second round
)

type disk struct {
	stage    stage
	promised epoch
	log      log
}

type cell struct {
	disk
	role role
	// answered and best belong to a takeover or a recovery.
	answered set
	best     log
	lessors  set
}

func (c *cell) inDoubt() bool { return c.role >= doubting }

func (c *cell) become(r role) { *c = cell{disk: c.disk, role: r} }

func (c *cell) seal(e epoch) {
	if e > c.promised {
		if c.promised = e; c.role < joining {
			c.become(following)
		}
	}
}

type batch struct {
	log      log
	from, to uint8
	// confirms says that its owner took both cells for voters.
	confirms bool
}

// A tally is what region 0 has been told: who has begun, the highest end of their logs, and who has that as final.
type tally struct {
	begun, holding set
	end            uint8
}

type state struct {
	cells   [maxRegions]cell
	delayed batch
	tally   tally
	left    Budget

	// Only the model knows these.
	confirmed          log
	reached            stage
	overwritten, stale bool
}

func (s state) String() string {
	var cells []string
	for r, c := range s.cells[:s.left.Regions] {
		cells = append(cells, fmt.Sprintf("%s %v %s", s.name(r), c.disk, [...]string{"", "bids", "owns", "joins", "doubts", "recovers"}[c.role]))
	}
	return strings.Join(cells, " | ")
}

func (s *state) d() int { return int(s.left.Regions) - 1 }

func (s *state) name(r int) any {
	if r == s.d() {
		return "D"
	}
	return [...]any{"A", "B", "C"}[r]
}

func (s *state) others() set { return 1<<s.d() - 1 }

// counted returns the regions that takeovers and recoveries count at a stage.
func (s *state) counted(at stage) set {
	if s.left.Adding && at == before || !s.left.Adding && at == done {
		return s.others()
	}
	return s.others() | 1<<s.d()
}

// vote reports whether a cell takes itself and another for voters.
func (s *state) vote(r, other int) bool {
	at := s.cells[r].stage
	return r != s.d() && other != s.d() || s.left.Adding && at == done || !s.left.Adding && at == before
}

func (s *state) keepsWrites() bool {
	for r, c := range s.cells {
		if s.counted(s.reached).has(r) && c.log.has(s.confirmed) {
			return !s.overwritten
		}
	}
	return false
}

func firstDisk(b Budget) disk { return disk{promised: epoch(0).next(int(b.Owner))} }

// Spec returns the model, which starts as the change is ordered.
func Spec(rules Rules, budget Budget) model.Spec[state] {
	initial := state{left: budget}
	for r := range budget.Regions {
		initial.cells[r].disk = firstDisk(budget)
	}
	initial.cells[budget.Owner].role = owning
	return model.Spec[state]{
		Initial: initial,
		Next:    func(s state, steps *model.Steps[state]) { (&step{Rules: rules, from: s, steps: steps}).all() },
		Invariants: []model.Predicate[state]{
			{Name: NoLoss, Holds: (*state).keepsWrites},
			{Name: OneLease, Holds: func(s *state) bool { return !s.stale }},
		},
		Prospects: []model.Prospect[state]{{
			Name: Finishes,
			// A tail that was never confirmed takes a new owner's entry to settle.
			Suppose: func(s state) []state {
				if s.left.Writes == 0 || s.left.Takeovers == 0 {
					return nil
				}
				s.left.Losses, s.left.Relapses, s.left.Delays, s.left.Leases = 0, 0, 0, 0
				return []state{s}
			},
			Goal: func(s *state) bool { return s.reached == done },
		}},
		Witnesses: []model.Predicate[state]{
			{Name: "a cell recovers that has forgotten a finished change", Holds: func(s *state) bool {
				return s.reached == done && s.cells[1].role == recovering && s.cells[1].stage == before
			}},
			{Name: "a takeover spans the change's end", Holds: func(s *state) bool {
				return s.reached == done && s.cells[1].role == bidding && s.cells[1].stage == begun && s.confirmed.len() > 0
			}},
		},
	}
}
