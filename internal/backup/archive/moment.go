package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/stream"
)

// These stand for a date in At.
const (
	// Latest is the last date that every shard has reached.
	Latest stream.Date = -1 - iota
	// Ends is no one date, but the end of each shard's log.
	Ends
)

// Forever is after every date.
const Forever stream.Date = math.MaxInt64

// A Moment is an archive as of a date. It has every write that was confirmed before then, and of each
// partition a prefix of its history. It leaves out the users who are known to have been erased since.
type Moment struct {
	*Archive
	// Date is, for Ends, the earliest of them.
	Date stream.Date
	// Scratch is the folder for sorting logs that do not fit in memory. The default is the system's.
	Scratch string
	// InParts says that its readers can take a large partition by its Parts.
	InParts bool
	// MostHeldBytes, unless zero, bounds what such a partition has beside its keys, which stays in memory. More gives ErrTooLarge.
	MostHeldBytes int
	// Advanced, unless nil, is told of the stored bytes that have been read, from any goroutine.
	Advanced func(bytes int64)

	// names are the chosen partitions, or nil for all.
	names        [][]byte
	ends, audits bool
	generations  map[topology.Shard]*Generation
	// holders picks the partitions of each generation that count, unless it audits.
	holders topology.ShardMap
}

// At returns the moment of a date, for some partitions or else for all. It looks only at their shards.
func (a *Archive) At(ctx context.Context, date stream.Date, names [][]byte) (*Moment, error) {
	m := &Moment{Archive: a, Date: date, names: names, ends: date == Ends, generations: map[topology.Shard]*Generation{}}
	ctx = surveying(ctx)
	byShard, moves, err := m.gather(ctx, date)
	if err != nil {
		return nil, err
	}
	shards := slices.Sorted(maps.Keys(byShard))
	found := make([]*Generation, len(shards))
	for i, shard := range shards {
		g := byShard[shard]
		if found[i] = g; date == Latest && int(shard) >= a.Shards && (g == nil || g.End.Date < moves[shard].Date) {
			return a.atLastInCommon(ctx, names, Forever, false)
		} else if g == nil {
			return nil, a.explainLack(ctx, shard, date)
		}
	}
	if date < 0 {
		m.Date = Forever
	}
	for _, g := range found {
		m.Date = min(m.Date, g.End.Date)
	}
	if date == Latest && slices.ContainsFunc(found, func(g *Generation) bool { return !g.Covers(m.Date) }) {
		return a.atLastInCommon(ctx, names, m.Date, slices.ContainsFunc(found, func(g *Generation) bool { return g.From <= m.Date && !g.Covers(m.Date) }))
	}
	m.holders = moves.mapAt(a.Topology(), m.cut())
	found = slices.DeleteFunc(found, func(g *Generation) bool {
		_, holds := m.holders.SlotsOf(g.Shard)
		return !holds || len(names) > 0 && !slices.ContainsFunc(names, func(name []byte) bool { return m.ShardOf(name) == g.Shard })
	})
	if err := inParallel(ctx, len(found), func(ctx context.Context, i int) (err error) {
		found[i], err = found[i].until(ctx, m.cut())
		return err
	}); err != nil {
		return nil, err
	}
	for _, g := range found {
		m.generations[g.Shard] = g
	}
	return m, nil
}

// atLastInCommon is for shards that have newer copies, or are new, which the others have yet to reach. It falls
// short of the date that they have all reached only if neither damage nor writes without a date are the cause.
func (a *Archive) atLastInCommon(ctx context.Context, names [][]byte, reached stream.Date, undated bool) (*Moment, error) {
	catalog, err := a.Catalog(ctx)
	if err != nil {
		return nil, err
	} else if latest := catalog.Latest(); latest >= reached || latest > 0 && catalog.Damage() == nil && !undated {
		return a.At(ctx, latest, names)
	} else if latest > 0 {
		return nil, catalog.lack(Latest)
	}
	return nil, errors.Join(catalog.Damage(), Lack(`the shards' backups have no moment in common: finish the backup, or take each shard's last with "--at end"`))
}

// A Lack says that an archive does not have a moment.
type Lack string

func (l Lack) Error() string { return string(l) }

func (a *Archive) explainLack(ctx context.Context, shard topology.Shard, date stream.Date) error {
	catalog, err := a.Catalog(ctx)
	if err != nil {
		return err
	} else if slices.Contains(catalog.Lacking(), shard) {
		return Lack(fmt.Sprint("the backup has no finished copy of shard ", shard))
	}
	return catalog.lack(date)
}

func (c Catalog) lack(date stream.Date) error {
	var spans []string
	for _, s := range c.Spans() {
		spans = append(spans, s.String())
	}
	lacking := FormatDate(date)
	if date < 0 {
		lacking = "its last writes, so choose a moment with --at"
	}
	return errors.Join(c.Damage(), Lack(fmt.Sprintf("the backup does not have %s; it has [%s]", lacking, strings.Join(spans[max(0, len(spans)-10):], ", "))))
}

// FormatDate writes a date as an operator would give it.
func FormatDate(d stream.Date) string { return d.Time().Format("2006-01-02T15:04:05.000Z") }

// String rounds inward, so that both ends can be given as dates.
func (s Span) String() string {
	return FormatDate(min(s.From+stream.Date(time.Millisecond-1), s.To)) + " to " + FormatDate(s.To)
}

// ShardsRead lists the shards that have the chosen partitions, in order.
func (m *Moment) ShardsRead() []topology.Shard { return slices.Sorted(maps.Keys(m.generations)) }

// EndOf returns the moment at which a generation ends, for its shard alone. Reading
// that also checks the lists of erasures, which only earlier moments need.
func (a *Archive) EndOf(g *Generation) *Moment {
	return &Moment{Archive: a, Date: g.End.Date, InParts: true, ends: true, audits: true, generations: map[topology.Shard]*Generation{g.Shard: g}}
}

func (m *Moment) cut() stream.Date {
	if m.ends {
		return Forever
	}
	return m.Date
}

// Bytes returns how much of the bucket a reading of some shards takes, if that is of all their partitions.
func (m *Moment) Bytes(ctx context.Context, shards []topology.Shard) (total int64, _ error) {
	sizes := make([]int64, len(shards))
	err := inParallel(ctx, len(shards), func(ctx context.Context, i int) error {
		g := m.generations[shards[i]]
		names, err := g.segmentsToEnd(ctx)
		sizes[i] = g.Copy.Bytes
		for _, s := range names {
			sizes[i] += s.bytes
		}
		return err
	})
	for _, size := range sizes {
		total += size
	}
	return total, err
}

// Reading names exactly what the moment has of a shard. A date does not: a write that was under way
// at that date may reach the log later, and so may a newer copy.
func (m *Moment) Reading(shard topology.Shard) string {
	g := m.generations[shard]
	return fmt.Sprintf(readingLayout, g.folder, firstFormat.Append(nil, &g.End))
}

const readingLayout = "%s %x"

// Fixed returns the moment of one shard as a Reading of it was, which may be of an earlier run.
func (m *Moment) Fixed(ctx context.Context, shard topology.Shard, reading string) (*Moment, error) {
	g := &Generation{archive: m.Archive, Shard: shard}
	var encoded []byte
	var end End
	if _, err := fmt.Sscanf(reading, readingLayout, &g.folder, &encoded); err != nil || wire.Decode(encoded, &end) != nil {
		return nil, fmt.Errorf("%.64q names no reading of shard %d", reading, shard)
	}
	g.From, _ = dateIn(strings.TrimPrefix(g.folder, shardFolder(shard)))
	fixed := *m
	fixed.generations = map[topology.Shard]*Generation{shard: g}
	err := g.Load(ctx)
	if g.End.Date, g.End.Cursor = end.Date, end.Cursor; err == nil {
		err = m.load(ctx, g.folder+copyName, &g.Copy)
	}
	return &fixed, g.explain(ctx, err)
}

// Cursor returns one from which a shard's stream has every write that the moment lacks, and some that it has.
func (m *Moment) Cursor(shard topology.Shard) stream.Cursor { return m.generations[shard].Copy.Cursor }

// BeganInFormat6 reports whether any of its copies did.
func (m *Moment) BeganInFormat6() bool {
	return slices.ContainsFunc(m.ShardsRead(), func(s topology.Shard) bool { return m.generations[s].Copy.Began <= firstFormat })
}
