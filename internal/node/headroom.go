package node

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/storage/anchor"
	"github.com/homestead-db/homestead/internal/storage/headroom"
	"github.com/homestead-db/homestead/internal/sys/openfiles"
	"github.com/homestead-db/homestead/internal/sys/tick"
)

const (
	// The free space is measured often, as the reserve must take all that is written
	// between two looks. The store's size changes slowly.
	measureInterval = 100 * time.Millisecond
	tendInterval    = time.Second
	// thriftTime is how long the store goes on reclaiming once there is room again.
	// Whoever made that room is probably still deleting.
	thriftTime = time.Minute
)

// openDisk gives the node a disk, which it may use once it has taken its folder.
func (n *node) openDisk() {
	fs := n.config.FS
	if fs == nil {
		fs = vfs.Default
	}
	fs = anchor.Guard(fs, func() { n.anchor.Check() })
	dir := n.config.Dir
	folders := headroom.Folders{Node: dir, Store: filepath.Join(dir, storeFolder), Log: filepath.Join(dir, logFolder)}
	n.disk = headroom.NewDisk(openfiles.Patient(fs), folders, func(err error) { n.logger.Warn("waiting for room on the disk", "error", err) })
}

// A coordinator looks after the room on a node's disk.
type coordinator struct {
	*node
	storedBytes, shardBytes atomic.Int64

	trouble string // as last logged
	hung    bool

	ballasted               bool
	logScrub                logScrub
	thriftyUntil, weighedAt time.Duration
}

// startCoordinator returns once the disk's level is known.
func (n *node) startCoordinator() (stop func()) {
	s := &coordinator{node: n, ballasted: n.disk.TakeBallast()}
	s.weighStore()
	s.measure()
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { tick.Every(ctx, measureInterval, s.measure) })
	running.Go(func() { tick.Every(ctx, measureInterval, n.frontier.advance) })
	running.Go(func() { tick.Every(ctx, tendInterval, s.tend) })
	running.Go(func() { tick.Every(ctx, tendInterval, n.store.Scrub) })
	running.Go(func() { tick.Every(ctx, tendInterval, n.store.TendMemory) })
	running.Go(func() { tick.Every(ctx, tendInterval, func() { s.reclaim(ctx) }) })
	running.Go(func() { n.watchVersioning(ctx) })
	n.tendBucket(ctx, &running)
	return func() {
		cancel()
		n.disk.GiveUp()
		n.store.Hurry()
		running.Wait()
	}
}

func (s *coordinator) weighStore() {
	total, largest := s.store.Footprint()
	s.storedBytes.Store(total)
	s.shardBytes.Store(largest)
	s.keptFiles.Store(int64(s.store.OpenFiles()))
	s.weighedAt = s.Now()
}

func (s *coordinator) measure() {
	s.disk.Measure(headroom.Usage{DirtyBytes: s.store.Stats().DirtyBytes, StoredBytes: s.storedBytes.Load(), ShardBytes: s.shardBytes.Load()})
	level, usage := s.disk.Level(), s.disk.Usage()
	s.log.SetThrifty(level >= headroom.Tight)
	switch trouble := diskTroubles[level]; trouble {
	case s.trouble:
	case "":
		s.logger.Info("the disk has ample room again", "free_mib", usage.FreeBytes>>20)
	default:
		s.logger.Warn(trouble, "folder", usage.Folder, "free_mib", usage.FreeBytes>>20, "reserve_mib", usage.ReserveBytes()>>20)
	}
	s.trouble = diskTroubles[level]
	hangs := s.storeHangs()
	if hangs && !s.hung {
		s.logger.Warn("the disk does not respond to the store, so other nodes will lead until it does")
	}
	s.hung = hangs
}

// tend does the work that may keep the disk busy for long.
func (s *coordinator) tend() {
	if s.store.Probe(); !s.idle.Load() || s.Now()-s.weighedAt > idleReadInterval {
		s.weighStore()
	}
	s.logScrub.step(s.node, s.Now())
	if s.disk.Level() >= headroom.Tight {
		s.thriftyUntil = s.Now() + thriftTime
	} else if !s.ballasted {
		s.ballasted = s.disk.TakeBallast()
	}
	s.store.SetThrifty(s.Now() < s.thriftyUntil)
}

func (s *coordinator) reclaim(ctx context.Context) {
	if err := s.store.Reclaim(ctx, s.disk.MergeBytes); err != nil && ctx.Err() == nil {
		world{s.node}.Fail(fmt.Errorf("reclaiming room: %w", err))
	}
}

var diskTroubles = map[headroom.Level]string{
	headroom.Low:       "the disk is filling up",
	headroom.Tight:     "the disk is filling up",
	headroom.Full:      "the disk is down to its reserve",
	headroom.Overdrawn: "the disk is down to its reserve",
	headroom.Critical:  "the disk is down to its reserve",
	headroom.Exhausted: "the disk is full, so the other nodes serve without this one",
}

// diskTrouble says how short of room the node is, if at all.
func (n *node) diskTrouble() string {
	if n.config.IsGateway() || n.disk.Level() == headroom.Ample {
		return ""
	}
	u := n.disk.Usage()
	return fmt.Sprintf("%s (%d MiB are free for %s, and the reserve is %d MiB)", diskTroubles[n.disk.Level()], u.FreeBytes>>20, u.Folder, u.ReserveBytes()>>20)
}

func (n *node) storeHangs() bool { return n.store != nil && n.store.Latency().Hangs() }

// Headroom is asked only of a node.
func (w world) Headroom() headroom.Level { return w.disk.Level() }
