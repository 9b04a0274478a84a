// Package status is what nodes tell operators about themselves, and the picture
// of the whole cluster that their answers add up to.
package status

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/homestead-db/homestead/internal/base/membership"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/clock"
	"github.com/homestead-db/homestead/internal/core/outbox"
	"github.com/homestead-db/homestead/internal/core/receiver"
	"github.com/homestead-db/homestead/internal/transport"
)

// A Member is a node, as HS.ADMIN NODES lists it.
type Member struct {
	Name   string `json:"name"`
	Region string `json:"region"`
	Addr   string `json:"addr"`
	Zone   string `json:"zone,omitempty"`
	// Announced is the address that it last gave for itself, if the process's file has another.
	Announced string `json:"announced,omitempty"`
}

// Roster is the reply to HS.ADMIN NODES.
type Roster struct {
	Cluster string   `json:"cluster"`
	Regions []string `json:"regions"`
	Shards  int      `json:"shards"`
	Nodes   []Member `json:"nodes"`
	// Founding is the process's, if it knows any.
	Founding string `json:"founding,omitempty"`
	// Whole says that the process knows of no region that its own file lacks. v0.7.0 never says so.
	Whole bool `json:"whole,omitempty"`
	// Stages has those of the regions that are not members. Regions leaves out any that take no part.
	Stages map[string]string `json:"stages,omitempty"`
	// FoundingZones are those that each region began with.
	FoundingZones map[string][]string `json:"founding_zones,omitempty"`
	// DevDir is the folder of a cluster that "homestead dev" runs.
	DevDir string `json:"dev_dir,omitempty"`
}

// Addrs returns the nodes' client addresses.
func (r Roster) Addrs() (addrs []string) {
	for _, member := range r.Nodes {
		addrs = append(addrs, member.Addr)
	}
	return addrs
}

// Node is the reply to HS.ADMIN STATUS.
type Node struct {
	Node    string `json:"node"`
	Region  string `json:"region"`
	Version string `json:"version"`
	// Format is the version that it writes in, and Reads the newest that it knows.
	Format wire.Version `json:"format,omitempty"`
	Reads  wire.Version `json:"reads_format,omitempty"`
	// Founding is the ID of the one that its data is of, if it knows any.
	Founding string `json:"founding,omitempty"`
	// Ready is true if the process is waiting for nothing.
	Ready   bool          `json:"ready"`
	Waiting []Wait        `json:"waiting"`
	Cells   []cell.Status `json:"cells"`
	Clock   clock.Status  `json:"clock"`
	// Cores are those that it may use.
	Cores int `json:"cores,omitempty"`
	// Disk says how short of room the node is, if at all.
	Disk string `json:"disk,omitempty"`
	// Slow is its Slowness, and LimitsMet are those at which its clients have lately been refused.
	Slow      string   `json:"slow,omitempty"`
	LimitsMet []string `json:"limits_met,omitempty"`
	// GivenUp are the folders with data that it has set aside.
	GivenUp []string `json:"given_up,omitempty"`
	// SparedList is the file that lists the objects in the bucket which only other folders may need.
	SparedList string `json:"spared_list,omitempty"`
	// Buckets has the warnings about its own.
	Buckets Buckets `json:"buckets,omitzero"`
	// Unnoted says that it cannot note on its machine which folder it serves from.
	Unnoted bool `json:"unnoted,omitempty"`
	// Refusal says why a peer that it has just reached would not talk to it, or it to that peer.
	Refusal string `json:"refusal,omitempty"`
	// Backup is set if the node is to take backups, or knows of one that follows the cluster.
	Backup *Backup `json:"backup,omitempty"`
	// Events describes the sends and changes that it relays.
	Events outbox.Status `json:"events,omitzero"`
	// Certificate says that one of its certificates has expired, or soon will.
	Certificate string `json:"certificate,omitempty"`
	// Reload says why it keeps its former users and certificates, though their files have changed.
	Reload string `json:"reload,omitempty"`
	// Gateways are those that it knows to be in trouble.
	Gateways []transport.GatewayReport `json:"gateways,omitempty"`
}

// An Answer is a node's status, or else why there is none.
type Answer struct {
	Status Node
	Err    error
}

// Cluster describes a whole cluster.
type Cluster struct {
	Cluster string `json:"cluster"`
	Shards  int    `json:"shards"`
	// Healthy is true if every node is ready, and every cell has a leader, three live replicas in as many zones as its region has, and room.
	// No region may be joining or leaving, no process may have refused its files, and no gateway may be refused.
	Healthy bool          `json:"healthy"`
	Regions []Region      `json:"regions"`
	Lanes   []Lane        `json:"lanes"`
	Backup  *BackupHealth `json:"backup,omitempty"`
	Events  outbox.Status `json:"events,omitzero"`
	// Gateways are those that are in trouble.
	Gateways []transport.GatewayReport `json:"gateways,omitempty"`
	// Changing has the stage of each region that is being added or removed.
	Changing map[string]string `json:"changing,omitempty"`
	// Full are the regions whose lack of room has writes refused.
	Full []string `json:"full,omitempty"`
	// Foundings lists the nodes of each, if their data is of more than one.
	Foundings map[string][]string `json:"foundings,omitempty"`
	// FinishUpgradeAt is a node's address, if all have been upgraded and the order to finish is due.
	FinishUpgradeAt string `json:"finish_upgrade_at,omitempty"`
	DevDir          string `json:"dev_dir,omitempty"`
}

// Region describes a region's nodes and cells.
type Region struct {
	Name         string  `json:"name"`
	Stage        string  `json:"stage,omitempty"` // while it is being added or removed
	Service      Service `json:"service"`
	ReadyNodes   int     `json:"ready_nodes"`
	LedCells     int     `json:"led_cells"`
	DrainedCells int     `json:"drained_cells"`
	// RecoveringCells are led, but have yet to learn what they may have forgotten.
	RecoveringCells int `json:"recovering_cells,omitempty"`
	// ShortCells are the shards whose cells have fewer than three live replicas.
	ShortCells []topology.Shard `json:"short_cells,omitempty"`
	// CrowdedCells are those that are in fewer zones than the region allows. FewZones says that it allows under three.
	CrowdedCells []topology.Shard `json:"crowded_cells,omitempty"`
	FewZones     bool             `json:"few_zones,omitempty"`
	// LagMillis bounds the age of the oldest copy that one of its leaders holds.
	LagMillis int64 `json:"lag_ms"`
	// Relayed are the regions that it reaches only through a third.
	Relayed []string     `json:"relayed,omitempty"`
	Nodes   []NodeHealth `json:"nodes"`
	// Copying is set while any of its cells or replicas need a copy of the data.
	Copying *Copying `json:"copying,omitempty"`
}

// NodeHealth describes one node of a Region.
type NodeHealth struct {
	Member
	Version  string `json:"version,omitempty"`
	Ready    bool   `json:"ready"`
	Replicas int    `json:"replicas"`
	Leads    int    `json:"leads"`
	Waiting  []Wait `json:"waiting,omitempty"`
	// Clock says what is wrong with the node's clock, if anything.
	Clock       string   `json:"clock,omitempty"`
	Disk        string   `json:"disk,omitempty"`
	Slow        string   `json:"slow,omitempty"`
	LimitsMet   []string `json:"limits_met,omitempty"`
	GivenUp     []string `json:"given_up,omitempty"`
	SparedList  string   `json:"spared_list,omitempty"`
	Buckets     Buckets  `json:"buckets,omitzero"`
	Unnoted     bool     `json:"unnoted,omitempty"`
	Cores       int      `json:"cores,omitempty"`
	Refusal     string   `json:"refusal,omitempty"`
	Certificate string   `json:"certificate,omitempty"`
	Reload      string   `json:"reload,omitempty"`
	// Unreachable says why the node gave no answer.
	Unreachable string `json:"unreachable,omitempty"`
}

// Lane describes one region's lanes, of which each shard has one.
type Lane struct {
	Name string `json:"name"`
	// Owners counts them by the region that takes their writes.
	Owners  map[string]int `json:"owners"`
	Unowned int            `json:"unowned"`
}

// Summarize puts together the answers of a roster's nodes, given in its order.
func Summarize(roster Roster, answers []Answer) Cluster {
	answers = withoutImpostors(roster, answers)
	c := Cluster{Cluster: roster.Cluster, Shards: roster.Shards, Full: fullRegions(answers), Foundings: foundings(answers)}
	c.Healthy, c.Backup = len(c.Full) == 0 && len(c.Foundings) == 0, summarizeBackup(roster, answers)
	c.Events, c.DevDir = summarizeEvents(answers), roster.DevDir
	for _, name := range roster.Regions {
		region := summarizeRegion(name, roster, answers)
		c.Regions = append(c.Regions, region)
		c.Lanes = append(c.Lanes, summarizeLane(name, roster, answers))
		c.Healthy = c.Healthy && region.ReadyNodes == len(region.Nodes) && region.LedCells == roster.Shards && len(region.ShortCells)+len(region.CrowdedCells) == 0
		c.Healthy = c.Healthy && !slices.ContainsFunc(region.Nodes, func(n NodeHealth) bool { return n.Reload != "" })
	}
	c.JudgeService(nil)
	notDue := func(a Answer) bool { return a.Status.Founding == "" || a.Status.Reads <= a.Status.Format }
	if len(answers) > 0 && !slices.ContainsFunc(answers, notDue) {
		c.FinishUpgradeAt = roster.Nodes[0].Addr
	}
	c.summarizeGateways(answers)
	c.summarizeChanges(roster)
	return c
}

func (c *Cluster) summarizeChanges(roster Roster) {
	c.Changing = maps.Clone(roster.Stages)
	maps.DeleteFunc(c.Changing, func(_, stage string) bool {
		return stage == membership.Listed.String() || stage == membership.Removed.String()
	})
	c.Healthy = c.Healthy && len(c.Changing) == 0
}

// withoutImpostors takes no process for the node whose address it has inherited.
func withoutImpostors(roster Roster, answers []Answer) []Answer {
	answers = slices.Clone(answers)
	for i, member := range roster.Nodes {
		if name := answers[i].Status.Node; name != "" && name != member.Name {
			answers[i] = Answer{Err: fmt.Errorf("%q answers at its address, %s", name, member.Addr)}
		}
	}
	return answers
}

func fullRegions(answers []Answer) (names []string) {
	for _, a := range answers {
		for _, c := range a.Status.Cells {
			if c.Full != "" && !slices.Contains(names, c.Full) {
				names = append(names, c.Full)
			}
		}
	}
	slices.Sort(names)
	return names
}

func summarizeRegion(name string, roster Roster, answers []Answer) Region {
	r := Region{Name: name, Stage: roster.Stages[name]}
	led, drained := map[int]bool{}, map[int]bool{}
	holders := map[topology.Shard][]Member{}
	var copies []receiver.Progress
	for i, member := range roster.Nodes {
		if member.Region != name {
			continue
		}
		s := answers[i].Status
		node := NodeHealth{Member: member, Version: s.Version, Ready: s.Ready, Cores: s.Cores, Replicas: len(s.Cells), Waiting: s.Waiting}
		node.SparedList, node.Buckets, node.Unnoted = s.SparedList, s.Buckets, s.Unnoted
		node.GivenUp, node.Disk, node.Refusal, node.Certificate, node.Reload = s.GivenUp, s.Disk, s.Refusal, s.Certificate, s.Reload
		node.Slow, node.LimitsMet = s.Slow, s.LimitsMet
		if !s.Clock.Unknown || s.Refusal == "" { // or else that is why it hears no other clock
			node.Clock = s.Clock.Trouble()
		}
		if err := answers[i].Err; err != nil {
			node.Unreachable = err.Error()
		} else if s.Ready {
			r.ReadyNodes++
		}
		for _, c := range s.Cells {
			if !c.Nonvoter {
				holders[c.Shard] = append(holders[c.Shard], member)
			}
			if c.Copy != nil {
				copies = append(copies, *c.Copy)
			}
			if c.Leads && c.InDoubt {
				r.RecoveringCells++
			}
			if c.Drained {
				drained[int(c.Shard)] = true
			}
			if c.Leads {
				node.Leads, led[int(c.Shard)] = node.Leads+1, true
				oldest := slices.MaxFunc(c.Lanes, func(a, b cell.LaneStatus) int { return cmp.Compare(a.LagMillis, b.LagMillis) })
				r.LagMillis, r.Relayed = max(r.LagMillis, oldest.LagMillis), append(r.Relayed, c.Relayed...)
			}
		}
		r.Nodes = append(r.Nodes, node)
	}
	for shard := range topology.Shard(roster.Shards) {
		if len(holders[shard]) < topology.CellSize {
			r.ShortCells = append(r.ShortCells, shard)
		}
	}
	r.checkZones(roster, holders)
	r.Copying = summarizeCopies(copies)
	slices.Sort(r.Relayed)
	r.LedCells, r.DrainedCells, r.Relayed = len(led), len(drained), slices.Compact(r.Relayed)
	return r
}

// summarizeLane believes the highest epoch, as nodes answer at different moments.
func summarizeLane(name string, roster Roster, answers []Answer) Lane {
	claims := map[int]cell.LaneStatus{}
	for _, a := range answers {
		for _, c := range a.Status.Cells {
			for _, l := range c.Lanes {
				if l.Lane == name && l.Writable && l.Epoch > claims[int(c.Shard)].Epoch {
					claims[int(c.Shard)] = l
				}
			}
		}
	}
	lane := Lane{Name: name, Owners: map[string]int{}, Unowned: roster.Shards - len(claims)}
	for _, claim := range claims {
		lane.Owners[claim.Owner]++
	}
	return lane
}
