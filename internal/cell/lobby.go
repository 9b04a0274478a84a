package cell

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/partition"
	"github.com/homestead-db/homestead/internal/topology"
)

// maxParked bounds the orders in a lobby.
const maxParked = 16384

// A lobby holds other regions' orders that a desk cannot run yet. Each partition
// has a queue, whose first order waits for the loader, a handoff or other nodes' word.
type lobby struct {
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
func (d *desk) take(p parkedOrder) {
	hash := partition.Hash(p.order.Request.Partition)
	queue := d.lobby.queues[hash]
	result := needsHandoff
	if queue == nil {
		result = d.run(p.from, p.order, nil, p.attempts, p.roll)
	}
	if result == dealtWith || d.lobby.count >= maxParked {
		return
	}
	if result == needsLoad {
		d.logger.Debug("parking an order until its data is loaded")
		misses := d.scratch.tx.Misses()
		p.attempts = p.attempts.next(misses)
		d.fetch(misses, func() { d.unpark(hash) })
	} else if result == needsWord {
		d.lobby.stalled = append(d.lobby.stalled, hash)
	} else if queue == nil {
		d.logger.Debug("parking an order that overtook its handoff")
	}
	d.lobby.queues[hash] = append(queue, p)
	d.lobby.count++
}

// unpark tries a partition's orders again, except for those whose time is up.
func (d *desk) unpark(hash uint64) {
	queue := d.lobby.queues[hash]
	delete(d.lobby.queues, hash)
	d.lobby.count -= len(queue)
	for _, p := range queue {
		if d.current() && d.env.Now() < p.until {
			d.take(p)
		}
	}
}

// retryStalled tries the orders again that were waiting for other nodes' word.
func (l *leader) retryStalled() {
	for _, d := range l.desks {
		if d != nil {
			stalled := d.lobby.stalled
			d.lobby.stalled = nil
			for _, hash := range stalled {
				d.unpark(hash)
			}
		}
	}
}

func (d *desk) expireParked(now time.Duration) {
	var expired []uint64
	for hash, queue := range d.lobby.queues {
		if now >= queue[0].until {
			expired = append(expired, hash)
		}
	}
	slices.Sort(expired) // so that a simulation repeats
	for _, hash := range expired {
		d.unpark(hash)
	}
}
