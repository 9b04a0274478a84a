package store

import (
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/storage/history"
	"github.com/homestead-db/homestead/internal/storage/offload"
)

func TestASendThatIsSettledAfterAPurgeAndARestartCallsForAnother(t *testing.T) {
	const erasedAtMillis = 1 << 40
	x := newTiered(t, vfs.NewCrashableMem(), offload.AsItIs)
	check(x.Apply(appendPut(nil, testSlots.First+1, Members, []byte(TombstonePrefix+"bob"), binary.AppendUvarint(nil, erasedAtMillis))))
	check(x.Freeze(nil).Write())
	erasures, _ := x.debt.Due()
	x.debt.Pay(erasures)
	check(x.debt.Save())
	check(history.SyncDir(x.disk, x.dir))
	x.restart()
	for _, sentAtMillis := range []uint64{erasedAtMillis + 1, erasedAtMillis} {
		number := binary.BigEndian.AppendUint64(nil, sentAtMillis*SendsPerMilli)
		var tx Tx
		pending := x.NewPending()
		pending.Begin(&tx, testSlots.First)
		tx.Delete(Members, append([]byte(OutboxPrefix), number[1:]...))
		effects := pending.Commit(&tx, 1, nil)
		check(tx.End())
		check(x.Apply(effects))
		check(x.Freeze(nil).Write())
		if _, due := x.debt.Due(); due != (sentAtMillis == erasedAtMillis) {
			t.Errorf("with a send of %d ms after the erasure, a purge is due: %t", sentAtMillis-erasedAtMillis, due)
		}
	}
}
