package backup

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/stream"
)

// This file says which replica should follow a shard. Copies are spread over all nodes, as they take time.
// Between copies the shards are gathered on few, as each node that follows any pays for a journal.

// isChosen reports whether a node has its replica in the region that is to do the work.
func (s *standby) isChosen(id topology.NodeID) bool {
	region := slices.Index(new(s.host.Origin()).AllRegions(), s.Region)
	return region >= 0 && slices.Contains(s.host.Holders(s.source.Number, topology.Region(region)), id)
}

// candidates lists the replicas that are not planned to lead, in the chosen region or else in all.
func (s *standby) candidates() (all []topology.NodeID) {
	for region, name := range new(s.host.Origin()).AllRegions() {
		if holders := s.host.Holders(s.source.Number, topology.Region(region)); len(holders) >= topology.CellSize && (s.Region == "" || s.Region == name) {
			all = append(all, holders[1:topology.CellSize]...)
		}
	}
	return all
}

// share returns the shard's number among so many, so that the shards of one node get different ones.
func (s *standby) share(among int) int {
	return int(timing.Spread(int(s.source.Number), time.Duration(among)))
}

// preferred returns the replica that should take the work over from one that is at some stage, or zero.
func (s *standby) preferred(stage stream.CopyStage) topology.NodeID {
	all := s.candidates()
	weight := func(id topology.NodeID) uint64 { return xxhash.Sum64(binary.BigEndian.AppendUint32(nil, uint32(id))) }
	switch {
	case len(all) == 0 || stage == stream.Copying:
		return 0
	case stage == stream.CopyDue:
		return all[s.share(len(all))]
	}
	return slices.MaxFunc(all, func(a, b topology.NodeID) int { return cmp.Compare(weight(a), weight(b)) })
}

// outranks reports whether a replica should take the work from another, which is at some stage.
func (s *standby) outranks(id, other topology.NodeID, stage stream.CopyStage) bool {
	if chosen := s.isChosen(id); chosen != s.isChosen(other) {
		return chosen
	}
	return id == s.preferred(stage)
}

// losesTieTo decides between two followers that both keep up. A copy that is under way is not given up.
func (s *standby) losesTieTo(h stream.Held) bool {
	own := s.follower.copyStage()
	if s.host.Origin().Format < stream.StagesSince {
		own = stream.Copying // as it seems to the other
	}
	switch chosen := s.isChosen(h.Via); {
	case chosen != s.isChosen(s.self.ID):
		return chosen
	case own != h.Copy && (own == stream.Copying || h.Copy == stream.Copying):
		return h.Copy == stream.Copying
	}
	stage := max(own, h.Copy)
	return s.outranks(h.Via, s.self.ID, stage) || !s.outranks(s.self.ID, h.Via, stage) && h.Via < s.self.ID
}

// rank puts the chosen region first, or else one that depends on the shard.
func (s *standby) rank() time.Duration {
	const followers = topology.CellSize - 1
	regions := new(s.host.Origin()).AllRegions()
	first, share := slices.Index(regions, s.Region), s.share(followers)
	if first < 0 {
		share = s.share(followers * len(regions))
		first = share / followers
	}
	member := max(slices.Index(s.host.Holders(s.source.Number, s.self.Region), s.self.ID), 0)
	return time.Duration((int(s.self.Region)-first+len(regions))%len(regions)*topology.CellSize + (member+share%followers)%topology.CellSize)
}
