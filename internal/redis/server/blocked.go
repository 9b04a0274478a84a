package server

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/redis/admission"
	"github.com/homestead-db/homestead/internal/redis/blocking"
)

// executeBlocking runs a command that may wait. The first attempt is like any other call, so the command
// never misses what was there before it. The others are made when package blocking says so.
func (c *conn) executeBlocking(name []byte, spec *command.Spec, args [][]byte) {
	wait, blocks := command.WaitOf(spec, args)
	if !blocks {
		c.executeIn(name, spec, args, shape{})
		return
	}
	waiting, cancel := context.WithTimeout(c.server.stopping, cmp.Or(wait.Timeout, math.MaxInt64))
	defer cancel()
	c.waitEnd = c.now + min(cmp.Or(wait.Timeout, math.MaxInt64), math.MaxInt64-c.now)
	pinned := command.PinIDs(args, func(read [][]byte) (reply []byte, ok bool) {
		ok = c.attempt(name, command.Lookup(read[0]), read, func(result *call.Result) bool {
			reply = append(reply, result.Reply...)
			return !result.Failed() || command.NoSuchKey(result.Reply)
		})
		return reply, ok
	})
	if !pinned || !c.attempt(name, spec, args, foundNothing) {
		return
	}
	if c.now-c.waitEnd >= c.server.limits.roomTimeout/4 { // so there may be no time for another
		c.work.out = resp.AppendNullArray(c.work.out, c.resp3)
		return
	}
	wait, _ = command.WaitOf(spec, args)
	waiter := c.server.blocked.Join(c.server.options.Backend, name, &wait, c.task.Wake)
	defer waiter.Leave()
	defer func() { c.input.Excuse(c.now) }() // only now does its client expect a wait
	defer context.AfterFunc(waiting, c.task.Wake)()
	// These are when the latest attempt began, and the latest that found nothing, unless that was the first.
	triedAt, emptyAt := c.now, time.Duration(math.MinInt64)
	// A refusal, as during a change of leader, is no news to a client that would wait anyway.
	inVain := func(result *call.Result) bool {
		if foundNothing(result) {
			emptyAt = triedAt
		}
		return foundNothing(result) || result.Outcome == call.Refused || result.Outcome == call.Unknown && spec.Flags&command.Write == 0
	}
	isOthers := func(condition [][]byte) bool {
		return c.isMet(name, condition, func(out []byte, _ *call.Result) []byte { return out })
	}
	for refusal := (shape{readOnly: spec.Flags&command.Write == 0}); ; waiter.Stay() {
		var denied error
		c.await(func() bool {
			_, denied = c.authorize(args, c.right) // its user may have changed
			return c.clientLeft() || denied != nil || waiting.Err() != nil || c.settles() || waiter.Called() || waiter.Refusal() != nil
		})
		triedAt = c.now
		switch cause := c.expired(); {
		case c.clientLeft():
			c.stopReading() // the requests behind this one might pop something too
		case c.server.stopping.Err() != nil || c.settles():
			c.refuse(refusal, admission.CauseStopping)
		case denied != nil:
			c.work.out = resp.AppendError(c.work.out, denied.Error())
		case cause != nil:
			c.refuse(refusal, cause)
		case waiting.Err() != nil:
			c.timeOut(name, spec, args, &wait, max(emptyAt, c.waitEnd-wait.Timeout))
		case waiter.Refusal() != nil:
			c.refuse(refusal, waiter.Refusal())
		case waiter.StandsBack(isOthers), c.attempt(name, spec, args, inVain):
			continue
		}
		return
	}
}

// timeOut ends a wait. Saying that nothing came is a read like any other, and is refused where that would be.
func (c *conn) timeOut(name []byte, spec *command.Spec, args [][]byte, wait *command.Wait, emptyAt time.Duration) {
	came := c.isMet(name, wait.Condition, func(out []byte, result *call.Result) []byte {
		if !wasRead(result) {
			return appendResult(out, result)
		}
		return resp.AppendNullArray(out, c.resp3)
	})
	// If it is too late for a last pop, the one that found nothing at emptyAt may be fresh enough to stand for it.
	stands := spec.Flags&command.Write != 0 && c.tooLateToPop() && c.now-emptyAt < c.server.limits.emptyTime
	if came && (stands || c.attempt(name, spec, args, foundNothing)) {
		c.work.out = resp.AppendNullArray(c.work.out, c.resp3)
	}
}

// isMet reads whether a condition is. If it is not, or the read fails, a function renders the result.
func (c *conn) isMet(name []byte, condition [][]byte, otherwise func([]byte, *call.Result) []byte) (met bool) {
	k, ended := c.prepare(call.Read, name), false
	blocking.Ask(&k.Request, condition)
	program := k.Program
	c.dispatchForWait(shape{render: func(out []byte, result *call.Result) []byte {
		if ended, met = true, wasRead(result) && !program.Unmet(result.Reply); met {
			return out
		}
		return otherwise(out, result)
	}})
	c.await(func() bool { return ended })
	c.input.Excuse(c.now) // or a pop that follows would be charged with this read's time
	return met
}

func wasRead(result *call.Result) bool {
	return result.Outcome == call.Answered && string(result.Reply) != sessionEnded
}

func foundNothing(result *call.Result) bool {
	return result.Outcome == call.Answered && command.NothingYet(result.Reply)
}

// attempt runs a command to its end. Its result becomes the reply, unless it is to be withheld.
func (c *conn) attempt(name []byte, spec *command.Spec, args [][]byte, withhold func(*call.Result) bool) (withheld bool) {
	ended := false
	c.prepareCommand(kindOf(spec), name, args)
	c.dispatchForWait(shape{render: func(out []byte, result *call.Result) []byte {
		if ended, withheld = true, withhold(result); withheld {
			return out
		}
		return appendResult(out, result)
	}})
	c.await(func() bool { return ended })
	return withheld
}

// dispatchForWait has all the calls that follow the end of a wait share the time of one request. But a pop that is
// short of time may take its element and end in UNKNOWN. So it starts at once with a whole deadline, or not at all.
func (c *conn) dispatchForWait(s shape) {
	k := &c.work.call
	if !k.Kind.Changes() {
		k.Waited = max(c.now-c.waitEnd, 0)
	}
	if k.Waited < c.server.limits.roomTimeout && (!k.Kind.Changes() || !c.tooLateToPop()) {
		c.dispatch(s)
		return
	}
	s.readOnly = !k.Kind.Changes()
	c.refuse(s, []byte("the timeout has passed, and there was no time for a last attempt"))
}

func (c *conn) tooLateToPop() bool { return c.now-c.waitEnd >= c.server.limits.roomTimeout/10 }

// clientLeft reports whether the connection is known to have ended.
func (c *conn) clientLeft() bool {
	c.input.Excuse(c.now) // what it sends meanwhile is not late
	c.readAhead()
	return c.input.Ended || c.stopped.Load() || c.socket.Failed()
}
