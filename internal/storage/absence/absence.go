// Package absence tells that a large collection lacks a member, without a lookup on disk.
//
// To add a member is to look for it first, and nearly always in vain. So a collection that has had such lookups gets
// a Bloom filter of its keys on disk. The filter is made by a scan, and is told of each key that leaves memory from
// the start of that scan. A key that is in neither memory nor the filter therefore does not exist.
package absence

import (
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/base/ring"
	"github.com/homestead-db/homestead/internal/base/topology"
)

const (
	// PrefixBytes begin all the keys of a collection's members, and no others.
	PrefixBytes = 9

	// Each lookup in vain earns a scan of keysPerMiss, which costs a few times as much. A request waits for
	// the scan, so a collection of over maxKeys gets no filter.
	keysPerMiss, maxKeys = 1 << 10, 256 << 10
	// A new filter has a word for so many keys, and is wrong about one in 200. At twice as many, it is worth making again.
	keysPerWord = 4
	// overheadBytes is about what it takes to keep track of a collection.
	overheadBytes = 160
	// Once the filters have all their memory, only one collection in so many takes the oldest one's place.
	admittedOneIn = 16
)

// Filters are those of one bank. Any goroutine may use them, and they take no other lock. The zero value has none.
type Filters struct {
	bytes atomic.Int64

	mu       sync.Mutex
	all      map[name]*collection
	oldest   ring.Queue[name]
	declined int
}

type name struct {
	slot   topology.Slot
	prefix [PrefixBytes]byte
}

type collection struct {
	filter bloom // nil until a scan has got to the end
	keys   int   // that have been added to it, some more than once
	// The next scan is due after so many misses.
	misses, due int
	// During a scan, left has the hashes of the keys that have left memory.
	scanning bool
	left     []uint64
}

// Bytes returns the memory that the filters take.
func (f *Filters) Bytes() int64 { return f.bytes.Load() }

// with calls use for a key's collection, if that is known.
func (f *Filters) with(slot topology.Slot, key []byte, use func(c *collection, hash uint64)) {
	if f.bytes.Load() == 0 || len(key) <= PrefixBytes {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if c := f.all[name{slot, [PrefixBytes]byte(key)}]; c != nil {
		use(c, xxhash.Sum64(key))
	}
}

// Lack reports that a key does not exist, given that it is not in memory.
func (f *Filters) Lack(slot topology.Slot, key []byte) (absent bool) {
	f.with(slot, key, func(c *collection, hash uint64) { absent = c.filter != nil && !c.filter.has(hash) })
	return absent
}

// Leaves must be told of each key that exists, before anyone can find that it has left memory.
func (f *Filters) Leaves(slot topology.Slot, key []byte) {
	f.with(slot, key, func(c *collection, hash uint64) {
		if c.scanning {
			c.left = append(c.left, hash)
		}
		if c.filter != nil && !c.filter.has(hash) {
			c.filter.add(hash)
			c.keys++
		}
	})
}

// Clear forgets all filters, and the scans that are under way. It is for keys that have reached the disk without passing through memory.
func (f *Filters) Clear() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.all, f.oldest = nil, ring.Queue[name]{}
	f.bytes.Store(0)
}

// A Scan visits the keys on disk that have a prefix, until visit returns false.
type Scan func(prefix []byte, visit func(key []byte) bool) error

// Missed notes that a key was looked for on disk in vain. It makes the collection's filter if that is now worth it.
func (f *Filters) Missed(slot topology.Slot, key []byte, limitBytes int64, scan Scan) {
	if len(key) <= PrefixBytes {
		return
	}
	n := name{slot, [PrefixBytes]byte(key)}
	c, allowed := f.begin(n, limitBytes)
	if c == nil {
		return
	}
	var hashes []uint64
	err := scan(key[:PrefixBytes:PrefixBytes], func(key []byte) bool {
		hashes = append(hashes, xxhash.Sum64(key))
		return len(hashes) <= allowed
	})
	var filter bloom
	if err == nil && len(hashes) <= allowed {
		filter = make(bloom, 1+len(hashes)/keysPerWord)
		filter.add(hashes...)
	}

	f.mu.Lock()
	defer f.mu.Unlock()
	if c.due *= 4; filter != nil && f.all[n] == c {
		filter.add(c.left...)
		f.bytes.Add(filter.bytes() - c.filter.bytes())
		*c = collection{filter: filter, keys: len(hashes), due: 1 + 4*len(hashes)/keysPerMiss}
	}
	c.scanning, c.left = false, nil
	for f.bytes.Load() > limitBytes && f.oldest.Len() > 0 {
		old := f.oldest.Pop()
		f.bytes.Add(-overheadBytes - f.all[old].filter.bytes())
		delete(f.all, old)
	}
}

// begin returns a collection that is to be scanned, and how far, or else nil.
func (f *Filters) begin(n name, limitBytes int64) (_ *collection, keys int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	c := f.all[n]
	if c == nil {
		if f.declined++; f.bytes.Load() > limitBytes*7/8 && f.declined%admittedOneIn != 0 {
			return nil, 0
		} else if f.all == nil {
			f.all = map[name]*collection{}
		}
		c = &collection{due: 1}
		f.all[n] = c
		f.oldest.Push(n)
		f.bytes.Add(overheadBytes)
	}
	if c.filter != nil && c.keys < 2*keysPerWord*len(c.filter) {
		return nil, 0
	}
	if c.misses++; c.misses < c.due || c.scanning {
		return nil, 0
	}
	c.scanning = true
	return c, min(c.misses*keysPerMiss, maxKeys, int(limitBytes)/keysPerWord)
}

// A bloom has five bits in one word for each key.
type bloom []uint64

func (b bloom) bytes() int64 { return 8 * int64(len(b)) }

func (b bloom) place(hash uint64) (word *uint64, bits uint64) {
	for i := range 5 {
		bits |= 1 << (hash >> (6 * i) % 64)
	}
	return &b[hash>>32*uint64(len(b))>>32], bits
}

func (b bloom) add(hashes ...uint64) {
	for _, hash := range hashes {
		word, bits := b.place(hash)
		*word |= bits
	}
}

func (b bloom) has(hash uint64) bool {
	word, bits := b.place(hash)
	return *word&bits == bits
}
