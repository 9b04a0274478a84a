package mover

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/split"
)

const (
	// maxWindow steps of the default size carry 160 MB/s, if each takes 100 ms over a link with a round trip of 60.
	maxWindow = 32
	// The window narrows once a step takes slowStep, which is long before one would time out.
	slowStep = call.Timeout / 4
)

// A window has the steps of a job that fill its child, and that the child is not known to have taken. Each names the
// serial number and the author of the one that it follows, so those behind one that fails change nothing, and all are sent again.
type window struct {
	steps  []split.Step
	stream call.Stream
	// size is how many more than one may be under way.
	size, calls int
	narrowedAt  time.Duration
	// halted says that a step was not taken, and failed that one may have been. No other is sent until every call has ended.
	halted, failed bool
}

func (w *window) hasRoom() bool { return !w.halted && len(w.steps) <= w.size }

// last returns the child's state once it has taken them all.
func (w *window) last() split.Arrival { return w.steps[len(w.steps)-1].Arrival }

// fill takes the step after some state of the child. That does nothing if the child has gone on meanwhile.
func (j *job) fill(from split.Arrival, stage split.Stage, effects []byte) {
	if stage != from.Stage && (from.Whole == 0 || stage != split.Empty && stage != split.Copying) {
		j.logger.Info("a new shard is "+stage.String(), "new_shard", j.child)
	}
	w := &j.window
	if w.calls == 0 && len(w.steps) == 0 {
		w.stream, j.arrival = call.Stream(j.env.Random()), new(from)
	}
	follows := from.Author
	from.Serial, from.Author, from.Stage = from.Serial+1, j.name, stage
	if w.steps = append(w.steps, split.Step{Op: split.Fill, Arrival: from, Effects: effects, Follows: follows}); !w.halted {
		j.offer(&w.steps[len(w.steps)-1])
	}
}

func (j *job) offer(s *split.Step) {
	w, c, serial, began := &j.window, s.Call(j.Cluster, j.child, j.lane), s.Arrival.Serial, j.env.Now()
	c.Stream = w.stream
	w.calls++
	j.env.Call(c, func() {
		if w.calls--; j.job != j {
			return
		}
		taken := j.hear(c) && j.arrival.Author == j.name && j.arrival.Serial >= serial
		if taken {
			w.steps = slices.DeleteFunc(w.steps, func(s split.Step) bool { return s.Arrival.Serial <= j.arrival.Serial })
		}
		if w.halted = w.halted || !taken; taken && j.env.Now()-began < slowStep {
			w.size = min(w.size+1, maxWindow-1)
		} else if began >= w.narrowedAt { // those that were sent together count once
			w.size, w.narrowedAt = w.size/2, j.env.Now()
		}
		w.failed = w.failed || c.Failed()
		j.advance()
	})
}

// tendWindow keeps it full while there is more to copy, and deals with a halt.
func (j *job) tendWindow() {
	switch w := &j.window; {
	case w.hasRoom() && len(w.steps) > 0:
		j.copyAhead(w.last())
	case w.calls > 0:
	case w.failed && len(w.steps) > 0 && w.steps[0].Arrival.Serial == j.arrival.Serial+1:
		w.halted, w.failed, w.stream = false, false, call.Stream(j.env.Random())
		for _, s := range slices.Clone(w.steps) {
			j.offer(&s)
		}
	default: // the child has gone another way, and the job goes on from there
		if len(w.steps) > 0 {
			j.name++ // as those may yet arrive, and must follow none of its next
		}
		w.steps, w.halted, w.failed = nil, false, false
		j.advance()
	}
}

func (w *window) busy() bool { return w.calls > 0 || len(w.steps) > 0 || w.halted }
