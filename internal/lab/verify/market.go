package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/lab/market"
)

// Sends, feeds, pub/sub and fields' expiry are checked outside the history, by package market.

const marketAccounts, marketStreams, traders = 12, 2, 3

// A trade is a market under way.
type trade struct {
	*recorder
	*market.Market
	mu        sync.Mutex // for the market, its consumers, stocks and subscribers
	consumers []*market.Consumer
	broken    error
}

// trade runs a market until during returns, and then checks its books. A cluster whose upgrade is unfinished has no market.
func (r *recorder) trade(ctx context.Context, name string, seed uint64, during func() error) error {
	t, clerk := &trade{recorder: r, Market: market.New(name, r.regions, marketAccounts, marketStreams)}, r.newClient(seed, 1<<32)
	defer clerk.close()
	if _, err := clerk.insist(ctx, t.CreateFeed()...); lacksFeature(err) {
		return during()
	} else if err != nil {
		return err
	}
	var trading, consuming sync.WaitGroup
	open, closeMarket := context.WithCancel(ctx)
	reading, stopReading := context.WithCancel(ctx)
	t.consumers = t.Consumers()
	for i, consumer := range t.consumers {
		consuming.Go(func() { t.consume(reading, r.newClient(seed, 2<<32+uint64(i)), consumer) })
	}
	for i := range uint64(traders) {
		trading.Go(func() { t.pay(open, r.newClient(seed, 3<<32+i)) })
	}
	stocks, channels := []*market.Stock{{Partition: name + "-a"}, {Partition: name + "-b"}}, newChannels(name)
	if _, err := clerk.insist(ctx, "HTTL", name, "FIELDS", "1", "any"); lacksFeature(err) {
		stocks, channels = nil, nil
	}
	number := uint64(4 << 32)
	start := func(group *sync.WaitGroup, habit func(*client)) {
		number++
		c := r.newClient(seed, number)
		group.Go(func() { habit(c) })
	}
	for _, stock := range slices.Repeat(stocks, 2) {
		start(&trading, func(c *client) { t.keepStock(open, c, stock) })
	}
	for _, ch := range slices.Repeat(channels, 2) {
		start(&trading, func(c *client) { t.announce(open, c, ch) })
	}
	for _, ch := range channels {
		for _, region := range r.regions {
			start(&consuming, func(c *client) { t.subscribe(reading, c, ch, region, false) })
			start(&trading, func(c *client) { t.subscribe(open, c, ch, region, true) })
		}
	}
	err := during()
	closeMarket()
	if trading.Wait(); err == nil {
		for _, ch := range channels {
			err = errors.Join(err, t.checkChannel(ctx, clerk, ch))
		}
		if err = errors.Join(err, t.check(ctx, clerk)); stocks != nil {
			err = errors.Join(err, checkStocks(stocks))
		}
	}
	stopReading()
	if consuming.Wait(); err == nil { // or else the feed stays, to be looked into
		_, err = clerk.insist(ctx, "HS.FEED", "DROP", name)
	}
	return err
}

// lacksFeature reports whether a command has failed for the cluster's release or format.
func lacksFeature(err error) bool {
	return err != nil && (strings.Contains(err.Error(), "upgrade") || strings.Contains(err.Error(), "unknown command"))
}

// judge runs a step under the lock, and keeps the first error of any.
func (t *trade) judge(step func() error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.broken = cmp.Or(t.broken, step())
}

// ask reports false if the command may or may not have run, or might if it were sent again.
func (c *client) ask(region string, words ...string) (_ resp.Value, answered bool) {
	replies := c.converse(c.endpointIn(region), words)
	if replies == nil {
		return resp.Value{}, false
	}
	for _, code := range []string{"TRYAGAIN", "UNKNOWN", "LOADING", "DISKFULL"} {
		if replies[0].IsError() && strings.HasPrefix(text(replies[0]), code) {
			return replies[0], false
		}
	}
	return replies[0], true
}

// insist repeats a command until it is answered.
func (c *client) insist(ctx context.Context, words ...string) (reply resp.Value, err error) {
	answered, failure := false, func() error { return fmt.Errorf("%.100q gives %.200s", words, reply) }
	err = await(ctx, recoveryTimeout, func() error {
		if reply, answered = c.ask(c.anyRegion(), words...); !answered {
			return failure()
		}
		return nil
	})
	if reply.IsError() {
		err = failure()
	}
	return reply, err
}

func atomically(key string, options []string, commands ...[]string) []string {
	words := append(append([]string{"HS.DO", key}, options...), "RUN")
	for _, command := range commands {
		words = append(append(words, strconv.Itoa(len(command))), command...)
	}
	return words
}

// resultsOf returns the commands' part of an HS.DO's reply, or the error.
func resultsOf(reply resp.Value) resp.Value {
	if reply.IsError() {
		return reply
	}
	reply.Next()
	return reply.Next()
}

// readAtHome insists on a strong read.
func (c *client) readAtHome(ctx context.Context, words ...string) (resp.Value, error) {
	reply, err := c.insist(ctx, atomically(words[1], []string{"READ", "strong"}, words)...)
	results := resultsOf(reply)
	return results.Next(), err
}

// pay makes transfers from all regions, so the accounts travel.
func (t *trade) pay(ctx context.Context, c *client) {
	defer c.close()
	for ; ctx.Err() == nil; c.think(ctx, 50*time.Millisecond) {
		transfer := t.Transfer(c.random, c.nextID())
		if reply, answered := c.ask(c.anyRegion(), atomically(transfer.From, nil, transfer.Commands...)...); answered {
			t.mu.Lock()
			if t.Confirmed = append(t.Confirmed, transfer.ID); reply.IsError() {
				t.broken = fmt.Errorf("a transfer gives %s", reply)
			}
			t.mu.Unlock()
		}
	}
}

func (t *trade) consume(ctx context.Context, c *client, consumer *market.Consumer) {
	defer c.close()
	_, _ = c.insist(ctx, "XGROUP", "CREATE", consumer.Key, market.Group, "0") // reading shows whether there is one
	for region, err := c.anyRegion(), error(nil); ctx.Err() == nil && err == nil; c.think(ctx, 50*time.Millisecond) {
		reply, answered := c.ask(region, consumer.Next()...)
		if !answered || c.random.IntN(20) == 0 {
			region = c.anyRegion()
		}
		t.mu.Lock()
		if !answered {
			consumer.Fail()
		} else if err = consumer.Take(reply); err != nil {
			t.broken = err
		}
		t.mu.Unlock()
	}
}

func (t *trade) check(ctx context.Context, c *client) (broken error) {
	lacking := await(ctx, recoveryTimeout, func() error {
		books, err := t.Read(func(words ...string) (resp.Value, error) { return c.readAtHome(ctx, words...) })
		t.mu.Lock()
		defer t.mu.Unlock()
		if broken = errors.Join(err, t.broken); broken != nil {
			return nil
		} else if len(t.Confirmed) == 0 {
			broken = errors.New("no transfer was confirmed")
		}
		return errors.Join(books.CheckSends(), books.CheckFeed(t.consumers))
	})
	return errors.Join(broken, lacking)
}
