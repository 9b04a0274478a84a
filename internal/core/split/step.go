package split

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// An Op is what a step does. Each may be repeated, or arrive late, without harm.
type Op uint8

// The operations. Each replies with the lane's Record.
const (
	// Look changes nothing.
	Look Op = iota
	// Fill replaces the Arrival and applies Effects, if the stored Serial is the one before, and its Author the one that the step Follows.
	Fill
	// NoteBackup sets BackedUp, if the copy is still the one that Arrival.CopiedAt names.
	NoteBackup
	// Link only orders the lane after the step's After.
	Link
	// Depart raises a Departure's Phase, and from Released on applies Effects.
	Depart
)

// A Step is the one word of a program in mode command.Split.
type Step struct {
	Op        Op
	Arrival   Arrival
	Departure Departure
	// After has entries of other lanes that every replica must apply first.
	After   lane.Vector
	Effects []byte
	// Follows is the author of the step before. That may not have been taken yet, and another mover's may take its number.
	Follows uint64
}

// Since returns the format that event.Encode writes it in.
func (*Step) Since() wire.Version { return Since }

// Code implements wire.Value.
func (s *Step) Code(c *wire.Codec) {
	wire.Int(c, &s.Op)
	s.Arrival.Code(c)
	s.Departure.Code(c)
	s.After.Code(c)
	c.Bytes(&s.Effects)
	wire.Int(c, &s.Follows)
	c.Require(s.Op <= Depart)
}

// Call returns the call that takes the step in one of a shard's lanes.
func (s *Step) Call(cluster *topology.Cluster, shard topology.Shard, id lane.ID) *call.Call {
	kind := call.Write
	if s.Op == Look {
		kind = call.StrongRead
	}
	return LaneCall(kind, cluster, shard, id, command.Program{Mode: command.Split, Commands: [][][]byte{{event.Encode(s)}}})
}

// LaneCall returns a call for a lane's own partition. A shard takes those whichever slots it serves.
func LaneCall(kind call.Kind, cluster *topology.Cluster, shard topology.Shard, id lane.ID, p command.Program) *call.Call {
	return &call.Call{Uncounted: true, Request: call.Request{
		Kind: kind, Slot: cluster.SlotsOf(shard).First, Target: shard.Target(), Partition: event.LanePartition(cluster, id), Program: p, Bulk: true, NoMove: true,
	}}
}

// IsLanes reports whether a partition is a lane's own.
func IsLanes(name []byte) bool {
	return bytes.HasSuffix(name, []byte(partition.LaneSuffix)) && len(partition.Of(name)) < len(name)
}

// A Lane is the one that a step runs in, as its owner has it.
type Lane struct {
	Cluster *topology.Cluster
	Shard   topology.Shard
	// Next is the entry that the step goes into, and Applied what the owner has applied of every lane.
	Next    lane.Position
	Applied lane.Vector
	// Date is zero if it is unknown.
	Date time.Duration
	// Full says that disks have no room for more data.
	Full bool
}

// A Result is what a step adds to its entry, beside what it has written in its transaction.
type Result struct {
	Reply, Events, Effects []byte
	After                  lane.Vector
}

var errMalformed = errors.New("the step of a split is malformed")

// Run takes a step. An error is a cause for refusing it, and nothing has been written then.
func (l Lane) Run(tx *store.Tx, r *call.Request) (result Result, err error) {
	var s Step
	var record Record
	key, words := layout.SplitKey(r.Partition), r.Program.Commands
	if len(words) != 1 || len(words[0]) != 1 || event.Decode(words[0][0], &s) != nil || s.Op != Look && r.Kind != call.Write || !l.mayWrite(&s) {
		return result, errMalformed
	} else if stored, found := tx.Get(store.Members, key); found && event.Decode(stored, &record) != nil {
		return result, errors.New(call.DataDamaged)
	} else if err := l.obstacle(&s); err != nil {
		return result, err
	}
	taken := s.Op == Link
	switch a := &record.Arrival; s.Op {
	case Fill:
		taken = s.Follows == a.Author && l.fill(a, s.Arrival)
	case NoteBackup:
		taken = a.Stage == Following && a.CopiedAt == s.Arrival.CopiedAt
		a.BackedUp = a.BackedUp || taken
	case Depart:
		taken = l.depart(&record, s.Departure)
	case Look, Link:
	}
	if result.Reply = event.Encode(&record); taken {
		tx.Put(store.Members, key, result.Reply)
		result.Events = (&event.Event{Kind: event.Split, Body: result.Reply}).AppendTo(nil)
		result.Effects, result.After = s.Effects, s.After
	}
	return result, nil
}

// mayWrite checks a step's effects, as any that a replica could not apply would stop them all.
func (l Lane) mayWrite(s *Step) bool {
	var allowed topology.SlotRange
	switch child := s.Departure.Child; {
	case !store.WellFormed(s.Effects), s.Op == Depart && (child == l.Shard || l.Cluster.ParentOf(child) != l.Shard):
		return false
	case s.Op == Fill:
		allowed = l.Cluster.SlotsOf(l.Shard)
	case s.Op == Depart && s.Departure.Phase >= Released:
		allowed = l.Cluster.SlotsOf(child)
	}
	for slot := range store.SlotsWritten(s.Effects) {
		if !allowed.Has(slot) {
			return false
		}
	}
	return true
}

func (l Lane) obstacle(s *Step) error {
	switch {
	case !l.Applied.Covers(&s.After):
		return errors.New("the lane's owner has yet to apply the split's earlier steps")
	case l.Date == 0:
		return errors.New("the lane's owner does not know the date")
	case l.Full && s.Op == Fill && s.Arrival.Stage == Copying:
		return errors.New("disks are too full for the copy")
	}
	return nil
}

func (l Lane) fill(a *Arrival, next Arrival) (taken bool) {
	if next.Serial != a.Serial+1 || a.Stage >= Filled && next.Stage <= a.Stage {
		return false
	}
	reaches := func(s Stage) bool { return a.Stage < s && next.Stage >= s }
	if reaches(Following) {
		a.CopiedAt, a.BackedUp = l.Next, false
	}
	if reaches(Filled) {
		a.FilledAt = l.Next
	}
	if reaches(Open) {
		a.Opened = l.Date
	}
	a.Progress, a.Serial, a.Author, a.Cursor, a.Whole, a.Rollback = next.Progress, next.Serial, next.Author, next.Cursor, next.Whole, next.Rollback
	return true
}

func (l Lane) depart(r *Record, next Departure) (taken bool) {
	d := r.To(next.Child)
	if next.Phase < d.Phase {
		return false
	} else if d.Phase < Closed && next.Phase >= Closed {
		d.ClosedAt, d.Date = l.Next, l.Date
	}
	d.Phase, d.Opened, d.Rollback = next.Phase, next.Opened, max(d.Rollback, next.Rollback)
	r.Departures = append(slices.DeleteFunc(r.Departures, func(old Departure) bool { return old.Child == d.Child }), d)
	return true
}
