package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/redis/rdb"
)

// readLevel is one that does not draw a partition's home to the reader's region.
func (s *Server) readLevel() []any {
	if s.Strong {
		return []any{"READ", "strong"}
	}
	return []any{"READ", "bounded"}
}

// ExactExpiry reports whether the server tells when a key expires. Before Redis 7 it tells only how long is left.
func (s *Server) ExactExpiry() bool {
	major, _, _ := strings.Cut(s.Info["redis_version"], ".")
	n, _ := strconv.Atoi(major)
	return n >= 7
}

// Read returns some keys with their values. One that is missing has no type, and lacks nothing.
func (s *Server) Read(ctx context.Context, keys [][]byte) ([]*rdb.Item, error) {
	expiry := "PTTL"
	if s.ExactExpiry() {
		expiry = "PEXPIRETIME"
	}
	answers, errs, err := s.ask(ctx, keys, "DUMP", expiry)
	items := make([]*rdb.Item, len(answers))
	for i := 0; i < len(answers) && err == nil; i++ {
		item := &rdb.Item{Entry: rdb.Entry{Key: keys[i]}}
		items[i], err = item, errs[i]
		if err != nil && strings.Contains(err.Error(), " limit") {
			err = s.readInPieces(ctx, &item.Entry)
		} else if err == nil {
			err = s.fill(item, answers[i][0], answers[i][1])
		}
		if err != nil {
			err = fmt.Errorf("reading %.100q from %s: %w", keys[i], s.Options.Addr, err)
		}
	}
	return items, err
}

func (s *Server) fill(item *rdb.Item, dump, expiry any) (err error) {
	const missing = -2
	payload, found := dump.(string)
	at, _ := expiry.(int64)
	if !found || at == missing {
		return nil
	}
	if item.ExpiresAt = max(at, 0); at >= 0 && !s.ExactExpiry() {
		item.ExpiresAt += time.Now().UnixMilli()
	}
	if item.Value, err = rdb.ParsePayload([]byte(payload), rdb.AnySize); errors.As(err, &item.Lacks) {
		return nil
	}
	return err
}

// Exist reports which of some keys do.
func (s *Server) Exist(ctx context.Context, keys [][]byte) ([]bool, error) {
	commands := make([]Command, len(keys))
	for i, key := range keys {
		commands[i] = Command{"EXISTS", key} // which for a missing key is the cheapest of reads, and draws no home
	}
	replies, err := s.Run(ctx, commands)
	exist := make([]bool, len(replies))
	for i := 0; i < len(replies) && err == nil; i++ {
		exist[i], err = replies[i].Bool()
	}
	return exist, err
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
			commands = append(commands[:start], Atomically(key, s.readLevel(), commands[start:]...))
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

// readInPieces reads a collection that is too large for Homestead's DUMP.
func (s *Server) readInPieces(ctx context.Context, e *rdb.Entry) error {
	const step = 1000
	answers, errs, err := s.ask(ctx, [][]byte{e.Key}, "TYPE", "PEXPIRETIME")
	if err = errors.Join(append(errs, err)...); err != nil {
		return err
	}
	at, _ := answers[0][1].(int64)
	e.ExpiresAt = max(at, 0)
	scans := map[rdb.Type]string{rdb.List: "", rdb.Set: "SSCAN", rdb.SortedSet: "ZSCAN", rdb.Hash: "HSCAN"}
	for t := range scans {
		if t.String() == answers[0][0] {
			e.Type = t
		}
	}
	if e.Type == 0 {
		return fmt.Errorf("a %s of over 64 MiB cannot be read whole", answers[0][0])
	}
	for cursor, more := any("0"), true; more; {
		read := Command{scans[e.Type], e.Key, cursor, "COUNT", step}
		if e.Type == rdb.List {
			read = Command{"LRANGE", e.Key, len(e.Members), len(e.Members) + step - 1}
		}
		replies, err := s.Run(ctx, []Command{Atomically(e.Key, s.readLevel(), read)})
		if err != nil {
			return err
		}
		values, err := Results(replies[0], 1)
		if err != nil {
			return err
		}
		words, _ := values[0].([]any)
		if more = len(words) > 0; e.Type != rdb.List && more {
			cursor, more = words[0], words[0] != "0"
			words, _ = words[1].([]any)
		}
		e.Members = appendMembers(e.Members, e.Type, words)
	}
	return nil
}

func appendMembers(members []rdb.Member, t rdb.Type, words []any) []rdb.Member {
	width := 1
	if t == rdb.Hash || t == rdb.SortedSet {
		width = 2
	}
	for pair := range slices.Chunk(words, width) {
		name, _ := pair[0].(string)
		value, _ := pair[len(pair)-1].(string)
		m := rdb.Member{Name: []byte(name)}
		switch t {
		case rdb.Hash:
			m.Value = []byte(value)
		case rdb.SortedSet:
			m.Score, _ = strconv.ParseFloat(value, 64) // which the server wrote
		}
		members = append(members, m)
	}
	return members
}

// Scan visits the names of all keys, some at a time, and perhaps some twice.
func (s *Server) Scan(ctx context.Context, visit func(keys []string) error) error {
	if s.IsHomestead() {
		return scan(ctx, s.anyNode, visit)
	}
	var primaries []*redis.Client
	err := Retry(ctx, func() (err error) {
		primaries, err = s.Primaries(ctx)
		return err
	})
	for i := 0; i < len(primaries) && err == nil; i++ {
		err = scan(ctx, func() *redis.Client { return primaries[i] }, visit)
	}
	return err
}

func scan(ctx context.Context, node func() *redis.Client, visit func(keys []string) error) error {
	const count = 2000
	for cursor, more := uint64(0), true; more; more = cursor != 0 {
		var keys []string
		err := Retry(ctx, func() error {
			found, next, err := node().Scan(ctx, cursor, "", count).Result()
			if err == nil {
				keys, cursor = found, next
			}
			return err
		})
		if err == nil {
			err = visit(keys)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// anyNode returns each of the nodes in turn.
func (s *Server) anyNode() *redis.Client { return s.nodes[s.turn.Add(1)%uint32(len(s.nodes))] }

// Time returns the server's date.
func (s *Server) Time(ctx context.Context) (now time.Time, err error) {
	err = Retry(ctx, func() (err error) {
		now, err = s.anyNode().Time(ctx).Result()
		return err
	})
	return now, err
}

// Count returns the number of keys.
func (s *Server) Count(ctx context.Context) (total int64, err error) {
	err = Retry(ctx, func() (err error) {
		if s.cluster == nil || s.IsHomestead() {
			total, err = s.anyNode().DBSize(ctx).Result()
		} else {
			total, err = s.cluster.DBSize(ctx).Result()
		}
		return err
	})
	return total, err
}
