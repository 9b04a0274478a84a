package headroom

import (
	"crypto/rand"
	"errors"
	"io"
	"math"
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

// A Disk is the one that holds a node's folder. Any goroutine may use it.
type Disk struct {
	fs     vfs.FS
	dir    string
	onWait func(error)

	level   atomic.Uint32
	usage   atomic.Pointer[Usage]
	waiting atomic.Int32 // writes

	giveUp sync.Once
	gaveUp chan struct{}
}

// NewDisk returns the disk of a folder. onWait is told when writes begin to wait for room.
func NewDisk(fs vfs.FS, dir string, onWait func(error)) *Disk {
	d := &Disk{fs: fs, dir: dir, onWait: onWait, gaveUp: make(chan struct{})}
	d.usage.Store(&Usage{FreeBytes: math.MaxInt64})
	return d
}

// Level returns the level as last measured, unless a write has found it wrong, as
// one may under a quota.
func (d *Disk) Level() Level {
	if d.waiting.Load() > 0 {
		return Exhausted
	}
	return Level(d.level.Load())
}

// Usage returns what was last measured.
func (d *Disk) Usage() Usage { return *d.usage.Load() }

// Measure adds the free space to what is known of the store, and judges the level.
func (d *Disk) Measure(u Usage) {
	u.FreeBytes = d.freeBytes()
	d.usage.Store(&u)
	d.level.Store(uint32(u.levelAfter(Level(d.level.Load()))))
}

// freeBytes takes a file system that cannot tell for an endless one.
func (d *Disk) freeBytes() int64 {
	usage, err := d.fs.GetDiskUsage(d.dir)
	if err != nil || usage.TotalBytes == 0 {
		return math.MaxInt64
	}
	return int64(min(usage.AvailBytes, math.MaxInt64))
}

// DropBallast makes room for the store to open, if there is none.
func (d *Disk) DropBallast() {
	if d.freeBytes() < floorBytes {
		_ = d.fs.Remove(d.fs.PathJoin(d.dir, ballastFile)) // without one, the store waits for room
	}
}

// TakeBallast writes the ballast if it is missing or short, or as much as fits. It
// reports whether that was all of it.
func (d *Disk) TakeBallast() bool {
	path := d.fs.PathJoin(d.dir, ballastFile)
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

func noRoom(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// persist repeats an operation for as long as it finds no room.
func (d *Disk) persist(try func() error) error {
	err := try()
	if !noRoom(err) {
		return err
	}
	if d.waiting.Add(1) == 1 {
		d.onWait(err)
	}
	defer d.waiting.Add(-1)
	for ; noRoom(err); err = try() {
		select {
		case <-d.gaveUp:
			return err
		case <-time.After(retryInterval):
		}
	}
	return err
}
