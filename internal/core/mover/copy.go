package mover

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/split"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// The range is copied in parts, each from a snapshot of its own. Before the next part, the child gets the entries of those that are
// whole, up to that one's snapshot. So all that it has is as of one cursor, and a mover that takes over repeats one part at most.

const (
	parts = 8
	// reader is the name of the hold on the parent's log. It outlasts a change of mover.
	reader                 = "split"
	holdInterval, holdTime = time.Second, 30 * time.Second
	// A mover that reads a snapshot takes a step every noteInterval, even with nothing to copy. The next
	// starts the part again after silentTime without one.
	noteInterval, silentTime = 500 * time.Millisecond, 3 * time.Second
)

// source is the job's reading of the parent's stream.
type source struct {
	snapshot uint64 // or zero
	at       stream.Cursor
	place    []byte
	// serial is the child's once it has all before place. Any other shows that a step was not taken.
	serial uint64
	holdAt time.Duration
	// Between base, which is the child's cursor, and cursor, the parent has nothing for it. The last read said that
	// more followed, or else that it had caughtUp.
	base, cursor   stream.Cursor
	more, caughtUp bool
	// Another mover's copy has been at some serial since otherAt.
	other   uint64
	otherAt time.Duration
}

// whole returns the slots that a child has all of, rest the others, and part the first few of those.
func (j *job) whole(a split.Arrival) topology.SlotRange {
	return topology.SlotRange{First: j.slots.First, End: min(j.slots.First+a.Whole, j.slots.End)}
}

func (j *job) rest(a split.Arrival) topology.SlotRange {
	return topology.SlotRange{First: j.whole(a).End, End: j.slots.End}
}

func (j *job) part(a split.Arrival) topology.SlotRange {
	rest := j.rest(a)
	return topology.SlotRange{First: rest.First, End: min(rest.First+(j.slots.End-j.slots.First+parts-1)/parts, rest.End)}
}

// ask leaves in the response's Effects all that it has of some slots.
func (j *job) ask(r stream.Request, slots topology.SlotRange, then func(*stream.Response)) {
	end := j.begin()
	r.ForMover = true
	j.replica.Stream().Serve(&r, func(response *stream.Response) {
		if response.Failure != 0 {
			j.wait(response.Cause)
		}
		// Picking the range takes time, and an answer that comes at once must not deepen the stack.
		j.env.Background(func() {
			response.Effects = store.AppendRange(nil, response.Effects, slots, split.Rehome)
			for i := range response.Entries {
				response.Effects = store.AppendRange(response.Effects, response.Entries[i].Effects, slots, split.Rehome)
			}
		}, func() { end(func() { then(response) }) })
	})
}

func (j *job) holdLog(now time.Duration) {
	if a := j.arrival; a != nil && j.child != j.Shard && a.Stage < split.Filled && (a.Stage == split.Copying || a.Whole > 0) && now >= j.source.holdAt {
		j.source.holdAt = now + holdInterval
		hold := stream.Hold{Reader: reader, After: (*stream.Cursor)(&a.Cursor).Positions(), For: holdTime}
		j.replica.Stream().Serve(&stream.Request{Op: stream.Keep, Hold: hold, ForMover: true}, func(*stream.Response) {})
	}
}

func (j *job) closeSnapshot() {
	if id := j.source.snapshot; id != 0 {
		j.replica.Stream().Serve(&stream.Request{Op: stream.Close, Snapshot: id}, func(*stream.Response) {})
	}
	j.source = source{}
}

func (j *job) copyOn(a split.Arrival) {
	switch {
	case a.Stage == split.Following:
		j.follow(a)
	case j.continues(a):
		j.copyPart(a)
	case a.Stage == split.Empty && a.Whole == 0 && !j.hasTurn():
		j.movedAt, j.retryAt = j.env.Now(), j.env.Now()+latePause
	case a.Stage == split.Empty:
		j.beginPart(a)
	case a.Author != j.name && j.stillCopies(a):
		j.arrival, j.retryAt = nil, j.env.Now()+noteInterval
	default:
		j.repeatPart(a)
	}
}

func (j *job) beginPart(a split.Arrival) {
	j.closeSnapshot()
	j.ask(stream.Request{Op: stream.Open, Slots: j.part(a)}, topology.SlotRange{}, func(r *stream.Response) {
		if r.Failure != 0 {
			return
		}
		switch j.source.snapshot, j.source.at = r.Snapshot, r.Cursor; {
		case a.Whole == 0:
			a.Cursor = event.Cursor(r.Cursor)
			j.step(a, split.Copying, nil)
		case r.Cursor.Covers((*stream.Cursor)(&a.Cursor).Positions()):
			j.copyPart(a)
		default:
			j.closeSnapshot()
			j.awaitEntries(a)
		}
	})
}

// awaitEntries is for a child that has more than the replica. Either the last mover was a moment ahead, or the parent has lost those entries.
func (j *job) awaitEntries(a split.Arrival) {
	if j.wait("the new shard's copy is ahead of the former shard"); a.Rollback != 0 && j.late() {
		j.startAgain(a)
	}
}

// step is fill for a step that the job's snapshot goes on from.
func (j *job) step(a split.Arrival, stage split.Stage, effects []byte) {
	j.source.serial = a.Serial + 1
	j.fill(a, stage, effects)
}

// copyPart first brings the slots that are whole up to the snapshot.
func (j *job) copyPart(a split.Arrival) {
	s := &j.source
	if a.Stage == split.Copying {
		j.ask(stream.Request{Op: stream.Chunk, Snapshot: s.snapshot, Place: s.place, MaxBytes: j.stepBytes}, j.part(a), func(r *stream.Response) { j.takeChunk(a, r) })
		return
	}
	j.ask(stream.Request{Op: stream.Read, Cursor: stream.Cursor(a.Cursor), Until: new(s.at), MaxBytes: 2 * j.stepBytes}, j.whole(a), func(r *stream.Response) {
		switch {
		case r.Failure == stream.Unavailable:
		case r.Failure != 0:
			j.startAgain(a)
		case r.More:
			a.Cursor = event.Cursor(r.Cursor)
			j.step(a, split.Empty, r.Effects)
		default:
			a.Cursor = event.Cursor(s.at)
			j.step(a, split.Copying, r.Effects)
		}
	})
}

// hasTurn reports whether few enough of the split's earlier shards are still to be filled. So the links,
// and the disks, take the copies of a few shards at a time.
func (j *job) hasTurn() bool {
	const fewest, share = 4, 16
	holders, first := j.Cluster.Map(), j.child-j.Cluster.ParentOf(j.child)
	turns := max(fewest, int(first)/share)
	for shard := first; shard < j.child; shard++ {
		if _, filled := holders.SlotsOf(shard); !filled {
			turns--
		}
	}
	return turns > 0
}

// continues reports whether the child has all of the job's snapshot that has been read.
func (j *job) continues(a split.Arrival) bool {
	return a.Stage <= split.Copying && j.source.snapshot != 0 && a.Author == j.name && a.Serial == j.source.serial
}

// hasSnapshot reports whether the job has a part of one that the child may lack.
func (j *job) hasSnapshot() bool {
	return j.source.snapshot != 0 || j.window.busy() && j.arrival.Stage == split.Copying
}

// finishSnapshot is all that a mover does once it has lost its lead.
func (j *job) finishSnapshot() {
	if a := j.arrival; a != nil && j.continues(*a) {
		j.copyPart(*a)
	} else {
		j.closeSnapshot()
	}
}

// stillCopies reports whether another mover has taken a step lately.
func (j *job) stillCopies(a split.Arrival) bool {
	s := &j.source
	if s.otherAt == 0 || a.Serial != s.other {
		s.other, s.otherAt = a.Serial, j.env.Now()
	}
	return j.env.Now()-s.otherAt < silentTime
}

// copyAhead adds a step behind those that are under way, unless the next one depends on how they end.
func (j *job) copyAhead(a split.Arrival) {
	if s := &j.source; j.continues(a) {
		j.copyPart(a)
	} else if a.Stage == split.Empty && a.Whole > 0 && j.child != j.Shard && j.replica.Owns(j.lane) {
		j.beginPart(a)
	} else if a.Stage == split.Following && s.more && s.cursor == stream.Cursor(a.Cursor) {
		j.copyEntries(a)
	}
}

func (j *job) startAgain(a split.Arrival) {
	a.Whole = 0
	j.repeatPart(a)
}

func (j *job) repeatPart(a split.Arrival) {
	j.closeSnapshot()
	a.Percent = j.percent(a, 0)
	j.fill(a, split.Clearing, nil)
}

// percent returns how much a child has, with some share of its next part.
func (j *job) percent(a split.Arrival, share int) uint8 {
	part := j.part(a)
	return uint8((100*int(a.Whole) + int(part.End-part.First)*(100*share/stream.WholeShare)) / int(j.slots.End-j.slots.First))
}

func (j *job) takeChunk(a split.Arrival, r *stream.Response) {
	s, end := &j.source, j.part(a).End
	a.Percent = j.percent(a, r.Share)
	switch {
	case r.Failure == stream.Unavailable:
	case r.Failure != 0:
		j.repeatPart(a)
	case len(r.Place) == 0:
		j.closeSnapshot()
		if a.Whole = end - j.slots.First; end < j.slots.End {
			j.fill(a, split.Empty, r.Effects)
		} else {
			j.fill(a, split.Following, r.Effects)
		}
	case len(r.Effects) == 0 && j.env.Now()-j.movedAt < noteInterval:
		s.place = r.Place
	default:
		s.place = r.Place
		j.step(a, split.Copying, r.Effects)
	}
}

// follow copies the parent's entries, and turns to the cutover whenever it has caught up.
func (j *job) follow(a split.Arrival) {
	s := &j.source
	if stored := stream.Cursor(a.Cursor); s.base != stored {
		s.base, s.cursor, s.caughtUp = stored, stored, s.caughtUp && s.cursor == stored
	}
	if applied := j.replica.Lanes().Applied(); a.Rollback != 0 && !applied.Covers(new(s.cursor.Positions())) {
		j.awaitEntries(a)
		return
	} else if j.cutover.closed && s.cursor.Covers(j.cutover.closes) {
		j.fill(a, split.Filled, nil)
		return
	} else if caughtUp := s.caughtUp; caughtUp {
		s.caughtUp = false
		j.approach(a)
		return
	}
	j.copyEntries(a)
}

func (j *job) copyEntries(a split.Arrival) {
	s := &j.source
	j.ask(stream.Request{Op: stream.Read, Cursor: s.cursor, MaxBytes: 2 * j.stepBytes}, j.slots, func(r *stream.Response) {
		if r.Failure == stream.Unavailable {
			return
		} else if r.Failure != 0 {
			j.startAgain(a)
			return
		}
		// The cursor is stored now and then in any case, so that the parent can let go of its log.
		if s.cursor, s.caughtUp, s.more = r.Cursor, !r.More, r.More; len(r.Effects) > 0 || s.cursor.Count() > s.base.Count()+uint64(j.stepBytes>>10) {
			a.Cursor = event.Cursor(r.Cursor)
			j.fill(a, split.Following, r.Effects)
		}
	})
}
