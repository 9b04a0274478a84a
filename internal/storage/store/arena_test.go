package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// Their memory is used again, and spoilt in between.
func TestPendingWritesLastUntilReleasedAndInForks(t *testing.T) {
	shard, _, err := NewMemory().Shard(topology.SlotRange{End: 1})
	if err != nil {
		t.Fatal(err)
	}
	const inFlight = 40
	var tx Tx
	var values [][]byte
	p, random := shard.NewPending(), rand.New(rand.NewPCG(1, 2))
	key := func(i int) []byte { return fmt.Append(nil, i) }
	expect := func(end int) {
		for i := max(0, end-inFlight); i < end; i++ {
			if got, _ := tx.Get(Records, key(i)); !bytes.Equal(got, values[i]) {
				t.Fatalf("write %d is spoilt after %d", i, len(values))
			}
		}
	}
	var fork Fork
	var forkedAt int
	for i := range 2000 {
		values = append(values, bytes.Repeat([]byte{byte(1 + i%255)}, random.IntN(1<<random.IntN(14))))
		p.Begin(&tx, 0)
		tx.Put(Records, []byte("undone"), values[i])
		tx.Rollback(0)
		tx.Put(Records, key(i), values[i])
		p.Commit(&tx, uint64(i+1), nil)
		expect(i + 1)
		_ = tx.End()
		p.Release(uint64(max(0, i+1-inFlight)))
		switch i % 200 {
		case 50:
			fork, forkedAt = p.Fork(0), i+1
		case 150:
			if _, err := fork.Draft(&tx, func() { expect(forkedAt) }); err != nil {
				t.Fatal(err)
			}
		}
	}
	if p.memory.full.Len() > inFlight {
		t.Errorf("it still has %d chunks", p.memory.full.Len())
	}
}
