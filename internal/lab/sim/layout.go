package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/cell"
)

// The regions that a world may have. The first four are the reference map.
const (
	usWest topology.Region = iota
	usEast
	euWest
	euNorth
	asia
)

var (
	regionNames = []string{"us-west", "us-east", "eu-west", "eu-north", "asia"}
	rttMillis   = [][]time.Duration{
		{0, 60, 130, 180, 100},
		{60, 0, 70, 110, 150},
		{130, 70, 0, 30, 170},
		{180, 110, 30, 0, 160},
		{100, 150, 170, 160, 0},
	}
)

// A layout is the shape of a cluster, and the sizes that its nodes work with.
type layout struct {
	regions, nodesPerRegion, shards int
	// added of those regions, the last, are left out of the founding.
	added int
	// splits is how often the shards will be doubled. Their number grows as that is ordered.
	splits int

	// zones is how many each region's nodes take turns in, if any.
	zones int
	// parts is how many reactors each process has. Zero draws that at each start.
	parts int

	limits       cell.Limits
	segmentBytes int
	keptSegments uint32
	// realFiles puts the real log and store in place of their models.
	realFiles bool
	// diskTime is the longest that a healthy disk takes over a job.
	diskTime time.Duration
	// drift is the most by which a clock runs fast or slow.
	drift float64
	// lostAfter is how long a node is down before it is replaced; zero is the default.
	lostAfter time.Duration
	// bandwidth is that of each link between regions, in bytes a second; zero is unlimited.
	bandwidth int
}

func randomLayout(random *rand.Rand) layout {
	return layout{
		regions:        pick(random, 2, 3, 3, 3, 4, 4, 4, 4, 4, 4, 5, 5),
		nodesPerRegion: pick(random, 3, 3, 3, 3, 3, 4, 5, 6),
		shards:         pick(random, 1, 1, 1, 2),
		limits: cell.Limits{
			DirtyBytes:         pick[int64](random, 2<<10, 16<<10, 1<<20),
			CheckpointInterval: pick(random, 300*millisecond, 2*second, 30*second),
			ChunkBytes:         pick(random, 512, 4<<10, 1<<20),
			BatchBytes:         pick(random, 256, 1<<10, 4<<10, 1<<20),
			Remembered:         pick(random, 2, 64),
			SweepKeys:          4,
		},
		segmentBytes: pick(random, 1<<10, 4<<10, 1<<20),
		keptSegments: pick[uint32](random, 2, 4),
		diskTime:     pick(random, 300*microsecond, 2*millisecond, 20*millisecond),
		drift:        pick(random, 0, 0.01, 0.01),
		lostAfter:    pick(random, 0, second),
		bandwidth:    pick(random, 0, 0, 1<<20, 10<<20),
	}
}

func (l layout) describe() *topology.Cluster {
	cluster := &topology.Cluster{ID: "sim", Regions: regionNames[:l.regions], Added: l.added, Shards: l.shards}
	for region, name := range cluster.Regions {
		var row []time.Duration
		for _, millis := range rttMillis[region][:l.regions] {
			row = append(row, millis*millisecond)
		}
		cluster.RTT = append(cluster.RTT, row)
		for i := range l.nodesPerRegion {
			cluster.Nodes = append(cluster.Nodes, topology.Node{
				ID: topology.NodeID(len(cluster.Nodes) + 1), Name: fmt.Sprintf("%s-%d", name, i+1), Region: topology.Region(region), PeerAddr: "sim",
			})
			if l.zones > 0 {
				cluster.Nodes[len(cluster.Nodes)-1].Zone = fmt.Sprint(i % l.zones)
			}
		}
	}
	return cluster
}

// nodesIn returns a region's nodes.
func (w *world) nodesIn(region topology.Region) []*process {
	first := int(region) * w.nodesPerRegion
	return w.processes[first : first+w.nodesPerRegion : first+w.nodesPerRegion]
}

// nth returns one node of each region.
func (w *world) nth(i int) (nodes []*process) {
	for region := range topology.Region(w.regions) {
		nodes = append(nodes, w.nodesIn(region)[i])
	}
	return nodes
}

func (w *world) nodes() []*process { return w.processes[:len(w.cluster.Nodes):len(w.cluster.Nodes)] }

func (w *world) gateway(region topology.Region) *process {
	return w.processes[len(w.cluster.Nodes)+int(region)]
}

// in returns a region's nodes and its gateway.
func (w *world) in(region topology.Region) []*process {
	return append(w.nodesIn(region), w.gateway(region))
}

// outside returns the processes of all other regions.
func (w *world) outside(region topology.Region) (others []*process) {
	for _, p := range w.processes {
		if p.node.Region != region {
			others = append(others, p)
		}
	}
	return others
}

// others returns all but some of the processes.
func others(processes []*process, but ...*process) []*process {
	return slices.DeleteFunc(slices.Clone(processes), func(p *process) bool { return slices.Contains(but, p) })
}

func (w *world) nearest(to topology.Region) topology.Region { return w.cluster.ByDistance(to)[1] }

func (w *world) anyRegion() topology.Region { return topology.Region(w.random.IntN(w.regions)) }

func (w *world) anyRegionBut(region topology.Region) topology.Region {
	return topology.Region((int(region) + 1 + w.random.IntN(w.regions-1)) % w.regions)
}

// leader returns a node that leads one of a region's cells, or else any node there.
func (w *world) leader(region topology.Region) *process {
	for _, p := range w.nodesIn(region) {
		for _, c := range p.cells() {
			if c.Announcement() != nil {
				return p
			}
		}
	}
	return pick(w.random, w.nodesIn(region)...)
}
