package cluster

import (
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/lab/blockdev"
	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/verify"
	"github.com/homestead-db/homestead/internal/lab/workload"
)

// These tests put real file systems on devices that fail. They need root: see package blockdev.

// startOnDevices starts two regions, and moves so many of their nodes to disks of their own.
func startOnDevices(t *testing.T, count int, o blockdev.Options) (world, []*blockdev.Device) {
	dir := t.TempDir()
	disks := make([]*blockdev.Device, count)
	for i := range disks {
		disks[i] = blockdev.New(t, o)
	}
	w := startWith(t, dev.Options{
		Dir: dir, Shards: damagedShards, MemoryBytes: 16 << 20,
		Workload: &workload.Workload{Regions: []string{usWest, usEast}, RTTMillis: [][]float64{{0, 10}, {10, 0}}},
	})
	w.Cleanup(func() { // before the nodes are stopped
		for _, disk := range disks {
			disk.Thaw()
		}
	})
	for _, region := range w.cluster.Regions { // two at once would need an order
		w.fault("power-off", region)
		for i, disk := range disks {
			if n := w.cluster.Nodes[i]; n.Region == region {
				disk.Replace(n.Dir)
			}
		}
		w.fault("start", region)
		w.awaitReady()
	}
	return w, disks
}

// writeUntil sets new keys through a region, and notes those that were confirmed.
func (w world) writeUntil(stop *atomic.Bool, region string, confirmed *sync.Map, count *atomic.Int64) {
	for !stop.Load() {
		keys := newKeys(region)
		got := w.pipeline(region, keys, func(key string) []any { return []any{"SET", key, valueOf(key)} })
		for i, key := range keys {
			if got.at(i).Val() == "OK" {
				confirmed.Store(key, true)
				count.Add(1)
			}
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// valueOf is short enough for a table, or long enough for a history file.
func valueOf(key string) string {
	return strings.Repeat(receiptOf(key), 8)[:[]int{8, 600, 5000}[key[10]%3]]
}

func TestDevicesAllLosePower(t *testing.T) {
	for _, fileSystem := range []string{"ext4", "xfs", "btrfs"} {
		t.Run(fileSystem, func(t *testing.T) {
			w, disks := startOnDevices(t, 6, blockdev.Options{FileSystem: fileSystem})
			var confirmed sync.Map
			for cut := range 3 {
				var stop atomic.Bool
				var count atomic.Int64
				var writers sync.WaitGroup
				for _, region := range w.cluster.Regions {
					writers.Go(func() { w.writeUntil(&stop, region, &confirmed, &count) })
				}
				t.Cleanup(func() { stop.Store(true); writers.Wait() })
				w.eventually("writes", func() error {
					if count.Load() < 1000<<cut {
						return fmt.Errorf("only %d are confirmed", count.Load())
					}
					return nil
				})
				for _, disk := range disks { // so that no node sees another fail
					disk.Freeze()
				}
				stop.Store(true)
				writers.Wait()
				for _, disk := range disks {
					disk.CutPower()
				}
				w.fault("power-off", w.cluster.Regions...)
				for _, disk := range disks {
					disk.Reboot()
				}
				w.fault("start", w.cluster.Regions...)
				w.awaitReady()
				w.expectConfirmed(&confirmed)
			}
			for _, n := range w.cluster.Nodes {
				if strings.Contains(w.logOf(n.Name), "damaged") {
					t.Errorf("%s took a loss of power for damage", n.Name)
				}
			}
		})
	}
}

func (w world) expectConfirmed(confirmed *sync.Map) {
	w.Helper()
	batches := [][]string{nil}
	for key := range confirmed.Range {
		if len(batches[0]) == 200 {
			batches, batches[0] = append(batches, batches[0]), nil
		}
		batches[0] = append(batches[0], key.(string))
	}
	for _, keys := range batches {
		w.eventually("reads", func() error {
			got := w.pipeline(usWest, keys, func(key string) []any { return []any{"MGET", key} })
			for i, key := range keys {
				if reply, err := got.at(i).Slice(); err == nil && reply[0] != valueOf(key) {
					w.Fatalf("%s was confirmed, and is now %.20q", key, reply[0])
				}
			}
			return got.err
		})
	}
}

// storeOrders returns keys whose values, by receiptOf, are in the first node's store.
func (w world) storeOrders(options ...any) (keys []string) {
	w.Helper()
	keys = newKeys(usWest)
	w.eventually("the orders", func() error {
		return w.pipeline(usWest, keys, func(key string) []any { return append([]any{"SET", key, receiptOf(key)}, options...) }).err
	})
	w.eventually("checkpoints of the orders", func() error {
		_ = w.pipeline(usWest, newKeys(usWest), func(key string) []any { return []any{"SET", key, strings.Repeat(rand.Text(), 2000)} })
		for _, key := range keys {
			if len(findInStore(w.cluster.Nodes[0], receiptOf(key))) == 0 {
				return errors.New("there is none of " + key)
			}
		}
		return nil
	})
	return keys
}

func (w world) expectReceipts(at string, keys []string) {
	w.Helper()
	w.eventually("every receipt", func() error {
		if refused := w.readReceipts(at, keys); refused > 0 {
			return fmt.Errorf("%d reads were refused", refused)
		}
		return nil
	})
}

// Nothing but the scrub reads the bad sectors, of which the system has sound copies in its cache.
func TestDeviceHasBadSectors(t *testing.T) {
	for name, options := range map[string][]any{"in history": nil, "in tables": {"EX", 100_000}} {
		t.Run(name, func(t *testing.T) {
			w, disks := startOnDevices(t, 1, blockdev.Options{FileSystem: "ext4"})
			victim, keys := w.cluster.Nodes[0], w.storeOrders(options...)
			// The log may have let those go by now. It has these, and not in its last sync.
			logged := newKeys(usWest)
			for _, batch := range [][]string{logged, newKeys(usWest)} {
				w.eventually("later orders", func() error {
					return w.pipeline(victim.Name, batch, func(key string) []any { return []any{"SET", key, receiptOf(key)} }).err
				})
				w.eventually("the node to log them", func() error { // a commit does not wait for its second follower
					if len(findIn(filepath.Join(victim.Dir, "log"), receiptOf(batch[0]))) == 0 {
						return errors.New("it lacks " + batch[0])
					}
					return nil
				})
			}
			w.fault("kill", victim.Name)
			disks[0].Reboot()
			if len(findInStore(victim, receiptOf(keys[0]))) == 0 { // which also fills the cache
				t.Fatal("the store lacks its value")
			}
			for part, value := range map[string]string{"store": receiptOf(keys[0]), "log": receiptOf(logged[0])} {
				if disks[0].Spoil(value[:32])+disks[0].Spoil(value[600:]) == 0 { // one end may lie across two blocks
					t.Fatalf("no block has the %s's value", part)
				}
			}
			if disks[0].Spoil(", of the regions ") == 0 || disks[0].Spoil(", unfinished ") == 0 {
				t.Fatal("the disk lacks an identity or a founding")
			}
			w.fault("start", victim.Name)
			for _, message := range []string{"identity is damaged", "the log is damaged", "the replica's data is damaged", "the replica's data is sound again"} {
				w.awaitLog(victim.Name, message)
			}
			w.awaitReady()
			w.expectReceipts(victim.Name, keys)
			w.must(verify.CompareReplicas(w.Context(), w.cluster.Target()))
		})
	}
}

func TestDeviceFreezes(t *testing.T) {
	w, disks := startOnDevices(t, 1, blockdev.Options{FileSystem: "ext4"})
	victim, keys := w.cluster.Nodes[0], w.storeOrders()
	disks[0].Freeze()
	w.expectReceipts(w.cluster.Nodes[1].Name, keys)
	w.expectReceipts(victim.Name, keys) // as a gateway
	w.awaitPage(victim.Name, "/readyz", "the disk")
	disks[0].Thaw()
	w.awaitReady()
}

func TestDeviceHasLargeSectors(t *testing.T) {
	w, _ := startOnDevices(t, 3, blockdev.Options{FileSystem: "xfs", SectorBytes: 16 << 10})
	keys := append(w.storeOrders(), w.storeOrders("EX", 100_000)...)
	w.fault("reboot", usWest)
	w.awaitReady()
	w.expectReceipts(usWest, keys)
	w.must(verify.CompareReplicas(w.Context(), w.cluster.Target()))
	for _, n := range w.cluster.NodesOf(usWest) {
		if strings.Contains(w.logOf(n.Name), "damaged") {
			t.Errorf("%s found damage", n.Name)
		}
	}
}
