package client

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	batchChanges = 2000
	blockTime    = 5 * time.Second
	consumerName = "go"
)

// Send wraps a command for a Write. It commits with the write, and then runs exactly once
// in the partition of its own keys. If it fails there, it goes to the stream homestead:send-errors.
func Send(command Command) Command { return append(Command{"HS.SEND"}, command...) }

// A Feed is the changes of the keys that match some patterns.
type Feed struct {
	Name  string
	Match []string
	// Streams is 16 by default, and Retain a day.
	Streams int
	Retain  time.Duration
	// Snapshot has it give the keys that exist already, too.
	Snapshot bool
}

// CreateFeed does so, unless the very same feed exists. It needs the admin right.
func (c *Client) CreateFeed(ctx context.Context, f Feed) error {
	args := []any{"HS.FEED", "CREATE", f.Name}
	for _, pattern := range f.Match {
		args = append(args, "MATCH", pattern)
	}
	if f.Streams != 0 {
		args = append(args, "STREAMS", f.Streams)
	}
	if f.Retain != 0 {
		args = append(args, "RETAIN", int64(f.Retain/time.Second))
	}
	if f.Snapshot {
		args = append(args, "SNAPSHOT")
	}
	_, err := c.do(ctx, request{args: args, crossesRegions: true, patience: time.Minute})
	return err
}

// A Change is one entry of a feed.
type Change struct {
	Key string
	// Op is set, update, del or expired, and Type is what TYPE would now give.
	Op, Type string
	// Version grows with each of the key's changes, except across a gap.
	Version int64
	Time    time.Time
	// Value is a string's. Fields has it too, and a collection's members: see docs/contributing/details/feeds.md.
	Value  string
	Fields map[string]string
}

// A Consumer reads a feed for a group. The cluster keeps the group's place.
type Consumer struct {
	Feed, Group string
	// Several processes can share a group's streams. Give each the same Parts, and its own Part, from zero.
	Part, Parts int
	// OnGap is called in place of returning ErrGap, while no changes are being handled. That includes a new group's
	// first start. It should forget the versions that it has seen. If it returns nil, Consume starts over.
	OnGap func(ctx context.Context, gap error) error
}

// Consume passes a feed's changes to handle, until ctx ends or that fails. Each stream has a goroutine, and one
// partition's changes come in order. Changes count as done once handle has returned nil. If the process
// stops before the cluster has heard of that, the next gets them again, in whichever region it runs.
//
// The error is ErrGap if the feed has lost changes that the group has yet to handle. So it is if the group does not
// exist, as a new one looks just like one that was lost with its feed. Set OnGap, or call CreateGroup once.
func (c *Client) Consume(ctx context.Context, who Consumer, handle func(context.Context, []Change) error) error {
	for {
		err := c.eachStream(ctx, who, func(ctx context.Context, key string) error { return c.consume(ctx, key, who.Group, handle) })
		if who.OnGap == nil || !errors.Is(err, ErrGap) {
			return err
		} else if err := who.OnGap(ctx, err); err != nil {
			return err
		} else if err := c.StartOver(ctx, who); err != nil {
			return err
		}
	}
}

// CreateGroup has a new group begin at the oldest change of the consumer's streams, and leaves an existing one alone.
// Call it when you set a consumer up. At every start, it would hide that the group has been lost.
func (c *Client) CreateGroup(ctx context.Context, who Consumer) error {
	return c.eachStream(ctx, who, func(ctx context.Context, key string) error { return c.createGroup(ctx, key, who.Group) })
}

// StartOver ends a gap: the group goes on from the oldest change that the consumer's streams have left, and is created
// if need be. Changes may come again, and their versions may be lower than before.
func (c *Client) StartOver(ctx context.Context, who Consumer) error {
	return c.eachStream(ctx, who, func(ctx context.Context, key string) error {
		if err := c.createGroup(ctx, key, who.Group); err != nil {
			return err
		}
		_, err := c.do(ctx, request{args: []any{"XGROUP", "SETID", key, who.Group, 0}, crossesRegions: true})
		return err
	})
}

func (c *Client) createGroup(ctx context.Context, key, group string) error {
	if _, err := c.do(ctx, request{args: []any{"XGROUP", "CREATE", key, group, 0}, crossesRegions: true}); code(err) != "BUSYGROUP" {
		return err
	}
	return nil
}

// eachStream does something to all of a consumer's streams at once, until it fails for any.
func (c *Client) eachStream(ctx context.Context, who Consumer, do func(ctx context.Context, key string) error) error {
	if who.Parts = max(who.Parts, 1); who.Part < 0 || who.Part >= who.Parts {
		return fmt.Errorf("homestead: there is no part %d of %d", who.Part, who.Parts)
	}
	reply, err := c.do(ctx, request{args: []any{"HS.FEED", "INFO", who.Feed}, crossesRegions: true, patience: time.Minute})
	if err != nil {
		return err
	}
	streams, _ := strconv.Atoi(fieldsOf(reply)["streams"])
	if who.Parts > streams {
		return fmt.Errorf("homestead: the feed has %d streams, which is too few for %d parts", streams, who.Parts)
	}
	all, ctx := errgroup.WithContext(ctx)
	for i := who.Part; i < streams; i += who.Parts {
		all.Go(func() error { return do(ctx, fmt.Sprintf("feed:{%s:%d}", who.Feed, i)) })
	}
	return all.Wait()
}

// consume reads one stream. Every process does so under one name, and so inherits what the last left pending.
func (c *Client) consume(ctx context.Context, key, group string, handle func(context.Context, []Change) error) error {
	var done []any // an XACK, which shares the next read's trip
	read := func(from string) []any {
		return []any{"XREADGROUP", "GROUP", group, consumerName, "COUNT", batchChanges, "BLOCK", blockTime.Milliseconds(), "STREAMS", key, from}
	}
	for from, last := "0", int64(0); ; {
		reply, err := c.do(ctx, request{before: done, args: read(from), again: read("0"), blocks: true, patience: blockTime + replyTimeout})
		if code(err) == "NOGROUP" {
			return fmt.Errorf("%w: the group is new, or was lost with its feed (see CreateGroup and OnGap): %w", ErrGap, err)
		} else if err != nil {
			return err
		}
		ids, changes := changesIn(reply)
		inTurn := from == "0" || len(changes) > 0 && changes[0].Version == last+1
		if !inTurn && len(changes) > 0 { // to read them again would be too late for the oldest that the feed retains
			if inTurn, err = c.isFirstPending(ctx, key, group, ids[0]); err != nil {
				return err
			}
		}
		switch done = nil; {
		case !inTurn:
			from = "0" // an attempt whose reply was lost may have taken earlier ones
		case len(changes) == 0:
			from = ">"
		default:
			if err := handle(ctx, changes); err != nil {
				return err
			}
			done, last = append([]any{"XACK", key, group}, ids...), changes[len(changes)-1].Version
		}
	}
}

func (c *Client) isFirstPending(ctx context.Context, key, group string, id any) (bool, error) {
	replies, err := c.Session("").ReadStrong(ctx, key, Command{"XPENDING", key, group, "-", "+", "1", consumerName})
	return err == nil && element(element(replies[0].Val(), 0), 0) == id, err
}

// element returns nil unless a reply is a list that is long enough.
func element(reply any, i int) any {
	if list, _ := reply.([]any); i < len(list) {
		return list[i]
	}
	return nil
}

func fieldsOf(reply any) map[string]string {
	fields := map[string]string{}
	for i := 0; element(reply, i) != nil; i += 2 {
		name, _ := element(reply, i).(string)
		switch value := element(reply, i+1).(type) {
		case string:
			fields[name] = value
		case int64:
			fields[name] = strconv.FormatInt(value, 10)
		}
	}
	return fields
}

func changesIn(reply any) (ids []any, changes []Change) {
	entries, _ := element(element(reply, 0), 1).([]any)
	for _, entry := range entries {
		f := fieldsOf(element(entry, 1))
		version, _ := strconv.ParseInt(f["version"], 10, 64)
		millis, _ := strconv.ParseInt(f["time"], 10, 64)
		ids = append(ids, element(entry, 0))
		changes = append(changes, Change{f["key"], f["op"], f["type"], version, time.UnixMilli(millis), f["value"], f})
	}
	return ids, changes
}
