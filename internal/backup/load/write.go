package load

import (
	"context"
	"crypto/sha1"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/data/rdb"
)

// A Change replaces a key of a Homestead.
type Change struct {
	// From is what Read gave for the key. Without Force, its home refuses the change if it has become something else.
	From  *Item
	Force bool
	// To deletes the key if it has no type.
	To *rdb.Entry
	// Before and After are marks that the key has on either side of the piece under way.
	Before, After uint64
	// ID is the piece's ONCE id.
	ID uint64
	// Begun says that the first piece was written, and Done that all were. A change that
	// Write leaves undone has met another client's.
	Begun, Done bool

	pieces [][]Command
	// The key has so many members after the piece under way, and its parts add up to this.
	members int64
	parts   partSum
	version string // after the last piece, if the server tells that
}

func members(e *rdb.Entry) int64 {
	if e.Type == rdb.Stream {
		return int64(len(e.Stream.Entries))
	}
	return int64(len(e.Members))
}

// growth returns how many members a piece adds, unless it is the first.
func growth(piece []Command) (members int64) {
	for _, c := range piece {
		switch words := int64(len(c) - 2); c[0] {
		case "RPUSH", "SADD":
			members += words
		case "HSET", "ZADD":
			members += words / 2
		case "XADD":
			members++
		case "XDEL", "XTRIM":
			members--
		}
	}
	return members
}

// unchanged is a guard. It takes a command that reads the key, the SHA-1 of its reply, and the key's expiry.
const unchanged = `if redis.sha1hex(tostring(redis.pcall(ARGV[1], KEYS[1]))) ~= ARGV[2] or redis.call('PEXPIRETIME', KEYS[1]) ~= tonumber(ARGV[3]) then
return redis.error_reply('ABORTED the key has changed') end return 1`

// guardedBytes is the size up to which a guard looks at all of a collection, in a format without versions. Beyond it, it counts the members.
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
	case item.Type == 0:
		return []Command{{"HS.REQUIRE", item.Key, "MISSING"}}
	case item.version != "":
		return requireReply(item.Key, versionCommand, []byte(item.version), item.ExpiresAt)
	case item.payload != nil && (item.Type == rdb.String || Size(&item.Value) <= guardedBytes):
		return requireReply(item.Key, "DUMP", item.payload, item.ExpiresAt)
	case item.Type == rdb.String:
		return requireReply(item.Key, "GET", item.Text, item.ExpiresAt)
	}
	return requireCount(&item.Entry, members(&item.Entry), item.ExpiresAt)
}

// Write makes changes to different keys, each piece exactly once. Before each round of pieces it calls
// intend with the changes that have one.
func (s *Server) Write(ctx context.Context, changes []*Change, intend func([]*Change) error) error {
	var notBefore int64
	for _, c := range changes {
		if c.pieces = [][]Command{{{"DEL", c.To.Key}}}; c.To.FieldsExpire() { // between two pieces, a field could expire and fail the guard
			c.pieces = [][]Command{{restore(c.To)}}
		} else if c.To.Type != 0 {
			c.pieces = Pieces(c.To)
		}
		if len(c.pieces) > 1 && c.To.Type == rdb.Stream {
			notBefore = max(notBefore, lastDelivery(c.To.Stream)+ClockSlackMillis)
		}
	}
	err := Pause(ctx, time.Duration(notBefore-s.Clock().Earliest())*time.Millisecond)
	for err == nil && len(changes) > 0 {
		commands := make([]Command, len(changes))
		for i, c := range changes {
			piece := c.next()
			if c.ID = rand.Uint64() | 1; len(c.pieces) > 0 && s.tellsVersions() {
				piece = append(piece, Command{versionCommand, c.To.Key})
			}
			commands[i] = once(c.To.Key, c.ID, piece...)
		}
		if err = intend(changes); err == nil {
			changes, err = s.writePieces(ctx, changes, commands)
		}
	}
	return err
}

func once(key []byte, id uint64, commands ...Command) Command {
	return Atomically(key, []any{"ONCE", fmt.Sprintf("%016x", id)}, commands...)
}

// Ran reports of each change's piece whether it ran, in the last day. One that has not never will.
func (s *Server) Ran(ctx context.Context, changes []*Change) (ran []bool, _ error) {
	var probes []Command
	for _, c := range changes {
		probes = append(probes, once(c.To.Key, c.ID, Command{"EXISTS", c.To.Key}))
	}
	replies, err := s.Run(ctx, probes)
	for i := 0; i < len(replies) && err == nil; i++ {
		used := redis.HasErrorPrefix(replies[i].Err(), "ONCE id was already used") || redis.HasErrorPrefix(replies[i].Err(), "ERASED")
		if ran = append(ran, used); !used {
			err = succeeded(replies[i])
		}
	}
	return ran, err
}

// next takes the next piece, and returns it after its guard.
func (c *Change) next() []Command {
	var guard []Command
	piece := c.pieces[0]
	if c.pieces = c.pieces[1:]; c.Begun {
		if guard = requireCount(c.To, c.members, 0); c.version != "" {
			guard = requireReply(c.To.Key, versionCommand, []byte(c.version), 0)
		}
		c.Before, c.members = c.After, c.members+growth(piece)
	} else if c.Before, c.members = c.From.Digest(), members(head(c.To)); !c.Force {
		guard = requireStill(c.From)
	}
	switch {
	case len(c.pieces) == 0:
		c.After = c.To.Digest()
	case c.Begun:
		c.After = c.parts.add(piece...)
	default:
		c.After = c.parts.begin(head(c.To))
	}
	return append(guard, piece...)
}

// writePieces runs a command for each change, and returns the changes that go on.
func (s *Server) writePieces(ctx context.Context, changes []*Change, commands []Command) (open []*Change, err error) {
	replies, err := s.Run(ctx, commands)
	for i := 0; i < len(replies) && err == nil; i++ {
		if c := changes[i]; replies[i].Err() == nil {
			if c.Begun, c.Done = true, len(c.pieces) == 0; !c.Done {
				if results := (reply{replies[i].Val()}).at(1).all(); s.tellsVersions() && len(results) > 0 {
					c.version = results[len(results)-1].text()
				}
				open = append(open, c)
			}
		} else if !redis.HasErrorPrefix(replies[i].Err(), "ABORTED") {
			err = succeeded(replies[i])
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
