package server

import (
	"cmp"
	"errors"
	"sync"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/outbox"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/redis/access"
)

// admitSend checks the command in an HS.SEND, so that a mistake in it stops the transaction. It may rewrite the words.
func (c *conn) admitSend(args [][]byte, right access.Right) (err error) {
	if spec := command.Lookup(args[1]); spec != nil && spec.Name != command.SendName {
		_, err = c.admit(args[1:], right)
	}
	if err == nil {
		_, err = command.Receiver(args[1:])
	}
	return err
}

// hsClient runs HS.CLIENT NOMOVE|STORED ON|OFF.
func (c *conn) hsClient(args [][]byte) error {
	id, on := *c.identity.Load(), is(args[2], "on")
	switch {
	case !on && !is(args[2], "off") || !is(args[1], "nomove") && !is(args[1], "stored"):
		return refusal("ERR HS.CLIENT takes NOMOVE ON or NOMOVE OFF, or STORED likewise")
	case is(args[1], "stored"):
		id.marksStored = on
	case !on && c.user.NoMove:
		return refusalf("NOPERM User %s has moves = false", id.user)
	default:
		id.noMove = on
	}
	c.assume(id)
	return c.ok()
}

// hsFeed runs HS.FEED.
func (c *conn) hsFeed(args [][]byte) error {
	right := access.Admin
	if is(args[1], "list") || is(args[1], "info") {
		right = access.Read
	}
	if err := c.require(right, "hs.feed "+lower(args[1])); err != nil {
		return err
	}
	return c.orderCatalogs("HS.FEED", outbox.Admin.Run, args[1:])
}

// orderCatalogs runs a command that takes many calls, after the connection's earlier requests.
func (c *conn) orderCatalogs(name string, run func(outbox.Admin, [][]byte) ([]byte, error), words [][]byte) error {
	if err := c.server.regions().Membership().Check(c.server.options.Cluster); err != nil {
		return refusalf("ERR %v", err)
	} else if c.awaitCalls(); c.late() {
		return refusal(tryAgain + call.Paused)
	}
	admin := outbox.Admin{Cluster: c.server.options.Cluster, Do: c.server.submitAll, RESP3: c.resp3, Lanes: c.server.regions().Lanes}
	var reply []byte
	var err error
	c.block(func() { reply, err = run(admin, words) })
	if c.input.Excuse(c.now); errors.As(err, new(outbox.Refusal)) {
		return err
	} else if err != nil {
		return refusal(unknown + err.Error() + "; send the same " + name + " again to finish it")
	}
	return c.reply(append(c.work.out, reply...))
}

// submitAll returns once some calls have ended.
func (s *Server) submitAll(calls []*call.Call) {
	var ended sync.WaitGroup
	ended.Add(len(calls))
	for _, k := range calls {
		k.Stream, k.Done = cmp.Or(k.Stream, s.streamBase), func(*call.Call) { ended.Done() }
		s.options.Backend.Submit(k)
	}
	s.options.Backend.Flush()
	ended.Wait()
}
