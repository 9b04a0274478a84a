package route_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
)

// This file models what cluster clients do behind their callers' backs, as their sources show it.

// A client is one instance of a library.
type client struct {
	*world
	name  string
	links map[topology.NodeID]*link
	// It routes by the layout of its latest map, except for the claims that a MOVED has turned since.
	layout   *topology.Layout
	turned   map[claim]topology.NodeID
	fetching bool
	// own is the one node of redis-py.
	own topology.NodeID
	// lag is the most that its link delays anything just now.
	lag time.Duration
	// upAt is when all that it has sent will have arrived. No node could wait for what one connection alone holds back.
	upAt time.Duration
	// onMoved, unless nil, is told of each redirect as it leaves its node, and again as it arrives.
	onMoved func(l *link, arrived bool)
	// tidy says that it never gives a WATCH up, and givesUp that it sends nothing again after a break.
	tidy, givesUp bool
	// idle says that it only reads now and then.
	idle bool

	// applied has the number of each key's latest write, and answered the transactions whose replies have left a node.
	applied  map[string]int
	answered map[string]bool
}

// A claim is a shard, or a slot that is kept apart from that.
type claim struct {
	shard topology.Shard
	kept  topology.Slot
}

func (w *world) newClient(name string) *client {
	return &client{
		world: w, name: name, links: map[topology.NodeID]*link{}, own: w.anyNode(), layout: w.nodes[w.anyNode()].Layout(), turned: map[claim]topology.NodeID{},
		applied: map[string]int{}, answered: map[string]bool{},
	}
}

// apply runs SET key number, or SET key id watched version, and checks that it may.
func (c *client) apply(words [][]byte) string {
	key := string(words[1])
	c.trace("%s runs", words)
	if len(words) > 3 {
		// A reply that is lost after it has left its node is a trap, in which the client sends the transaction again.
		if version, _ := strconv.Atoi(string(words[4])); version != c.versions[string(words[3])] && !c.answered[string(words[2])] {
			c.fail("%s ran %s without its WATCH", c.name, words)
		}
		c.seen["transaction"]++
	} else if number, _ := strconv.Atoi(string(words[2])); number <= c.applied[key] {
		c.fail("%s ran %s after write %d", c.name, words, c.applied[key])
	} else {
		c.applied[key] = number
	}
	c.versions[key]++
	return "OK"
}

// A link is a connection, which delays both ways and keeps their order.
type link struct {
	client          *client
	to              topology.NodeID
	conn            *conn // nil if its node was dead
	downAt          time.Duration
	awaited         []func(reply)
	broken, crashed bool
}

const brokenLink = "-the connection broke"

func (c *client) linkTo(id topology.NodeID) *link {
	if l := c.links[id]; l != nil && !l.broken {
		return l
	}
	l := &link{client: c, to: id}
	if c.links[id] = l; c.nodes[id].dead {
		c.after(step, func() { l.cut(false) })
	} else {
		l.conn = c.nodes[id].accept(l, c.name)
	}
	return l
}

func (l *link) carry(at *time.Duration, deliver func()) {
	c := l.client
	*at = max(*at, c.now+c.upTo(c.lag))
	c.after(*at-c.now, deliver)
}

// send writes some requests at once, and calls done when all have been answered.
func (l *link) send(done func([]reply), requests ...string) {
	var bytes []byte
	var replies []reply
	for _, request := range requests {
		bytes = resp.AppendCommand(bytes, strings.Fields(request)...)
		l.client.trace("%s sends %s to node %d", l.client.name, request, l.to)
		l.awaited = append(l.awaited, func(r reply) {
			l.client.trace("%s gets %s for %s", l.client.name, r.text, request)
			if cause, refused := strings.CutPrefix(r.text, "-"); r.movedTo() != 0 {
				l.client.seen["MOVED for "+l.client.name]++
			} else if refused {
				l.client.seen[cause]++
			}
			if strings.HasPrefix(r.text, "-CROSSSLOT") && l.client.name == "ioredis" && !l.client.tidy && len(requests) == 1 {
				l.client.fail("a WATCH that ioredis has given up stands in the way of %s", request)
			}
			if replies = append(replies, r); len(replies) == len(requests) {
				done(replies)
			}
		})
	}
	l.carry(&l.client.upAt, func() {
		if l.conn != nil && !l.broken {
			l.conn.socket, l.conn.deliveredAt = append(l.conn.socket, bytes...), l.client.now
		}
	})
}

func (l *link) answer(r reply) {
	moved := r.movedTo() != 0 && l.client.onMoved != nil
	if r.from = l; moved {
		l.client.onMoved(l, false)
	}
	l.carry(&l.downAt, func() {
		if !l.broken {
			next := l.awaited[0]
			if l.awaited = l.awaited[1:]; moved {
				l.client.onMoved(l, true)
			}
			next(r)
		}
	})
}

// cut ends the connection. Behind a proxy, only its client may know.
func (l *link) cut(noticed bool) {
	if l.broken {
		return
	}
	l.client.trace("%s loses its connection to node %d, which notices: %t", l.client.name, l.to, noticed)
	if l.broken = true; l.conn != nil {
		l.conn.hungUp = noticed
	}
	for _, next := range l.awaited {
		next(reply{text: brokenLink})
	}
}

func (c *client) claimOf(key string) claim {
	slot := slotOf(key)
	at := claim{shard: c.cluster.ShardOf(slot), kept: topology.Slots}
	if _, kept := c.layout.Shards[at.shard].Kept[slot]; kept {
		at.kept = slot
	}
	return at
}

func (c *client) nodeFor(key string) topology.NodeID {
	at := c.claimOf(key)
	if id := c.turned[at]; id != 0 {
		return id
	} else if id = c.layout.Shards[at.shard].PrimaryOf(slotOf(key)).Node; id != 0 && c.name != "redis-py" {
		return id
	}
	return c.own
}

// fetchMap asks any node, on a connection of its own. The last map to arrive wins.
func (c *client) fetchMap() {
	if n := c.nodes[c.anyNode()]; !c.fetching && n.runs() {
		c.fetching = true
		layout := n.Layout()
		c.after(c.upTo(c.lag)+c.upTo(20*step), func() {
			c.layout, c.fetching = layout, false
			clear(c.turned)
		})
	}
}

// send is what ioredis and redis-py do with a request or a transaction. They follow a MOVED at once, which turns all
// the slots of its claim, and send again whatever has lost its connection. An unknown library does only the first.
func (c *client) send(key string, done func(reply), requests ...string) {
	again := func() { c.send(key, done, requests...) }
	c.linkTo(c.nodeFor(key)).send(func(replies []reply) {
		last := replies[len(replies)-1]
		if i := slices.IndexFunc(replies, func(r reply) bool { return r.movedTo() != 0 }); i >= 0 {
			c.turned[c.claimOf(key)] = replies[i].movedTo()
			again()
			c.fetchMap()
		} else if last.text != brokenLink {
			done(last)
		} else if c.fetchMap(); c.name == "unknown" || c.givesUp {
			done(last)
		} else {
			c.own = c.anyNode()
			c.after(100*step, again)
		}
	}, requests...)
}

// do is send for a caller that waits.
func (c *client) do(t *task, key string, requests ...string) (last reply) {
	c.send(key, func(r reply) { last = r }, requests...)
	t.await(func() bool { return last.text != "" })
	return last
}

// writeUnawaited sends a key's writes, and now and then a read, in runs that await nothing.
func (c *client) writeUnawaited(t *task, key string) {
	for number, open := 0, new(int); ; t.sleep(c.upTo(800 * step)) {
		for ; c.idle; t.sleep(time.Second) {
			c.do(t, key, "GET "+key)
		}
		gap := []time.Duration{0, 3 * step, 100 * step}[c.random.IntN(3)]
		for range 1 + c.random.IntN(20)*c.random.IntN(2) {
			request := fmt.Sprint("SET ", key, " ", number+1)
			if number, *open = number+1, *open+1; c.chance(3) {
				request = "GET " + key
			}
			if c.send(key, func(reply) { *open-- }, request); gap > 0 {
				t.sleep(c.upTo(gap))
			}
		}
		if c.chance(2) {
			t.await(func() bool { return *open == 0 })
		}
	}
}

// writePipelines is what go-redis and rueidis do. They send again what was redirected, once all has been answered.
func (c *client) writePipelines(t *task, key string) {
	for number := 0; ; t.sleep(c.upTo(300 * step)) {
		var pipeline []string
		for range 1 + c.random.IntN(8) {
			number++
			pipeline = append(pipeline, fmt.Sprint("SET ", key, " ", number))
		}
		for to := c.nodeFor(key); len(pipeline) > 0; {
			var moved []string
			l, open := c.linkTo(to), len(pipeline)
			for _, request := range pipeline {
				l.send(func(r []reply) {
					if open--; r[0].movedTo() != 0 {
						moved, to = append(moved, request), r[0].movedTo()
						c.fetchMap()
					}
				}, request)
				if c.chance(4) { // as on a slow link
					t.sleep(c.upTo(time.Second))
				}
			}
			t.await(func() bool { return open == 0 })
			pipeline = moved
		}
	}
}

// checkOut watches a user's balance, and perhaps the cart, and writes what it has worked out from the balance.
func (c *client) checkOut(t *task, users ...string) {
	for number := 0; ; t.sleep(c.upTo(500 * step)) {
		t.await(func() bool { return c.name != "unknown" || !c.fetching }) // whose map never changes amid a transaction
		user := users[c.random.IntN(len(users))]
		balance, cart := "balance:"+user, "cart:"+user
		watch := c.do(t, balance, "WATCH "+balance)
		if number++; watch.text != "OK" {
			continue
		}
		version := c.versions[balance]
		if t.sleep(c.upTo(2 * time.Second)); c.chance(2) { // a rival's deposit
			c.versions[balance]++
		}
		if c.name == "unknown" && watch.from.broken && !watch.from.crashed { // which its caller is told of
			continue
		}
		if !c.tidy && c.chance(8) { // ioredis sends that to its one master
			c.linkTo(c.own).send(func([]reply) {}, "UNWATCH")
		} else if !c.chance(4) || c.do(t, cart, "WATCH "+cart).text == "OK" {
			ended := false
			c.send(balance, func(reply) { ended = true }, "MULTI", fmt.Sprint("SET ", balance, " ", user, number, " ", balance, " ", version), "EXEC")
			if c.name == "ioredis" && c.chance(2) { // another caller's, which keeps the transaction from being redirected
				c.send(cart, func(reply) {}, "GET "+cart)
			}
			t.await(func() bool { return ended })
		}
	}
}
