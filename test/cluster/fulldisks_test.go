package cluster

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/client"
	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/noise"
)

// smallDisk has the reserve of 256 MiB, and room for a little data and its log.
const smallDisk = 336 << 20

// orderOf does not compress, or only the log would fill a disk, and only until it was trimmed.
func orderOf(key string) string { return noise.Of(key, 4096) }

// fillDisks stores orders through every region, until all refuse them for lack of room.
// How long that takes depends on the machine, so only a thousand at a time are waited for.
func (w world) fillDisks() (stored []string) {
	for full := false; !full; {
		before := len(stored)
		w.eventually("the disks to fill", func() error {
			full = true
			for _, region := range w.cluster.Regions {
				var keys []string
				for range 4 {
					keys = append(keys, newKeys(region)...)
				}
				got := w.pipeline(region, keys, func(key string) []any { return []any{"SET", key, orderOf(key)} })
				for i, key := range keys {
					if full = full && hasCode(got.at(i).Err(), "DISKFULL"); got.at(i).Err() == nil {
						stored = append(stored, key)
					}
				}
			}
			if !full && len(stored) < before+1000 {
				return fmt.Errorf("%d orders are stored", len(stored))
			}
			return nil
		})
		if len(stored)*4096 > smallDisk {
			w.Fatalf("%d orders are stored, which is far into the reserve", len(stored))
		}
	}
	return stored
}

func (w world) expectOrders(at string, keys []string) {
	w.Helper()
	w.eventually("the orders through "+at, func() error {
		got := w.pipeline(at, keys, func(key string) []any { return []any{"GET", key} })
		for i, key := range keys {
			if err := got.at(i).Err(); !hasCode(err, "TRYAGAIN") && got.at(i).Val() != orderOf(key) {
				w.Fatalf("%s is lost in %s: %v", key, at, err)
			}
		}
		return got.err
	})
}

func TestEqualDisksFillTogether(t *testing.T) {
	w := startOnBadDisks(t, holding(smallDisk), dev.Options{})
	w.underLoad(func() {
		stored := w.fillDisks()
		kept, doomed := stored[:len(stored)/4], stored[len(stored)/4:]
		for _, region := range w.cluster.Regions {
			w.expectOrders(region, kept)
		}
		w.eventually("the gauge of refusals", func() error { // trimming the log may have made room since
			doomed = append(doomed, w.fillDisks()...)
			return w.expectPage(w.leaderOf(usWest, kept[0]), "/metrics", "homestead_refusing_for_room 1")
		})
		w.awaitAdvice("TO DO: Enlarge the disks of [^\n]*, add nodes, or delete data")

		shop, err := client.New(client.Options{Regions: []client.Region{{Name: usWest, Addrs: []string{w.cluster.NodesOf(usWest)[0].Addr}}}})
		w.must(err)
		defer func() { w.must(shop.Close()) }()
		_, err = shop.Session("").Write(w.Context(), doomed[0], client.Command{"DEL", doomed[0]})
		w.must(err)
		w.eventually("a refusal", func() error { // a merge may just have made a little room
			doomed = append(doomed, w.fillDisks()...)
			if _, err := shop.Session("").Write(w.Context(), doomed[0], client.Command{"SET", doomed[0], "1"}); !errors.Is(err, client.ErrDiskFull) {
				return fmt.Errorf("the client's write gave %v", err)
			}
			return nil
		})

		w.eventually("deletes", func() error {
			err := pipelineTo(w, w.at(euWest).WithTimeout(patience), doomed, func(key string) []any { return []any{"DEL", key} }).err
			if hasCode(err, "DISKFULL") {
				t.Fatal(err)
			}
			return err
		})
		for _, n := range w.cluster.Nodes {
			w.eventually(n.Name+" to reclaim the room", func() error {
				if bytes := folderBytes(filepath.Join(n.Dir, "store")); bytes > int64(len(stored))*4096/2 {
					return fmt.Errorf("its store has %d bytes, for %d orders", bytes, len(kept))
				}
				return nil
			})
		}
		for _, region := range w.cluster.Regions {
			w.incrementAll(region, newKeys(region)...)
			w.expectOrders(region, kept)
		}
	})
	for _, n := range w.cluster.Nodes {
		log := w.logOf(n.Name)
		if now := w.process(n.Name); now.State == dev.Stopped || !strings.Contains(log, "the disk is filling up") || strings.Contains(log, "the disk is full") {
			t.Errorf("%s is %s, and has logged:\n%s", n.Name, now.State, log)
		}
	}
}

func TestSomethingElseFillsOneDisk(t *testing.T) {
	w := startOnBadDisks(t, sound, dev.Options{})
	w.underLoad(func() {
		keys := newKeys(usEast)
		w.incrementAll(usEast, keys...)
		victim := w.cluster.NodesOf(w.leaderOf(usEast, keys[0]))[0]
		w.setDisk(victim.Name, holding(0))
		w.awaitPage(victim.Name, "/readyz", "room on the disk")
		w.awaitAdvice("TO DO: Enlarge the disks of [^\n]*" + victim.Name)
		w.incrementAll(victim.Name, keys...)

		w.fault("kill", victim.Name)
		w.setDisk(victim.Name, holding(folderBytes(victim.Dir)))
		w.fault("start", victim.Name)
		w.awaitPage(victim.Name, "/readyz", "room on the disk")
		w.incrementAll(victim.Name, keys...)

		w.setDisk(victim.Name, sound)
		w.awaitReady()
		w.expectAll(victim.Name, "session", 3, keys...)
	})
}

func (w world) expectNoDiskExhausted() {
	for _, n := range w.cluster.Nodes {
		if log := w.logOf(n.Name); strings.Contains(log, "the disk is full") {
			w.Errorf("%s has run out of room", n.Name)
		}
	}
}

func (w world) deleteAll(at string, keys []string) {
	w.Helper()
	w.eventually("deletes", func() error { return w.pipeline(at, keys, func(key string) []any { return []any{"DEL", key} }).err })
}

// Each new deadline stores the value again, which used to take all of the reserve.
func TestRewritesDoNotSpendTheReserve(t *testing.T) {
	w := startOnBadDisks(t, holding(smallDisk+96<<20), dev.Options{Shards: 2}) // beyond what a busy log keeps
	stored := w.fillDisks()
	for sent := 0; sent*4096 < 2*smallDisk; {
		for keys := range slices.Chunk(stored, 2000) {
			w.pipeline(usWest, keys, func(key string) []any { return []any{"EXPIRE", key, 86400 + sent} })
			sent += len(keys)
		}
	}
	w.expectOrders(usWest, stored[:100])
	w.deleteAll(usWest, stored)
	w.incrementAll(usWest, newKeys(usWest)...)
	w.expectNoDiskExhausted()
}

func TestARegionWithSmallDisksStepsAsideUntilTheDataFits(t *testing.T) {
	w := startOnBadDisks(t, holding(100*smallDisk), dev.Options{Shards: 2})
	for _, n := range w.cluster.NodesOf(euNorth) {
		w.setDisk(n.Name, holding(smallDisk-96<<20))
	}
	var stored []string
	w.eventually("the region to step aside", func() error {
		keys := slices.Concat(newKeys(usWest), newKeys(usWest), newKeys(usWest), newKeys(usWest))
		err := w.pipeline(usWest, keys, func(key string) []any { return []any{"SET", key, noise.Of(key, 16<<10)} }).err
		if hasCode(err, "DISKFULL") {
			t.Fatal(err)
		}
		stored = append(stored, keys...)
		return w.expectPage(w.leaderOf(euNorth, keys[0]), "/readyz", "room on the region's disks")
	})
	w.incrementAll(euNorth, newKeys(euNorth)...) // through other regions
	w.deleteAll(usWest, stored)
	for _, n := range w.cluster.NodesOf(euNorth) {
		w.awaitLog(n.Name, "loaded a copy of the data")
	}
	w.awaitReady()
	w.expectNoDiskExhausted()
}

func TestOneSmallDiskCatchesUpOnceTheDataFits(t *testing.T) {
	const small, room, valueBytes = "eu-north-2", smallDisk - 112<<20, 200 << 10
	w := startOnBadDisks(t, holding(100*smallDisk), dev.Options{Shards: 2})
	w.setDisk(small, holding(room))
	var stored []string
	for len(stored)*valueBytes < room {
		keys := newKeys(usWest)
		w.eventually("writes", func() error {
			return w.pipeline(usWest, keys, func(key string) []any { return []any{"SET", key, noise.Of(key, valueBytes)} }).err
		})
		stored = append(stored, keys...)
	}
	w.deleteAll(usWest, stored)
	w.awaitLog(small, "replaced the replica's data with a copy")
	w.awaitReady()
	w.expectNoDiskExhausted()
}

func TestANodeWithoutRoomIsNotGivenADeadNodesData(t *testing.T) {
	w := startOnBadDisks(t, holding(100*smallDisk), dev.Options{Shards: 1})
	for range 100 {
		keys := newKeys(usWest)
		w.eventually("writes", func() error {
			return w.pipeline(usWest, keys, func(key string) []any { return []any{"SET", key, strings.Repeat(orderOf(key), 10)} }).err
		})
	}
	spare := w.spawn(usWest, 1)[0]
	w.setDisk(spare, holding(smallDisk))
	w.fault("kill", "us-west-3")
	w.must(w.cluster.Admin(w.Context(), usWest, "REPLACE-NODE", "us-west-3", spare))
	w.awaitLog(spare, "waiting for room on the disk before joining")
	for range 20 {
		w.incrementAll(usWest, newKeys(usWest)...)
	}
	dir := w.cluster.NodesOf(spare)[0].Dir
	if bytes := folderBytes(dir); bytes > smallDisk/4 {
		t.Fatalf("%s has taken %d bytes", spare, bytes)
	}
	w.setDisk(spare, holding(100*smallDisk))
	w.eventually(spare+" to have the replica", func() error {
		status, err := w.do(spare, "HS.ADMIN", "STATUS").Text()
		if !strings.Contains(status, `"lanes"`) {
			return errors.Join(err, errors.New(status))
		}
		return nil
	})
	w.expectNoDiskExhausted()
}

// A region that has stepped aside logs next to nothing, so its old segments never grow older.
func TestALogThatNobodyNeedsKeepsNoRegionAside(t *testing.T) {
	w := startOnBadDisks(t, holding(100*smallDisk), dev.Options{Shards: 2})
	key, value := newKeys(usWest)[:1], noise.Of("", 200<<10)
	for range 12 { // of 12 MB each
		w.eventually("a value to be overwritten", func() error {
			return w.pipeline(usWest, slices.Repeat(key, 60), func(key string) []any { return []any{"SET", key, value} }).err
		})
	}
	for _, n := range w.cluster.NodesOf(euNorth) {
		w.setDisk(n.Name, holding(smallDisk-96<<20))
	}
	for _, n := range w.cluster.NodesOf(euNorth) {
		w.awaitLog(n.Name, "down to its reserve")
		w.eventually("the log to shrink", func() error {
			if segments, _ := filepath.Glob(filepath.Join(n.Dir, "log", "*.log")); len(segments) > 2 {
				return fmt.Errorf("%s has %v", n.Name, segments)
			}
			return nil
		})
	}
	w.awaitReady()
	w.expectNoDiskExhausted()
}
