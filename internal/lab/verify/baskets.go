package verify

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/lab/history"
)

// A shared partition also has a basket: a set that is filled and emptied in turn, beside a count of
// those turns. Each reply about it can be judged alone, so only a wrong one enters the history.

// basketItems are too many for a set to be stored in one piece.
const basketItems = 150

func basketKeys(partition string) (basket, turns string) {
	return "basket:{" + partition + "}", "turns:{" + partition + "}"
}

// turnBasket fills a basket if it is missing, and then empties it under ONCE, which it repeats.
func (c *client) turnBasket(ctx context.Context, region string) {
	defer c.think(ctx, 200*time.Millisecond)
	e, partition := c.endpointIn(region), c.sharedPartition(0)
	basket, turns := basketKeys(partition)
	fill := []string{"HS.DO", basket, "RUN", "3", "HS.REQUIRE", basket, "MISSING", "2", "INCR", turns, strconv.Itoa(2 + basketItems), "SADD", basket}
	for i := range basketItems {
		fill = append(fill, strconv.Itoa(i))
	}
	empty := []string{
		"HS.DO", basket, "ONCE", strconv.FormatUint(c.nextID(), 16), "RUN", "3", "HS.REQUIRE", basket, "EXISTS",
		"2", "INCR", turns, "3", "SPOP", basket, strconv.Itoa(basketItems),
	}
	replies := c.converse(e, fill, empty, empty)
	if replies == nil || replies[1].Len != 2 || replies[2].Len != 2 {
		return
	}
	first, again := slices.Collect(replies[1].Elements())[1], slices.Collect(replies[2].Elements())[1]
	if parts := slices.Collect(first.Elements()); len(parts) != 3 || parts[1].Int%2 != 0 || parts[2].Len != basketItems || first.String() != again.String() {
		c.blame(e, partition, fmt.Sprintf("emptying a basket gave %.200s, and its repeat %.200s", first, again))
	}
}

// watchBasket reads the count of turns under a WATCH of the basket, which is mostly missing.
func (c *client) watchBasket(ctx context.Context, region string) {
	defer c.think(ctx, 100*time.Millisecond)
	e, partition := c.endpointIn(region), c.sharedPartition(0)
	basket, turns := basketKeys(partition)
	before := c.converse(e, []string{"WATCH", basket}, []string{"GET", turns})
	if before == nil {
		return
	}
	c.think(ctx, 50*time.Millisecond)
	after := c.converse(e, []string{"MULTI"}, []string{"GET", turns}, []string{"SCARD", basket}, []string{"EXEC"})
	if after == nil || before[1].IsError() || after[3].Len != 2 {
		return
	}
	exec := slices.Collect(after[3].Elements())
	if count, _ := strconv.Atoi(text(exec[0])); text(exec[0]) != text(before[1]) || exec[1].Int != int64(count%2*basketItems) {
		c.blame(e, partition, fmt.Sprintf("a basket was watched at turn %s, and EXEC gave %s", before[1], after[3]))
	}
}

// converse pipelines commands outside the history. It returns nil unless all are replied to.
func (c *client) converse(e Endpoint, commands ...[]string) (replies []resp.Value) {
	line, err := c.line(e)
	if err != nil {
		return nil
	}
	var batch []byte
	for _, words := range commands {
		batch = resp.AppendCommand(batch, words...)
	}
	for err = line.send(replyTimeout, batch); err == nil && len(replies) < len(commands); {
		var reply resp.Value
		reply, err = line.receive()
		replies = append(replies, reply)
	}
	if err != nil {
		c.hangUp(e)
		return nil
	}
	return replies
}

// blame records a wrong reply.
func (c *client) blame(e Endpoint, partition, detail string) {
	q := read(partition, history.Bounded)
	q.Region, q.Node, q.Start, q.End, q.Outcome, q.Detail = e.Region, e.Name, c.now(), c.now(), history.Invalid, detail
	c.record(&q)
}
