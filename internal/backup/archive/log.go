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

// Append stores the entries that follow the generation's End, if any, and moves that.
func (g *Generation) Append(ctx context.Context, entries []stream.Entry, end End) (bytes int64, _ error) {
	s, err := g.nextSegment(entries, end)
	if err != nil {
		return 0, err
	} else if g.member == nil {
		return g.store(ctx, s)
	} else if bytes, err = g.member.bypass(ctx, s); err == nil {
		g.End = s.End
	}
	return bytes, err
}

func (g *Generation) nextSegment(entries []stream.Entry, end End) (*segment, error) {
	if slices.ContainsFunc(entries, func(e stream.Entry) bool { return !store.WellFormed(e.Effects) }) {
		return nil, errMalformed
	}
	end.Date = max(end.Date, g.End.Date)
	return &segment{entries, end, g.End.Date}, nil
}

// store puts each object before the one that names it: the list of erasures, then the segment, and then the head.
func (g *Generation) store(ctx context.Context, s *segment) (bytes int64, err error) {
	if len(s.Entries) > 0 {
		name := s.name(g.archive.version())
		if err = new(s.tombstones()).save(ctx, g, name); err == nil {
			bytes, err = g.archive.save(ctx, g.folder+logFolder+name, s)
		}
	}
	if err == nil {
		_, err = g.archive.save(ctx, g.folder+headName, &head{s.End, g.journal})
	}
	if err == nil {
		g.End = s.End
	}
	return bytes, err
}

// replay visits the entries up to End that are in force at a date, in an order in which they can be applied.
//
// A lane stops at its first entry that is dated later, or that follows a handoff which is left out.
// So each partition gets a prefix of its history, whatever the clocks said.
func (g *Generation) replay(ctx context.Context, at stream.Date, advanced func(int64), visit func(*stream.Entry) error) error {
	var stopped [topology.MaxRegions]bool
	var afterHole string
	seen, applied := g.Copy.Cursor, g.Copy.Cursor
	take := func(name string, s *segment) error {
		if !seen.Covers(s.extent().from) { // another writer's may yet lead past it
			afterHole = cmp.Or(afterHole, name)
			return nil
		}
		for j := range s.Entries {
			e := &s.Entries[j]
			if e.Position <= seen[e.Lane].Position {
				continue
			} else if around, found := g.undated[name]; found && e.Date == 0 && len(e.Effects) > 0 {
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
		return nil
	}
	taken := map[string]bool{}
	takeLog := func() error {
		names, err := g.segmentsToEnd(ctx)
		if err != nil {
			return err
		}
		for name, fetched := range g.fetch(ctx, slices.DeleteFunc(names, func(s segmentName) bool { return taken[s.name] })) {
			s, err := fetched()
			if advanced(name.bytes); err == nil {
				taken[name.name], err = true, take(name.name, s)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	err := takeLog()
	if err == nil && !seen.Covers(g.End.Cursor.Positions()) && len(g.journals()) > 0 {
		var pieces []piece
		if pieces, err = g.journaled(ctx); err == nil {
			err = takeLog() // which by now has whatever was overwritten
		}
		for i := 0; i < len(pieces) && err == nil; i++ {
			err = take("", &pieces[i].segment)
		}
	}
	if err == nil && !seen.Covers(g.End.Cursor.Positions()) {
		return g.lacksSegment(afterHole)
	}
	return err
}

func (g *Generation) lacksSegment(before string) error {
	return fmt.Errorf("%w: %s%s lacks a segment before %s", ErrDamaged, g.folder, logFolder, cmp.Or(before, "its end"))
}

// segmentsToEnd lists those that may have entries up to End, whatever has been stored since.
func (g *Generation) segmentsToEnd(ctx context.Context) ([]segmentName, error) {
	names, _, err := g.segments(ctx, 0)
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
