package founding

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
)

// The tests here are about processes whose files differ, and orders that outlast nodes. Package sim tests the rest.

const gateway = 100

// A room has the members that run, and carries their messages in a tick.
type room struct {
	now      time.Duration
	members  map[topology.NodeID]*Member
	due      []func()
	deaf     bool            // the founder, to the gateway
	outdated topology.NodeID // runs the previous release
}

type seat struct {
	*room
	id topology.NodeID
}

func (s seat) Now() time.Duration             { return s.now }
func (s seat) Random() uint64                 { return uint64(s.now) }
func (s seat) IsNode(id topology.NodeID) bool { return id < gateway }
func (s seat) Reads(id topology.NodeID) wire.Version {
	if id == s.outdated {
		return wire.Floor
	}
	return wire.Newest
}
func (s seat) Founded()                     {}
func (s seat) Background(work, done func()) { s.due = append(s.due, work, done) }

func (s seat) Submit(c *call.Call) {
	c.Result = call.Begun.Result()
	s.due = append(s.due, func() { c.Done(c) })
}

func (s seat) Send(to topology.NodeID, message wire.Value) {
	s.due = append(s.due, func() {
		if m := s.members[to]; m != nil && (!s.deaf || s.id != gateway || to != 1) {
			m.Receive(s.id, message)
		}
	})
}

// file lists three founders, and some nodes that were added.
func file(added int) *topology.Cluster {
	var nodes []topology.Node
	for id := range topology.NodeID(3 + added) {
		nodes = append(nodes, topology.Node{ID: id + 1, Name: fmt.Sprint("n", id+1), PeerAddr: "somewhere"})
	}
	return &topology.Cluster{Regions: []string{"r"}, Shards: 1, Nodes: nodes[:3], Newcomers: nodes[3:]}
}

// newRoom starts the founders on empty folders, each with its file.
func newRoom(files ...*topology.Cluster) *room {
	r := &room{members: map[topology.NodeID]*Member{}}
	for i, f := range files {
		r.members[f.Nodes[i].ID] = New(f, f.Nodes[i], Storage{Save: func(Record) {}}, seat{r, f.Nodes[i].ID}, slog.New(slog.DiscardHandler))
	}
	return r
}

func (r *room) tick() {
	due := r.due
	r.now, r.due = r.now+10*time.Millisecond, nil
	for _, f := range due {
		f()
	}
	for _, id := range slices.Sorted(maps.Keys(r.members)) {
		r.members[id].Tick()
	}
}

func (r *room) runUntil(end time.Duration) {
	for r.now < end {
		r.tick()
	}
}

func (r *room) restartEmpty() {
	r.due = nil
	for id, m := range r.members {
		r.members[id] = New(m.cluster, m.self, Storage{Save: m.Save}, m.env, m.logger)
	}
}

// found gives the order to the second node, and lets something else happen at each tick until it ends.
func (r *room) found(meanwhile func()) (fresh bool, err error) {
	ended := false
	r.members[2].Order(func(f bool, e error) { ended, fresh, err = true, f, e })
	for !ended {
		meanwhile()
		r.tick()
	}
	return fresh, err
}

// The order comes as the nodes start, and the one with data takes a moment to reach one of them.
func TestANodeThatNoFileListsIsAWitness(t *testing.T) {
	const existing = 77
	for from, founds := range map[topology.NodeID]bool{4: false, gateway: true} {
		r := newRoom(file(0), file(0), file(0))
		fresh, err := r.found(func() {
			if r.now >= patience/2 {
				r.members[3].Receive(from, &Query{ID: existing})
			}
		})
		if id := r.members[1].ID(); err != nil || fresh != founds || (id != existing) != founds {
			t.Errorf("beside process %d, the order led to founding %v (fresh: %t, error: %v)", from, id, fresh, err)
		}
	}
}

func TestNoFoundingWhileOnlyAnotherFileListsANode(t *testing.T) {
	for _, r := range []*room{newRoom(file(0), file(1), file(0)), newRoom(file(0), file(0), file(1))} {
		if _, err := r.found(func() {}); err == nil || !strings.Contains(err.Error(), "latest topology.toml") || r.members[1].ID() != 0 {
			t.Errorf("the order led to founding %v, and ended with %v", r.members[1].ID(), err)
		}
	}
}

func TestFoundingWaitsForNoNodeThatIsGone(t *testing.T) {
	f := file(1)
	f.Newcomers[0].PeerAddr = ""
	if fresh, err := newRoom(f, f, f).found(func() {}); !fresh || err != nil {
		t.Errorf("without a node that was added, the order ended with %v", err)
	}
	f.Nodes[2].PeerAddr = ""
	r := newRoom(f, f)
	if _, err := r.found(func() {}); err == nil || !strings.Contains(err.Error(), "`homestead init`") || r.now > 0 {
		t.Errorf("without a founder, the order ended after %v with %v", r.now, err)
	}
}

func TestNoFoundingBesideDataThatHasLostItsRecord(t *testing.T) {
	for holder := topology.NodeID(1); holder <= 3; holder++ {
		r := newRoom(file(0), file(0), file(0))
		r.members[holder].HasData = true
		if _, err := r.found(func() {}); err == nil || !strings.Contains(err.Error(), fmt.Sprintf("n%d, whose folder has data", holder)) || r.members[1].ID() != 0 {
			t.Errorf("beside the data of node %d, the order led to founding %v, and ended with %v", holder, r.members[1].ID(), err)
		}
		r.members[holder].HasData = false
		if fresh, err := r.found(func() {}); !fresh || err != nil {
			t.Errorf("once node %d was emptied, the order ended with %v", holder, err)
		}
	}
}

func TestNoFoundingBesideAMisplacedFolder(t *testing.T) {
	for holder := topology.NodeID(1); holder <= 3; holder++ {
		r := newRoom(file(0), file(0), file(0))
		r.members[holder].Misplaced = "on a volume"
		if _, err := r.found(func() {}); err == nil || !strings.Contains(err.Error(), fmt.Sprintf("`dir` of n%d", holder)) || r.members[1].ID() != 0 {
			t.Errorf("beside the data of node %d, the order led to founding %v, and ended with %v", holder, r.members[1].ID(), err)
		}
	}
}

// giveToGateway adds a gateway, and gives it an order. The error is set when that ends.
func (r *room) giveToGateway(order func(*Member, func(bool, error))) (m *Member, err *error) {
	m, err = New(file(0), topology.Node{ID: gateway}, Storage{}, seat{r, gateway}, slog.New(slog.DiscardHandler)), new(error)
	r.members[gateway] = m
	order(m, func(_ bool, e error) { *err = e })
	return m, err
}

// The gateway is cut off at each moment in turn, for as long as the nodes need to restart on empty folders.
func TestAnOrderOutlivesNoFounding(t *testing.T) {
	for _, another := range []bool{false, true} {
		for cutAt, founded := patience, false; !founded; cutAt += 10 * time.Millisecond {
			r := newRoom(file(0), file(0), file(0))
			m, err := r.giveToGateway((*Member).Order)
			if another { // which founds the cluster, while the founder does not hear the gateway
				r.members[2].Order(func(bool, error) {})
				r.deaf = true
			}
			r.runUntil(cutAt)
			if founded = m.ID() != 0; another && !founded {
				continue
			}
			delete(r.members, gateway)
			r.runUntil(cutAt + 2*patience)
			if r.members[1].ID() == 0 {
				continue
			}
			r.restartEmpty()
			r.members[gateway], r.deaf = m, false
			r.runUntil(cutAt + 3*orderTime)
			if id := r.members[1].ID(); id != 0 || *err == nil || !strings.Contains((*err).Error(), "n1 now has an empty folder") {
				t.Fatalf("after a cut at %v (another order: %t), the order led to founding %v, and ended with %v", cutAt, another, id, *err)
			}
			if fresh, err := r.found(func() {}); !fresh || err != nil {
				t.Fatalf("a new order ended with %v", err)
			}
		}
	}
}

func TestAResumedOrderOnlyFinishesAFounding(t *testing.T) {
	r := newRoom(file(0), file(0), file(0))
	_, err := r.giveToGateway((*Member).Resume)
	if r.runUntil(orderTime); *err == nil || r.members[1].ID() != 0 {
		t.Fatalf("it led to founding %v, and ended with %v", r.members[1].ID(), *err)
	}
	r.members[1].keep(Record{ID: 77, Unfinished: true})
	_, err = r.giveToGateway((*Member).Resume)
	if r.runUntil(3 * orderTime); *err != nil || r.members[1].Saved != (Record{ID: 77}) {
		t.Fatalf("it left %+v, and ended with %v", r.members[1].Saved, *err)
	}
}

// Added nodes' ids come from their names, so a later one may have a lower id.
func TestNoFoundingWhileAnotherFileListsALowerID(t *testing.T) {
	old, latest := file(2), file(2)
	old.Newcomers = old.Newcomers[1:]
	old.Newcomers[0].PeerAddr = ""
	r := newRoom(old, latest, latest)
	if _, err := r.found(func() {}); err == nil || !strings.Contains(err.Error(), "latest topology.toml") || r.members[1].ID() != 0 {
		t.Errorf("the order led to founding %v, and ended with %v", r.members[1].ID(), err)
	}
}

func TestNoFoundingBesideAnEmptyNodeThatTheFounderDoesNotList(t *testing.T) {
	r, latest := newRoom(file(0), file(0), file(0)), file(30)
	added := latest.Newcomers[10]
	r.members[added.ID] = New(latest, added, Storage{Save: func(Record) {}}, seat{r, added.ID}, slog.New(slog.DiscardHandler))
	if _, err := r.found(func() {}); err == nil || !strings.Contains(err.Error(), "latest topology.toml") || r.members[1].ID() != 0 {
		t.Errorf("the order led to founding %v, and ended with %v", r.members[1].ID(), err)
	}
}

func TestNoFoundingWhileOnlyAnotherFileHasANodeBack(t *testing.T) {
	old := file(1)
	old.Newcomers[0].PeerAddr = ""
	r := newRoom(old, file(1), old)
	if _, err := r.found(func() {}); err == nil || !strings.Contains(err.Error(), "latest topology.toml") || r.members[1].ID() != 0 {
		t.Errorf("the order led to founding %v, and ended with %v", r.members[1].ID(), err)
	}
}

func TestAClusterBeginsInTheNewestFormatThatAllItsNodesRead(t *testing.T) {
	for outdated, want := range map[topology.NodeID]wire.Version{0: wire.Newest, 3: wire.Floor} {
		r := newRoom(file(0), file(0), file(0))
		r.outdated = outdated
		if _, err := r.found(func() {}); err != nil || r.members[2].ID().Format() != want {
			t.Errorf("with node %d outdated, it began in format %d (%v)", outdated, r.members[2].ID().Format(), err)
		}
	}
	for _, released := range []ID{Inherited, 1<<63 | 13, 1<<64 - 1} {
		if released.Format() != 5 {
			t.Errorf("%v is taken to have begun in format %d", released, released.Format())
		}
	}
}
