package command

import (
	"encoding/binary"
	"slices"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A deleted bucket costs a scan as much as a live one, until the store has compacted it away. So a collection that has
// had many more deleted than it has left moves the rest to a new range of keys, its next generation, which no scan of
// the old one has to follow. The writes that delete do that, a range of hashes at a time. See
// journal/decisions/shrunken-collections.md.
const (
	// generationsSince is the format that has them.
	generationsSince wire.Version = 8

	// A move begins once deadPerMember buckets have been deleted for each member, and minDead more. It ends by twice that.
	deadPerMember = 8
	minDead       = 4096
	// One write passes over minDead of them at least, and maxDead at most, and moves up to so many.
	maxDead         = 400_000
	maxMovedBuckets = 20_000
	maxMovedBytes   = 2 << 20
)

// generations says where a spread collection's buckets are.
type generations struct {
	current uint32
	// moved is the hash below which they are in the next.
	moved uint32
	// dead counts those that have been deleted since the current one was complete.
	dead uint64
}

func (g *generations) append(b []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(b, uint64(g.current)), uint64(g.moved)), g.dead)
}

func (g *generations) cut(b []byte) []byte {
	current, b := cutUvarint(b)
	moved, b := cutUvarint(b)
	g.current, g.moved = uint32(current), uint32(moved)
	g.dead, b = cutUvarint(b)
	return b
}

// at returns the generation of a hash, and where that one's hashes end.
func (g *generations) at(hash uint32) (generation uint32, end uint64) {
	if hash < g.moved {
		return g.current + 1, uint64(g.moved)
	}
	return g.current, hashesEnd
}

// appendBucketKey takes any hash up to hashesEnd, which gives the end of a generation's keys.
func (o *object) appendBucketKey(b []byte, generation uint32, hash uint64) []byte {
	if b = appendID(b, o.id); generation == 0 {
		return binary.BigEndian.AppendUint32(append(b, bucketTag+byte(hash/hashesEnd)), uint32(hash))
	}
	return binary.BigEndian.AppendUint64(append(b, laterBucketTag), uint64(generation)*hashesEnd+hash)
}

// nextMove returns the hash up to which buckets should now be moved, or zero.
func (o *object) nextMove() uint64 {
	g := &o.generations
	excess := g.dead - min(g.dead, deadPerMember*uint64(o.count)+minDead)
	if excess == 0 {
		return 0
	}
	perDead := max(hashesEnd/g.dead, 1)
	if end := 2 * excess * perDead; end >= hashesEnd || end >= uint64(g.moved)+minDead*perDead {
		return min(end, uint64(g.moved)+maxDead*perDead, hashesEnd)
	}
	return 0
}

// noteDeletedBucket has the program end with a move, if one is due.
func (o *object) noteDeletedBucket() {
	if r := o.r; r.env.Format >= generationsSince {
		if o.generations.dead++; r.shrunken == nil && r.env.Full == "" && o.nextMove() != 0 {
			r.shrunken = slices.Clone(o.key)
		}
	}
}

// moveBuckets follows a program that has succeeded. It uses only the room that that has left, and changes nothing that shows.
func (r *Runner) moveBuckets() {
	if r.env.Brevity.bounds() {
		r.exceed(errTooManySteps)
		return
	}
	defer r.abandonObjects()
	defer func(steps, writes int) { r.stepsLeft, r.writes = steps, writes }(r.stepsLeft, r.writes)
	const ownBytes = 2 << 20 // for the record, and for what ONCE stores beside the reply in two protocols
	buckets, room := min(maxMovedBuckets, (maxWrites-r.writes-1)/2), r.writeLimit-r.tx.WrittenBytes()-2*len(r.out[r.outStart:])-ownBytes
	if r.stepsLeft = MaxReadSteps; buckets <= 0 || room <= 0 {
		return
	}
	o := r.open(r.shrunken)
	g, end := &o.generations, o.nextMove()
	if end == 0 {
		return
	}
	const keysBytes = 64 // of a bucket's two writes
	var hashes []uint32
	var pages []page
	bytes := 0
	o.bucketsBetween(g.moved, end, func(hash uint32, bucket page) bool {
		if len(pages) == buckets || bytes >= maxMovedBytes || bytes+len(bucket)+keysBytes > room {
			end = uint64(hash)
			return false
		}
		hashes, pages, bytes = append(hashes, hash), append(pages, bucket), bytes+len(bucket)+keysBytes
		return true
	})
	for i, hash := range hashes {
		r.delete(store.Members, o.bucketKey(hash))
		r.put(store.Members, o.appendBucketKey(r.key[:0], g.current+1, uint64(hash)), pages[i])
	}
	if g.moved = uint32(end); end == hashesEnd {
		*g = generations{current: g.current + 1}
	}
	r.value = o.append(r.value[:0])
	r.put(o.space, o.storeKey, r.value)
}
