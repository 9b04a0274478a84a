package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/storage/bucket"
)

// While a split moves a range of slots, two shards' backups have it. A moment takes it from the new shard if that
// was open by then, and otherwise from the former. Between the close and the opening both have the same.
//
// A follower stores each of the two dates before any entry that follows it, and the former shard's stores the opening
// before the deletions. So while only the close is known, a later moment needs the new shard's log too, to show that it was not open.

const movesFolder = "moves/"

type storedMove struct{ stream.Move }

func (m *storedMove) Code(c *wire.Codec) {
	c.Stamp()
	m.Move.Code(c)
}

// NoteMove stores a date, unless the archive has it.
func (a *Archive) NoteMove(ctx context.Context, m stream.Move) error {
	name := fmt.Sprintf("%s%05d-closed", movesFolder, m.To)
	if m.Open {
		name = fmt.Sprintf("%s%05d-opened", movesFolder, m.To)
	}
	err := a.load(ctx, name, new(storedMove))
	if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, ErrDamaged) {
		_, err = a.save(ctx, name, &storedMove{m})
	}
	return err
}

// moves has each new shard's opening, or else its close.
type moves map[topology.Shard]stream.Move

func (a *Archive) moves(ctx context.Context) (moves, error) {
	found, err := a.bucket.List(ctx, movesFolder, "")
	if err != nil {
		return nil, err
	}
	stored := make([]storedMove, len(found))
	err = inParallel(ctx, len(found), func(ctx context.Context, i int) error {
		if found[i].Name[0] == '.' { // a file that is being written
			return nil
		}
		return a.load(ctx, movesFolder+found[i].Name, &stored[i])
	})
	all := moves{}
	for _, m := range stored {
		if m.Date != 0 && !all[m.To].Open {
			all[m.To] = m.Move
		}
	}
	return all, err
}

// mapsAt returns the shards that have the slots as of a date, and those whose logs must reach it.
func (all moves) mapsAt(cluster *topology.Cluster, date stream.Date) (holders, witnesses *topology.SlotMap) {
	splits := 0
	for shard := range all {
		splits = max(splits, cluster.SplitOf(shard))
	}
	passed := func(s topology.Shard) bool { return all[s].Date != 0 && (all[s].Date <= date || date < 0) }
	return cluster.MapAfter(splits, func(s topology.Shard) bool { return passed(s) && all[s].Open }), cluster.MapAfter(splits, passed)
}

// kin returns the shards in which a shard's users may have been erased: itself, all that have got slots of it since,
// and its parent, whose backup may go further than the part of it that has been copied.
func (all moves) kin(cluster *topology.Cluster, shard topology.Shard) []topology.Shard {
	found := slices.Compact([]topology.Shard{shard, cluster.ParentOf(shard)})
	for heir := range all {
		if heir > shard && cluster.SlotsOf(shard).Has(cluster.SlotsOf(heir).First) {
			found = append(found, heir)
		}
	}
	return found
}
