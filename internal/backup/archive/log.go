package archive

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A segment is the entries between two cursors.
type segment struct {
	Entries []stream.Entry
	End     End
}

func (s *segment) Code(c *wire.Codec) {
	c.Stamp()
	wire.Slice(c, &s.Entries, math.MaxInt, (*stream.Entry).Code)
	(*stream.Watermark)(&s.End).Code(c)
}

// A segmentName has the counts of a segment's two cursors, and the date of its end. Each begins
// where the copy or a segment with an earlier name ends, whoever wrote that.
type segmentName struct {
	from, to uint64
	date     stream.Date
	bytes    int64
}

const segmentPattern = "%016x-%016x-%016x"

func (s segmentName) String() string { return fmt.Sprintf(segmentPattern, s.from, s.to, int64(s.date)) }

func (g *Generation) segments(ctx context.Context, after string) (names []segmentName, _ error) {
	found, err := g.archive.bucket.List(ctx, g.folder+logFolder, after)
	for _, o := range found {
		s := segmentName{bytes: o.Bytes}
		if _, err := fmt.Sscanf(o.Name, segmentPattern, &s.from, &s.to, &s.date); err == nil && s.String() == o.Name {
			names = append(names, s)
		}
	}
	return names, err
}

// Append stores the entries that follow the generation's End, if any, and moves that.
func (g *Generation) Append(ctx context.Context, entries []stream.Entry, end End) (bytes int64, err error) {
	if end.Date = max(end.Date, g.End.Date); len(entries) > 0 {
		name := segmentName{from: g.End.Cursor.Count(), to: end.Cursor.Count(), date: end.Date}.String()
		var erased tombstones
		for i := range entries {
			if !store.WellFormed(entries[i].Effects) {
				return 0, errMalformed
			}
			erased.gather(entries[i].Effects)
		}
		if err = erased.save(ctx, g, name); err == nil {
			bytes, err = g.archive.save(ctx, g.folder+logFolder+name, &segment{entries, end})
		}
	}
	// A head spares a reader the listing of the log, and is all that an idle shard writes.
	const headInterval = stream.Date(time.Minute)
	if err == nil && (len(entries) == 0 || end.Date/headInterval != g.End.Date/headInterval) {
		_, err = g.archive.save(ctx, g.folder+headName, &end)
	}
	if err == nil {
		g.End = end
	}
	return bytes, err
}

// replay visits the entries that are in force at a date, in an order in which they can be applied.
//
// A lane stops at its first entry that is dated later, or that follows a handoff which is left out.
// So each partition gets a prefix of its history, whatever the clocks said.
func (g *Generation) replay(ctx context.Context, names []segmentName, at stream.Date, advanced func(int64), visit func(*stream.Entry) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var ahead []future[*segment]
	var aheadBytes int64
	var stopped [topology.MaxRegions]bool
	seen, applied := g.Copy.Cursor, g.Copy.Cursor
	for i, name := range names {
		for next := i + len(ahead); next < len(names) && len(ahead) < parallelReads && aheadBytes < int64(runBytes); next++ {
			aheadBytes, ahead = aheadBytes+names[next].bytes, append(ahead, begin(func() (*segment, error) {
				s := new(segment)
				return s, g.archive.load(ctx, g.folder+logFolder+names[next].String(), s)
			}))
		}
		s, err := ahead[0]()
		if ahead[0], ahead, aheadBytes = nil, ahead[1:], aheadBytes-name.bytes; err != nil {
			return err
		}
		advanced(name.bytes)
		for j := range s.Entries {
			e := &s.Entries[j]
			if e.Position <= seen[e.Lane].Position {
				continue
			} else if e.Position > seen[e.Lane].Position+1 {
				return g.lacksSegment(name.String())
			}
			if seen[e.Lane] = e.Point; stopped[e.Lane] || e.Date > at || g.fixed && e.Position > g.End.Cursor[e.Lane].Position || !applied.Covers(e.After) {
				stopped[e.Lane] = true
			} else if applied[e.Lane] = e.Point; len(e.Effects) > 0 {
				if err := visit(e); err != nil {
					return err
				}
			}
		}
		if !seen.Covers(s.End.Cursor.Positions()) {
			return g.lacksSegment(name.String())
		}
	}
	if (g.fixed || len(names) == 0 || names[len(names)-1].date <= at) && !seen.Covers(g.End.Cursor.Positions()) {
		return g.lacksSegment("its end")
	}
	return nil
}

func (g *Generation) lacksSegment(before string) error {
	return fmt.Errorf("%w: %s%s lacks a segment before %s", ErrDamaged, g.folder, logFolder, before)
}

// segmentsUntil lists those that a date needs. Whatever follows them was confirmed after it.
func (g *Generation) segmentsUntil(ctx context.Context, at stream.Date) ([]segmentName, error) {
	names, err := g.segments(ctx, "")
	if g.fixed {
		return slices.DeleteFunc(names, func(s segmentName) bool { return s.from >= g.End.Cursor.Count() }), err
	}
	for i, s := range names {
		if s.date > at {
			return names[:i+1], err
		}
	}
	return names, err
}
