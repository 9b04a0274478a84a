package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/store"
)

var errMalformed = errors.New("a replica sent malformed effects")

// sorters passes empty ones from one shard's copy to the next.
var sorters = sync.Pool{New: func() any { return new(sorter) }}

// A CopyWriter stores a snapshot's chunks as a generation's copy. It fills one run while it stores the two before,
// as one connection to a bucket is slower than a node.
type CopyWriter struct {
	generation     *Generation
	wanted         func(name []byte) bool
	filling, spare *sorter
	sealing        future[run]
	storing        [2]future[run] // the last runs
	index          index
	tombstones     tombstones

	// owners has the partition of each large value in a slot. A snapshot gives a slot's keys and loading lists before their members.
	slot    topology.Slot
	owners  map[uint64][]byte
	effects []byte
}

// NewCopyWriter returns a writer of the partitions that are wanted, or of all if that is nil.
func (g *Generation) NewCopyWriter(wanted func(name []byte) bool) *CopyWriter {
	return &CopyWriter{generation: g, wanted: wanted, filling: sorters.Get().(*sorter), spare: sorters.Get().(*sorter), owners: map[uint64][]byte{}}
}

// Add takes the snapshot's next chunk.
func (w *CopyWriter) Add(ctx context.Context, chunk []byte) error {
	if !store.WellFormed(chunk) {
		return errMalformed
	}
	w.tombstones.gather(chunk)
	for put := range store.Writes(chunk) {
		if name, found := w.ownerOf(put); found && (w.wanted == nil || w.wanted(name)) {
			w.effects = store.AppendPut(w.effects[:0], put)
			w.filling.add(name, w.effects)
		}
		if w.filling.full() {
			if err := w.flush(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *CopyWriter) ownerOf(put store.Write) (name []byte, found bool) {
	name, id := layout.Owner(put.Slot, put.Space, put.Key)
	if id != 0 {
		name, found = w.owners[id]
		return name, found && put.Slot == w.slot
	}
	for _, id := range layout.SpreadIDs(put.Space, put.Key, put.Value) {
		if put.Slot != w.slot {
			w.slot = put.Slot
			clear(w.owners)
		}
		w.owners[id] = append([]byte{}, name...)
	}
	return name, isUsers(put.Slot, name)
}

// isUsers tells a user's partition from the cluster's own, and from a floor: neither is named after its slot.
func isUsers(slot topology.Slot, name []byte) bool {
	return !partition.IsFloor(name) && len(partition.Of(name)) == len(name) && partition.Slot(name) == slot
}

func (w *CopyWriter) flush(ctx context.Context) error {
	if err := w.awaitSealing(); err != nil || len(w.filling.spans) == 0 {
		return err
	}
	g, full, before := w.generation, w.filling, w.storing[0]
	name := fmt.Sprintf("%s%s%06d", g.folder, partsFolder, len(w.index))
	sealing := begin(func() (run, error) {
		if before != nil { // which is of this sorter's last
			if _, err := before(); err != nil {
				return run{}, err
			}
		}
		return full.seal(&g.archive.objects, name), nil
	})
	w.filling, w.spare, w.sealing = w.spare, full, sealing
	w.storing = [...]future[run]{w.storing[1], begin(func() (r run, err error) {
		if r, err = sealing(); err == nil {
			err = g.archive.bucket.Put(ctx, name, full.sealed)
		}
		return r, err
	})}
	return nil
}

func (w *CopyWriter) awaitSealing() error {
	if w.sealing == nil {
		return nil
	}
	r, err := w.sealing()
	w.sealing, w.index = nil, append(w.index, r)
	return err
}

// Wait returns once nothing is being stored.
func (w *CopyWriter) Wait() error {
	err := w.awaitSealing()
	for _, stored := range w.storing {
		if stored != nil {
			_, failure := stored()
			err = cmp.Or(err, failure)
		}
	}
	return err
}

// Close stores the rest, and returns the size of it all. The generation is then ready for Finish.
func (w *CopyWriter) Close(ctx context.Context) (bytes int64, err error) {
	g := w.generation
	if err := errors.Join(w.flush(ctx), w.Wait(), w.tombstones.save(ctx, g, copyName)); err != nil {
		return 0, err
	}
	if g.Copy.Erasures = noErasures; len(w.tombstones) > 0 {
		g.Copy.Erasures = someErasures
	}
	sorters.Put(w.filling)
	sorters.Put(w.spare)
	w.filling, w.spare = nil, nil
	bytes, err = g.archive.save(ctx, g.folder+indexName, &w.index)
	for _, r := range w.index {
		bytes += r.bytes()
	}
	return bytes, err
}

// Finish makes the generation count, once its copy is stored and its log has reached its From.
func (g *Generation) Finish(ctx context.Context, copyBytes int64) error {
	g.Copy.Bytes = copyBytes
	_, err := g.archive.save(ctx, g.folder+headName, &head{End: g.End})
	if err == nil {
		_, err = g.archive.save(ctx, g.folder+copyName, &g.Copy)
	}
	if g.Finished = err == nil; err != nil {
		return err
	}
	return g.StoreReceipt(ctx)
}
