package mover

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/split"
)

const (
	// staleTime after an entry is final, no replica that lacks it serves its lane, whatever the rate of its clock.
	staleTime = timing.Staleness + timing.Staleness/32
	// keepTime is how long the parent keeps its copy after that. It is more than dates differ by, so a backup's
	// snapshot that lacks some of the range is dated after the child's opening.
	keepTime = 4 * time.Second
	// probeTime is for how long after they were asked the answers of all lanes show that a cutover would be quick.
	probeTime = 2 * time.Second
)

// cutover is what the job knows of the time in which the range is refused.
type cutover struct {
	// begun says that the replica has applied some lane's close, and closed that it has them all.
	begun, closed bool
	closes        lane.Vector

	// checked says that the child has been asked again since releaseAt. The parent keeps its copy while that does not answer.
	linked, checked bool
	probedUntil     time.Duration
	releaseAt       time.Duration
}

// watchCloses goes by the lanes that the replica has now. No partition is handed to a lane before every cell has that.
func (j *job) watchCloses() {
	c, all := &j.cutover, true
	for id := range j.relay.Lanes().All {
		d := j.Records[id].To(j.child)
		c.closes[id], c.begun, all = d.ClosedAt, c.begun || d.Phase >= split.Closed, all && d.Phase >= split.Closed
	}
	c.closed = all
}

// approach closes the range of a child that has caught up, unless something is known that would keep it closed for long.
func (j *job) approach(a split.Arrival) {
	switch c := &j.cutover; {
	case c.closed:
		j.follow(a)
	case !c.begun && !a.BackedUp && j.backedUp(0):
		j.arrival, j.unbacked = nil, true
		j.wait("")
	case c.begun || j.env.Now() < c.probedUntil:
		j.closeRange()
	default:
		look := split.Step{Op: split.Look}
		c.probedUntil, j.unbacked = j.env.Now()+probeTime, false
		j.send(slices.Concat(j.inEveryLane(j.Shard, look), j.inEveryLane(j.child, look)))
	}
}

func (j *job) closeRange() {
	j.logger.Info("closing the slots that go to a new shard", "new_shard", j.child)
	j.send(j.inEveryLane(j.Shard, j.departure(split.Closed)))
}

// link returns the calls that order a filled child's lanes after its copy.
func (j *job) link(a split.Arrival) []*call.Call {
	link := split.Step{Op: split.Link}
	link.After[j.lane], j.cutover.linked = a.FilledAt, true
	return j.inEveryLane(j.child, link)
}

// finish takes a child that is filled through its other stages.
func (j *job) finish(a split.Arrival, now time.Duration) {
	c := &j.cutover
	if a.Stage >= split.Open && c.releaseAt == 0 {
		c.releaseAt = now + keepTime
	}
	switch {
	case a.Stage == split.Filled && !c.linked:
		rounds := j.relay.Handover(j.child)
		rounds[len(rounds)-1] = append(rounds[len(rounds)-1], j.link(a)...)
		j.send(rounds...)
	case a.Stage == split.Filled:
		j.fill(a, split.Linked, nil) // or else the next mover would keep the range closed while it did that again
	case a.Stage == split.Linked:
		if now >= j.ClosedBy+staleTime || j.replica.ClosedEverywhere(j.slots.First) {
			j.fill(a, split.Open, nil)
		}
	case a.Stage == split.Open && !j.relay.Fed(c.closes):
		if j.wait("the feeds have yet to get the former shard's changes"); j.late() {
			j.turn++
		}
	case a.Stage == split.Open:
		j.fill(a, split.Feeding, nil)
	case a.Stage == split.Done && j.swept:
		j.take(j.Shard, j.departure(split.Gone))
	case j.swept:
		j.fill(a, split.Done, j.purgeOrder()) // it may have had sends whose receivers do not list it
	case now < c.releaseAt:
	case !c.checked:
		c.checked, j.arrival = true, nil
	default:
		release := func(effects []byte) {
			s := j.departure(split.Released)
			s.Effects = effects
			j.take(j.Shard, s)
		}
		j.sweepOn(j.slots, release, func() {
			j.swept = true
			release(j.purgeOrder())
		})
	}
}
