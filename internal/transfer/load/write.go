package load

import (
	"context"
	"crypto/rand"
	"crypto/sha1"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/redis/rdb"
)

// A Change replaces a key of a Homestead.
type Change struct {
	// From is what Read gave for the key. Its home refuses the change if it has become something else. Nil allows anything.
	From *Item
	// To deletes the key if it has no type.
	To *rdb.Entry
	// Begun says that the first piece was written, and Done that all were. A change that
	// Write leaves undone has met another client's.
	Begun, Done bool

	pieces [][]Command
	guard  []Command // of the next piece
}

// unchanged is a guard. It takes a command that reads the key, the SHA-1 of its reply, and the key's expiry.
const unchanged = `if redis.sha1hex(tostring(redis.pcall(ARGV[1], KEYS[1]))) ~= ARGV[2] or redis.call('PEXPIRETIME', KEYS[1]) ~= tonumber(ARGV[3]) then
return redis.error_reply('ABORTED the key has changed') end return 1`

// guardedBytes is the size up to which a guard looks at all of a collection. Beyond it, it counts the members.
const guardedBytes = 1 << 20

// counters has the command that counts the members of each type.
var counters = [...]string{rdb.List: "LLEN", rdb.Set: "SCARD", rdb.SortedSet: "ZCARD", rdb.Hash: "HLEN", rdb.Stream: "XLEN"}

func requireReply(key []byte, read string, reply []byte, expiresAt int64) []Command {
	if expiresAt == 0 {
		expiresAt = neverExpires
	}
	return []Command{{"EVAL", unchanged, 1, key, read, fmt.Sprintf("%x", sha1.Sum(reply)), expiresAt}}
}

func requireCount(e *rdb.Entry, members, expiresAt int64) []Command {
	return requireReply(e.Key, counters[e.Type], strconv.AppendInt(nil, members, 10), expiresAt)
}

func requireStill(item *Item) []Command {
	switch {
	case item == nil:
		return nil
	case item.Type == 0:
		return []Command{{"HS.REQUIRE", item.Key, "MISSING"}}
	case item.payload != nil && (item.Type == rdb.String || Size(&item.Value) <= guardedBytes):
		return requireReply(item.Key, "DUMP", item.payload, item.ExpiresAt)
	case item.Type == rdb.String:
		return requireReply(item.Key, "GET", item.Text, item.ExpiresAt)
	case item.Type == rdb.Stream:
		return requireCount(&item.Entry, int64(len(item.Stream.Entries)), item.ExpiresAt)
	}
	return requireCount(&item.Entry, int64(len(item.Members)), item.ExpiresAt)
}

// Write makes changes to different keys, each piece exactly once. It calls begun between their first pieces and the rest.
func (s *Server) Write(ctx context.Context, changes []*Change, begun func() error) error {
	var notBefore int64
	for _, c := range changes {
		if c.guard, c.pieces = requireStill(c.From), [][]Command{{{"DEL", c.To.Key}}}; c.To.Type != 0 {
			c.pieces = Pieces(c.To)
		}
		if len(c.pieces) > 1 && c.To.Type == rdb.Stream {
			notBefore = max(notBefore, lastDelivery(c.To.Stream)+ClockSlackMillis)
		}
	}
	err := Pause(ctx, time.Duration(notBefore-s.Clock().Earliest())*time.Millisecond)
	if err == nil {
		changes, err = s.writePieces(ctx, changes)
	}
	if err == nil {
		err = begun()
	}
	for err == nil && len(changes) > 0 {
		changes, err = s.writePieces(ctx, changes)
	}
	return err
}

// writePieces writes the next one of each change, and returns the changes that go on.
func (s *Server) writePieces(ctx context.Context, changes []*Change) (open []*Change, err error) {
	commands, lengths := make([]Command, len(changes)), make([]int, len(changes))
	for i, c := range changes {
		steps := slices.Concat(c.guard, c.pieces[0])
		if c.pieces = c.pieces[1:]; len(c.pieces) > 0 {
			steps = append(steps, Command{counters[c.To.Type], c.To.Key})
		}
		commands[i], lengths[i] = Atomically(c.To.Key, []any{"ONCE", rand.Text()[:16]}, steps...), len(steps)
	}
	replies, err := s.Run(ctx, commands)
	for i, reply := range replies {
		if redis.HasErrorPrefix(reply.Err(), "ABORTED") {
			continue
		}
		c := changes[i]
		results, err := Results(reply, lengths[i])
		if err != nil {
			return nil, fmt.Errorf("writing %.100q: %w", c.To.Key, err)
		}
		if c.Begun, c.Done = true, len(c.pieces) == 0; !c.Done {
			members, _ := results[len(results)-1].(int64)
			c.guard, open = requireCount(c.To, members, 0), append(open, c)
		}
	}
	return open, err
}

// RunAll is Run for commands that must all succeed.
func (s *Server) RunAll(ctx context.Context, commands []Command) error {
	replies, err := s.Run(ctx, commands)
	for i := 0; i < len(replies) && err == nil; i++ {
		err = succeeded(replies[i])
	}
	return err
}

func succeeded(write *redis.Cmd) error {
	if write.Err() != nil {
		return fmt.Errorf("writing %.100q: %w", write.Args()[1], write.Err())
	}
	return nil
}
