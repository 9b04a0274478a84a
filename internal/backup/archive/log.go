package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// Append stores the entries that follow the generation's End, if any, and moves that. Each object
// is stored before the one that names it: the list of erasures, then the segment, and then the head.
func (g *Generation) Append(ctx context.Context, entries []stream.Entry, end End) (bytes int64, err error) {
	if end.Date = max(end.Date, g.End.Date); len(entries) > 0 {
		if slices.ContainsFunc(entries, func(e stream.Entry) bool { return !store.WellFormed(e.Effects) }) {
			return 0, errMalformed
		}
		s := &segment{entries, end, g.End.Date}
		name := s.name(g.archive.version())
		if err = new(s.tombstones()).save(ctx, g, name); err == nil {
			bytes, err = g.archive.save(ctx, g.folder+logFolder+name, s)
		}
	}
	if err == nil {
		_, err = g.archive.save(ctx, g.folder+headName, &end)
	}
	if err == nil {
		g.End = end
	}
	return bytes, err
}

// replay visits the entries up to End that are in force at a date, in an order in which they can be applied.
//
// A lane stops at its first entry that is dated later, or that follows a handoff which is left out.
// So each partition gets a prefix of its history, whatever the clocks said.
func (g *Generation) replay(ctx context.Context, at stream.Date, advanced func(int64), visit func(*stream.Entry) error) error {
	names, err := g.segmentsToEnd(ctx)
	if err != nil {
		return err
	}
	var stopped [topology.MaxRegions]bool
	var afterHole string
	seen, applied := g.Copy.Cursor, g.Copy.Cursor
	for name, fetched := range g.fetch(ctx, names) {
		s, err := fetched()
		if advanced(name.bytes); err != nil {
			return err
		} else if !seen.Covers(s.extent().from) { // another writer's may yet lead past it
			afterHole = cmp.Or(afterHole, name.name)
			continue
		}
		for j := range s.Entries {
			e := &s.Entries[j]
			if e.Position <= seen[e.Lane].Position {
				continue
			} else if around, found := g.undated[name.name]; found && e.Date == 0 && len(e.Effects) > 0 {
				e.Date = around.From + 1
			}
			if seen[e.Lane] = e.Point; stopped[e.Lane] || e.Date > at || e.Position > g.End.Cursor[e.Lane].Position || !applied.Covers(e.After) {
				stopped[e.Lane] = true
			} else if applied[e.Lane] = e.Point; len(e.Effects) > 0 {
				if err := visit(e); err != nil {
					return err
				}
			}
		}
	}
	if !seen.Covers(g.End.Cursor.Positions()) {
		return g.lacksSegment(afterHole)
	}
	return nil
}

func (g *Generation) lacksSegment(before string) error {
	return fmt.Errorf("%w: %s%s lacks a segment before %s", ErrDamaged, g.folder, logFolder, cmp.Or(before, "its end"))
}

// segmentsToEnd lists those that may have entries up to End, whatever has been stored since.
func (g *Generation) segmentsToEnd(ctx context.Context) ([]segmentName, error) {
	names, err := g.segments(ctx, 0)
	return slices.DeleteFunc(names, func(s segmentName) bool { return s.first >= g.End.Cursor.Count() }), err
}

// until returns the generation with an End that is no further than a date needs.
func (g *Generation) until(ctx context.Context, at stream.Date) (*Generation, error) {
	if g.End.Date <= at {
		return g, nil
	}
	names, err := g.segmentsToEnd(ctx)
	for i := 0; i < len(names) && err == nil; i++ {
		if names[i].date <= at || names[i].date > g.End.Date {
			continue
		}
		var s segment
		if err = g.archive.load(ctx, g.folder+logFolder+names[i].name, &s); err == nil && g.End.Cursor.Covers(s.End.Cursor.Positions()) {
			shorter := *g
			shorter.End = s.End
			return &shorter, nil
		}
	}
	return g, err
}
