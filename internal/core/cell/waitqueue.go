package cell

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
)

// maxParked bounds the orders in a wait queue.
const maxParked = 16384

// A wait queue holds other regions' orders that a sequencer cannot run yet. Each partition
// has a queue, whose first order waits for the disk reader, a handoff or other nodes' word.
type waitQueue struct {
	queues map[uint64][]parkedOrder // by the partition's hash
	count  int
	// stalled are the partitions that wait for word.
	stalled []uint64
}

type parkedOrder struct {
	from     topology.Region
	order    *order
	until    time.Duration
	attempts attempt
	roll     rollNumber
}

// take runs another region's order, or parks it. One that finds no room is
// dropped, and its sender ends it as unknown.
func (d *sequencer) take(p parkedOrder) {
	hash := partition.Hash(p.order.Request.Partition)
	queue := d.waitQueue.queues[hash]
	result := needsHandoff
	if queue == nil {
		result = d.run(p.from, p.order, nil, p.attempts, p.roll)
	}
	if result == dealtWith || d.waitQueue.count >= maxParked {
		return
	}
	if result == needsLoad {
		d.logger.Debug("parking an order until its data is loaded")
		misses := d.scratch.tx.Misses()
		if p.attempts = p.attempts.next(misses); p.attempts.hopeless() {
			return
		}
		d.fetch(misses, func() { d.unpark(hash) })
	} else if result == needsWord {
		d.waitQueue.stalled = append(d.waitQueue.stalled, hash)
	} else if queue == nil {
		d.logger.Debug("parking an order that overtook its handoff")
	}
	d.waitQueue.queues[hash] = append(queue, p)
	d.waitQueue.count++
}

// unpark tries a partition's orders again, except for those whose time is up.
func (d *sequencer) unpark(hash uint64) {
	queue := d.waitQueue.queues[hash]
	delete(d.waitQueue.queues, hash)
	d.waitQueue.count -= len(queue)
	for _, p := range queue {
		if d.current() && d.env.Now() < p.until {
			d.take(p)
		}
	}
}

// retryStalled tries the orders again that were waiting for other nodes' word.
func (l *leader) retryStalled() {
	for _, d := range l.sequencers {
		if d != nil {
			stalled := d.waitQueue.stalled
			d.waitQueue.stalled = nil
			for _, hash := range stalled {
				d.unpark(hash)
			}
		}
	}
}

func (d *sequencer) expireParked(now time.Duration) {
	var expired []uint64
	for hash, queue := range d.waitQueue.queues {
		if now >= queue[0].until {
			expired = append(expired, hash)
		}
	}
	slices.Sort(expired) // so that a simulation repeats
	for _, hash := range expired {
		d.unpark(hash)
	}
}
