package lane

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/flow"
)

const (
	// readBackEntries bounds the entries that are read back for one Fetch.
	readBackEntries = 4096
	// maxOverdue bounds the doublings of a fetch's timeout.
	maxOverdue = 4
)

// pull fetches what the cell is missing of a lane, one batch at a time.
func (e *Replicator) pull(t *track, now time.Duration) {
	in := &t.intake
	if e.chase(t, now); in.fetch != nil && now >= in.fetch.deadline {
		e.giveUpFetch(in, now)
	}
	if in.adopt != nil && !t.log.Last().Before(in.adopt.last) {
		in.adopt = nil
	}
	missing := in.adopt != nil || !e.InDoubt() && now >= in.wantedAt && !in.reached(t.log, in.wanted)
	if !missing || t.tenure != nil || e.state.Loading {
		// A batch on its way into the log may only seem to end the gap.
		if in.goneAt = 0; in.proposedBytes == 0 {
			in.matched = Point{}
		}
		return
	}
	if in.fetch != nil || in.proposedBytes > 4*e.batchBytes {
		return
	}

	prev := e.matched(t)
	from, adopt := e.pickSource(t, prev, now)
	if from == nil {
		e.loadIfGone(t, prev, now)
		return
	}
	in.goneAt = 0
	timeout, pressed := from.rtt+fetchTimeout, e.pressed(t, now)
	if !pressed {
		timeout = (3*from.rtt + fetchTimeout) << in.overdue // the window lets a queue build up
	}
	shareBytes := e.env.Link(from.region).Fetch(&in.claims[from.region], timeout, now)
	if shareBytes > 0 && e.env.Link(from.region).Fetches.Spare(now) {
		shareBytes = max(shareBytes, e.outrunning(t, now))
	}
	request := &Fetch{Lane: t.id, Prev: prev, MaxBytes: shareBytes}
	if pressed {
		request.MaxBytes = max(shareBytes, e.batchBytes)
	} else if shareBytes > 0 && e.Replaced() {
		if request.MaxBytes = e.paced(t, from, shareBytes, now); request.MaxBytes == 0 {
			in.claims[from.region].Release()
		}
	}
	if request.MaxBytes == 0 {
		// Waiting for a turn is no stall, unless the source has since lost what is wanted.
		if e.recovery != nil && (adopt == nil || !from.beacon.Lanes[t.id].Last.Before(adopt.last)) {
			e.recovery.progress(now)
		}
		return
	}
	request.Nonce, in.asked = e.env.Random()|1, asking{e.HeardOf()[t.id], now}
	in.fetch = &fetch{nonce: request.Nonce, from: from, sentAt: now, deadline: now + timeout, maxBytes: max(request.MaxBytes, shareBytes), adopt: adopt, prev: prev}
	if adopt != nil {
		request.Adopt = adopt.last
	}
	e.env.Send(from.region, request)
}

// matched returns how far the cell's log is sure to match the one that it fetches from.
func (e *Replicator) matched(t *track) Position {
	in := &t.intake
	prev := max(t.log.Final, in.matched.Position)
	if in.adopt == nil {
		return prev
	}
	// A log that ends in the same leader's entries lets an adoption go on from the last attempt.
	if last := t.log.Last(); last == in.adopt.last.At(last.Position) {
		prev = max(prev, last.Position)
	}
	return max(prev, e.finalAnywhere(t))
}

// finalAnywhere returns how far the cell's log is final here or in another cell. One that is in
// doubt or loading takes nothing as final, but need not fetch what it has and others may no longer.
func (e *Replicator) finalAnywhere(t *track) Position {
	position := t.log.Final
	for _, p := range e.peers {
		if final := p.beacon.Lanes[t.id].Final; t.log.Holds(final) {
			position = max(position, final.Position)
		}
	}
	return position
}

// pressed reports whether callers are waiting for what the cell lacks of a lane. That is
// little, and does not queue with the lanes that have far to go.
func (e *Replicator) pressed(t *track, now time.Duration) bool {
	since := t.fresh.asOf
	if since == 0 && e.keptItsLane() {
		since = e.started
	}
	return t.takeover != nil || since != 0 && now-since < 2*timing.Staleness
}

// keptItsLane reports that the cell has been without a leader too briefly to be replaced, and so has missed little.
func (e *Replicator) keptItsLane() bool {
	own := e.lanes[e.self].tenure
	return own != nil && !slices.ContainsFunc(e.peers, func(p *peer) bool { return p.beacon.Lanes[e.self].Promised > own.epoch })
}

// fetched ends a fetch with its answer.
func (e *Replicator) fetched(in *intake, b *Batch) {
	f, now := in.fetch, e.env.Now()
	if n := len(b.Entries); n > 0 {
		in.allowance.entryBytes = b.weight() / n
	}
	filled := f.maxBytes <= b.weight() && f.maxBytes < flow.FetchBatches*e.batchBytes
	e.env.Link(f.from.region).Fetches.Observe(f.sentAt, filled, now)
	if now-f.sentAt < f.from.rtt+fetchTimeout {
		in.overdue = 0
	}
	if e.env.Link(f.from.region).Fetches.Full(now) {
		in.slowPeer = nil // this one is no better
	}
	in.claims[f.from.region].Release()
	in.fetch, in.matched = nil, Point{}
}

// chase waits for an adoption's fetch, however long it takes to cross. Only one cell can answer
// that, so to give up would be to start again over the same link, for ever.
//
// It asks for an empty batch instead. That queues behind the real one, and so becomes the
// fetch's answer only if the real one was lost.
func (e *Replicator) chase(t *track, now time.Duration) {
	f := t.intake.fetch
	if f == nil || f.adopt == nil || f.adopt != t.intake.adopt {
		return
	}
	source, timeout := &f.from.beacon.Lanes[t.id], f.from.rtt+fetchTimeout
	canAnswer := source.First <= f.prev+1 && f.prev <= source.Last.Position && !source.Last.Before(f.adopt.last)
	if now-f.sentAt < timeout || !canAnswer || !f.from.inTouch(now) {
		return
	}
	if e.prolong(t, now+phaseTimeout, now); now-f.chasedAt >= timeout {
		e.logger.Debug("asking whether a slow batch is still on its way")
		f.chasedAt = now
		e.env.Send(f.from.region, &Fetch{Lane: t.id, Nonce: f.nonce, Prev: f.prev, Adopt: f.adopt.last})
	}
}

// giveUpFetch ends one without. If its source is alive the answer may well be on its way,
// and to ask again as soon would only fill the link with repeats.
func (e *Replicator) giveUpFetch(in *intake, now time.Duration) {
	f := in.fetch
	if f.from.live(now) {
		e.env.Link(f.from.region).Fetches.Overdue(f.sentAt, now)
		in.overdue = max(in.overdue, 1)
	}
	in.slowPeer, in.fetch = f.from, nil
}

// pickSource chooses a cell that can send the entries after prev.
func (e *Replicator) pickSource(t *track, prev Position, now time.Duration) (*peer, *adoption) {
	in := &t.intake
	canSend := func(p *peer) bool { return p.live(now) && p.beacon.Lanes[t.id].First <= prev+1 }
	var best *peer
	for _, p := range e.peers {
		s := &p.beacon.Lanes[t.id]
		owner := s.Owning && s.Last.Epoch >= t.log.Promised && !e.InDoubt()
		if !canSend(p) || s.Final.Position <= prev && !owner {
			continue
		}
		// The nearest will do, but only the owner can reach a stashed batch. And one link
		// may never catch up with every lane's writes, whereas the owner's has to carry its own.
		if best == nil || best == in.slowPeer || owner && p != in.slowPeer && (len(in.stash) > 0 || e.env.Link(best.region).Fetches.Full(now)) {
			best = p
		}
	}
	if best != nil && best.beacon.Lanes[e.self].Owning && !e.pressed(t, now) {
		best = e.spareStandIn(t, best, prev, now)
	}
	a := in.adopt
	for _, p := range e.peers {
		if a != nil && a.from != nil && !canSend(a.from) && canSend(p) && p.beacon.Lanes[t.id].Last == a.last {
			a.from = p // which has the same log
		}
	}
	switch {
	case a == nil || a.from == nil || !canSend(a.from):
		return best, nil
	case e.recovery != nil && best != nil && best != in.slowPeer && best.rtt < a.from.rtt:
		return best, nil // a recovery may have far to go
	case e.recovery != nil && best != nil && a.from == in.slowPeer && a.from.beacon.Lanes[t.id].Last.Before(a.last):
		return best, nil // it has lost that log, and other lanes may wait for what is final in this one
	case prev < a.last.Position || in.proposedBytes == 0:
		return a.from, a
	}
	return nil, nil // the rest is on its way into the log
}

// loadIfGone falls back on a copy of another region's data, once it is
// clear that nobody has kept the entries after prev.
func (e *Replicator) loadIfGone(t *track, prev Position, now time.Duration) {
	switch in := &t.intake; {
	case !e.trimmed(t, prev, now):
		in.goneAt = 0
	case in.goneAt == 0:
		in.goneAt = now
	case now-in.goneAt >= loadTimeout:
		in.goneAt = 0
		e.env.Load()
	}
}

// trimmed reports whether some cell no longer has the entry after prev.
func (e *Replicator) trimmed(t *track, prev Position, now time.Duration) bool {
	return slices.ContainsFunc(e.peers, func(p *peer) bool { return p.live(now) && p.beacon.Lanes[t.id].First > prev+1 })
}

// Needs returns how far a copy of another region's data must have applied each
// lane to replace this cell's: no less far, and further where the next entry is
// gone. It also reports whether any is.
func (e *Replicator) Needs() (needs Vector, gone bool) {
	now, needs := e.env.Now(), e.state.Applied()
	for _, t := range e.lanes {
		prev := e.finalAnywhere(t)
		if from, _ := e.pickSource(t, prev, now); from == nil && e.trimmed(t, prev, now) {
			needs[t.id], gone = prev+1, true
		}
	}
	return needs, gone
}

// Offers reports whether a region is alive, and has all that a copy needs.
func (e *Replicator) Offers(region topology.Region, needs Vector) bool {
	final := e.FinalIn(region)
	p := e.peer(region)
	return e.present(region) && p.live(e.env.Now()) && !p.beacon.Loading && final.Covers(&needs)
}

// FinalIn returns how far each lane is final in another region, by its last beacon.
func (e *Replicator) FinalIn(region topology.Region) (final Vector) {
	for id, s := range e.peer(region).beacon.Lanes {
		final[id] = s.Final.Position
	}
	return final
}

func (e *Replicator) onFetch(t *track, p *peer, m *Fetch) {
	next := m.Prev + 1
	m.MaxBytes = min(m.MaxBytes, max(flow.FetchBatches*e.batchBytes, flow.MostFetchBytes))
	if m.MaxBytes == 0 && !p.readingBack[t.id] || next > t.log.last || next < t.log.first() || t.log.cached(next) != nil {
		e.answerFetch(t, p, m, nil)
	} else if !p.readingBack[t.id] {
		e.logger.Debug("reading entries back from the log")
		p.readingBack[t.id] = true
		sources := t.log.sourcesFrom(next)
		e.env.ReadBack(slices.Compact(slices.Clone(sources[:min(len(sources), readBackEntries)])), m.MaxBytes, func(archive Archive) {
			p.readingBack[t.id] = false
			e.answerFetch(t, p, m, archive)
		})
	}
}

func (e *Replicator) answerFetch(t *track, p *peer, m *Fetch, archive Archive) {
	adopting, owning := m.Adopt != Point{}, t.tenure != nil && t.log.last >= t.tenure.opening
	end := t.log.Final
	if adopting || owning {
		end = t.log.last
	}
	if m.Prev > end || m.Prev+1 < t.log.first() || t.log.Last().Before(m.Adopt) {
		return
	}
	b := e.read(t, m.Prev, end, m.MaxBytes, archive)
	b.Request = m.Nonce
	if owning && !adopting {
		b.Epoch, b.Shipped = t.tenure.epoch, p.confirms
	}
	e.env.SendBulk(p.region, b)
}

// read returns a batch of the entries after prev, up to end, maxBytes or the
// first that is neither in memory nor in the archive.
func (e *Replicator) read(t *track, prev, end Position, maxBytes int, archive Archive) *Batch {
	entries := t.log.read(t.id, prev, end, maxBytes, archive)
	return &Batch{Lane: t.id, Prev: t.log.PointAt(prev), Final: t.log.Final, Promised: t.log.Promised, Entries: entries}
}

func (l *Log) read(id ID, prev, end Position, maxBytes int, archive Archive) (entries []Entry) {
	var archived []Entry
	for position, bytes := prev+1, 0; position <= end && bytes < maxBytes; position++ {
		entry := l.cached(position)
		if entry == nil {
			if len(archived) == 0 || archived[0].Point != l.PointAt(position) {
				archived = l.unarchive(id, position, archive)
			}
			if len(archived) == 0 {
				break
			}
			entry, archived = &archived[0], archived[1:]
		}
		entries, bytes = append(entries, *entry), bytes+entry.weight()
	}
	return entries
}

// unarchive finds the entry at a position, along with any that followed it in its
// batch.
func (l *Log) unarchive(id ID, position Position, archive Archive) []Entry {
	source, point := l.sourcesFrom(position)[0], l.PointAt(position)
	var found []Entry
	for _, record := range archive(source) {
		if b, ok := record.(*Batch); ok && b.Lane == id && b.Prev.Position < position && position <= b.End().Position {
			if rest := b.Entries[position-b.Prev.Position-1:]; rest[0].Point == point {
				found = rest
			}
		}
	}
	return found
}
