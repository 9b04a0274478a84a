package watches

import (
	"maps"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// An Entry is a WATCH, or a claim to one.
type Entry struct {
	ID  uint64
	Key Key
	// First is as in a Watch. It is zero for a transaction that has none.
	First uint64
	// Age is the time since a WATCH was heard from, or since a claim's connection was opened.
	Age time.Duration
	// Lost says that the connection of a WATCH has ended.
	Lost bool
}

// Code implements wire.Value.
func (e *Entry) Code(c *wire.Codec) {
	wire.Int(c, &e.ID)
	wire.Fixed(c, &e.Key)
	wire.Fixed(c, &e.First)
	wire.Int(c, &e.Age)
	c.Bool(&e.Lost)
}

// A List has every WATCH that would be lost with a process. It replaces those with a lower Serial.
type List struct {
	Run, Serial uint64
	Entries     []Entry
}

// Code implements wire.Value.
func (m *List) Code(c *wire.Codec) {
	wire.Fixed(c, &m.Run)
	wire.Int(c, &m.Serial)
	wire.Slice(c, &m.Entries, MaxOpen, (*Entry).Code)
}

// A Question brings its sender's list to another node of the region.
type Question struct {
	List
	// Survey asks for the Suspects.
	Survey bool
	Claims []Claim
	// Last says that the sender is stopping, and will answer no more.
	Last bool
	// Gateway says that the sender is one, and so is never asked.
	Gateway bool
	// Heir asks for the Legacy. The sender's own comes with its Last.
	Heir   bool
	Legacy Legacy
	// Unheard are the nodes that the sender has no answer from. The others answer for them, from their lists.
	Unheard []topology.NodeID
}

// Code implements wire.Value.
func (m *Question) Code(c *wire.Codec) {
	m.List.Code(c)
	c.Bool(&m.Survey)
	c.Bool(&m.Last)
	c.Bool(&m.Gateway)
	wire.Slice(c, &m.Claims, MaxOpen, func(claim *Claim, c *wire.Codec) {
		claim.Code(c)
		c.Bool(&claim.Opening)
	})
	c.Bool(&m.Heir)
	m.Legacy.Code(c)
	if c.Since(8) {
		wire.Ints(c, &m.Unheard, maxUnheard)
	}
}

// An Answer is for the Question with some run and serial.
type Answer struct {
	AskersRun, Serial uint64
	Run               uint64
	Suspects          []Bucket
	// Met has the ids of the claims that met a WATCH, and Doubted of those that met one in doubt.
	Met, Doubted []uint64
	// Restarted is as in a Report, for this node alone.
	Restarted time.Duration
	Legacy    Legacy
}

// Code implements wire.Value.
func (m *Answer) Code(c *wire.Codec) {
	wire.Fixed(c, &m.AskersRun)
	wire.Int(c, &m.Serial)
	wire.Fixed(c, &m.Run)
	wire.Ints(c, &m.Suspects, buckets)
	wire.Ints(c, &m.Met, MaxOpen)
	wire.Ints(c, &m.Doubted, MaxOpen)
	wire.Int(c, &m.Restarted)
	m.Legacy.Code(c)
}

// A Request is for the other nodes to be told of each WATCH that is open here. It may also ask about a transaction.
type Request struct {
	// Survey asks which keys are worth a claim.
	Survey bool
	// Claim, unless zero, is the key of a transaction that will be refused if the claim is met.
	Claim Key
	// First is that of the transaction's own WATCH, if it has one.
	First uint64
	// Age returns that of its connection, and Opening is as in a Claim.
	Age     func() time.Duration
	Opening bool
	// Last says that all of this node's connections have ended for good, so that nobody need wait for it again.
	Last bool
}

// A Report ends a Request.
type Report struct {
	// Suspects are in order, and must not be changed.
	Suspects []Bucket
	Met      bool
	// Alone says that there are nodes to ask, and none has answered.
	Alone bool
	// Unwatched says that the region is known never to have had a WATCH.
	Unwatched bool
	// Restarted, unless zero, is how long ago the first came back of nodes that had all forgotten their WATCHes.
	Restarted time.Duration
}

// Forgot reports whether a connection of some age may stand in for one whose WATCH the whole region has forgotten.
func (r *Report) Forgot(age time.Duration) bool {
	return r.Restarted != 0 && age > r.Restarted-RefusalTime
}

// Suspect reports whether a survey has found a key worth a claim.
func (r *Report) Suspect(key Key) bool {
	_, found := slices.BinarySearch(r.Suspects, key.Bucket())
	return found
}

// Env is what an exchange needs from its host.
type Env interface {
	Now() time.Duration
	Random() uint64
	// Send may lose, repeat or reorder messages.
	Send(to topology.NodeID, message wire.Value)
}

const (
	askInterval = 100 * time.Millisecond
	// missedAsks make a node silent, though others may hear it. They are counted, so that a pause blames nobody.
	missedAsks    = 8
	sweepInterval = time.Second
	// doubtInterval is how often a claim in doubt is made again.
	doubtInterval = 25 * time.Millisecond
	// maxUnheard is far more nodes than a region has.
	maxUnheard = 1 << 16
)

// An Exchange joins a ledger to those of the region's other nodes. It is a state machine without goroutines.
// One round is under way at a time, and serves all the requests that came before it began.
type Exchange struct {
	Ledger *Ledger
	Env    Env
	// Peers returns the other nodes that take part, and Up reports whether one is worth waiting for.
	Peers func() []topology.NodeID
	Up    func(topology.NodeID) bool
	// Gateway says that this process is one.
	Gateway bool
	// Forgetful says that the node may have known of a WATCH before it started, which was at StartedAt. That ends once it
	// has met one that is not, as the region has then never been without a node.
	Forgetful bool
	StartedAt time.Duration
	// Unwatched, unless nil, is for a Report.
	Unwatched func() bool

	// doubted will be waiting again at doubtAt.
	doubted []waiter
	doubtAt time.Duration

	waiting []waiter
	round   *round
	// silent nodes are not waited for until they have been heard again.
	silent []topology.NodeID
	// unheard nodes missed the latest round that any answered, and have sent nothing since.
	unheard []topology.NodeID
	sweepAt time.Duration
	left    bool
	// inherited says that a round has brought the other nodes' legacies.
	inherited bool
	// gateways has when each last asked. A gateway told its own list at toldAt, and looks for news of it at retellAt.
	gateways         map[topology.NodeID]time.Duration
	toldAt, retellAt time.Duration
}

type waiter struct {
	Request
	id    uint64
	since time.Duration
	done  func(Report)
}

type round struct {
	question *Question
	waiters  []waiter
	awaited  []topology.NodeID
	asks     int
	askAt    time.Duration
	suspects []Bucket
	met      []uint64
	doubted  []uint64
	// restarts has what each node that answered said of its own.
	restarts []time.Duration
}

func (r *round) alone() bool { return len(r.restarts) == 0 && len(r.awaited) > 0 }

// overlooked reports whether a node has not answered, and the others were not asked to answer for it.
func (r *round) overlooked() bool {
	q := r.question
	unnamed := func(id topology.NodeID) bool { return !slices.Contains(q.Unheard, id) }
	return (q.Survey || len(q.Claims) > 0) && slices.ContainsFunc(r.awaited, unnamed)
}

func (r *round) take(a *Answer) {
	r.suspects, r.met, r.doubted = append(r.suspects, a.Suspects...), append(r.met, a.Met...), append(r.doubted, a.Doubted...)
}

// Ask calls done once each of the other nodes has answered, or is down or silent and the rest have answered for it.
func (e *Exchange) Ask(r Request, done func(Report)) {
	e.waiting, e.left = append(e.waiting, waiter{r, e.Env.Random() | 1, e.Env.Now(), done}), e.left || r.Last
	e.advance()
}

// Tick acts on the passing of time.
func (e *Exchange) Tick() {
	for _, id := range e.Ledger.tellers() {
		if !e.Up(id) {
			e.Ledger.loseUnless(id, 0)
		}
	}
	if now := e.Env.Now(); now >= e.sweepAt {
		e.sweepAt = now + sweepInterval
		e.Ledger.sweep(now)
		maps.DeleteFunc(e.gateways, func(_ topology.NodeID, at time.Duration) bool { return now-at >= Memory })
		if e.Forgetful && now-e.StartedAt < RefusalTime || e.isHeir() && e.round == nil && len(e.Peers()) > 0 {
			e.Ask(Request{}, func(Report) {})
		}
	}
	if now := e.Env.Now(); e.Gateway && now >= e.retellAt {
		if e.retellAt = now + askInterval; e.Ledger.heardWithin(now - e.toldAt) {
			e.Ask(Request{}, func(Report) {})
		}
	}
	if now := e.Env.Now(); now >= e.doubtAt {
		e.waiting, e.doubted, e.doubtAt = append(e.waiting, e.doubted...), nil, now+doubtInterval
	}
	e.advance()
}

func (e *Exchange) isHeir() bool { return !e.Gateway && !e.inherited }

// Receive handles one of this package's messages.
func (e *Exchange) Receive(from topology.NodeID, message wire.Value) {
	l, now := e.Ledger, e.Env.Now()
	isSender := func(id topology.NodeID) bool { return id == from }
	e.silent, e.unheard = slices.DeleteFunc(e.silent, isSender), slices.DeleteFunc(e.unheard, isSender)
	switch m := message.(type) {
	case *Question:
		if m.Gateway {
			if l.hearGateway(m.List, now); e.gateways == nil {
				e.gateways = make(map[topology.NodeID]time.Duration)
			}
			e.gateways[from] = now
		} else if l.hear(from, m.List); m.Last {
			e.silent = append(e.silent, from)
			l.inherit(m.Legacy, now)
		}
		if !e.left {
			e.Env.Send(from, e.answer(m, true))
		}
	case *Answer:
		e.Forgetful = e.Forgetful && (m.Restarted != 0 || m.AskersRun != l.run)
		if r := e.round; r != nil && m.AskersRun == l.run && m.Serial == r.question.Serial {
			l.loseUnless(from, m.Run)
			l.inherit(m.Legacy, now)
			r.awaited, r.restarts = slices.DeleteFunc(r.awaited, isSender), append(r.restarts, m.Restarted)
			r.take(m)
			e.advance()
		}
	}
}

func (e *Exchange) answer(q *Question, fromAfar bool) *Answer {
	l, now := e.Ledger, e.Env.Now()
	a := &Answer{AskersRun: q.Run, Serial: q.Serial, Run: l.run}
	if e.Forgetful && now-e.StartedAt < Memory {
		a.Restarted = max(now-e.StartedAt, 1)
	}
	if q.Survey {
		a.Suspects = l.suspects(q.Unheard, now)
	}
	l.loseClaimed(q.Unheard, q.Claims)
	if a.Met, a.Doubted = l.judge(q.Claims, fromAfar, now); q.Heir {
		a.Legacy = l.bequeath(now)
	}
	return a
}

func (e *Exchange) advance() {
	for e.round != nil || len(e.waiting) > 0 || e.Ledger.hasNews() {
		if e.round == nil {
			e.begin()
		}
		r := e.round
		if now := e.Env.Now(); r.asks == 0 || now >= r.askAt {
			if r.asks, r.askAt = r.asks+1, now+askInterval; r.asks > missedAsks {
				e.silent = slices.Compact(slices.Sorted(slices.Values(slices.Concat(e.silent, r.awaited))))
			}
			for _, id := range r.awaited {
				e.Env.Send(id, r.question)
			}
		}
		worthWaitingFor := func(id topology.NodeID) bool { return e.Up(id) && !slices.Contains(e.silent, id) }
		if slices.ContainsFunc(r.awaited, worthWaitingFor) || r.alone() && r.asks == 1 { // as some may be back
			return
		}
		e.end()
	}
}

func (e *Exchange) begin() {
	n := min(len(e.waiting), MaxOpen)
	r := &round{waiters: e.waiting[:n:n], awaited: e.Peers()}
	r.question = r.ask(Question{List: e.Ledger.list(e.Env.Now()), Last: e.left, Gateway: e.Gateway, Heir: e.isHeir()})
	r.question.Unheard = slices.Clone(e.unheard)
	e.round, e.waiting = r, slices.Clone(e.waiting[n:])
	if e.toldAt = e.Env.Now(); e.left {
		if !e.Gateway {
			r.question.Legacy = e.Ledger.legacy(e.toldAt)
		}
		for _, id := range slices.Sorted(maps.Keys(e.gateways)) {
			e.Env.Send(id, &Question{List: List{Run: r.question.Run, Serial: r.question.Serial}, Last: true})
		}
	}
}

// ask adds the round's requests to a question.
func (r *round) ask(q Question) *Question {
	for _, w := range r.waiters {
		if q.Survey = q.Survey || w.Survey; w.Claim != 0 {
			q.Claims = append(q.Claims, Claim{Entry{ID: w.id, Key: w.Claim, First: w.First, Age: w.Age()}, w.Opening})
		}
	}
	return &q
}

func (e *Exchange) end() {
	r := e.round
	e.round = nil
	for _, id := range r.awaited {
		e.Ledger.loseUnless(id, 0)
	}
	alone := r.alone()
	if e.inherited = e.inherited || len(r.restarts) > 0; alone {
		e.toldAt -= Memory // so that a gateway goes on telling of every open WATCH
	} else if e.unheard = slices.Clone(r.awaited); r.overlooked() {
		e.waiting = append(r.waiters, e.waiting...)
		return
	}
	own := e.answer(r.ask(Question{}), false) // with the ages of this moment
	if r.take(own); !e.Gateway {
		r.restarts = append(r.restarts, own.Restarted)
	}
	slices.Sort(r.suspects)
	slices.Sort(r.met)
	slices.Sort(r.doubted)
	report := Report{Suspects: r.suspects, Alone: alone, Unwatched: e.Unwatched != nil && e.Unwatched()}
	if len(r.restarts) > 0 && !slices.Contains(r.restarts, 0) {
		report.Restarted = slices.Max(r.restarts)
	}
	for _, w := range r.waiters {
		_, met := slices.BinarySearch(r.met, w.id)
		_, doubted := slices.BinarySearch(r.doubted, w.id)
		if report.Met = met || doubted; doubted && !met && e.Env.Now()-w.since < DoubtTime {
			e.doubted = append(e.doubted, w)
		} else {
			w.done(report)
		}
	}
}
