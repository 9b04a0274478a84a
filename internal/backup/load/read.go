package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/rdb"
)

// What PTTL and PEXPIRETIME answer for a key without an expiry.
const neverExpires, missing = -1, -2

// Keys that lack these have nothing to copy.
const (
	// Feed is a stream that belongs to its cluster, and cannot be dumped or replaced.
	Feed rdb.UnsupportedError = "the name of a feed's stream"
	// Empty is what Valkey's COPY makes of a hash whose fields have all just expired.
	Empty rdb.UnsupportedError = "no member"
)

// strong reads show every confirmed write, and draw no partition's home to the reader's region.
var strong = []any{"READ", "strong"}

// An Item is a key as it was read.
type Item struct {
	rdb.Entry
	// Lacks, unless empty, says why there is no value.
	Lacks rdb.UnsupportedError
	// Doubt is by how many milliseconds the key may expire before ExpiresAt. Before Redis 7, a server tells only how long is left.
	Doubt int64

	payload []byte // if it was read by DUMP
	version string // as the reading began, if the server tells that
}

// Exists reports whether there is such a key.
func (item *Item) Exists() bool { return item.Type != 0 || item.Lacks != "" }

const versionCommand = "HS.VERSION"

func (s *Server) tellsVersions() bool { return s.Format() >= 7 }

// Read returns some keys, of any type and size. It needs an earlier Survey.
func (s *Server) Read(ctx context.Context, keys [][]byte) ([]*Item, error) {
	major, _, _ := strings.Cut(s.Info["redis_version"], ".")
	expiry, clock := "PEXPIRETIME", s.Clock()
	if n, _ := strconv.Atoi(major); n < 7 {
		expiry = "PTTL"
	}
	began := clock.Earliest()
	names := []string{"DUMP", expiry}
	if s.tellsVersions() {
		names = append(names, versionCommand)
	}
	answers, errs, err := s.ask(ctx, keys, names...)
	items, ended := make([]*Item, len(answers)), clock.Latest()
	for i := 0; i < len(answers) && err == nil; i++ {
		item := &Item{Entry: rdb.Entry{Key: keys[i]}}
		switch items[i], err = item, errs[i]; {
		case err == nil:
			item.version, err = reply{answers[i]}.at(2).text(), s.fill(item, answers[i][0], answers[i][1])
		case !s.IsHomestead():
		case len(item.Key) > engine.MaxKeyBytes: // so there is none
			err = nil
		case tooLarge(err) || err.Error() == command.ErrNotPortable.Error():
			err = s.readInPieces(ctx, item)
		}
		if err != nil {
			err = fmt.Errorf("reading %.100q from %s: %w", keys[i], s.Options.Addr, err)
		} else if expiry == "PTTL" && item.ExpiresAt != 0 {
			item.ExpiresAt, item.Doubt = Later(item.ExpiresAt, ended), ended-began
		}
	}
	return items, err
}

func (s *Server) fill(item *Item, dump, expiry any) (err error) {
	payload, found := dump.(string)
	at, _ := expiry.(int64)
	if at == missing || !found && !s.IsHomestead() { // where the key may have come between the two answers
		return nil
	}
	if at != neverExpires {
		item.ExpiresAt = max(at, 1)
	}
	if !found {
		item.Lacks = Feed
		return nil
	}
	item.payload = []byte(payload)
	item.Value, err = rdb.ParsePayload(item.payload, rdb.AnySize)
	if errors.Is(err, rdb.ErrEmpty) {
		err = Empty
	} else if errors.Is(err, rdb.ErrMalformed) {
		err = rdb.UnsupportedError("a value in a form that this release cannot read")
	}
	if errors.As(err, &item.Lacks) {
		return nil
	}
	return err
}

// ask runs some reads on each key, and returns each key's answers or its error.
func (s *Server) ask(ctx context.Context, keys [][]byte, names ...string) (answers [][]any, errs []error, err error) {
	var commands []Command
	homestead := s.IsHomestead()
	for _, key := range keys {
		start := len(commands)
		for _, name := range names {
			commands = append(commands, Command{name, key})
		}
		if homestead {
			commands = append(commands[:start], Atomically(key, strong, commands[start:]...))
		}
	}
	replies, err := s.Run(ctx, commands)
	if err != nil || len(keys) == 0 {
		return nil, nil, err
	}
	for own := range slices.Chunk(replies, len(commands)/len(keys)) {
		var values []any
		var failure error
		for _, reply := range own {
			if values = append(values, reply.Val()); !errors.Is(reply.Err(), redis.Nil) {
				failure = errors.Join(failure, reply.Err())
			}
		}
		if homestead && failure == nil {
			values, failure = Results(own[0], len(names))
		}
		answers, errs = append(answers, values), append(errs, failure)
	}
	return answers, errs, nil
}

// Results returns those of an HS.DO, which follow its token.
func Results(reply *redis.Cmd, want int) ([]any, error) {
	if parts, err := reply.Slice(); err != nil {
		return nil, err
	} else if len(parts) == 2 {
		if values, _ := parts[1].([]any); len(values) == want {
			return values, nil
		}
	}
	return nil, errors.New("the reply to HS.DO has another shape than it should")
}
