package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/storage/bucket"
)

// This file reads what journals have beyond a generation's own log.

// lapTime is more than a journal in use takes to go round its ring.
const lapTime = stream.Date(slots*2*time.Second + 10*time.Second)

// A survey keeps what an operation on many generations has read of journals, without their entries.
type survey struct {
	skips    bool
	journals sync.Map // of future[[]link], by name
}

type surveyKey struct{}

func surveying(ctx context.Context) context.Context {
	if ctx.Value(surveyKey{}) != nil {
		return ctx
	}
	return context.WithValue(ctx, surveyKey{}, new(survey))
}

// WithoutJournals has generations end where their own logs do, which is up to ten minutes early and takes far fewer requests.
func WithoutJournals(ctx context.Context) context.Context {
	return context.WithValue(ctx, surveyKey{}, &survey{skips: true})
}

// A link is a piece without its entries.
type link struct {
	folder string
	from   lane.Vector
	end    End
}

// readJournal returns its pieces in order, and any damage. Slots are not read at one instant, so a page may be missed at first.
func (a *Archive) readJournal(ctx context.Context, journal string, wanted func(*piece) bool) (pieces []piece, damage error) {
	var pages []page
	for range 3 {
		pages = make([]page, slots)
		failures := make([]error, slots)
		if err := inParallel(ctx, slots, func(ctx context.Context, i int) error {
			p := &pages[i]
			if failures[i] = a.load(ctx, slotName(journal, uint64(i)), p); !errors.Is(failures[i], ErrDamaged) && failures[i] != nil {
				return failures[i]
			}
			p.Pieces = slices.DeleteFunc(p.Pieces, func(p piece) bool { return !wanted(&p) })
			return nil
		}); err != nil {
			return nil, err
		}
		pages, damage = slices.DeleteFunc(pages, func(p page) bool { return p.Serial == 0 }), cmp.Or(failures...)
		slices.SortFunc(pages, func(a, b page) int { return cmp.Compare(a.Serial, b.Serial) })
		if n := len(pages); n == 0 || damage != nil || pages[n-1].Serial-pages[0].Serial == uint64(n-1) {
			break
		}
	}
	for _, p := range pages {
		pieces = append(pieces, p.Pieces...)
	}
	return pieces, damage
}

// links returns those of all of a journal's generations, each in order.
func (a *Archive) links(ctx context.Context, journal string) ([]link, error) {
	read := sync.OnceValues(func() (links []link, _ error) {
		var mu sync.Mutex
		_, err := a.readJournal(ctx, journal, func(p *piece) bool {
			mu.Lock()
			defer mu.Unlock()
			links = append(links, link{p.Folder, p.extent().from, p.End})
			return false
		})
		slices.SortFunc(links, func(a, b link) int { return cmp.Compare(count(a.from), count(b.from)) })
		return links, err
	})
	if s, ok := ctx.Value(surveyKey{}).(*survey); ok && !s.skips {
		first, _ := s.journals.LoadOrStore(journal, read)
		read = first.(func() ([]link, error))
	}
	return read()
}

// traceJournals takes End as far as they lead. One that only the head names may have been closed since, with a later
// head. And if only a marker names one of which nothing is left, that was stored late.
func (g *Generation) traceJournals(ctx context.Context) error {
	if s, ok := ctx.Value(surveyKey{}).(*survey); ok && s.skips || g.short() {
		return nil
	}
	for _, journal := range g.journals() {
		links, err := g.archive.links(ctx, journal)
		if errors.Is(err, ErrDamaged) && (!slices.Contains(g.marked, journal) || len(links) == 0 && journal != g.named) {
			var later head
			if err = g.archive.load(ctx, g.folder+headName, &later); err == nil && g.End.Cursor.Covers(later.Cursor.Positions()) {
				g.End.merge(&later.End)
			}
		}
		for _, l := range links {
			if l.folder != g.folder {
				continue
			} else if !g.leadsTo(l.from) && g.reach == nil {
				if err := g.traceLog(ctx); err != nil {
					return err
				}
			}
			if g.leadsTo(l.from) {
				g.End.merge(&l.end)
			} else if err == nil {
				err = fmt.Errorf("%w: %s%s lacks a segment before those of %s%s", ErrDamaged, g.folder, logFolder, journalsFolder, journal)
			}
		}
		if g.endUnknown = g.endUnknown || err != nil; g.note(err) != nil {
			return err
		}
	}
	g.claimed.merge(&g.End)
	return nil
}

// checkFormerJournals follows a Load without journals. The one that the head names is checked by its writer, but readers also
// need those of writers that have died. If one of those lacks a slot, the generation is loaded as a reader would.
func (g *Generation) checkFormerJournals(ctx context.Context) error {
	for _, journal := range g.journals() {
		if journal == g.named {
			continue
		} else if names, err := g.archive.names(ctx, journalsFolder+journal+"/"); err != nil {
			return err
		} else if len(names) > 0 && len(names) < slots {
			return g.Load(ctx)
		}
	}
	return nil
}

// leadsTo reports whether the generation is known to have all entries up to some positions.
func (g *Generation) leadsTo(v lane.Vector) bool {
	known := g.End.Cursor.Positions()
	if g.reach != nil {
		known.Merge(g.reach)
	}
	return known.Covers(&v)
}

// journals lists those that a loaded generation names.
func (g *Generation) journals() []string {
	all := append(slices.Clone(g.marked), g.named)
	slices.Sort(all)
	return slices.DeleteFunc(slices.Compact(all), func(name string) bool { return name == "" })
}

// markedJournal returns the one that an object in a log names, if that is a marker.
func markedJournal(name string) (journal string, ok bool) {
	if name, ok = strings.CutPrefix(name, markerPrefix); ok {
		journal = name[:max(strings.LastIndexByte(name, '.'), 0)]
	}
	return journal, ok
}

// journaled returns what its journals have of a loaded generation, in order. Whatever is damaged is left out.
func (g *Generation) journaled(ctx context.Context) (all []piece, _ error) {
	for _, journal := range g.journals() {
		pieces, err := g.archive.readJournal(ctx, journal, func(p *piece) bool { return p.Folder == g.folder })
		if all = append(all, pieces...); err != nil && !errors.Is(err, ErrDamaged) {
			return nil, err
		}
	}
	return all, nil
}

// Settle has the generation's own log reach its End, for a writer that is to go on from there.
func (g *Generation) Settle(ctx context.Context) error {
	if len(g.journals()) == 0 && g.member == nil {
		return nil
	}
	for range 2 { // the journal's writer may overwrite a page meanwhile
		own := &Generation{archive: g.archive, Shard: g.Shard, folder: g.folder, From: g.From}
		if err := own.loadBy(ctx, (*Generation).readClaims, (*Generation).traceLog); err != nil || !own.hasCopy { // which its checker finds
			return err
		}
		own.marked = append(own.marked, g.journals()...)
		if err := own.absorb(ctx); err != nil || own.leadsTo(g.End.Cursor.Positions()) {
			return err
		}
	}
	return g.lacksSegment("")
}

// absorb stores the pieces that lead on from the generation's own log, with one segment for each unbroken run of them.
// A run is not cut short, as what it overlaps may have later names.
func (g *Generation) absorb(ctx context.Context) error {
	pieces, err := g.journaled(ctx)
	var runs []segment
	before := *g
	for _, p := range pieces {
		from, last := p.extent().from, len(runs)-1
		switch {
		case !g.leadsTo(from):
			continue
		case last >= 0 && runs[last].End.Cursor.Positions() == from:
			runs[last].Entries, runs[last].End = append(runs[last].Entries, p.Entries...), p.End
		default:
			runs = append(runs, p.segment)
		}
		g.End.merge(&p.End)
	}
	runs = slices.DeleteFunc(runs, func(s segment) bool { return before.leadsTo(s.End.Cursor.Positions()) })
	if g.End != before.End {
		runs = append(runs, segment{End: g.End})
	}
	for i := 0; i < len(runs) && err == nil; i++ {
		_, err = g.store(ctx, &runs[i])
	}
	return err
}

// journalDate returns a date that a journal had reached in its last lap.
func (a *Archive) journalDate(ctx context.Context, journal string) (stream.Date, error) {
	var p page
	date, _ := dateIn(journal + "/")
	err := a.load(ctx, slotName(journal, 0), &p)
	for i := range p.Pieces {
		date = max(date, p.Pieces[i].End.Date)
	}
	if errors.Is(err, ErrDamaged) {
		err = nil
	}
	return date, err
}

// Reaches reports whether a shard's backup goes about as far as a date, or is damaged. It takes few requests.
func (a *Archive) Reaches(ctx context.Context, shard topology.Shard, date stream.Date) (bool, error) {
	for notAfter := Forever; ; {
		g, err := a.Newest(WithoutJournals(ctx), shard, notAfter)
		if g == nil || g.Damage != nil || g.End.Date >= date {
			return g != nil, err
		}
		for _, journal := range g.journals() {
			if reached, err := a.journalDate(ctx, journal); err != nil || reached+lapTime >= date {
				return err == nil, err
			}
		}
		notAfter = g.From - 1
	}
}

// PruneJournals deletes those that stand still, once their generations have all that they hold. It looks only at those
// that end before a cutoff, or long before a date that the archive has reached. If there are any, it may take abandonedTime.
func (a *Archive) PruneJournals(ctx context.Context, cutoff, reached stream.Date) error {
	folders, err := a.names(ctx, journalsFolder)
	if err != nil {
		return err
	}
	return inParallel(ctx, len(folders), func(ctx context.Context, i int) error {
		journal := strings.TrimSuffix(folders[i], "/")
		if _, ours := dateIn(folders[i]); !ours {
			return nil
		} else if date, err := a.journalDate(ctx, journal); err != nil || date >= max(cutoff, reached-abandonedAfter) {
			return err
		} else if still, err := a.standsStill(ctx, journal); !still {
			return err
		}
		return a.pruneJournal(ctx, journal)
	})
}

// standsStill watches a journal for abandonedTime, or until it gets a page. Its dates cannot tell, as a writer may be hours behind.
func (a *Archive) standsStill(ctx context.Context, journal string) (bool, error) {
	first, err := a.lastSerial(ctx, journal)
	last := first
	for i := 0; i < 4 && err == nil && last == first; i++ {
		select {
		case <-ctx.Done():
			return false, ctx.Err()
		case <-time.After(abandonedTime / 4):
			last, err = a.lastSerial(ctx, journal)
		}
	}
	return err == nil && last == first, err
}

func (a *Archive) lastSerial(ctx context.Context, journal string) (uint64, error) {
	serials := make([]uint64, slots)
	err := inParallel(ctx, slots, func(ctx context.Context, i int) error {
		var p page
		err := a.load(ctx, slotName(journal, uint64(i)), &p)
		if serials[i] = p.Serial; errors.Is(err, ErrDamaged) {
			return nil
		}
		return err
	})
	return slices.Max(serials), err
}

func (a *Archive) pruneJournal(ctx context.Context, journal string) error {
	links, err := a.links(ctx, journal)
	if err != nil && !errors.Is(err, ErrDamaged) {
		return err
	}
	done := map[string]bool{}
	for _, l := range links {
		if done[l.folder] {
			continue
		}
		done[l.folder] = true
		g := &Generation{archive: a, folder: l.folder}
		g.named = journal
		if err := g.Settle(ctx); err != nil {
			return err
		}
		markers, err := a.bucket.List(ctx, l.folder+logFolder, markerPrefix)
		for i := 0; i < len(markers) && err == nil; i++ {
			if marked, _ := markedJournal(markers[i].Name); marked == journal {
				err = a.bucket.Delete(ctx, l.folder+logFolder+markers[i].Name)
			}
		}
		if err != nil {
			return err
		}
	}
	return bucket.DeleteAll(ctx, a.bucket, journalsFolder+journal+"/")
}
