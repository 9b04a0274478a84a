package backup

import (
	"context"
	"errors"
	"time"

	"github.com/homestead-db/homestead/internal/backup/archive"
)

// A write that succeeds does not show that the earlier ones are still there. So a follower loads its generation
// as a restore would, before it reports any date and then again and again. One that is damaged is followed by a new copy.

const (
	// Listings are dear, so the rests between checks double from glanceInterval to longestCheckRest.
	// Meanwhile two reads find a bucket that was emptied or exchanged.
	glanceInterval, longestCheckRest = 10 * time.Second, 5 * time.Minute
)

// A checking runs beside the follower, as a long log takes a while to list.
type checking struct {
	of      *tail
	cancel  context.CancelFunc
	results chan error
}

func (f *follower) beginChecks(ctx context.Context) {
	f.endChecks()
	ctx, cancel := context.WithCancel(ctx)
	c, check, scrub := &checking{f.current, cancel, make(chan error)}, f.current.Checker(), f.current.Scrubber()
	f.checking = c
	present := f.current.Present
	go func() {
		defer close(c.results)
		var checkAt time.Time
		for rest := glanceInterval; ctx.Err() == nil; sleep(ctx, glanceInterval) {
			err := f.archive.Renew(ctx, f.origin(ctx, 0))
			if err == nil && (!time.Now().Before(checkAt) || !present(ctx)) {
				if err = check(ctx); err == nil && !f.passing {
					err = scrub(ctx)
				}
				checkAt, rest = time.Now().Add(rest), min(2*rest, longestCheckRest)
			}
			c.results <- err
		}
	}()
}

func (f *follower) endChecks() {
	if f.checking != nil {
		f.checking.cancel()
		for open := true; open; {
			_, open = <-f.checking.results
		}
		f.checking = nil
	}
}

// stepCheck takes the result of a check, if there is one. It waits a little for a generation's first.
func (f *follower) stepCheck(ctx context.Context) (err error) {
	t := f.current
	if f.checking == nil || f.checking.of != t {
		f.beginChecks(ctx)
		select {
		case err = <-f.checking.results:
		case <-time.After(pollInterval):
			return nil
		}
	} else {
		select {
		case err = <-f.checking.results:
		default:
			return nil
		}
	}
	if t.sound = err == nil; errors.Is(err, archive.ErrDamaged) {
		f.dropCurrent(ctx)
		f.damaged(err)
		return nil
	}
	return err
}

func (f *follower) dropCurrent(ctx context.Context) {
	if f.endChecks(); f.current != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTime)
		defer cancel()
		_ = f.current.Leave(ctx) // or else readers find the rest in the journal
	}
	f.current = nil
}
