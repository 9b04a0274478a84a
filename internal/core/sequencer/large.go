package sequencer

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/flow"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/data/command"
)

// An ordered write holds up its lane until it has crossed to another region, and cannot be
// taken back. So a large one waits until its links have been measured, and is refused if
// they are too slow. So is a large reply.

// Cargo is what running a call would send.
type Cargo struct {
	EntryBytes int // to the cell's followers, and then to every region
	ReplyBytes int // to the call's region
}

func (c Cargo) large() bool { return max(c.EntryBytes, c.ReplyBytes) >= lane.LargeBytes }

// gauged reports whether a task's links have to be measured. A copy that has just had several such steps confirmed
// knows better than a probe, which one lost packet would make look a hundred times too slow.
func (s *Sequencer) gauged(t *task) bool {
	const provingSteps = 4
	return t.cargo.large() && (t.Request.Program.Mode != command.Split || s.room.Earned() < provingSteps*t.cargo.EntryBytes)
}

// awaitsLinks reports whether a task that has shown its cargo is not worth running again yet.
func (s *Sequencer) awaitsLinks(t *task) bool {
	if !s.gauged(t) {
		return false
	}
	verdict, _ := s.Regions.Clear(t.from, t.cargo, t.deadline, false)
	return verdict == flow.NotYet
}

// weigh judges the cargo of a task that has just run.
func (s *Sequencer) weigh(t *task, bytes int) (verdict flow.Verdict, cause string) {
	t.cargo = Cargo{EntryBytes: bytes}
	if !s.isLocal(t) {
		if t.cargo.ReplyBytes = len(s.result.Reply); t.Logged() {
			t.cargo.EntryBytes += len(t.loggedPart(s.result.Reply))
		}
	}
	if !s.gauged(t) || s.tx.Err() != nil {
		return flow.InTime, ""
	}
	return s.Regions.Clear(t.from, t.cargo, t.deadline, true)
}

// loggedPart returns what the lane is to have of a logged task's reply.
func (t *task) loggedPart(reply []byte) []byte {
	if t.ReplyApart && len(reply) >= lane.LargeBytes {
		return nil
	}
	return reply
}

// A shipment is a read's large reply that may still be on its way. Its reader cannot know
// that, and asks again.
type shipment struct {
	id    call.ID
	until time.Duration
}

func (s *Sequencer) noteShipment(t *task, now time.Duration) {
	s.shipments = slices.DeleteFunc(s.shipments, func(x shipment) bool { return now >= x.until })
	s.shipments = append(s.shipments, shipment{t.ID, now + lane.CarryTime + s.Cluster.RTT[s.Region][t.from]})
}

func (s *Sequencer) isShipping(id call.ID, now time.Duration) bool {
	return slices.ContainsFunc(s.shipments, func(x shipment) bool { return x.id == id && now < x.until })
}
