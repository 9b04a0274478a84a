package restore

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/redis/command"
	"github.com/homestead-db/homestead/internal/transfer/load"
)

// Chosen users are in use meanwhile. So each is restored by one write if that can hold it, and every
// write has a ONCE id, or a repeat could undo what the user has done since.

func (j *job) restoreChosen(ctx context.Context, a *archive.Archive) error {
	if j.Pattern == nil {
		j.Pattern = []byte("*")
	}
	if err := j.open(ctx, a); err != nil {
		return err
	}
	shards := j.moment.ShardsRead()
	if len(j.Partitions) > 0 || !j.SkipVerify {
		if err := j.verifyChosen(ctx, shards); err != nil {
			return err
		}
	}
	return j.pass(ctx, "restoring", shards, func(ctx context.Context, shard topology.Shard) error {
		s := j.newSender(ctx)
		err := j.moment.Each(ctx, shard, func(p *archive.Partition) error {
			u := j.userOf(p)
			if j.count(func(r *Result) { r.Lost += int64(u.Lost) }); u.Keys > 0 {
				region, _ := j.moment.Home(p)
				return s.replace(j.serverFor(region), u)
			} else if p.Erased {
				j.count(func(r *Result) { r.Erased++ })
			}
			return nil
		})
		return cmp.Or(err, s.flush())
	})
}

// verifyChosen also refuses a name that the backup has nothing for, which is likely a mistake.
func (j *job) verifyChosen(ctx context.Context, shards []topology.Shard) error {
	causes, found := map[string]string{}, false
	for _, name := range j.Partitions {
		causes[string(name)] = "the backup has no chosen key of partition %.64q at that moment, or all have expired since"
	}
	err := j.verify(ctx, shards, func(p *archive.Partition) {
		keys := j.userOf(p).Keys
		j.count(func(*Result) {
			if found = found || keys > 0; keys > 0 {
				delete(causes, string(p.Name))
			} else if _, named := causes[string(p.Name)]; named && p.Erased {
				causes[string(p.Name)] = "partition %.64q has been erased since that moment"
			}
		})
	})
	for _, name := range j.Partitions {
		if cause := causes[string(name)]; cause != "" && err == nil {
			err = fmt.Errorf(cause+"; nothing was restored", name)
		}
	}
	if err == nil && !found {
		err = errors.New("no key of the backup matches at that moment; nothing was restored")
	}
	return err
}

// makeRoom returns the step that comes before a user's keys are put.
func (j *job) makeRoom(u *user) load.Command {
	if j.Replace {
		return u.step(0, command.LoadClear, j.Pattern)
	}
	return u.step(0, command.LoadVacant, j.Pattern)
}

// putStep returns the step that stores them. Without Replace it checks each key again, as clients go on writing.
func (j *job) putStep() string {
	if j.Replace {
		return command.LoadPut
	}
	return command.LoadAdd
}

func once(u *user, steps ...load.Command) load.Command {
	return load.Atomically(u.name, []any{"ONCE", "restore " + rand.Text()}, steps...)
}

// leftKeys reports whether the first step of a write, which made room, has more to delete.
func leftKeys(reply *redis.Cmd, steps int) bool { return firstResult(reply, steps) == int64(1) }

func (s *sender) replace(to *load.Server, u *user) error {
	pieces := u.pieces(command.LoadedBytes, command.LoadedWrites)
	if len(pieces) > 1 {
		return s.settle(u, s.replaceInSteps(to, u))
	}
	return s.send(to, u.name, once(u, s.makeRoom(u), u.step(mathrand.Uint64(), s.putStep(), pieces[0].effects)), func(reply *redis.Cmd) error {
		if leftKeys(reply, 2) {
			return s.settle(u, s.replaceInSteps(to, u))
		}
		return s.settle(u, reply.Err())
	})
}

// replaceInSteps is for a user who is too large for one write. Each key appears whole, but not all at once.
// An interruption waits for it, as the user's old keys are gone by then.
func (s *sender) replaceInSteps(to *load.Server, u *user) error {
	if err := s.ctx.Err(); err != nil {
		return err
	}
	ctx := context.WithoutCancel(s.ctx)
	for more := true; more; {
		reply := do(ctx, to, once(u, s.makeRoom(u))...)
		if more = leftKeys(reply, 1); reply.Err() != nil {
			return reply.Err()
		}
	}
	nonce, put := mathrand.Uint64(), s.putStep()
	for _, piece := range u.pieces(command.LoadedBytes/4, command.LoadedWrites) {
		if err := do(ctx, to, once(u, u.step(nonce, put, piece.effects))...).Err(); redis.HasErrorPrefix(err, command.LoadExistsCode) {
			return fmt.Errorf("a client has written one of the chosen keys of partition %.64q meanwhile, so it is only partly restored; --replace overwrites that", u.name)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// settle counts what came of a user, and returns an error that should end the restore.
func (j *job) settle(u *user, err error) (fatal error) {
	j.count(func(r *Result) {
		switch {
		case err == nil:
			r.Users, r.Keys = r.Users+1, r.Keys+int64(u.Keys)
		case redis.HasErrorPrefix(err, command.LoadErasedCode):
			r.Erased++
		case redis.HasErrorPrefix(err, command.LoadExistsCode):
			r.Exist, r.Example = r.Exist+1, u.name
		default:
			fatal = err
		}
	})
	return fatal
}
