package store

import (
	"bytes"
	"math/rand/v2"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/keycount"
)

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

// noise returns bytes that do not compress, and are the same for the same length.
func noise(length int) string {
	b := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(length), byte(length >> 8)}).Read(b)
	return string(b)
}

func openShard(s *Store, slots topology.SlotRange) *Bank {
	sh, _, err := s.Shard(slots)
	return must(sh, err)
}

// applyOrDefer takes turns between the two, as a replica does that leads now and then.
func applyOrDefer(sh *Bank, effects []byte, turn int) error {
	if turn/8%2 == 0 {
		return sh.Apply(effects)
	}
	return sh.Defer(effects, keycount.Count{}, 4<<10)
}

// appendPut appends a transaction that puts one key.
func appendPut(effects []byte, slot topology.Slot, space Space, key, value []byte) []byte {
	return appendTransaction(effects, slot, func(buf []byte) []byte { return appendRecord(buf, opPut, space, key, value) })
}

// dump reads a whole shard through transactions.
func dump(sh *Bank) (content, error) {
	all := content{}
	var tx Tx
	for slot := sh.bounds.First; slot < sh.bounds.End; slot++ {
		sh.Begin(&tx, slot)
		for space := Headers; space <= lastSpace; space++ {
			tx.Scan(space, nil, nil, func(key, value []byte) bool {
				all[contentKey(slot, space, key)] = string(value)
				return true
			})
		}
		if err := tx.End(); err != nil {
			return nil, err
		}
	}
	return all, nil
}

func digest(sh *Bank) uint64 {
	sn := sh.Snapshot()
	defer sn.Close()
	return must(sn.Digest())
}

// keptGet and keptFind return copies, which outlast the transaction.

func keptGet(tx *Tx, space Space, key []byte) []byte {
	value, _ := tx.Get(space, key)
	return bytes.Clone(value)
}

func keptFind(tx *Tx, key []byte) []byte {
	value, _, _ := tx.Find(key)
	return bytes.Clone(value)
}
