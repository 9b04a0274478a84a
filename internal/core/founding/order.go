package founding

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
)

// One node, the founder, carries out every order to found the cluster, so two orders cannot
// draw two IDs. That costs nothing, as an order needs every node anyway:
//
//  1. It calls the roll. Each node must say that it has no founding and no data, since a silent one may
//     be the last with the cluster's data.
//  2. It draws an ID, and saves that as unfinished before it tells anyone.
//  3. It has each shard start empty.
//  4. It saves the founding as finished. From then on the order does nothing, and only then does any node serve.
//
// It takes a step only while an operator is waiting. After a crash the same order goes on.
//
// An order is sent until it is answered, so it may outlive its founding, and meet the nodes again
// on empty folders. It therefore first fetches a ticket, which names the founder's run, and never
// takes another. Only that run draws an ID for it, and no run draws two.

const (
	// orderTime is how long an operator waits for an order that makes no progress.
	orderTime = 10 * time.Second
	// namedNodes is how many silent nodes a refusal names.
	namedNodes = 8
	// ownRecord is what a node waits for if it has data, and no founding.
	ownRecord = "the file `founding`"
	// ownFolder is what a node waits for if its data is elsewhere on its machine.
	ownFolder = "the usual volume and `dir`"
	// spent is a ticket that no founder gives, as theirs are odd. It can only finish a founding.
	spent = 2
)

// A request is the order at the process that it was given to.
type request struct {
	nonce    uint64
	ticket   uint64
	awaited  string
	deadline time.Duration
	needed   bool // the founding was seen unfinished
	waiting  []func(fresh bool, err error)
}

// A task is the order at the founder.
type task struct {
	until    time.Duration
	orders   map[uint64]bool // the requests' nonces
	nonce    uint64
	answered map[topology.NodeID]bool // the roll
	holder   topology.NodeID          // the first that has answered with data
	lacked   string                   // by the holder
	asking   map[topology.Shard]bool  // a call is under way
	begun    map[topology.Shard]bool
}

// Order founds the cluster, or finishes doing so. It tells done whether anything was left to do.
func (m *Member) Order(done func(fresh bool, err error)) { m.order(0, done) }

// Resume is Order for one that was cut short, and so may have had its founding. It draws no ID.
func (m *Member) Resume(done func(fresh bool, err error)) { m.order(spent, done) }

func (m *Member) order(ticket uint64, done func(fresh bool, err error)) {
	if i := slices.IndexFunc(m.cluster.Nodes, gone); i >= 0 && m.ID() == 0 {
		done(false, fmt.Errorf("the cluster was not founded: its first cells would be on %s, which is no longer described. "+
			"If it is new, or all its data is gone for good, run `homestead init` into a new folder, and start the nodes from that", m.cluster.Nodes[i].Name))
		return
	}
	if m.request == nil {
		m.request, m.askAt = &request{deadline: m.env.Now() + orderTime}, 0
		m.request.awaited = m.unheard()
	}
	m.request.nonce, m.request.ticket, m.request.waiting = m.env.Random()|1, ticket, append(m.request.waiting, done)
}

func (m *Member) unheard() string { return "word from " + m.nodes[0].Name + ", which carries it out" }

// spendRequest notes that the cluster has been founded before the founder has answered an order. Answers from before then no longer count.
func (m *Member) spendRequest() {
	if r := m.request; r != nil && r.ticket == 0 {
		r.nonce, r.ticket = m.env.Random()|1, spent
	}
}

func (m *Member) tickRequest(now time.Duration) {
	switch r := m.request; {
	case r == nil:
	case now < r.deadline:
		m.send(m.founder(), &Query{ID: m.ID(), Nonce: r.nonce, Order: true, Ticket: r.ticket, Added: m.added})
	case m.ID() == 0:
		m.endRequest(fmt.Errorf("the cluster was not founded: the order, which is safe to repeat, waited for %s", r.awaited))
	default:
		m.endRequest(fmt.Errorf("the cluster has a founding, but the order, which is safe to repeat, waited for %s", r.awaited))
	}
}

func (m *Member) onProgress(from topology.NodeID, a *Answer) {
	switch r := m.request; {
	case r == nil || a.Nonce != r.nonce || from != m.founder():
	case a.Awaited == "":
		m.endRequest(nil)
	case r.ticket == 0:
		r.ticket, r.deadline, r.needed, m.askAt = a.Ticket, m.env.Now()+orderTime, r.needed || a.Unfinished, 0
	case a.ID == 0 && a.Ticket != r.ticket:
		m.endRequest(fmt.Errorf("the order was interrupted, and may have founded the cluster, but %s now has an empty folder. "+
			"If volumes are not mounted, put them back. If the cluster is still new, repeat the order", m.nodes[0].Name))
	case a.Awaited != r.awaited:
		r.awaited, r.deadline, r.needed = a.Awaited, m.env.Now()+orderTime, r.needed || a.Unfinished
	}
}

func (m *Member) endRequest(err error) {
	r := m.request
	m.request = nil
	for _, done := range r.waiting {
		done(r.needed, err)
	}
}

// takeOrder keeps the founder at its task for a while, and returns what that waits for.
func (m *Member) takeOrder(q *Query) (awaited string) {
	if m.ID() != 0 && !m.Saved.Unfinished {
		return ""
	}
	if q.Ticket == 0 || m.ID() == 0 && q.Ticket != m.ticket {
		return m.unheard()
	}
	if m.task == nil {
		m.task = &task{orders: map[uint64]bool{}, asking: map[topology.Shard]bool{}, begun: map[topology.Shard]bool{}}
	}
	if t := m.task; !t.orders[q.Nonce] { // a node may have got its folder back since the last one
		t.orders[q.Nonce], t.nonce, t.answered = true, m.env.Random()|1, map[topology.NodeID]bool{m.self.ID: true}
		if t.holder, t.lacked = 0, m.holding(); t.lacked != "" {
			t.holder = m.self.ID
		}
		for _, n := range m.cluster.Newcomers {
			if gone(n) {
				t.answered[n.ID] = true
			}
		}
	}
	if m.task.until = m.env.Now() + patience; m.ID() != 0 {
		return fmt.Sprintf("%d of the shards to begin", m.cluster.Shards-len(m.task.begun))
	}
	if m.task.holder != 0 {
		return fmt.Sprintf("%s of %s, whose folder has data, so the cluster is not new: see `homestead status`", m.task.lacked, m.nameOf(m.task.holder))
	}
	if m.outdated {
		return "every process, and " + m.self.Name + " last, to be started with the latest topology.toml: " +
			"some file lists nodes that " + m.self.Name + " cannot ask, and they may have the cluster's data"
	}
	var names []string
	for _, n := range m.nodes {
		if !m.task.answered[n.ID] {
			names = append(names, n.Name)
		}
	}
	if more := len(names) - namedNodes; more > 0 {
		names = append(names[:namedNodes], fmt.Sprintf("%d more", more))
	}
	return "word from " + strings.Join(names, ", ") + ": every node must be running, as a silent one may have the cluster's data"
}

// holding returns what a node without a founding waits for, if it knows that the cluster is not new.
func (m *Member) holding() string {
	if m.HasData {
		return ownRecord
	} else if m.Misplaced != "" {
		return ownFolder
	}
	return ""
}

func (m *Member) tickTask(now time.Duration) {
	switch t := m.task; {
	case t == nil || m.saving:
	case now >= t.until:
		m.task = nil
	case m.ID() == 0:
		for _, n := range m.nodes {
			if !t.answered[n.ID] {
				m.env.Send(n.ID, &Query{Nonce: t.nonce})
			}
		}
	case !m.Saved.Unfinished:
	case len(t.begun) == m.cluster.Shards:
		m.logger.Info("the cluster is founded", "founding", m.ID())
		m.keep(Record{ID: m.ID()})
	default:
		for shard := range topology.Shard(m.cluster.Shards) {
			if !t.begun[shard] && !t.asking[shard] {
				m.startShard(t, shard)
			}
		}
	}
}

func (m *Member) onRollAnswer(from topology.NodeID, a *Answer) {
	t := m.task
	if t == nil || a.Nonce != t.nonce || a.ID != 0 || m.ID() != 0 || m.saving || m.survey.heard() || m.env.Now() >= t.until {
		return
	}
	if a.Awaited != "" {
		t.holder, t.lacked = cmp.Or(t.holder, from), cmp.Or(t.lacked, a.Awaited)
	}
	if t.answered[from] = true; len(t.answered) == len(m.nodes) && !m.outdated && t.holder == 0 {
		id := NewID(t.nonce, m.readByAll())
		m.logger.Warn("founding the cluster, on an operator's order", "founding", id)
		m.keep(Record{ID: id, Unfinished: true})
	}
}

// readByAll returns the newest format that all the nodes on the roll read.
func (m *Member) readByAll() wire.Version {
	format := wire.Newest
	for _, n := range m.nodes[1:] {
		format = min(format, m.env.Reads(n.ID))
	}
	return format
}

// gone reports whether a node has left the cluster's description, which has then no address for it.
func gone(n topology.Node) bool { return n.PeerAddr == "" }

// compareFiles takes the nodes that were added to another process's file.
func (m *Member) compareFiles(added []topology.NodeID) {
	m.outdated = m.outdated || slices.ContainsFunc(added, func(id topology.NodeID) bool { return !slices.Contains(m.added, id) })
}

// proclaim spares the nodes the wait for a second witness, or for an answer.
func (m *Member) proclaim() {
	for _, n := range m.nodes[1:] {
		m.env.Send(n.ID, &Answer{Record: m.Saved})
	}
}

func (m *Member) startShard(t *task, shard topology.Shard) {
	t.asking[shard] = true
	m.env.Submit(&call.Call{
		Request: call.Request{Kind: call.StartEmpty, Founding: true, Slot: m.cluster.SlotsOf(shard).First},
		Done: func(c *call.Call) {
			if delete(t.asking, shard); c.Is(call.Begun) {
				t.begun[shard] = true
			}
		},
	})
}
