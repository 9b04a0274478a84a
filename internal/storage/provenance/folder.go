package provenance

import (
	"cmp"
	"math"
	"slices"

	"github.com/homestead-db/homestead/internal/base/logpos"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// A FolderEpoch orders the folders that a member has served from.
type FolderEpoch struct {
	// Generation is the last recovery that the folder has caught up with, or had heard of when it took another's place.
	Generation logpos.Generation
	// Count has random low bits, as another folder may have taken the same step, and told nobody.
	Count uint64
}

const (
	countUnit = 1 << 32
	// LearnersCount is where a learner's Count begins. Releases up to v0.7.0 kept no record of former members' counts, which began at zero.
	LearnersCount = 1 << 20 * countUnit
)

// Code implements wire.Value.
func (s *FolderEpoch) Code(c *wire.Codec) {
	wire.Int(c, &s.Generation)
	wire.Int(c, &s.Count)
}

// Next returns a higher one, for a folder that has heard of some recovery.
func (s FolderEpoch) Next(heard logpos.Generation, random uint64) FolderEpoch {
	return FolderEpoch{max(s.Generation, heard), (s.Count/countUnit+1)*countUnit + random%countUnit}
}

// Max returns the higher of the two.
func (s FolderEpoch) Max(t FolderEpoch) FolderEpoch {
	if s.Before(t) {
		return t
	}
	return s
}

// Before reports whether s is the lower.
func (s FolderEpoch) Before(t FolderEpoch) bool {
	return cmp.Or(cmp.Compare(s.Generation, t.Generation), cmp.Compare(s.Count, t.Count)) < 0
}

// A Sighting is the highest folder epoch that a member is known to have had.
type Sighting struct {
	ID          topology.NodeID
	FolderEpoch FolderEpoch
}

// Code implements wire.Value.
func (s *Sighting) Code(c *wire.Codec) {
	wire.Int(c, &s.ID)
	s.FolderEpoch.Code(c)
}

// A FolderState is what a replica's folder says of itself, and of the members' folders.
type FolderState struct {
	// Forgot holds until the replica has caught up with an established generation.
	Forgot      bool
	FolderEpoch FolderEpoch
	Sightings   []Sighting // never changed in place
	// Spared is the last recovery that renewed the member on this folder, with no sign that it had forgotten.
	// That renewal counts against its other folders alone, even if the recovery never ends.
	Spared logpos.Generation
	// Imprint is that of the folder whose FolderEpoch this is.
	Imprint Imprint
	// Shift is the last in which the replica had caught up.
	Shift StartNumber
	// Missed says that the folder has yet to catch up with its FolderEpoch's generation, and Former is the last that it did.
	Missed bool
	Former logpos.Generation
}

// Code implements wire.Value.
func (m *FolderState) Code(c *wire.Codec) {
	c.Bool(&m.Forgot)
	m.FolderEpoch.Code(c)
	wire.Slice(c, &m.Sightings, math.MaxInt8, (*Sighting).Code)
	wire.Int(c, &m.Spared)
	wire.Int(c, &m.Imprint.Founding)
	wire.Int(c, &m.Imprint.Place)
	wire.Int(c, &m.Imprint.Files)
	wire.Int(c, &m.Shift)
	c.Bool(&m.Missed)
	wire.Int(c, &m.Former)
}

// Since returns the generation after which a renewal of the member counts against the folder.
func (m *FolderState) Since() logpos.Generation {
	if m.Missed {
		return m.Former
	}
	return m.FolderEpoch.Generation
}

// Sighted returns the highest epoch that a member is known to have had.
func (m *FolderState) Sighted(id topology.NodeID) FolderEpoch {
	if i := slices.IndexFunc(m.Sightings, func(s Sighting) bool { return s.ID == id }); i >= 0 {
		return m.Sightings[i].FolderEpoch
	}
	return FolderEpoch{}
}

// HighestBut returns the highest epoch that any node but one is known to have had.
func (m *FolderState) HighestBut(id topology.NodeID) (highest FolderEpoch) {
	for _, s := range m.Sightings {
		if s.ID != id {
			highest = highest.Max(s.FolderEpoch)
		}
	}
	return highest
}
