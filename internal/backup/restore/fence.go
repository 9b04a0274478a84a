package restore

import (
	"context"
	"errors"
	"fmt"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/backup/load"
	"github.com/homestead-db/homestead/internal/data/event"
)

// A cluster's fence keeps clients away from before a whole restore has found it empty until every shard is done.
// Any run may be paused at any step. So it reads the fence's version before the note, and its order fails if that has changed.

var (
	errUnfenced = errors.New("the cluster has been open to clients since this restore began, and going on could overwrite their writes; " +
		"begin with a new cluster, or add the missing users with --match '*' --other-cluster --break-sends")
	errFenceUnsettled = errors.New("some shard does not take the order to fence clients out or let them in; see `homestead status`")
)

// A fence is the reply to HS.FENCE.
type fence struct {
	state   string
	version int64
}

func (f fence) is(state event.Fence) bool { return f.state == state.String() }

func (j *job) readFence(ctx context.Context) (f fence, _ error) {
	parts, err := do(ctx, j.near, "HS.FENCE").Slice()
	if len(parts) == 2 {
		f.state, _ = parts[0].(string)
		f.version, _ = parts[1].(int64)
	}
	return f, err
}

// setFence gives every lane a state, if that is wanted.
func (j *job) setFence(ctx context.Context, state event.Fence, wanted func(fence) (bool, error)) (err error) {
	attempt := func() error {
		f, err := j.readFence(ctx)
		if err != nil {
			return err
		} else if wanted, err := wanted(f); err != nil || !wanted {
			return err
		}
		return do(ctx, j.near, "HS.FENCE", state.String(), f.version).Err()
	}
	if gaveUp := load.Retry(ctx, func() error {
		if err = attempt(); redis.HasErrorPrefix(err, "ABORTED") { // by another run, or by this order's own first half
			return errFenceUnsettled
		}
		return nil
	}); gaveUp != nil {
		return gaveUp
	}
	return err
}

// raiseFence is readNoteOrRefuse once no client can write. It leaves the fence alone if all shards are done.
func (j *job) raiseFence(ctx context.Context, foundingShards int) (map[string]string, error) {
	again := j.raised
	err := j.setFence(ctx, event.Raised, func(f fence) (bool, error) {
		if again && !f.is(event.Raised) {
			return false, errRevoked
		}
		note, err := j.readNoteOrRefuse(ctx)
		if err != nil || allDone(note, foundingShards) {
			return false, err
		} else if written(note) && !f.is(event.Raised) {
			if now, err := j.readFence(ctx); err != nil {
				return false, err
			} else if now == f { // or else another run has done both just now
				return false, errUnfenced
			}
		}
		j.raised = true
		return true, nil
	})
	if err != nil {
		return nil, err
	}
	return j.readNoteOrRefuse(ctx)
}

// liftFence ends a restore, unless another run has.
func (j *job) liftFence(ctx context.Context, p plan) error {
	return j.setFence(ctx, event.Lifted, func(fence) (bool, error) {
		note, err := j.readNote(ctx)
		return note[planField] == p.String(), err
	})
}

// liftNeedlessFence is for a run that has found clients' keys. It lets those clients back, unless some run is writing or has written.
func (j *job) liftNeedlessFence(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), signOutTime)
	defer cancel()
	err := j.setFence(ctx, event.Lifted, func(f fence) (bool, error) {
		note, err := j.readNote(ctx)
		return !begun(note) && (j.raised || !f.is(event.NeverRaised)), err
	})
	if err != nil && j.raised {
		return fmt.Errorf("the cluster may go on refusing clients until the command is run again: %w", err)
	}
	return nil
}
