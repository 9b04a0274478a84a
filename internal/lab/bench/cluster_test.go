package bench

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/pprof/profile"

	"github.com/homestead-db/homestead/internal/lab/bench/driver"
	"github.com/homestead-db/homestead/internal/lab/bench/results"
	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
	"github.com/homestead-db/homestead/internal/lab/workload"
	"github.com/homestead-db/homestead/internal/sys/diskem"
)

func TestRealClusterThroughANodesDeath(t *testing.T) {
	load := workload.Reference()
	load.Users, load.VisitOps, load.Phases[0].Seconds = 2000, 4, 4
	load.OrdersPerUser, load.HistoryShare = 3, 0.5
	load.OrdersPerHotUser, load.ReadMix.OrderPage, load.WriteMix.OrderStatus = 200, 20, 30
	load.Faults = []workload.Fault{{Do: workload.KillNode, Target: "eu-west/0", AtSeconds: 1, ForSeconds: 1}}
	load.Pass = workload.Pass{SafetyViolations: new(int64(0))}
	path := devtest.Start(t, dev.Options{Workload: load}).ManifestPath()

	o := Options{Workload: load, Rate: 1000, Name: "met", ProfileDir: t.TempDir(), Target: driver.Target{Protocol: driver.Homestead{}, FollowSlots: true}}
	if err := o.UseCluster(path, nil); err != nil {
		t.Fatal(err)
	}
	report := mustRun(t, o)
	requireSafe(t, report)
	if r := report.Recoveries[0]; r.WritableSeconds == nil || r.ReadySeconds == nil {
		t.Errorf("no recovery was seen: %+v", r)
	}
	if report.OpsPerCoreSecond == 0 || report.PeakRSSBytes == 0 || report.MovesPerTrip == nil {
		t.Errorf("the servers were not observed: %v operations a core-second, %d bytes", report.OpsPerCoreSecond, report.PeakRSSBytes)
	}
	for counter := range counterMetrics {
		if _, known := report.ServerTotals[counter]; !known && counter != results.Handovers {
			t.Errorf("the nodes have no metric for %s", counter)
		}
	}
	for _, name := range []string{"cpu.pprof", "allocs.pprof", "generator.pprof"} {
		data, _ := os.ReadFile(filepath.Join(o.ProfileDir, name))
		if p, err := profile.ParseData(data); err != nil || len(p.Sample) == 0 {
			t.Errorf("%s has no samples: %v", name, err)
		}
	}

	o.Name = ""
	load.Faults, load.Phases[0].Seconds, o.Reuse, o.ProfileDir = nil, 0.5, true, ""
	requireSafe(t, mustRun(t, o)) // over the statuses and indexes that the first run changed

	load.LossPercent = 1
	if err := o.UseCluster(path, nil); err == nil || !strings.Contains(err.Error(), "loss") {
		t.Errorf("a cluster without loss was accepted for a workload with it: %v", err)
	}
}

func TestSlowHardwareDelaysWrites(t *testing.T) {
	const slowMillis = 40
	for name, hardware := range map[string]workload.Hardware{"links": {LocalRTTMillis: slowMillis}, "disks": {SyncMillis: slowMillis}} {
		t.Run(name, func(t *testing.T) {
			report := runNearby(t, hardware, dev.Options{})
			if p50 := report.Writes.P50; p50 < slowMillis {
				t.Errorf("half of the writes took %v ms or less", p50)
			}
			if len(report.WriteWaits) != 3 {
				t.Fatalf("writes were not traced in both regions: %+v", report.WriteWaits)
			}
			if slowest := report.WriteWaits[0].Slowest; slowest["partner_commit"] < slowMillis || min(slowest["way_out"], slowest["way_back"]) < 0 || slowest["whole"] < slowest["partner_commit"] {
				t.Errorf("the delay does not show in the slowest writes: %v", slowest)
			}
			spreads := report.Stages[0].Spreads
			for _, stage := range []string{"home_commit", "abroad", "partner_commit"} {
				if spreads[stage].Mean < slowMillis {
					t.Errorf("the delay does not show in %s: %+v", stage, spreads[stage])
				}
			}
			for _, stage := range []string{"home_beat", "partner_beat", results.ReactorPass} {
				if spreads[stage].Count == 0 {
					t.Errorf("%s was not timed", stage)
				}
			}
		})
	}
}

func TestEmulatedDisksDelayAndCountWrites(t *testing.T) {
	dir, err := os.MkdirTemp(dev.MemoryDir, "homestead-test-")
	if err != nil {
		t.Skip("no folder in memory:", err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	report := runNearby(t, workload.Hardware{}, dev.Options{Dir: dir, EmulatedDisks: true})
	if got, least := report.Stages[0].Spreads["home_commit"].Mean, diskem.SyncTime.Seconds()*1000; float64(got) < least {
		t.Errorf("a commit took %v ms, and a sync alone takes %v", got, least)
	}
	if totals := report.ServerTotals; totals[results.Syncs] == 0 || totals[results.BytesWritten] < 4096*totals[results.Syncs] {
		t.Errorf("%v bytes were written in %v syncs", totals[results.BytesWritten], totals[results.Syncs])
	}
}

// runNearby runs a short load on two regions that are 1 ms apart.
func runNearby(t *testing.T, hardware workload.Hardware, cluster dev.Options) *results.Report {
	load := workload.Reference()
	load.StayHome()
	load.Regions, load.RTTMillis, load.RegionShare = []string{"a", "b"}, [][]float64{{0, 1}, {1, 0}}, []float64{0.5, 0.5}
	load.Users, load.Phases[0].Seconds, load.Hardware, cluster.Workload = 100, 0.5, hardware, load
	o := Options{Workload: load, Rate: 1000, Light: true, Target: driver.Target{Protocol: driver.Homestead{}, FollowSlots: true}}
	if err := o.UseCluster(devtest.Start(t, cluster).ManifestPath(), nil); err != nil {
		t.Fatal(err)
	}
	return mustRun(t, o)
}

func TestConnectionsThatDoNotPipelineThroughGatewaysWithTLS(t *testing.T) {
	load := workload.Reference()
	load.Regions, load.RTTMillis, load.RegionShare = []string{"a", "b"}, [][]float64{{0, 1}, {1, 0}}, []float64{0.5, 0.5}
	load.Users, load.VisitOps, load.Phases[0].Seconds = 2000, 4, 1
	cluster := devtest.Start(t, dev.Options{Workload: load, TLS: true, Gateways: true})
	secure, err := cluster.Manifest().ClientTLS()
	if err != nil || secure == nil {
		t.Fatal("the cluster has no authority:", err)
	}
	o := Options{Workload: load, Rate: 1000, Unpipelined: 100, Target: driver.Target{Protocol: driver.Homestead{}, TLS: secure}}
	if err := o.UseCluster(cluster.ManifestPath(), cluster.Manifest().GatewayAddrs()); err != nil {
		t.Fatal(err)
	}
	if processes := len(o.Servers.LocalProcesses()); processes != 8 {
		t.Errorf("%d processes are watched, of six nodes and two gateways", processes)
	}
	requireSafe(t, mustRun(t, o))
}
