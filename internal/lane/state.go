package lane

import (
	"errors"
	"fmt"
	"slices"

	"github.com/homestead-db/homestead/internal/topology"
	"github.com/homestead-db/homestead/internal/wire"
)

// ErrDiverged reports that two cells hold different final entries. That takes
// the loss of more than one region's data, or a bug, and the cell must stop.
var ErrDiverged = errors.New("final entries conflict")

// State is what a cell has durably agreed to about its shard's lanes.
type State struct {
	Region topology.Region
	Logs   []Log
	// Drained says that an operator wants the lanes owned elsewhere.
	Drained bool
	// Loading says that the cell's data is being replaced by another region's.
	// It applies and accepts no entries meanwhile. Erased says that the old data is
	// gone, so that there is no way back.
	Loading, Erased bool

	generation Generation
	recovered  []Generation       // by region
	intact     bool               // since it last recovered, every generation began with all the data
	lost       topology.RegionSet // see Lost
	spread     Vector             // see Spread
}

// NewState returns the state of an empty cell.
func NewState(region topology.Region, regions int) *State {
	return &State{Region: region, Logs: make([]Log, regions), recovered: make([]Generation, regions)}
}

// Code implements wire.Value.
func (s *State) Code(c *wire.Codec) {
	wire.Int(c, &s.Region)
	wire.Slice(c, &s.Logs, topology.MaxRegions, (*Log).Code)
	c.Bool(&s.Drained)
	c.Bool(&s.Loading)
	c.Bool(&s.Erased)
	wire.Int(c, &s.generation)
	wire.Ints(c, &s.recovered, topology.MaxRegions)
	c.Bool(&s.intact)
	wire.Int(c, &s.lost)
	s.spread.Code(c)
	c.Require(len(s.recovered) == len(s.Logs) && int(s.Region) < len(s.Logs))
	for id := range s.Logs {
		log := &s.Logs[id]
		c.Require(log.Tenure <= log.Applied)
		c.Require(int(max(log.Promised.Owner(), highestOwner(log.recent))) < len(s.Logs))
		for _, start := range log.starts {
			c.Require(int(start.Epoch.Owner()) < len(s.Logs))
		}
	}
}

// Enter notes the generation of the records that follow.
func (s *State) Enter(generation Generation, whole bool) {
	if generation != s.generation {
		s.generation, s.intact, s.lost = generation, s.intact && whole, 0
	}
}

// InDoubt reports whether the cell may have forgotten, and has yet to recover.
func (s *State) InDoubt() bool { return s.generation == 0 || s.recovered[s.Region] != s.generation }

// Apply takes a committed record. It reports whether the record was accepted,
// which every replica decides alike.
func (s *State) Apply(record wire.Value, source Source) (accepted bool, err error) {
	if int(regionOf(record)) >= len(s.Logs) {
		return false, fmt.Errorf("a record is about region %d, and the cluster has %d", regionOf(record), len(s.Logs))
	}
	switch r := record.(type) {
	case *Batch:
		return s.accept(r, source)
	case *Seal:
		s.Logs[r.Lane].Promised = max(s.Logs[r.Lane].Promised, r.Epoch)
	case *Recovered:
		s.recovered[r.Region] = max(s.recovered[r.Region], r.Generation)
		if r.Region == s.Region && !s.InDoubt() {
			s.intact, s.lost = true, 0
		}
	case *Spread:
		s.spread.Merge(&r.Positions)
	case *Drain:
		s.Drained = r.On
	case *Lost:
		if s.InDoubt() {
			s.lost = s.lost.With(r.Region)
		}
	}
	return true, nil
}

// regionOf returns the highest region that a record names, as a lane or an owner.
func regionOf(record wire.Value) topology.Region {
	switch r := record.(type) {
	case *Batch:
		return max(r.Lane.Native(), r.Epoch.Owner(), r.Promised.Owner(), highestOwner(r.Entries))
	case *Seal:
		return max(r.Lane.Native(), r.Epoch.Owner())
	case *Recovered:
		return r.Region
	}
	return 0
}

func highestOwner(entries []Entry) (owner topology.Region) {
	for i := range entries {
		owner = max(owner, entries[i].Epoch.Owner())
	}
	return owner
}

func (s *State) accept(b *Batch, source Source) (bool, error) {
	log, end := &s.Logs[b.Lane], b.End()
	fenced := b.Epoch < log.Promised
	if s.Loading || fenced && end.Position > b.Final || !log.Holds(b.Prev) {
		return false, nil
	}
	if position, found := log.conflict(b.Entries); found && position <= log.Final {
		if position <= b.Final {
			return false, fmt.Errorf("%w at position %d of lane %d", ErrDiverged, position, b.Lane)
		}
		return false, nil // a recovery is adopting a log that has since been overruled
	}
	log.Promised = max(log.Promised, b.Epoch, b.Promised, end.Epoch)
	log.extend(b.Entries, source)
	log.finalize(log.PointAt(min(b.Final, end.Position)))
	return true, nil
}

// Next returns an entry that is ready to be applied, and counts it as applied.
// Up to keptBytes of a lane's applied entries stay in memory, for regions that
// have yet to be sent them.
func (s *State) Next(keptBytes int) (ID, Entry, bool) {
	applied := s.Applied()
	for id := range s.Logs {
		log := &s.Logs[id]
		if !s.Loading && log.Applied < log.Final && applied.Covers(&log.cached(log.Applied+1).After) {
			return ID(id), log.advance(keptBytes), true
		}
	}
	return 0, Entry{}, false
}

// Applied returns how far each lane has been applied.
func (s *State) Applied() (v Vector) {
	for id := range s.Logs {
		v[id] = s.Logs[id].Applied
	}
	return v
}

// Forget notes that the cell's log no longer has what was stored before first.
func (s *State) Forget(first Source) {
	for id := range s.Logs {
		log := &s.Logs[id]
		n, _ := slices.BinarySearch(log.sources, first)
		log.sources = log.sources[n:]
	}
}

// Meets reports whether the applied data satisfies another cell's Envoy.Needs.
func (s *State) Meets(needs Vector) bool {
	applied := s.Applied()
	return !s.Loading && applied.Covers(&needs)
}

// Summary returns the part of the state that describes the applied data.
func (s *State) Summary() *State {
	summary := NewState(s.Region, len(s.Logs))
	for id := range s.Logs {
		log := &s.Logs[id]
		summary.Logs[id] = Log{
			Promised: log.Promised, Applied: log.Applied, Final: log.Applied, Tenure: log.Tenure,
			last: log.Applied, starts: log.startsUpTo(log.Applied),
		}
	}
	return summary
}

// Loaded ends Loading: the cell's data is now what the summary describes. A log
// that goes on from there is kept, as it may hold writes that the cell confirmed.
// Any other is shorter than the summary's, has been overruled, or ends in writes
// that were never committed: see Log.conflict.
func (s *State) Loaded(summary *State) {
	s.Loading, s.Erased = false, false
	for id, loaded := range summary.Logs {
		log := &s.Logs[id]
		promised := max(log.Promised, loaded.Promised)
		if log.Holds(loaded.Last()) && log.opensAt(loaded.Tenure) {
			log.finalize(loaded.Last())
			for log.Applied < loaded.Applied {
				log.advance(0)
			}
		} else {
			*log = loaded
		}
		log.Promised = promised
	}
}
