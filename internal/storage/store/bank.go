package store

// A range of slots has two banks, each of them a Shard. One is live. The other is the spare,
// in which a copy is staged until it is whole. A checkpoint covers both, all or nothing, and
// records which is live. So a switch moves no data.

// Spare returns the other bank.
func (sh *Shard) Spare() *Shard { return sh.spare }

// Switch erases this bank, and returns the other, which is now the live one. That becomes
// durable with its next checkpoint.
func (sh *Shard) Switch() *Shard {
	sh.spare.warm.Store(sh.warm.Swap(false))
	sh.spare.forgetDamage() // which a reader of its earlier data may have met
	sh.Erase()
	return sh.spare
}

// stagedMark begins the cursors of the second part of a Both. No slot's key does.
const stagedMark = 0xff

// Both is a snapshot of a live bank, and then of its spare.
type Both struct{ live, spare *Snapshot }

// SnapshotBoth captures both banks.
func (sh *Shard) SnapshotBoth() Both { return Both{sh.Snapshot(), sh.spare.Snapshot()} }

// SnapshotSpare is SnapshotBoth, with nothing in place of the live bank.
func (sh *Shard) SnapshotSpare() Both { return Both{&Snapshot{bounds: sh.bounds}, sh.spare.Snapshot()} }

// BankAt returns the bank that the chunk of a Both at a cursor belongs in.
func (sh *Shard) BankAt(cursor []byte) *Shard {
	if staged(cursor) {
		return sh.spare
	}
	return sh
}

func staged(cursor []byte) bool { return len(cursor) > 0 && cursor[0] == stagedMark }

// Chunk is as for a Snapshot. No chunk has data of both banks.
func (b Both) Chunk(cursor []byte, maxBytes int) (effects, next []byte, err error) {
	if !staged(cursor) {
		if effects, next, err = b.live.Chunk(cursor, maxBytes); len(next) == 0 {
			next = []byte{stagedMark}
		}
	} else if effects, next, err = b.spare.Chunk(cursor[1:], maxBytes); len(next) > 0 {
		next = append([]byte{stagedMark}, next...)
	}
	return effects, next, err
}

// Share is as for a Snapshot, but knows only the live bank.
func (b Both) Share(cursor []byte) float64 {
	if staged(cursor) {
		return 1
	}
	return b.live.Share(cursor)
}

// Close releases both snapshots.
func (b Both) Close() {
	b.live.Close()
	b.spare.Close()
}
