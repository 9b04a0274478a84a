package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/lab/market"
)

// keepStock changes, reads and moves a hash whose fields expire, from all regions.
func (t *trade) keepStock(ctx context.Context, c *client, stock *market.Stock) {
	defer c.close()
	key, _ := stock.Keys()
	for ; ctx.Err() == nil; c.think(ctx, 50*time.Millisecond) {
		start, level := c.now(), pick(c.random, "session", "bounded", "strong")
		if c.oneIn(50) {
			c.ask(c.anyRegion(), "HS.MOVE", key, c.anyRegion())
		} else if c.oneIn(4) {
			t.transact(c, atomically(key, nil, stock.Change(c.random, c.nextID(), start)...))
		} else if reply, answered := c.ask(c.anyRegion(), atomically(key, []string{"READ", level}, stock.Read()...)...); answered {
			end := c.now()
			t.judge(func() error { return stock.Check(resultsOf(reply), level == "strong", start, end) })
		}
	}
}

// transact sends an HS.DO that may abort to any region.
func (t *trade) transact(c *client, words []string) {
	if reply, answered := c.ask(c.anyRegion(), words...); answered && reply.IsError() && reply.Code() != "ABORTED" {
		t.judge(func() error { return fmt.Errorf("%.100q gives %s", words, reply) })
	}
}

// checkStocks fails if no read has had anything to judge.
func checkStocks(stocks []*market.Stock) error {
	if !slices.ContainsFunc(stocks, func(s *market.Stock) bool { return s.Held+s.Lapsed > 0 }) {
		return errors.New("no field that expires was read")
	}
	return nil
}
