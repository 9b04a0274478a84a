package store

import (
	"context"
	"encoding/binary"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// A range of slots has two banks, each of them a Shard. One is live. The other is the spare,
// in which a copy is staged until it is whole. A checkpoint covers both, all or nothing, and
// records which is live. So a switch moves no data.

// Spare returns the other bank.
func (sh *Shard) Spare() *Shard { return sh.spare }

// Switch erases this bank, and returns the other, which is now the live one. That becomes
// durable with its next checkpoint.
func (sh *Shard) Switch() *Shard {
	sh.spare.warm.Store(sh.warm.Swap(false))
	sh.spare.damage.Store(nil) // which a reader of its earlier data may have met
	sh.Erase()
	return sh.spare
}

func (sh *Shard) base() base {
	if sh.upper {
		return watchedBase{upperBase{sh.store.base}, sh}
	}
	return watchedBase{sh.store.base, sh}
}

// span returns where the bank really is.
func (sh *Shard) span() span {
	if sh.upper {
		return spanOf(sh.bounds).raised()
	}
	return spanOf(sh.bounds)
}

// raise returns a key of the upper bank, whose slots follow all those of the lower.
func raise(key []byte) []byte {
	raised := binary.BigEndian.AppendUint16(make([]byte, 0, len(key)), uint16(slotOfKey(key)+topology.Slots))
	return append(raised, key[slotKeyBytes:]...)
}

func (s span) raised() span { return span{raise(s.start), raise(s.end)} }

// An upperBase reads the upper bank. Its iterators return raised keys.
type upperBase struct{ base }

func (u upperBase) get(key []byte, found func([]byte)) error { return u.base.get(raise(key), found) }
func (u upperBase) size(within span) (int64, error)          { return u.base.size(within.raised()) }
func (u upperBase) merge(ctx context.Context, within span) error {
	return u.base.merge(ctx, within.raised())
}

func (u upperBase) pin(within span) (pinned, error) {
	p, err := u.base.pin(within.raised())
	if err != nil {
		return nil, err
	}
	return upperPinned{p}, nil
}

type upperPinned struct{ pinned }

func (u upperPinned) iterate(within span) (iterator, error) { return u.pinned.iterate(within.raised()) }

type upperBatch struct{ batch }

func (u upperBatch) Set(key, value []byte) error { return u.batch.Set(raise(key), value) }
func (u upperBatch) Delete(key []byte) error     { return u.batch.Delete(raise(key)) }
func (u upperBatch) DeleteRange(start, end []byte) error {
	return u.batch.DeleteRange(raise(start), raise(end))
}

// stagedMark begins the cursors of the second part of a Both. No slot's key does.
const stagedMark = 0xff

// Both is a snapshot of a live bank, and then of its spare.
type Both struct{ live, spare *Snapshot }

// SnapshotBoth captures both banks.
func (sh *Shard) SnapshotBoth() Both { return Both{sh.Snapshot(), sh.spare.Snapshot()} }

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
