package command

import (
	"encoding/binary"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/base/partition"
)

// The stored layout, within a slot:
//
//	Records   hash, key                  record
//	History   hash, key                  record, if it has seldom changed: see staysHistory
//	Members   id, 'b', hash(name)        a bucket of a hash, set or sorted set
//	Members   id, 'c', generation, hash(name)    the same, after many have been deleted: see generations.go
//	Members   id, 'p', number            a tree page of a list, sorted set or stream, or a string's chunk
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
	hashBytes = 4
	// groupMask is the part of a key's hash that is its partition's.
	groupMask      = 0xffff_0000
	idBytes        = 8
	bucketTag      = 'b'
	laterBucketTag = 'c'
	pageTag        = 'p'
	// deadlineBytes is the length of an index entry's key before the user's key.
	deadlineBytes = idBytes + 8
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

func groupOf(name []byte) uint32 { return uint32(partition.Hash(name)) & groupMask }

func appendID(b []byte, id uint64) []byte { return binary.BigEndian.AppendUint64(b, id) }

func appendDeadlineKey(b []byte, deadline int64, key []byte) []byte {
	return append(binary.BigEndian.AppendUint64(appendID(b, 0), uint64(deadline)), key...)
}

// kind is the type of a key's value. The numbers are stored.
type kind uint8

const (
	noKind kind = iota
	stringKind
	hashKind
	setKind
	listKind
	zsetKind
	streamKind // since format 6
	// timedHashTag is stored in place of hashKind if the record has a summary, since format 8.
	timedHashTag
)

var kindNames = [...]string{"none", "string", "hash", "set", "list", "zset", "stream"}

// ordered reports whether the kind's members have ranks.
func (k kind) ordered() bool { return k == listKind || k == zsetKind || k == streamKind }

// hasEnds reports whether a spread value of the kind has a head and a tail, and no buckets.
func (k kind) hasEnds() bool { return k == listKind || k == streamKind }

// mayBeEmpty reports whether a key of the kind outlives its last member.
func (k kind) mayBeEmpty() bool { return k == stringKind || k == streamKind }

// A record's first byte is its kind and these flags.
const (
	kindMask    = 0x07
	expiresFlag = 0x08
	spreadFlag  = 0x10
	endsFlag    = 0x20
	changesFlag = 0x40
	saltFlag    = 0x80 // since format 5
)

// generationsFlag is added to the height, as the first byte has no room.
const generationsFlag = 0x40

// A record is the stored value of a key.
type record struct {
	kind kind
	// version changes with every write of the key.
	version uint64
	// changes counts those that a record has had within History.
	changes uint8
	// deadline is the Unix millisecond after which the key is overdue, or zero.
	deadline int64
	// count is the number of a collection's members, or of a spread string's bytes.
	count int
	// id names a spread value in the Members space. It is zero while the value is
	// packed into payload.
	id uint64
	// salt, unless zero, takes the id's place in the hashes of its members.
	salt uint64
	// height counts a tree's levels below its root, and lastPage the page numbers
	// that it has used.
	height   int
	lastPage uint64
	// generations is zero unless buckets have been deleted, since format 8.
	generations generations
	// head and tail are the ends of a spread list or stream, which are not in its tree.
	head, tail page
	// summary is a stream's streamSummary, or has the deadlines of a hash's fields: see deadlines.go.
	summary []byte
	// payload is a string, a packed collection's page, or a tree's root.
	payload []byte
}

func (c *record) spread() bool { return c.id != 0 }

// historyBytes is the size from which a pointer to a record is much smaller than it is.
const historyBytes = 256

// historic reports whether a record that creates its key goes in store.History, which is
// cheap to write, expensive to change, and seldom in memory.
func (c *record) historic() bool {
	return len(c.payload) >= historyBytes && c.deadline == 0 && !c.spread() && c.kind != streamKind && !c.hasDeadlines()
}

// staysHistory reports whether a change leaves a record there, given its earlier changes and size.
//
// An order's status changes a few times, and leaves it much as it was. What changes more, or more often,
// is in use, and moves out for good. A collection is given fewer, as a change to it would otherwise log
// only that. So a key's tier follows from how it is used, and is the same in every replica.
func (c *record) staysHistory(changes uint8, payloadBytes int) bool {
	most := uint8(3)
	if c.kind == stringKind {
		most = 7
	}
	return c.historic() && changes < most && max(len(c.payload)-payloadBytes, payloadBytes-len(c.payload)) <= payloadBytes/4
}

func (c *record) overdue(nowMillis int64) bool { return c.deadline != 0 && c.deadline < nowMillis }

func (c *record) append(b []byte) []byte { return append(c.appendHead(b), c.payload...) }

// appendHead appends all but the payload.
func (c *record) appendHead(b []byte) []byte {
	tag, timed := byte(c.kind), c.hasDeadlines()
	if timed {
		tag = byte(timedHashTag)
	}
	if c.deadline != 0 {
		tag |= expiresFlag
	}
	if c.spread() {
		tag |= spreadFlag
	}
	if len(c.head)+len(c.tail) > 0 {
		tag |= endsFlag
	}
	if c.changes != 0 {
		tag |= changesFlag
	}
	if c.salt != 0 {
		tag |= saltFlag
	}
	b = binary.LittleEndian.AppendUint64(append(b, tag), c.version)
	if c.changes != 0 {
		b = binary.AppendUvarint(b, uint64(c.changes))
	}
	if c.deadline != 0 {
		b = binary.AppendUvarint(b, uint64(c.deadline))
	}
	if c.kind != stringKind || c.spread() {
		b = binary.AppendUvarint(b, uint64(c.count))
	}
	if c.spread() {
		b = binary.AppendUvarint(b, c.id)
		if c.generations == (generations{}) {
			b = binary.AppendUvarint(b, uint64(c.height))
		} else {
			b = c.generations.append(binary.AppendUvarint(b, uint64(c.height)|generationsFlag))
		}
		b = binary.AppendUvarint(b, c.lastPage)
	}
	if c.salt != 0 {
		b = binary.AppendUvarint(b, c.salt)
	}
	if tag&endsFlag != 0 {
		b = appendField(appendField(b, c.head), c.tail)
	}
	if c.kind == streamKind || timed {
		b = appendField(b, c.summary)
	}
	return b
}

// parse fills a zero record from b, which the payload then aliases.
func (c *record) parse(b []byte) bool {
	const maxHeight = 16
	if len(b) < 9 || b[0]&(saltFlag|spreadFlag) == saltFlag {
		return false
	}
	tag := b[0]
	c.kind, c.version, b = kind(tag&kindMask), binary.LittleEndian.Uint64(b[1:]), b[9:]
	var changes, deadline, count, height uint64
	if tag&changesFlag != 0 {
		changes, b = cutUvarint(b)
	}
	if tag&expiresFlag != 0 {
		deadline, b = cutUvarint(b)
	}
	if c.kind != stringKind || tag&spreadFlag != 0 {
		count, b = cutUvarint(b)
	}
	if tag&spreadFlag != 0 {
		c.id, b = cutUvarint(b)
		if height, b = cutUvarint(b); height&generationsFlag != 0 {
			height, b = height&^generationsFlag, c.generations.cut(b)
		}
		c.lastPage, b = cutUvarint(b)
	}
	if tag&saltFlag != 0 {
		c.salt, b = cutUvarint(b)
	}
	if tag&endsFlag != 0 {
		c.head, b = cutField(b)
		c.tail, b = cutField(b)
	}
	if c.kind >= streamKind {
		if c.summary, b = cutField(b); c.kind == timedHashTag && len(c.summary) > soonestBytes {
			c.kind = hashKind
		}
	}
	c.changes, c.deadline, c.count, c.height, c.payload = uint8(changes), int64(deadline), int(count), int(height), b
	if c.kind == stringKind {
		return b != nil && count <= MaxValueBytes
	}
	return b != nil && c.kind > stringKind && c.kind <= streamKind && count <= math.MaxInt64/4 && height <= maxHeight
}

// parseHead is parse for the first byte of a historic record, which gives just its kind.
func (c *record) parseHead(b []byte) bool {
	if len(b) > 0 {
		c.kind = kind(b[0] &^ changesFlag)
	}
	return c.kind >= stringKind && c.kind <= zsetKind
}
