package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/once"
)

// Outcomes are checked apart from the model's other spaces, as they are neither scanned nor deleted.
func TestOutcomesFollowTheirShardEverywhere(t *testing.T) {
	slots := topology.SlotRange{End: 4}
	open := func(s *Store) *Bank {
		sh, _, err := s.Shard(slots)
		check(err)
		return sh
	}
	for seed := range uint64(30) {
		random, s := rand.New(rand.NewPCG(seed, 0)), NewMemory()
		sh, now := open(s), int64(1_800_000_000_000)
		var applied, saved [][]byte // by id; nil if erased
		sh.SetWarm(seed%2 == 0)
		for range 150 {
			switch now += random.Int64N(once.Retention.Milliseconds() / 20); random.IntN(12) {
			case 0, 1, 2:
				sh.ForgetOutcomes(now)
				checkpoint := sh.Freeze(nil)
				expectOutcomes(t, sh, applied, now)
				check(checkpoint.Write())
				saved = append(saved[:0], applied...)
			case 3:
				s = s.Reopen()
				sh, applied = open(s), append(applied[:0], saved...)
				check(sh.Preload())
			case 4: // a staged copy of itself
				snapshot := sh.Snapshot()
				for cursor, more := []byte(nil), true; more; more = len(cursor) > 0 {
					effects, next, err := snapshot.Chunk(cursor, 1+random.IntN(400))
					check(err)
					check(sh.Spare().Apply(effects))
					cursor = next
				}
				snapshot.Close()
				sh = sh.Switch()
			case 5:
				if random.IntN(4) == 0 {
					sh.Erase()
					clear(applied)
				}
			default:
				id := len(applied)
				applied = append(applied, (&once.Outcome{Deadline: now + once.Retention.Milliseconds(), RESP2: fmt.Append(nil, now)}).Append(nil))
				check(sh.Apply(appendPut(nil, topology.Slot(id%4), Outcomes, fmt.Append(nil, id), applied[id])))
			}
			expectOutcomes(t, sh, applied, now)
		}
		sh.ForgetOutcomes(now + 2*once.Retention.Milliseconds())
		check(sh.Freeze(nil).Write())
		if bytes := sh.outcomes.Load().Bytes() + sh.Spare().outcomes.Load().Bytes(); bytes > 0 {
			t.Fatalf("%d bytes of outcomes are left", bytes)
		}
	}
}

func expectOutcomes(t *testing.T, sh *Bank, want [][]byte, now int64) {
	t.Helper()
	var tx Tx
	for id, value := range append(want, nil) {
		var got []byte
		check(sh.Read(&tx, topology.Slot(id%4), func() { got = keptGet(&tx, Outcomes, fmt.Append(nil, id)) }))
		if !bytes.Equal(got, value) && (got != nil || !once.Overdue(value, now)) {
			t.Fatalf("outcome %d is %q, want %q", id, got, value)
		}
	}
}

func TestDetachedTransactionFindsAnOutcomeAcrossACheckpoint(t *testing.T) {
	sh, _, err := NewMemory().Shard(topology.SlotRange{End: 1})
	check(err)
	value := (&once.Outcome{Deadline: 1 << 50, RESP2: []byte("+OK")}).Append(nil)
	save := func(key string) {
		check(sh.Apply(appendPut(nil, 0, Outcomes, []byte(key), value)))
		check(sh.Freeze(nil).Write())
	}
	save("first")
	var tx Tx
	sh.Begin(&tx, 0)
	tx.Detach()
	save("second")
	if _, found := tx.Get(Outcomes, []byte("first")); !found || tx.End() != nil {
		t.Error("the outcome is gone")
	}
}

func TestCopyHasTheLaterOutcomeOfAnID(t *testing.T) {
	sh := openShard(NewMemory(), testSlots)
	put := func(deadline int64, reply string) {
		o := once.Outcome{Deadline: deadline, RESP2: []byte(reply)}
		check(sh.Apply(appendPut(nil, testSlots.First, Outcomes, []byte("id"), o.Append(nil))))
	}
	put(60_000, "old")
	check(sh.Freeze(nil).Write())
	put(60_000+once.Retention.Milliseconds(), "new")
	twin := openShard(NewMemory(), testSlots)
	copyInto(twin, sh.Snapshot())
	var tx Tx
	var o once.Outcome
	check(twin.Read(&tx, testSlots.First, func() {
		stored := keptGet(&tx, Outcomes, []byte("id"))
		o, _ = once.Parse(stored)
	}))
	if string(o.RESP2) != "new" {
		t.Fatalf("the copy has %q", o.RESP2)
	}
}
