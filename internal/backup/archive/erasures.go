package archive

import (
	"context"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/redis/command"
	"github.com/homestead-db/homestead/internal/storage/once"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// An erasure leaves a tombstone among a shard's data, for good. A generation has a list of those
// that its copy and its log have, so a reader of an earlier date finds them without reading either.

// tombstones are the effects that put some.
type tombstones []byte

func (t *tombstones) Code(c *wire.Codec) {
	c.Stamp()
	c.Bytes((*[]byte)(t))
}

func (t *tombstones) gather(effects []byte) {
	for w := range store.Writes(effects) {
		if _, _, erased := erasureIn(w); erased {
			*t = store.AppendPut(*t, w)
		}
	}
}

func erasureIn(w store.Write) (name []byte, atMillis int64, erased bool) {
	if !w.Put {
		return nil, 0, false
	}
	return command.Erasure(w.Slot, w.Space, w.Key, w.Value)
}

func (t *tombstones) save(ctx context.Context, g *Generation, name string) (err error) {
	if len(*t) > 0 {
		_, err = g.archive.save(ctx, g.folder+erasedFolder+name, t)
	}
	return err
}

// An erasure is a partition's last.
type erasure struct {
	atMillis  int64
	tombstone store.Write
}

// erasures returns all that a shard is known to have had since a generation began, by partition.
func (a *Archive) erasures(ctx context.Context, shard topology.Shard, since *Generation) (map[string]erasure, error) {
	generations, err := a.Generations(ctx, shard)
	if err != nil {
		return nil, err
	}
	var names []string
	for _, g := range generations {
		if g.From < since.From {
			continue
		}
		found, err := a.bucket.List(ctx, g.folder+erasedFolder, "")
		if err != nil {
			return nil, err
		}
		for _, o := range found {
			if o.Name[0] != '.' { // a file that is being written
				names = append(names, g.folder+erasedFolder+o.Name)
			}
		}
	}
	lists := make([]tombstones, len(names))
	if err := inParallel(ctx, len(names), func(ctx context.Context, i int) error { return a.load(ctx, names[i], &lists[i]) }); err != nil {
		return nil, err
	}
	all := map[string]erasure{}
	for _, list := range lists {
		for w := range store.Writes(list) {
			if name, at, _ := erasureIn(w); at >= all[string(name)].atMillis {
				all[string(name)] = erasure{at, w}
			}
		}
	}
	return all, nil
}

// without returns a partition's effects as they are, if those have its last erasure behind them. If not, all
// that is left is its tombstone, its ONCE ids without their replies, and what makes sends run once.
func (e *erasure) without(effects []byte) (_ []byte, dropped bool) {
	left := store.AppendPut(nil, e.tombstone)
	for w := range store.Writes(effects) {
		if _, at, erased := erasureIn(w); erased && at >= e.atMillis {
			return effects, false
		} else if w.Space == store.Outcomes && !once.IsMarker(w.Key) {
			w.Value = once.Redacted(w.Value)
			left = store.AppendPut(left, w)
		} else if command.IsOfSends(w) {
			left = store.AppendPut(left, w)
		}
	}
	return left, true
}

// notesErasure reports whether the lists have a partition's tombstone, if it has one.
func (r *reading) notesErasure(p *Partition) bool {
	for w := range store.Writes(p.Effects) {
		if _, at, erased := erasureIn(w); erased {
			return r.erased[string(p.Name)].atMillis >= at
		}
	}
	return true
}
