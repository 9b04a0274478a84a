package archive

import (
	"maps"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/stream"
)

// A home that cannot tell the date still takes writes, and their entries have none. Such an entry lies between the dated
// ones of its lane, and within its segment's dates. No moment in between can be read, as it may or may not have the entry.

// clockAllowance is how long after a moment a write may have begun and yet be in it.
const clockAllowance = stream.Date(time.Second)

// undated returns the dates around a segment's writes that have none. To is zero if there are none, and From may be.
func (s *segment) undated() (around Span) {
	var last [topology.MaxRegions]stream.Date
	var open topology.RegionSet
	for i := range s.Entries {
		e := &s.Entries[i]
		switch id := topology.Region(e.Lane); {
		case e.Date != 0:
			if last[id] = e.Date; open.Has(id) {
				around.To, open = max(around.To, e.Date), open.Without(id)
			}
		case len(e.Effects) == 0:
		case around.To == 0:
			around, open = Span{last[id], 1}, open.With(id)
		default:
			around.From, open = min(around.From, last[id]), open.With(id)
		}
	}
	if around.From = max(around.From, s.After); open != 0 {
		around.To = max(around.To, s.End.Date)
	}
	return around
}

// spans returns the dates that a loaded generation can be read as of, in order.
func (g *Generation) spans() (all []Span) {
	if !g.Finished {
		return nil
	}
	from := g.From
	for _, blind := range slices.SortedFunc(maps.Values(g.undated), Span.compare) {
		if to := min(blind.To-clockAllowance, g.End.Date); to > max(from, blind.From) {
			if from <= blind.From {
				all = append(all, Span{from, blind.From})
			}
			from = to
		}
	}
	if from <= g.End.Date {
		all = append(all, Span{from, g.End.Date})
	}
	return all
}
