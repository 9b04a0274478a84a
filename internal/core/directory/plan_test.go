package directory

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/group"
)

// region is a record whose cells do at once whatever it plans.
type region struct {
	*Record
	t     testing.TB
	zones int
	seen  conditions
}

func newRegion(t testing.TB, nodes, shards, zones int) *region {
	r := &region{t: t, zones: zones, seen: conditions{
		leads: make([]Lead, shards), down: map[topology.NodeID]bool{}, lost: map[topology.NodeID]bool{},
		avoided: map[topology.NodeID]bool{}, beganAt: make([]time.Duration, shards),
	}}
	cluster := &topology.Cluster{Regions: []string{"west"}, Shards: shards}
	for id := range topology.NodeID(nodes) {
		cluster.Nodes = append(cluster.Nodes, r.describe(id+1))
	}
	r.Record = foundingRecord(cluster, 0)
	r.settle()
	return r
}

func (r *region) describe(id topology.NodeID) topology.Node {
	n := topology.Node{ID: id, Name: fmt.Sprint("n", id)}
	if r.zones > 0 {
		n.Zone = fmt.Sprint(int(id) % r.zones)
	}
	return n
}

func (r *region) grow(count int) (names []string) {
	for range count {
		n := r.describe(r.Nodes[len(r.Nodes)-1].ID + 1)
		r.must(r.register(n, wire.Newest))
		names = append(names, n.Name)
	}
	return names
}

func (r *region) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

// settle plans until nothing changes, checks the limits on each plan, and counts
// the moves.
func (r *region) settle() (moves int) {
	r.t.Helper()
	for range 10_000 {
		for shard, p := range r.Cells {
			l := &r.seen.leads[shard]
			if l.Leader, l.Members = p.Wanted[0], p.Settled; p.Moving() {
				l.Members = group.Members{Version: p.Settled.Version + 3, Voters: p.Wanted}
			}
		}
		before := pack(wire.Newest, r.Record)
		r.replan(r.seen)
		if slices.Equal(before, pack(wire.Newest, r.Record)) {
			return moves
		}
		busy := make(map[string]bool)
		for shard, p := range r.Cells {
			if holders := p.Holders(); p.Moving() {
				moves++
				to := p.Wanted[slices.IndexFunc(p.Wanted, func(id topology.NodeID) bool { return !p.Settled.Has(id) })]
				sender, receiver := fmt.Sprint("from ", r.seen.leads[shard].Leader), fmt.Sprint("to ", to)
				if len(holders) != topology.CellSize+1 || busy[sender] || busy[receiver] || r.seen.down[to] {
					r.t.Fatalf("shard %d has the move %+v, besides %v", shard, p, busy)
				}
				busy[sender], busy[receiver] = true, true
			}
		}
	}
	r.t.Fatal("the plans never end")
	return moves
}

func (r *region) expectEven() {
	r.t.Helper()
	replicas, leads := map[topology.NodeID]int{}, map[topology.NodeID]int{}
	for _, n := range r.Nodes {
		if n.Active && !r.seen.lost[n.ID] {
			replicas[n.ID], leads[n.ID] = 0, 0
		}
	}
	for shard, p := range r.Cells {
		leads[p.Wanted[0]]++
		zones := make(map[string]bool)
		for _, id := range p.Wanted {
			if _, ok := replicas[id]; !ok {
				r.t.Fatalf("shard %d is still on node %d", shard, id)
			}
			replicas[id]++
			zones[r.node(id).Zone] = true
		}
		if len(zones) < min(r.zones, topology.CellSize) {
			r.t.Errorf("shard %d is only in the zones %v", shard, zones)
		}
	}
	for what, counts := range map[string]map[topology.NodeID]int{"replicas": replicas, "leads": leads} {
		if all := slices.Collect(maps.Values(counts)); slices.Max(all)-slices.Min(all) > 1 {
			r.t.Errorf("nodes have from %d to %d %s", slices.Min(all), slices.Max(all), what)
		}
	}
}

// mostPeers returns the most nodes that any one shares cells with.
func (r *region) mostPeers() (most int) {
	for _, s := range newDraft(r.Record, r.seen).open {
		maps.DeleteFunc(s.mates, func(mate *seat, cells int) bool { return mate == s || cells == 0 })
		most = max(most, len(s.mates))
	}
	return most
}

func TestDoublingAndDraining(t *testing.T) {
	for _, size := range []struct{ nodes, shards, zones int }{{3, 6, 0}, {3, 12, 3}, {12, 24, 0}, {12, 48, 3}, {8, 64, 4}, {126, 1024, 3}} {
		t.Run(fmt.Sprintf("%+v", size), func(t *testing.T) {
			r := newRegion(t, size.nodes, size.shards, size.zones)
			r.expectEven()
			added := r.grow(size.nodes)
			if moves := r.settle(); moves != 0 {
				t.Errorf("nodes on standby caused %d moves", moves)
			}
			r.must(r.Reassign(added, nil))
			half, moves := topology.CellSize*size.shards/2, r.settle()
			r.expectEven()
			t.Logf("doubling took %d moves, for %d replicas, and left a node %d peers at most", moves, 2*half, r.mostPeers())
			r.must(r.Reassign(nil, added))
			if most := max(moves, r.settle()); most > half+half/10 {
				t.Errorf("it took %d moves, where %d would do", most, half)
			}
			r.expectEven()
		})
	}
}

func TestAReplacementTakesJustTheOldNodesReplicas(t *testing.T) {
	r := newRegion(t, 12, 48, 0)
	r.must(r.Reassign(r.grow(1), []string{"n5"}))
	if moves := r.settle(); moves != 12 {
		t.Errorf("%d replicas moved, not 12", moves)
	}
	r.expectEven()
}

func TestANodeIsOnlyReplacedOnceItIsLost(t *testing.T) {
	r := newRegion(t, 6, 10, 0)
	r.seen.down[2] = true
	if moves := r.settle(); moves != 0 {
		t.Errorf("a node that may come back caused %d moves", moves)
	}
	r.seen.lost[2] = true
	r.settle()
	r.expectEven()
	r.must(r.Reassign(nil, []string{"n2"}))
	if r.settle(); r.node(2) != nil {
		t.Error("a node that is drained and lost is still listed")
	}
}

func TestALostNodeStaysIfThereIsNowhereToGo(t *testing.T) {
	r := newRegion(t, 3, 6, 0)
	r.grow(1)
	r.seen.down[2], r.seen.lost[2] = true, true
	if moves := r.settle(); moves != 0 {
		t.Errorf("%d replicas moved", moves)
	}
}

func TestAMoveToALostNodeIsRedirected(t *testing.T) {
	r := newRegion(t, 3, 1, 0)
	r.must(r.Reassign(r.grow(2), []string{"n3"}))
	r.replan(r.seen)
	r.seen.down[4], r.seen.lost[4] = true, true
	if r.replan(r.seen); !slices.Equal(r.Cells[0].Wanted, []topology.NodeID{1, 2, 5}) {
		t.Errorf("the cell is wanted on %v", r.Cells[0].Wanted)
	}
}

func TestOrdersThatCannotBeMet(t *testing.T) {
	r := newRegion(t, 4, 4, 0)
	for _, drain := range [][]string{{"n1", "n2"}, {"n9"}} {
		if err := r.clone().Reassign(nil, drain); err == nil {
			t.Errorf("draining %v was accepted", drain)
		}
	}
	if err := r.clone().Reassign([]string{"n1"}, []string{"n1"}); err == nil {
		t.Error("a node replaced itself")
	}
}

func TestDamagedRecordsAreRefused(t *testing.T) {
	packed := pack(wire.Newest, newRegion(t, 4, 4, 2).Record)
	for i := range packed {
		damaged := slices.Clone(packed)
		damaged[i] ^= 1
		if _, err := unpack(new(wire.Format), damaged); err == nil {
			t.Errorf("a flipped bit in byte %d went unnoticed", i)
		}
	}
}

func BenchmarkReplan(b *testing.B) {
	for _, added := range []int{0, 125} {
		b.Run(fmt.Sprint(added, " of 250 nodes new"), func(b *testing.B) {
			r := newRegion(b, 250-added, 1024, 0)
			r.must(r.Reassign(r.grow(added), nil))
			for b.Loop() {
				r.clone().replan(r.seen)
			}
			b.ReportMetric(float64(len(pack(wire.Newest, r.Record))), "record-bytes")
		})
	}
}

func TestHalfOfALeadersCellsReverseTheirSuccession(t *testing.T) {
	d, reversed := &Directory{records: []*Record{newRegion(t, 3, 12, 0).Record}}, map[topology.NodeID]int{}
	for shard := range topology.Shard(12) {
		if plan := d.Plan(shard); plan.Reversed {
			reversed[plan.Wanted[0]]++
		}
	}
	if !maps.Equal(reversed, map[topology.NodeID]int{1: 2, 2: 2, 3: 2}) {
		t.Errorf("of each node's four cells, so many are reversed: %v", reversed)
	}
}
