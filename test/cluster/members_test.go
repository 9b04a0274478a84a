package cluster

import (
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/core/directory"
	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
)

func TestARegionGrowsAndShrinksUnderLoad(t *testing.T) {
	w := start(t)
	founders := w.namesOf(usEast)
	added := w.spawn(usEast, 3)
	w.underLoad(func() {
		w.nodes(usEast, "add", added...)
		w.awaitShares(usEast, 3, slices.Concat(founders, added))
		w.nodes(usEast, "drain", founders...)
		w.awaitShares(usEast, 6, added)
	})

	keys := newKeys(usEast)
	w.incrementAll(usEast, keys...)
	for _, lost := range [][]string{founders, {usEast}} {
		w.fault("wipe", lost...)
		w.fault("start", lost...)
		w.expectAll(founders[0], "session", 1, keys...)
		w.awaitShares(usEast, 6, added)
	}
}

func TestADeadNodeIsReplacedByAnOperator(t *testing.T) {
	w := start(t)
	keys, founders := newKeys(usWest), w.namesOf(usWest)
	w.incrementAll(usWest, keys...)
	successor := w.spawn(usWest, 1)[0]
	w.fault("kill", founders[2])
	w.nodes(usWest, "replace", founders[2], successor)
	w.fault("start", founders[2])
	w.awaitShares(usWest, 6, []string{founders[0], founders[1], successor})

	w.fault("kill", founders[0])
	w.incrementAll(successor, keys...)
	w.expectAll(founders[2], "strong", 2, keys...)
	w.eventually("the two that are left to lead", func() error {
		advertised, err := w.advertised(founders[2])
		if advertised[founders[1]]+advertised[successor] != w.cluster.Shards {
			return fmt.Errorf("clients are sent to %v (%v)", advertised, err)
		}
		return err
	})
	if err := w.do(successor, "HS.ADMIN", "DRAIN-NODES", successor).Err(); err == nil {
		t.Error("a region was drained to two nodes")
	}

	var scanned []string
	w.eventually("a scan", func() error {
		scanned = nil
		for cursor := uint64(0); ; {
			some, next, err := w.at(successor).Scan(t.Context(), cursor, "", 1000).Result()
			if scanned, cursor = append(scanned, some...), next; err != nil || cursor == 0 {
				return err
			}
		}
	})
	if len(scanned) != len(keys) {
		t.Errorf("SCAN shows more than the %d keys that clients wrote: %q", len(keys), scanned)
	}
}

func TestAClusterThatHasGrownResumes(t *testing.T) {
	dir := t.TempDir()
	first := devtest.Start(t, dev.Options{Dir: dir})
	if err := first.Fault("spawn", usWest); err != nil {
		t.Fatal(err)
	}
	if err := first.Stop(); err != nil {
		t.Fatal(err)
	}
	w := startWith(t, dev.Options{Dir: dir, Nodes: 3})
	w.nodes(usWest, "replace", "us-west-1", "us-west-4")
	w.awaitShares(usWest, 6, w.namesOf(usWest)[1:])
}

func (w world) namesOf(region string) []string { return w.followersOf(region, "") }

// spawn starts new nodes, and returns their names.
func (w world) spawn(region string, count int) (names []string) {
	w.Helper()
	w.fault("spawn", slices.Repeat([]string{region}, count)...)
	w.must(w.cluster.Reload())
	for _, n := range w.cluster.NodesOf(region) {
		if w.clients[n.Name] == nil {
			w.clients[n.Name], names = w.connect(n.Addr), append(names, n.Name)
		}
	}
	w.awaitReady()
	return names
}

// nodes runs "homestead nodes", which waits for the moves.
func (w world) nodes(region, verb string, names ...string) {
	w.Helper()
	args := slices.Concat([]string{"nodes", verb, "--addr", w.cluster.NodesOf(region)[0].Addr}, names)
	ctx, cancel := context.WithTimeout(w.Context(), 3*patience) // for a dozen moves and more
	defer cancel()
	if output, err := exec.CommandContext(ctx, devtest.Binary(w), args...).CombinedOutput(); err != nil {
		w.Fatalf("homestead %v: %v\n%s", args, err, output)
	}
}

// awaitShares waits until all of a region's nodes agree that just the given ones
// hold replicas, so many each, and that they lead a third of those.
func (w world) awaitShares(region string, replicas int, holders []string) {
	w.Helper()
	for _, at := range w.namesOf(region) {
		w.eventually("even shares, as "+at+" sees them", func() error {
			var s directory.Status
			reply, err := w.do(at, "HS.ADMIN", "REGION").Text()
			if err != nil {
				return err
			}
			w.must(json.Unmarshal([]byte(reply), &s))
			advertised, err := w.advertised(at)
			for _, n := range s.Nodes {
				want := 0
				if slices.Contains(holders, n.Name) {
					want = replicas
				}
				if n.Down || n.Replicas != want || n.Leads != want/3 || advertised[n.Name] != want/3 {
					return fmt.Errorf("%+v, and clients are sent to %v", n, advertised)
				}
			}
			return err
		})
	}
}

// advertised counts the shards for which a node sends cluster clients to each node.
func (w world) advertised(at string) (map[string]int, error) {
	shards, err := w.at(at).ClusterShards(w.Context()).Result()
	counts := make(map[string]int)
	for _, shard := range shards {
		for _, n := range w.cluster.Nodes {
			if n.ClusterAddr == fmt.Sprint(shard.Nodes[0].IP, ":", shard.Nodes[0].Port) {
				counts[n.Name] += len(shard.Slots)
			}
		}
	}
	return counts, err
}
