package model

import (
	"hash/maphash"
	"sync"
)

// A fingerprint stands for a state. Among n states, two share one with a chance of
// n²/2⁶⁵, and the second would then go unvisited.
type fingerprint uint64

var seed = maphash.MakeSeed()

func fingerprintOf[T comparable](v T) fingerprint { return fingerprint(maphash.Comparable(seed, v)) }

// Sort puts a few parts of a state in an order that depends only on their values. That
// makes the state canonical, if the parts are alike and do not name each other.
func Sort[T comparable](parts []T) {
	keys := make([]fingerprint, 0, 8)
	for i, part := range parts {
		keys = append(keys, fingerprintOf(part))
		for ; i > 0 && keys[i] < keys[i-1]; i-- {
			keys[i], keys[i-1], parts[i], parts[i-1] = keys[i-1], keys[i], parts[i-1], parts[i]
		}
	}
}

// table is a concurrent map between fingerprints.
type table [1024]struct {
	sync.Mutex
	values map[fingerprint]fingerprint
}

func newTable() *table {
	t := new(table)
	for i := range t {
		t[i].values = make(map[fingerprint]fingerprint)
	}
	return t
}

func (t *table) get(key fingerprint) (fingerprint, bool) {
	shard := &t[key%fingerprint(len(t))]
	shard.Lock()
	defer shard.Unlock()
	value, found := shard.values[key]
	return value, found
}

// add stores a value if its key is new, and reports whether it was.
func (t *table) add(key, value fingerprint) bool {
	shard := &t[key%fingerprint(len(t))]
	shard.Lock()
	defer shard.Unlock()
	_, found := shard.values[key]
	if !found {
		shard.values[key] = value
	}
	return !found
}
