package cell

import (
	"fmt"
	"slices"
	"strings"

	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/operator"
	"github.com/homestead-db/homestead/internal/core/receiver"
	"github.com/homestead-db/homestead/internal/storage/headroom"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// Status describes a replica to operators.
type Status struct {
	Shard   topology.Shard    `json:"shard"`
	Members []topology.NodeID `json:"members"`
	Leader  topology.NodeID   `json:"leader"`
	Leads   bool              `json:"leads"`
	Drained bool              `json:"drained"`
	InDoubt bool              `json:"in_doubt,omitempty"`
	// Nonvoter says that the replica has yet to join its cell, or has left it.
	Nonvoter bool `json:"nonvoter,omitempty"`
	// Waiting says what keeps the replica from being ready, if anything.
	Waiting string `json:"waiting,omitempty"`
	// Displaced says that a leader's region is not drained, and has yet to get its own lane back.
	Displaced bool `json:"displaced,omitempty"`
	// Damage describes what was found in its stored data, until that has been replaced.
	Damage string       `json:"damage,omitempty"`
	Calls  int          `json:"calls"`
	Lanes  []LaneStatus `json:"lanes"`
	// Relayed are the regions that a leader's letters reach only through a third.
	Relayed []string `json:"relayed,omitempty"`
	// Full is a region whose lack of room makes a leader refuse the writes that add data.
	Full string `json:"full,omitempty"`
	// Copy is set while the replica rebuilds, or leads a cell that loads.
	Copy *receiver.Progress `json:"copy,omitempty"`
	// Staged says that the replica holds a part of a copy beside its data.
	Staged bool `json:"staged,omitempty"`
}

// LaneStatus describes a replica's copy of a lane.
type LaneStatus struct {
	Lane    string        `json:"lane"`
	Owner   string        `json:"owner"`
	Epoch   lane.Epoch    `json:"epoch"`
	Applied lane.Position `json:"applied"`
	Last    lane.Position `json:"last"`
	// The rest is known only to the leader. LagMillis bounds the age of its copy.
	Writable  bool  `json:"writable"`
	Fresh     bool  `json:"fresh"`
	LagMillis int64 `json:"lag_ms"`
	// Unused says that its region has never been a member.
	Unused bool `json:"unused,omitempty"`
}

// Status describes the replica.
func (c *Cell) Status() Status {
	s := Status{
		Shard: c.shard, Members: c.group.Members().Voters, Leader: c.group.Leader(),
		Leads: c.leader != nil, Drained: c.lanes.Drained || c.env.RegionDrained(), Calls: c.forwarder.Len(), InDoubt: c.inDoubt(),
	}
	s.Nonvoter = !slices.Contains(s.Members, c.self.ID)
	for id := range c.lanes.Logs {
		log := &c.lanes.Logs[id]
		ls := LaneStatus{
			Lane: c.cluster.Regions[id], Epoch: log.PointAt(log.Applied).Epoch, Applied: log.Applied, Last: log.Last().Position,
		}
		if ls.Epoch != 0 {
			ls.Owner = c.cluster.Regions[ls.Epoch.Owner()]
		}
		if l, now := c.leader, c.env.Now(); l != nil && !l.replicator.Membership().Homes().Has(topology.Region(id)) {
			ls.Unused = true
		} else if l != nil {
			until := l.replicator.FreshUntil(lane.ID(id))
			_, ls.Writable = l.replicator.Owner(lane.ID(id))
			ls.Fresh, ls.LagMillis = now < until, (now - max(until-timing.Staleness, l.since)).Milliseconds()
		}
		s.Lanes = append(s.Lanes, ls)
	}
	for region, name := range c.cluster.Regions {
		if l := c.leader; l != nil && l.contacts.Relays(topology.Region(region), c.env.Now()) {
			s.Relayed = append(s.Relayed, name)
		}
	}
	if c.leader != nil {
		s.Full, _ = c.leader.bar(c.env.Now())
		s.Displaced = !s.Drained && c.leader.replicator.Displaced()
	}
	if err := c.store().Damage(); err != nil {
		s.Damage = err.Error()
	}
	s.Waiting, s.Copy, s.Staged = c.waiting(s.Lanes), c.copyProgress(), c.receiver.Staging()
	return s
}

func (c *Cell) copyProgress() *receiver.Progress {
	if c.leader != nil {
		return c.leader.load.Progress(c.env.Now())
	}
	return c.receiver.Progress(c.env.Now())
}

func (c *Cell) waiting(lanes []LaneStatus) string {
	if c.conflict != nil {
		return operator.Conflict(c.conflict)
	}
	if c.env.Headroom() == headroom.Exhausted {
		return "room on the disk"
	}
	if c.receiver.LacksRoomToSetAside() && (len(c.saving.quarantines) > 0 || c.receiver.SetsAside()) {
		return "room on the disk, to set aside data that the cluster has gone on without"
	}
	if waiting := c.dispute.Waiting(); waiting != "" {
		return waiting
	}
	if waiting := c.receiver.Waiting(c.env.Now()); waiting != "" {
		return waiting
	}
	l := c.leader
	if c.unsound() {
		const soundCopy = "a sound copy in place of its damaged data"
		if l == nil || l.orders.Awaited() == "" {
			return soundCopy
		}
		// No copy may come before what the recovery awaits. Its remedies stay last, where the status looks for them.
		awaited := l.orders.Awaited()
		cause, _, _ := strings.Cut(awaited, " (")
		return cause + ", and then " + soundCopy + awaited[len(cause):]
	}
	if waiting := c.group.Waiting(); waiting != "" {
		return waiting
	}
	if l != nil && l.load.LacksRoom(c.env.Now()) {
		return "room on the region's disks"
	}
	if c.lanes.Loading {
		return "a copy of another region's data"
	}
	if l != nil && l.orders.Awaited() != "" {
		return l.orders.Awaited()
	}
	if c.env.Unfinished() {
		return operator.Unfinished
	}
	if c.inDoubt() {
		return "the entries that the cell may have forgotten"
	}
	if l != nil && l.replicator.Isolated() {
		return "contact with any other region"
	}
	for _, ls := range lanes {
		if l != nil && !ls.Writable && !ls.Unused {
			return fmt.Sprintf("an owner for lane %s", ls.Lane)
		} else if l != nil && !ls.Fresh && !ls.Unused {
			return fmt.Sprintf("recent entries of lane %s", ls.Lane)
		}
	}
	return ""
}

// Counters say what a replica has done since its node started.
type Counters struct {
	Elections uint64 // that it won
	Handovers uint64 // of the lead, on purpose
	Rebuilds  uint64 // from another member's data
	Takeovers lane.Takeovers
	Moves     uint64 // handoffs of partitions that already had a home
	// Calls sent to a home in another region.
	ForwardedWrites, ForwardedReads uint64
}

// Add adds other counts to these.
func (c *Counters) Add(more Counters) {
	c.Elections += more.Elections
	c.Handovers += more.Handovers
	c.Rebuilds += more.Rebuilds
	c.Takeovers.Planned += more.Takeovers.Planned
	c.Takeovers.Forced += more.Takeovers.Forced
	c.Moves += more.Moves
	c.ForwardedWrites += more.ForwardedWrites
	c.ForwardedReads += more.ForwardedReads
}

// Counters returns the replica's counters.
func (c *Cell) Counters() Counters {
	counters, forwarded := c.counters, c.forwarder.Counters()
	counters.Handovers, counters.Rebuilds = c.group.Handovers(), c.receiver.Rebuilds()
	counters.ForwardedWrites, counters.ForwardedReads = forwarded.Writes, forwarded.Reads
	if c.leader != nil {
		counters.Add(Counters{Takeovers: c.leader.replicator.Takeovers()})
	}
	return counters
}

// Snapshot returns the replica's data, and how far it has applied each lane.
// The caller closes it.
func (c *Cell) Snapshot() (*store.Snapshot, []lane.Position) {
	applied := c.lanes.Applied()
	return c.store().Snapshot(), applied[:len(c.lanes.Logs)]
}
