package engine

import (
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A command has from leastExpected up to mostExpected of its keys or members loaded together, so that its waits for memory overlap.
const leastExpected, mostExpected = 3, 64

// ExpectKeys takes every so many of some words for a key.
func (tx *Tx) ExpectKeys(words [][]byte, step int) {
	tx.expectEach(store.Records, words, step, func(key []byte) []byte {
		tx.KeyBuffer = layout.AppendRecordKey(tx.KeyBuffer[:0], key)
		return tx.KeyBuffer
	})
}

// ExpectMembers takes every so many for a member's name.
func (o *Object) ExpectMembers(words [][]byte, step int) {
	if o.Spread() {
		o.Tx.expectEach(store.Members, words, step, func(name []byte) []byte { return o.bucketKey(o.Hash(name)) })
	}
}

func (tx *Tx) expectEach(space store.Space, words [][]byte, step int, keyOf func(word []byte) []byte) {
	if tx.Store == nil || len(words) <= (leastExpected-1)*step {
		return
	}
	const longestBytes = 256 // a longer one takes longer to hash than to wait for
	for i := 0; i < min(len(words), mostExpected*step); i += step {
		if len(words[i]) <= longestBytes {
			tx.Store.Expect(space, keyOf(words[i]))
		}
	}
	tx.Store.LoadExpected()
}
