package store

import "testing"

func TestDraftBuildsOnPendingWrites(t *testing.T) {
	sh, key := openShard(NewMemory(), testSlots), []byte("key")
	p, tx := sh.NewPending(), new(Tx)
	commit := func(tag uint64, write func()) []byte {
		p.Begin(tx, testSlots.First)
		write()
		defer func() { check(tx.End()) }()
		return p.Commit(tx, tag, nil)
	}
	first := commit(1, func() { tx.Put(Records, key, []byte("pending")) })
	draft := must(p.Fork(testSlots.First).Draft(tx, func() {
		value, _ := tx.Get(Records, key)
		tx.Put(Records, key, append(value, ", drafted"...))
	}))
	check(sh.Apply(append(first, commit(2, func() { tx.Redo(&draft) })...)))
	if got := must(dump(sh))[contentKey(testSlots.First, Records, key)]; got != "pending, drafted" || tx.DependsOn() != 1 {
		t.Fatalf("the key has %q, and depended on write %d", got, tx.DependsOn())
	}
}
