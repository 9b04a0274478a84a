package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/verify"
)

// Empty and old disks are in nodes_test.go, as they need no special node.

func TestADiskStopsWorking(t *testing.T) {
	w := startOnBadDisks(t, sound, dev.Options{})
	w.underLoad(func() {
		for _, fault := range []struct {
			condition condition
			part      part
			message   string
			awaited   string // by a node that does not exit
		}{
			{full, anyPart, "no space left on device", "room on the disk"},
			{full, theLog, "no space left on device", "room on the disk"},
			{full, aTable, "no space left on device", "room on the disk"},
			{failingSync, anyPart, "input/output error", ""},
			{failingSync, theLog, "input/output error", ""},
			{failingSync, aTable, "input/output error", ""},
			{frozen, anyPart, "the disk does not respond", "the disk"},
		} {
			keys := newKeys(usEast)
			w.incrementAll(usEast, keys...)
			victim := w.leaderOf(usEast, keys[0])
			w.must(os.Truncate(w.process(victim).Log, 0))
			switch {
			case fault.condition == frozen:
				w.freezeDisk(victim)
			case fault.part == anyPart: // the first file to fail is enough
				w.setDisk(victim, fault.condition)
			default:
				w.breakDisk(victim, fault.condition, fault.part, fault.part)
			}
			w.awaitLog(victim, fault.message)
			w.incrementAll(w.followersOf(usEast, victim)[0], keys...)
			if fault.awaited != "" {
				w.awaitPage(victim, "/readyz", "waiting for "+fault.awaited)
				w.expectAll(victim, "session", 2, keys...) // as a gateway
				w.setDisk(victim, sound)
			} else {
				w.awaitExit(victim)
				w.setDisk(victim, sound)
				w.fault("start", victim)
			}
			w.expectAll(victim, "session", 2, keys...)
			w.awaitReady()
		}
	})
}

// The log goes on in each of these, so nothing but the store can tell.
func TestADiskThatFailsOnlyTheStoreCostsOnlyTheLead(t *testing.T) {
	w := startOnBadDisks(t, sound, dev.Options{})
	w.underLoad(func() {
		for _, c := range []condition{frozenReads, slowReads, frozen.in(aTable)} {
			keys := newKeys(usEast)
			w.incrementAll(usEast, keys...)
			victim := w.leaderOf(usEast, keys[0])
			if w.setDisk(victim, c); c == frozen.in(aTable) {
				w.breakDisk(victim, frozen, aTable, aTable)
			}
			w.awaitPage(victim, "/metrics", "homestead_cells_led 0\n")
			if c != slowReads {
				w.awaitPage(victim, "/readyz", "waiting for the disk")
				w.awaitAdvice("Fix or replace the disks of [^\n]*" + victim)
			}
			w.incrementAll(victim, keys...)
			w.expectAll(victim, "session", 2, keys...)
			w.must(w.expectPage(victim, "/metrics", "homestead_disk_stalled 0\n")) // so it is still a member
			w.setDisk(victim, sound)
			w.awaitReady()
		}
	})
}

func TestTwoOfACellsDisksFreeze(t *testing.T) {
	w := startOnBadDisks(t, sound, dev.Options{})
	w.underLoad(func() {
		keys := newKeys(usEast)
		w.incrementAll(usEast, keys...)
		survivor := w.leaderOf(usEast, keys[0])
		for _, name := range w.followersOf(usEast, survivor) {
			w.freezeDisk(name)
		}
		w.awaitHome(euWest, usEast, false, keys...)
		w.incrementAll(survivor, keys...)
		for _, name := range w.followersOf(usEast, survivor) {
			w.setDisk(name, sound)
			w.expectAll(name, "strong", 2, keys...)
		}
	})
}

func TestEveryDiskDropsWhatWasNotSynced(t *testing.T) {
	w := startOnBadDisks(t, volatile, dev.Options{})
	w.underLoad(func() {
		var keys []string
		for _, region := range w.cluster.Regions {
			keys = append(keys, newKeys(region)...)
		}
		w.fillTables()
		w.incrementAll(euWest, keys...)
		w.cutPower()
		w.fault("start", w.cluster.Regions...)
		w.expectEverywhere(1, keys...)
	})
	for _, n := range w.cluster.Nodes {
		if strings.Contains(w.logOf(n.Name), "damaged") {
			t.Errorf("%s took a loss of power for damage", n.Name)
		}
	}
}

func TestFilesAreDamaged(t *testing.T) {
	w := startOnBadDisks(t, sound, dev.Options{Shards: 3})
	const logDamage, storeDamage = "the log is damaged", "damaged"
	for _, damage := range []struct {
		name, files string
		spoil       func([]byte) []byte
		message     string // empty where the node cannot tell the damage from a crash
	}{
		{"torn log", "log/*.log", tear, ""},
		{"flipped log", "log/*.log", flip, logDamage},
		{"missing log", "log/*.log", nil, ""},
		{"flipped tables", "store/*/*.sst", flip, storeDamage},
		{"torn tables", "store/*/*.sst", tear, storeDamage},
		{"missing tables", "store/*/*.sst", nil, storeDamage},
		{"flipped history", "store/*/*.history", flip, storeDamage},
		{"torn history", "store/*/*.history", tear, storeDamage},
		{"missing history", "store/*/*.history", nil, storeDamage},
		{"flipped manifest", "store/*/MANIFEST-*", flip, storeDamage},
		{"missing manifest", "store/*/MANIFEST-*", nil, storeDamage},
		{"flipped options", "store/*/OPTIONS-*", flip, ""},
		{"missing markers", "store/*/marker.*", nil, storeDamage},
	} {
		w.run(damage.name, func(w world) {
			victim, keys := w.cluster.NodesOf(usEast)[0], newKeys(usEast)
			w.incrementAll(usEast, keys...)
			w.fillTables()
			w.incrementAll(usEast, keys...)
			w.fault("kill", victim.Name)
			w.spoil(filepath.Join(victim.Dir, damage.files), damage.spoil)
			w.must(os.Truncate(victim.Log, 0))

			// Some damage shows only when it is read, which comparing replicas does.
			w.eventually("the node to repair itself", func() error {
				w.fault("start", victim.Name) // as a service manager would
				if err := w.at(victim.Name).WithTimeout(patience).Do(w.Context(), "HS.ADMIN", "DIGEST").Err(); err != nil {
					return err
				}
				return w.expectPage(victim.Name, "/readyz", "ready")
			})
			w.expectAll(victim.Name, "session", 2, keys...)
			w.must(verify.CompareReplicas(w.Context(), w.cluster.Target()))
			w.awaitLog(victim.Name, damage.message)
			w.awaitReady()
		})
	}
}

// fillTables writes enough for every replica to make several checkpoints.
func (w world) fillTables() {
	w.Helper()
	for range 4 {
		keys := slices.Concat(newKeys(usEast), newKeys(usEast), newKeys(usEast))
		w.eventually("large writes", func() error {
			return w.pipeline(usEast, keys, func(key string) []any { return []any{"SET", key, strings.Repeat(key, 400)} }).err
		})
	}
}

// spoil changes the files that match a pattern, or deletes them if change is nil.
func (w world) spoil(pattern string, change func([]byte) []byte) {
	w.Helper()
	paths, err := filepath.Glob(pattern)
	if err != nil || len(paths) == 0 {
		w.Fatalf("no file matches %s: %v", pattern, err)
	}
	for _, path := range paths {
		if change == nil {
			w.must(os.Remove(path))
			continue
		}
		data, err := os.ReadFile(path)
		w.must(err)
		w.must(os.WriteFile(path, change(data), 0o600))
	}
}

// written leaves out the zeros that a file has in reserve.
func written(data []byte) []byte { return bytes.TrimRight(data, "\x00") }

func tear(data []byte) []byte { return data[:len(written(data))*2/3] }

// flip changes one bit a third of the way in, and not in padding.
func flip(data []byte) []byte {
	if rest := bytes.TrimLeft(data[len(written(data))/3:], "\x00"); len(rest) > 0 {
		rest[0] ^= 0x10
	}
	return data
}

func (w world) logOf(name string) string {
	w.Helper()
	log, err := os.ReadFile(w.cluster.NodesOf(name)[0].Log)
	w.must(err)
	return string(log)
}

func (w world) awaitLog(name, message string) {
	w.Helper()
	w.eventually(fmt.Sprintf("%s to log %q", name, message), func() error {
		if !strings.Contains(w.logOf(name), message) {
			return errors.New("it has not")
		}
		return nil
	})
}

// process returns a node as it is now, whereas w.cluster has it as it began.
func (w world) process(name string) dev.ManifestNode {
	w.Helper()
	now, err := verify.Open(filepath.Join(w.cluster.Nodes[0].Dir, "..", "..", dev.ManifestName))
	w.must(err)
	return now.NodesOf(name)[0]
}

func (w world) awaitExit(name string) {
	w.Helper()
	w.eventually(name+" to exit", func() error {
		if state := w.process(name).State; state != dev.Stopped {
			return fmt.Errorf("it is %s", state)
		}
		return nil
	})
}
