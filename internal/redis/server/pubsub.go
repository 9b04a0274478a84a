package server

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/homestead-db/homestead/internal/base/budget"
	"github.com/homestead-db/homestead/internal/base/glob"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/redis/access"
	"github.com/homestead-db/homestead/internal/redis/pubsub"
)

// maxUnreadBytes of messages may wait for a subscriber.
const maxUnreadBytes = 32 << 20

// sink presents a connection to its subscriber. It is closed without a word, as libraries take an error for some request's reply.
type sink struct{ *conn }

func (s sink) End()                           { s.stopReading() }
func (s sink) Abort()                         { s.abort() }
func (s sink) Behind() (int64, time.Duration) { return s.output.Held(), s.output.HeldSince() }

func (s sink) Push(message, resp3 []byte) bool {
	b := s.server.budget
	if b.Used() > b.Free() { // Half the budget is for requests.
		s.server.hub.Shed((b.Used() + b.Free()) * 3 / 8)
	}
	limit := int(min(max(b.Free()/2, budget.AllowanceBytes), maxUnreadBytes))
	if s.identity.Load().resp3 {
		message = resp3
	}
	pushed := s.output.Push(message, limit)
	if !pushed {
		s.abort()
	}
	return pushed
}

// onlySubscribes reports whether the client could not tell a reply from a message.
func (c *conn) onlySubscribes() bool { return c.subscriber != nil && !c.resp3 }

// executeSubscribed runs any request of such a client.
func (c *conn) executeSubscribed(spec *command.Spec, args [][]byte) error {
	switch {
	case spec.Name == "ping" && len(args) <= 2:
		return c.reply(resp.AppendCommand(c.work.out, []byte("pong"), slices.Concat(args[1:]...)))
	case spec.Name == "ping", spec.Name == "quit", spec.Name == "reset", strings.HasSuffix(spec.Name, "subscribe"):
		return c.executeOwn(spec, args)
	}
	return refusalf("ERR Can't execute '%s': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context", spec.Name)
}

// subscribe runs the six commands that begin and end subscriptions. Their replies are pushed, so as to have their place among the messages.
func (c *conn) subscribe(spec *command.Spec, args [][]byte) (err error) {
	kind := pubsub.Channel
	prefix, ends := strings.CutSuffix(strings.TrimSuffix(spec.Name, "subscribe"), "un")
	switch prefix {
	case "p":
		kind = pubsub.Pattern
	case "s":
		kind = pubsub.ShardChannel
	}
	for _, name := range args[1:] {
		if ends {
			break
		} else if len(name) > command.MaxChannelBytes {
			return command.ErrChannelTooLong
		} else if !c.mayHear(kind, name) {
			return refusalf("NOPERM No permissions to access the channel '%s'", clip(name))
		}
	}
	if c.subscriber == nil {
		c.subscriber = c.server.hub.NewSubscriber(sink{c})
	}
	subscriber, names := c.subscriber, cloneWords(args[1:])
	c.block(func() {
		if ends {
			subscriber.Unsubscribe(kind, names)
			return
		}
		ctx, cancel := context.WithTimeout(c.server.stopping, call.Timeout)
		defer cancel()
		err = subscriber.Subscribe(ctx, kind, names)
	})
	c.input.Excuse(c.now)
	if c.takePushes(); subscriber.Len() == 0 {
		c.unsubscribe()
	}
	return err
}

func (c *conn) mayHear(kind pubsub.Kind, name []byte) bool {
	if kind == pubsub.Pattern {
		return c.user.Keys.Cover(name)
	}
	return c.user.Keys.Allow(name)
}

// unsubscribe ends all subscriptions, if there are any.
func (c *conn) unsubscribe() {
	if s := c.subscriber; s == nil {
		return
	} else if c.subscriber = nil; s.Len() == 0 {
		s.Leave()
	} else if c.closed {
		go s.Leave()
	} else {
		c.block(s.Leave)
		c.takePushes()
	}
}

// followRights closes a subscriber whose rights may no longer cover its channels.
func (c *conn) followRights(before *access.User) {
	if c.subscriber != nil && !c.user.Includes(before) {
		c.abort()
	}
}

// publish runs that outside any transaction. Only this process can count its subscribers.
func (c *conn) publish(name []byte, spec *command.Spec, args [][]byte) {
	var s shape
	if n := c.server.hub.Receivers(args[1], spec.Name == "spublish"); n > 0 {
		s.render = func(out []byte, result *call.Result) []byte {
			if result.Failed() {
				return appendResult(out, result)
			}
			return resp.AppendInt(out, int64(n))
		}
	}
	c.executeIn(name, spec, args, s)
}

// pubsub runs PUBSUB.
func (c *conn) pubsub(args [][]byte) error {
	hub, kind := &c.server.hub, pubsub.Channel
	sub, sharded := strings.CutPrefix(lower(args[1]), "shard")
	if sharded {
		kind = pubsub.ShardChannel
	}
	found := resp.List{}
	switch words := args[2:]; {
	case sub == "numpat" && !sharded && len(words) == 0:
		return c.replyWith(hub.Stats().Patterns)
	case sub == "numsub":
		for _, name := range words {
			if !c.mayHear(kind, name) {
				return refusalf("NOPERM No permissions to access the channel '%s'", clip(name))
			}
			found = append(found, string(name), hub.Subscriptions(kind, name))
		}
	case sub == "channels" && len(words) <= 1:
		if len(words) == 1 && len(words[0]) > command.MaxChannelBytes {
			return command.ErrChannelTooLong
		}
		c.task.LeaveLoop()
		for _, name := range hub.Names(kind) {
			if c.mayHear(kind, []byte(name)) && (len(words) == 0 || glob.Match(words[0], []byte(name))) {
				found = append(found, name)
			}
		}
	default:
		return unsupportedSubcommand(args, "CHANNELS, NUMPAT, NUMSUB, SHARDCHANNELS and SHARDNUMSUB")
	}
	return c.replyWith(found)
}
