package server

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/watches"
	"github.com/homestead-db/homestead/internal/redis/session"
	"github.com/homestead-db/homestead/internal/redis/txn"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

// This file joins a connection to its txn.Guard.

func (c host) SetTransaction(tx *txn.Transaction) { c.tx = tx }
func (c host) HeardAt() time.Duration             { return c.input.HeardAt() }
func (c host) Offsets() (taken, read uint64)      { return c.routing.Offsets() }
func (c host) Stopping() bool                     { return c.server.stopping.Err() != nil }
func (c host) Clock() time.Duration               { return poll.Now() }
func (c host) OpenFor() time.Duration             { return time.Since(c.opened) }
func (c host) Departed() bool                     { return c.socket.HungUp() || c.departed() }

func (c host) Unheard() bool {
	return c.socket.HungUp() || c.socket.Failed() || c.output.Aborted() || c.late()
}

func (c host) Ask(request watches.Request) (*watches.Report, error) {
	if c.server.options.Backend.Founding() == 0 { // so it can ask nobody yet
		return nil, refusal(tryAgain + session.ErrUnfounded.Error())
	}
	since, grace := c.since(), c.server.limits.PassingTime
	if c.settles() && !c.input.SeatedInBulk(c.now) && c.input.NewestAt < since { // so a stop has held it, for most of its time
		request.Held, since, grace = since-c.input.NewestAt, c.input.NewestAt, grace/2
	}
	request.Age = c.OpenFor
	var report atomic.Pointer[watches.Report]
	c.server.options.Backend.AskOfWatches(request, func(r watches.Report) {
		report.Store(&r)
		c.task.Wake()
	})
	deadline := max(since+c.server.limits.MaxWaitTime, c.now+grace)
	defer c.wakeAt(deadline).Stop()
	c.awaitInTime(func() bool { return report.Load() != nil || c.now >= deadline || c.output.Aborted() })
	if came := report.Load(); came != nil {
		return came, nil
	}
	return nil, txn.ErrUnconfirmed
}

// keepWatchFor leaves a WATCH in the ledger until its EXEC has a reply.
func (c *conn) keepWatchFor(s *shape) {
	id, render := c.guard.Keep(), s.render
	if id == 0 {
		return
	} else if render == nil {
		render = appendResult
	}
	s.render = func(out []byte, result *call.Result) []byte {
		c.guard.Answer(id)
		return render(out, result)
	}
}

// reportWatches tells the other nodes which transactions have ended, or they would take those for lost with this one.
func (s *Server) reportWatches(ctx context.Context) {
	ctx, told := context.WithTimeout(ctx, askingTime)
	defer told()
	s.options.Backend.AskOfWatches(watches.Request{Last: true}, func(watches.Report) { told() })
	<-ctx.Done()
}
