package lane

import (
	"time"

	"github.com/homestead-db/homestead/internal/topology"
)

const (
	inquiryInterval = 100 * time.Millisecond
	// darkPatience is how long a cell whose members all came back with their data
	// waits for a silent region.
	darkPatience = 3 * time.Second
	// adoptionTimeout restarts a recovery whose source has stopped sending.
	adoptionTimeout = 3 * time.Second
)

// recovery is a cell's attempt to learn what it may have forgotten. Until it
// ends, the cell neither seals, acknowledges nor answers.
//
// The first round learns each lane's highest promise, which covers any that the
// cell made: the bidder sealed itself first. If that promise is the cell's own
// it picks a higher one, as it may have lost entries that it sent under it. The
// second round has every cell seal those epochs and report its last entry, and
// the cell adopts the highest log, which covers any that it acknowledged.
type recovery struct {
	started time.Duration
	askAt   time.Duration
	// inquiry is the present round's. Each round has its own nonce.
	inquiry  Inquiry
	answered topology.RegionSet
	promised []Epoch
	best     []adoption
	// forgot says that some cell has seen more from this one than it holds.
	forgot bool

	adopting bool
	deadline time.Duration
	proposed bool
}

func (e *Envoy) startRecovery() {
	r := &recovery{
		started:  e.env.Now(),
		inquiry:  Inquiry{Nonce: e.env.Random(), Generation: e.state.generation},
		promised: make([]Epoch, len(e.lanes)),
		best:     make([]adoption, len(e.lanes)),
	}
	if e.recovery != nil {
		r.forgot = e.recovery.forgot
	}
	e.recovery = r
	for _, t := range e.lanes {
		t.intake.adopt = nil
	}
}

func (r *recovery) progress(now time.Duration) { r.deadline = now + adoptionTimeout }

// Awaited returns the regions that a recovering cell has yet to hear from.
func (e *Envoy) Awaited() (regions []topology.Region) {
	for _, p := range e.peers {
		if r := e.recovery; r != nil && !r.adopting && !r.answered.Has(p.region) && !e.state.lost.Has(p.region) {
			regions = append(regions, p.region)
		}
	}
	return regions
}

// roundOver reports whether enough cells have answered the present round.
func (e *Envoy) roundOver(now time.Duration) bool {
	r, awaited := e.recovery, e.Awaited()
	if len(awaited) == 0 {
		return true
	}
	// Only two old disks at once could mislead a cell that is intact.
	return e.state.intact && !r.forgot && now-r.started >= darkPatience &&
		len(awaited) == 1 && !e.peer(awaited[0]).live(now)
}

func (e *Envoy) tickRecovery(now time.Duration) {
	r := e.recovery
	switch {
	case r == nil:
	case !e.state.InDoubt():
		e.logger.Info("the cell has recovered")
		e.recovery = nil
		e.beaconAll()
	case r.adopting:
		e.finishRecovery(now)
	case !e.sealed(r.inquiry.Seals): // itself first, as in a takeover
	case !e.roundOver(now):
		if now >= r.askAt {
			r.askAt = now + inquiryInterval
			for _, p := range e.peers {
				if inquiry := r.inquiry; !r.answered.Has(p.region) {
					e.env.Send(p.region, &inquiry)
				}
			}
		}
	case r.inquiry.Seals == nil:
		r.inquiry.Nonce, r.answered, r.askAt = e.env.Random(), 0, 0
		for _, t := range e.lanes {
			epoch := max(r.promised[t.id], t.log.Promised)
			if epoch != 0 && epoch.Owner() == e.self {
				epoch = epoch.Next(e.self)
			}
			r.inquiry.Seals = append(r.inquiry.Seals, epoch)
			e.env.Propose(&Seal{Lane: t.id, Epoch: epoch})
		}
	default:
		if len(e.Awaited()) > 0 || e.state.lost != 0 {
			e.logger.Warn("recovering without word from every region")
		}
		r.adopting = true
		r.progress(now)
		for _, t := range e.lanes {
			best := &r.best[t.id]
			best.epoch = max(r.promised[t.id], t.log.Promised)
			e.env.Propose(&Seal{Lane: t.id, Epoch: best.epoch})
			t.intake.adopt = best
		}
	}
}

// mustCompare reports whether a recovering cell has to fetch up to a point that it
// seems to hold. Its own entries may never have been committed: see Log.conflict.
func (e *Envoy) mustCompare(t *track, p Point) bool {
	compared := max(t.log.Final, t.intake.compared)
	return e.recovery != nil && p.Epoch.Owner() == e.self && compared < p.Position && t.log.Holds(p)
}

// withholdsTail reports whether a recovering cell has entries of its own that it has
// yet to compare. No other cell may adopt them, as it could not tell them from those
// that were confirmed at the same points.
//
// Two cells never wait for each other. One waits only for a log that is no lower than
// its own, so if both end in their own epochs, only the lower one waits.
func (e *Envoy) withholdsTail(t *track) bool {
	return e.mustCompare(t, t.log.Last()) && (!e.recovery.adopting || t.intake.adopting())
}

func (e *Envoy) finishRecovery(now time.Duration) {
	r, adopted := e.recovery, !e.state.Loading
	for _, t := range e.lanes {
		if best := &r.best[t.id]; t.log.Last().Before(best.last) || t.intake.adopting() {
			// A promise made meanwhile is no obstacle: the cell acknowledges none of
			// these entries, and takes them only as long as its own log is lower, or
			// has yet to be compared.
			adopted, best.epoch = false, max(best.epoch, t.log.Promised)
		}
	}
	switch {
	case r.proposed:
	case adopted:
		r.proposed = true
		e.env.Propose(&Recovered{Region: e.self, Generation: e.state.generation})
	case e.state.Loading:
		r.progress(now)
	case now >= r.deadline:
		e.logger.Debug("starting the recovery again, as its source has stopped sending")
		e.startRecovery()
	}
}

func (e *Envoy) sealed(epochs []Epoch) bool {
	for id, epoch := range epochs {
		if e.lanes[id].log.Promised < epoch {
			return false
		}
	}
	return true
}

func (e *Envoy) onReport(p *peer, m *Report) {
	if m.Generation > e.state.generation {
		// A member from that generation could return and outrank this one.
		e.logger.Debug("re-forming the cell above a generation that it had forgotten")
		e.env.Reform(m.Generation)
		return
	}
	r := e.recovery
	if r == nil || r.adopting || m.Nonce != r.inquiry.Nonce || len(m.Lanes) != len(e.lanes) {
		return
	}
	r.answered = r.answered.With(p.region)
	for _, t := range e.lanes {
		said, last := m.Lanes[t.id], t.log.Last()
		r.promised[t.id] = max(r.promised[t.id], said.Promised)
		if r.inquiry.Seals != nil && r.best[t.id].last.Before(said.Last) {
			r.best[t.id] = adoption{from: p, last: said.Last}
		}
		r.forgot = r.forgot || said.Seen > last.Position ||
			said.Promised.Owner() == e.self && said.Promised > t.log.Promised ||
			said.Last.Epoch.Owner() == e.self && last.Before(said.Last)
	}
}

// onInquiry helps another cell to recover. It does so even while this one is in
// doubt, or cells that restart together would wait for each other for ever.
func (e *Envoy) onInquiry(p *peer, m *Inquiry) {
	if len(m.Seals) != 0 && len(m.Seals) != len(e.lanes) {
		return
	}
	for id, epoch := range m.Seals {
		if epoch > e.lanes[id].log.Promised {
			e.env.Propose(&Seal{Lane: ID(id), Epoch: epoch})
		}
	}
	if len(m.Seals) != 0 && m.Generation > e.state.recovered[p.region] {
		e.env.Propose(&Recovered{Region: p.region, Generation: m.Generation})
	}
	p.inquiry = m
}

func (e *Envoy) payReport(p *peer) {
	m, known := p.inquiry, e.state.recovered[p.region]
	if m == nil || !e.sealed(m.Seals) || len(m.Seals) != 0 && known < m.Generation {
		return
	}
	p.inquiry = nil
	report := &Report{Nonce: m.Nonce, Generation: known}
	for _, t := range e.lanes {
		report.Lanes = append(report.Lanes, Testimony{Promised: t.log.Promised, Last: t.log.Last(), Seen: p.seen[t.id]})
	}
	e.env.Send(p.region, report)
}
