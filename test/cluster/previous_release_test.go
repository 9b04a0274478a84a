package cluster

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/homestead-db/homestead/client"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
)

// These name the programs of v0.8.0 and v0.7.0, which .ci/run builds from the history.
const previousVariable, olderVariable = "HOMESTEAD_TEST_PREVIOUS", "HOMESTEAD_TEST_OLDER"

func programIn(t *testing.T, variable string) string {
	if os.Getenv(variable) == "" {
		t.Skip(variable, "is not set")
	}
	return os.Getenv(variable)
}

// The previous release writes the cluster's files and founds it, so those are its own too.
func TestThePreviousReleaseIsUpgradedAndPutBackWithoutAStop(t *testing.T) {
	previous := programIn(t, previousVariable)
	this, installed := devtest.Binary(t), filepath.Join(t.TempDir(), "homestead")
	if err := os.Symlink(previous, installed); err != nil {
		t.Fatal(err)
	}
	takeRoom(t)
	w := open(t, startPrevious(t, previous, installed))
	install := func(binary string) { w.must(errors.Join(os.Remove(installed), os.Symlink(binary, installed))) }
	stop := func(name string) {
		w.must(syscall.Kill(w.process(name).PID, syscall.SIGTERM))
		w.awaitExit(name)
	}
	first, keys, writes := w.cluster.Nodes[0], newKeys(euWest), 0
	var names []string // by turns from each region
	for i := range topology.CellSize {
		for _, region := range w.cluster.Regions {
			names = append(names, w.cluster.NodesOf(region)[i].Name)
		}
	}
	rollOut := func(binary string, atOnce int) {
		install(binary)
		for some := range slices.Chunk(names, atOnce) {
			for _, name := range some {
				stop(name)
				w.fault("start", name)
			}
			w.awaitReady()
			w.incrementAll(some[0], keys...)
			writes++
		}
	}
	operate := func(verb string) string {
		output, _ := exec.CommandContext(t.Context(), this, verb, "--addr", first.Addr).CombinedOutput()
		return string(output)
	}
	expectOutput := func(verb, want string) {
		w.eventually(verb+" to print "+want, func() error {
			if output := operate(verb); !strings.Contains(output, want) {
				return errors.New(output)
			}
			return nil
		})
	}

	gateway, err := w.cluster.StartGateway(t.Context(), usEast, previous) // which nobody upgrades
	w.must(err)
	defer func() { w.must(gateway.Stop()) }()
	var addrs []string
	for _, n := range w.cluster.NodesOf(usEast) {
		addrs = append(addrs, n.Addr)
	}

	w.underLoad(func() {
		defer w.countThrough(addrs, []string{gateway.Addr})()
		rollOut(this, 1)
		w.awaitFormats(wire.Newest-1, wire.Newest)
		rollOut(previous, len(w.cluster.Regions))
		rollOut(this, len(w.cluster.Regions))
		expectOutput("status", "homestead finish-upgrade --addr")
		expectOutput("finish-upgrade", "The upgrade is finished")
		w.awaitFormats(wire.Newest, wire.Newest)
		if output := operate("status"); strings.Contains(output, "finish-upgrade") {
			t.Error("status still asks for the order:\n", output)
		}
		w.eventually("the folder to name its format", func() error {
			if identity, err := os.ReadFile(filepath.Join(first.Dir, "identity")); !strings.Contains(string(identity), fmt.Sprint("format ", wire.Newest)) {
				return errors.Join(err, errors.New(string(identity)))
			}
			return nil
		})
		stop(first.Name)
		install(previous)
		_ = w.cluster.Fault("start", first.Name) // which may see it exit
		w.awaitLog(first.Name, "which this release cannot read")
		install(this)
		w.fault("kill", first.Name)
		w.fault("start", first.Name)
	})
	w.expectEverywhere(writes, keys...)
}

// A node of this release writes format 7 at once, and the previous release's would follow it.
func TestAnUpgradeFromTheOlderReleaseIsNotFinishedUnaskedAndTakesAStop(t *testing.T) {
	older, previous, this := programIn(t, olderVariable), programIn(t, previousVariable), devtest.Binary(t)
	installed := filepath.Join(t.TempDir(), "homestead")
	if err := os.Symlink(older, installed); err != nil {
		t.Fatal(err)
	}
	takeRoom(t)
	w := open(t, startPrevious(t, older, installed))
	restart := func(binary string, names ...string) {
		w.must(errors.Join(os.Remove(installed), os.Symlink(binary, installed)))
		for _, name := range names {
			w.must(syscall.Kill(w.process(name).PID, syscall.SIGTERM))
		}
		for _, name := range names {
			w.awaitExit(name)
		}
		for _, name := range names {
			w.fault("start", name)
		}
	}
	var names []string
	for _, n := range w.cluster.Nodes {
		names = append(names, n.Name)
	}
	keys, early, upgraded, left := newKeys(euWest), names[0], names[1], names[2]
	w.awaitReady()
	restart(previous, upgraded)
	w.awaitReady()
	for writes := range 2 { // at the second start, its folder names format 7
		w.must(os.Truncate(w.process(early).Log, 0))
		restart(this, early)
		w.awaitLog(early, "finish-upgrade")
		w.incrementAll(left, keys...)
		if format := w.regionStatus(upgraded).Format; format != wire.Floor-1 {
			t.Fatalf("after %d restarts, %s writes format %d", writes+1, upgraded, format)
		}
	}

	restart(this, names...)
	w.awaitFormats(wire.Floor, wire.Newest)
	w.expectEverywhere(2, keys...)
	w.eventually("the upgrade's end", func() error {
		return exec.CommandContext(t.Context(), this, "finish-upgrade", "--addr", w.cluster.Nodes[0].Addr).Run()
	})
	w.awaitFormats(wire.Newest, wire.Newest)
}

// countThrough has one session of the Go client add to counters and read them back, by turns through
// each of some lists of addresses. Any error fails the test, as does a count that is off.
func (w world) countThrough(ways ...[]string) (stop func()) {
	var clients []*client.Client
	for _, addrs := range ways {
		c, err := client.New(client.Options{Regions: []client.Region{{Name: usEast, Addrs: addrs}}})
		w.must(err)
		w.Cleanup(func() { _ = c.Close() })
		clients = append(clients, c)
	}
	keys, token, turn := append(newKeys(usEast)[:4], newKeys(euWest)[:4]...), "", 0
	do := func(run func(*client.Session, context.Context, string, ...client.Command) ([]client.Reply, error), verb, key string, want int) {
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		session := clients[turn%len(clients)].Session(token)
		if got, err := run(session, ctx, key, client.Command{verb, key}); err != nil || fmt.Sprint(got[0].Val()) != strconv.Itoa(want) {
			w.Errorf("the client's %s %s through %v gave %v and %v, want %d", verb, key, ways[turn%len(ways)], got, err, want)
		}
		token = session.Token()
	}
	var stopping atomic.Bool
	var counter sync.WaitGroup
	counter.Go(func() {
		for count, last := 1, false; !last && !w.Failed(); count++ {
			last = stopping.Load() // so one whole round follows all that the caller has done
			for _, key := range keys {
				turn = rand.N(len(clients))
				do((*client.Session).Write, "INCR", key, count)
				turn++
				do((*client.Session).Read, "GET", key, count)
			}
		}
	})
	return func() {
		stopping.Store(true)
		counter.Wait()
	}
}

// startPrevious has the previous release's `dev` run a cluster on a program, and returns its manifest's path.
func startPrevious(t *testing.T, previous, program string) string {
	devtest.TakeTurn(t)
	dir := t.TempDir()
	supervisor := exec.Command(previous, "dev", "--dir", dir, "--port", "0", "--shards", "3", "--binary", program)
	var said strings.Builder // which has a line for each stop, and would bury the cause of a failure
	supervisor.Stderr = &said
	if err := supervisor.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := errors.Join(supervisor.Process.Signal(syscall.SIGTERM), supervisor.Wait()); err != nil {
			t.Error("stop the cluster:", err, said.String())
		}
	})
	manifest := filepath.Join(dir, dev.ManifestName)
	for deadline := time.Now().Add(patience); ; time.Sleep(10 * time.Millisecond) {
		if _, err := os.Stat(manifest); err == nil {
			return manifest
		} else if time.Now().After(deadline) {
			t.Fatal("the previous release did not start:", err)
		}
	}
}
