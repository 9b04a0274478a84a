package split

import (
	"bytes"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A State is a replica's copy of its shard's records, as of the last entry that it has applied.
type State struct {
	Cluster *topology.Cluster
	Shard   topology.Shard
	Records Records
	// Known says that the records have been read. Until then End is zero, so that nothing is served.
	Known bool
	End   topology.Slot
	// ClosedBy is a time by which the replica had applied every close in the records.
	ClosedBy time.Duration

	noted topology.RegionSet // lanes whose records have been applied since the last Reset
	// rollback is the shard's last, and earlier are the children that had been ordered when the replica learned of that.
	rollback lane.Date
	earlier  []topology.Shard
}

// Reset forgets all, as the replica has other data. If that is blank, there is nothing to read.
func (s *State) Reset(blank bool) {
	*s = State{Cluster: s.Cluster, Shard: s.Shard, Known: blank, rollback: s.rollback, earlier: s.earlier}
	s.update()
}

// Note takes the body of an event that has been applied.
func (s *State) Note(id lane.ID, body []byte, now time.Duration) {
	var r Record
	if event.Decode(body, &r) == nil {
		if r.End(s.Cluster) != s.Records[id].End(s.Cluster) {
			s.ClosedBy = now
		}
		s.Records[id], s.noted = r, s.noted.With(id.Native())
		s.update()
	}
}

// Learn takes the records that were read at some time since the last Reset.
func (s *State) Learn(read *Records, now time.Duration) {
	for id := range lane.ID(len(read)) {
		if !s.noted.Has(id.Native()) {
			s.Records[id] = read[id]
		}
	}
	s.Known, s.ClosedBy = true, now
	s.update()
}

// NoteRollback takes the date of the shard's last, and reports whether that has changed End.
func (s *State) NoteRollback(at lane.Date) bool {
	served := s.End
	if at != s.rollback {
		s.rollback, s.earlier = at, s.Cluster.ChildrenOf(s.Shard, s.Cluster.Splits())
		s.update()
	}
	return s.End != served
}

// DoubtfulFrom returns the first slot whose close a rollback may have taken, or else topology.Slots.
// Such slots are refused until their new shard has answered.
func (s *State) DoubtfulFrom() topology.Slot {
	first := topology.Slot(topology.Slots)
	for _, child := range s.earlier {
		if d := s.Own().To(child); d.Phase < Closed && d.Rollback < s.rollback {
			first = min(first, s.Cluster.SlotsOf(child).First)
		}
	}
	return first
}

func (s *State) update() {
	if s.Known {
		s.End = min(s.Records.End(s.Cluster, s.Shard), s.DoubtfulFrom())
		s.FollowMap()
	}
}

// FollowMap stops serving any slots that the process knows a new shard to have, and reports whether there
// were some. The records lack their close if the shard has lost data on an operator's order.
func (s *State) FollowMap() bool {
	held, open := s.Cluster.Map().SlotsOf(s.Shard)
	if !open || held.End >= s.End {
		return false
	}
	s.End = held.End
	return true
}

// ClosedFrom returns the first slot that every one of some lanes has closed, or else topology.Slots.
func (s *State) ClosedFrom(lanes topology.RegionSet) (first topology.Slot) {
	for id := range lanes.All {
		first = max(first, s.Records[id].End(s.Cluster))
	}
	return first
}

// Refuses reports whether a request is known to be for a slot that the shard does not serve.
func (s *State) Refuses(r *call.Request) bool {
	return r.Slot >= s.End && s.Known && !IsLanes(r.Partition)
}

// Served returns the slots that the shard serves.
func (s *State) Served() topology.SlotRange {
	first := s.Cluster.SlotsOf(s.Shard).First
	return topology.SlotRange{First: first, End: max(first, s.End)}
}

// Steady reports whether the shard is open, and any slots that it has closed are served by their new one.
func (s *State) Steady() bool {
	for id := range s.Records {
		for _, d := range s.Records[id].Departures {
			if d.Phase >= Closed && s.Own().To(d.Child).Phase < Released {
				return false
			}
		}
	}
	return s.Progress().Stage >= Open && s.DoubtfulFrom() == topology.Slots
}

// Own returns the mover lane's record.
func (s *State) Own() *Record { return &s.Records[MoverLane(s.Cluster, s.Shard)] }

// Progress returns the shard's. A founding one is Done.
func (s *State) Progress() Progress {
	if int(s.Shard) < s.Cluster.Shards {
		return Progress{Stage: Done}
	}
	a := &s.Own().Arrival
	if a.Stage == Empty && a.Whole > 0 {
		return Progress{Copying, a.Percent}
	}
	return a.Progress
}

// InBank returns the lookup for Read. It may wait for the disk.
func InBank(data *store.Bank) func(topology.Slot, []byte) ([]byte, error) {
	return func(slot topology.Slot, key []byte) (value []byte, _ error) {
		var tx store.Tx
		err := data.Read(&tx, slot, func() {
			stored, _ := tx.Get(store.Members, key)
			value = bytes.Clone(stored)
		})
		return value, err
	}
}
