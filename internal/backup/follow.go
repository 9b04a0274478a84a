// Package backup copies a running cluster into an archive, and keeps that up to date.
//
// Each shard is backed up by itself, by a follower. "homestead backup create" runs one for
// every shard. With [backup], nodes run them instead, each for some of its own replicas.
package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/backup/pull"
	"github.com/homestead-db/homestead/internal/backup/task"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/split"
	"github.com/homestead-db/homestead/internal/core/stream"
)

const (
	// pollInterval is short enough for most entries to be still in a replica's memory.
	pollInterval = 500 * time.Millisecond
	// eagerInterval takes its place while someone waits for a date.
	eagerInterval = 50 * time.Millisecond
	// Changes are stored every segmentTime, or once they have segmentBytes.
	segmentTime  = 2 * time.Second
	segmentBytes = 8 << 20
	// keepInterval is how often a follower renews its hold.
	keepInterval = time.Second

	// ReaderPrefix begins the name of every backup's hold.
	ReaderPrefix = "backup"
)

// A follower keeps one shard's part of an archive up to date.
type follower struct {
	archive *archive.Archive
	journal *journal
	source  *pull.Shard
	hold    stream.Hold
	// every is the age at which a copy is followed by another.
	every time.Duration
	// wanted picks the partitions, unless it is nil.
	wanted func(name []byte) bool
	// turns has room for the copies that may be made at once.
	turns chan struct{}
	// tasks, unless nil, has each copy stored by the node that it is of.
	tasks *task.Client
	// passing says that the run will end by itself, so its date is no measure of the backup's health.
	passing bool
	observer

	current, next *tail // either may be nil
	copying       *copying
	checking      *checking
	keptAt        time.Time
	calendar      calendar
	// copyFailure will end the run at giveUpAt.
	copyFailure error
	giveUpAt    time.Time
}

// A journal is shared by a process's followers, who store on the same beats so as to share its pages.
type journal struct {
	*archive.Journal
	began time.Time
}

func newJournal() *journal { return &journal{archive.NewJournal(), time.Now()} }

// beatAfter returns the first that is later than a time.
func (j *journal) beatAfter(t time.Time) time.Time {
	return j.began.Add(t.Sub(j.began).Truncate(segmentTime) + segmentTime)
}

// An observer is whoever runs a follower.
type observer interface {
	// origin describes the cluster as it is now, with at least so many regions if it can.
	origin(ctx context.Context, regions int) archive.Origin
	// goal is a date that someone is waiting for the archive to reach, or zero.
	goal() stream.Date
	// copied and stored are told of progress. No write without a date hides the generation's moments from some date on.
	copied(bytes int, share float64)
	stored(g *archive.Generation, from stream.Date)
	// damaged is told why a new copy is made before its time.
	damaged(cause error)
	// copyFailed is told of that at once, though the log is followed for a while yet.
	copyFailed(cause error)
	// gap and renewing may end the run with an error: as the log can no longer be continued, and before each hold.
	gap(ctx context.Context, cause error) error
	renewing(ctx context.Context) error
}

// A tail is the end of a generation's log, with what has been read but not stored.
type tail struct {
	*archive.Generation
	entries  []stream.Entry
	bytes    int
	read     archive.End
	storedAt time.Time
	doubt    doubt
	// regions are those that the archive is known to name, and sound says that the generation has passed a check.
	regions int
	sound   bool
}

func newTail(g *archive.Generation) *tail {
	return &tail{Generation: g, read: g.End, storedAt: time.Now()}
}

// run goes on from wherever the archive ends, until it fails or ctx ends.
func (f *follower) run(ctx context.Context) error {
	defer f.abandonCopy(ctx)
	defer f.dropCurrent(ctx)
	if err := f.resume(ctx); err != nil {
		return err
	}
	for {
		wait, err := f.step(ctx)
		if err != nil {
			return err
		}
		if sleep(ctx, wait); ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

func (f *follower) resume(ctx context.Context) error {
	f.current, f.copyFailure = nil, nil
	if err := f.archive.Renew(ctx, f.origin(ctx, 0)); err != nil {
		return err
	}
	g, err := f.archive.Newest(ctx, f.source.Number, archive.Forever)
	if g != nil && g.Damage != nil {
		f.damaged(g.Damage)
	} else if g != nil {
		f.current, err = newTail(g), g.Settle(ctx)
	}
	return err
}

func (f *follower) step(ctx context.Context) (wait time.Duration, err error) {
	if wait = pollInterval; f.current != nil {
		err = f.stepCheck(ctx)
	}
	if t := f.current; t != nil && err == nil {
		if wait, err = f.advance(ctx, t, f.goal()); errors.Is(err, pull.ErrGap) {
			f.dropCurrent(ctx)
			err = f.gap(ctx, err)
		} else if err == nil {
			f.report()
		}
	}
	if err == nil {
		var sooner time.Duration
		sooner, err = f.tryCopy(ctx)
		wait = min(wait, sooner)
	}
	if err == nil && time.Since(f.keptAt) >= keepInterval {
		err = f.keep(ctx)
	}
	return wait, err
}

// report tells the observer which moments the current generation has.
func (f *follower) report() {
	if t := f.current; t.sound && t.read.Date > 0 {
		f.stored(t.Generation, max(t.From, t.doubt.clearFrom))
	}
}

// advance reads once, stores what is due, and says how soon it wants to be called again.
func (f *follower) advance(ctx context.Context, t *tail, goal stream.Date) (wait time.Duration, _ error) {
	r, err := f.source.Read(ctx, t.read.Cursor)
	if err != nil {
		return 0, err
	}
	t.entries, t.read = append(t.entries, r.Entries...), archive.End{Date: max(t.read.Date, r.Date), Cursor: r.Cursor, Moves: t.read.Moves.With(r.Moves)}
	for i := range r.Entries {
		e := &r.Entries[i]
		if t.bytes += len(e.Effects); e.Date == 0 && len(e.Effects) > 0 {
			t.doubt.raise(t.read.Date)
		}
	}
	if f.calendar.observe(r.Date); r.More && !t.doubt.since.IsZero() { // no date bounds them before the run has caught up
		t.doubt.since = time.Now()
	}
	awaited, bounded := t.End.Date < goal, t.doubt.boundedBy(t.read.Date, f.calendar)
	if !bounded && f.passing && time.Since(t.doubt.since) > patience/2 {
		return 0, fmt.Errorf("shard %d has writes without a date, as the nodes' clocks disagree: see `homestead status`", f.source.Number)
	}
	due := bounded && (awaited && t.read.Date >= goal || !time.Now().Before(f.journal.beatAfter(t.storedAt)))
	if t.read != t.End && (due || t.bytes >= segmentBytes) {
		began, end, shares := time.Now(), t.read, t == f.current && !f.passing && !awaited && !t.doubt.open
		if !bounded {
			end.Date = t.End.Date
		}
		if t.doubt.store(end.Date, bounded, len(t.entries) > 0); f.passing && t == f.current {
			f.report() // so that the run does not end at a moment which this segment hides
		}
		if err = cmp.Or(ctx.Err(), f.nameRegions(ctx, t), f.raiseFormat(ctx, t)); err == nil && shares {
			err = f.journal.Append(ctx, t.Generation, t.entries, end)
		} else if err == nil {
			_, err = t.Append(ctx, t.entries, end)
		}
		if err != nil {
			return 0, err
		}
		t.entries, t.bytes, t.storedAt = nil, 0, began
	}
	switch {
	case r.More:
		return 0, nil
	case awaited:
		return eagerInterval, nil
	}
	return min(pollInterval, time.Until(f.journal.beatAfter(time.Now()))), nil
}

// nameRegions has the archive name the region of each lane that has been read, as users may have their homes there.
func (f *follower) nameRegions(ctx context.Context, t *tail) error {
	regions := len(t.read.Cursor)
	for regions > 0 && t.read.Cursor[regions-1].Position == 0 {
		regions--
	}
	if regions <= max(t.regions, len(f.archive.Regions)) {
		return nil
	}
	origin := f.origin(ctx, regions)
	if len(origin.AllRegions()) < regions {
		return fmt.Errorf("shard %d has a lane of a region that no node has named", f.source.Number)
	}
	t.regions = regions
	return f.archive.Renew(ctx, origin)
}

// raiseFormat lets the archive store a split's dates, which its cluster's format allows by then.
func (f *follower) raiseFormat(ctx context.Context, t *tail) error {
	if t.read.Moves == t.End.Moves {
		return nil
	}
	origin := f.origin(ctx, 0)
	origin.Format = max(origin.Format, split.Since)
	return f.archive.Renew(ctx, origin)
}

// keep holds the log after both tails. Without any, it only shows that the follower runs.
func (f *follower) keep(ctx context.Context) error {
	if err := f.renewing(ctx); err != nil {
		return err
	}
	f.keptAt, f.hold.Complete, f.hold.Copy = time.Now(), 0, f.copyStage()
	for id := range f.hold.After {
		f.hold.After[id] = lane.Position(math.MaxInt64)
		for _, t := range []*tail{f.current, f.next} {
			if t != nil {
				f.hold.After[id] = min(f.hold.After[id], t.End.Cursor[id].Position)
			}
		}
	}
	if f.current != nil && f.current.sound && !f.passing {
		f.hold.Complete = f.current.End.Date
	}
	return f.source.Keep(ctx, f.hold)
}
