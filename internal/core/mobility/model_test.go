package mobility

import (
	"container/heap"
	"math"
	"math/rand/v2"
	"sort"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/workload"
)

// The model plays one shard's share of a workload against one policy in each
// region. Messages take half a round trip, and nothing else takes any time.

const (
	target    = 80 * time.Millisecond
	tableSize = 1 << 16
)

// A scenario is a workload, and what happens beside it.
type scenario struct {
	*workload.Workload
	name             string
	rate, shards     int
	warmup, duration time.Duration
	untagged         bool
	plainProbes      bool          // 1% of writes are read from every other region, at the default level
	electionInterval time.Duration // between new leaders in every region
	exportRate       float64       // of reads of idle partitions, from the last region
}

type account struct {
	hash           uint64
	lives          topology.Region
	home, previous topology.Region
	movedAt        time.Duration
	moved, placed  bool
	visits         int
	onTrip, abroad bool
}

type visit struct {
	*account
	region       topology.Region
	trip, second bool
	awayVisits   int
}

// A tally counts what happened after the warm-up. A write is slow if it misses
// the target, and would have been quicker with the home in its own region.
type tally struct{ writes, slow, hops, moves, trips, asks float64 }

type event struct {
	at time.Duration
	do func()
}

type agenda []event

func (a agenda) Len() int           { return len(a) }
func (a agenda) Less(i, j int) bool { return a[i].at < a[j].at }
func (a agenda) Swap(i, j int)      { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(e any)        { *a = append(*a, e.(event)) }
func (a *agenda) Pop() (e any) {
	e, *a = (*a)[len(*a)-1], (*a)[:len(*a)-1]
	return e
}

type model struct {
	scenario
	tally
	cluster    *topology.Cluster
	policies   []*Policy
	random     *rand.Rand
	now        time.Duration
	agenda     agenda
	accounts   []*account
	popularity []float64 // the running sum of their Zipf weights
	seconds    []*account
}

func clusterOf(w *workload.Workload) *topology.Cluster {
	c := &topology.Cluster{Regions: w.Regions}
	for _, row := range w.RTTMillis {
		var rtts []time.Duration
		for _, millis := range row {
			rtts = append(rtts, time.Duration(millis*float64(time.Millisecond)))
		}
		c.RTT = append(c.RTT, rtts)
	}
	return c
}

// newModel starts a minute after the leaders were elected.
func newModel(s scenario) *model {
	m := &model{scenario: s, cluster: clusterOf(s.Workload), random: rand.New(rand.NewPCG(1, 2))}
	m.elect()
	m.now = time.Minute
	return m
}

func (m *model) elect() {
	m.policies = nil
	for region := range topology.Region(len(m.Regions)) {
		m.policies = append(m.policies, New(m.cluster, region, m.now, tableSize))
	}
}

func play(s scenario) tally {
	m := newModel(s)
	var weight float64
	for rank := range s.Users / s.shards {
		weight += math.Pow(float64(rank*s.shards+1), -s.Zipf)
		m.accounts, m.popularity = append(m.accounts, m.newAccount(true)), append(m.popularity, weight)
	}
	end := m.now + s.warmup + s.duration
	m.after(s.warmup, func() { m.tally = tally{} })
	if s.electionInterval > 0 {
		m.every(s.electionInterval, m.elect)
	}
	if s.exportRate > 0 {
		m.every(time.Duration(float64(time.Second)/s.exportRate), func() {
			m.read(m.newAccount(true), topology.Region(len(s.Regions)-1))
		})
	}

	rate := float64(s.rate) / float64(s.shards)
	visits := make([]visit, int(rate*s.ThinkMillis/1000))
	for i := range visits {
		visits[i] = m.begin(true)
	}
	for next := m.now; next < end; next += time.Duration(m.random.ExpFloat64() / rate * float64(time.Second)) {
		m.advance(next)
		m.step(&visits[m.random.IntN(len(visits))])
	}
	return m.tally
}

func (m *model) advance(to time.Duration) {
	for len(m.agenda) > 0 && m.agenda[0].at <= to {
		e := heap.Pop(&m.agenda).(event)
		m.now = e.at
		e.do()
	}
	m.now = to
}

func (m *model) after(d time.Duration, do func()) { heap.Push(&m.agenda, event{m.now + d, do}) }

func (m *model) every(d time.Duration, do func()) { m.after(d, func() { do(); m.every(d, do) }) }

func (m *model) anyRegion() topology.Region { return topology.Region(m.random.IntN(len(m.Regions))) }

func (m *model) newAccount(exists bool) *account {
	a := &account{hash: m.random.Uint64(), lives: m.anyRegion(), placed: exists}
	a.home, a.previous = a.lives, a.lives
	if !exists {
		a.home = m.anyRegion()
	} else if m.untagged {
		a.previous = m.anyRegion()
		a.moved = a.previous != a.home
	}
	return a
}

// begin draws a visit as the benchmark does.
func (m *model) begin(underWay bool) visit {
	if last := len(m.seconds) - 1; last >= 0 {
		a := m.seconds[last]
		m.seconds = m.seconds[:last]
		return visit{account: a, region: a.lives, second: true}
	}
	trips := m.Travel.Share * m.Travel.VisitsPerAwayVisit()
	atHome := 1 - trips - m.NewUserShare
	if !underWay {
		trips = m.Travel.Share / float64(m.Travel.VisitsPerTrip)
	}
	draw := m.random.Float64() * (trips + m.NewUserShare + atHome)
	if draw < trips {
		return m.beginTrip(underWay)
	}
	var a *account
	if draw < trips+m.NewUserShare {
		a = m.newAccount(false)
	}
	for a == nil || a.onTrip {
		a = m.accounts[sort.SearchFloat64s(m.popularity, m.random.Float64()*m.popularity[len(m.popularity)-1])]
	}
	a.visits++
	return visit{account: a, region: a.lives}
}

func (m *model) beginTrip(underWay bool) visit {
	v, quiet := visit{trip: true, awayVisits: m.Travel.VisitsPerTrip}, m.accounts[len(m.accounts)/100:]
	for v.account == nil || v.onTrip || v.visits > 0 {
		v.account = quiet[m.random.IntN(len(quiet))]
	}
	if underWay {
		v.awayVisits = m.random.IntN(v.awayVisits + 1)
	}
	v.onTrip, v.abroad, v.region = true, v.awayVisits > 0, v.lives
	for v.abroad && v.region == v.lives {
		v.region = m.anyRegion()
	}
	if v.abroad && m.random.Float64() < m.Travel.TwoRegionShare {
		m.seconds = append(m.seconds, v.account)
	}
	return v
}

// step makes a visit's next operation.
func (m *model) step(v *visit) {
	if v.second && !v.abroad {
		*v = m.begin(false)
	}
	if a, from := v.account, v.region; m.random.Float64()*(m.ReadsPerWrite+1) >= 1 {
		m.read(a, from)
	} else {
		m.writes++
		m.write(a, from, m.now)
		if m.plainProbes && m.random.IntN(100) == 0 {
			m.after(2*time.Second, func() { m.probe(a, from) })
		}
	}
	switch {
	case m.random.Float64()*m.VisitOps >= 1 || v.second:
	case v.trip && v.awayVisits > 0:
		if v.awayVisits--; v.awayVisits == 0 {
			v.region, v.abroad = v.lives, false
		}
	case v.trip:
		m.trips++
		v.onTrip = false
		*v = m.begin(false)
	default:
		v.visits--
		*v = m.begin(false)
	}
}

func (m *model) probe(a *account, writer topology.Region) {
	for region := range topology.Region(len(m.Regions)) {
		if region != writer {
			m.read(a, region)
		}
	}
}

// unaware returns how long it is until a region hears of the last handoff.
func (m *model) unaware(a *account, region topology.Region) time.Duration {
	return a.movedAt + m.cluster.RTT[a.previous][region]/2 - m.now
}

func (m *model) homeSeenFrom(a *account, region topology.Region) topology.Region {
	if m.unaware(a, region) > 0 {
		return a.previous
	}
	return a.home
}

func (m *model) read(a *account, from topology.Region) {
	switch home := m.homeSeenFrom(a, from); {
	case !a.placed:
	case home == from:
		m.policies[home].Read(a.hash, m.now)
	case Worthwhile(m.cluster, home, from) && m.policies[from].Ask(a.hash, a.moved && a.previous == from, m.now):
		m.asks++
		m.after(m.cluster.RTT[from][home]/2, func() {
			if why := m.policies[home].Visit(a.hash, from, m.now); why != Stay && a.home == home {
				m.move(a, from, why)
			}
		})
	}
}

// write makes one attempt. One that misses the home is made again when its own
// region has heard of the handoff.
func (m *model) write(a *account, from topology.Region, began time.Duration) {
	home := m.homeSeenFrom(a, from)
	transit, best := m.cluster.RTT[from][home]/2, nearest(m.cluster, from)
	arrive := func() {
		if a.home != home {
			m.after(max(0, m.unaware(a, from)), func() { m.write(a, from, began) })
			return
		}
		wait := m.now - began + transit
		if home == from {
			wait += best
		}
		if wait > max(target, best) {
			m.slow++
		}
		why := m.policies[home].Write(a.hash, from, m.now)
		if !a.placed {
			a.placed, why = true, Placed
		}
		if why != Stay && home != from {
			m.move(a, from, why)
		}
	}
	if home == from {
		arrive()
		return
	}
	m.hops++
	m.after(transit, arrive)
}

func (m *model) move(a *account, to topology.Region, why Reason) {
	if why != Placed {
		m.moves++
	}
	from := a.home
	a.home, a.previous, a.movedAt, a.moved = to, from, m.now, true
	m.after(m.unaware(a, to), func() { m.policies[to].Arrived(a.hash, from, why, m.now) })
}
