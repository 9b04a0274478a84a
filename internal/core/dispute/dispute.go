// Package dispute settles whose data is right, once a patch has shown that a shard's replicas differ, or
// an upgrade has brought data of a release that could not tell.
//
// Every replica that hears of a dispute stops serving and takes no copy, so all come to rest at the same
// positions. Each then tells all the others the digest of its data. The digest that is found in most of
// the regions wins (count.go), and whoever cannot show that it had that one is outvoted: it sets its data
// aside, and is mended like a damaged replica. No timer ends a dispute in which none wins.
//
// No copy passes between regions meanwhile, as its source would count twice. A cell that came empty, and
// that the logs cannot fill, abstains.
//
// Nobody is in charge. Any replica that has heard enough gives the verdict, and all repeat its number for
// ever, so that one that was away, or comes back on an old disk, learns of it.
package dispute

import (
	"log/slog"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/storage/delta"
	"github.com/homestead-db/homestead/internal/storage/store"
)

const (
	// interval is that of a replica's statements. One that has applied nothing for as long has come to rest.
	interval = 200 * time.Millisecond
	// graceTime is left for the claims that a verdict does not need, as a replica without one is outvoted.
	graceTime = 3 * time.Second
)

// Replica is what a dispute needs from the replica that takes part in it.
type Replica interface {
	Now() time.Duration
	Send(to topology.NodeID, message wire.Value)
	// Placement returns the nodes that a region's cell is expected to be on.
	Placement(region topology.Region) []topology.NodeID
	// Holders returns the regions that have a say.
	Holders() topology.RegionSet
	Background(work, done func())
	// Store returns the live bank, and Applied the positions that it is at.
	Store() *store.Bank
	Applied() lane.Vector
	// Unsound reports that its data is known to be damaged or lost.
	Unsound() bool
	// Loading reports that its cell needs another region's data.
	Loading() bool
	// KeepsUp reports that it leads a cell whose lanes all have owners, and are fresh.
	KeepsUp() bool
	// SaveSoon makes a checkpoint due, as the State has changed.
	SaveSoon()
	// SetAside keeps the data as it is now, and then calls done. It may decline for the time being.
	SetAside(done func()) (begun bool)
	// Settled follows each verdict that is obeyed.
	Settled()
}

// A Party is one replica's side in its shard's disputes. It is a state machine.
type Party struct {
	self    topology.NodeID
	regions int
	replica Replica
	logger  *slog.Logger

	verdict  Verdict
	*hearing // nil unless a dispute is open
	speakAt  time.Duration
}

// A hearing is what a replica knows of an open dispute.
type hearing struct {
	claims map[topology.NodeID]Claim // its own too
	unfit  []store.NameHash          // in the data of its own
	data   *store.Snapshot           // that is being read
	rested lane.Vector               // where it was at its last statement
	busy   bool                      // with a digest, or with setting its data aside
	// newcomer says that it had no data as it heard of the dispute, and so has none to defend.
	newcomer bool
	// decidedAt is since when some claim has had enough regions.
	decidedAt time.Duration
	ruled     *Verdict // and yet to be obeyed
}

// New resumes from what a replica had saved.
func New(self topology.NodeID, regions int, saved State, replica Replica, logger *slog.Logger) *Party {
	p := &Party{self: self, regions: regions, replica: replica, logger: logger, verdict: saved.Verdict}
	if replica.Store().Excuse(p.verdict.Unfit); saved.Outvoted {
		replica.Store().Outvote()
	}
	if saved.Open {
		p.open()
	}
	return p
}

// State returns what is to be saved with the data.
func (p *Party) State() State { return State{p.verdict, p.Open(), p.replica.Store().Outvoted()} }

// Open reports whether the replica awaits a verdict.
func (p *Party) Open() bool { return p.hearing != nil }

// Idle reports that the shard has never had one, so that there is nothing to repeat.
func (p *Party) Idle() bool { return !p.Open() && p.verdict.Round == 0 }

// Silenced reports that no answer may come from the replica's data.
func (p *Party) Silenced() bool {
	return p.Open() || p.verdict.unchecked() || p.replica.Store().Outvoted()
}

// Frozen reports that nothing may take the place of the replica's data.
func (p *Party) Frozen() bool { return p.Open() && !p.newcomer && !p.empty() }

// Trusts reports whether a copy that came with some state has passed every verdict that the replica knows of.
func (p *Party) Trusts(source State) bool { return source.Verdict.Round >= p.verdict.Round }

// Copies notes that the replica's data is being replaced by a copy that came with some state.
func (p *Party) Copies(source State) {
	if source.Verdict.unchecked() && p.verdict.Round == 0 {
		p.verdict = source.Verdict
	}
}

func (p *Party) empty() bool { return p.replica.Applied() == lane.Vector{} }

func (p *Party) open() {
	if !p.Open() {
		p.logger.Warn("the shard's replicas may differ, so it is not served until the regions have compared their data")
		p.hearing, p.speakAt = &hearing{claims: map[topology.NodeID]Claim{}, newcomer: p.empty()}, 0
		p.replica.SaveSoon()
	}
}

// Tick acts on the passing of time.
func (p *Party) Tick(now time.Duration) {
	if !p.Open() && p.replica.Store().Misfit() && !p.replica.Unsound() {
		p.logger.Error("a patch does not fit, so either this replica's data is wrong, or that of the patch's author", "error", delta.ErrMismatch)
		p.open()
	}
	if p.verdict.unchecked() && p.replica.KeepsUp() { // no sooner, as the regions may need each other's copies to get there
		p.open()
	}
	if now < p.speakAt || !p.Open() && p.verdict.Round == 0 {
		return
	}
	if p.speakAt = now + interval; p.Open() {
		p.pursue(now)
	}
	statement := p.statement()
	for region := range topology.Region(p.regions) {
		for _, id := range p.replica.Placement(region) {
			if id != p.self {
				p.replica.Send(id, statement)
			}
		}
	}
}

func (p *Party) statement() *Statement {
	m := &Statement{Settled: p.verdict.Round, Open: p.Open()}
	if m.Open {
		m.Claim = p.claims[p.self]
	}
	if m.Open && !p.Frozen() && p.replica.Loading() {
		m.Claim = abstention
	}
	return m
}

// Hear takes another replica's statement.
func (p *Party) Hear(from topology.NodeID, m *Statement) {
	switch {
	case m.Settled < p.verdict.Round:
		p.replica.Send(from, &p.verdict)
	case m.Settled > p.verdict.Round:
		p.open() // and its own statements then ask for the verdict
	case m.Open:
		p.open()
		p.claims[from] = m.Claim
	}
}

// Learn takes a verdict.
func (p *Party) Learn(v *Verdict) {
	if v.Round > p.verdict.Round {
		if p.open(); p.ruled == nil {
			p.ruled, p.speakAt = v, 0
		}
	}
}

func (p *Party) pursue(now time.Duration) {
	at := p.replica.Applied()
	resting := at == p.rested
	if p.rested = at; p.replica.Unsound() {
		delete(p.claims, p.self)
	}
	if p.ruled == nil {
		p.rule(now)
	}
	switch own := p.claims[p.self]; {
	case p.busy:
	case p.ruled != nil && (p.empty() || own == p.ruled.Claim || slices.Contains(p.ruled.Cleared, p.self)):
		p.obey()
	case own.At != at && !p.replica.Unsound() && (p.ruled == nil && resting || p.ruled != nil && at == p.ruled.Claim.At):
		p.examine(at)
	case p.ruled != nil:
		p.busy = p.replica.SetAside(func() {
			p.logger.Error("the replica's data is not shown to be what the regions agree on, so it has been set aside, and will be replaced")
			p.replica.Store().Outvote()
			p.obey()
		})
	}
}

// examine works out the replica's claim.
func (p *Party) examine(at lane.Vector) {
	data := p.replica.Store().Snapshot()
	var digest uint64
	var unfit []store.NameHash
	var err error
	p.busy, p.data = true, data
	p.replica.Background(func() {
		defer data.Close()
		digest, err = data.Digest()
		unfit = data.Misfits()
	}, func() {
		if p.busy, p.data = false, nil; err == nil { // or else the store has noted the damage, or the disk may yet answer
			p.claims[p.self], p.unfit, p.speakAt = Claim{at, digest}, unfit, 0
		}
	})
}

// rule gives the verdict, if the replica's own claim has won.
func (p *Party) rule(now time.Duration) {
	var cells [][]topology.NodeID
	for region := range topology.Region(p.regions) {
		if p.replica.Holders().Has(region) {
			cells = append(cells, p.replica.Placement(region))
		}
	}
	own := p.claims[p.self]
	cleared, won, complete := count(own, p.claims, cells)
	if !won {
		p.decidedAt = 0
		return
	} else if p.decidedAt == 0 {
		p.decidedAt = now
	}
	if complete || now-p.decidedAt >= graceTime {
		p.ruled = &Verdict{Round: p.verdict.Round + 1, Claim: own, Cleared: cleared, Unfit: p.unfit}
	}
}

func (p *Party) obey() {
	p.logger.Info("the regions have settled whose data is right", "nodes", p.ruled.Cleared, "lost_values", len(p.ruled.Unfit))
	p.verdict, p.hearing = *p.ruled, nil
	p.replica.Store().Excuse(p.verdict.Unfit)
	p.replica.SaveSoon()
	p.replica.Settled()
}

// Close lets go of the snapshot that is being read, as the node stops.
func (p *Party) Close() {
	if p.Open() && p.data != nil {
		p.data.Close()
	}
}

// Waiting says what an open dispute waits for.
func (p *Party) Waiting() string {
	if !p.Open() {
		return ""
	}
	return "most regions to agree on the shard's data, as a change or an upgrade has left it in doubt whether its replicas differ (start the nodes that are down; if the regions are evenly " +
		"divided, HS.ADMIN DIGEST shows how: stop the nodes of a region that is wrong, keep their folders, and start them with empty ones)"
}
