package command

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/storage/store"
)

// This file finds members by name, for hashes, sets and sorted sets.
//
// A small collection is packed: its one page is the record's payload. A large
// one is spread over buckets, each a page of the members whose names share a
// 32-bit hash, which is nearly always one member. It stays spread until it is
// emptied. A sorted set also keeps its members in order; see tree.go.
const (
	packedBytes   = 8 << 10
	packedMembers = 128
	// segmentMembers is the most that a store.Segment has, on average.
	segmentMembers = 64
	// All the segments of up to fewMembers are loaded together.
	fewMembers = 32 * segmentMembers
)

// lookup returns a member's value.
func (o *object) lookup(name []byte) (value []byte, ok bool) {
	var p page
	if o.spread() {
		p, _ = o.r.loadMember(o.bucketKey(o.hash(name)))
	} else if o.r.step() {
		p = o.payload
	}
	value, from, to := p.find(name)
	return value, from < to
}

// put adds a member or replaces its value, and reports whether it is new.
func (o *object) put(e entry) (added bool) { return o.putKnown(e, false) }

// putKnown is put. It spends no step on looking for a member that is known to be absent.
func (o *object) putKnown(e entry, absent bool) (added bool) {
	before := o.count
	switch {
	case !o.admits(e):
	case o.kind == zsetKind:
		if !absent {
			o.unrank(e.name)
		}
		o.splice(o.rankOf(e), 0, o.r.encode(e))
		if o.spread() {
			o.editBucket(e.name, e)
		}
	default:
		o.edit(e.name, e)
	}
	return o.count > before
}

// admits refuses the program if e is too large.
func (o *object) admits(e entry) bool {
	switch {
	case o.kind == zsetKind && len(e.name) > MaxKeyBytes:
		o.r.refuse(errKeyTooLong)
	case max(len(e.name), len(e.value)) > MaxValueBytes:
		o.r.refuse(errValueTooLong)
	}
	return o.r.refusal == nil
}

// delete removes a member, and reports whether it was there.
func (o *object) delete(name []byte) bool {
	before := o.count
	if o.kind != zsetKind {
		o.edit(name)
		o.setDeadline(name, fieldGone)
	} else if o.unrank(name); o.count < before && o.spread() {
		o.editBucket(name)
	}
	return o.count < before
}

// edit replaces the named member of a hash or set with one entry or none.
func (o *object) edit(name []byte, replacement ...entry) {
	if o.spread() {
		o.count += o.editBucket(name, replacement...)
		return
	}
	if !o.r.step() {
		return
	}
	_, from, to := page(o.payload).find(name)
	if from == to && len(replacement) == 0 {
		return
	}
	o.own()
	o.payload = slices.Replace(o.payload, from, to, o.r.encode(replacement...)...)
	o.count += len(replacement) - min(to-from, 1)
	o.spreadIfLarge()
}

func (o *object) spreadIfLarge() {
	if len(o.payload) > packedBytes || o.count > packedMembers {
		o.spreadOut()
		o.payload = nil
	}
}

// fill gives an empty collection all its members at once. They must differ, and
// be in order if the kind has one.
func (o *object) fill(members []entry) {
	for _, e := range members {
		if !o.admits(e) {
			return
		}
	}
	if o.kind.ordered() {
		o.splice(0, 0, o.r.encode(members...))
		return
	}
	o.own()
	o.payload, o.count = append(o.payload, o.r.encode(members...)...), len(members)
	o.spreadIfLarge()
}

// encode returns entries as a page, valid until the next use of r.value.
func (r *Runner) encode(entries ...entry) page {
	r.value = r.value[:0]
	for _, e := range entries {
		r.value = page(r.value).append(e)
	}
	return r.value
}

// spreadOut gives a packed collection an id, and its members their buckets. The
// id is new, so no bucket needs reading.
func (o *object) spreadOut() {
	r := o.r
	if o.id = r.draw(); o.kind.hasEnds() {
		return
	}
	o.salt = mix(xxhash.Sum64String(r.env.Cluster) ^ xxhash.Sum64(r.env.Partition))
	type hashed struct {
		entry
		hash uint32
	}
	var members []hashed
	for e := range page(o.payload).all {
		members = append(members, hashed{e, o.hash(e.name)})
	}
	slices.SortFunc(members, func(a, b hashed) int { return cmp.Compare(a.hash, b.hash) })
	r.value = r.value[:0]
	for i, m := range members {
		if r.value = page(r.value).append(m.entry); i+1 == len(members) || members[i+1].hash != m.hash {
			r.put(store.Members, o.bucketKey(m.hash), r.value)
			r.value = r.value[:0]
		}
	}
}

// editBucket is edit for a spread collection. It returns the change in the
// number of members.
func (o *object) editBucket(name []byte, replacement ...entry) int {
	r := o.r
	key := o.bucketKey(o.hash(name))
	bucket, _ := r.loadMember(key)
	_, from, to := bucket.find(name)
	if from == to && len(replacement) == 0 {
		return 0
	}
	if o.changed = true; o.logsEdits() {
		o.noteEdit(name, replacement)
	}
	if r.value = append(append(r.encode(replacement...), bucket[:from]...), bucket[to:]...); len(r.value) > 0 {
		r.put(store.Members, key, r.value)
	} else {
		r.delete(store.Members, key)
		o.noteDeletedBucket()
	}
	return len(replacement) - min(to-from, 1)
}

// seed keeps outsiders from aiming names at one bucket. It is the same for all of a partition's
// collections, so that a cursor holds when one is stored anew, or replaced by another. Those
// from before format 5 have their own.
func (o *object) seed() uint64 { return cmp.Or(o.salt, o.id) }

func (o *object) hash(name []byte) uint32 {
	var d xxhash.Digest
	d.ResetWithSeed(o.seed())
	_, _ = d.Write(name) // never fails
	return uint32(d.Sum64())
}

// bucketKey is valid until the next use of r.key.
func (o *object) bucketKey(hash uint32) []byte {
	generation, _ := o.generations.at(hash)
	o.r.key = o.appendBucketKey(o.r.key[:0], generation, uint64(hash))
	return o.r.key
}

// buckets visits buckets in the order of their hashes, starting at from, until
// visit returns false. It must not write.
func (o *object) buckets(from uint32, visit func(hash uint32, bucket page) bool) {
	if _, end := o.generations.at(from); o.bucketsBetween(from, end, visit) && end < hashesEnd {
		o.bucketsBetween(uint32(end), hashesEnd, visit)
	}
}

// bucketsBetween is buckets within one generation, and reports whether it got to the end.
func (o *object) bucketsBetween(from uint32, end uint64, visit func(hash uint32, bucket page) bool) bool {
	r := o.r
	more := r.step()
	each := func(key, bucket []byte) bool {
		r.stepsLeft -= len(bucket) / stepBytes
		more = r.step() && visit(binary.BigEndian.Uint32(key[len(key)-hashBytes:]), bucket)
		return more
	}
	var bounds [2][idBytes + 1 + 2*hashBytes]byte
	generation, _ := o.generations.at(from)
	if more && !r.tx.InMemory() {
		r.tx.Scan(store.Members, o.bucketKey(from), o.appendBucketKey(bounds[0][:0], generation, end), each)
		return more
	}
	// Hashes are even, so equal ranges of them make segments of equal size. A small collection
	// goes on past a missing one, so that the store learns of them all in one run.
	width := uint64(hashesEnd) >> min(bits.Len(uint(o.count/segmentMembers)), 8*hashBytes)
	for at := uint64(from); more && at < end && (r.tx.Err() == nil || o.count <= fewMembers); {
		first := at &^ (width - 1)
		segment := store.Segment{First: o.appendBucketKey(bounds[0][:0], generation, first), End: o.appendBucketKey(bounds[1][:0], generation, min(first+width, end))}
		r.tx.ScanSegment(segment, o.bucketKey(uint32(at)), each)
		at = first + width
	}
	return more
}

// all yields every member, in order if the kind has one. yield must not write.
func (o *object) all(yield func(entry) bool) {
	if o.kind.ordered() {
		o.walk(0, ascending, yield)
	} else if !o.spread() {
		page(o.payload).each(ascending, yield)
	} else if o.r.env.Brevity.bounds() && o.count > o.r.stepsLeft {
		o.r.exceed(errTooManySteps) // rather than find that out
	} else {
		found, more := 0, true
		o.buckets(0, func(_ uint32, bucket page) bool {
			found += bucket.length()
			more = bucket.each(ascending, yield)
			return more
		})
		if more && found != o.count {
			o.lacksMembers()
		}
	}
}

// lacksMembers refuses the program, as the buckets do not have what the record counts. A copy of
// damaged data can be so. If the store has failed to read them, it knows better what to do.
func (o *object) lacksMembers() {
	if o.r.tx.Err() == nil {
		o.r.refuse(errDamaged)
	}
}

// gather returns every member.
func (o *object) gather() []entry {
	var g gathering
	for e := range o.all {
		if !g.add(o.r, e) {
			break
		}
	}
	return g.entries
}

// A gathering is a list of members in memory, of bounded size.
type gathering struct {
	entries []entry
	bytes   int
}

func (g *gathering) add(r *Runner, e entry) bool {
	if g.bytes += entryBytes + len(e.name) + len(e.value); g.bytes > r.replyLimit {
		r.exceed(errReplyTooLarge)
	}
	g.entries = append(g.entries, e)
	return r.refusal == nil
}

// replace stores entries as a new collection under key, and replies with their
// number.
func (r *Runner) replace(key []byte, k kind, entries []entry) error {
	o := r.open(key)
	o.become(k)
	o.fill(entries)
	return r.count(o.count)
}
