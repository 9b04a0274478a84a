package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/lab/market"
)

// A channel has publishers in all regions, and subscribers that come and go.
type channel struct {
	name, publish string
	// ways are the commands that subscribe to it alone.
	ways     [][]string
	attempts atomic.Int64
	// subscribers are under the trade's lock.
	subscribers []*subscriber
}

type subscriber struct {
	market.Subscription
	at     Endpoint
	closed bool
}

// newChannels returns a plain one and a sharded one.
func newChannels(name string) []*channel {
	plain, sharded := "news:{"+name+"-0}", "news:{"+name+"-1}"
	return []*channel{
		{name: plain, publish: "PUBLISH", ways: [][]string{{"SUBSCRIBE", plain}, {"PSUBSCRIBE", plain + "*"}, {"PSUBSCRIBE", "*" + plain}}},
		{name: sharded, publish: "SPUBLISH", ways: [][]string{{"SSUBSCRIBE", sharded}}},
	}
}

// announce publishes under ONCE ids. It has some transactions abort, repeats some, and moves the channel.
func (t *trade) announce(ctx context.Context, c *client, ch *channel) {
	defer c.close()
	for ; ctx.Err() == nil; c.think(ctx, 50*time.Millisecond) {
		n := int(ch.attempts.Add(1))
		words := atomically(ch.name, []string{"ONCE", strconv.Itoa(n)}, market.Announce(ch.publish, ch.name, n, c.oneIn(5))...)
		if t.transact(c, words); c.oneIn(5) {
			t.transact(c, words)
		} else if c.oneIn(20) {
			c.ask(c.anyRegion(), "HS.MOVE", ch.name, c.anyRegion())
		}
	}
}

// subscribe keeps a subscriber in a region. A restless one soon leaves for another endpoint, and the others stay until they are closed.
func (t *trade) subscribe(ctx context.Context, c *client, ch *channel, region string, restless bool) {
	defer c.close()
	for ; ctx.Err() == nil; sleep(ctx, failurePause) {
		stay, leave := context.WithCancel(ctx)
		if restless {
			time.AfterFunc(time.Duration(c.random.Int64N(int64(3*time.Second))), leave)
		}
		t.listen(stay, c, ch, c.endpointIn(region))
		leave()
	}
}

// listen records one subscription, until ctx or its connection ends.
func (t *trade) listen(ctx context.Context, c *client, ch *channel, e Endpoint) {
	connection, err := c.target.dial(e)
	if err != nil {
		return
	}
	defer connection.close()
	defer context.AfterFunc(ctx, connection.close)()
	if _, err := connection.call(replyTimeout, pick(c.random, ch.ways...)...); err != nil || connection.socket.SetDeadline(time.Time{}) != nil {
		return
	}
	s := &subscriber{Subscription: market.Subscription{First: int(ch.attempts.Load()) + 1}, at: e}
	t.judge(func() error { ch.subscribers = append(ch.subscribers, s); return nil })
	defer t.judge(func() error { s.closed = true; return nil })
	for message, err := connection.receive(); err == nil; message, err = connection.receive() {
		words := slices.Collect(message.Elements())
		if len(words) < 3 || text(words[len(words)-2]) != ch.name {
			t.judge(func() error { return fmt.Errorf("a subscriber of %s at %s got %.200s", ch.name, e.Name, message) })
			return
		}
		n, _ := strconv.Atoi(text(words[len(words)-1]))
		t.judge(func() error { s.Heard = append(s.Heard, n); return nil })
		if len(connection.unread) == 0 { // or else it is too late to show much
			t.readBack(c, ch, e, n)
		}
	}
}

// readBack looks for a message's write, at any endpoint of the region that has delivered it.
func (t *trade) readBack(c *client, ch *channel, e Endpoint, n int) {
	if reply, answered := c.ask(e.Region, "LPOS", ch.name, strconv.Itoa(n), "RANK", "-1"); answered && reply.Kind != resp.Integer {
		t.judge(func() error {
			return fmt.Errorf("a subscriber of %s at %s heard %d, and a read of its write in that region then gave %s", ch.name, e.Name, n, reply)
		})
	}
}

// checkChannel waits for each subscriber to hear all that is due, or be closed.
func (t *trade) checkChannel(ctx context.Context, c *client, ch *channel) (broken error) {
	lacking := await(ctx, recoveryTimeout, func() (lacking error) {
		heard := 0
		t.mu.Lock()
		subscribers := make([]subscriber, len(ch.subscribers))
		for i, s := range ch.subscribers { // before the list is read, as a write that was left in doubt may still come
			subscribers[i], heard = *s, heard+len(s.Heard)
		}
		t.mu.Unlock()
		list, err := c.readAtHome(ctx, "LRANGE", ch.name, "0", "-1")
		all := market.Announced(list)
		if broken = err; err == nil && heard == 0 {
			broken = fmt.Errorf("nothing was heard on %s", ch.name)
		} else if len(slices.Compact(slices.Sorted(slices.Values(all)))) < len(all) {
			broken = fmt.Errorf("a transaction that published on %s ran twice", ch.name)
		}
		for i := 0; i < len(subscribers) && broken == nil; i++ {
			s := &subscribers[i]
			if behind, err := s.Check(all); err != nil {
				broken = fmt.Errorf("a subscriber of %s at %s %w", ch.name, s.at.Name, err)
			} else if behind && !s.closed {
				lacking = fmt.Errorf("a subscriber of %s at %s has missed messages, and is not closed", ch.name, s.at.Name)
			}
		}
		if broken != nil {
			return nil
		}
		return lacking
	})
	return errors.Join(broken, lacking)
}
