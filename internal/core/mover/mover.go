// Package mover moves the upper half of a shard's slots to its new child, while both keep running.
//
//  1. It starts the child, and copies the range into it: a snapshot of each eighth, and the entries after that.
//  2. Once the child has caught up, it closes the range in each of the parent's lanes, and copies the rest.
//  3. It orders the child's lanes after the copy, waits until no replica of the parent can serve a read, and opens the child.
//  4. It deletes the parent's copy.
//
// Every replica has a mover, and the one that owns the shard's mover lane is at work. It takes steps by ordinary
// calls, each of which may be repeated or come late: see package split. So it needs no fence, and keeps nothing that
// the next cannot find in the two shards, but for its snapshot. So one that has lost its lead finishes that first.
package mover

import (
	"bytes"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/clock"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/split"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/storage/store"
)

const (
	// retryPause follows a step that has failed, or that has found nothing to do.
	retryPause = 20 * time.Millisecond
	// lateTime without a step is worth an operator's notice. Attempts then slow down.
	lateTime, latePause = 5 * time.Second, 250 * time.Millisecond
	// askInterval is how often a replica that waits for the parent's mover asks how far that is.
	askInterval = time.Second

	minStepBytes = 4 << 10
)

// Env is what a mover needs from its host.
type Env interface {
	Now() time.Duration
	Random() uint64
	Background(work, done func())
	Call(c *call.Call, done func())
}

// A Replica is the one that a mover belongs to.
type Replica interface {
	// Unfit says what keeps its data from being relied on, if anything.
	Unfit() string
	Lanes() *lane.State
	Store() *store.Bank
	Stream() *stream.Server
	// Owns reports whether it leads a cell that takes a lane's writes.
	Owns(lane.ID) bool
	// ClosedEverywhere reports that every region is known to have applied every lane's close of the slots from one on.
	ClosedEverywhere(from topology.Slot) bool
	Date() (_ clock.Date, known bool)
}

// A Relay is that of the replica's feeds and sends.
type Relay interface {
	// Lanes returns the regions that have one.
	Lanes() topology.RegionSet
	// Fed reports whether the feeds have the shard's changes up to some entries.
	Fed(lane.Vector) bool
	// Handover returns the calls that let a child carry feeds and sends on. Each round follows the one before.
	Handover(child topology.Shard) [][]*call.Call
}

// A Mover is one replica's. It is a state machine.
type Mover struct {
	*split.State
	lane      lane.ID
	stepBytes int
	env       Env
	replica   Replica
	relay     Relay
	logger    *slog.Logger

	job *job // nil unless it is at work
	// turn picks among the jobs, of which there are several only after a loss of data. One that waits for feeds
	// passes it on, as their streams may be in a shard that another has yet to open.
	turn int
}

// New returns a mover whose steps carry about so many bytes.
func New(state *split.State, stepBytes int, env Env, replica Replica, relay Relay, logger *slog.Logger) *Mover {
	return &Mover{
		State: state, lane: split.MoverLane(state.Cluster, state.Shard), stepBytes: max(stepBytes, minStepBytes),
		env: env, replica: replica, relay: relay, logger: logger,
	}
}

// A job is the work for one child, which may be the mover's own shard. It does one thing at a time.
type job struct {
	*Mover
	child topology.Shard
	slots topology.SlotRange
	name  uint64

	// rounds are the calls that have yet to succeed, and underWay counts those and other work that have yet to end.
	rounds   [][]*call.Call
	underWay int
	retryAt  time.Duration
	// trouble says what the job has waited for since it last got on.
	trouble string
	movedAt time.Duration

	// begun says that the child has started, unbacked that it waits for a backup, and swept that the parent has deleted its copy.
	begun, unbacked, swept bool
	// parent is how far that has come, as a child last heard. It asks again at askAt.
	parent split.Phase
	askAt  time.Duration
	// unstarted says that the last such answer showed a child without a history.
	unstarted bool

	arrival *split.Arrival // the child's as last heard, or nil
	window  window
	source  source
	cutover cutover
	sweep   *sweep
}

// Tick acts on the passing of time.
func (m *Mover) Tick(now time.Duration) {
	if m.Cluster.Room == 0 {
		return
	} else if m.FollowMap() {
		m.replica.Store().Keys().Lose()
	}
	child, due := m.due()
	if m.job != nil && (!due || m.job.child != child) {
		m.Stop()
	}
	if due && m.job == nil {
		m.job = &job{Mover: m, child: child, slots: m.Cluster.SlotsOf(child), name: m.env.Random(), movedAt: now}
	}
	if due {
		m.job.advance()
	}
}

// due returns the child that this replica is to work for, if any.
func (m *Mover) due() (topology.Shard, bool) {
	onDuty, goal := m.replica.Owns(m.lane), split.Begun
	if j := m.job; j != nil && !onDuty && j.hasSnapshot() {
		return j.child, true
	} else if !m.Known || !m.ownsALane() {
		return 0, false
	} else if m.Progress().Stage < split.Open {
		return m.Shard, onDuty && m.replica.Unfit() == ""
	} else if onDuty {
		goal = split.Gone
	}
	left := slices.DeleteFunc(m.Cluster.ChildrenOf(m.Shard, m.Cluster.Splits()), func(s topology.Shard) bool { return m.Own().To(s).Phase >= goal })
	if onDuty && m.Progress().Stage < split.Done {
		left = append(left, m.Shard)
	} else if len(left) == 0 {
		return 0, false
	}
	return left[m.turn%len(left)], m.replica.Unfit() == ""
}

func (m *Mover) ownsALane() bool {
	for id := range lane.ID(len(m.Cluster.Regions)) {
		if m.replica.Owns(id) {
			return true
		}
	}
	return false
}

// Stop ends any work. What is still under way changes nothing here.
func (m *Mover) Stop() {
	if j := m.job; j != nil {
		m.job = nil
		j.closeSnapshot()
		j.endSweep()
	}
}

// Idle reports whether the mover can do with the ticks of a shard at rest.
func (m *Mover) Idle() bool { return m.job == nil }

// Trouble says what holds the move up, if that has lasted.
func (m *Mover) Trouble() string {
	if j := m.job; j != nil && j.trouble != "" && j.late() {
		return fmt.Sprintf("shard %d: %s", j.child, j.trouble)
	} else if j != nil && j.unbacked && !j.cutover.begun {
		return fmt.Sprintf("shard %d: the backup has yet to copy it", j.child)
	}
	return ""
}

func (j *job) late() bool { return j.env.Now()-j.movedAt > lateTime }

func (j *job) advance() {
	now := j.env.Now()
	j.watchCloses()
	j.holdLog(now)
	switch {
	case j.underWay > 0 || now < j.retryAt:
	case j.window.busy():
		j.tendWindow()
	case len(j.rounds) > 0:
		j.sendRound()
	case j.child == j.Shard:
		j.receive(now)
	case !j.replica.Owns(j.lane) && j.source.snapshot != 0:
		j.finishSnapshot()
	case !j.replica.Owns(j.lane):
		j.assist(now)
	default:
		j.give(now)
	}
}

// wait has the job try again soon.
func (j *job) wait(cause string) {
	if j.trouble, j.retryAt = cause, j.env.Now()+retryPause; j.late() {
		j.retryAt += latePause
	}
}

// begin notes some work. What it returns ends that, and acts on the result unless the job has been stopped.
func (j *job) begin() (end func(act func())) {
	j.underWay++
	return func(act func()) {
		if j.underWay--; j.job == j {
			act()
			j.advance()
		}
	}
}

// send makes each round's calls until they have all succeeded, and only then those of the next.
func (j *job) send(rounds ...[]*call.Call) {
	j.rounds = rounds
	j.sendRound()
}

func (j *job) sendRound() {
	calls, left := j.rounds[0], len(j.rounds[0])
	j.rounds[0] = nil
	for _, original := range calls {
		c, end := &call.Call{Uncounted: true, Request: original.Request}, j.begin()
		c.Stream = call.Stream(j.env.Random())
		j.env.Call(c, func() {
			end(func() {
				if !j.hear(c) {
					j.rounds[0] = append(j.rounds[0], original)
				}
				if left--; left == 0 && len(j.rounds[0]) == 0 {
					j.rounds = j.rounds[1:]
				}
			})
		})
	}
}

// hear reports whether a call has succeeded.
func (j *job) hear(c *call.Call) bool {
	if c.Failed() {
		j.wait(string(bytes.TrimSpace(c.Reply)))
		return false
	} else if c.Kind == call.Write || j.child == j.Shard {
		j.trouble, j.movedAt = "", j.env.Now()
	}
	var r split.Record
	reply, _, _ := resp.ParseReply(c.Reply)
	switch {
	case c.Program.Mode != command.Split || !bytes.Equal(c.Partition, event.LanePartition(j.Cluster, j.lane)) || event.Decode(reply.Bytes, &r) != nil:
	case c.Target == j.child.Target():
		j.arrival = &r.Arrival
	default:
		j.parent = r.To(j.child).Phase
		j.unstarted = j.parent < split.Begun
	}
	return true
}

// take takes a step in a shard's mover lane.
func (j *job) take(shard topology.Shard, s split.Step) {
	j.send([]*call.Call{s.Call(j.Cluster, shard, j.lane)})
}

func (j *job) inEveryLane(shard topology.Shard, s split.Step) (calls []*call.Call) {
	for id := range j.relay.Lanes().All {
		calls = append(calls, s.Call(j.Cluster, shard, lane.ID(id)))
	}
	return calls
}

// published reports whether the child is known to have been filled.
func (j *job) published() bool {
	_, open := j.Cluster.Map().SlotsOf(j.child)
	return open
}

// backedUp reports whether a backup is following the mover's own shard, from some entry of the mover lane or later.
func (j *job) backedUp(from lane.Position) bool {
	const silenceTime = 15 * time.Second
	return slices.ContainsFunc(j.replica.Stream().Holds(), func(h stream.Held) bool {
		return h.Complete != 0 && h.Age < silenceTime && h.After[j.lane] >= from
	})
}

// rolledBack returns the date of the last order that may have given up any of the shard's data, here or before it came.
func (m *Mover) rolledBack() lane.Date {
	return max(m.replica.Lanes().RolledBack(), m.Own().Arrival.Rollback)
}

// receive is a new shard's own part. One that is behind its parent has lost data on an operator's order. The parent
// fills it again if that still has the range, and otherwise it goes through its stages alone, with what is whole.
func (j *job) receive(now time.Duration) {
	switch a, released := j.Own().Arrival, j.parent >= split.Released; {
	case j.arrival != nil && j.arrival.Serial > a.Serial: // the replica is behind
	case a.Stage == split.Clearing:
		j.clearOn(a)
	case released && a.Stage == split.Copying:
		j.fill(a, split.Clearing, nil)
	case released && a.Stage < split.Filled:
		j.fill(a, split.Filled, nil)
	case released && a.Stage == split.Filled && !j.cutover.linked:
		j.send(j.link(a))
	case released && a.Stage < split.Feeding:
		j.fill(a, split.Feeding, nil)
	case j.parent == split.Gone:
		j.fill(a, split.Done, nil)
	case a.Stage == split.Following && !a.BackedUp && j.backedUp(a.CopiedAt):
		j.take(j.Shard, split.Step{Op: split.NoteBackup, Arrival: a})
	case now >= j.askAt:
		if j.askAt != 0 {
			j.turn++
		}
		j.askAt = now + askInterval
		j.take(j.Cluster.ParentOf(j.Shard), split.Step{Op: split.Look})
	}
}

// assist starts a child from another region than the mover's, if that is slow to. The child's cell
// there cannot, if its region has been declared lost and has come back.
func (j *job) assist(now time.Duration) {
	if j.unstarted {
		j.unstarted = false
		j.startChild()
	} else if j.late() && now >= j.askAt && !j.published() {
		j.askAt = now + askInterval
		j.take(j.Shard, split.Step{Op: split.Look})
	}
}

// give is the parent's part.
func (j *job) give(now time.Duration) {
	switch a, phase := j.arrival, j.Own().To(j.child).Phase; {
	case phase < split.Begun && !j.begun && !j.published():
		j.startChild()
	case phase < split.Begun:
		j.take(j.Shard, j.departure(split.Begun))
	case a == nil:
		j.take(j.child, split.Step{Op: split.Look})
	case !j.cutover.closed && (a.Stage >= split.Filled || j.published()): // the parent has lost data, or gained a lane
		j.closeRange()
	case a.Stage < split.Filled && phase < split.Released && (a.Rollback != j.rolledBack() || j.Own().To(j.child).Rollback < a.Rollback):
		j.passRollback(*a, phase)
	case a.Stage == split.Clearing || phase >= split.Released && a.Stage < split.Feeding:
		j.arrival = nil
		j.wait("the new shard is deleting a copy that was interrupted")
	case a.Stage >= split.Filled:
		j.finish(*a, now)
	default:
		j.cutover.linked, j.cutover.checked, j.cutover.releaseAt = false, false, 0
		j.copyOn(*a)
	}
}

// passRollback has a child that is not filled give up any copy from before the parent's loss of data. Only then may the parent serve the range again.
func (j *job) passRollback(a split.Arrival, phase split.Phase) {
	switch last := j.rolledBack(); {
	case a.Rollback > last:
		j.arrival = nil
		j.wait("the former shard's leader has yet to learn of a loss of data")
	case a.Rollback < last:
		a.Rollback = last
		j.startAgain(a)
	default:
		s := j.departure(phase)
		s.Departure.Rollback = last
		j.take(j.Shard, s)
	}
}

func (j *job) departure(phase split.Phase) split.Step {
	s := split.Step{Op: split.Depart, Departure: split.Departure{Child: j.child, Phase: phase}}
	if phase >= split.Released {
		s.After, s.Departure.Opened = j.cutover.closes, j.arrival.Opened
	}
	return s
}

// startChild may have been done before, if the parent has lost data.
func (j *job) startChild() {
	c := &call.Call{Uncounted: true, Request: call.Request{
		Kind: call.StartEmpty, Founding: true, Again: j.rolledBack() != 0, Slot: j.slots.First, Target: j.child.Target(),
	}}
	end := j.begin()
	j.env.Call(c, func() {
		end(func() {
			if j.begun = c.Is(call.Begun); !j.begun {
				j.wait("the new shard has yet to start in every region")
			}
		})
	})
}
