package mover

import (
	"time"

	"github.com/homestead-db/homestead/internal/core/split"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/redis/event"
	"github.com/homestead-db/homestead/internal/storage/store"
)

const (
	// reader is the name of the hold on the parent's log. It outlasts a change of mover.
	reader                 = "split"
	holdInterval, holdTime = time.Second, 30 * time.Second
)

// source is the job's reading of the parent's stream.
type source struct {
	snapshot uint64 // or zero
	place    []byte
	// serial is the child's once it has all before place. Any other shows that a step was not taken.
	serial uint64
	holdAt time.Duration
	// Between base, which is the child's cursor, and cursor, the parent has nothing for it. caughtUp says that no more followed.
	base, cursor stream.Cursor
	caughtUp     bool
}

func (j *job) ask(r stream.Request, then func(*stream.Response)) {
	end := j.begin()
	j.replica.Stream().Serve(&r, func(response *stream.Response) {
		if response.Failure != 0 {
			j.wait(response.Cause)
		}
		// Picking the range takes time, and an answer that comes at once must not deepen the stack.
		j.env.Background(func() {
			response.Effects = store.AppendRange(nil, response.Effects, j.slots, split.Rehome)
			for i := range response.Entries {
				response.Effects = store.AppendRange(response.Effects, response.Entries[i].Effects, j.slots, split.Rehome)
			}
		}, func() { end(func() { then(response) }) })
	})
}

func (j *job) holdLog(now time.Duration) {
	if a := j.arrival; a != nil && j.child != j.Shard && (a.Stage == split.Copying || a.Stage == split.Following) && now >= j.source.holdAt {
		j.source.holdAt = now + holdInterval
		hold := stream.Hold{Reader: reader, After: (*stream.Cursor)(&a.Cursor).Positions(), For: holdTime}
		j.replica.Stream().Serve(&stream.Request{Op: stream.Keep, Hold: hold}, func(*stream.Response) {})
	}
}

func (j *job) closeSnapshot() {
	if id := j.source.snapshot; id != 0 {
		j.replica.Stream().Serve(&stream.Request{Op: stream.Close, Snapshot: id}, func(*stream.Response) {})
	}
	j.source = source{}
}

func (j *job) copyOn(a split.Arrival) {
	switch s := &j.source; {
	case a.Stage == split.Following:
		j.follow(a)
	case a.Stage == split.Empty:
		j.closeSnapshot()
		j.ask(stream.Request{Op: stream.Open}, func(r *stream.Response) {
			if r.Failure == 0 {
				s.snapshot, s.serial, a.Cursor = r.Snapshot, a.Serial+1, event.Cursor(r.Cursor)
				j.fill(a, split.Copying, nil)
			}
		})
	case s.snapshot == 0 || a.Author != j.name || a.Serial != s.serial:
		j.startAgain(a)
	default:
		j.ask(stream.Request{Op: stream.Chunk, Snapshot: s.snapshot, Place: s.place, MaxBytes: j.stepBytes}, func(r *stream.Response) { j.takeChunk(a, r) })
	}
}

func (j *job) startAgain(a split.Arrival) {
	j.closeSnapshot()
	a.Percent = 0
	j.fill(a, split.Clearing, nil)
}

func (j *job) takeChunk(a split.Arrival, r *stream.Response) {
	s := &j.source
	a.Percent = uint8(r.Share * 100 / stream.WholeShare)
	switch {
	case r.Failure == stream.Unavailable:
	case r.Failure != 0:
		j.startAgain(a)
	case len(r.Place) == 0:
		j.closeSnapshot()
		j.fill(a, split.Following, r.Effects)
	case len(r.Effects) == 0:
		s.place = r.Place
	default:
		s.place, s.serial = r.Place, a.Serial+1
		j.fill(a, split.Copying, r.Effects)
	}
}

// follow copies the parent's entries, and turns to the cutover whenever it has caught up.
func (j *job) follow(a split.Arrival) {
	s := &j.source
	if stored := stream.Cursor(a.Cursor); s.base != stored {
		s.base, s.cursor, s.caughtUp = stored, stored, s.caughtUp && s.cursor == stored
	}
	if applied := j.replica.Lanes().Applied(); a.Rollback != 0 && !applied.Covers(new(s.cursor.Positions())) {
		// Either the last mover was a moment ahead, or the parent has lost those entries.
		if j.wait("the new shard's copy is ahead of the former shard"); j.late() {
			j.startAgain(a)
		}
		return
	} else if j.cutover.closed && s.cursor.Covers(j.cutover.closes) {
		j.fill(a, split.Filled, nil)
		return
	} else if caughtUp := s.caughtUp; caughtUp {
		s.caughtUp = false
		j.approach(a)
		return
	}
	j.ask(stream.Request{Op: stream.Read, Cursor: s.cursor, MaxBytes: 2 * j.stepBytes}, func(r *stream.Response) {
		if r.Failure == stream.Unavailable {
			return
		} else if r.Failure != 0 {
			j.startAgain(a)
			return
		}
		// The cursor is stored now and then in any case, so that the parent can let go of its log.
		if s.cursor, s.caughtUp = r.Cursor, !r.More; len(r.Effects) > 0 || s.cursor.Count() > s.base.Count()+uint64(j.stepBytes>>10) {
			a.Cursor = event.Cursor(r.Cursor)
			j.fill(a, split.Following, r.Effects)
		}
	})
}
