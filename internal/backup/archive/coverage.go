package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/storage/bucket"
)

// This file alone decides what a generation covers. Whatever is needed is named by another object:
//
//	a receipt  names the copy, and an end that the log has reached
//	the copy   names the head, its list of erasures, and the size of the index and the parts
//	the head   names the log's end, and so the last segment
//	a segment  names the end of the one before it, and its list of erasures
//	a marker   names a journal, and so all of its slots; the head names that too

// ErrGone says that a generation has been pruned, or its bucket emptied.
var ErrGone = errors.New("it is no longer in the bucket")

// Load finds out whether the generation is finished, how far it can be read, and what it lacks.
// Damage is no error. It finds every missing object, but one that is changed only if it reads that.
func (g *Generation) Load(ctx context.Context) error {
	return g.loadBy(ctx, (*Generation).readClaims, (*Generation).traceLog, (*Generation).checkParts, (*Generation).traceJournals)
}

// skim is Load, but believes the head. It takes only a few requests.
func (g *Generation) skim(ctx context.Context) error {
	return g.loadBy(ctx, (*Generation).readClaims, (*Generation).traceJournals)
}

// loadBy looks twice before it reports damage, as a generation may be written or pruned between two requests.
func (g *Generation) loadBy(ctx context.Context, steps ...func(*Generation, context.Context) error) error {
	for range 2 {
		g.Copy, g.End, g.findings = Copy{}, End{}, findings{}
		for i := 0; i < len(steps) && (i == 0 || g.hasCopy); i++ {
			if err := steps[i](g, ctx); err != nil {
				return err
			}
		}
		if g.Damage == nil {
			break
		}
	}
	return nil
}

// findings are what Load learns beside a generation's Copy and End.
type findings struct {
	// Finished says that the copy has been whole. Otherwise the generation is of no use, and has no End.
	Finished bool
	// Damage names what it lacks, if anything.
	Damage error

	hasCopy bool
	// claimed is the furthest end that any object names. If endUnknown, one that might name a further is damaged.
	claimed    End
	endUnknown bool
	// unlisted are the segments whose lists of erasures are missing.
	unlisted []segmentName
	// undated has the dates around the writes that have none, by their segments' names.
	undated map[string]Span
	// reach, unless nil, is how far the segments lead together. Those of two writers may lead further than any End.
	reach *lane.Vector
	// These are the journals that its markers name, and that its head does.
	marked []string
	named  string
}

// short reports that damage keeps the generation from being read as far as it went.
func (g *Generation) short() bool { return g.Finished && (!g.hasCopy || g.End.before(&g.claimed)) }

// note keeps damage, and returns any other error.
func (g *Generation) note(err error) error {
	if !errors.Is(err, ErrDamaged) {
		return err
	}
	g.Damage = errors.Join(g.Damage, err)
	return nil
}

func (g *Generation) noteMissing(name string) {
	_ = g.note(fmt.Errorf("%w: %s is missing", ErrDamaged, name))
}

func (g *Generation) readClaims(ctx context.Context) error {
	receipts, err := g.archive.names(ctx, g.receipts())
	if err != nil {
		return err
	}
	err = g.archive.load(ctx, g.folder+copyName, &g.Copy)
	if g.hasCopy = err == nil; errors.Is(err, bucket.ErrNotFound) && len(receipts) == 0 && !g.presumed {
		return nil
	} else if g.Finished = true; g.note(err) != nil {
		return err
	}
	var last segment
	claim := func(err error) error {
		if g.endUnknown = g.endUnknown || err != nil; err == nil && g.claimed.before(&last.End) {
			g.claimed = last.End
		}
		return g.note(err)
	}
	if len(receipts) > 0 {
		if err := claim(g.archive.load(ctx, g.receipts()+receipts[len(receipts)-1], &last.End)); err != nil {
			return err
		}
	}
	var h head
	err = g.archive.load(ctx, g.folder+headName, &h)
	if last.End, g.named = h.End, h.Journal; claim(err) != nil {
		return err
	}
	later, marked, err := g.segments(ctx, g.claimed.Cursor.Count()) // a slow writer can put the head back
	if g.marked = marked; err == nil && len(later) > 0 {
		best := slices.MaxFunc(later, func(a, b segmentName) int { return cmp.Or(cmp.Compare(a.date, b.date), cmp.Compare(a.name, b.name)) })
		err = claim(g.archive.load(ctx, g.folder+logFolder+best.name, &last))
	}
	if g.hasCopy {
		g.End = g.claimed
	}
	return err
}

// traceLog follows the segments from the copy on, as replay does. End becomes the furthest that they lead to.
func (g *Generation) traceLog(ctx context.Context) error {
	names, _, err := g.segments(ctx, 0)
	if err != nil {
		return err
	}
	lists, err := g.archive.names(ctx, g.folder+erasedFolder)
	if err != nil {
		return err
	}
	extents := g.extents
	if extents == nil {
		extents = map[segmentName]extent{}
	}
	if err := g.readExtents(ctx, names, extents); err != nil {
		return err
	}
	lacksList := func(name string) bool {
		_, found := slices.BinarySearch(lists, name)
		if !found {
			g.noteMissing(g.folder + erasedFolder + name)
		}
		return !found
	}
	if g.Copy.Erasures == someErasures {
		lacksList(copyName)
	}
	var best extent
	dates := map[lane.Vector]stream.Date{} // of segments' ends
	var unbounded []string                 // those with undated writes, whose own dates stood still
	g.undated = map[string]Span{}
	bound := func(later stream.Date) {
		for ; len(unbounded) > 0 && g.undated[unbounded[0]].From < later; unbounded = unbounded[1:] {
			g.undated[unbounded[0]] = Span{g.undated[unbounded[0]].From, later}
		}
	}
	var bestName, afterHole string
	seen, named := g.Copy.Cursor.Positions(), g.claimed.Cursor.Positions()
	for _, name := range names {
		e, known := name.extent()
		if !known {
			if e, known = extents[name]; !known {
				continue
			}
		}
		if e.erases && lacksList(name.name) {
			g.unlisted = append(g.unlisted, name)
		}
		if dates[e.to] = max(dates[e.to], e.date); e.undated.To != 0 {
			around := Span{max(e.undated.From, dates[e.from], g.From), e.undated.To}
			if g.undated[name.name] = around; around.To <= around.From {
				unbounded = append(unbounded, name.name)
			}
		}
		bound(e.date)
		if named.Merge(&e.to); !seen.Covers(&e.from) {
			afterHole = cmp.Or(afterHole, name.name)
		} else if seen.Merge(&e.to); cmp.Or(cmp.Compare(best.date, e.date), cmp.Compare(count(best.to), count(e.to))) < 0 {
			best, bestName = e, name.name
		}
	}
	g.reach = &seen
	if bound(g.claimed.Date); !seen.Covers(&named) {
		_ = g.note(g.lacksSegment(afterHole))
	}
	if !seen.Covers(new(g.End.Cursor.Positions())) {
		g.End = End{Cursor: g.Copy.Cursor}
	}
	if bestName == "" || cmp.Or(cmp.Compare(g.End.Date, best.date), cmp.Compare(g.End.Cursor.Count(), count(best.to))) >= 0 {
		return nil
	}
	var last segment
	if err = g.archive.load(ctx, g.folder+logFolder+bestName, &last); err == nil {
		g.End = last.End
	}
	g.endUnknown = g.endUnknown || err != nil
	return g.note(err)
}

// readExtents reads the segments whose names do not say what they have. In format 6, v0.7.0 could replace one by another.
func (g *Generation) readExtents(ctx context.Context, names []segmentName, extents map[segmentName]extent) error {
	unknown := slices.DeleteFunc(slices.Clone(names), func(name segmentName) bool {
		_, said := name.extent()
		_, read := extents[name]
		return said || read
	})
	for name, fetched := range g.fetch(ctx, unknown) {
		if s, err := fetched(); err == nil {
			extents[name] = s.extent()
		} else if g.note(err) != nil {
			return err
		}
	}
	return nil
}

// checkParts reads the index only if the sizes of the copy's objects do not add up.
func (g *Generation) checkParts(ctx context.Context) error {
	sizes, total := map[string]int64{}, int64(0)
	for _, folder := range []string{g.folder, g.folder + partsFolder} {
		found, err := g.archive.bucket.List(ctx, folder, "")
		if err != nil {
			return err
		}
		for _, o := range found {
			if folder != g.folder || o.Name == indexName {
				sizes[folder+o.Name], total = o.Bytes, total+o.Bytes
			}
		}
	}
	if total == g.Copy.Bytes {
		return nil
	}
	var parts index
	err := g.archive.load(ctx, g.folder+indexName, &parts)
	for _, part := range parts {
		if sizes[part.Name] < part.bytes() {
			err = errors.Join(err, fmt.Errorf("%w: %s is missing, or cut short", ErrDamaged, part.Name))
		}
	}
	if err != nil {
		g.hasCopy, g.End = false, End{}
	}
	return g.note(err)
}

// presumeFinished looks at a newest generation that has neither copy nor receipt, in a format that had no receipts.
// If it has stored all else, and goes further than any other, its copy is taken to be lost.
func (g *Generation) presumeFinished(ctx context.Context, others []*Generation) error {
	names, err := g.archive.names(ctx, g.folder)
	if err != nil || !slices.Contains(names, indexName) || !slices.Contains(names, headName) {
		return err
	}
	g.presumed = true
	if err := g.skim(ctx); err != nil {
		return err
	} else if g.claimed.Date >= g.From && !slices.ContainsFunc(others, func(o *Generation) bool { return !o.claimed.before(&g.claimed) }) {
		return nil
	}
	g.presumed = false
	return g.skim(ctx)
}

// Checker returns a function that loads a finished generation afresh, and returns its Damage or ErrGone.
// That may run beside the generation's writer.
func (g *Generation) Checker() func(context.Context) error {
	twin := &Generation{archive: g.archive, Shard: g.Shard, folder: g.folder, From: g.From, extents: map[segmentName]extent{}}
	return func(ctx context.Context) error {
		err := twin.Load(WithoutJournals(ctx))
		if err == nil && twin.Damage == nil {
			err = twin.checkFormerJournals(ctx)
		}
		if err != nil || twin.Finished {
			return cmp.Or(err, twin.Damage)
		}
		return fmt.Errorf("%s: %w", twin, ErrGone)
	}
}

// Present is a check for one request. It is false if the copy's record is gone or changed, as when the bucket has been emptied.
func (g *Generation) Present(ctx context.Context) bool {
	return g.archive.load(ctx, g.folder+copyName, new(Copy)) == nil
}

// explain tells a generation that has been pruned while it was read from one that is damaged.
func (g *Generation) explain(ctx context.Context, err error) error {
	twin := &Generation{archive: g.archive, Shard: g.Shard, folder: g.folder, From: g.From}
	if ctx = WithoutJournals(ctx); errors.Is(err, ErrDamaged) && twin.skim(ctx) == nil && !twin.Finished {
		if newest, _ := g.archive.Newest(ctx, g.Shard, Forever); newest != nil && newest.From > g.From {
			return fmt.Errorf("%s has been pruned: %w", g, ErrGone)
		}
	}
	return err
}
