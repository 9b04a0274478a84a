package headroom

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// retryInterval is how often a write that found no room is tried again.
	retryInterval = 100 * time.Millisecond

	// The ballast is a file that holds the room which opening the store takes.
	ballastFile  = "ballast"
	ballastBytes = 4 << 20
)

// Folders are the parts of a node's data. Each may be on a volume of its own.
type Folders struct{ Node, Store, Log string }

// A Disk is all the volumes that hold a node's folder. Any goroutine may use it.
type Disk struct {
	fs      vfs.FS
	folders Folders
	onWait  func(error)

	volumes atomic.Pointer[[3]Volume] // as last measured, the store's first
	waiting atomic.Int32              // writes

	giveUp sync.Once
	gaveUp chan struct{}
}

// A Volume is what was measured of the one that holds a folder.
type Volume struct {
	Folder string
	Usage
	level Level
}

// NewDisk returns the disk of a node's folders. onWait is told when writes begin to wait for room.
func NewDisk(fs vfs.FS, folders Folders, onWait func(error)) *Disk {
	d := &Disk{fs: fs, folders: folders, onWait: onWait, gaveUp: make(chan struct{})}
	endless := Usage{FreeBytes: math.MaxInt64}
	d.volumes.Store(&[3]Volume{{folders.Store, endless, Ample}, {folders.Log, endless, Ample}, {folders.Node, endless, Ample}})
	return d
}

// Level returns the level as last measured, unless a write has found it wrong, as
// one may under a quota.
func (d *Disk) Level() Level {
	if d.waiting.Load() > 0 {
		return Exhausted
	}
	return d.Usage().level
}

// Usage returns what was last measured of the volume that is shortest of room.
func (d *Disk) Usage() Volume {
	return slices.MaxFunc(d.volumes.Load()[:], func(a, b Volume) int {
		return cmp.Or(cmp.Compare(a.level, b.level), cmp.Compare(b.FreeBytes-b.ReserveBytes(), a.FreeBytes-a.ReserveBytes()))
	})
}

// StoredBytes returns the store's size, as last measured.
func (d *Disk) StoredBytes() int64 { return d.volumes.Load()[0].StoredBytes }

// MergeBytes returns how much a merge in the store may write.
func (d *Disk) MergeBytes() int64 { return d.volumes.Load()[0].FreeBytes - floorBytes }

// Measure adds the free space to what is known of the store, and judges the level. Only the
// store's volume needs a reserve that grows with the data.
func (d *Disk) Measure(store Usage) {
	volumes := *d.volumes.Load()
	volumes[0].Usage = store
	for i := range volumes {
		v := &volumes[i]
		v.FreeBytes = d.freeBytes(v.Folder)
		v.level = v.levelAfter(v.level)
	}
	d.volumes.Store(&volumes)
}

// freeBytes takes a file system that cannot tell for an endless one.
func (d *Disk) freeBytes(folder string) int64 {
	usage, err := d.fs.GetDiskUsage(folder)
	if err != nil || usage.TotalBytes == 0 {
		return math.MaxInt64
	}
	return int64(min(usage.AvailBytes, math.MaxInt64))
}

// ballastPath is on the store's volume. Within the store's folder it is hidden, so as not to count as data.
func (d *Disk) ballastPath() string {
	node, unknownNode := d.fs.Stat(d.folders.Node)
	store, unknownStore := d.fs.Stat(d.folders.Store)
	if unknownNode == nil && unknownStore == nil && node.DeviceID() != store.DeviceID() {
		return d.fs.PathJoin(d.folders.Store, "."+ballastFile)
	}
	return d.fs.PathJoin(d.folders.Node, ballastFile)
}

// DropBallast makes room for the store to open, if there is none.
func (d *Disk) DropBallast() {
	if d.freeBytes(d.folders.Store) < floorBytes {
		_ = d.fs.Remove(d.ballastPath()) // without one, the store waits for room
	}
}

// TakeBallast writes the ballast if it is missing or short, or as much as fits. It
// reports whether that was all of it.
func (d *Disk) TakeBallast() bool {
	path := d.ballastPath()
	if info, err := d.fs.Stat(path); err == nil && info.Size() == ballastBytes {
		return true
	}
	file, err := d.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return false
	}
	_, err = io.CopyN(file, rand.Reader, ballastBytes) // zeros may be compressed away
	return errors.Join(err, file.Close()) == nil
}

// GiveUp makes writes that find no room fail, for a node that is stopping.
func (d *Disk) GiveUp() { d.giveUp.Do(func() { close(d.gaveUp) }) }

// NoRoom reports whether a write has failed for a full disk, or for a quota.
func NoRoom(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// persist repeats an operation for as long as it finds no room.
func (d *Disk) persist(try func() error) error {
	err := try()
	if !NoRoom(err) {
		return err
	}
	if d.waiting.Add(1) == 1 {
		d.onWait(err)
	}
	defer d.waiting.Add(-1)
	for ; NoRoom(err); err = try() {
		select {
		case <-d.gaveUp:
			return err
		case <-time.After(retryInterval):
		}
	}
	return err
}
