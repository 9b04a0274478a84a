package verify

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/homestead-db/homestead/internal/lab/history"
	"github.com/homestead-db/homestead/internal/lab/noise"
)

// A habit is what a client based in a region does over and over. Each is shaped to
// expose the breach of some promise.
type habit func(c *client, ctx context.Context, region string)

// habits are the clients of each region. Readers have their own, because a
// writer is held up by the very faults during which reads might be wrong.
var habits = []habit{
	(*client).pipeline, (*client).pipeline, (*client).pipeline,
	(*client).pool, (*client).pool,
	(*client).hop, (*client).trip, (*client).stay, (*client).arrive,
	(*client).readLocally, (*client).readLocally, (*client).readStrongly,
	(*client).move,
	(*client).turnBasket, (*client).watchBasket,
}

// load runs every region's clients until ctx ends and their requests are over.
func (r *recorder) load(ctx context.Context, seed uint64) {
	var clients sync.WaitGroup
	for i, region := range r.regions {
		for j, habit := range habits {
			clients.Go(func() {
				c := r.newClient(seed, uint64(1+i*len(habits)+j))
				defer c.close()
				for ctx.Err() == nil {
					habit(c, ctx, region)
					c.think(ctx, 10*time.Millisecond)
				}
			})
		}
	}
	clients.Wait()
}

// pipeline sends a burst of mixed commands on two partitions down one connection.
func (c *client) pipeline(ctx context.Context, region string) {
	partitions := []string{c.partition(region), c.partition(region)}
	burst := make([]request, 1+c.random.IntN(8))
	for i := range burst {
		partition := pick(c.random, partitions...)
		if c.oneIn(3) {
			burst[i] = read(partition, pick(c.random, history.Session, history.Session, history.Strong))
		} else {
			burst[i] = c.write(partition)
		}
	}
	c.send(ctx, c.endpointIn(region), burst...)
}

// pool writes over one connection and reads back over another, as an application's
// connection pool does.
func (c *client) pool(ctx context.Context, region string) {
	partition := c.partition(region)
	if c.send(ctx, c.endpointIn(region), c.write(partition)) {
		c.send(ctx, c.endpointIn(region), read(partition, history.Session), route(partition))
	}
}

// stay is a user who writes only at home. Every other writer is soon waiting for a
// far home when its region is cut off, and would leave the local one unasked.
func (c *client) stay(ctx context.Context, region string) {
	partition := fmt.Sprintf("%s/%s-resident-%d", region, c.name, c.now()/partitionLifetime)
	c.send(ctx, c.endpointIn(region), c.write(partition))
}

// arrive is a new user whose first write brings the home along, and whose second
// follows that handoff at once. Nothing else is written, so a region that applies
// the two in the wrong order is still wrong at the audit.
func (c *client) arrive(ctx context.Context, region string) {
	partition := fmt.Sprintf("%s/%s-%x", c.anyRegion(), c.name, c.nextID())
	c.send(ctx, c.endpointIn(region), c.write(partition), c.write(partition))
	c.think(ctx, 200*time.Millisecond)
}

func (c *client) readLocally(ctx context.Context, region string) {
	c.send(ctx, c.endpointIn(region), read(c.partition(region), pick(c.random, history.Bounded, history.Bounded, history.Session)))
}

func (c *client) readStrongly(ctx context.Context, region string) {
	c.send(ctx, c.endpointIn(region), read(c.partition(region), history.Strong))
}

// move re-homes a partition that others are busy with.
func (c *client) move(ctx context.Context, region string) {
	partition := c.partition(region)
	move := request{Op: history.Op{Kind: history.Move, Partition: partition, Home: c.anyRegion()}}
	c.send(ctx, c.endpointIn(region), move)
	c.send(ctx, c.endpointIn(region), route(partition))
	c.think(ctx, 2*time.Second)
}

// hop is a session that outruns replication: each request goes to another region.
func (c *client) hop(ctx context.Context, region string) {
	t := c.newTraveller(c.partition(region))
	for i := 0; i < 4 && ctx.Err() == nil; i++ {
		t.write(ctx, c.anyRegion())
		t.read(ctx, c.anyRegion())
		t.read(ctx, c.anyRegion())
	}
}

// trip is a user of their own who stays a while in each region, which sets off
// automatic moves.
func (c *client) trip(ctx context.Context, region string) {
	t := c.newTraveller(fmt.Sprintf("%s/%s-%x", region, c.name, c.nextID()))
	for _, stop := range []string{c.anyRegion(), c.anyRegion(), region} {
		for i := 0; i < 5 && ctx.Err() == nil; i++ {
			t.read(ctx, stop)
			t.write(ctx, stop)
		}
		c.send(ctx, c.endpointIn(stop), route(t.partition))
	}
}

// writeBehindBallast makes a write that a region which lacks it can reach only after
// many round trips, as each value before it fills a batch. If the ballast is
// refused, the write is merely less telling.
func (c *client) writeBehindBallast(ctx context.Context, region string) {
	const (
		batches    = 12
		batchBytes = 1 << 20
	)
	e, partition := c.endpointIn(region), fmt.Sprintf("%s/%s-%x", region, c.name, c.nextID())
	key := "ballast:{" + partition + "}"
	line, err := c.line(e)
	for i := 0; i < batches && err == nil && ctx.Err() == nil; i++ {
		_, err = line.call(replyTimeout, "SET", key, noise.Of(strconv.Itoa(i), batchBytes))
	}
	_, _ = c.target.call(e, "DEL", key)
	c.close() // a reply may still be on its way
	c.send(ctx, e, c.write(partition))
}

// traveller is a session that a token carries between regions.
type traveller struct {
	client    *client
	partition string
	session   uint64
	token     string
}

func (c *client) newTraveller(partition string) *traveller {
	return &traveller{client: c, partition: partition, session: c.nextID()}
}

func (t *traveller) send(ctx context.Context, region string, q request) (answered bool) {
	q.Session, q.token = t.session, &t.token
	return t.client.send(ctx, t.client.endpointIn(region), q)
}

func (t *traveller) read(ctx context.Context, region string) {
	t.send(ctx, region, read(t.partition, history.Session))
}

// write retries a ONCE write in other regions until it is answered, and sometimes
// repeats it even then.
func (t *traveller) write(ctx context.Context, region string) {
	q := t.client.write(t.partition)
	q.once = true
	for (!t.send(ctx, region, q) || t.client.oneIn(8)) && ctx.Err() == nil {
		region = t.client.anyRegion()
	}
}
