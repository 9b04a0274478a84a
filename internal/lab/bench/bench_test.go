package bench

import (
	"context"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/homestead-db/homestead/internal/lab/bench/driver"
	"github.com/homestead-db/homestead/internal/lab/bench/ledger"
	"github.com/homestead-db/homestead/internal/lab/bench/results"
	"github.com/homestead-db/homestead/internal/lab/workload"
)

// busyOptions describes a short run in which everything happens often. Only
// safety is limited, since a test machine may be slow.
func busyOptions(store *fakeStore) Options {
	w := workload.Reference()
	w.Regions = []string{"0", "1", "2", "3"}
	w.Users, w.HotShare, w.ReadsPerWrite, w.VisitOps, w.ThinkMillis = 200, 0.1, 2, 8, 15
	w.Travel, w.NewUserShare = workload.Travel{Share: 0.3, VisitsPerTrip: 2, TwoRegionShare: 0.5}, 0.05
	w.Phases[0].Seconds, w.Pass = 2, workload.Pass{SafetyViolations: new(int64(0))}
	return Options{
		Workload: w, Rate: 1200, Untagged: true, Injector: store,
		Target: driver.Target{Protocol: fewConnections{}, Addrs: store.addrs, FollowSlots: true},
	}
}

func mustRun(t *testing.T, o Options) *results.Report {
	t.Helper()
	recording, err := Run(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	return recording.Report()
}

func requireSafe(t *testing.T, report *results.Report) {
	t.Helper()
	if report.SafetyViolations > 0 || report.Audited == 0 || report.Unaudited > 0 {
		t.Fatalf("%d reads audited, %d not; wrong answers:\n%s", report.Audited, report.Unaudited, strings.Join(report.Examples, "\n"))
	}
}

// TestRuns runs several cases on each core: each spends most of its time
// waiting out the staleness bound.
func TestRuns(t *testing.T) {
	cases := map[string]func(*testing.T){
		"honest":                                testHonestStore,
		"history":                               testHistory,
		"unreliable":                            testUnreliableStore,
		"reads that differ between connections": testConnectionsDiffer,
		"faults that meet":                      testFaultsThatMeet,
		"strong":                                func(t *testing.T) { testReadLevel(t, driver.Strong) },
		"reuse":                                 testReuse,
		"bounded":                               func(t *testing.T) { testReadLevel(t, driver.Bounded) },
		"awaits saving":                         testAwaitsSaving,
		"unpipelined":                           testUnpipelined,
		"region is killed":                      testRegionIsKilled,
		"parts that start on time":              func(t *testing.T) { testPartsMerge(t, "", time.Now().Add(8*time.Second)) },
		"parts that meet":                       func(t *testing.T) { testPartsMerge(t, "first", time.Time{}) },
	}
	stale := []ledger.Violation{ledger.StaleItem, ledger.LostItem, ledger.StaleBalance}
	for name, c := range map[string]struct {
		flaw flaw
		want []ledger.Violation // any of them
	}{
		"corrupts values":                 {corruptsValues, []ledger.Violation{ledger.Corrupt}},
		"mixes up users":                  {mixesUpUsers, []ledger.Violation{ledger.Corrupt}},
		"loses writes":                    {losesWrites, stale},
		"ignores ONCE":                    {ignoresOnce, []ledger.Violation{ledger.ExtraPayment}},
		"applies refused":                 {appliesRefused, []ledger.Violation{ledger.RefusedWrite, ledger.StaleItem}},
		"ignores tokens":                  {ignoresTokens, stale},
		"lags too far":                    {lagsTooFar, stale},
		"forgets local writes":            {forgetsLocalWrites, stale},
		"goes backward":                   {goesBackward, stale},
		"goes backward on one connection": {connectionsGoBackward, stale},
		"splits checkouts":                {splitsCheckouts, []ledger.Violation{ledger.LostOrder}},
		"aborts checkouts":                {abortsCheckouts, []ledger.Violation{ledger.WrongGuard}},
		"talks nonsense":                  {talksNonsense, []ledger.Violation{ledger.UnexpectedErr}},
	} {
		cases["catches a store that "+name] = func(t *testing.T) { testCatches(t, c.flaw, c.want) }
	}
	var running errgroup.Group
	running.SetLimit(4 * runtime.GOMAXPROCS(0))
	for _, name := range slices.Sorted(maps.Keys(cases)) {
		running.Go(func() error { t.Run(name, cases[name]); return nil })
	}
	_ = running.Wait()
}

// testCatches keeps the load on until a flaw shows. Some show only to a request
// that follows another's reply, and a busy machine makes few of those.
func testCatches(t *testing.T, f flaw, want []ledger.Violation) {
	var report *results.Report
	for seconds := 2.0; seconds <= 16; seconds *= 2 {
		o := busyOptions(startFake(t, 4, f))
		o.Workload.ReadMix.Balance, o.Workload.WriteMix.Checkout, o.Workload.WriteMix.TopUp = 60, 40, 30
		o.Workload.Phases[0].Seconds = seconds
		report = mustRun(t, o)
		if !report.Pass && slices.ContainsFunc(want, func(v ledger.Violation) bool { return report.Violations[string(v)] > 0 }) {
			return
		}
	}
	t.Fatalf("found %v, want one of %q", report.Violations, want)
}

func testHonestStore(t *testing.T) {
	store := startFake(t, 4, flawless)
	o := busyOptions(store)
	report := mustRun(t, o)
	requireSafe(t, report)
	if total := report.Reads.Count + report.Writes.Count; total < 2100 || total > 2700 {
		t.Errorf("scheduled %d operations, want about 2400", total)
	}
	if report.AwayWrites.Count == 0 || report.FirstWrites.Count == 0 || report.Probes.Count == 0 || report.Trips == 0 {
		t.Errorf("some kind of request was never made: %+v", report.Summary)
	}
	store.mu.Lock()
	if moves := store.commands["HS.MOVE"]; moves < 120 || moves > 180 {
		t.Errorf("the preload moved %d users, want the 150 or so whom the store has in the wrong region", moves)
	}
	store.mu.Unlock()
	o.Workload.Phases[0].Seconds = 0.3
	requireSafe(t, mustRun(t, o)) // over what the first run left behind
}

func testHistory(t *testing.T) {
	run := func(f flaw, historyShare float64) *results.Report {
		o := busyOptions(startFake(t, 4, f))
		o.Workload.OrdersPerUser, o.Workload.HistoryShare, o.Workload.OrderFormat = 10, historyShare, workload.JSON
		o.Workload.ReadMix.Order, o.Workload.Phases[0].Seconds = 200, 1
		return mustRun(t, o)
	}
	requireSafe(t, run(flawless, 0.5))
	requireSafe(t, run(losesHistory, 0))
	if report := run(losesHistory, 1); report.Violations[string(ledger.LostOrder)] == 0 {
		t.Errorf("found %v in a store that lost old orders", report.Violations)
	}
}

func testReuse(t *testing.T) {
	store := startFake(t, 4, flawless)
	o := busyOptions(store)
	o.Workload.OrdersPerUser, o.Workload.HistoryShare, o.Workload.Phases[0].Seconds, o.Reuse = 3, 0.5, 0.5, true
	if _, err := Run(t.Context(), o); err == nil || !strings.Contains(err.Error(), "no preload") {
		t.Fatalf("reusing an empty store: %v", err)
	}
	o.Reuse = false
	requireSafe(t, mustRun(t, o))
	var progress strings.Builder
	o.Reuse, o.Progress = true, &progress
	requireSafe(t, mustRun(t, o))
	var reset int
	_, count, _ := strings.Cut(progress.String(), "preload: reset ")
	if _, err := fmt.Sscan(count, &reset); err != nil || reset == 0 || reset >= o.Workload.Users || strings.Contains(progress.String(), "history") {
		t.Errorf("want only the changed users written again; got:\n%s", &progress)
	}
}

// slowSavers are servers that move on a second each time that their disks are looked at.
type slowSavers struct {
	Servers
	written, unsaved []float64
}

func (s *slowSavers) Unsaved(context.Context) float64 { return s.unsaved[0] }

func (s *slowSavers) Saving(context.Context) (bytes float64) {
	bytes, s.written, s.unsaved = s.written[0], s.written[1:], s.unsaved[1:]
	return bytes
}

func testAwaitsSaving(t *testing.T) {
	servers := &slowSavers{ // they rest, save the remainder, and then compact
		written: []float64{0, 0, 0, 0, 5e7, 6e7, 6.01e7, 6.02e7, 6.02e7, 6.02e7},
		unsaved: []float64{5e7, 5e7, 5e7, 5e7, 0, 0, 0, 0, 0, 0},
	}
	r := run{Options: &Options{Servers: servers, Progress: io.Discard}}
	if err := r.awaitSaving(t.Context()); err != nil || len(servers.written) != 1 {
		t.Errorf("stopped with %v to come, want three quiet seconds with nothing unsaved; %v", servers.written, err)
	}
}

func testUnreliableStore(t *testing.T) {
	report := mustRun(t, busyOptions(startFake(t, 4, unreliable)))
	requireSafe(t, report)
	if report.Retries == 0 || report.Writes.P99 < results.Millis(backoffs[0].Milliseconds()) {
		t.Errorf("%d retries, and a write p99 of %v ms that should include them", report.Retries, report.Writes.P99)
	}
}

func testConnectionsDiffer(t *testing.T) {
	o := busyOptions(startFake(t, 4, runsAhead))
	o.Workload.ReadMix.Balance, o.Workload.WriteMix.TopUp = 200, 200
	requireSafe(t, mustRun(t, o))
}

func testReadLevel(t *testing.T, level driver.Level) {
	store := startFake(t, 4, flawless)
	o := busyOptions(store)
	o.ReadLevel = level
	requireSafe(t, mustRun(t, o))
	store.mu.Lock()
	defer store.mu.Unlock()
	if plain := store.commands["GET"] + store.commands["HGETALL"]; plain > 0 {
		t.Errorf("%d reads were sent without a level", plain)
	}
}

func testUnpipelined(t *testing.T) {
	store := startFake(t, 4, flawless)
	o := busyOptions(store)
	o.Unpipelined = 200
	requireSafe(t, mustRun(t, o))
	store.mu.Lock()
	defer store.mu.Unlock()
	if store.connections < o.Unpipelined {
		t.Errorf("opened %d connections, want %d", store.connections, o.Unpipelined)
	}
}

func testRegionIsKilled(t *testing.T) {
	store := startFake(t, 4, flawless)
	o := busyOptions(store)
	o.Workload.Faults = []workload.Fault{
		{Do: workload.KillRegion, Target: "3", AtSeconds: 0.3, ForSeconds: 100},
		{Do: workload.CapLink, Target: "0:1", AtSeconds: 0.5, ForSeconds: 0.5, CapRatio: 1},
	}
	report := mustRun(t, o)
	requireSafe(t, report)
	store.mu.Lock()
	defer store.mu.Unlock()
	if want := []string{"cap 0 1 1", "heal 0 1", "kill 3", "start 3"}; !slices.Equal(slices.Sorted(slices.Values(store.faults)), want) {
		t.Errorf("injected %q, want %q", store.faults, want)
	}
	if dead, refuge := report.Regions[3].Reads.Count, report.Regions[2].Reads.Count; 2*dead > refuge {
		t.Errorf("%d reads in the dead region and %d in the nearest: its callers did not move", dead, refuge)
	}
	if r := report.Recoveries[0]; r.WritableSeconds == nil || r.WritableAgainSeconds == nil {
		t.Errorf("no recovery was seen: %+v", r)
	}
}

func testFaultsThatMeet(t *testing.T) {
	store := startFake(t, 4, flawless)
	o := busyOptions(store)
	o.Workload.Faults = []workload.Fault{
		{Do: workload.CutRegion, Target: "0", AtSeconds: 0.1, ForSeconds: 0.4},
		{Do: workload.CutLink, Target: "0:1", AtSeconds: 0.2, ForSeconds: 100},
		{Do: workload.KillNode, Target: "2/0", AtSeconds: 0.3, ForSeconds: 0.1},
		{Do: workload.PauseNode, Target: "2/0", AtSeconds: 0.1, ForSeconds: 0.2},
	}
	requireSafe(t, mustRun(t, o))
	store.mu.Lock()
	defer store.mu.Unlock()
	want := []string{"cut 0", "cut 0 1", "heal 0 1", "heal 2 0", "heal 3 0", "kill 2/0", "pause 2/0", "resume 2/0", "start 2/0"}
	if !slices.Equal(slices.Sorted(slices.Values(store.faults)), want) || slices.Index(store.faults, "kill 2/0") < slices.Index(store.faults, "resume 2/0") {
		t.Errorf("injected %q, want %q with the pause over before the kill", store.faults, want)
	}
}

func testPartsMerge(t *testing.T, name string, start time.Time) {
	store, dir := startFake(t, 4, flawless), t.TempDir()
	var o Options
	var (
		paths      []string
		generators sync.WaitGroup
	)
	for i := range 8 {
		o = busyOptions(store)
		o.Name, o.Start, o.Part = name, start, results.Part{Index: i % 2, Count: 2, Region: o.Workload.Regions[i/2]}
		path := filepath.Join(dir, fmt.Sprint(i))
		paths = append(paths, path)
		own := o
		generators.Go(func() {
			recording, err := Run(t.Context(), own)
			if err == nil {
				err = recording.Save(path)
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	generators.Wait()
	merged, err := results.MergeFiles(paths)
	if err != nil {
		t.Fatal(err)
	}
	report := merged.Report()
	requireSafe(t, report)
	if total := report.Reads.Count + report.Writes.Count; total < 2100 || total > 2700 {
		t.Errorf("the parts scheduled %d operations, want about 2400", total)
	}
	if _, err := Run(t.Context(), o); err == nil {
		t.Error("a part ran again under the same name or start")
	}
	for _, bad := range [][]string{paths[1:], append(paths, paths[0])} {
		if _, err := results.MergeFiles(bad); err == nil {
			t.Errorf("merged %d files of 8 parts", len(bad))
		}
	}
}
