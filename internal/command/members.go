package command

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/store"
)

// This file finds members by name, for hashes, sets and sorted sets.
//
// A small collection is packed: its one page is the record's payload. A large
// one is spread over buckets, each a page of the members whose names share a
// 32-bit hash, which is nearly always one member. It stays spread until it is
// emptied. A sorted set also keeps its members in order; see tree.go.
const (
	packedBytes   = 4 << 10
	packedMembers = 128
)

// lookup returns a member's value.
func (o *object) lookup(name []byte) (value []byte, ok bool) {
	var p page
	if o.spread() {
		p, _ = o.r.load(store.Members, o.bucketKey(o.hash(name)))
	} else if o.r.step() {
		p = o.payload
	}
	value, from, to := p.find(name)
	return value, from < to
}

// put adds a member or replaces its value, and reports whether it is new. For a
// list, it adds an element at the tail.
func (o *object) put(e entry) (added bool) {
	before := o.count
	switch {
	case !o.admits(e):
	case o.kind == listKind:
		o.splice(o.count, 0, e)
	case o.kind == zsetKind:
		o.unrank(e.name)
		o.splice(o.rankOf(e), 0, e)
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
	o.payload = slices.Replace(o.payload, from, to, o.r.encode(replacement)...)
	o.count += len(replacement) - min(to-from, 1)
	if len(o.payload) > packedBytes || o.count > packedMembers {
		o.spreadOut()
		o.payload = nil
	}
}

// encode returns entries as a page, valid until the next use of r.value.
func (r *Runner) encode(entries []entry) page {
	r.value = r.value[:0]
	for _, e := range entries {
		r.value = page(r.value).append(e)
	}
	return r.value
}

// spreadOut gives a packed collection an id, and its members their buckets.
func (o *object) spreadOut() {
	o.id = o.r.draw()
	if o.kind != listKind {
		for e := range page(o.payload).all {
			o.editBucket(e.name, e)
		}
	}
}

// editBucket is edit for a spread collection. It returns the change in the
// number of members.
func (o *object) editBucket(name []byte, replacement ...entry) int {
	r := o.r
	key := o.bucketKey(o.hash(name))
	bucket, _ := r.load(store.Members, key)
	_, from, to := page(bucket).find(name)
	if from == to && len(replacement) == 0 {
		return 0
	}
	o.changed = true
	if r.value = append(append(r.encode(replacement), bucket[:from]...), bucket[to:]...); len(r.value) > 0 {
		r.put(store.Members, key, r.value)
	} else {
		r.delete(store.Members, key)
	}
	return len(replacement) - min(to-from, 1)
}

// hash is seeded with the id, so that outsiders cannot aim names at one bucket.
func (o *object) hash(name []byte) uint32 {
	var d xxhash.Digest
	d.ResetWithSeed(o.id)
	_, _ = d.Write(name) // never fails
	return uint32(d.Sum64())
}

// bucketKey is valid until the next use of r.key.
func (o *object) bucketKey(hash uint32) []byte {
	o.r.key = binary.BigEndian.AppendUint32(append(appendID(o.r.key[:0], o.id), bucketTag), hash)
	return o.r.key
}

// buckets copies up to limit buckets into one page, starting at the hash that
// cursor names. The next cursor is zero at the end.
func (o *object) buckets(cursor uint64, limit int) (p page, next uint64) {
	const enoughBytes = 1 << 20
	if cursor > math.MaxUint32 || !o.r.step() {
		return nil, 0
	}
	end := append(appendID(make([]byte, 0, idBytes+1), o.id), bucketTag+1)
	p = make(page, 0, 32*min(limit, 1024))
	o.r.tx.Scan(store.Members, o.bucketKey(uint32(cursor)), end, false, func(key, bucket []byte) bool {
		if limit == 0 || len(p) >= enoughBytes {
			next = uint64(binary.BigEndian.Uint32(key[len(key)-hashBytes:]))
			return false
		}
		p = append(p, bucket...)
		limit--
		return o.r.step()
	})
	return p, next
}

// all yields every member, in order if the kind has one.
func (o *object) all(yield func(entry) bool) {
	if o.kind.ordered() || !o.spread() {
		o.walk(0, ascending, yield)
		return
	}
	for cursor, limit := uint64(0), 64; ; limit = min(4*limit, 4096) {
		var p page
		if p, cursor = o.buckets(cursor, limit); !p.each(ascending, yield) || cursor == 0 {
			return
		}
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
	const leastReplyBytes = len("$0\r\n\r\n")
	if g.bytes += leastReplyBytes + len(e.name) + len(e.value); g.bytes > MaxReplyBytes {
		r.refuse(errReplyTooLarge)
	}
	g.entries = append(g.entries, e)
	return r.refusal == nil
}

// replace stores entries as a new collection under key, and replies with their
// number.
func (r *Runner) replace(key []byte, k kind, entries []entry) error {
	o := r.open(key)
	o.become(k)
	for _, e := range entries {
		o.put(e)
	}
	return r.count(o.count)
}
