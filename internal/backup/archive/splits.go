package archive

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/split"
	"github.com/homestead-db/homestead/internal/core/stream"
)

// While a split moves a range of slots, two shards' backups have it. A moment takes it from the new shard if that
// was open by then, and otherwise from the former. Between the close and the opening both have the same.
//
// Every End has the dates that its shard knew of. So a log that reaches past a close names the new shard, whose
// log must then reach the moment too, if only to show that it was not open yet.

// Moves are a shard's, in a form that can be compared.
type Moves string

type moveList []stream.Move

func (l *moveList) Code(c *wire.Codec) {
	wire.Slice(c, (*[]stream.Move)(l), topology.Slots, (*stream.Move).Code)
}

// With adds those of a response, which may be of a replica that is behind the last.
func (m Moves) With(news []stream.Move) Moves {
	if len(news) == 0 {
		return m
	}
	all := moves{}
	all.add(append(m.list(), news...))
	var sorted moveList
	for _, move := range all {
		sorted = append(sorted, move)
	}
	slices.SortFunc(sorted, func(a, b stream.Move) int { return int(a.To) - int(b.To) })
	return Moves(split.Since.Append(nil, &sorted))
}

// Names reports whether a new shard's slots have been closed in its parent.
func (m Moves) Names(shard topology.Shard) bool {
	return slices.ContainsFunc(m.list(), func(move stream.Move) bool { return move.To == shard })
}

func (m Moves) list() (l moveList) {
	_ = wire.Decode([]byte(m), &l) // it is empty, or was sealed
	return l
}

// moves has each new shard's opening, or else its close.
type moves map[topology.Shard]stream.Move

// add keeps the earliest, as a shard that has lost data may go through both again.
func (all moves) add(news []stream.Move) {
	for _, m := range news {
		if old, known := all[m.To]; !known || m.Open && !old.Open || m.Open == old.Open && m.Date < old.Date {
			all[m.To] = m
		}
	}
}

// needs returns the first date for which each shard's backup is, of those that have had slots.
func (all moves) needs(founding int) map[topology.Shard]stream.Date {
	from := map[topology.Shard]stream.Date{}
	for shard, m := range all {
		from[shard] = m.Date
	}
	for shard := range topology.Shard(founding) {
		from[shard] = 0
	}
	return from
}

// mapAt returns the shards that have the slots as of a date.
func (all moves) mapAt(cluster *topology.Cluster, date stream.Date) topology.ShardMap {
	splits := 0
	for shard := range all {
		splits = max(splits, cluster.SplitOf(shard))
	}
	return cluster.MapAfter(splits, func(s topology.Shard) bool { return all[s].Open && all[s].Date <= date })
}

// sawOpening reports whether a new shard's generation goes as far as that.
func (g *Generation) sawOpening() bool {
	return g.End.Moves.Names(g.Shard)
}

// mayHaveSweptBy reports whether the shard may by some date be deleting slots that it has given away.
func (g *Generation) mayHaveSweptBy(date stream.Date) bool {
	return slices.ContainsFunc(g.End.Moves.list(), func(m stream.Move) bool { return m.To != g.Shard && m.Open && m.Date <= date })
}

// AllShards lists the founding shards, and those of every split that the archive has any of.
func (a *Archive) AllShards(ctx context.Context) ([]topology.Shard, error) {
	cluster, splits := a.Topology(), 0
	names, err := a.names(ctx, shardsFolder)
	for _, name := range names {
		if n, err := strconv.ParseUint(strings.TrimSuffix(name, "/"), 10, 16); err == nil && cluster.CanHave(topology.Shard(n)) {
			splits = max(splits, cluster.SplitOf(topology.Shard(n)))
		}
	}
	return cluster.ShardsAfter(splits), err
}

// mayHaveChosen reports whether a shard was made for the slot of any chosen partition.
func (m *Moment) mayHaveChosen(shard topology.Shard) bool {
	slots := m.Topology().SlotsOf(shard)
	return len(m.names) == 0 || slices.ContainsFunc(m.names, func(name []byte) bool { return slots.Has(partition.Slot(name)) })
}

// ShardOf returns the shard that has a partition at the moment.
func (m *Moment) ShardOf(name []byte) topology.Shard { return m.holders.ShardOf(partition.Slot(name)) }

// ShardCount returns how many are known to have slots. A backup that is still being written may yet show that there were more.
func (m *Moment) ShardCount() int { return len(m.holders.Shards()) }

// gather finds a generation for each shard that the moment needs. That is nil if it has none.
func (m *Moment) gather(ctx context.Context, date stream.Date) (map[topology.Shard]*Generation, moves, error) {
	shards, err := m.AllShards(ctx)
	if err != nil {
		return nil, nil, err
	}
	shards = slices.DeleteFunc(shards, func(s topology.Shard) bool { return !m.mayHaveChosen(s) })
	found := make([]*Generation, len(shards))
	if err := inParallel(ctx, len(shards), func(ctx context.Context, i int) (err error) {
		if date < 0 {
			found[i], err = m.last(ctx, shards[i])
		} else {
			found[i], err = m.covering(ctx, shards[i], date)
		}
		return err
	}); err != nil {
		return nil, nil, err
	}
	byShard, all := map[topology.Shard]*Generation{}, moves{}
	for i, g := range found {
		if byShard[shards[i]] = g; g != nil {
			all.add(g.End.Moves.list())
		}
	}
	needed := map[topology.Shard]*Generation{}
	for shard, from := range all.needs(m.Shards) {
		if (date < 0 || from <= date) && m.mayHaveChosen(shard) {
			needed[shard] = byShard[shard]
		}
	}
	return needed, all, nil
}

// kin returns the other shards in which a shard's users may have been erased: all that have got slots of it,
// and its parent, if that one's backup may go further than what was copied into this.
func (m *Moment) kin(ctx context.Context, shard topology.Shard) ([]topology.Shard, error) {
	cluster := m.Topology()
	all, err := m.AllShards(ctx)
	return slices.DeleteFunc(all, func(other topology.Shard) bool {
		if other < shard {
			return other != cluster.ParentOf(shard) || m.generations[shard].sawOpening()
		}
		return other == shard || !cluster.SlotsOf(shard).Has(cluster.SlotsOf(other).First)
	}), err
}
