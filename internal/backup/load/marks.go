package load

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/data/rdb"
)

// A key's mark is its Digest, or while it is half written its PartialMark.

// PartialMark is a hash of what a key holds, which each piece adds to.
func PartialMark(e *rdb.Entry) uint64 { return new(partSum).begin(e) }

// A partSum adds up the hashes of a key's members, entries, groups, consumers and deliveries.
type partSum struct{ sum, elements uint64 }

func (p *partSum) begin(e *rdb.Entry) uint64 {
	*p = partSum{sum: hashOf(e.Type, e.ExpiresAt)}
	if e.Type == rdb.Stream {
		return p.add(streamCommands(e.Key, e.Stream)...)
	}
	return p.add(addMembers(e, e.Members))
}

func (p *partSum) add(commands ...Command) uint64 {
	for _, c := range commands {
		switch words := c[2:]; c[0] {
		case "RPUSH", "SADD":
			for _, word := range words {
				if p.sum += hashOf(p.elements, word); c[0] == "RPUSH" {
					p.elements++
				}
			}
		case "HSET", "ZADD":
			for pair := range slices.Chunk(words, 2) {
				if score, _ := pair[0].(string); score == "-0" {
					pair = Command{"0", pair[1]}
				}
				p.sum += hashOf(pair...)
			}
		case "XADD":
			if hashOf(words[1:]...) != placeholder {
				p.sum += hashOf(words...)
			}
		case "XGROUP", "XCLAIM":
			p.sum += hashOf(c...)
		}
	}
	return p.sum
}

// placeholder is the hash of the fields of an entry that streamCommands adds only to delete it again.
var placeholder = hashOf([]byte{}, []byte{})

func hashOf(words ...any) (hash uint64) {
	for _, word := range words {
		text, ok := word.([]byte)
		if !ok {
			text = fmt.Append(nil, word)
		}
		var d xxhash.Digest
		d.ResetWithSeed(hash)
		_, _ = d.Write(text) // which cannot fail
		hash = d.Sum64()
	}
	return hash
}
