package restore

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/homestead-db/homestead/internal/backup/load"
)

// A run of a whole restore may be paused for any time, even amid a write. So each write has a deadline by the
// cluster's date, which the run puts off only while the note has its entry. Another run ends it by changing that, and waiting.
const (
	leaseTime     = 20 * time.Second
	renewInterval = 2 * time.Second
	// dateError is more than two nodes' dates differ by.
	dateError = 2 * time.Second
	// revoked begins the entry of a run that may no longer renew its lease.
	revoked = "ended: "
)

// A lease is a word of a command. It is read as that is sent, so that a retry has the latest deadline.
type lease struct{ untilMillis *atomic.Int64 }

func newLease() *lease { return &lease{new(atomic.Int64)} }

func (l *lease) MarshalBinary() ([]byte, error) {
	return strconv.AppendInt(nil, l.untilMillis.Load(), 10), nil
}

func (j *job) date(ctx context.Context) (time.Time, error) {
	parts, err := do(ctx, j.near, "TIME").Int64Slice()
	if len(parts) != 2 {
		return time.Time{}, errors.Join(errors.New("the cluster gave no date"), err)
	}
	return time.Unix(parts[0], 1000*parts[1]), nil
}

func (j *job) renew(ctx context.Context, field, entry string) error {
	date, err := j.date(ctx) // first, so that it is from before any revocation
	if err != nil {
		return err
	}
	err = do(ctx, j.near, load.Atomically([]byte(NoteKey), []any{"READ", "strong"}, load.Command{"HS.REQUIRE", NoteKey, "FIELD", field, "IS", entry})...).Err()
	if redis.HasErrorPrefix(err, "ABORTED") {
		return errRevoked
	} else if err == nil {
		j.lease.untilMillis.Store(date.Add(leaseTime).UnixMilli())
	}
	return err
}

var errRevoked = errors.New("another run has finished the restore, or it has been given up, and that has ended this one")

// leased keeps the lease of a run's entry for as long as it writes.
func (j *job) leased(ctx context.Context, field, entry string, write func(context.Context) error) error {
	j.lease = newLease()
	if err := j.renew(ctx, field, entry); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	renewing, stop := context.WithCancel(ctx)
	defer stop()
	group.Go(func() error {
		defer stop()
		return write(ctx)
	})
	group.Go(func() error {
		for load.Pause(renewing, renewInterval) == nil {
			if err := j.renew(renewing, field, entry); err != nil && renewing.Err() == nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

func (j *job) noteAbandoned() { j.abandoned.Store(true) }

// signOut leaves the entry of a run whose writes may still arrive, so that the restore does not finish before their deadline.
func (j *job) signOut(ctx context.Context, field, entry string) error {
	if j.abandoned.Load() {
		return j.revoke(ctx, field, entry)
	}
	return do(ctx, j.near, "HDEL", NoteKey, field).Err()
}

// revoke does nothing to an entry that has changed, or has gone with the note.
func (j *job) revoke(ctx context.Context, field, entry string) error {
	err := do(ctx, j.near, load.Atomically([]byte(NoteKey), nil,
		load.Command{"HS.REQUIRE", NoteKey, "FIELD", field, "IS", entry}, load.Command{"HSET", NoteKey, field, revoked + strings.TrimPrefix(entry, revoked)})...).Err()
	if redis.HasErrorPrefix(err, "ABORTED") {
		return nil
	}
	return err
}

// note sets a field of the note, unless the lease has run out.
func (j *job) note(ctx context.Context, field, value string) error {
	check := idleStep([]byte(NoteKey), j.lease)
	return do(ctx, j.near, load.Atomically([]byte(NoteKey), nil, check, load.Command{"HSET", NoteKey, field, value})...).Err()
}

// endOthers returns once no run that a note has can write any more.
func (j *job) endOthers(ctx context.Context, note map[string]string) error {
	others := false
	for field, run := range note {
		if !strings.HasPrefix(field, runField) {
			continue
		} else if !j.OthersStopped && !strings.HasPrefix(run, revoked) {
			return fmt.Errorf("every shard is restored, but another run (%.200q) has not ended, and could overwrite what clients write; "+
				"let it end, or stop it and add --others-stopped", run)
		}
		if err := j.revoke(ctx, field, run); err != nil {
			return err
		}
		others = true
	}
	if !others {
		return nil
	}
	began, err := j.date(ctx)
	for now := began; err == nil && now.Sub(began) <= leaseTime+dateError; {
		if err = load.Pause(ctx, time.Second); err == nil {
			now, err = j.date(ctx)
		}
	}
	return err
}
