package bench

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/bench/driver"
)

const (
	// maxCanaryRanges bounds the ranges of slots that are tried after a fault.
	maxCanaryRanges = 64
	canaryInterval  = 50 * time.Millisecond
	// maxOverlaps bounds a round's attempts for canaries that are still waiting for
	// an earlier one. Each may need a new connection.
	maxOverlaps = 16
	// recoveryLimit is how long canaries try before a recovery counts as never.
	recoveryLimit = 60 * time.Second
)

// A canary is a write to a new partition, which is repeated until it is confirmed.
type canary struct {
	driver.Request
	home      uint8
	waiting   int // attempts
	sentAt    time.Duration
	confirmed bool
}

// awaitWritable returns how long after the given time a write had been
// confirmed for every home in every range of slots. It uses canaries, because
// the load itself may be too thin to tell, and does not follow the users of a
// region that is cut off.
func (r *run) awaitWritable(ctx context.Context, since time.Duration) *float64 {
	if !r.leads() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, max(recoveryLimit, 2*r.timeline.grace))
	defer cancel()
	var lastConfirmedAt time.Duration
	client := driver.NewClient(r.router, 0, func(request *driver.Request, reply *driver.Reply, at time.Duration) {
		c := request.Owner.(*canary)
		if c.waiting--; reply.Status == driver.Answered && !c.confirmed {
			c.confirmed, lastConfirmedAt = true, max(lastConfirmedAt, at)
		}
	})
	defer client.Close()
	for canaries := r.newCanaries(); len(canaries) > 0; {
		r.sendCanaries(client, canaries)
		for next := r.elapsed() + canaryInterval; r.elapsed() < next; {
			client.Flush(driver.Now()) // a new connection carries nothing until then
			if r.sleepUntil(ctx, r.elapsed()+tick) != nil {
				return nil
			}
			client.Poll()
		}
		canaries = slices.DeleteFunc(canaries, func(c *canary) bool { return c.confirmed })
	}
	return new((lastConfirmedAt - r.origin - since).Seconds())
}

// sendCanaries makes a round of attempts. They overlap, so that one that hangs
// does not add to the time; those that have hung the longest go first.
func (r *run) sendCanaries(client *driver.Client, canaries []*canary) {
	slices.SortFunc(canaries, func(a, b *canary) int { return cmp.Compare(a.sentAt, b.sentAt) })
	now, overlaps := driver.Now(), 0
	for _, c := range canaries {
		if c.waiting > 0 {
			if overlaps++; overlaps > maxOverlaps {
				continue
			}
		}
		region, at := c.home, now-r.origin
		if r.timeline.isDown(region, at) || r.timeline.isCut(region, at) {
			region = r.timeline.nearestLive(region, at)
		}
		c.waiting, c.sentAt = c.waiting+1, now
		client.Send(&c.Request, int(region), driver.Unpredictable, now)
	}
}

func (r *run) newCanaries() (canaries []*canary) {
	ranges := r.router.Ranges()
	for home := range uint8(len(r.Workload.Regions)) {
		for i := 0; i < len(ranges); i += (len(ranges) + maxCanaryRanges - 1) / maxCanaryRanges {
			c := &canary{home: home}
			c.Request = driver.Request{Kind: driver.SetItem, Payload: []byte("canary"), Owner: c}
			c.Tag, c.Slot = newTagIn(r.Workload.Regions[home], ranges[i])
			canaries = append(canaries, c)
		}
	}
	return canaries
}

func newTagIn(home string, slots topology.SlotRange) (tag []byte, slot topology.Slot) {
	prefix := home + "/canary-"
	for tag = []byte(prefix); len(tag) == len(prefix) || slot < slots.First || slot >= slots.End; slot = partition.Slot(tag) {
		tag = strconv.AppendUint(tag[:len(prefix)], rand.Uint64(), 36)
	}
	return tag, slot
}
