package dev

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/port"
	"github.com/homestead-db/homestead/internal/lab/workload"
	"github.com/homestead-db/homestead/internal/node/config"
	"github.com/homestead-db/homestead/internal/storage/marks"
)

// These tests are of the supervisor, so the test binary stands in for the
// nodes. It also plays a supervisor, for the test that kills one.
func TestMain(m *testing.M) {
	var err error
	switch args := os.Args[1:]; {
	case len(args) == 3 && args[0] == "node":
		err = playNode(args[2])
	case len(args) == 2 && args[0] == "supervisor":
		if _, err = Start(context.Background(), Options{Dir: args[1]}); err == nil {
			time.Sleep(time.Minute)
		}
	default:
		os.Exit(m.Run())
	}
	fmt.Println(err)
	os.Exit(1)
}

func playNode(path string) error {
	p, err := config.Load(path)
	if err != nil {
		return err
	}
	if complaint, err := os.ReadFile(filepath.Join(p.Dir, "complaint")); err == nil {
		return errors.New(string(complaint))
	}
	client, err := net.Listen("tcp", p.ClientListen)
	if err != nil {
		return err
	}
	defer func() { _ = client.Close() }()
	return http.ListenAndServe(p.HTTPListen, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got error %v, want one with %q", err, want)
	}
}

func await(t *testing.T, what string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("timed out waiting for", what)
		}
	}
}

func start(t *testing.T, o Options) *Cluster {
	t.Helper()
	c, err := Start(t.Context(), o)
	check(t, err)
	t.Cleanup(func() { check(t, c.Stop()) })
	return c
}

func published(dir string) *Manifest { return must(ReadManifest(filepath.Join(dir, ManifestName))) }

func listens(n ManifestNode) bool {
	conn, err := net.Dial("tcp", n.Addr)
	return err == nil && conn.Close() == nil
}

func TestNodeFaultsAreInForceOnReturn(t *testing.T) {
	dir := filepath.Join(t.TempDir(), strings.Repeat("too long for a socket's path ", 5))
	start(t, Options{Dir: dir})
	first := published(dir).Nodes[4]
	data := filepath.Join(first.Dir, "data")
	check(t, os.WriteFile(data, nil, 0o600))

	for _, step := range []struct {
		verb, target string
		want         string // the initials of the states in us-east
	}{
		{"pause", "us-east/1", "rpr"},
		{"start", "us-east", "rpr"},
		{"resume", "us-east-2", "rrr"},
		{"pause", "us-east", "ppp"},
		{"kill", "us-east-2", "psp"},
		{"resume", "us-east", "rsr"},
		{"start", "us-east", "rrr"},
	} {
		check(t, Fault(dir, step.verb, step.target))
		got := ""
		for _, n := range published(dir).NodesIn("us-east") {
			got += string(n.State[:1])
			if alive := syscall.Kill(n.PID, 0) == nil; alive != (n.State != Stopped) {
				t.Errorf("%s is %s, but alive is %v", n.Name, n.State, alive)
			}
		}
		if got != step.want {
			t.Fatalf("after %s %s, the states are %s, want %s", step.verb, step.target, got, step.want)
		}
	}
	await(t, "the restarted node to listen where it did", func() bool { return listens(first) })
	must(os.Stat(data))

	check(t, Fault(dir, "wipe", "us-east"))
	if left := must(os.ReadDir(first.Dir)); len(left) > 0 || listens(first) {
		t.Errorf("the wiped node listens, or kept %v", left)
	}
}

func TestAStalledNodeCountsAsRunningUntilItIsPaused(t *testing.T) {
	dir := t.TempDir()
	start(t, Options{Dir: dir})
	node := published(dir).Nodes[4]
	stopped := func() bool {
		return strings.Contains(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID)))), "State:\tT")
	}
	for _, words := range [][]string{{}, {node.Name}, {"0.5"}, {node.Name, "0"}, {node.Name, "1"}, {node.Name, "NaN"}} {
		wantError(t, Fault(dir, "stall", words...), "stall needs")
	}
	check(t, Fault(dir, "stall", node.Name, node.Region, "0.5"))
	for range 3 {
		await(t, "a stall", stopped)
		if state := published(dir).Nodes[4].State; state != Running {
			t.Fatalf("it is %s", state)
		}
		await(t, "its end", func() bool { return !stopped() })
	}
	check(t, Fault(dir, "pause", node.Name))
	wantError(t, Fault(dir, "stall", node.Name, "0.5"), "is paused")
	if !stopped() {
		t.Error("a stall ended its pause")
	}
}

func TestOnlyALossOfPowerDropsMarks(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("marks last only on Linux")
	}
	dir := t.TempDir()
	start(t, Options{Dir: dir})
	instance := func(node int) uint64 {
		table := must(marks.Open(published(dir).Nodes[node].Dir, "test", 1))
		check(t, table.Close())
		return table.Instance
	}
	for verb, want := range map[string]struct {
		drops bool
		state State
	}{"kill": {false, Stopped}, "power-off": {true, Stopped}, "reboot": {true, Running}} {
		victim, neighbour := instance(0), instance(1)
		check(t, Fault(dir, verb, "us-west-1"))
		if dropped, state := instance(0) != victim, published(dir).Nodes[0].State; dropped != want.drops || state != want.state {
			t.Errorf("after %s the node is %s, and dropped marks is %v", verb, state, dropped)
		}
		if instance(1) != neighbour {
			t.Errorf("%s dropped another node's marks", verb)
		}
	}
}

func TestNodeKilledAndErasedFromOutside(t *testing.T) {
	dir := t.TempDir()
	start(t, Options{Dir: dir})
	for range 20 {
		n := published(dir).Nodes[0]
		check(t, syscall.Kill(n.PID, syscall.SIGKILL))
		check(t, os.RemoveAll(n.Dir))
		check(t, Fault(dir, "start", n.Name))
		if now := published(dir).Nodes[0]; now.PID == n.PID || now.State != Running {
			t.Fatalf("not restarted: %+v", now)
		}
	}
	check(t, syscall.Kill(published(dir).Nodes[0].PID, syscall.SIGKILL))
	await(t, "the manifest to show it", func() bool { return published(dir).Nodes[0].State == Stopped })
}

func TestLinkFaults(t *testing.T) {
	c := start(t, Options{Dir: t.TempDir()})
	for _, step := range []struct{ fault, want string }{
		{"cut us-east", "01 10 12 13 21 31"},
		{"heal us-east eu-west", "01 10 13 31"},
		{"cut eu-west:eu-north", "01 10 13 23 31 32"},
		{"heal us-east", "23 32"},
		{"heal", ""},
		{"cut-from us-west", "01 02 03"},
		{"cut-to eu-west eu-north", "01 02 03 32"},
		{"cap us-west:us-east 1MB", "01 02 03 32"},
	} {
		words := strings.Fields(step.fault)
		check(t, Fault(c.Dir(), words[0], words[1:]...))
		var cuts []string
		for from := range topology.Region(4) {
			for to := range topology.Region(4) {
				if from != to && c.links.Between(from, to).IsCut() {
					cuts = append(cuts, fmt.Sprintf("%d%d", from, to))
				}
			}
		}
		if got := strings.Join(cuts, " "); got != step.want {
			t.Errorf("after %q the cuts are %q, want %q", step.fault, got, step.want)
		}
	}
}

func TestBadFaultsDoNothing(t *testing.T) {
	c := start(t, Options{Dir: t.TempDir()})
	for fault, want := range map[string]string{
		"smash us-west":             "not one of kill",
		"kill":                      "needs a node or a region",
		"kill us-west mars":         `"mars" is neither`,
		"kill us-west/3":            "from 0 to 2",
		"cut":                       "takes one region",
		"cut us-west-1":             "no region",
		"cut us-west us-west":       "named twice",
		"cap us-west us-east":       "bytes a second",
		"cap us-west us-east quick": "not a size",
	} {
		words := strings.Fields(fault)
		wantError(t, Fault(c.Dir(), words[0], words[1:]...), want)
	}
	if slices.ContainsFunc(c.Manifest().Nodes, func(n ManifestNode) bool { return n.State != Running }) {
		t.Error("a node was hit")
	}
	check(t, c.Stop())
	wantError(t, Fault(c.Dir(), "heal"), "no homestead dev is running")
}

func TestResume(t *testing.T) {
	dir := t.TempDir()
	w := workload.Reference()
	w.Regions, w.RTTMillis, w.LossPercent = []string{"a", "b"}, [][]float64{{0, 9}, {9, 0}}, 1
	c := start(t, Options{Dir: dir, Nodes: 4, Workload: w})
	before := published(dir)
	_, err := Start(t.Context(), Options{Dir: dir})
	wantError(t, err, "another homestead dev")
	check(t, Fault(dir, "pause", "a"))
	check(t, Fault(dir, "cut", "a"))
	check(t, c.Stop())
	if _, err := os.Stat(c.ManifestPath()); err == nil || slices.ContainsFunc(before.Nodes, listens) {
		t.Error("the manifest or a node outlived Stop")
	}

	for want, o := range map[string]Options{
		"4 nodes a region, not 3":  {Dir: dir, Nodes: 3},
		"8 shards, not 2":          {Dir: dir, Shards: 2},
		`regions ["a" "b"], not`:   {Dir: dir, Workload: workload.Reference()},
		"has 3 to 250 nodes":       {Dir: dir, Nodes: 2},
		"choose another base port": {Dir: dir, BasePort: 65535},
	} {
		_, err := Start(t.Context(), o)
		wantError(t, err, want)
	}

	c = start(t, Options{Dir: dir})
	after := published(dir)
	if after.ID != before.ID || after.LossPercent != 1 || len(after.Nodes) != 8 || c.links.Between(0, 1).IsCut() {
		t.Errorf("resumed %+v as %+v", before, after)
	}
	gateway := must(config.Load(filepath.Join(dir, "gateway-b.toml")))
	if !gateway.IsGateway() || gateway.Self.Region != 1 || gateway.ClientListen != after.Gateways[1].Addr {
		t.Errorf("the gateway is %+v", gateway.Self)
	}

	check(t, c.Stop())
	check(t, os.WriteFile(filepath.Join(after.Nodes[5].Dir, "complaint"), []byte("my disk is on fire"), 0o600))
	_, err = Start(t.Context(), Options{Dir: dir})
	wantError(t, err, "my disk is on fire")
}

func TestResumingLeavesAnotherClustersPortsAlone(t *testing.T) {
	if !port.CanShare {
		t.Skip("only Linux keeps ports reserved")
	}
	var other, resumed reservation
	defer other.Release()
	defer resumed.Release()
	taken := must(other.Reserve(0)).String() // as for a node that is down
	m := &Manifest{Nodes: []ManifestNode{{Peer: taken}}}
	check(t, resumed.assign(m, 0))
	if m.Nodes[0].Peer == taken {
		t.Errorf("two clusters have %s", taken)
	}
}

func TestNoNodeOutlivesAKilledSupervisor(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux can tie a process to its parent")
	}
	dir := t.TempDir()
	supervisor := exec.Command(must(os.Executable()), "supervisor", dir)
	supervisor.Stdout = t.Output()
	check(t, supervisor.Start())
	defer func() { _, _ = supervisor.Process.Kill(), supervisor.Wait() }()
	await(t, "the manifest", func() bool {
		_, err := os.Stat(filepath.Join(dir, ManifestName))
		return err == nil
	})
	check(t, Fault(dir, "kill", "us-west"))
	check(t, Fault(dir, "start", "us-west"))
	check(t, Fault(dir, "pause", "eu-west"))
	orphans := published(dir).Nodes

	check(t, supervisor.Process.Kill())
	start(t, Options{Dir: dir})
	for _, n := range orphans {
		if !isBeingKilled(n.PID) {
			t.Errorf("%s outlived its supervisor", n.Name)
		}
	}
}

func TestForeignFolderIsLeftAlone(t *testing.T) {
	dir := t.TempDir()
	check(t, os.Mkdir(filepath.Join(dir, "data"), 0o700))
	_, err := Start(t.Context(), Options{Dir: dir})
	wantError(t, err, "is not a dev cluster's folder")
}
