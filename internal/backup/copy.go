package backup

import (
	"context"
	"errors"
	"time"

	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/backup/pull"
	"github.com/homestead-db/homestead/internal/core/stream"
)

// cleanupTime is allowed for removing an unfinished copy, or leaving a journal. Pruning removes what is left.
const cleanupTime = 5 * time.Second

// copyRetryTime passes before a copy that has failed is tried again, perhaps by another replica.
const copyRetryTime = 15 * time.Second

// A new generation's log is followed from the moment of its snapshot, beside the old one's.
// So the archive stays up to date during a copy, and the cluster need not keep its log for that long.

// copying is a copy that is being made on another goroutine.
type copying struct {
	cancel context.CancelFunc
	done   chan struct{}
	// These are set once done is closed.
	bytes int64
	err   error
}

func (f *follower) copyDue() bool {
	t := f.current
	return t == nil || time.Duration(t.read.Date-t.From) >= f.every
}

func (f *follower) copyStage() stream.CopyStage {
	switch {
	case f.copying != nil:
		return stream.Copying
	case f.copyDue():
		return stream.CopyDue
	}
	return stream.Copied
}

// tryCopy is stepCopy, but a failure ends the run only after a while. So the changes are stored, even if no copy can be made.
func (f *follower) tryCopy(ctx context.Context) (wait time.Duration, err error) {
	if f.copyFailure == nil {
		t := f.current
		if wait, err = f.stepCopy(ctx); err == nil || t == nil || t != f.current {
			return wait, err
		}
		f.abandonCopy(ctx)
		f.copyFailure, f.giveUpAt = err, time.Now().Add(copyRetryTime)
	}
	if f.copyFailed(f.copyFailure); f.current == nil || time.Now().After(f.giveUpAt) {
		return 0, f.copyFailure
	}
	return pollInterval, nil
}

func (f *follower) stepCopy(ctx context.Context) (wait time.Duration, err error) {
	if f.copying == nil {
		if !f.copyDue() {
			return pollInterval, nil
		}
		select {
		case f.turns <- struct{}{}:
			return 0, f.beginCopy(ctx)
		default:
			return 2 * eagerInterval, nil
		}
	}
	if wait, err = f.advance(ctx, f.next, f.next.From); err != nil {
		return 0, err
	}
	select {
	case <-f.copying.done:
	default:
		return min(wait, 4*eagerInterval), nil
	}
	// The old log reaches the new copy first, so that no date is left between them.
	if old := f.current; f.copying.err != nil || f.next.End.Date < f.next.From || old != nil && old.End.Date < f.next.From {
		return wait, f.copying.err
	}
	// If Finish fails, it may yet have taken effect, and another follower have gone on from there.
	t, bytes, continues := f.next, f.copying.bytes, f.current != nil
	f.copying.cancel()
	f.dropCurrent(ctx)
	f.current, f.next, f.copying = t, nil, nil
	if err = t.Finish(ctx, bytes); err == nil && !continues {
		err = f.joinNeighbours(ctx)
	}
	if err != nil && !errors.Is(err, pull.ErrGap) {
		return 0, err
	}
	return 0, f.stepCheck(ctx)
}

// joinNeighbours follows a copy that continued no generation. Another follower may have made one at the same time,
// and either may now give way. Each looks only once its own is finished, so at least one of them finds both.
func (f *follower) joinNeighbours(ctx context.Context) error {
	newest, err := f.archive.Newest(ctx, f.source.Number, archive.Forever)
	if newest == nil {
		return err
	} else if err := f.extend(ctx, f.current, newest.From); err != nil {
		return err
	}
	earlier, err := f.archive.Newest(ctx, f.source.Number, f.current.From-1)
	if earlier == nil || earlier.Checker()(ctx) != nil {
		return err
	} else if err := earlier.Settle(ctx); err != nil {
		return err
	}
	return f.extend(ctx, newTail(earlier), f.current.From)
}

// extend stores a generation's log up to a date.
func (f *follower) extend(ctx context.Context, t *tail, date stream.Date) (err error) {
	for wait := time.Duration(0); err == nil && t.End.Date < date; {
		sleep(ctx, wait)
		if wait, err = f.advance(ctx, t, date); err == nil && time.Since(f.keptAt) >= keepInterval {
			err = f.keep(ctx)
		}
	}
	return err
}

// beginCopy has a turn, which the copy gives back.
func (f *follower) beginCopy(ctx context.Context) error {
	format := f.origin(ctx, 0).Format // first, as an upgrade may be finished at any time
	snapshot, err := f.source.Open(ctx)
	if err != nil {
		<-f.turns
		return err
	}
	g := f.archive.NewGeneration(f.source.Number, snapshot.Date, snapshot.Cursor)
	g.Copy.Began = format
	ctx, cancel := context.WithCancel(ctx)
	c := &copying{cancel: cancel, done: make(chan struct{})}
	f.next, f.copying, f.keptAt = newTail(g), c, time.Time{}
	go func() {
		defer close(c.done)
		defer func() { <-f.turns }()
		if f.tasks != nil {
			c.bytes, c.err = f.copyOnNode(ctx, snapshot, g)
		} else {
			c.bytes, c.err = storeCopy(ctx, snapshot, g, f.wanted, f.copied)
		}
	}()
	return nil
}

// storeCopy returns the copy's size in the bucket.
func storeCopy(ctx context.Context, from *pull.Snapshot, to *archive.Generation, wanted func(name []byte) bool, copied func(bytes int, share float64)) (int64, error) {
	w := to.NewCopyWriter(wanted)
	err := from.Each(ctx, func(chunk []byte, share float64) error {
		copied(len(chunk), share)
		return w.Add(ctx, chunk)
	})
	if err = errors.Join(err, w.Wait()); err != nil {
		return 0, err
	}
	return w.Close(ctx)
}

func (f *follower) abandonCopy(ctx context.Context) {
	if f.copying == nil {
		return
	}
	f.copying.cancel()
	<-f.copying.done
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTime)
	defer cancel()
	_ = f.next.Delete(ctx)
	f.next, f.copying = nil, nil
}
