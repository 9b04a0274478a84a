package engine

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/data/layout"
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
	// All the segments of up to FewMembers are loaded together.
	FewMembers = 32 * segmentMembers
)

// Lookup returns a member's value.
func (o *Object) Lookup(name []byte) (value []byte, ok bool) {
	var p layout.Page
	if o.Spread() {
		p, _ = o.Tx.loadMember(o.bucketKey(o.Hash(name)))
	} else if o.Tx.Step() {
		p = o.Payload
	}
	value, from, to := p.Find(name)
	return value, from < to
}

// Put adds a member or replaces its value, and reports whether it is new.
func (o *Object) Put(e layout.Entry) (added bool) { return o.PutKnown(e, false) }

// PutKnown is Put. It spends no step on looking for a member that is known to be absent.
func (o *Object) PutKnown(e layout.Entry, absent bool) (added bool) {
	before := o.Count
	switch {
	case !o.Admits(e):
	case o.Kind == layout.ZsetKind:
		if !absent {
			o.unrank(e.Name)
		}
		o.Splice(o.RankOf(e), 0, o.Tx.Encode(e))
		if o.Spread() {
			o.editBucket(e.Name, e)
		}
	default:
		o.edit(e.Name, e)
	}
	return o.Count > before
}

// Admits refuses the program if e is too large.
func (o *Object) Admits(e layout.Entry) bool {
	switch {
	case o.Kind == layout.ZsetKind && len(e.Name) > MaxKeyBytes:
		o.Tx.Refuse(ErrKeyTooLong)
	case max(len(e.Name), len(e.Value)) > layout.MaxValueBytes:
		o.Tx.Refuse(ErrValueTooLong)
	}
	return o.Tx.Refusal == nil
}

// Delete removes a member, and reports whether it was there.
func (o *Object) Delete(name []byte) bool {
	before := o.Count
	if o.Kind != layout.ZsetKind {
		o.edit(name)
		o.SetDeadline(name, fieldGone)
	} else if o.unrank(name); o.Count < before && o.Spread() {
		o.editBucket(name)
	}
	return o.Count < before
}

// edit replaces the named member of a hash or set with one entry or none.
func (o *Object) edit(name []byte, replacement ...layout.Entry) {
	if o.Spread() {
		o.Count += o.editBucket(name, replacement...)
		return
	}
	if !o.Tx.Step() {
		return
	}
	_, from, to := layout.Page(o.Payload).Find(name)
	if from == to && len(replacement) == 0 {
		return
	}
	o.own()
	o.Payload = slices.Replace(o.Payload, from, to, o.Tx.Encode(replacement...)...)
	o.Count += len(replacement) - min(to-from, 1)
	o.spreadIfLarge()
}

func (o *Object) spreadIfLarge() {
	if len(o.Payload) > packedBytes || o.Count > packedMembers {
		o.spreadOut()
		o.Payload = nil
	}
}

// Fill gives an empty collection all its members at once. They must differ, and
// be in order if the kind has one.
func (o *Object) Fill(members []layout.Entry) {
	for _, e := range members {
		if !o.Admits(e) {
			return
		}
	}
	if o.Kind.Ordered() {
		o.Splice(0, 0, o.Tx.Encode(members...))
		return
	}
	o.own()
	o.Payload, o.Count = append(o.Payload, o.Tx.Encode(members...)...), len(members)
	o.spreadIfLarge()
}

// Encode returns entries as a page, valid until the next use of ValueBuffer.
func (tx *Tx) Encode(entries ...layout.Entry) layout.Page {
	tx.ValueBuffer = tx.ValueBuffer[:0]
	for _, e := range entries {
		tx.ValueBuffer = layout.Page(tx.ValueBuffer).Append(e)
	}
	return tx.ValueBuffer
}

// spreadOut gives a packed collection an id, and its members their buckets. The
// id is new, so no bucket needs reading.
func (o *Object) spreadOut() {
	tx := o.Tx
	if o.ID = tx.Draw(); o.Kind.HasEnds() {
		return
	}
	o.Salt = Mix(xxhash.Sum64String(tx.Env.Cluster) ^ xxhash.Sum64(tx.Env.Partition))
	type hashed struct {
		layout.Entry
		hash uint32
	}
	var members []hashed
	for e := range layout.Page(o.Payload).All {
		members = append(members, hashed{e, o.Hash(e.Name)})
	}
	slices.SortFunc(members, func(a, b hashed) int { return cmp.Compare(a.hash, b.hash) })
	tx.ValueBuffer = tx.ValueBuffer[:0]
	for i, m := range members {
		if tx.ValueBuffer = layout.Page(tx.ValueBuffer).Append(m.Entry); i+1 == len(members) || members[i+1].hash != m.hash {
			tx.Put(store.Members, o.bucketKey(m.hash), tx.ValueBuffer)
			tx.ValueBuffer = tx.ValueBuffer[:0]
		}
	}
}

// editBucket is edit for a spread collection. It returns the change in the
// number of members.
func (o *Object) editBucket(name []byte, replacement ...layout.Entry) int {
	tx := o.Tx
	key := o.bucketKey(o.Hash(name))
	bucket, _ := tx.loadMember(key)
	_, from, to := bucket.Find(name)
	if from == to && len(replacement) == 0 {
		return 0
	}
	if o.Changed = true; o.logsEdits() {
		o.noteEdit(name, replacement)
	}
	if tx.ValueBuffer = append(append(tx.Encode(replacement...), bucket[:from]...), bucket[to:]...); len(tx.ValueBuffer) > 0 {
		tx.Put(store.Members, key, tx.ValueBuffer)
	} else {
		tx.Delete(store.Members, key)
		o.noteDeletedBucket()
	}
	return len(replacement) - min(to-from, 1)
}

// Seed keeps outsiders from aiming names at one bucket. It is the same for all of a partition's
// collections, so that a cursor holds when one is stored anew, or replaced by another. Those
// from before format 5 have their own.
func (o *Object) Seed() uint64 { return cmp.Or(o.Salt, o.ID) }

// Hash returns that of a member's name, which picks its bucket.
func (o *Object) Hash(name []byte) uint32 {
	var d xxhash.Digest
	d.ResetWithSeed(o.Seed())
	_, _ = d.Write(name) // never fails
	return uint32(d.Sum64())
}

// bucketKey is valid until the next use of KeyBuffer.
func (o *Object) bucketKey(hash uint32) []byte {
	generation, _ := o.Generations.At(hash)
	o.Tx.KeyBuffer = o.appendBucketKey(o.Tx.KeyBuffer[:0], generation, uint64(hash))
	return o.Tx.KeyBuffer
}

// Buckets visits buckets in the order of their hashes, starting at from, until
// visit returns false. It must not write.
func (o *Object) Buckets(from uint32, visit func(hash uint32, bucket layout.Page) bool) {
	if _, end := o.Generations.At(from); o.bucketsBetween(from, end, visit) && end < layout.HashesEnd {
		o.bucketsBetween(uint32(end), layout.HashesEnd, visit)
	}
}

// bucketsBetween is Buckets within one generation, and reports whether it got to the end.
func (o *Object) bucketsBetween(from uint32, end uint64, visit func(hash uint32, bucket layout.Page) bool) bool {
	tx := o.Tx
	more := tx.Step()
	each := func(key, bucket []byte) bool {
		tx.StepsLeft -= len(bucket) / stepBytes
		more = tx.Step() && visit(binary.BigEndian.Uint32(key[len(key)-layout.HashBytes:]), bucket)
		return more
	}
	var bounds [2][layout.IDBytes + 1 + 2*layout.HashBytes]byte
	generation, _ := o.Generations.At(from)
	if more && !tx.Store.InMemory() {
		tx.Store.Scan(store.Members, o.bucketKey(from), o.appendBucketKey(bounds[0][:0], generation, end), each)
		return more
	}
	// Hashes are even, so equal ranges of them make segments of equal size. A small collection
	// goes on past a missing one, so that the store learns of them all in one run.
	width := uint64(layout.HashesEnd) >> min(bits.Len(uint(o.Count/segmentMembers)), 8*layout.HashBytes)
	for at := uint64(from); more && at < end && (tx.Store.Err() == nil || o.Count <= FewMembers); {
		first := at &^ (width - 1)
		segment := store.Segment{First: o.appendBucketKey(bounds[0][:0], generation, first), End: o.appendBucketKey(bounds[1][:0], generation, min(first+width, end))}
		tx.Store.ScanSegment(segment, o.bucketKey(uint32(at)), each)
		at = first + width
	}
	return more
}

// All yields every member, in order if the kind has one. yield must not write.
func (o *Object) All(yield func(layout.Entry) bool) {
	if o.Kind.Ordered() {
		o.Walk(0, layout.Ascending, yield)
	} else if !o.Spread() {
		layout.Page(o.Payload).Each(layout.Ascending, yield)
	} else if o.Tx.Env.Brevity.Bounds() && o.Count > o.Tx.StepsLeft {
		o.Tx.Exceed(ErrTooManySteps) // rather than find that out
	} else {
		found, more := 0, true
		o.Buckets(0, func(_ uint32, bucket layout.Page) bool {
			found += bucket.Length()
			more = bucket.Each(layout.Ascending, yield)
			return more
		})
		if more && found != o.Count {
			o.lacksMembers()
		}
	}
}

// lacksMembers refuses the program, as the buckets do not have what the record counts. A copy of
// damaged data can be so. If the store has failed to read them, it knows better what to do.
func (o *Object) lacksMembers() {
	if o.Tx.Store.Err() == nil {
		o.Tx.Refuse(ErrDamaged)
	}
}

// Gather returns every member.
func (o *Object) Gather() []layout.Entry {
	var g Gathering
	for e := range o.All {
		if !g.Add(o.Tx, e) {
			break
		}
	}
	return g.Entries
}

// A Gathering is a list of members in memory, of bounded size.
type Gathering struct {
	Entries []layout.Entry
	bytes   int
}

// Add reports whether the program may go on.
func (g *Gathering) Add(tx *Tx, e layout.Entry) bool {
	if g.bytes += layout.EntryBytes + len(e.Name) + len(e.Value); g.bytes > tx.ReplyLimit {
		tx.Exceed(ErrReplyTooLarge)
	}
	g.Entries = append(g.Entries, e)
	return tx.Refusal == nil
}

// SpreadBytes estimates what a value has outside its record, from some of its members, or from all if that is zero.
func (o *Object) SpreadBytes(samples int64) int {
	if !o.Spread() {
		return 0
	} else if o.Kind == layout.StringKind {
		return o.Count
	}
	var seen, bytes int64
	for e := range o.All {
		size := int64(len(e.Name) + len(e.Value) + 2)
		if o.Kind.Ordered() {
			bytes += size
		}
		if !o.Kind.HasEnds() { // a sorted set has each member in a bucket as well
			bytes += size + layout.IDBytes + 1 + layout.HashBytes
		}
		if seen++; seen == samples {
			break
		}
	}
	const deadlineBytes = 8 // with the two lengths
	groups := o.deadlineGroups()
	return int(float64(bytes)/float64(max(seen, 1))*float64(o.treeCount())) + groups.nameBytes + groups.fields*deadlineBytes
}

// Include adds a member to a set, and leaves one that has it unchanged.
func (o *Object) Include(member []byte) {
	if _, ok := o.Lookup(member); !ok {
		o.Put(layout.Entry{Name: member})
	}
}

// CompareScored is the order of a sorted set.
func CompareScored(a, b layout.Entry) int {
	if order := cmp.Compare(a.Score(), b.Score()); order != 0 {
		return order
	}
	return bytes.Compare(a.Name, b.Name)
}

// RankOf returns the rank that a member has, or would have.
func (o *Object) RankOf(member layout.Entry) int {
	score := member.Score()
	return o.Search(func(e layout.Entry) bool {
		s := e.Score()
		return s < score || s == score && bytes.Compare(e.Name, member.Name) < 0
	})
}

// unrank takes a member out of the order, if it is there.
func (o *Object) unrank(name []byte) {
	if value, ok := o.Lookup(name); ok {
		o.Splice(o.RankOf(layout.Entry{Name: name, Value: value}), 1, nil)
	}
}

// ScoreOf returns that of a sorted set's member, if there is one such.
func (o *Object) ScoreOf(name []byte) (float64, bool) {
	value, ok := o.Lookup(name)
	return layout.Entry{Value: value}.Score(), ok
}
