// Package layout says how keys, their values and a partition's own records are stored. It has no transaction, so
// whatever reads a store, a log or a backup can use it.
package layout

import (
	"encoding/binary"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/base/partition"
)

// The summary of a hash whose fields have deadlines begins with the soonest, in SoonestBytes. GroupedFlag is added to that if they are in pages.
const (
	SoonestBytes = 8
	GroupedFlag  = 1 << 63
)

// HasDeadlines reports whether it is a hash with fields that expire.
func (c *Record) HasDeadlines() bool { return len(c.Summary) > 0 && c.Kind == HashKind }

// NextDeadline returns that of the key or of a field, whichever comes first, or zero.
func (c *Record) NextDeadline() int64 {
	if !c.HasDeadlines() {
		return c.Deadline
	} else if soonest := int64(binary.BigEndian.Uint64(c.Summary) &^ GroupedFlag); c.Deadline == 0 || soonest < c.Deadline {
		return soonest
	}
	return c.Deadline
}

// Due reports whether the key or any field is overdue.
func (c *Record) Due(nowMillis int64) bool {
	next := c.NextDeadline()
	return next != 0 && next < nowMillis
}

// Generations says where a spread collection's buckets are.
type Generations struct {
	Current uint32
	// Moved is the hash below which they are in the next.
	Moved uint32
	// Dead counts those that have been deleted since the current one was complete.
	Dead uint64
}

func (g *Generations) append(b []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(b, uint64(g.Current)), uint64(g.Moved)), g.Dead)
}

func (g *Generations) cut(b []byte) []byte {
	current, b := cutUvarint(b)
	moved, b := cutUvarint(b)
	g.Current, g.Moved = uint32(current), uint32(moved)
	g.Dead, b = cutUvarint(b)
	return b
}

// At returns the generation of a hash, and where that one's hashes end.
func (g *Generations) At(hash uint32) (generation uint32, end uint64) {
	if hash < g.Moved {
		return g.Current + 1, uint64(g.Moved)
	}
	return g.Current, HashesEnd
}

// MaxValueBytes bounds a string, an element, a field and a field's value.
const MaxValueBytes = 8 << 20

// The stored layout, within a slot:
//
//	Records   hash, key                  record
//	History   hash, key                  record, if it has seldom changed: see staysHistory
//	Members   id, 'b', hash(name)        a bucket of a hash, set or sorted set
//	Members   id, 'c', generation, hash(name)    the same, after many have been deleted: see engine/generations.go
//	Members   id, 'p', number            a tree page of a list, sorted set or stream, a string's chunk, or a group of a hash's deadlines
//	Members   id 0, deadline, key        nothing: the index of expiring keys, each by its nextDeadline
//	Members   id 0, 2^63, partition      the time of its last erasure
//	Members   id 0, 2^63+1, partition    the ids of its collections that a restore is loading
//	Members   id 0, 2^63+2, partition    the number of its last send
//	Members   id 0, 2^63+3, digest of a sender, partition    the number of the last send that it has had from that
//	Members   id 0, 2^63+4, partition    a catalog of feeds
//	Members   id 0, 2^63+5, partition    a shard's progress with those
//	Members   id 0, 0x81 and seven bytes of its number, partition    a send that is yet to be settled
//	Outcomes  partition, ONCE id         outcome
//
// Ordering by hash is what lets a number be a SCAN cursor. A key's hash begins with half of
// its partition's, so a partition's keys are together, with seldom any other's among them.
const (
	HashBytes = 4
	// groupMask is the part of a key's hash that is its partition's.
	groupMask      = 0xffff_0000
	IDBytes        = 8
	BucketTag      = 'b'
	LaterBucketTag = 'c'
	PageTag        = 'p'
	// DeadlineBytes is the length of an index entry's key before the user's key.
	DeadlineBytes = IDBytes + 8
)

// AppendRecordKey appends the key in store.Records or store.History of a user's key.
func AppendRecordKey(b, key []byte) []byte {
	name := partition.Of(key)
	return AppendRecordKeyIn(b, key, name, partition.Hash(name))
}

// AppendRecordKeyIn is AppendRecordKey for a caller that has the key's partition, and the hash of that.
func AppendRecordKeyIn(b, key, name []byte, nameHash uint64) []byte {
	hash := uint32(nameHash) // which is also that of a key without a tag
	if len(name) < len(key) {
		hash = uint32(xxhash.Sum64(key))&^groupMask | hash&groupMask
	}
	return append(binary.BigEndian.AppendUint32(b, hash), key...)
}

// GroupOf returns the first hash that a partition's keys may have.
func GroupOf(name []byte) uint32 { return uint32(partition.Hash(name)) & groupMask }

// AppendID appends that of a spread value, which begins the keys of its members.
func AppendID(b []byte, id uint64) []byte { return binary.BigEndian.AppendUint64(b, id) }

// AppendDeadlineKey appends a key in the index of expiring keys.
func AppendDeadlineKey(b []byte, deadline int64, key []byte) []byte {
	return append(binary.BigEndian.AppendUint64(AppendID(b, 0), uint64(deadline)), key...)
}

// Kind is the type of a key's value. The numbers are stored.
type Kind uint8

// The kinds.
const (
	NoKind Kind = iota
	StringKind
	HashKind
	SetKind
	ListKind
	ZsetKind
	StreamKind // since format 6
	// timedHashTag is stored in place of HashKind if the record has a summary, since format 8.
	timedHashTag
)

// KindNames are as TYPE gives them.
var KindNames = [...]string{"none", "string", "hash", "set", "list", "zset", "stream"}

// Ordered reports whether the kind's members have ranks.
func (k Kind) Ordered() bool { return k == ListKind || k == ZsetKind || k == StreamKind }

// HasEnds reports whether a spread value of the kind has a head and a tail, and no buckets.
func (k Kind) HasEnds() bool { return k == ListKind || k == StreamKind }

// MayBeEmpty reports whether a key of the kind outlives its last member.
func (k Kind) MayBeEmpty() bool { return k == StringKind || k == StreamKind }

// A record's first byte is its kind and these flags.
const (
	kindMask    = 0x07
	expiresFlag = 0x08
	SpreadFlag  = 0x10
	endsFlag    = 0x20
	changesFlag = 0x40
	saltFlag    = 0x80 // since format 5
)

// generationsFlag is added to the height, as the first byte has no room.
const generationsFlag = 0x40

// A Record is the stored value of a key.
type Record struct {
	Kind Kind
	// Version changes with every write of the key.
	Version uint64
	// Changes counts those that a record has had within History.
	Changes uint8
	// Deadline is the Unix millisecond after which the key is overdue, or zero.
	Deadline int64
	// Count is the number of a collection's members, or of a spread string's bytes.
	Count int
	// ID names a spread value in the Members space. It is zero while the value is
	// packed into payload.
	ID uint64
	// Salt, unless zero, takes the id's place in the hashes of its members.
	Salt uint64
	// Height counts a tree's levels below its root, and LastPage the page numbers
	// that it has used.
	Height   int
	LastPage uint64
	// Generations is zero unless buckets have been deleted, since format 8.
	Generations Generations
	// Head and Tail are the ends of a spread list or stream, which are not in its tree.
	Head, Tail Page
	// Summary is a stream's StreamSummary, or has the deadlines of a hash's fields: see engine/deadlines.go.
	Summary []byte
	// Payload is a string, a packed collection's page, or a tree's root.
	Payload []byte
}

// Spread reports whether the value has parts in store.Members.
func (c *Record) Spread() bool { return c.ID != 0 }

// HistoryBytes is the size from which a pointer to a record is much smaller than it is.
const HistoryBytes = 256

// Historic reports whether a record that creates its key goes in store.History, which is
// cheap to write, expensive to change, and seldom in memory.
func (c *Record) Historic() bool {
	return len(c.Payload) >= HistoryBytes && c.Deadline == 0 && !c.Spread() && c.Kind != StreamKind && !c.HasDeadlines()
}

// StaysHistory reports whether a change leaves a record there, given its earlier changes and size.
//
// An order's status changes a few times, and leaves it much as it was. What changes more, or more often,
// is in use, and moves out for good. A collection is given fewer, as a change to it would otherwise log
// only that. So a key's tier follows from how it is used, and is the same in every replica.
func (c *Record) StaysHistory(changes uint8, payloadBytes int) bool {
	most := uint8(3)
	if c.Kind == StringKind {
		most = 7
	}
	return c.Historic() && changes < most && max(len(c.Payload)-payloadBytes, payloadBytes-len(c.Payload)) <= payloadBytes/4
}

// Overdue reports whether the key's own deadline has passed.
func (c *Record) Overdue(nowMillis int64) bool { return c.Deadline != 0 && c.Deadline < nowMillis }

// Append appends the record as it is stored.
func (c *Record) Append(b []byte) []byte { return append(c.AppendHead(b), c.Payload...) }

// AppendHead appends all but the payload.
func (c *Record) AppendHead(b []byte) []byte {
	tag, timed := byte(c.Kind), c.HasDeadlines()
	if timed {
		tag = byte(timedHashTag)
	}
	if c.Deadline != 0 {
		tag |= expiresFlag
	}
	if c.Spread() {
		tag |= SpreadFlag
	}
	if len(c.Head)+len(c.Tail) > 0 {
		tag |= endsFlag
	}
	if c.Changes != 0 {
		tag |= changesFlag
	}
	if c.Salt != 0 {
		tag |= saltFlag
	}
	b = binary.LittleEndian.AppendUint64(append(b, tag), c.Version)
	if c.Changes != 0 {
		b = binary.AppendUvarint(b, uint64(c.Changes))
	}
	if c.Deadline != 0 {
		b = binary.AppendUvarint(b, uint64(c.Deadline))
	}
	if c.Kind != StringKind || c.Spread() {
		b = binary.AppendUvarint(b, uint64(c.Count))
	}
	if c.Spread() {
		b = binary.AppendUvarint(b, c.ID)
		if c.Generations == (Generations{}) {
			b = binary.AppendUvarint(b, uint64(c.Height))
		} else {
			b = c.Generations.append(binary.AppendUvarint(b, uint64(c.Height)|generationsFlag))
		}
		b = binary.AppendUvarint(b, c.LastPage)
	}
	if c.Salt != 0 {
		b = binary.AppendUvarint(b, c.Salt)
	}
	if tag&endsFlag != 0 {
		b = AppendField(AppendField(b, c.Head), c.Tail)
	}
	if c.Kind == StreamKind || timed {
		b = AppendField(b, c.Summary)
	}
	return b
}

// Parse fills a zero record from b, which the payload then aliases.
func (c *Record) Parse(b []byte) bool {
	const maxHeight = 16
	if len(b) < 9 || b[0]&(saltFlag|SpreadFlag) == saltFlag {
		return false
	}
	tag := b[0]
	c.Kind, c.Version, b = Kind(tag&kindMask), binary.LittleEndian.Uint64(b[1:]), b[9:]
	var changes, deadline, count, height uint64
	if tag&changesFlag != 0 {
		changes, b = cutUvarint(b)
	}
	if tag&expiresFlag != 0 {
		deadline, b = cutUvarint(b)
	}
	if c.Kind != StringKind || tag&SpreadFlag != 0 {
		count, b = cutUvarint(b)
	}
	if tag&SpreadFlag != 0 {
		c.ID, b = cutUvarint(b)
		if height, b = cutUvarint(b); height&generationsFlag != 0 {
			height, b = height&^generationsFlag, c.Generations.cut(b)
		}
		c.LastPage, b = cutUvarint(b)
	}
	if tag&saltFlag != 0 {
		c.Salt, b = cutUvarint(b)
	}
	if tag&endsFlag != 0 {
		c.Head, b = CutField(b)
		c.Tail, b = CutField(b)
	}
	if c.Kind >= StreamKind {
		if c.Summary, b = CutField(b); c.Kind == timedHashTag && len(c.Summary) > SoonestBytes {
			c.Kind = HashKind
		}
	}
	c.Changes, c.Deadline, c.Count, c.Height, c.Payload = uint8(changes), int64(deadline), int(count), int(height), b
	if c.Kind == StringKind {
		return b != nil && count <= MaxValueBytes
	}
	return b != nil && c.Kind > StringKind && c.Kind <= StreamKind && count <= math.MaxInt64/4 && height <= maxHeight
}

// ParseHead is Parse for the first byte of a historic record, which gives just its kind.
func (c *Record) ParseHead(b []byte) bool {
	if len(b) > 0 {
		c.Kind = Kind(b[0] &^ changesFlag)
	}
	return c.Kind >= StringKind && c.Kind <= ZsetKind
}
