// Package rdb reads and writes values as Valkey and Redis serialize them: in the payloads of DUMP and
// RESTORE, and in RDB files.
//
// It reads every encoding of strings, lists, sets, sorted sets, hashes and streams from Redis 2.6 on,
// and trusts no length in its input. It writes only the plainest encodings, which all of those read.
package rdb

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
)

// A Type is that of a value.
type Type uint8

// The types that Homestead has.
const (
	String Type = iota + 1
	List
	Set
	SortedSet
	Hash
	Stream
)

// String returns the type's name, as TYPE gives it.
func (t Type) String() string {
	return [...]string{"none", "string", "list", "set", "zset", "hash", "stream"}[t]
}

// A Value is what a key holds.
type Value struct {
	Type Type
	// Text is that of a string.
	Text []byte
	// Members are those of a list, in its order, or of a set, sorted set or hash, in any.
	Members []Member
	Stream  *StreamValue
}

// A Member is a list's element, a set's member, a hash's field with its Value, or a sorted set's member with its Score.
type Member struct {
	Name, Value []byte
	Score       float64
	// ExpiresAt is in Unix milliseconds, or zero unless it is a field that expires.
	ExpiresAt int64
}

// FieldsExpire reports whether any does.
func (v *Value) FieldsExpire() bool {
	return v.Type == Hash && slices.ContainsFunc(v.Members, func(m Member) bool { return m.ExpiresAt != 0 })
}

// Outliving returns the value without the fields that expire at some date or before. It may be Empty.
func (v *Value) Outliving(date int64) Value {
	left := *v
	if v.FieldsExpire() {
		left.Members = slices.DeleteFunc(slices.Clone(v.Members), func(m Member) bool { return m.ExpiresAt != 0 && m.ExpiresAt <= date })
	}
	return left
}

// An Entry is a key with its value.
type Entry struct {
	Key []byte
	// ExpiresAt is in Unix milliseconds, or zero for a key that does not expire.
	ExpiresAt int64
	Value
}

// Equal reports whether two values are the same to a client.
func (v *Value) Equal(other *Value) bool {
	switch {
	case v.Type != other.Type || !bytes.Equal(v.Text, other.Text) || len(v.Members) != len(other.Members):
		return false
	case v.Type == Stream:
		return v.Stream.equal(other.Stream)
	case slices.EqualFunc(v.Members, other.Members, Member.equal):
		return true
	}
	return v.Type != List && slices.EqualFunc(byName(v.Members), byName(other.Members), Member.equal)
}

func (m Member) equal(other Member) bool {
	return bytes.Equal(m.Name, other.Name) && bytes.Equal(m.Value, other.Value) && m.Score == other.Score && m.ExpiresAt == other.ExpiresAt
}

func byName(members []Member) []Member {
	sorted := slices.Clone(members)
	slices.SortFunc(sorted, func(a, b Member) int { return bytes.Compare(a.Name, b.Name) })
	return sorted
}

// repeats reports whether two members have one name.
func repeats(members []Member) bool {
	const few = 16
	if len(members) <= few {
		for i, m := range members {
			if slices.ContainsFunc(members[:i], func(earlier Member) bool { return bytes.Equal(earlier.Name, m.Name) }) {
				return true
			}
		}
		return false
	}
	distinct := slices.CompactFunc(byName(members), func(a, b Member) bool { return bytes.Equal(a.Name, b.Name) })
	return len(distinct) < len(members)
}

// An ID is that of a stream's entry.
type ID struct{ Millis, Sequence uint64 }

// Compare orders ids.
func (id ID) Compare(other ID) int {
	return cmp.Or(cmp.Compare(id.Millis, other.Millis), cmp.Compare(id.Sequence, other.Sequence))
}

// Next returns the least id that is greater.
func (id ID) Next() ID {
	if id.Sequence++; id.Sequence == 0 {
		id.Millis++
	}
	return id
}

func (id ID) String() string { return fmt.Sprintf("%d-%d", id.Millis, id.Sequence) }

// A StreamValue is a stream, with its consumer groups.
type StreamValue struct {
	Entries              []StreamEntry
	LastID, MaxDeletedID ID
	EntriesAdded         uint64
	Groups               []Group // by name
}

// A StreamEntry has its fields and their values in turn.
type StreamEntry struct {
	ID     ID
	Fields [][]byte
}

// A Group is a consumer group.
type Group struct {
	Name   []byte
	LastID ID
	// EntriesRead is -1 if it is not known.
	EntriesRead int64
	Consumers   []Consumer // by name
	Pending     []Pending  // by id
}

// A Consumer has two times in Unix milliseconds. ActiveAt is -1 if it has never read.
type Consumer struct {
	Name             []byte
	SeenAt, ActiveAt int64
}

// A Pending is an entry that was delivered, and has not been acknowledged.
type Pending struct {
	ID ID
	// Consumer is an index into the group's.
	Consumer    int
	DeliveredAt int64
	Deliveries  uint64
}

// equal leaves out when consumers were last seen, which a mere read changes.
func (s *StreamValue) equal(other *StreamValue) bool {
	sameEntry := func(a, b StreamEntry) bool { return a.ID == b.ID && slices.EqualFunc(a.Fields, b.Fields, bytes.Equal) }
	sameGroup := func(a, b Group) bool {
		return bytes.Equal(a.Name, b.Name) && a.LastID == b.LastID && a.EntriesRead == b.EntriesRead && slices.Equal(a.Pending, b.Pending) &&
			slices.EqualFunc(a.Consumers, b.Consumers, func(a, b Consumer) bool { return bytes.Equal(a.Name, b.Name) })
	}
	return s.LastID == other.LastID && s.MaxDeletedID == other.MaxDeletedID && s.EntriesAdded == other.EntriesAdded &&
		slices.EqualFunc(s.Entries, other.Entries, sameEntry) && slices.EqualFunc(s.Groups, other.Groups, sameGroup)
}
