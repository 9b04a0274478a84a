package load

import (
	"context"
	"crypto/rand"
	"fmt"
	"iter"
	"slices"
	"strconv"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/redis/command"
	"github.com/homestead-db/homestead/internal/redis/rdb"
)

// A piece of a key stays under the size from which a write has to wait for its turn on a link. Each member
// counts for memberBytes more, which also keeps it far from the limit on work.
const pieceBytes, memberBytes = 200 << 10, 64

// Obstacle says why Homestead cannot store a key, if it cannot.
func Obstacle(e *rdb.Entry) string {
	longest, longestName := len(e.Text), 0
	for _, m := range e.Members {
		longest, longestName = max(longest, len(m.Name), len(m.Value)), max(longestName, len(m.Name))
		if len(m.Name)+len(m.Value) > command.MaxValueBytes+command.MaxValueBytes/2 {
			return "a field and its value of over 12 MiB together"
		}
	}
	if e.Type == rdb.Stream && slices.ContainsFunc(e.Stream.Entries, func(e rdb.StreamEntry) bool { return entryBytes(e) > command.MaxValueBytes }) {
		return "a stream's entry of over 8 MiB"
	}
	switch {
	case len(e.Key) > command.MaxKeyBytes:
		return "a name of over 64 KiB"
	case longest > command.MaxValueBytes:
		return "a string or a member of over 8 MiB"
	case e.Type == rdb.SortedSet && longestName > command.MaxKeyBytes:
		return "a sorted set's member of over 64 KiB"
	}
	return ""
}

func sizeOfMember(m rdb.Member) int { return memberBytes + len(m.Name) + len(m.Value) }

func entryBytes(e rdb.StreamEntry) (bytes int) {
	for _, word := range e.Fields {
		bytes += memberBytes + len(word)
	}
	return bytes
}

// Size returns about how many bytes a value has.
func Size(v *rdb.Value) (bytes int) {
	for _, m := range v.Members {
		bytes += sizeOfMember(m)
	}
	if v.Type == rdb.Stream {
		for _, e := range v.Stream.Entries {
			bytes += entryBytes(e)
		}
		for _, g := range v.Stream.Groups {
			bytes += memberBytes * (1 + len(g.Pending) + len(g.Consumers))
		}
	}
	return bytes + len(v.Text)
}

// runs cuts items into runs of at most pieceBytes, or of one item.
func runs[T any](items []T, size func(T) int) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		for len(items) > 0 {
			n, bytes := 1, size(items[0])
			for ; n < len(items) && bytes+size(items[n]) <= pieceBytes; n++ {
				bytes += size(items[n])
			}
			if !yield(items[:n]) {
				return
			}
			items = items[n:]
		}
	}
}

// Pieces returns the commands that replace a key with an entry, in Homestead or in Valkey. Each piece is small enough
// for one transaction. Most keys have one piece, of one command.
func Pieces(e *rdb.Entry) (pieces [][]Command) {
	restore := func(v rdb.Value, expiresAt int64) []Command {
		return []Command{{"RESTORE", e.Key, expiresAt, rdb.AppendPayload(nil, &v), "REPLACE", "ABSTTL"}}
	}
	switch {
	case e.Type == rdb.String || Size(&e.Value) <= pieceBytes:
		return [][]Command{restore(e.Value, e.ExpiresAt)}
	case e.Type == rdb.Stream:
		pieces = append(pieces, restore(rdb.Value{Type: rdb.Stream, Stream: new(rdb.StreamValue)}, 0))
		pieces = append(pieces, streamPieces(e.Key, e.Stream)...)
	default:
		for members := range runs(e.Members, sizeOfMember) {
			if len(pieces) == 0 {
				pieces = append(pieces, restore(rdb.Value{Type: e.Type, Members: members}, 0))
			} else {
				pieces = append(pieces, []Command{addMembers(e, members)})
			}
		}
	}
	if e.ExpiresAt != 0 { // last, or the key could expire halfway, and the rest of it stay for good
		pieces = append(pieces, []Command{{"PEXPIREAT", e.Key, e.ExpiresAt}})
	}
	return pieces
}

func addMembers(e *rdb.Entry, members []rdb.Member) Command {
	c := Command{[...]string{rdb.List: "RPUSH", rdb.Set: "SADD", rdb.SortedSet: "ZADD", rdb.Hash: "HSET"}[e.Type], e.Key}
	for _, m := range members {
		if e.Type == rdb.SortedSet {
			c = append(c, strconv.FormatFloat(m.Score, 'g', -1, 64))
		}
		if c = append(c, m.Name); e.Type == rdb.Hash {
			c = append(c, m.Value)
		}
	}
	return c
}

// streamPieces fills an empty stream. Only an entry that exists can be claimed, so one that is pending although
// it was deleted is added too, and deleted again. That is done by trimming where it can be, as XDEL leaves a trace.
func streamPieces(key []byte, s *rdb.StreamValue) (pieces [][]Command) {
	entries, deleted := slices.Clone(s.Entries), []rdb.ID(nil)
	for _, g := range s.Groups {
		for _, p := range g.Pending {
			if _, found := slices.BinarySearchFunc(s.Entries, p.ID, func(e rdb.StreamEntry, id rdb.ID) int { return e.ID.Compare(id) }); !found {
				deleted = append(deleted, p.ID)
			}
		}
	}
	slices.SortFunc(deleted, rdb.ID.Compare)
	deleted = slices.Compact(deleted)
	for _, id := range deleted {
		entries = append(entries, rdb.StreamEntry{ID: id, Fields: [][]byte{{}, {}}})
	}
	slices.SortFunc(entries, func(a, b rdb.StreamEntry) int { return a.ID.Compare(b.ID) })
	for run := range runs(entries, entryBytes) {
		var piece []Command
		for _, e := range run {
			add := Command{"XADD", key, e.ID.String()}
			for _, word := range e.Fields {
				add = append(add, word)
			}
			piece = append(piece, add)
		}
		pieces = append(pieces, piece)
	}
	rest := groupCommands(key, s.Groups)
	for _, id := range deleted {
		if len(s.Entries) == 0 || id.Compare(s.Entries[0].ID) < 0 {
			rest = append(rest, Command{"XTRIM", key, "MINID", id.Next().String()})
		} else {
			rest = append(rest, Command{"XDEL", key, id.String()})
		}
	}
	rest = append(rest, Command{"XSETID", key, s.LastID.String(), "ENTRIESADDED", s.EntriesAdded, "MAXDELETEDID", s.MaxDeletedID.String()})
	return slices.AppendSeq(pieces, slices.Chunk(rest, 500))
}

func groupCommands(key []byte, groups []rdb.Group) (all []Command) {
	for _, g := range groups {
		all = append(all, Command{"XGROUP", "CREATE", key, g.Name, g.LastID.String(), "ENTRIESREAD", g.EntriesRead})
		for _, c := range g.Consumers {
			all = append(all, Command{"XGROUP", "CREATECONSUMER", key, g.Name, c.Name})
		}
		for _, p := range g.Pending {
			all = append(all, Command{
				"XCLAIM", key, g.Name, g.Consumers[p.Consumer].Name, 0, p.ID.String(), "TIME", p.DeliveredAt, "RETRYCOUNT", p.Deliveries, "FORCE", "JUSTID",
			})
		}
	}
	return all
}

// Write replaces different keys of a Homestead with entries. One that has no type deletes its key.
func (s *Server) Write(ctx context.Context, entries []*rdb.Entry) error {
	keys := make([][][]Command, len(entries))
	for i, e := range entries {
		if keys[i] = [][]Command{{{"DEL", e.Key}}}; e.Type != 0 {
			keys[i] = Pieces(e)
		}
	}
	for step := 0; ; step++ {
		var commands []Command
		for i, pieces := range keys {
			if len(pieces) == 1 && step == 0 {
				commands = append(commands, pieces[0][0])
			} else if step < len(pieces) { // which must not run twice
				commands = append(commands, Atomically(entries[i].Key, []any{"ONCE", rand.Text()}, pieces[step]...))
			}
		}
		if len(commands) == 0 {
			return nil
		}
		if err := s.RunAll(ctx, commands); err != nil {
			return err
		}
	}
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
