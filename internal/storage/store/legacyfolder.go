package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/storage/history"
	"github.com/homestead-db/homestead/internal/storage/lsm"
)

// This file finds a store of v0.3.0 or older, and tells it from a backup, and from what an upgrade
// that was called off has left.

var (
	// legacyFiles matches all that such a store has in its folder, which may hold other things too.
	legacyFiles = regexp.MustCompile(`^(\d+\.(sst|blob|log)|(MANIFEST|OPTIONS)-\d+|marker\..*|.*\.dbtmp|CURRENT|LOCK|staging|witness)$`)
	// convertedFolders matches those that a conversion makes, once it has moved all of that aside.
	convertedFolders = regexp.MustCompile(`^(\d{5}(\` + asideSuffix + `)?|` + scratchFolder + `)$`)
)

// namesIn lists what matches in a folder, which need not exist.
func namesIn(fs vfs.FS, dir string, pattern *regexp.Regexp) ([]string, error) {
	names, err := fs.List(dir)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !pattern.MatchString(name) }), err
}

func startsWith(prefix string) func(string) bool {
	return func(name string) bool { return strings.HasPrefix(name, prefix) }
}

// besideFolder is where v0.4.0 kept one during a conversion.
func besideFolder(dir, name string) string { return dir + "." + name }

// CheckUpgrade says why the store in dir cannot be converted, if it has to be. It changes nothing.
func CheckUpgrade(fs vfs.FS, dir string) error {
	_, err := findLegacy(fs, dir)
	return err
}

// findLegacy returns the folder that a conversion is to read, which need not exist. It changes nothing.
func findLegacy(fs vfs.FS, dir string) (string, error) {
	inside, beside := fs.PathJoin(dir, legacyFolder), besideFolder(dir, legacyFolder)
	unmoved, err1 := namesIn(fs, dir, legacyFiles)
	moved, err2 := namesIn(fs, inside, legacyFiles)
	left, err3 := namesIn(fs, dir, convertedFolders)
	if err := cmp.Or(err1, err2, err3); err != nil {
		return "", err
	}
	if slices.ContainsFunc(unmoved, startsWith("MANIFEST-")) && (len(left) > 0 || slices.ContainsFunc(moved, startsWith(lsm.ManifestMarker))) {
		if len(moved) > 0 {
			left = append(left, legacyFolder)
		}
		return "", fmt.Errorf("%s has both an earlier release's data and what an upgrade has made, as if a backup was copied over it: "+
			"to upgrade the earlier release's data, first move these out of it: %s", dir, strings.Join(left, ", "))
	}
	if len(unmoved) > 0 || len(moved) > 0 {
		return inside, nil
	}
	if unfinished, err := hasUnconverted(fs, dir, beside); unfinished || err != nil {
		return beside, err
	}
	return inside, nil
}

// hasUnconverted reports that an old store has a shard which the one in dir lacks. If not, it may be a backup.
func hasUnconverted(fs vfs.FS, dir, old string) (found bool, err error) {
	if names, err := namesIn(fs, old, legacyFiles); len(names) == 0 || err != nil {
		return false, err
	}
	if awaited, err := awaitedShards(fs, dir, old); len(awaited) > 0 || err != nil {
		return true, err
	}
	// A witness may have been lost in a crash.
	db, err := lsm.Peek(fs, old)
	if err != nil {
		return false, lsm.UnlessDamage(err)
	}
	l := legacy{db: db}
	defer func() { _ = l.close() }() // nothing was written
	for rest := (topology.SlotRange{End: topology.Slots}); rest.First < rest.End && !found && err == nil; {
		var first topology.Slot
		var last legacyStamp
		err = l.scan(spanOf(rest), func(key, value []byte) bool {
			if first = slotOfKey(key); bytes.Equal(key, legacyStampKey(first)) {
				_ = wire.Decode(bytes.Clone(value), &last) // or else no shard is known to start here
			}
			return false
		})
		if rest.First = last.end; last.end <= first {
			break
		}
		found, err = lacksVolume(fs, dir, first)
	}
	return found, lsm.UnlessDamage(err)
}

func lacksVolume(fs vfs.FS, dir string, first topology.Slot) (bool, error) {
	there, err1 := exists(fs, fs.PathJoin(dir, volumeName(first)))
	aside, err2 := exists(fs, fs.PathJoin(dir, volumeName(first)+asideSuffix))
	return !there && !aside, cmp.Or(err1, err2)
}

var digits = regexp.MustCompile(`^\d+$`)

// awaitedShards returns the first slots of those that have a witness in an old store, and no volume in dir.
func awaitedShards(fs vfs.FS, dir, old string) (awaited []topology.Slot, err error) {
	names, err := namesIn(fs, fs.PathJoin(old, witnessFile), digits)
	for _, name := range names {
		first, _ := strconv.Atoi(name)
		lacks, unknown := lacksVolume(fs, dir, topology.Slot(first))
		if err = cmp.Or(err, unknown); lacks {
			awaited = append(awaited, topology.Slot(first))
		}
	}
	return awaited, err
}

// moveAside goes on from wherever a crash left it, as nothing is opened until it has ended.
// The manifest's marker goes last, to say so.
func (l *legacy) moveAside() error {
	fs, from := l.store.fs, l.store.dir
	names, err := namesIn(fs, from, legacyFiles)
	if len(names) == 0 || err != nil {
		return err
	}
	err = errors.Join(fs.MkdirAll(l.dir, folderMode), syncParents(fs, l.dir))
	for _, markers := range []bool{false, true} {
		for _, name := range names {
			if err == nil && strings.HasPrefix(name, lsm.ManifestMarker) == markers {
				err = fs.Rename(fs.PathJoin(from, name), fs.PathJoin(l.dir, name))
			}
		}
		err = cmp.Or(err, history.SyncDir(fs, l.dir), history.SyncDir(fs, from))
	}
	return err
}

// RoomToConvert returns the free space that the store in dir needs before it is first opened: none,
// unless a release that has to be converted wrote it. It changes nothing, so that release may be running.
func RoomToConvert(fs vfs.FS, dir string, shards []topology.SlotRange) (most int64) {
	if names, err := namesIn(fs, dir, legacyFiles); len(names) == 0 && err == nil {
		return 0
	}
	db, err := lsm.Peek(fs, dir)
	if err != nil {
		return conversionBytes // damaged shards are copied from peers instead
	}
	defer func() { _ = db.Close() }() // nothing was written
	for _, slots := range shards {
		// All that the old store has yet to free is there twice.
		freed, _ := clearOfBorders(db, spanOf(topology.SlotRange{End: slots.First}))
		size, _ := db.EstimateDiskUsage(freed.End, spanOf(slots).End)
		most = max(most, int64(size))
	}
	return most + most/4 + conversionBytes // orders come out a tenth smaller, and tiny keys larger
}
