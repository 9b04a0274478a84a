// Package offload keeps a follower's history files in a bucket, in place of its disk.
//
// A cell's leader has every file on its disk, so the bucket is never the only place where anything is. Each
// member uploads its own files, to a folder of its own, so members need no agreement on what the bucket has. A
// file that the bucket loses or changes is damage like any other, and is mended from another replica.
//
// A replica's Role says what it keeps. Move carries that out, a file at a time, and leaves a stub for each
// object. Sweep deletes the objects that no stub names. Package lab/model/offloading has the rules for both.
package offload

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/bucket"
	"github.com/homestead-db/homestead/internal/storage/history"
)

// Config says where a node's objects are.
type Config struct {
	Bucket bucket.Bucket
	// Folder ends in a slash. It has a folder for each Node of one region, and nothing else. An empty
	// node learns it only from its peers.
	Folder func() string
	Node   string
	// Owner is the data folder's. BranchAt returns the one that its replica of a slot is on, and Serves reports whether the cluster is on one.
	Owner    func() Owner
	BranchAt func(topology.Slot) Branch
	Serves   func(Branch) (bool, error)
	// Claim is nil if no copy of the node could reach the bucket.
	Claim *Claim
	// Unencrypted, unless nil, has objects written as v0.7.0 did. It is for the tests of reading and replacing those.
	Unencrypted func() bool
}

// A Tier is one store's use of a bucket. Any goroutine may use it.
type Tier struct {
	Config
	fs     vfs.FS
	dir    string // in which all stubs are, at any depth
	logger *slog.Logger
	now    func() time.Time
	// running ends every request when the store stops, as reads have no context of their own.
	running context.Context
	stop    context.CancelFunc

	reads, failures atomic.Uint64
	audited         atomic.Bool

	mu sync.Mutex
	// uses counts each object's readers and uploads. It keeps the zeros, until those objects have been deleted.
	uses    map[string]int
	failing bool
	// Sweeps have got as far as swept, in the purges that there have been. A start counts as one.
	purges, swept uint64
	sweepDue      bool
	spared        []string            // by the last whole sweep
	strangers     map[string]stranger // the sweep's own
}

// New does no I/O.
func New(c Config, fs vfs.FS, dir string, logger *slog.Logger, now func() time.Time) *Tier {
	t := &Tier{Config: c, fs: fs, dir: dir, logger: logger, now: now, uses: map[string]int{}, purges: 1}
	t.running, t.stop = context.WithCancel(context.Background())
	return t
}

// Stop fails every request, from now on.
func (t *Tier) Stop() { t.stop() }

func (t *Tier) ownFolder() string { return t.Folder() + t.Node + "/" }

func (t *Tier) name(id objectID) string { return t.ownFolder() + id.String() }

func (t *Tier) use(id objectID, change int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.uses[id.String()] += change
	t.sweepDue = t.sweepDue || t.uses[id.String()] == 0
}

// request asks the bucket for something, and makes any failure a history.ErrUnavailable.
func (t *Tier) request(timeout time.Duration, ask func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(t.running, timeout)
	defer cancel()
	err := ask(ctx)
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case err == nil && t.failing:
		t.logger.Info("the bucket for history answers again")
	case err != nil && !t.failing && t.running.Err() == nil:
		t.logger.Warn("the bucket for history fails, so new history stays on the disk", "error", err)
	}
	if t.failing = err != nil; t.failing {
		t.failures.Add(1)
		return fmt.Errorf("%w: %v", history.ErrUnavailable, err) //nolint:errorlint // its cause must not pass for one of the disk's
	}
	return nil
}

// Insist repeats some work for as long as it fails with history.ErrUnavailable, or until the store stops.
// The tier may be nil, as nothing is unavailable then.
func (t *Tier) Insist(work func() error) error {
	for {
		err := work()
		if !errors.Is(err, history.ErrUnavailable) {
			return err
		}
		select {
		case <-t.running.Done():
			return errors.New("the node is stopping, and needed the bucket for history to finish its work")
		case <-time.After(time.Second):
		}
	}
}

// Counts are of requests to the bucket.
type Counts struct{ Reads, Failures uint64 }

// Counts returns those since the start. The tier may be nil.
func (t *Tier) Counts() Counts {
	if t == nil {
		return Counts{}
	}
	return Counts{t.reads.Load(), t.failures.Load()}
}

// ExcerptBytes returns the room that some files' stubs take.
func ExcerptBytes(files []*history.File) (bytes int64) {
	for _, f := range files {
		if o, remote := f.Remote().(*object); remote {
			bytes += int64(o.IndexAt)
		}
	}
	return bytes
}
