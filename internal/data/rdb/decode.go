package rdb

import (
	"fmt"
	"math"
	"slices"
	"strconv"
)

// An encoding is the byte that a value begins with.
type encoding = byte

// The encodings that Valkey and Redis share.
const (
	plainString    encoding = 0
	plainList      encoding = 1
	plainSet       encoding = 2
	textScores     encoding = 3
	plainHash      encoding = 4
	binaryScores   encoding = 5
	moduleValue    encoding = 7
	hashZipmap     encoding = 9
	listZiplist    encoding = 10
	setIntset      encoding = 11
	scoresZiplist  encoding = 12
	hashZiplist    encoding = 13
	listZiplists   encoding = 14
	stream1        encoding = 15
	hashListpack   encoding = 16
	scoresListpack encoding = 17
	listListpacks  encoding = 18
	stream2        encoding = 19
	setListpack    encoding = 20
	stream3        encoding = 21
)

// From here on each has its own. These three are of hashes whose fields can expire.
const (
	valkeyExpiringHash    encoding = 22
	redisExpiringHash     encoding = 24
	redisExpiringListpack encoding = 25
	redisStream4          encoding = 26
	redisStream5          encoding = 27
	redisArray            encoding = 28
	// Redis 8 can keep the names of a hash's fields apart from their values.
	redisTemplateListpack encoding = 29
	redisTemplateArray    encoding = 31
)

// Valkey's versions begin at 80, and leave those below to Redis.
const firstValkeyVersion, lastVersion = 80, 99

// A decoder reads the values of one version.
type decoder struct {
	input
	version int
	// lacks is set by a value that has been read to its end, and cannot be used.
	lacks UnsupportedError
}

func (d *decoder) value(how encoding) (v Value) {
	if how > stream3 && (how == valkeyExpiringHash) != (d.version >= firstValkeyVersion) {
		d.unknown(how)
		return v
	}
	switch how {
	case plainString:
		return Value{Type: String, Text: d.text()}
	case plainList, listZiplist, listZiplists, listListpacks:
		return Value{Type: List, Members: named(d.list(how))}
	case plainSet, setIntset, setListpack:
		v = Value{Type: Set, Members: named(d.strings(how, 1))}
	case plainHash, hashZipmap, hashZiplist, hashListpack:
		v = Value{Type: Hash, Members: d.paired(d.strings(how, 2))}
	case valkeyExpiringHash, redisExpiringHash, redisExpiringListpack:
		v = Value{Type: Hash, Members: d.expiringFields(how)}
	case redisTemplateListpack, redisTemplateArray:
		v = Value{Type: Hash, Members: d.templatedFields(how)}
	case textScores, binaryScores, scoresZiplist, scoresListpack:
		v = Value{Type: SortedSet, Members: d.scored(how)}
	case stream1, stream2, stream3, redisStream4, redisStream5:
		return Value{Type: Stream, Stream: d.stream(how)}
	case redisArray:
		d.lacks = "a value of Redis's array type"
		d.skipArray()
	case moduleValue:
		d.lacks = UnsupportedError("a value of the module type " + moduleName(d.length()))
		d.skipModuleData()
	default:
		d.unknown(how)
	}
	d.require(d.err != nil || !repeats(v.Members))
	return v
}

func (d *decoder) unknown(how encoding) {
	d.fail(UnsupportedError(fmt.Sprintf("a value of type %d in RDB version %d", how, d.version)))
}

// strings reads a run of them, which if it is not packed is counted in groups.
func (d *decoder) strings(how encoding, group int) (all [][]byte) {
	switch how {
	case hashZipmap:
		return d.nested().zipmap()
	case setIntset:
		return d.nested().intset()
	case listZiplist, scoresZiplist, hashZiplist:
		return d.nested().ziplist()
	case hashListpack, scoresListpack, setListpack:
		return d.nested().listpack()
	}
	for range d.each {
		for range group {
			all = append(all, d.text())
			d.spend(itemBytes)
		}
	}
	return all
}

func (d *decoder) list(how encoding) (all [][]byte) {
	const plainNode, packedNode = 1, 2
	if how != listZiplists && how != listListpacks {
		return d.strings(how, 1)
	}
	for range d.each {
		if how == listZiplists {
			all = append(all, d.nested().ziplist()...)
		} else if node := d.length(); node == plainNode {
			all = append(all, d.text())
			d.spend(itemBytes)
		} else {
			d.require(node == packedNode)
			all = append(all, d.nested().listpack()...)
		}
	}
	return all
}

func named(names [][]byte) []Member {
	members := make([]Member, len(names))
	for i, name := range names {
		members[i].Name = name
	}
	return members
}

func (d *decoder) paired(words [][]byte) []Member {
	d.require(len(words)%2 == 0)
	members := make([]Member, len(words)/2)
	for i := range members {
		members[i].Name, members[i].Value = words[2*i], words[2*i+1]
	}
	return members
}

func (d *decoder) scored(how encoding) (members []Member) {
	if how == scoresZiplist || how == scoresListpack {
		members = d.paired(d.strings(how, 2))
		for i := range members {
			members[i].Score, members[i].Value = d.parseScore(members[i].Value), nil
		}
		return members
	}
	for range d.each {
		members = append(members, Member{Name: d.text(), Score: d.score(how)})
		d.spend(itemBytes)
	}
	return members
}

func (d *decoder) score(how encoding) float64 {
	const infinite, negativeInfinite = 254, 255
	if how == binaryScores {
		score := math.Float64frombits(d.littleEndian(8))
		d.require(!math.IsNaN(score))
		return score
	}
	switch size := d.byte(); size {
	case infinite:
		return math.Inf(1)
	case negativeInfinite:
		return math.Inf(-1)
	default:
		return d.parseScore(d.take(uint64(size)))
	}
}

func (d *decoder) parseScore(text []byte) float64 {
	score, err := strconv.ParseFloat(string(text), 64)
	d.require(err == nil && !math.IsNaN(score))
	return score
}

// expiringFields reads a hash that has had fields that expire.
func (d *decoder) expiringFields(how encoding) (members []Member) {
	add := func(name, value []byte, expiresAt int64) {
		members = append(members, Member{Name: name, Value: value, ExpiresAt: expiresAt})
		d.require(expiresAt >= 0)
		d.spend(itemBytes)
	}
	var earliest int64
	if how != valkeyExpiringHash {
		earliest = d.signed(8)
	}
	if how == redisExpiringListpack {
		for field := range slices.Chunk(d.nested().listpack(), 3) {
			if d.require(len(field) == 3); d.err == nil {
				at, err := strconv.ParseInt(string(field[2]), 10, 64)
				d.require(err == nil)
				add(field[0], field[1], at)
			}
		}
		return members
	}
	for range d.each {
		if how == valkeyExpiringHash {
			name, value, at := d.text(), d.text(), d.signed(8)
			add(name, value, max(at, min(at+1, 1))) // where none is -1
		} else if after := int64(d.length()); after == 0 {
			add(d.text(), d.text(), 0)
		} else {
			add(d.text(), d.text(), earliest+after-1)
		}
	}
	return members
}

func (d *decoder) templatedFields(how encoding) (members []Member) {
	if packed := d.length() == 0; packed {
		members = named(d.nested().listpack())
	} else {
		members = named(d.strings(plainSet, 1))
	}
	var values [][]byte // after the template's number
	if how == redisTemplateListpack {
		values = d.nested().listpack()
		d.require(len(values) == 1+len(members))
	}
	for i := 0; i < len(members) && d.err == nil; i++ {
		if how == redisTemplateListpack {
			members[i].Value = values[1+i]
		} else {
			members[i].Value = d.text()
		}
	}
	return members
}

func (d *decoder) skipArray() {
	const text, integer, double, shortText = 0, 1, 2, 3
	elements := d.length()
	if hasCursor := d.length() != 0; hasCursor {
		d.length()
	}
	for ; elements > 0 && d.err == nil; elements-- {
		d.length() // its index
		if kind := d.length(); kind == integer || kind == double {
			d.take(8)
		} else {
			d.require(kind == text || kind == shortText)
			d.text()
		}
	}
}

// moduleName undoes a module type's number, which has nine letters of six bits, and ten bits of version.
func moduleName(id uint64) string {
	const letters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_"
	var name [9]byte
	for i := range name {
		name[i] = letters[id>>(58-6*i)&63]
	}
	return string(name[:])
}

func (d *decoder) skipModuleData() {
	const end, signed, unsigned, float, double, text = 0, 1, 2, 3, 4, 5
	for kind := d.length(); kind != end && d.err == nil; kind = d.length() {
		switch kind {
		case signed, unsigned:
			d.length()
		case float:
			d.take(4)
		case double:
			d.take(8)
		default:
			d.require(kind == text)
			d.text()
		}
	}
}
