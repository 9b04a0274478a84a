// Package membership says which of the regions in a cluster's file take part, and how.
//
// A region passes through stages as it joins and leaves, and never goes back. To have reached one is a
// fact, so two memberships merge into what both know, whoever tells them and however late. Package directory
// stores an operator's orders, and each shard's cells then take the further steps: see lane/regions.go.
package membership

import (
	"errors"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// FewestRegions must be left by a removal, so that one of them can still be taken over.
const FewestRegions = 3

// A Stage is one step of a region's joining or leaving. One that is still joining may leave.
type Stage uint8

// The stages. Their values are stored.
const (
	// Listed is only in the cluster's file.
	Listed Stage = iota
	// Copying has a lane, and is sent every write.
	Copying
	// Counted is asked in takeovers and recoveries.
	Counted
	// Member votes: it confirms writes, grants leases and owns lanes.
	Member
	// Draining hands its lanes to others.
	Draining
	// Barred no longer votes, but may have writes that only one other region has.
	Barred
	// Removed takes no part. Its lane stays, with another owner.
	Removed
)

func (s Stage) String() string {
	return [...]string{"not added", "copying", "joining", "member", "draining", "leaving", "removed"}[s]
}

// A Membership has the set of regions that have reached each stage after Listed. Zero knows nothing, not even the founding.
type Membership uint64

// Code implements wire.Value.
func (m *Membership) Code(c *wire.Codec) { wire.Int(c, m) }

// Founding returns the one that a cluster begins with.
func Founding(cluster *topology.Cluster) (m Membership) {
	for region := range topology.Region(len(cluster.Founded())) {
		m = m.With(region, Copying).With(region, Counted).With(region, Member)
	}
	return m
}

// With adds that a region has reached a stage.
func (m Membership) With(region topology.Region, s Stage) Membership { return m | 1<<region<<s.shift() }

func (s Stage) shift() int { return int(s-Copying) * topology.MaxRegions }

// Merge returns all that either knows.
func (m Membership) Merge(other Membership) Membership { return m | other }

// Common returns what both know.
func (m Membership) Common(other Membership) Membership { return m & other }

// Covers reports whether it knows all that another does.
func (m Membership) Covers(other Membership) bool { return m.Merge(other) == m }

// Reached returns the regions that have ever come to a stage.
func (m Membership) Reached(s Stage) topology.RegionSet { return topology.RegionSet(m >> s.shift()) }

// Stage returns the last that a region has come to.
func (m Membership) Stage(region topology.Region) Stage {
	s := Removed
	for s > Listed && !m.Reached(s).Has(region) {
		s--
	}
	return s
}

// Lanes returns the regions that have one.
func (m Membership) Lanes() topology.RegionSet { return m.Reached(Copying) }

// Homes returns those whose lanes may have users.
func (m Membership) Homes() topology.RegionSet { return m.Reached(Member) }

// Present returns those that are sent every write.
func (m Membership) Present() topology.RegionSet { return m.Lanes() &^ m.Reached(Removed) }

// Counting returns those of which a takeover needs all but one, and a recovery all.
func (m Membership) Counting() topology.RegionSet { return m.Reached(Counted) &^ m.Reached(Removed) }

// Holders returns those that may be one of the two to have a confirmed write.
func (m Membership) Holders() topology.RegionSet { return m.Homes() &^ m.Reached(Removed) }

// Voters returns those of which any two confirm a write.
func (m Membership) Voters() topology.RegionSet { return m.Homes() &^ m.Reached(Barred) }

// Staying returns those that will be members once every order has been carried out.
func (m Membership) Staying() topology.RegionSet { return m.Lanes() &^ m.Reached(Draining) }

// Joining returns those that are being added.
func (m Membership) Joining() topology.RegionSet { return m.Staying() &^ m.Homes() }

// Changing returns those that are being added or removed.
func (m Membership) Changing() topology.RegionSet {
	return m.Joining() | m.Reached(Draining)&^m.Reached(Removed)
}

// HomeOf returns the region that owns another's lane while all are well: itself, or else the nearest that is left.
func (m Membership) HomeOf(region topology.Region, cluster *topology.Cluster) topology.Region {
	if m.Stage(region) == Removed {
		for _, other := range cluster.ByDistance(region) {
			if m.Voters().Has(other) {
				return other
			}
		}
	}
	return region
}

// Orders counts those that it knows of, from one for each founding region.
func (m Membership) Orders() int { return m.Lanes().Len() + m.Reached(Draining).Len() }

// ErrUnlisted says that a process's file is too old.
var ErrUnlisted = errors.New("a region has been added that this process's topology.toml lacks: give it the latest file, and start it again")

// Check returns ErrUnlisted unless a cluster's file lists every region that has a lane.
func (m Membership) Check(cluster *topology.Cluster) error {
	if m.Lanes()>>len(cluster.Regions) != 0 {
		return ErrUnlisted
	}
	return nil
}
