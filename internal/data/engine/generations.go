package engine

import (
	"encoding/binary"
	"slices"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A deleted bucket costs a scan as much as a live one, until the store has compacted it away. So a collection that has
// had many more deleted than it has left moves the rest to a new range of keys, its next generation, which no scan of
// the old one has to follow. The writes that delete do that, a range of hashes at a time. See
// journal/decisions/shrunken-collections.md.
const (
	// GenerationsSince is the format that has them.
	GenerationsSince wire.Version = 8

	// A move begins once DeadPerMember buckets have been deleted for each member, and MinDead more. It ends by twice that.
	DeadPerMember = 8
	MinDead       = 4096
	// One write passes over MinDead of them at least, and maxDead at most, and moves up to so many.
	maxDead         = 400_000
	maxMovedBuckets = 20_000
	maxMovedBytes   = 2 << 20
)

// appendBucketKey takes any hash up to HashesEnd, which gives the end of a generation's keys.
func (o *Object) appendBucketKey(b []byte, generation uint32, hash uint64) []byte {
	if b = layout.AppendID(b, o.ID); generation == 0 {
		return binary.BigEndian.AppendUint32(append(b, layout.BucketTag+byte(hash/layout.HashesEnd)), uint32(hash))
	}
	return binary.BigEndian.AppendUint64(append(b, layout.LaterBucketTag), uint64(generation)*layout.HashesEnd+hash)
}

// nextMove returns the hash up to which buckets should now be moved, or zero.
func (o *Object) nextMove() uint64 {
	g := &o.Generations
	excess := g.Dead - min(g.Dead, DeadPerMember*uint64(o.Count)+MinDead)
	if excess == 0 {
		return 0
	}
	perDead := max(layout.HashesEnd/g.Dead, 1)
	if end := 2 * excess * perDead; end >= layout.HashesEnd || end >= uint64(g.Moved)+MinDead*perDead {
		return min(end, uint64(g.Moved)+maxDead*perDead, layout.HashesEnd)
	}
	return 0
}

// noteDeletedBucket has the program end with a move, if one is due.
func (o *Object) noteDeletedBucket() {
	if tx := o.Tx; tx.Env.Format >= GenerationsSince {
		if o.Generations.Dead++; tx.Shrunken == nil && tx.Env.Full == "" && o.nextMove() != 0 {
			tx.Shrunken = slices.Clone(o.Key)
		}
	}
}

// MoveBuckets follows a program that has succeeded. It uses only the room that that has left, and changes nothing that shows.
func (tx *Tx) MoveBuckets(replyBytes int) {
	if tx.Env.Brevity.Bounds() {
		tx.Exceed(ErrTooManySteps)
		return
	}
	defer tx.AbandonObjects()
	defer func(steps, writes int) { tx.StepsLeft, tx.writes = steps, writes }(tx.StepsLeft, tx.writes)
	const ownBytes = 2 << 20 // for the record, and for what ONCE stores beside the reply in two protocols
	buckets, room := min(maxMovedBuckets, (MaxWrites-tx.writes-1)/2), tx.WriteLimit-tx.Store.WrittenBytes()-2*replyBytes-ownBytes
	if tx.StepsLeft = MaxReadSteps; buckets <= 0 || room <= 0 {
		return
	}
	o := tx.Open(tx.Shrunken)
	g, end := &o.Generations, o.nextMove()
	if end == 0 {
		return
	}
	const keysBytes = 64 // of a bucket's two writes
	var hashes []uint32
	var pages []layout.Page
	bytes := 0
	o.bucketsBetween(g.Moved, end, func(hash uint32, bucket layout.Page) bool {
		if len(pages) == buckets || bytes >= maxMovedBytes || bytes+len(bucket)+keysBytes > room {
			end = uint64(hash)
			return false
		}
		hashes, pages, bytes = append(hashes, hash), append(pages, bucket), bytes+len(bucket)+keysBytes
		return true
	})
	for i, hash := range hashes {
		tx.Delete(store.Members, o.bucketKey(hash))
		tx.Put(store.Members, o.appendBucketKey(tx.KeyBuffer[:0], g.Current+1, uint64(hash)), pages[i])
	}
	if g.Moved = uint32(end); end == layout.HashesEnd {
		*g = layout.Generations{Current: g.Current + 1}
	}
	tx.ValueBuffer = o.Append(tx.ValueBuffer[:0])
	tx.Put(o.space, o.storeKey, tx.ValueBuffer)
}
