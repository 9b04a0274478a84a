package bench

import (
	"math"
	"strconv"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/lab/bench/driver"
	"github.com/homestead-db/homestead/internal/lab/bench/ledger"
	"github.com/homestead-db/homestead/internal/lab/workload"
	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

// Visits need no timers. With exponential gaps and geometric lengths, a fixed
// number of visits is the same as one Poisson stream of operations in which
// each goes to a visit drawn uniformly, and is its last with a fixed chance. A
// visit that ends is replaced at once, so the rate is exact from the first
// millisecond of a phase.

const (
	// settlingWrites is how many writes at home it takes before a user who was
	// away, or is new, is trusted to have their home there.
	settlingWrites = 3
	// patientDraws is how often a draw is repeated to find a suitable user.
	patientDraws = 32

	// visitsDrawnAhead gives memory the time of half as many operations to answer.
	visitsDrawnAhead = 16
)

// An account is the state of a user who has been visited.
type account struct {
	ledger.Account
	user
	// Without a token, reads are held to earlier reads only on the same connection.
	// readSeen is what those on readOn have shown, in whichever visit.
	readSeen ledger.Session
	readOn   driver.ConnectionID

	visits    uint32 // under way, apart from a trip's
	unsettled uint8  // writes to go; see settlingWrites
	onTrip    bool
	abroad    bool // on a trip, and not yet on its visit home

	// tag holds the first tagBytes of the user's, which are all or none.
	tagBytes uint8
	tag      [28]byte
}

// A role is what a visit is part of.
type role uint8

const (
	atHome        role = iota
	onTrip             // including its visit home
	secondSession      // uses a traveller's account from home
)

// A visit is one session. A whole trip is one, too.
type visit struct {
	account *account // nil: not begun
	// seen is what the token stands for, if the session carries one. Otherwise it
	// is what the visit's writes and strong reads showed, on any connection.
	seen        ledger.Session
	token       []byte
	tokenAt     time.Duration // when it came
	generation  uint32        // tells a session from earlier ones in the same place
	awayVisits  uint16        // of a trip, still to finish
	role        role
	region      uint8
	tokenRegion uint8 // where the token came from
	carryToken  bool
}

// The kinds of visit that a worker draws from, in the order of visitMix.
const (
	byHotUser = iota
	byZipf
	byNewUser
	byTraveller
)

// visitMix returns the fraction of the whole run's visits in a phase that are
// the crowd's, by kind.
func (c *crowd) visitMix(w *workload.Workload, phase workload.Phase) []float64 {
	trips, newUsers := w.Travel.Share*w.Travel.VisitsPerAwayVisit(), w.NewUserShareIn(phase)
	return []float64{
		byHotUser:   w.HotShare * c.hotShare,
		byZipf:      max(0, 1-w.HotShare-trips-newUsers) * c.zipfShare,
		byNewUser:   newUsers * c.newShare,
		byTraveller: trips * c.tripShare,
	}
}

// enterPhase sets the worker's rate, its mixes and its number of visits.
func (w *worker) enterPhase(index int) {
	load, phase := w.Workload, w.Workload.Phases[index]
	w.phase = index

	reads, writes := w.rates(phase)
	r, m := load.ReadMix, load.WriteMix
	perRead := reads / max(r.Cart+r.Balance+r.Order+r.OrderPage, math.SmallestNonzeroFloat64)
	perWrite := writes / (m.CartSet + m.CartRemove + m.TopUp + m.Checkout + m.OrderStatus)
	w.kinds = newChooser([]float64{
		driver.ReadCart: r.Cart * perRead, driver.ReadBalance: r.Balance * perRead,
		driver.ReadOrder: r.Order * perRead, driver.ReadPage: r.OrderPage * perRead,
		driver.SetItem: m.CartSet * perWrite, driver.RemoveItem: m.CartRemove * perWrite,
		driver.TopUp: m.TopUp * perWrite, driver.Checkout: m.Checkout * perWrite, driver.SetStatus: m.OrderStatus * perWrite,
	}...)

	mix := w.crowd.visitMix(load, phase)
	w.underWay = newChooser(mix...)
	w.rate = (reads + writes) * w.underWay.total()
	// A trip is drawn once for all the visits that it brings.
	mix[byTraveller] /= load.Travel.VisitsPerAwayVisit() * float64(max(load.Travel.VisitsPerTrip, 1))
	w.starting = newChooser(mix...)

	count := max(1, int(math.Round(w.rate*load.ThinkMillis/1000)))
	for i := count; i < len(w.visits); i++ {
		w.visits[i].leave()
	}
	w.visits = w.visits[:count]
	for range w.upcoming {
		w.drawVisit()
	}
}

// drawVisit returns a visit that was drawn some operations ago. Visits and their accounts
// lie all over memory, so they are loaded while the operations in between are made.
func (w *worker) drawVisit() *visit {
	w.drawn++
	place, later := &w.upcoming[w.drawn%visitsDrawnAhead], &w.visits[w.random.IntN(len(w.visits))]
	v := *place
	*place = later
	prefetch.Value(&w.wanted, later)
	if soon := w.upcoming[(w.drawn+visitsDrawnAhead/2)%visitsDrawnAhead]; soon != nil && soon.account != nil {
		prefetch.Value(&w.wanted, soon.account)
	}
	if soon := len(w.spare) - visitsDrawnAhead/2; soon >= 0 && soon < w.coldSpares {
		prefetch.Value(&w.wanted, w.spare[soon])
	}
	w.wanted.Load()
	return v
}

// nextVisit returns the visit that makes the next operation.
func (w *worker) nextVisit() *visit {
	v := w.drawVisit()
	switch a := v.account; {
	case a == nil:
		w.begin(v, true)
	case v.role == atHome && a.onTrip, v.role == secondSession && !a.abroad:
		v.leave()
		w.begin(v, false)
	}
	return v
}

// maybeFinish ends the visit with the chance that gives it its mean length.
func (w *worker) maybeFinish(v *visit) {
	if w.random.Float64()*w.Workload.VisitOps >= 1 {
		return
	}
	switch {
	case v.role == onTrip && v.awayVisits > 0:
		if v.awayVisits--; v.awayVisits == 0 {
			v.region, v.account.abroad = v.account.home, false
		}
	case v.role == secondSession: // lasts as long as the traveller is abroad
	default:
		if v.role == onTrip && w.measuring() {
			w.counts.Trips++
		}
		v.leave()
		w.begin(v, false)
	}
}

func (v *visit) leave() {
	switch a := v.account; {
	case a == nil:
	case v.role == onTrip:
		a.onTrip, a.abroad = false, false
	case v.role == atHome:
		a.visits--
	}
	*v = visit{token: v.token[:0], generation: v.generation + 1}
}

// begin starts a session. One that fills a new place is taken to have been
// under way already, so that trips are at every stage from the start.
func (w *worker) begin(v *visit, underWay bool) {
	mix := w.starting
	if underWay {
		mix = w.underWay
	}
	if w.secondSessions.Len() > 0 {
		v.account, v.role = w.secondSessions.Pop(), secondSession
	}
	for draws := 0; v.account == nil; draws++ {
		switch mix.choose(w.random.Float64()) {
		case byHotUser:
			v.account = w.accountOf(w.crowd.drawHot(w.random))
		case byNewUser:
			v.account = w.newUser()
		case byTraveller:
			w.beginTrip(v, underWay)
		case byZipf:
			if a := w.accountOf(w.crowd.drawZipf(w.random)); !a.onTrip {
				v.account = a
			}
		}
		if v.account == nil && draws == patientDraws { // the whole crowd is travelling
			v.account = w.newUser()
		}
	}
	if v.role != onTrip {
		v.region = v.account.home
	}
	if v.role == atHome {
		v.account.visits++
	}
	v.tokenRegion = v.region
	v.carryToken = w.Tokens || v.role != atHome || w.timeline.mayEvacuate(v.region)
}

// beginTrip prefers a traveller who is not in the middle of a visit. Failing
// that, nextVisit ends the visits that the traveller has at home.
func (w *worker) beginTrip(v *visit, underWay bool) {
	a := w.accountOf(w.crowd.drawQuiet(w.random))
	for draws := 0; (a.onTrip || a.visits > 0) && draws < patientDraws; draws++ {
		a = w.accountOf(w.crowd.drawQuiet(w.random))
	}
	if a.onTrip {
		return
	}
	travel, regions := w.Workload.Travel, len(w.Workload.Regions)
	v.account, v.role, v.region, v.awayVisits = a, onTrip, a.home, uint16(travel.VisitsPerTrip)
	if underWay {
		v.awayVisits = uint16(w.random.IntN(travel.VisitsPerTrip + 1))
	}
	a.onTrip, a.abroad, a.unsettled = true, v.awayVisits > 0, settlingWrites
	if a.abroad {
		v.region = uint8((int(a.home) + 1 + w.random.IntN(regions-1)) % regions)
		if w.random.Float64() < travel.TwoRegionShare {
			w.secondSessions.Push(a)
		}
	}
}

func (w *worker) accountOf(u *user) *account {
	if u.account == nil {
		u.account = w.accounts.next()
		*u.account = account{Account: ledger.LoadedAccount(w.keyOf(u), w.shape(u)), user: *u}
	}
	return u.account
}

// newUser makes up an id within the worker's slots.
func (w *worker) newUser() *account {
	u := user{kind: newUser, home: uint8(w.homes.choose(w.random.Float64()))}
	if region := w.Workload.RegionIndex(w.Part.Region); region >= 0 {
		u.home = uint8(region)
	}
	for tag := make([]byte, 0, 32); u.id == 0 || u.slot < w.crowd.slots.First || u.slot >= w.crowd.slots.End; {
		w.lastNewID++
		u.id = w.lastNewID
		u.slot = partition.Slot(w.appendTag(tag, &u))
	}
	u.account = &account{Account: ledger.NewAccount(w.keyOf(&u), w.shape(&u)), user: u, unsettled: settlingWrites}
	w.newUsers = append(w.newUsers, u)
	return u.account
}

// tagOf returns a tag that must not be changed.
func (w *worker) tagOf(a *account) []byte {
	if a.tagBytes > 0 {
		return a.tag[:a.tagBytes]
	}
	tag := w.appendTag(a.tag[:0], &a.user)
	if len(tag) <= len(a.tag) {
		a.tagBytes = uint8(len(tag))
	}
	return tag
}

func (w *worker) appendTag(b []byte, u *user) []byte {
	if u.kind == newUser {
		return w.appendUnique(append(b, 'n'), u.id)
	}
	return w.Options.appendTag(b, u)
}

// appendUnique makes a name of n that no other worker, in any run, makes.
func (w *worker) appendUnique(b []byte, n uint32) []byte {
	return strconv.AppendUint(append(b, w.prefix...), uint64(n), 36)
}

func (w *worker) keyOf(u *user) uint64 {
	if u.kind == newUser {
		return ledger.Mix(w.nonce + uint64(u.id))
	}
	return ledger.Mix(w.Workload.Seed<<32 + uint64(u.id))
}
