package directory

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/watches"
)

const (
	pingInterval = 200 * time.Millisecond
	// farRounds is the number of pings within a region for each that leaves it.
	farRounds = 5
	// missedPings make a node count as down. They are counted rather than timed, so
	// that a process that was paused does not blame its peers.
	missedPings = 3
	// watchedNodes is how many of its successors a node watches.
	watchedNodes = 2
	// fetchInterval is how often a record is asked for.
	fetchInterval = 300 * time.Millisecond
	// listenTime is how long a peer is told the news after it was last heard from.
	listenTime = 5 * pingInterval
)

// gossip is a process's share of spreading records and facts.
//
// A node pings its successors on a ring of the region's nodes, so every node is
// watched. Every process also pings one random partner in each region, which
// keeps paths short and finds a way back in for one that knows too little. An
// idle node thus sends the same few bytes however large the cluster is.
type gossip struct {
	pingAt     time.Duration
	rounds     int
	urgent     bool // a record has changed since the last pings
	successors []watch
	partners   []watch         // by region
	fetchAt    []time.Duration // by region
	// aheadSince is when nodes began to ping only with earlier records than this process's, by region.
	aheadSince [topology.MaxRegions]time.Duration
	listeners  []listener
	// caughtUp is set once a node has been heard that has no later record of this region.
	caughtUp bool
	// unanswered counts a gateway's pings since a node of its region was last heard. Any goroutine may read it.
	unanswered atomic.Int64
}

type watch struct {
	node   topology.NodeID
	missed int
}

// A listener is a process of this region that has pinged or answered lately.
type listener struct {
	node    topology.NodeID
	heardAt time.Duration
	differs bool // its table did, at the last ping
}

// Receive handles one of this package's messages.
func (d *Directory) Receive(from topology.NodeID, message wire.Value) {
	switch m := message.(type) {
	case *Ping:
		d.onPing(from, m)
	case *Fetch:
		if int(m.Region) < len(d.records) && !d.Gateway {
			d.Env.Send(from, d.records[m.Region])
		}
	case *Record:
		d.adopt(m)
	case *Barrier:
		d.onBarrier(from, m)
	case *watches.Question, *watches.Answer:
		d.receiveOfWatches(from, m)
	case *News:
		now := d.Env.Now()
		for _, l := range m.Leads {
			d.table.noteLead(l)
		}
		for _, h := range m.Health {
			d.table.noteHealth(h, now)
		}
		for _, p := range m.Primaries {
			d.table.notePrimary(p)
		}
		for _, k := range m.Kept {
			d.table.noteKept(k)
		}
		d.declareItself(now)
		d.tickShards()
	}
}

// declareItself corrects what is said of this node.
func (d *Directory) declareItself(now time.Duration) {
	d.table.declare(Health{Node: d.Self.ID, Opening: d.Opening}, now)
}

func (d *Directory) tickGossip(now time.Duration) {
	g := &d.gossip
	d.declareItself(now)
	if now >= g.pingAt {
		g.pingAt = now.Truncate(pingInterval) + pingInterval // with the heartbeats, to share their frames
		g.listeners = slices.DeleteFunc(g.listeners, func(l listener) bool { return now-l.heardAt > listenTime })
		d.pingSuccessors(now)
		d.pingPartners(now)
		if g.rounds++; d.Gateway {
			g.unanswered.Add(1)
		}
	}
	if g.urgent {
		g.urgent = false
		for _, l := range g.listeners {
			d.Env.Send(l.node, d.ping(true))
		}
	}
	if news := d.table.news; len(news.Leads)+len(news.Health)+len(news.Primaries)+len(news.Kept) > 0 {
		d.table.news = News{}
		for _, l := range g.listeners {
			d.tell(l.node, news)
		}
	}
}

func (d *Directory) ping(answer bool) *Ping {
	m := &Ping{Region: d.Self.Region, Answer: answer, Digest: d.table.digest, Versions: make([]uint64, len(d.records))}
	for region, r := range d.records {
		if !d.Gateway {
			m.Versions[region] = r.Version
		}
	}
	return m
}

// pingSuccessors passes over nodes that are down, except the very next: if the
// region was split, that ping is what joins it again.
func (d *Directory) pingSuccessors(now time.Duration) {
	ring, old := d.local().Nodes, d.gossip.successors
	d.gossip.successors = nil
	self, listed := d.local().find(d.Self.ID)
	for step, up := 1, 0; listed && step < len(ring) && up < watchedNodes; step++ {
		w := watch{node: ring[(self+step)%len(ring)].ID}
		if !d.Down(w.node) {
			up++
		} else if step > 1 {
			continue
		}
		if i := slices.IndexFunc(old, func(o watch) bool { return o.node == w.node }); i >= 0 {
			w = old[i]
		}
		if w.missed >= missedPings {
			d.table.declare(Health{Node: w.node, Down: true}, now)
			w.missed = 0
		}
		w.missed++
		d.gossip.successors = append(d.gossip.successors, w)
		d.Env.Send(w.node, d.ping(false))
	}
}

func (d *Directory) pingPartners(now time.Duration) {
	for region := range topology.Region(len(d.records)) {
		w, local := &d.gossip.partners[region], region == d.Self.Region
		if !local && (d.gossip.rounds%farRounds != 0 || d.removed(region)) {
			continue
		}
		if w.missed >= missedPings && local && !d.Gateway {
			d.table.declare(Health{Node: w.node, Down: true}, now)
		}
		// A gateway has no other source of news, so it does not wait as long.
		if w.node == 0 || w.missed >= missedPings || w.missed > 0 && local && d.Gateway {
			*w = watch{node: d.drawPartner(region)}
		}
		w.missed++
		d.Env.Send(w.node, d.ping(false))
	}
}

func (d *Directory) drawPartner(region topology.Region) topology.NodeID {
	r := d.records[region]
	var candidates []topology.NodeID
	for _, n := range r.Nodes {
		candidates = append(candidates, n.ID)
	}
	for _, n := range d.Cluster.Newcomers {
		if n.Region == region && r.node(n.ID) == nil {
			candidates = append(candidates, n.ID)
		}
	}
	candidates = slices.DeleteFunc(candidates, func(id topology.NodeID) bool { return id == d.Self.ID })
	return candidates[d.Env.Random()%uint64(len(candidates))]
}

func (d *Directory) onPing(from topology.NodeID, m *Ping) {
	if int(m.Region) >= len(d.records) {
		d.Env.Send(from, &Fetch{Region: m.Region}) // whose record says if it has been added: see outdated.go
		return
	}
	if len(m.Versions) < len(d.Cluster.Founded()) || int(d.Self.Region) >= len(m.Versions) {
		return
	}
	m.Versions = m.Versions[:min(len(m.Versions), len(d.records))] // its file may list more regions
	g, now := &d.gossip, d.Env.Now()
	if !m.Answer {
		d.Env.Send(from, d.ping(true))
	}
	for region, version := range m.Versions {
		d.noteVersion(topology.Region(region), version, now)
		if (version > d.records[region].Version || d.outlived(topology.Region(region))) && now >= g.fetchAt[region] {
			g.fetchAt[region] = now + fetchInterval
			d.Env.Send(from, &Fetch{Region: topology.Region(region)})
		}
	}
	if _, isNode := d.Lookup(from); isNode && m.Versions[d.Self.Region] <= d.local().Version {
		g.caughtUp = true
	}
	if w := &g.partners[m.Region]; w.node == from {
		w.missed = 0
	}
	if m.Region != d.Self.Region {
		return
	}
	g.unanswered.Store(0)
	for i := range g.successors {
		if g.successors[i].node == from {
			g.successors[i].missed = 0
		}
	}

	i := slices.IndexFunc(g.listeners, func(l listener) bool { return l.node == from })
	if i < 0 {
		i, g.listeners = len(g.listeners), append(g.listeners, listener{node: from, differs: true})
	}
	// Tables differ for a moment whenever news is on its way, so once is not enough.
	l, differs := &g.listeners[i], m.Digest != d.table.digest
	if differs && l.differs {
		d.tell(from, d.table.everything())
	}
	l.heardAt, l.differs = now, differs && !l.differs
}
