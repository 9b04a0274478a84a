package watches

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

const tick = 10 * time.Millisecond

func inEachLayout(t *testing.T, test func(t *testing.T, newRegion func(seed uint64) *region)) {
	t.Run("format 7", func(t *testing.T) { test(t, layout{nodes: 3}.newRegion) })
	inFormat8(t, test)
}

// inFormat8 runs a test where the first nodes are, and are not, among the holders of its keys.
func inFormat8(t *testing.T, test func(t *testing.T, newRegion func(seed uint64) *region)) {
	for name, l := range map[string]layout{
		"three nodes": {3, []topology.NodeID{0, 1, 2}}, "two of the holders": {6, []topology.NodeID{0, 1, 3}},
		"other holders": {6, []topology.NodeID{3, 4, 5}},
	} {
		t.Run(name, func(t *testing.T) { test(t, l.newRegion) })
	}
}

// A layout has the holders of the lower half of the slots, or none for format 7. The last three nodes hold the rest.
type layout struct {
	nodes   int
	holders []topology.NodeID
}

// A region has some nodes, on a network that repeats and reorders messages, and may lose them.
type region struct {
	random  *rand.Rand
	now     time.Duration
	nodes   []*node
	holders []topology.NodeID
	// sent counts messages, and entries those of their lists.
	sent, entries int
	mail          []func()
	lossy         bool
	// cut has the ends of a link that carries nothing.
	cut [2]*node
}

type node struct {
	*region
	Exchange
	id topology.NodeID
	// A node that is still does nothing. The others may take it for down or not.
	still, down bool
}

func (l layout) newRegion(seed uint64) *region {
	r := &region{random: rand.New(rand.NewPCG(seed, 1)), nodes: make([]*node, l.nodes), holders: l.holders}
	for id := range topology.NodeID(len(r.nodes)) {
		r.start(id)
	}
	if seed%5 != 0 { // so that most have settled
		r.run(2 * settleTime)
	}
	return r
}

func (r *region) start(id topology.NodeID) {
	n := &node{region: r, id: id}
	n.Exchange = Exchange{
		Ledger: NewLedger(r.Random()), Env: n, Up: func(id topology.NodeID) bool { return !r.nodes[id].down },
		Self: id, Watched: func() bool { return true }, Gateway: r.nodes[id] != nil && r.nodes[id].Gateway,
	}
	r.nodes[id] = n
	n.place()
}

func (n *node) place() {
	var all []topology.NodeID
	for id, m := range n.nodes {
		if m == nil || !m.Gateway {
			all = append(all, topology.NodeID(id))
		}
	}
	var cells []Cell
	if holders := slices.DeleteFunc(slices.Clone(n.holders), func(id topology.NodeID) bool { return !slices.Contains(all, id) }); holders != nil {
		cells = []Cell{{topology.SlotRange{End: topology.Slots / 2}, holders}, {topology.SlotRange{First: topology.Slots / 2, End: topology.Slots}, all[max(0, len(all)-3):]}}
	}
	n.Place(all, cells)
}

func (r *region) move(holders ...topology.NodeID) {
	r.holders = holders
	for _, n := range r.nodes {
		n.place()
	}
}

func (r *region) Now() time.Duration { return r.now }
func (r *region) Random() uint64     { return r.random.Uint64() }

func (n *node) Send(to topology.NodeID, message wire.Value) {
	if slices.Contains(n.cut[:], n) && slices.Contains(n.cut[:], n.nodes[to]) {
		return
	}
	n.sent++
	if q, ok := message.(*Question); ok {
		n.entries += len(q.Entries)
	}
	version := wire.Newest
	if n.holders == nil {
		version = 7
	}
	encoded := version.Append(nil, message)
	for range 1 + n.random.IntN(2) {
		if !n.lossy || n.random.IntN(5) > 0 {
			n.mail = append(n.mail, func() {
				if !n.nodes[to].still {
					copied, c := reflect.New(reflect.TypeOf(message).Elem()).Interface().(wire.Value), version.Decoder(encoded)
					if copied.Code(&c); c.Err() != nil {
						panic(c.Err())
					}
					n.nodes[to].Receive(n.id, copied)
				}
			})
		}
	}
}

func (r *region) run(span time.Duration) {
	for end := r.now + span; r.now < end; r.now += tick {
		mail := r.mail
		r.mail = nil
		for _, i := range r.random.Perm(len(mail)) {
			if r.random.IntN(4) == 0 {
				r.mail = append(r.mail, mail[i])
			} else {
				mail[i]()
			}
		}
		for _, n := range r.nodes {
			if !n.still {
				n.Tick()
			}
		}
	}
}

func (n *node) ask(request Request) (report *Report) {
	if request.Age == nil {
		request.Age = n.since(-Memory)
	}
	for n.Ask(request, func(r Report) { report = &r }); report == nil; {
		n.run(tick)
	}
	return report
}

func (r *region) since(then time.Duration) func() time.Duration {
	return func() time.Duration { return r.now - then }
}

func (n *node) watch(key Key, roams bool) uint64 {
	id := n.Ledger.Open(Watch{Key: key, Roams: roams, Abandoned: func() bool { return false }, Quiet: n.since(n.now)})
	n.ask(Request{Watch: id})
	return id
}

// refuses asks as a server does.
func (n *node) refuses(key Key) bool {
	return n.ask(Request{Survey: true}).Suspect(key) && n.ask(Request{Claim: key}).Met
}

// fates are what may become of a WATCH at the first node.
var fates = map[string]func(n *node, id uint64){
	"its connection ends":    func(n *node, id uint64) { n.Ledger.Lose(id) },
	"its node dies":          func(n *node, _ uint64) { n.still, n.down = true, true },
	"its node falls silent":  func(n *node, _ uint64) { n.still = true },
	"its node restarts":      func(n *node, _ uint64) { n.start(n.id) },
	"its node stops":         func(n *node, id uint64) { n.Ledger.Lose(id); n.ask(Request{Last: true}); n.still = true },
	"its node has a new run": func(n *node, _ uint64) { n.start(n.id); n.nodes[n.id].watch(99, false) },
	"its node stalls": func(n *node, _ uint64) {
		n.still, n.down = true, true
		n.run(time.Second)
		n.still, n.down = false, false
	},
}

func TestNoTransactionOfALostWatchRunsHoweverLateItComes(t *testing.T) {
	inEachLayout(t, func(t *testing.T, newRegion func(uint64) *region) {
		for name, fate := range fates {
			for seed := range uint64(100) {
				r := newRegion(seed)
				r.lossy = true
				fate(r.nodes[0], r.nodes[0].watch(7, false))
				r.run([]time.Duration{0, tick, time.Second, 3 * RefusalTime}[seed%4])
				running := slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool { return n.still })
				if n := running[r.random.IntN(len(running))]; n.refuses(8) || n.refuses(7+buckets) || !n.refuses(7) {
					t.Fatalf("seed %d: %s, and node %d does not refuse just its transaction", seed, name, n.id)
				}
			}
		}
	})
}

func TestALostWatchIsForgotten(t *testing.T) {
	inEachLayout(t, func(t *testing.T, newRegion func(uint64) *region) {
		for name, fate := range fates {
			r := newRegion(1)
			fate(r.nodes[0], r.nodes[0].watch(7, false))
			if !r.nodes[1].refuses(7) || !r.nodes[2].refuses(7) {
				t.Errorf("%s, and another client's transaction takes the place of its own", name)
			}
			if r.run(RefusalTime + sweepInterval); r.nodes[1].refuses(7) || r.nodes[2].refuses(7) {
				t.Errorf("%s, and transactions are refused for good", name)
			}
		}
	})
}

func TestAnOpenWatchIsFoundByANodeThatWasNeverToldOfIt(t *testing.T) {
	inEachLayout(t, func(t *testing.T, newRegion func(uint64) *region) {
		r := newRegion(1)
		id := r.nodes[0].watch(7, true)
		r.nodes[0].watch(8, false)
		r.run(3 * RefusalTime)
		if r.start(1); r.nodes[0].refuses(7) || r.nodes[1].refuses(8) || !r.nodes[1].refuses(7) {
			t.Error("the wrong transactions are refused")
		}
		if r.nodes[0].Ledger.End(id); r.nodes[1].refuses(7) {
			t.Error("a WATCH that has ended still counts")
		}
	})
}

func TestAWatchThatHasEndedIsNotLostWithItsNode(t *testing.T) {
	inEachLayout(t, func(t *testing.T, newRegion func(uint64) *region) {
		for name, fate := range fates {
			r := newRegion(1)
			id := r.nodes[0].watch(7, true)
			r.nodes[0].Ledger.End(id)
			r.run(askInterval)
			if fate(r.nodes[0], id); r.nodes[1].refuses(7) {
				t.Errorf("%s, and a transaction is refused", name)
			}
		}
	})
}

func TestNobodyWaitsForANodeThatHasStopped(t *testing.T) {
	inEachLayout(t, func(t *testing.T, newRegion func(uint64) *region) {
		r := newRegion(1)
		fates["its node stops"](r.nodes[0], 0)
		began := r.now
		if r.nodes[1].watch(7, true); r.now-began > 2*askInterval {
			t.Errorf("a WATCH took %v", r.now-began)
		}
	})
}

func TestAnotherWatchDoesNotUseUpALostOne(t *testing.T) {
	inEachLayout(t, func(t *testing.T, newRegion func(uint64) *region) {
		r := newRegion(1)
		r.nodes[0].Ledger.Lose(r.nodes[0].watch(7, false))
		r.nodes[1].ask(Request{Claim: 7, First: 1})
		if r.run(2 * RefusalTime); !r.nodes[1].refuses(7) {
			t.Error("its own transaction runs")
		}
	})
}

func TestAYoungerConnectionWaitsForAWatchToBeHeardFrom(t *testing.T) {
	inEachLayout(t, func(t *testing.T, newRegion func(uint64) *region) {
		for asker := range 2 {
			r := newRegion(1)
			heardAt := r.now
			r.nodes[0].Ledger.Open(Watch{Key: 7, First: 1, Abandoned: func() bool { return false }, Quiet: func() time.Duration { return r.now - heardAt }})
			refusesNewcomer := func(first uint64) bool {
				r.run(tick)
				return r.nodes[asker].ask(Request{Claim: 7, First: first, Age: r.since(r.now)}).Met
			}
			if !refusesNewcomer(0) || !refusesNewcomer(3) || refusesNewcomer(1) || r.nodes[asker].refuses(7) {
				t.Error("the wrong transactions are refused")
			}
			if r.run(RefusalTime); refusesNewcomer(0) {
				t.Error("an idle WATCH has transactions refused for good")
			}
			if heardAt = r.now; !refusesNewcomer(0) {
				t.Error("its next silence goes unnoticed")
			}
			var report *Report
			r.nodes[asker].Ask(Request{Claim: 7, Age: r.since(r.now)}, func(came Report) { report = &came })
			r.run(DoubtTime / 2)
			heardAt = r.now
			if r.run(DoubtTime / 4); report == nil || report.Met {
				t.Errorf("it has been heard from, and the report is %v", report)
			}
		}
	})
}

func TestNobodyUsesUpALostWatchBeforeItsClientsNextConnection(t *testing.T) {
	inEachLayout(t, func(t *testing.T, newRegion func(uint64) *region) {
		for _, first := range []uint64{0, 3} {
			r := newRegion(1)
			r.nodes[0].Ledger.Lose(r.nodes[0].watch(7, false))
			next := Request{Claim: 7, First: first, Age: r.since(r.now), Opening: true}
			r.nodes[1].ask(Request{Claim: 7, First: first})
			if r.run(2 * RefusalTime); !r.nodes[1].ask(next).Met {
				t.Error("its own transaction runs")
			}
			if next.Age = r.since(r.now); r.nodes[1].ask(next).Met {
				t.Error("a much later connection is refused")
			}
		}
	})
}

func TestAQuestionTakesOnePassOverTheLedger(t *testing.T) {
	l, looks := NewLedger(1), 0
	l.Open(Watch{Key: 7, Abandoned: func() bool { looks++; return false }, Quiet: func() time.Duration { return 0 }})
	if l.judge(new(Answer), slices.Repeat([]Claim{{Entry: Entry{ID: 1, Key: 7}}}, 100), nil, true, 0); looks != 1 {
		t.Errorf("it took %d", looks)
	}
}

func TestANodeIsAloneOnlyIfNoOtherAnswers(t *testing.T) {
	inEachLayout(t, func(t *testing.T, newRegion func(uint64) *region) {
		r := newRegion(1)
		for _, n := range r.nodes[1:] {
			if r.nodes[0].ask(Request{}).Alone {
				t.Error("it is alone too soon")
			}
			n.still, n.down = true, true
		}
		if !r.nodes[0].ask(Request{}).Alone {
			t.Error("it is not alone")
		}
		if r.nodes[1].still = false; r.nodes[0].ask(Request{}).Alone {
			t.Error("a node that is still taken for down gets no time to answer")
		}
	})
}

// withGateway makes the third process one.
func (r *region) withGateway() *node {
	r.nodes[2].Gateway = true
	for id := range r.nodes {
		r.start(topology.NodeID(id))
	}
	r.run(2 * settleTime)
	return r.nodes[2]
}

func TestAGatewaysWatchIsInDoubtOnlyOnceItIsSilent(t *testing.T) {
	inEachLayout(t, func(t *testing.T, newRegion func(uint64) *region) {
		r := newRegion(1)
		gateway := r.withGateway()
		gateway.Ledger.Open(Watch{Key: 7, Quiet: func() time.Duration { return 0 }})
		if r.run(time.Second); r.nodes[0].ask(Request{Claim: 7, Age: r.since(r.now)}).Met {
			t.Error("a busy one has a transaction refused")
		}
		gateway.still = true
		r.run(time.Second)
		next := Request{Claim: 7, Age: r.since(r.now), Opening: true}
		r.nodes[0].ask(next)
		if r.run(2 * RefusalTime); !r.nodes[0].ask(next).Met {
			t.Error("another connection's transaction has used up the doubt")
		}
	})
}

func TestNoGatewayWaitsForANodeThatHasStopped(t *testing.T) {
	inEachLayout(t, func(t *testing.T, newRegion func(uint64) *region) {
		r := newRegion(1)
		gateway := r.withGateway()
		gateway.ask(Request{})
		fates["its node stops"](r.nodes[0], 0)
		began := r.now
		if gateway.ask(Request{}); r.now-began > 2*askInterval {
			t.Errorf("it waited %v", r.now-began)
		}
	})
}

func TestARollingRestartIsNoWholeOne(t *testing.T) {
	inEachLayout(t, func(t *testing.T, newRegion func(uint64) *region) {
		r := newRegion(1)
		for id := range topology.NodeID(len(r.nodes)) {
			r.start(id)
			r.nodes[id].Forgetful, r.nodes[id].StartedAt = true, r.now
			r.run(askInterval)
		}
		if r.nodes[0].ask(Request{}).Forgot(0) {
			t.Error("first transactions are refused")
		}
	})
}

func TestALostWatchOutlastsARollingRestart(t *testing.T) {
	inEachLayout(t, func(t *testing.T, newRegion func(uint64) *region) {
		for name, fate := range fates {
			for seed := range uint64(20) {
				r := newRegion(seed)
				fate(r.nodes[0], r.nodes[0].watch(7, false))
				r.nodes[1].ask(Request{})
				r.nodes[2].ask(Request{})
				r.nodes[0].down = r.nodes[0].still // as the holders that asked nothing learn by gossip
				r.run(3 * RefusalTime)
				r.nodes[1].Ledger.hear(9, &Question{List: List{Run: 2, Serial: 1, Entries: []Entry{{ID: 1, Key: 8}}}, Gateway: true}, r.now) // which then dies
				for id, n := range r.nodes {
					if !n.still {
						n.ask(Request{Last: true})
					}
					r.start(topology.NodeID(id))
					r.run(2 * time.Second)
				}
				n := r.nodes[seed%3]
				if !n.refuses(7) || n.refuses(7) {
					t.Fatalf("%s, seed %d: it does not have just its next transaction refused", name, seed)
				}
				if !n.ask(Request{Claim: 8, Opening: true, Age: n.since(n.now)}).Met {
					t.Fatalf("%s, seed %d: the gateway's is forgotten", name, seed)
				}
			}
		}
	})
}

func TestAGatewayTellsOfAWatchOnceItsCutHasHealed(t *testing.T) {
	inEachLayout(t, func(t *testing.T, newRegion func(uint64) *region) {
		r := newRegion(1)
		gateway := r.withGateway()
		for _, n := range r.nodes {
			n.still = n != gateway
		}
		gateway.watch(7, false)
		r.run(3 * time.Second)
		for _, n := range r.nodes {
			n.still = false
		}
		r.run(time.Second)
		if gateway.still = true; !r.nodes[0].ask(Request{Claim: 7, Age: r.since(r.now), Opening: true}).Met {
			t.Error("its transaction runs at a node")
		}
	})
}

func TestANodeThatRestartsLearnsOfTheOthersOpenWatches(t *testing.T) {
	inEachLayout(t, func(t *testing.T, newRegion func(uint64) *region) {
		for seed := range uint64(100) {
			r := newRegion(seed)
			r.lossy = true
			r.run(time.Second)
			r.nodes[0].watch(7, false)
			for _, id := range []topology.NodeID{1, 2, 0} {
				r.start(id)
				r.run(2 * time.Second)
			}
			if !r.nodes[seed%3].refuses(7) {
				t.Fatalf("seed %d: its transaction runs", seed)
			}
		}
	})
}

func TestAGatewayRefusesTheTransactionOfAWatchWhoseNodeOnlyItMisses(t *testing.T) {
	inFormat8(t, func(t *testing.T, newRegion func(uint64) *region) {
		for name, fate := range map[string]func(n, gateway *node){
			"has just died":   func(n, _ *node) { n.still = true },
			"is out of reach": func(n, gateway *node) { n.cut = [2]*node{n, gateway} },
		} {
			for seed := range uint64(50) {
				r := newRegion(seed)
				gateway := r.withGateway()
				r.nodes[0].watch(7, false)
				fate(r.nodes[0], gateway)
				if seed%2 == 0 { // so that it knows beforehand
					gateway.ask(Request{})
				}
				if !gateway.ask(Request{Claim: 7, Opening: true, Age: r.since(r.now)}).Met || gateway.ask(Request{Claim: 8}).Met {
					t.Fatalf("seed %d: the node %s, and the gateway does not refuse just its transaction", seed, name)
				}
			}
		}
	})
}

func TestANodeRefusesTheTransactionOfAWatchBeyondACutLink(t *testing.T) {
	inFormat8(t, func(t *testing.T, newRegion func(uint64) *region) {
		for seed := range uint64(50) {
			r := newRegion(seed)
			r.cut = [2]*node{r.nodes[0], r.nodes[1]}
			r.nodes[0].watch(7, true)
			r.nodes[0].watch(8, false)
			if !r.nodes[1].refuses(7) || r.nodes[1].refuses(9) {
				t.Fatalf("seed %d: it does not refuse just that transaction", seed)
			}
			if r.nodes[2].refuses(8) {
				t.Fatalf("seed %d: a node that hears all refuses a transaction beside a sound WATCH", seed)
			}
		}
	})
}

func TestALostWatchOutlastsItsNodesLaterCrash(t *testing.T) {
	inEachLayout(t, func(t *testing.T, newRegion func(uint64) *region) {
		r := newRegion(1)
		r.nodes[0].Ledger.Lose(r.nodes[0].watch(7, false))
		r.run(3 * RefusalTime)
		r.nodes[0].still, r.nodes[0].down = true, true
		if !r.nodes[1].refuses(7) || r.nodes[2].refuses(7) {
			t.Error("it does not have just its next transaction refused")
		}
	})
}

var cell012 = []topology.NodeID{0, 1, 2}

func TestATransactionCostsTheSameInAnyRegion(t *testing.T) {
	for _, nodes := range []int{3, 24} {
		r := layout{nodes, cell012}.newRegion(1)
		for key := range Key(1000) {
			r.nodes[0].Ledger.Open(Watch{Key: 100 + key, Abandoned: func() bool { return false }, Quiet: r.since(r.now)})
		}
		r.run(time.Second)
		r.sent, r.entries = 0, 0
		r.nodes[0].Ledger.End(r.nodes[0].watch(7, true))
		r.nodes[0].ask(Request{Claim: 8})
		if r.run(time.Second); r.sent > 6*3 || r.entries > 2 { // six questions, each of which may be answered twice
			t.Errorf("%d nodes sent %d messages, with %d entries", nodes, r.sent, r.entries)
		}
	}
}

func TestASlowNodeHoldsUpOnlyItsOwnCells(t *testing.T) {
	r := layout{6, cell012}.newRegion(1)
	r.nodes[5].still = true
	held, began := true, r.now
	r.nodes[0].Ask(Request{Slot: topology.Slots - 1}, func(Report) { held = false })
	if r.nodes[0].watch(7, true); r.nodes[0].refuses(8) || !held || r.now-began > 3*askInterval {
		t.Errorf("it took %v, and the other cell's request is held: %t", r.now-began, held)
	}
}

func TestAWatchFollowsItsCellToOtherNodes(t *testing.T) {
	for name, fate := range fates {
		for seed := range uint64(60) {
			r := layout{8, []topology.NodeID{0, 1, 3}}.newRegion(seed)
			gateway := r.withGateway()
			r.lossy = true
			id := r.nodes[0].watch(7, false)
			gateway.watch(8, false)
			if gateway.still = true; seed%2 == 0 {
				fate(r.nodes[0], id)
				r.nodes[0].down = r.nodes[0].still
			}
			r.move(4, 5, 6)
			if r.run([]time.Duration{0, time.Second, 3 * RefusalTime}[seed%3]); seed%2 == 1 {
				fate(r.nodes[0], id)
			}
			if n := r.nodes[4+seed/2%4]; !n.refuses(7) || n.refuses(9) || !n.ask(Request{Claim: 8, Opening: true, Age: r.since(r.now)}).Met {
				t.Fatalf("seed %d: %s, and node %d does not refuse just its transaction and the gateway's", seed, name, n.id)
			}
		}
	}
}

func TestANodeWithAnOldPlacementMissesNoWatch(t *testing.T) {
	for stale := range 2 {
		r := layout{8, []topology.NodeID{2, 3, 4}}.newRegion(1)
		r.holders = []topology.NodeID{5, 6, 7}
		for id, n := range r.nodes {
			if id != stale {
				n.place()
			}
		}
		r.run(2 * settleTime)
		if fates["its node dies"](r.nodes[0], r.nodes[0].watch(7, false)); !r.nodes[1].refuses(7) {
			t.Errorf("node %d has not heard of the move, and the transaction runs", stale)
		}
	}
}

func TestOtherNodesStandInForACellThatIsDown(t *testing.T) {
	r := layout{6, cell012}.newRegion(1)
	r.nodes[0].watch(7, true)
	for _, id := range cell012 {
		fates["its node dies"](r.nodes[id], 0)
	}
	r.run(2 * RefusalTime)
	if report := r.nodes[3].ask(Request{Claim: 7}); report.Alone || report.Restarted == 0 || report.Restarted >= RefusalTime {
		t.Errorf("what the cell knew is gone, and the report is %+v", report)
	}
	if fates["its node dies"](r.nodes[3], r.nodes[3].watch(8, false)); !r.nodes[4].refuses(8) {
		t.Error("a later WATCH is lost unnoticed")
	}
}

func TestACellWhoseNodesAllRestartHasForgotten(t *testing.T) {
	r := layout{6, cell012}.newRegion(1)
	for _, id := range cell012 {
		r.start(id)
		r.nodes[id].Forgetful, r.nodes[id].StartedAt = true, r.now
	}
	r.run(2 * settleTime)
	if n := r.nodes[3]; !n.ask(Request{}).Forgot(0) || n.ask(Request{Slot: topology.Slots - 1}).Forgot(0) {
		t.Error("the wrong cells have")
	}
}

func TestACellThatIsRebuiltFromNothingHasForgotten(t *testing.T) {
	r := layout{7, cell012}.newRegion(1)
	for _, id := range cell012 {
		fates["its node dies"](r.nodes[id], 0)
	}
	r.move(3, 4, 5)
	if r.run(2 * settleTime); !r.nodes[6].ask(Request{}).Forgot(0) {
		t.Error("it vouches for the time before")
	}
}

func TestANodeThatHasJustRestartedDoesNotVouchForItsEarlierRun(t *testing.T) {
	for _, holders := range [][]topology.NodeID{{0, 3, 4}, {3, 4, 5}} {
		r := layout{6, holders}.newRegion(1)
		r.nodes[0].watch(7, false)
		r.start(0)
		if r.nodes[0].sweepAt = r.now + time.Minute; !r.nodes[1].refuses(7) { // so that the holders have yet to hear from it
			t.Errorf("with the holders %v, its transaction runs", holders)
		}
	}
}

func TestAWatchOutlastsTheEndOfAnUpgrade(t *testing.T) {
	for name, fate := range fates {
		for seed := range uint64(20) {
			r := layout{nodes: 6}.newRegion(seed)
			id := r.nodes[0].watch(7, false)
			if seed%2 == 0 {
				fate(r.nodes[0], id)
			}
			if r.move(3, 4, 5); seed%2 == 1 {
				fate(r.nodes[0], id)
			}
			if !r.nodes[1+seed%5].refuses(7) {
				t.Fatalf("seed %d: %s, and its transaction runs", seed, name)
			}
		}
	}
}
