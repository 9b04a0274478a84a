package directory

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/split"
	"github.com/homestead-db/homestead/internal/core/watches"
)

const tick = 10 * time.Millisecond

var messages = wire.NewUnion(&Ping{}, &Fetch{}, &Record{}, &News{}).Since(clusterPortsSince, &Barrier{}).
	Since(watchesSince, &watches.Question{}, &watches.Answer{})

// A crowd is two regions of directories without a store, where a message takes a tick.
type crowd struct {
	t       testing.TB
	cluster *topology.Cluster
	now     time.Duration
	random  *rand.Rand
	members []*member // by ID, from 1
	mail    []func()
}

type member struct {
	*crowd
	*Directory
	dead  bool
	peers map[topology.NodeID]bool
	sent  int
}

func newCrowd(t testing.TB, nodesPerRegion int) *crowd {
	c := &crowd{
		t: t, now: time.Hour, random: rand.New(rand.NewPCG(1, 2)),
		cluster: &topology.Cluster{Regions: []string{"west", "east"}, Shards: 4 * nodesPerRegion},
	}
	for i := range 2 * nodesPerRegion {
		c.cluster.Nodes = append(c.cluster.Nodes, topology.Node{ID: topology.NodeID(i + 1), Name: fmt.Sprint(i + 1), Region: topology.Region(i / nodesPerRegion)})
	}
	for _, n := range c.cluster.Nodes {
		c.start(n, false)
	}
	return c
}

func (c *crowd) start(self topology.Node, gateway bool) *member {
	m := &member{crowd: c, peers: make(map[topology.NodeID]bool)}
	m.Directory = New(Config{Cluster: c.cluster, Self: self, Gateway: gateway, Format: new(wire.Format), Env: m, Logger: slog.New(slog.DiscardHandler)})
	c.members = append(c.members, m)
	return m
}

func (m *member) Now() time.Duration           { return m.now }
func (m *member) Random() uint64               { return m.random.Uint64() }
func (m *member) Submit(*call.Call)            {}
func (m *member) Background(work, done func()) { work(); done() }
func (m *member) Replanned()                   {}

func (m *member) Send(to topology.NodeID, message wire.Value) {
	version := m.Format.Version()
	out := version.Encoder(nil)
	messages.Code(&out, &message)
	receiver := m.members[to-1]
	m.sent, m.peers[to], receiver.peers[m.Self.ID] = m.sent+len(out.Buffer()), true, true
	m.mail = append(m.mail, func() {
		in := version.Decoder(out.Buffer())
		if messages.Code(&in, &message); in.Err() != nil {
			m.t.Fatalf("%T: %v", message, in.Err())
		} else if !receiver.dead {
			receiver.Receive(m.Self.ID, message)
		}
	})
}

func (c *crowd) run(span time.Duration) {
	for end := c.now + span; c.now < end; c.now += tick {
		mail := c.mail
		c.mail = nil
		for _, deliver := range mail {
			deliver()
		}
		for _, m := range c.members {
			if !m.dead {
				m.Tick()
			}
		}
	}
}

// within demands that something comes true of all the living, and in time.
func (c *crowd) within(limit time.Duration, what string, holds func(*member) bool) {
	c.t.Helper()
	began := c.now
	for _, m := range c.members {
		for !m.dead && !holds(m) {
			if c.run(tick); c.now-began > limit {
				c.t.Fatalf("after %v, process %d does not know of %s", limit, m.Self.ID, what)
			}
		}
	}
	c.t.Logf("all knew of %s after %v", what, c.now-began)
}

func TestNewsReachesALargeClusterQuickly(t *testing.T) {
	c := newCrowd(t, 250)
	c.run(time.Second)
	leader := c.members[7]
	leader.Claim(5, group.Members{Voters: []topology.NodeID{7, 8, 9}}, 0, split.Progress{})
	led := func(m *member) bool { return m.Self.Region != 0 || m.Leader(5) == 8 }
	c.within(200*time.Millisecond, "a new leader", led)
	c.start(topology.Node{ID: 501}, true)
	c.within(500*time.Millisecond, "that leader, on a new gateway", led)

	leader.dead = true
	c.within(time.Second, "a death", func(m *member) bool { return m.Self.Region != 0 || m.Down(8) })
	leader.dead = false
	c.within(time.Second, "a return", func(m *member) bool { return !m.Down(8) })

	next := leader.local().clone()
	next.Version++
	if err := next.register(topology.Node{ID: 501, PeerAddr: "new:1"}, wire.Newest); err != nil {
		t.Fatal(err)
	}
	leader.adopt(next)
	c.within(2*time.Second, "a new node", func(m *member) bool {
		n, _ := m.Lookup(501)
		return n.PeerAddr == "new:1"
	})
}

func TestIdleGossipDoesNotGrowWithTheCluster(t *testing.T) {
	for _, nodes := range []int{10, 250} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			const seconds, mostPeers, mostBytesPerSecond = 5, 20, 600
			c := newCrowd(t, nodes)
			c.run(seconds * time.Second)
			var peers, bytes int
			for _, m := range c.members {
				peers, bytes = max(peers, len(m.peers)), max(bytes, m.sent/seconds)
			}
			if t.Logf("at most %d peers and %d bytes a second", peers, bytes); peers > mostPeers || bytes > mostBytesPerSecond {
				t.Fail()
			}
		})
	}
}

func TestNoNodeIsLostInAGreatOutage(t *testing.T) {
	for dead, wantLost := range map[int]bool{2: true, 3: false} {
		c := newCrowd(t, 6)
		manager := c.members[5]
		manager.LostAfter = 5 * time.Second
		for _, m := range c.members[:dead] {
			m.dead = true
		}
		for range 10 * time.Second / tick {
			manager.Claim(0, group.Members{Voters: []topology.NodeID{4, 5, 6}}, 0, split.Progress{})
			manager.amendments = nil // there is no store to answer them
			c.run(tick)
		}
		if lost := manager.survey(c.now).lost[1]; lost != wantLost {
			t.Errorf("with %d of 6 nodes dead, lost is %v", dead, lost)
		}
	}
}

func FuzzMessages(f *testing.F) {
	d := newCrowd(f, 3).members[0]
	for _, message := range []wire.Value{d.ping(false), &Fetch{}, d.local(), &News{Health: []Health{{Node: 1, Serial: 1, Down: true}}}} {
		var c wire.Codec
		messages.Code(&c, &message)
		f.Add(c.Buffer())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var message wire.Value
		in := wire.Decoder(data)
		if messages.Code(&in, &message); in.Err() == nil {
			m := newCrowd(t, 3).members[0]
			m.Receive(2, message)
			m.Status()
		}
	})
}
