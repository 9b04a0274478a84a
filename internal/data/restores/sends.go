package restores

import (
	"bytes"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/data/sends"
	"github.com/homestead-db/homestead/internal/storage/store"
)

func loadCounter(tx *engine.Tx, counter []byte) error {
	if stored, _ := tx.Load(store.Members, tx.OwnKey(layout.CounterPrefix)); !bytes.Equal(stored, counter) {
		return errLoadSends
	}
	return nil
}

// CounterWrite returns the one that stores a Load's Counter.
func CounterWrite(name, counter []byte) store.Write {
	return store.Write{Slot: partition.Slot(name), Space: store.Members, Key: append([]byte(layout.CounterPrefix), name...), Value: counter}
}

// loadOfSends stores such a write for a whole restore, or a counter for an import. That counts as a send, since the source's
// counter misses what format 6 has received, and one that is here may be from before the source's latest sends.
func loadOfSends(tx *engine.Tx, w store.Write) error {
	if name, _ := layout.Owner(w.Slot, w.Space, w.Key); !bytes.Equal(name, tx.Env.Partition) {
		return errLoadMalformed
	} else if sends.IsCounter(w) && !tx.Env.Fenced {
		sends.AdvanceCounter(tx)
		return nil
	}
	if bytes.HasPrefix(w.Key, []byte(layout.OutboxPrefix)) {
		var s event.Send
		if event.Decode(w.Value, &s) != nil || !bytes.Equal(s.From, tx.Env.Partition) || !bytes.Equal(w.Key, sends.OutboxKey(tx, s.Number)) {
			return errLoadMalformed
		}
		s.Restored = true
		w.Value = event.Encode(&s)
		tx.Emit(event.Restored, nil)
	}
	tx.Put(w.Space, w.Key, w.Value)
	return nil
}
