package workload

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/stalls"
)

// Limits on a workload's sizes.
const (
	MaxUsers = 1_000_000_000
	// MinPayloadBytes leaves room for the stamp by which a payload is checked.
	MinPayloadBytes = 16
	MaxPayloadBytes = 1 << 20
	// MinJSONOrderBytes leaves room for an address and an item.
	MinJSONOrderBytes = 400
	MaxOrdersPerUser  = 1_000_000
	MaxSeconds        = 6 * 60 * 60
)

// slack absorbs rounding in sums of shares and of seconds.
const slack = 1e-6

// problems collects everything that is wrong with a file, so that one attempt
// shows it all.
type problems []error

func (p *problems) require(ok bool, format string, args ...any) {
	if !ok {
		*p = append(*p, fmt.Errorf(format, args...))
	}
}

func (p *problems) between(field string, value, low, high float64) {
	p.require(value >= low && value <= high, "%s is %.10g, and must be from %.10g to %.10g", field, value, low, high)
}

// Validate reports every field that is out of range or contradicts another.
func (w *Workload) Validate() error {
	var p problems
	w.validateMap(&p)
	w.validateUsers(&p)
	w.validateOrders(&p)
	w.validateVisits(&p)
	w.validatePhases(&p)
	w.validateFaults(&p)
	w.validatePass(&p)
	return errors.Join(p...)
}

func (w *Workload) validateMap(p *problems) {
	n := len(w.Regions)
	p.between("the number of regions", float64(n), 2, topology.MaxRegions)
	for i, name := range w.Regions {
		odd := strings.ContainsFunc(name, func(r rune) bool {
			return (r < 'a' || r > 'z') && (r < 'A' || r > 'Z') && (r < '0' || r > '9') && r != '-' && r != '_'
		})
		p.require(name != "" && len(name) <= 32 && !odd, "region %q must be 1 to 32 letters, digits, - or _", name)
		p.require(w.RegionIndex(name) == i, "region %q is listed twice", name)
	}
	p.between("loss_percent", w.LossPercent, 0, 50)
	p.between("jitter_ms", w.JitterMillis, 0, 10_000)
	p.between("local_rtt_ms", w.LocalRTTMillis, 0, 1000)
	p.between("sync_ms", w.SyncMillis, 0, 1000)
	p.between("stall_ms", w.StallMillis, 0, 500)
	if len(w.RTTMillis) != n || slices.ContainsFunc(w.RTTMillis, func(row []float64) bool { return len(row) != n }) {
		p.require(false, "rtt_ms must have %d rows of %d", n, n)
		return
	}
	for a := range n {
		p.require(w.RTTMillis[a][a] == 0, "rtt_ms[%d][%d] must be 0", a, a)
		for b := range a {
			p.between(fmt.Sprintf("rtt_ms[%d][%d]", a, b), w.RTTMillis[a][b], 0, 10_000)
			p.require(w.RTTMillis[a][b] == w.RTTMillis[b][a], "rtt_ms[%d][%d] differs from rtt_ms[%d][%d]", a, b, b, a)
		}
	}
}

func (w *Workload) validateUsers(p *problems) {
	p.between("users", float64(w.Users), 1, MaxUsers)
	p.require(len(w.RegionShare) == len(w.Regions), "region_share must have one share for each region")
	p.require(math.Abs(p.weights("region_share", w.RegionShare...)-1) < 0.011, "region_share must add up to 1")
	p.between("zipf", w.Zipf, 0, 4)
	p.between("hot_users", float64(w.HotUsers), 0, float64(w.Users))
	p.between("hot_share", w.HotShare, 0, 1)
	p.require(w.HotShare == 0 || w.HotUsers > 0, "hot_share needs hot_users")
	p.require(w.HotShare == 1 || w.HotUsers < w.Users, "hot_share must be 1 when every user is hot")
}

// weights checks a list of weights and returns their sum.
func (p *problems) weights(field string, weights ...float64) (sum float64) {
	for _, weight := range weights {
		p.between("a weight in "+field, weight, 0, 1e9)
		sum += weight
	}
	return sum
}

func (w *Workload) validateOrders(p *problems) {
	p.require(w.OrderFormat == Noise || w.OrderFormat == JSON, "order_format must be %q or %q", Noise, JSON)
	least := float64(MinPayloadBytes)
	if w.OrderFormat == JSON {
		least = MinJSONOrderBytes
	}
	p.between("order_bytes", float64(w.OrderBytes), least, MaxPayloadBytes)
	p.between("orders_per_user", float64(w.OrdersPerUser), 1, MaxOrdersPerUser)
	p.between("orders_per_hot_user", float64(w.OrdersPerHotUser), 0, MaxOrdersPerUser)
	p.require(w.OrdersPerHotUser == 0 || w.HotUsers > 0, "orders_per_hot_user needs hot_users")
	p.between("history_share", w.HistoryShare, 0, 1)
}

func (w *Workload) validateVisits(p *problems) {
	p.between("reads_per_write", w.ReadsPerWrite, 0, 1e9)
	reads := p.weights("read_mix", w.ReadMix.Cart, w.ReadMix.Balance, w.ReadMix.Order, w.ReadMix.OrderPage)
	p.require(reads > 0 || w.ReadsPerWrite == 0, "read_mix needs a positive weight")
	writes := p.weights("write_mix", w.WriteMix.CartSet, w.WriteMix.CartRemove, w.WriteMix.TopUp, w.WriteMix.Checkout)
	p.require(writes > 0, "write_mix needs a positive weight")
	p.between("write_mix.order_status, which changes each checkout's order twice at most,", w.WriteMix.OrderStatus, 0, 2*w.WriteMix.Checkout)
	p.between("cart_item_bytes", float64(w.CartItemBytes), MinPayloadBytes, MaxPayloadBytes)
	p.between("visit_ops", w.VisitOps, 1, 1e6)
	p.between("think_ms", w.ThinkMillis, 0, 600_000)
	p.between("travel.share", w.Travel.Share, 0, 1)
	p.between("travel.two_region_share", w.Travel.TwoRegionShare, 0, 1)
	if w.Travel.Share > 0 {
		p.between("travel.visits_per_trip", float64(w.Travel.VisitsPerTrip), 1, 10_000)
	}
	p.between("new_user_share", w.NewUserShare, 0, 1)
}

// VisitsPerAwayVisit returns how many visits a trip brings in all, with its
// visit home and its second session, for each one that it makes abroad.
func (t Travel) VisitsPerAwayVisit() float64 {
	if t.VisitsPerTrip < 1 {
		return 1
	}
	return 1 + t.TwoRegionShare + 1/float64(t.VisitsPerTrip)
}

func (w *Workload) validatePhases(p *problems) {
	p.require(len(w.Phases) > 0, "phases needs at least one phase")
	p.between("the phases' total of seconds", w.Seconds(), 0, MaxSeconds)
	for i, phase := range w.Phases {
		field := fmt.Sprintf("phases[%d]", i)
		p.between(field+".seconds", phase.Seconds, 0.1, MaxSeconds)
		p.between(field+".read_load", phase.ReadLoad, 0, 1000)
		p.between(field+".write_load", phase.WriteLoad, 0, 1000)
		p.require(phase.ReadLoad*w.ReadsPerWrite+phase.WriteLoad > 0, "%s has no load", field)
		if phase.NewUserShare != nil {
			p.between(field+".new_user_share", *phase.NewUserShare, 0, 1)
		}
		taken := w.HotShare + w.NewUserShareIn(phase) + w.Travel.Share*w.Travel.VisitsPerAwayVisit()
		p.require(taken <= 1+slack, "in %s, hot users, new users and trips would make %.4g of all visits", field, taken)
	}
}

func (w *Workload) validateFaults(p *problems) {
	for i, share := range w.StallShares {
		p.between(fmt.Sprintf("stall_shares[%d]", i), share, 0, stalls.MostShare)
	}
	for i, f := range w.Faults {
		field := fmt.Sprintf("faults[%d]", i)
		_, err := w.TargetOf(f)
		p.require(err == nil, "%s: %w", field, err)
		p.require(f.AtSeconds >= 0 && f.AtSeconds < w.Seconds(), "%s.at_s must fall within the phases", field)
		p.require(f.ForSeconds > 0 && f.ForSeconds <= MaxSeconds, "%s.for_s must be above 0, and at most %d", field, MaxSeconds)
		if f.Do == CapLink {
			p.between(field+".cap_ratio", f.CapRatio, 0.001, 1000)
		} else {
			p.require(f.CapRatio == 0, "%s.cap_ratio only applies to cap_link", field)
		}
		for j, earlier := range w.Faults[:i] {
			overlap := f.AtSeconds+slack < earlier.AtSeconds+earlier.ForSeconds && earlier.AtSeconds+slack < f.AtSeconds+f.ForSeconds
			p.require(!overlap || !w.interfere(f, earlier), "%s overlaps faults[%d] on the same node or link", field, j)
		}
	}
}

func (w *Workload) validatePass(p *problems) {
	pass := w.Pass
	optional := func(field string, limit *float64, high float64) {
		if limit != nil {
			p.between("pass."+field, *limit, 0, high)
		}
	}
	const maxMillis = 1e6
	p.require(pass.SafetyViolations == nil || *pass.SafetyViolations >= 0, "pass.safety_violations must not be negative")
	optional("write_p99_ms", pass.WriteP99Millis, maxMillis)
	optional("window_write_p99_ms", pass.WindowWriteP99Millis, maxMillis)
	optional("read_p99_ms", pass.ReadP99Millis, maxMillis)
	optional("away_write_p99_ms", pass.AwayWriteP99Millis, maxMillis)
	optional("first_write_p99_ms", pass.FirstWriteP99Millis, maxMillis)
	optional("refused_share", pass.RefusedShare, 1)
	optional("recover_s", pass.RecoverSeconds, MaxSeconds)
	optional("flood_load", pass.FloodLoad, 1000)
	optional("settle_s", pass.SettleSeconds, MaxSeconds)
	optional("flood_read_p99_ms", pass.FloodReadP99Millis, maxMillis)
	optional("flood_write_p99_ms", pass.FloodWriteP99Millis, maxMillis)
	optional("return_read_p99_ms", pass.ReturnReadP99Millis, maxMillis)
	p.require(len(w.Faults) > 0 || pass.ReturnReadP99Millis == nil, "pass.return_read_p99_ms needs a fault")
	floods := slices.ContainsFunc(w.Phases, func(phase Phase) bool { return phase.Flood })
	p.require(floods || pass.FloodLoad == nil && pass.SettleSeconds == nil, "pass.flood_load and pass.settle_s need a phase that is a flood")
	p.require(floods || pass.FloodReadP99Millis == nil && pass.FloodWriteP99Millis == nil, "pass.flood_read_p99_ms and pass.flood_write_p99_ms need a phase that is a flood")
	p.require(pass.Incidents == nil || *pass.Incidents >= 0, "pass.incidents must not be negative")
	p.require(pass.HomeWriteP99Millis == nil || len(pass.HomeWriteP99Millis) == len(w.Regions),
		"pass.home_write_p99_ms must have a limit or null for each region")
	for _, limit := range pass.HomeWriteP99Millis {
		optional("home_write_p99_ms", limit, maxMillis)
	}
	for _, target := range slices.Sorted(maps.Keys(pass.DegradedHomeWriteP99Millis)) {
		limits := pass.DegradedHomeWriteP99Millis[target]
		field := fmt.Sprintf("degraded_home_write_p99_ms[%q]", target)
		p.require(slices.ContainsFunc(w.Faults, func(f Fault) bool { return f.Target == target }), "pass.%s names no fault's target", field)
		p.require(len(limits) == len(w.Regions), "pass.%s must have a limit or null for each region", field)
		for _, limit := range limits {
			optional(field, limit, maxMillis)
		}
	}
}
