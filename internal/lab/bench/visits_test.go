package bench

import (
	"math"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/lab/bench/driver"
	"github.com/homestead-db/homestead/internal/lab/bench/results"
	"github.com/homestead-db/homestead/internal/lab/workload"
)

func requireNear(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if math.Abs(got-want) > tolerance*want {
		t.Errorf("%s is %.4g, want %.4g", what, got, want)
	}
}

func TestVisitsFollowTheWorkload(t *testing.T) {
	load := workload.Reference()
	load.Users, load.NewUserShare, load.Travel.TwoRegionShare, load.VisitOps = 100_000, 0.02, 0.2, 5
	load.RegionShare = []float64{0.4, 0.3, 0.2, 0.1}
	o := &Options{Workload: load, Rate: 20_000}
	r := &run{Options: o, router: &driver.Router{}, timeline: newTimeline(load), homes: newChooser(load.RegionShare...)}

	var rate, abroad, second, fresh, hot, inFirstRegion, busiest float64
	for i, crowd := range divideUsers(o, 3) {
		w := newWorker(r, crowd, uint64(i), 0)
		w.enterPhase(0)
		rate += w.rate
		ranks := map[uint32]int{}
		for rank, u := range crowd.users[:crowd.quiet] {
			ranks[u.id] = rank
		}
		for range int(w.rate * 100) {
			v := w.nextVisit()
			a := v.account
			rank, busy := ranks[a.id]
			busy = busy && a.kind != newUser
			switch {
			case v.role == atHome && a.onTrip:
				t.Fatal("a traveller made another visit")
			case v.role != atHome && (busy || !v.carryToken):
				t.Fatal("a busy user travelled, or a traveller had no token")
			case v.region != a.home:
				abroad++
			case v.role == secondSession:
				second++
			case a.kind == newUser:
				fresh++
			case busy && rank < crowd.hot:
				hot++
			case busy:
				busiest++
			}
			if a.home == 0 {
				inFirstRegion++
			}
			w.maybeFinish(v)
		}
	}
	total := 100 * rate
	requireNear(t, "the rate", rate, o.Rate, 1e-9)
	requireNear(t, "the share abroad", abroad/total, 0.05, 0.06)
	requireNear(t, "the share of second sessions", second/total, 0.05*0.2, 0.1)
	requireNear(t, "the share of new users", fresh/total, 0.02, 0.06)
	requireNear(t, "the share of hot users", hot/total, 0.01, 0.06)
	requireNear(t, "the first region's share", inFirstRegion/total, 0.4, 0.06)
	// Under Zipf's law the busiest 1% make about 0.01^(1-s) of the visits.
	requireNear(t, "the busiest users' share", busiest/total, 0.9*math.Pow(0.01, 1-load.Zipf), 0.1)
}

func TestPartsShareOutTheUsers(t *testing.T) {
	load := workload.Reference()
	load.Users = 10_000
	seen := map[uint32]bool{}
	for _, region := range load.Regions {
		for index := range 3 {
			for _, crowd := range divideUsers(&Options{Workload: load, Part: results.Part{Index: index, Count: 3, Region: region}}, 2) {
				for _, u := range crowd.users {
					if seen[u.id] || load.Regions[u.home] != region {
						t.Fatalf("user %d is in two parts, or the wrong region's", u.id)
					}
					seen[u.id] = true
				}
			}
		}
	}
	if len(seen) != load.Users {
		t.Fatalf("the parts have %d users of %d", len(seen), load.Users)
	}
}

func TestTimelineWaivesOnlyAroundFaults(t *testing.T) {
	load := workload.Reference()
	load.Faults = []workload.Fault{
		{Do: workload.KillRegion, Target: "us-east", AtSeconds: 10, ForSeconds: 10},
		{Do: workload.CutRegion, Target: "eu-north", AtSeconds: 30, ForSeconds: 10},
		{Do: workload.CapLink, Target: "us-west:us-east", AtSeconds: 45, ForSeconds: 10, CapRatio: 1},
	}
	load.Pass.RecoverSeconds = new(3.0)
	load.Pass.DegradedHomeWriteP99Millis = map[string][]*float64{"us-east": make([]*float64, 4)}
	line := newTimeline(load)
	usual, waived := results.Condition{}, results.Condition{Waived: true}
	for _, c := range []struct {
		at     float64
		region uint8
		want   results.Condition
	}{
		{9, 0, usual}, {9.95, 0, waived}, {12, 0, waived}, {14, 0, results.Condition{Degraded: 1}}, {22, 0, waived},
		{24, 0, usual}, {35, 0, usual}, {35, 3, waived}, {44, 3, usual}, {50, 2, waived}, {59, 2, usual},
	} {
		if got := line.condition(0, c.region, seconds(c.at), seconds(c.at+0.1)); got != c.want {
			t.Errorf("at %v s in region %d: got %+v, want %+v", c.at, c.region, got, c.want)
		}
	}
	if during, after := line.refuge(1, 15*time.Second), line.refuge(1, 20*time.Second); during != 0 || after != 1 {
		t.Errorf("us-east's callers are in region %d during its fault, and %d after", during, after)
	}
}

func TestReadsWithTokensArePipelinedUnlessLikelyToWait(t *testing.T) {
	for _, c := range []struct {
		kind           driver.Kind
		foreign, early bool
		want           driver.Lane
	}{
		{driver.ReadCart, false, false, driver.Reads},
		{driver.ReadCart, true, false, driver.DetourReads},
		{driver.ReadCart, true, true, driver.Unpredictable},
		{driver.SetItem, true, false, driver.Unpredictable},
	} {
		op := operation{Request: driver.Request{Kind: c.kind, Session: true}, course: course{account: &account{}, foreignToken: c.foreign, earlyToken: c.early}}
		if got := op.lane(); got != c.want {
			t.Errorf("%+v goes in lane %d", c, got)
		}
	}
}
