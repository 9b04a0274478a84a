package load

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/rdb"
)

// This file reads a key that Homestead's DUMP refuses. Such a reading is of no one moment, if the key is changing.

const replyOutgrowsLink = "the reply is too large for the link"

// tooLarge reports a Homestead's refusal of a read that might succeed if it asked for less.
func tooLarge(err error) bool {
	return err != nil && (strings.Contains(err.Error(), " limit") || strings.Contains(err.Error(), replyOutgrowsLink))
}

func (s *Server) readInPieces(ctx context.Context, item *Item) error {
	for b := new(backoff); ; {
		r := pieceReader{ctx: ctx, server: s, key: item.Key}
		if s.tellsVersions() {
			item.version = r.do(Command{versionCommand, r.key}).at(0).text()
		}
		e := r.entry()
		switch {
		case slices.ContainsFunc([]string{"WRONGTYPE", "NOGROUP", "no such key"}, func(code string) bool { return redis.HasErrorPrefix(r.err, code) }):
			if err := b.wait(ctx, errors.New("the key keeps changing")); err != nil {
				return err
			}
		case tooLarge(r.err):
			item.ExpiresAt, item.Lacks = e.ExpiresAt, "a part that is too large for one reply from its home"
			return nil
		default:
			item.Entry = e
			return r.err
		}
	}
}

// A pieceReader reads one key. After its first error it yields empty replies.
type pieceReader struct {
	ctx    context.Context
	server *Server
	key    []byte
	err    error
}

// A reply is one of any shape. What it does not have is empty.
type reply struct{ any }

func (r reply) all() (parts []reply) {
	values, _ := r.any.([]any)
	for _, v := range values {
		parts = append(parts, reply{v})
	}
	return parts
}

func (r reply) at(i int) reply {
	if values, _ := r.any.([]any); i < len(values) {
		return reply{values[i]}
	}
	return reply{}
}

func (r reply) field(name string) reply {
	for pair := range slices.Chunk(r.all(), 2) {
		if pair[0].text() == name {
			return pair[len(pair)-1]
		}
	}
	return reply{}
}

func (r reply) text() string {
	text, _ := r.any.(string)
	return text
}

func (r reply) bytes() []byte { return []byte(r.text()) }

// number is -1 for a null.
func (r reply) number() int64 {
	if n, ok := r.any.(int64); ok {
		return n
	}
	return -1
}

func (r reply) id() (id rdb.ID) {
	millis, sequence, _ := strings.Cut(r.text(), "-")
	id.Millis, _ = strconv.ParseUint(millis, 10, 64) // which the server wrote
	id.Sequence, _ = strconv.ParseUint(sequence, 10, 64)
	return id
}

// do runs some reads at one instant.
func (r *pieceReader) do(reads ...Command) reply { return r.doAt(strong, reads) }

// doLocally is for reads that cannot be split, as a local one may do far more work. The
// region's copy has all that the reads before it have seen.
func (r *pieceReader) doLocally(reads ...Command) reply {
	return r.doAt([]any{"READ", "bounded"}, reads)
}

func (r *pieceReader) doAt(level []any, reads []Command) reply {
	var replies []*redis.Cmd
	var values []any
	if r.err == nil {
		replies, r.err = r.server.Run(r.ctx, []Command{Atomically(r.key, level, reads...)})
	}
	if r.err == nil {
		values, r.err = Results(replies[0], len(reads))
	}
	return reply{values}
}

// pages asks for so many members at a time as fit in a reply, for as long as take wants more.
func (r *pieceReader) pages(most int, ask func(count int) []Command, take func(reply) (more bool)) {
	const shrink = 4
	for count, more := most, true; more && r.err == nil; {
		if answers := r.do(ask(count)...); tooLarge(r.err) && count > 1 {
			count, r.err = max(count/shrink, 1), nil
		} else if r.err == nil {
			count, more = min(count+1+count/shrink, most), take(answers)
		}
	}
}

const pageMembers = 1000

func (r *pieceReader) entry() rdb.Entry {
	answers := r.do(Command{"TYPE", r.key}, Command{"PEXPIRETIME", r.key})
	e := rdb.Entry{Key: r.key, ExpiresAt: max(answers.at(1).number(), 0)}
	switch name := answers.at(0).text(); name {
	case "string":
		e.Type, e.Text = rdb.String, r.text()
		return e
	case "stream":
		e.Type, e.Stream = rdb.Stream, r.stream()
		return e
	case "list":
		e.Type, e.Members = rdb.List, r.list()
	case "set":
		e.Type, e.Members = rdb.Set, r.scan("SSCAN", 1)
	case "hash":
		e.Type, e.Members = rdb.Hash, r.withDeadlines(r.scan("HSCAN", 2))
	case "zset":
		e.Type, e.Members = rdb.SortedSet, r.scan("ZSCAN", 2)
	case "none", "":
	default:
		r.err = fmt.Errorf("it is of the unknown type %q", name)
	}
	if len(e.Members) == 0 && r.err == nil {
		return rdb.Entry{Key: r.key}
	}
	return e
}

func (r *pieceReader) text() (text []byte) {
	r.pages(pieceBytes, func(count int) []Command {
		return []Command{{"GETRANGE", r.key, len(text), len(text) + count - 1}}
	}, func(answers reply) bool {
		text = append(text, answers.at(0).text()...)
		return answers.at(0).text() != ""
	})
	return text
}

func (r *pieceReader) list() (members []rdb.Member) {
	r.pages(pageMembers, func(count int) []Command {
		return []Command{{"LRANGE", r.key, len(members), len(members) + count - 1}, {"LLEN", r.key}}
	}, func(answers reply) bool {
		for _, element := range answers.at(0).all() {
			members = append(members, rdb.Member{Name: element.bytes()})
		}
		return int64(len(members)) < answers.at(1).number()
	})
	return members
}

func (r *pieceReader) scan(name string, width int) (members []rdb.Member) {
	cursor := "0"
	r.pages(pageMembers, func(count int) []Command {
		return []Command{{name, r.key, cursor, "COUNT", count}}
	}, func(answers reply) bool {
		for words := range slices.Chunk(answers.at(0).at(1).all(), width) {
			m := rdb.Member{Name: words[0].bytes()}
			switch last := words[len(words)-1]; name {
			case "HSCAN":
				m.Value = last.bytes()
			case "ZSCAN":
				m.Score, _ = strconv.ParseFloat(last.text(), 64) // which the server wrote
			}
			members = append(members, m)
		}
		cursor = answers.at(0).at(0).text()
		return cursor != "0"
	})
	slices.SortFunc(members, func(a, b rdb.Member) int { return bytes.Compare(a.Name, b.Name) })
	return slices.CompactFunc(members, func(a, b rdb.Member) bool { return bytes.Equal(a.Name, b.Name) }) // as a scan may repeat some
}

// withDeadlines adds those to a hash's fields, and leaves out any that have gone since.
func (r *pieceReader) withDeadlines(fields []rdb.Member) []rdb.Member {
	if r.server.Format() < int(engine.DeadlinesSince) {
		return fields
	}
	for run := range runs(fields, func(m rdb.Member) int { return memberBytes + len(m.Name) }) {
		ask := Command{"HPEXPIRETIME", r.key, "FIELDS", len(run)}
		for _, m := range run {
			ask = append(ask, m.Name)
		}
		for i, at := range r.do(ask).at(0).all() {
			if at.number() != neverExpires {
				run[i].ExpiresAt = at.number()
			}
		}
	}
	return slices.DeleteFunc(fields, func(m rdb.Member) bool { return m.ExpiresAt == missing })
}

func (r *pieceReader) stream() *rdb.StreamValue {
	info := r.do(Command{"XINFO", "STREAM", r.key}).at(0)
	s := &rdb.StreamValue{
		LastID: info.field("last-generated-id").id(), MaxDeletedID: info.field("max-deleted-entry-id").id(), EntriesAdded: uint64(info.field("entries-added").number()),
	}
	from := "-"
	r.pages(pageMembers, func(count int) []Command {
		return []Command{{"XRANGE", r.key, from, s.LastID.String(), "COUNT", count}}
	}, func(answers reply) (more bool) {
		for _, found := range answers.at(0).all() {
			e := rdb.StreamEntry{ID: found.at(0).id()}
			for _, word := range found.at(1).all() {
				e.Fields = append(e.Fields, word.bytes())
			}
			s.Entries, from, more = append(s.Entries, e), e.ID.Next().String(), e.ID != s.LastID
		}
		return more
	})
	for _, group := range r.doLocally(Command{"XINFO", "GROUPS", r.key}).at(0).all() {
		g := rdb.Group{Name: group.field("name").bytes(), LastID: group.field("last-delivered-id").id(), EntriesRead: group.field("entries-read").number()}
		if group.field("consumers").number() > 0 {
			r.fillGroup(&g)
		}
		s.Groups = append(s.Groups, g)
	}
	return s
}

// fillGroup gets ages from the server, and turns them into dates by the time of the same transaction.
func (r *pieceReader) fillGroup(g *rdb.Group) {
	now := dateCommand()
	answers := r.doLocally(Command{"XINFO", "CONSUMERS", r.key, g.Name}, now)
	for _, found := range answers.at(0).all() {
		c := rdb.Consumer{Name: found.field("name").bytes(), SeenAt: answers.at(1).number() - found.field("idle").number(), ActiveAt: -1}
		if inactive := found.field("inactive").number(); inactive >= 0 {
			c.ActiveAt = answers.at(1).number() - inactive
		}
		g.Consumers = append(g.Consumers, c)
	}
	var from rdb.ID
	var asked int
	r.pages(pageMembers, func(count int) []Command {
		asked = count
		return []Command{{"XPENDING", r.key, g.Name, from.String(), "+", count}, now}
	}, func(answers reply) bool {
		page := answers.at(0).all()
		for _, found := range page {
			p := rdb.Pending{ID: found.at(0).id(), DeliveredAt: answers.at(1).number() - found.at(2).number(), Deliveries: uint64(found.at(3).number())}
			var known bool // unless the consumer has come since
			p.Consumer, known = slices.BinarySearchFunc(g.Consumers, found.at(1).bytes(), func(c rdb.Consumer, name []byte) int { return bytes.Compare(c.Name, name) })
			if from = p.ID.Next(); known {
				g.Pending = append(g.Pending, p)
			}
		}
		return len(page) == asked && from != rdb.ID{}
	})
}
