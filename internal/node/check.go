package node

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/node/config"
	"github.com/homestead-db/homestead/internal/storage/folder"
	"github.com/homestead-db/homestead/internal/storage/store"
	"github.com/homestead-db/homestead/internal/sys/openfiles"
)

// Check says why a process could not start, as far as that shows without changing anything or
// taking a port. So it may be asked while an earlier release still runs in the folder.
func Check(p *config.Process) error {
	nodes := len(p.Cluster.Nodes) + len(p.Cluster.Newcomers)
	if p.IsGateway() {
		return openfiles.Current().Check(nodes, 0)
	}
	files := store.FilesToOpen(cmp.Or(p.FS, vfs.Default), filepath.Join(p.Dir, storeFolder), replicasOf(p))
	if err := openfiles.Current().Check(nodes, files); err != nil {
		return err
	}
	found, err := checkFolder(p)
	if err != nil {
		return err
	}
	return checkRestored(found)
}

// checkFolder returns the zero folder if the node has none yet.
func checkFolder(p *config.Process) (found folder.Folder, err error) {
	disk, dir := cmp.Or(p.FS, vfs.Default), filepath.Join(p.Dir, storeFolder)
	if _, err := os.Stat(p.Dir); errors.Is(err, fs.ErrNotExist) {
		return found, nil
	}
	if err := store.CheckUpgrade(disk, dir); err != nil {
		return found, err
	}
	if found, err = folder.Check(p.Dir, p.Cluster, p.Self); err != nil || !found.ShutsOutEarlier() {
		return found, err
	}
	if err := errors.Join(mayChange(p.Dir), mayChangeAll(dir), mayChangeAll(filepath.Join(p.Dir, logFolder))); err != nil {
		return found, err
	}
	return found, checkRoomToConvert(disk, dir, p.Cluster)
}

func checkRestored(f folder.Folder) error {
	if f.Restoring != 0 {
		return fmt.Errorf("%s is halfway through a restore: run `homestead restore-folders --in-place --founding %v CONFIG` again", f.Dir, f.Restoring)
	} else if f.NeedsRestore() {
		return fmt.Errorf("%s is in the format of v0.6.0 or older, which does not show whether it is the node's latest folder, and is left as it is: "+
			"stop every node, and run `homestead restore-folders --in-place CONFIG` for each; "+
			"if the other nodes are in a later format, and were upgraded without this folder, empty it instead", f.Dir)
	}
	return nil
}

// WaitsOut reports whether an error of Check's is one that a running node waits out.
func WaitsOut(err error) bool { return errors.As(err, new(folder.Mismatch)) }

// replicasOf returns a node's even share of its region's replicas.
func replicasOf(p *config.Process) int {
	return max(1, topology.CellSize*p.Cluster.MaxShards()/len(p.Cluster.NodesIn(p.Self.Region)))
}

func mayChange(path string) error {
	if err := unix.Access(path, unix.R_OK|unix.W_OK); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the node must be able to read and write %s: %w", path, err)
	}
	return nil
}

// mayChangeAll follows a link at dir. It leaves the folder of a file system's own tools alone.
func mayChangeAll(dir string) error {
	return fs.WalkDir(os.DirFS(dir), ".", func(path string, _ fs.DirEntry, _ error) error { // files come and go
		if path == "lost+found" {
			return fs.SkipDir
		}
		return mayChange(filepath.Join(dir, path))
	})
}

func checkRoomToConvert(disk vfs.FS, dir string, cluster *topology.Cluster) error {
	var shards []topology.SlotRange
	for shard := range topology.Shard(cluster.Shards) {
		shards = append(shards, cluster.SlotsOf(shard))
	}
	needed := store.RoomToConvert(disk, dir, shards)
	if usage, err := disk.GetDiskUsage(dir); err == nil && usage.TotalBytes > 0 && usage.AvailBytes < uint64(needed) {
		return fmt.Errorf("converting %s takes %d MiB of free space, and its disk has %d: make room, or go on with the earlier release",
			dir, needed>>20, usage.AvailBytes>>20)
	}
	return nil
}
