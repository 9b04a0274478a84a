package load

import (
	"iter"
	"slices"
	"strconv"

	"github.com/homestead-db/homestead/internal/data/rdb"
)

// A piece of a key stays under the size from which a write has to wait for its turn on a link. Each member
// counts for memberBytes more, which also keeps it far from the limit on work.
const pieceBytes, memberBytes = 200 << 10, 64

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

func sizeOfCommand(c Command) int { return len(c)*memberBytes/2 + BytesOf(c) }

// whole reports whether one RESTORE will do for a value.
func whole(v *rdb.Value) bool { return v.Type == rdb.String || Size(v) <= pieceBytes && v.Portable() }

// head returns what a key is after the first of an entry's pieces. For most that is the entry itself.
func head(e *rdb.Entry) *rdb.Entry {
	if whole(&e.Value) {
		return e
	}
	head := &rdb.Entry{Key: e.Key, Value: rdb.Value{Type: e.Type}}
	if e.Type == rdb.Stream {
		head.Stream = new(rdb.StreamValue)
	}
	for head.Members = range runs(e.Members, sizeOfMember) {
		break
	}
	return head
}

// Pieces returns the commands that replace a key with an entry, in Homestead or in Valkey. Each piece is small enough
// for one transaction. Most keys have one piece, of one command.
func Pieces(e *rdb.Entry) [][]Command {
	if e.FieldsExpire() {
		return expiringPieces(e)
	}
	first := head(e)
	pieces := [][]Command{{restore(first)}}
	if first == e {
		return pieces
	} else if e.Type == rdb.Stream {
		pieces = slices.AppendSeq(pieces, runs(streamCommands(e.Key, e.Stream), sizeOfCommand))
	}
	for members := range runs(e.Members[len(first.Members):], sizeOfMember) {
		pieces = append(pieces, []Command{addMembers(e, members)})
	}
	if e.ExpiresAt != 0 { // last, or the key could expire halfway, and the rest of it stay for good
		pieces = append(pieces, []Command{{"PEXPIREAT", e.Key, e.ExpiresAt}})
	}
	return pieces
}

func restore(e *rdb.Entry) Command {
	return Command{"RESTORE", e.Key, e.ExpiresAt, rdb.AppendPayload(nil, &e.Value), "REPLACE", "ABSTTL"}
}

// expiringPieces gives fields their deadlines by commands, as Valkey and Redis cannot read each other's payloads of those.
func expiringPieces(e *rdb.Entry) [][]Command {
	lasting := *e
	lasting.Members = slices.Clone(e.Members)
	var deadlines [][]Command
	for i, m := range e.Members {
		if lasting.Members[i].ExpiresAt = 0; m.ExpiresAt != 0 {
			deadlines = append(deadlines, []Command{{"HPEXPIREAT", e.Key, m.ExpiresAt, "FIELDS", 1, m.Name}})
		}
	}
	return append(Pieces(&lasting), deadlines...)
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

// gone returns, in their order, the entries that are pending although the stream no longer has them: those
// before its first entry, and the others.
func gone(s *rdb.StreamValue) (trimmed, deleted []rdb.ID) {
	for _, g := range s.Groups {
		for _, p := range g.Pending {
			switch i, found := slices.BinarySearchFunc(s.Entries, p.ID, func(e rdb.StreamEntry, id rdb.ID) int { return e.ID.Compare(id) }); {
			case found:
			case i == 0:
				trimmed = append(trimmed, p.ID)
			default:
				deleted = append(deleted, p.ID)
			}
		}
	}
	slices.SortFunc(trimmed, rdb.ID.Compare)
	slices.SortFunc(deleted, rdb.ID.Compare)
	return slices.Compact(trimmed), slices.Compact(deleted)
}

// streamCommands fills an empty stream. Only an entry that exists can be claimed, so one that is pending although
// it is gone is added too, and deleted again. That is done by trimming where it can be, as XDEL leaves a trace.
func streamCommands(key []byte, s *rdb.StreamValue) (all []Command) {
	entries := slices.Clone(s.Entries)
	trimmed, deleted := gone(s)
	for _, id := range slices.Concat(trimmed, deleted) {
		entries = append(entries, rdb.StreamEntry{ID: id, Fields: [][]byte{{}, {}}})
	}
	slices.SortFunc(entries, func(a, b rdb.StreamEntry) int { return a.ID.Compare(b.ID) })
	for _, e := range entries {
		add := Command{"XADD", key, e.ID.String()}
		for _, word := range e.Fields {
			add = append(add, word)
		}
		all = append(all, add)
	}
	// Redis 8 lets no group have read more entries than were added.
	all = append(all, Command{"XSETID", key, s.LastID.String(), "ENTRIESADDED", max(s.EntriesAdded, uint64(len(entries)))})
	all = append(all, groupCommands(key, s.Groups)...)
	for i := range trimmed {
		all = append(all, Command{"XTRIM", key, "MAXLEN", len(entries) - i - 1})
	}
	for _, id := range deleted {
		all = append(all, Command{"XDEL", key, id.String()})
	}
	return append(all, Command{"XSETID", key, s.LastID.String(), "ENTRIESADDED", s.EntriesAdded, "MAXDELETEDID", s.MaxDeletedID.String()})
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
