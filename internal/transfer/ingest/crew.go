package ingest

import (
	"context"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/backup/load"
)

// A batch has as many keys as came to about batchBytes last time, within bounds.
const firstBatch, longestBatch, batchBytes = 16, 1000, 1 << 20

// A crew reads keys in batches, and hands them to some work. It knows them by their names in the cluster. A name
// always goes to the same worker, so an older reading of it is never written after a newer one.
type crew struct {
	ctx     context.Context
	fail    context.CancelCauseFunc
	read    reader
	work    func(ctx context.Context, items []*reading) error
	workers [load.Workers]worker
	running sync.WaitGroup
}

type reader func(ctx context.Context, names [][]byte) ([]*reading, error)

type worker struct {
	mu      sync.Mutex
	changed sync.Cond
	order   []string
	waiting map[string]queued
	bytes   int // of the items that wait
	// added and finished count keys, which are worked on in their order.
	added, finished int
}

// A queued key has yet to be read, unless it comes with its item.
type queued struct {
	item    *reading
	noticed bool
}

func startCrew(ctx context.Context, read reader, work func(context.Context, []*reading) error) *crew {
	c := &crew{read: read, work: work}
	c.ctx, c.fail = context.WithCancelCause(ctx)
	for i := range c.workers {
		w := &c.workers[i]
		w.changed.L, w.waiting = &w.mu, map[string]queued{}
		context.AfterFunc(c.ctx, func() { w.when(c.ctx, func() bool { return true }, func() {}) })
		c.running.Go(func() { c.fail(c.run(w)) })
	}
	return c
}

func (c *crew) stop() {
	c.fail(nil)
	c.running.Wait()
}

// when waits for a condition or for the end, acts under the lock, and wakes the others who wait.
func (w *worker) when(ctx context.Context, ready func() bool, act func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for !ready() && ctx.Err() == nil {
		w.changed.Wait()
	}
	act()
	w.changed.Broadcast()
}

// add queues a key of a walk, once there is room.
func (c *crew) add(key string, item *reading) error {
	w := c.workerOf(key)
	w.when(c.ctx, func() bool { return len(w.order) < 2*longestBatch && w.bytes < batchBytes }, func() { w.add(key, queued{item: item}) })
	return context.Cause(c.ctx)
}

// notice queues a key that has changed. It never waits, as the source would have to keep the notices meanwhile.
func (c *crew) notice(key string) { c.push(key, queued{noticed: true}) }

// recheck does so for a key of which the source has said nothing.
func (c *crew) recheck(key string) { c.push(key, queued{}) }

func (c *crew) push(key string, q queued) {
	w := c.workerOf(key)
	w.when(c.ctx, func() bool { return true }, func() { w.add(key, q) })
}

func (c *crew) workerOf(key string) *worker { return &c.workers[xxhash.Sum64String(key)%load.Workers] }

func (w *worker) add(key string, q queued) {
	if earlier, waits := w.waiting[key]; waits {
		w.waiting[key] = queued{earlier.item, earlier.noticed || q.noticed}
	} else if w.waiting[key], w.order, w.added = q, append(w.order, key), w.added+1; q.item != nil {
		w.bytes += load.Size(&q.item.Value)
	}
}

// drain waits for the keys that have been queued so far.
func (c *crew) drain() error {
	var added [load.Workers]int
	for i := range c.workers {
		w := &c.workers[i]
		w.when(c.ctx, func() bool { return true }, func() { added[i] = w.added })
	}
	for i := range c.workers {
		w := &c.workers[i]
		w.when(c.ctx, func() bool { return w.finished >= added[i] }, func() {})
	}
	return context.Cause(c.ctx)
}

func (c *crew) run(w *worker) error {
	for most := firstBatch; ; {
		var unread [][]byte
		var noticed []bool
		var items []*reading
		w.when(c.ctx, func() bool { return len(w.order) > 0 }, func() { unread, noticed, items = w.take(most) })
		if c.ctx.Err() != nil {
			return nil
		}
		if len(unread) > 0 {
			read, err := c.read(c.ctx, unread)
			if items = append(items, read...); err != nil {
				return err
			}
			for i, r := range read {
				r.noticed = noticed[i]
			}
		}
		taken, bytes := len(items), 1
		for _, item := range items {
			bytes += load.Size(&item.Value)
		}
		if err := c.work(c.ctx, items); err != nil {
			return err
		}
		most = max(1, min(longestBatch, 4*most, taken*batchBytes/bytes))
		w.when(c.ctx, func() bool { return true }, func() { w.finished += taken })
	}
}

func (w *worker) take(most int) (unread [][]byte, noticed []bool, items []*reading) {
	n := min(most, len(w.order))
	for _, key := range w.order[:n] {
		if q := w.waiting[key]; q.item == nil {
			unread, noticed = append(unread, []byte(key)), append(noticed, q.noticed)
		} else {
			items, w.bytes = append(items, q.item), w.bytes-load.Size(&q.item.Value)
		}
		delete(w.waiting, key)
	}
	w.order = w.order[n:]
	return unread, noticed, items
}
