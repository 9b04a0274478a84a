package jsonl

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/homestead-db/homestead/internal/data/rdb"
)

// A parser reads one line. It keeps its first error, and goes on with zero values.
type parser struct {
	line   []byte
	binary bool
	err    error
}

func (p *parser) require(holds bool, format string, args ...any) {
	if !holds && p.err == nil {
		p.err = fmt.Errorf(format, args...)
	}
}

// parse passes over a line's partition, which follows from its key.
func parse(text []byte) (e rdb.Entry, home string, err error) {
	p := &parser{line: text}
	p.require(utf8.Valid(text), `it is not UTF-8: save the file so, and give other bytes with "encoding":"base64"`)
	var l struct {
		line[json.RawMessage]
		Key *string `json:"key"`
	}
	p.decode(text, &l, `an object with "key", "type" and "value"`)
	p.require(l.Key != nil, `it has no "key"`)
	p.require(l.Value != nil, `it has no "value"`)
	p.require(l.Encoding == "" || l.Encoding == "base64", `its "encoding" is %.40q, and can only be "base64"`, l.Encoding)
	if p.err != nil {
		return e, "", p.err
	}
	p.binary = l.Encoding != ""
	if e.Key, e.Value = p.bytes(*l.Key), p.value(l.Type, l.Value, l.FieldsExpireAt); l.ExpiresAt != "" {
		e.ExpiresAt = p.date(l.ExpiresAt)
	}
	return e, l.Home, p.err
}

// decode takes no unknown field, as that may be a misspelt expiry.
func (p *parser) decode(text []byte, into any, want string) {
	d := json.NewDecoder(bytes.NewReader(text))
	d.DisallowUnknownFields()
	err := d.Decode(into)
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok && wrong.Field != "" {
		p.require(false, "%q cannot be a JSON %s", wrong.Field[strings.LastIndexByte(wrong.Field, '.')+1:], wrong.Value)
	} else if ok {
		p.require(false, "want %s, not %.40s", want, text)
	} else if err != nil {
		p.require(false, "%.140s; want %s", strings.TrimPrefix(err.Error(), "json: "), want)
	}
}

func (p *parser) bytes(text string) []byte {
	if !p.binary {
		const replacement = string(utf8.RuneError) // which the decoder makes of half a surrogate pair
		p.require(!strings.Contains(text, replacement) || bytes.Contains(p.line, []byte(replacement)) || bytes.Contains(bytes.ToLower(p.line), []byte(`\ufffd`)),
			"%.40q has half of a surrogate pair, which UTF-8 cannot hold", text)
		return []byte(text)
	}
	b, err := base64.StdEncoding.DecodeString(text)
	p.require(err == nil, "%.40q is not Base64", text)
	return b
}

// word takes a string, or a number or a truth value as it is spelt.
func (p *parser) word(raw json.RawMessage) []byte {
	var text string
	switch {
	case len(raw) == 0:
		p.require(false, "a member is missing")
	case raw[0] == '"':
		p.require(json.Unmarshal(raw, &text) == nil, "%.40s is not a string", raw)
		return p.bytes(text)
	default:
		p.require(!strings.ContainsRune("{[n", rune(raw[0])), "want a string or a number, not %.40s; jq's tojson makes a string of that", raw)
	}
	return raw
}

func (p *parser) date(text string) (unixMillis int64) {
	at, err := time.Parse(time.RFC3339, text)
	p.require(err == nil, "want a date with its zone, such as 2031-05-04T09:12:00Z, not %.40q", text)
	return max(at.UnixMilli(), 1)
}

func (p *parser) value(kind string, raw json.RawMessage, deadlines map[string]string) (v rdb.Value) {
	for t := rdb.String; t <= rdb.Stream; t++ {
		if strings.EqualFold(kind, t.String()) {
			v.Type = t
		}
	}
	p.require(v.Type != 0, `its "type" is %.40q, and must be string, hash, list, set, zset or stream`, kind)
	p.require(v.Type == rdb.Hash || len(deadlines) == 0, `only a hash has "fields_expire_at"`)
	switch v.Type {
	case rdb.String:
		v.Text = p.word(raw)
		return v
	case rdb.Stream:
		v.Stream = p.stream(raw)
		return v
	case rdb.Hash:
		v.Members = p.fields(raw, deadlines)
	case rdb.SortedSet:
		var members []struct{ Member, Score json.RawMessage }
		p.decode(raw, &members, `an array of objects with "member" and "score" for a zset`)
		for _, m := range members {
			score, err := strconv.ParseFloat(strings.Trim(string(m.Score), `"`), 64)
			p.require(err == nil && !math.IsNaN(score), "want a score, not %.40q", m.Score)
			v.Members = append(v.Members, rdb.Member{Name: p.word(m.Member), Score: score})
		}
	default:
		var words []json.RawMessage
		p.decode(raw, &words, "an array for a "+v.Type.String())
		v.Members = each(words, func(raw json.RawMessage) rdb.Member { return rdb.Member{Name: p.word(raw)} })
	}
	if p.require(len(v.Members) > 0, "a %v cannot be empty: leave the line out", v.Type); v.Type != rdb.List {
		sortByName(p, v.Members, func(m rdb.Member) []byte { return m.Name })
	}
	return v
}

// sortByName also requires the names to differ.
func sortByName[T any](p *parser, items []T, name func(T) []byte) {
	slices.SortFunc(items, func(a, b T) int { return bytes.Compare(name(a), name(b)) })
	for i := 1; i < len(items); i++ {
		if bytes.Equal(name(items[i-1]), name(items[i])) {
			p.require(false, "it has %.40q twice", name(items[i]))
		}
	}
}

func (p *parser) fields(raw json.RawMessage, deadlines map[string]string) (members []rdb.Member) {
	var fields map[string]json.RawMessage
	p.decode(raw, &fields, "an object for a hash")
	for name, value := range fields {
		m := rdb.Member{Name: p.bytes(name), Value: p.word(value)}
		if at, expires := deadlines[name]; expires {
			m.ExpiresAt = p.date(at)
		}
		members = append(members, m)
	}
	for name := range deadlines {
		p.require(fields[name] != nil, `"fields_expire_at" has %.40q, which is no field`, name)
	}
	return members
}

type group struct {
	Name      json.RawMessage
	LastID    string `json:"last_id"`
	Consumers []json.RawMessage
	Pending   []struct {
		ID          string
		Consumer    json.RawMessage
		DeliveredAt string `json:"delivered_at"`
		Deliveries  uint64
	}
}

// stream counts its entries as a server does that loads one of Redis 6, since a line has no such counts.
func (p *parser) stream(raw json.RawMessage) *rdb.StreamValue {
	var given struct {
		LastID  string `json:"last_id"`
		Entries []struct {
			ID     string
			Fields []json.RawMessage
		}
		Groups []group
	}
	p.decode(raw, &given, `an object with "entries" for a stream`)
	p.require(raw[0] == '{', `want an object with "entries" for a stream, not %.40s`, raw)
	s := &rdb.StreamValue{EntriesAdded: uint64(len(given.Entries)), Groups: each(given.Groups, p.group)}
	for _, e := range given.Entries {
		id := p.id(e.ID)
		p.require(id.Compare(s.LastID) > 0, "the entry %v is not after %v", id, s.LastID)
		p.require(len(e.Fields) > 0 && len(e.Fields)%2 == 0, "the entry %v needs fields and their values in turn", id)
		s.Entries, s.LastID = append(s.Entries, rdb.StreamEntry{ID: id, Fields: each(e.Fields, p.word)}), id
	}
	last := p.id(cmp.Or(given.LastID, s.LastID.String()))
	p.require(last.Compare(s.LastID) >= 0, `the entry %v is after "last_id"`, s.LastID)
	s.LastID = last
	sortByName(p, s.Groups, func(g rdb.Group) []byte { return g.Name })
	return s
}

func (p *parser) group(given group) rdb.Group {
	g := rdb.Group{Name: p.word(given.Name), LastID: p.id(given.LastID), EntriesRead: -1}
	g.Consumers = each(given.Consumers, func(name json.RawMessage) rdb.Consumer {
		return rdb.Consumer{Name: p.word(name), SeenAt: time.Now().UnixMilli(), ActiveAt: -1}
	})
	sortByName(p, g.Consumers, func(c rdb.Consumer) []byte { return c.Name })
	for i, d := range given.Pending {
		id := p.id(d.ID)
		consumer, found := slices.BinarySearchFunc(g.Consumers, p.word(d.Consumer), func(c rdb.Consumer, name []byte) int { return bytes.Compare(c.Name, name) })
		p.require(found, `the pending entry %v has a consumer that is not among "consumers"`, id)
		p.require(i == 0 || id.Compare(g.Pending[i-1].ID) > 0, "the pending entry %v is out of order", id)
		p.require(d.Deliveries <= math.MaxInt64, "the pending entry %v has too many deliveries", id)
		g.Pending = append(g.Pending, rdb.Pending{ID: id, Consumer: consumer, DeliveredAt: p.date(d.DeliveredAt), Deliveries: d.Deliveries})
	}
	return g
}

func (p *parser) id(text string) rdb.ID {
	first, second, _ := strings.Cut(text, "-")
	millis, err := strconv.ParseUint(first, 10, 64)
	sequence, secondErr := strconv.ParseUint(second, 10, 64)
	p.require(err == nil && secondErr == nil, "want an ID such as 1700000000000-0, not %.40q", text)
	return rdb.ID{Millis: millis, Sequence: sequence}
}
