package verify

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/lab/history"
)

// failurePause keeps a client from spinning on a node that refuses at once.
const failurePause = 40 * time.Millisecond

// client is one thread of requests. It has at most one connection to each endpoint.
type client struct {
	*recorder
	random *rand.Rand
	lines  map[Endpoint]*line
	steps  int
}

// line is a connection, and the session that it amounts to.
type line struct {
	*connection
	session uint64
}

func (r *recorder) newClient(seed, number uint64) *client {
	return &client{recorder: r, random: rand.New(rand.NewPCG(seed, number)), lines: map[Endpoint]*line{}}
}

func (c *client) line(e Endpoint) (*line, error) {
	if c.lines[e] == nil {
		connection, err := c.target.dial(e)
		if err != nil {
			return nil, err
		}
		c.lines[e] = &line{connection, c.nextID()}
	}
	return c.lines[e], nil
}

func (c *client) hangUp(e Endpoint) {
	c.lines[e].close()
	delete(c.lines, e)
}

func (c *client) close() {
	for e := range c.lines {
		c.hangUp(e)
	}
}

// send pipelines requests to an endpoint and records them. It reports whether the
// last one was answered, and leaves the requests as they were, ready for a retry.
func (c *client) send(ctx context.Context, e Endpoint, requests ...request) (answered bool) {
	line, err := c.line(e)
	if err != nil {
		sleep(ctx, failurePause)
		return false
	}
	var batch []byte
	for _, q := range requests {
		batch = resp.AppendCommand(batch, q.words()...)
	}
	start := c.now()
	err = line.send(replyTimeout, batch)
	ended := make([]request, 0, len(requests))
	for _, q := range requests {
		var reply resp.Value
		if err == nil {
			reply, err = line.receive()
		}
		q.Region, q.Node, q.Start, q.End = e.Region, e.Name, start, c.now()
		if q.token == nil && q.Level != history.Bounded {
			q.Session, q.Ordered = line.session, true
		}
		c.steps++
		q.Step = c.steps
		q.settle(reply, err)
		ended = append(ended, q)
		answered = q.Outcome == history.OK || q.Outcome == history.Aborted
	}
	for i := range ended { // only now, as a wait for the recorder would make later replies look late
		c.record(&ended[i])
	}
	if err != nil {
		c.hangUp(e)
	}
	if !answered {
		sleep(ctx, failurePause)
	}
	return answered
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func (c *client) oneIn(n int) bool { return c.random.IntN(n) == 0 }

func (c *client) anyRegion() string { return pick(c.random, c.regions...) }

func (c *client) endpointIn(region string) Endpoint { return pick(c.random, c.endpoints[region]...) }

// think pauses for an exponential time with the given mean.
func (c *client) think(ctx context.Context, mean time.Duration) {
	sleep(ctx, time.Duration(c.random.ExpFloat64()*float64(mean)))
}

// partition picks a shared partition. Half of the time it is one of the region's
// own, so that a home that is cut off keeps being asked.
func (c *client) partition(region string) string {
	seat := c.random.IntN(seats)
	if c.oneIn(2) {
		for c.regions[seat%len(c.regions)] != region {
			seat = c.random.IntN(seats)
		}
	}
	return c.sharedPartition(seat)
}

// write makes a new write of any flavour.
func (c *client) write(partition string) request {
	q := request{Op: history.Op{Kind: history.Write, Partition: partition, ID: history.ID(c.nextID())}, once: c.oneIn(2)}
	if q.Guarded = c.oneIn(3); q.Guarded {
		q.Expect = c.guardCount(partition) + pick(c.random, 0, 0, 0, 1)
	}
	return q
}

func read(partition string, level history.Level) request {
	return request{Op: history.Op{Kind: history.Read, Partition: partition, Level: level}}
}

func route(partition string) request {
	return request{Op: history.Op{Kind: history.Route, Partition: partition}}
}
