package lane

import (
	"log/slog"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/flow"
)

// The tests here show one rule of the protocol each, on four cells whose every
// message and commit they control. Package sim tests the whole.

// A shard is four cells in a row, each lane with its native owner at first.
type shard struct {
	t       *testing.T
	cluster *topology.Cluster
	random  *rand.Rand
	now     time.Duration
	cells   []*testCell

	unfinished bool // the founding

	mail []letter
	sent []letter // lost or not
	lose func(letter) bool
}

type letter struct {
	from, to topology.Region
	lineages Lineages
	body     wire.Value
}

// A testCell is a cell of one replica, and its replicator's Env.
type testCell struct {
	*shard
	region     topology.Region
	state      *State
	replicator *Replicator
	links      *flow.Links

	term        Term
	generation  Generation
	provisional bool
	absent      []topology.NodeID
	members     []Member
	establisher wire.Value // the record that will end its being provisional

	proposed   []wire.Value
	stalled    bool // it commits nothing
	deposed    bool // its leader has no lease
	closedFrom topology.Slot
}

func newShard(t *testing.T) *shard { return newShardWithout(t, 0) }

// newShardWithout leaves the last few cells out of the founding.
func newShardWithout(t *testing.T, added int) *shard {
	s := &shard{t: t, random: rand.New(rand.NewPCG(1, 2)), now: time.Hour}
	s.cluster = &topology.Cluster{Regions: []string{"a", "b", "c", "d"}, Added: added}
	for from := range time.Duration(4) {
		var row []time.Duration
		for to := range time.Duration(4) {
			row = append(row, 20*time.Millisecond+(from-to).Abs())
		}
		s.cluster.RTT = append(s.cluster.RTT, row)
	}
	for region := range topology.Region(4) {
		c := &testCell{shard: s, region: region, links: flow.NewLinks(s.cluster, region, 1<<20, 1<<20)}
		s.cells = append(s.cells, c)
		c.wipe()
	}
	s.run(100 * time.Millisecond)
	s.cells[0].replicator.StartEmpty(NeverBegun)
	s.run(3 * time.Second)
	for id, c := range s.cells[:4-added] {
		if c.replicator.Tenure(ID(id)) == 0 {
			t.Fatalf("cell %d has not taken its lane", id)
		}
	}
	s.sent = nil
	return s
}

// wipe starts the cell again, with nothing.
func (c *testCell) wipe() {
	c.state, c.proposed = NewState(c.region, len(c.cluster.Regions)), nil
	c.reform()
}

// reform starts the cell again, in doubt.
func (c *testCell) reform() {
	c.generation, c.provisional, c.proposed = max(c.generation+1, Generation(c.now)), true, nil
	c.elect()
}

// elect gives the cell its next leader.
func (c *testCell) elect() {
	c.term = max(c.term+1, Term(c.now))
	c.replicator = NewReplicator(c.cluster, c.state, 1<<20, c, slog.New(slog.DiscardHandler))
}

// run lets time pass. A message and a commit each take a tick.
func (s *shard) run(span time.Duration) {
	for end := s.now + span; s.now < end; s.now += 10 * time.Millisecond {
		mail := s.mail
		s.mail = nil
		for _, m := range mail {
			if e := s.cells[m.to].replicator; e.Admits(m.from, m.lineages, m.body) {
				e.Receive(m.from, m.body)
			}
		}
		for _, c := range s.cells {
			c.commit()
			c.replicator.Tick()
			c.replicator.Flush()
		}
	}
}

func (c *testCell) commit() {
	for len(c.proposed) > 0 && !c.stalled {
		record := c.proposed[0]
		if c.proposed = c.proposed[1:]; record == c.establisher {
			c.provisional, c.absent, c.members = false, nil, nil
		}
		accepted, err := c.state.Apply(record, 1)
		if err != nil {
			c.Fail(err)
		}
		c.replicator.Applied(record, accepted)
	}
	for more := true; more; {
		_, _, more = c.state.Next(1 << 20)
	}
}

func (c *testCell) Next(d time.Duration) time.Duration    { return c.now.Truncate(d) + d }
func (c *testCell) Now() time.Duration                    { return c.now }
func (c *testCell) Random() uint64                        { return c.random.Uint64() }
func (*testCell) Shard() topology.Shard                   { return 0 }
func (c *testCell) Leads() bool                           { return !c.deposed }
func (c *testCell) Delay() time.Duration                  { return 0 }
func (c *testCell) Propose(record wire.Value)             { c.proposed = append(c.proposed, c.clone(record)) }
func (c *testCell) ReadBack([]Source, int, func(Archive)) {}
func (c *testCell) Load()                                 { c.t.Fatalf("cell %d wants a copy of the data", c.region) }
func (c *testCell) Reform(Generation)                     { c.reform() }
func (c *testCell) Fail(err error)                        { c.t.Fatalf("cell %d stopped: %v", c.region, err) }

func (c *testCell) Term() Term                 { return c.term }
func (c *testCell) Generation() Generation     { return c.generation }
func (c *testCell) Provisional() bool          { return c.provisional }
func (c *testCell) Damaged() []topology.NodeID { return nil }
func (c *testCell) Absent() []topology.NodeID  { return c.absent }

func (c *testCell) Members() (present, silent []Member) { return c.members, nil }

func (*testCell) HasServed() bool            { return false }
func (*testCell) Endorsed() bool             { return true }
func (*testCell) Keepers() []topology.NodeID { return nil }
func (*testCell) Format() wire.Version       { return wire.Newest }
func (*testCell) Date() (Date, bool)         { return 1, true }
func (*testCell) Endorse()                   {}

func (c *testCell) Renew(topology.NodeID, bool) {}
func (c *testCell) Unaware() []topology.NodeID  { return nil }

func (c *testCell) Claims() []LoadedEnds { return nil }

func (c *testCell) DiskSummary(topology.NodeID) *DiskSummary { return nil }

func (c *testCell) Plans() []uint64 { return make([]uint64, len(c.cells)) }

func (c *testCell) Establish(record wire.Value) bool {
	c.proposed, c.establisher = append(c.proposed, record), record
	return true
}

func (c *testCell) Link(from topology.Region) *flow.Link { return c.links.From(from) }

func (c *testCell) SendBulk(to topology.Region, body wire.Value) { c.Send(to, body) }

func (c *testCell) Send(to topology.Region, body wire.Value) {
	m := letter{c.region, to, c.replicator.LineagesFor(to), c.clone(body)}
	if c.sent = append(c.sent, m); c.lose == nil || !c.lose(m) {
		c.mail = append(c.mail, m)
	}
}

func (s *shard) clone(v wire.Value) wire.Value {
	clone := reflect.New(reflect.TypeOf(v).Elem()).Interface().(wire.Value)
	c := wire.Newest.Decoder(wire.Newest.Append(nil, v))
	if clone.Code(&c); c.Err() != nil || c.More() {
		s.t.Fatalf("%#v does not decode: %v", v, c.Err())
	}
	return clone
}

// log returns the cell's copy of lane 0, which all tests are about.
func (c *testCell) log() *Log { return &c.state.Logs[0] }

func (c *testCell) write(text string) { c.replicator.Append(0, Vector{}, []byte(text), 0) }

func (c *testCell) has(text string) bool {
	for _, e := range c.log().recent {
		if string(e.Payload) == text {
			return true
		}
	}
	return false
}

// said returns the messages of one type that a cell has sent.
func said[M wire.Value](c *testCell) (messages []M) {
	for _, m := range c.sent {
		if body, ok := m.body.(M); ok && m.from == c.region {
			messages = append(messages, body)
		}
	}
	return messages
}

func is[M wire.Value](m letter) bool {
	_, ok := m.body.(M)
	return ok
}

func (m letter) involves(region topology.Region) bool { return m.from == region || m.to == region }

// point returns that of an entry by the only leader of an epoch.
func point(epoch Epoch, position Position) Point { return Point{Epoch: epoch, Position: position} }

// batch returns lane 0's entries after prev, one for each of the given epochs.
func batch(sender Epoch, prev Point, epochs ...Epoch) *Batch {
	b := &Batch{Epoch: sender, Prev: prev, Shipped: true}
	for i, epoch := range epochs {
		next := point(epoch, prev.Position+Position(i)+1)
		if epoch == prev.Epoch {
			next.Term = prev.Term
		}
		b.Entries = append(b.Entries, Entry{Point: next})
	}
	return b
}
