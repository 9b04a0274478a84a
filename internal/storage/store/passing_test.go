package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/homestead-db/homestead/internal/lab/slow"
)

// A hiccup fails some calls in a row, and stands for the process that makes them.
type hiccup struct {
	errno       syscall.Errno
	first, last int

	mu     sync.Mutex
	calls  int
	failed string
	exited bool
	ended  chan any // with a complaint, or nil
}

func (h *hiccup) MaybeError(op errorfs.Op) error {
	h.mu.Lock()
	if h.exited {
		h.mu.Unlock()
		select {}
	}
	defer h.mu.Unlock()
	opens := op.Kind == errorfs.OpOpen || op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpOpenDir || op.Kind == errorfs.OpList
	if op.Kind == errorfs.OpFileSync && op.Path == testVolume || h.errno == syscall.EMFILE && !opens { // Pebble would panic on the first
		return nil
	}
	if h.calls++; h.calls < h.first || h.calls > h.last {
		return nil
	}
	h.failed += fmt.Sprintf(" (operation %d on %s)", op.Kind, op.Path)
	return &os.PathError{Op: "injected", Path: op.Path, Err: h.errno}
}

func (h *hiccup) String() string { return fmt.Sprint(h.errno, h.failed) }

func (h *hiccup) hasExited() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.exited
}

func (h *hiccup) exit(complaint any) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.exited {
		h.exited = true
		h.ended <- complaint
	}
}

// exitOn does what a node does.
func (h *hiccup) exitOn(err error) {
	if err != nil {
		h.exit(nil)
		select {}
	}
}

// live starts a store, gives up its copy, and switches to another.
func (h *hiccup) live(disk vfs.FS, want content) {
	defer func() { h.exit(recover()) }()
	s, err := Open(testDir, Options{FS: errorfs.Wrap(disk, h), Fatal: h.exitOn, MemoryBytes: 1 << 20})
	h.exitOn(err)
	s.Hurry()
	sh, meta, err := s.Shard(testSlots)
	if h.exitOn(err); sh.Lost() && h.last > h.first {
		runtime.Goexit()
	} else if sh.Lost() || string(meta) != "meta" {
		panic("the shard was lost, or opened empty")
	}
	_ = readEveryWay(sh, want) // which may fail
	sh.Spare().Erase()
	h.exitOn(sh.Freeze(meta).Write())
	stageCopy(sh, want)
	h.exitOn(sh.Freeze(meta).Write())
	sh = sh.Switch()
	h.exitOn(sh.Freeze(meta).Write())
	s.SetThrifty(true)
	h.exitOn(s.Reclaim(context.Background(), func() int64 { return math.MaxInt64 }))
	_ = readEveryWay(sh, want)
	h.exitOn(s.Close())
}

func TestAPassingErrorOfTheDiskLosesNothing(t *testing.T) {
	slow.SkipIfShort(t)
	for _, s := range []specimen{specimens[0], specimens[3]} {
		for _, c := range []struct {
			errno syscall.Errno
			calls int
		}{{syscall.EIO, 1}, {syscall.EIO, 2}, {syscall.EMFILE, 1}} {
			t.Run(fmt.Sprint(s, ", ", c.errno, c.calls), func(t *testing.T) {
				t.Parallel()
				files, want := s.files(1)
				for first, reached := 1, true; reached; first++ {
					disk, h := files.disk(), &hiccup{errno: c.errno, first: first, last: first + c.calls - 1, ended: make(chan any, 1)}
					go h.live(disk, want)
					if complaint := <-h.ended; complaint != nil {
						t.Errorf("%v: %v", h, complaint)
					}
					reached = h.calls >= first
					if err := stillWhole(leftOf(disk), want, c.calls > 1 || s.format4); err != nil {
						t.Errorf("%v: after a restart, %v", h, err)
					}
				}
			})
		}
	}
}

// leftOf copies a disk, on which a call of the process that has exited may yet be under way.
func leftOf(disk *vfs.MemFS) *vfs.MemFS {
	for {
		left, before := vfs.NewMem(), disk.String()
		if _, err := vfs.Clone(disk, left, testDir, testDir); disk.String() == before {
			check(err)
			return left
		}
	}
}

// stillWhole opens what is left of a store. A shard that may be set aside must be whole when it is put back.
func stillWhole(left vfs.FS, want content, mayBeAside bool) error {
	dir := testVolume
	if mayBeAside && must(exists(left, dir+asideSuffix)) {
		dir += asideSuffix
	}
	files := folderOf(left, dir)
	if mayBeAside {
		delete(files, unwritableFile)
	}
	sh := openTestShard(files.disk())
	if sh.Lost() {
		return errors.Join(errors.New("the shard is set aside"), sh.store.Close())
	}
	return errors.Join(readEveryWay(sh, want), sh.store.Close())
}
