package restore

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/backup/load"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/data/restores"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// Chosen users are in use meanwhile. So each is restored by one write if that can hold it, or else behind
// a fence. Every write has a ONCE id, or a repeat could undo what the user has done since.

const (
	// largeWriteTime is how long one large write is tried. A slow link never takes it, but does take its pieces.
	largeWriteTime = 10 * time.Second
	piecesAtOnce   = 8
	// onceIDPrefix begins those of a restore's own writes.
	onceIDPrefix = "restore "
)

var (
	errTooSlow = errors.New("the cluster does not take so large a write")
	errNoMatch = errors.New("no key of the backup matches at that moment; nothing was restored")
)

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
	if err := j.captureSends(ctx); err != nil {
		return err
	}
	err := j.pass(ctx, "restoring", shards, func(ctx context.Context, shard topology.Shard) error {
		s := j.newSender(ctx)
		err := j.moment.Each(ctx, shard, func(p *archive.Partition) error {
			if j.leavesOutNote(p) {
				return nil
			}
			u := j.userOf(p)
			if j.count(func(r *Result) { r.Lost += int64(u.Lost) }); p.Fenced() {
				j.count(func(r *Result) { r.notePartial(p) })
			} else if u.Keys > 0 || j.hasOnlyExpired(p) {
				if j.hasOtherSends(p) {
					return j.settle(u, errOtherSends)
				}
				region, _ := j.homeOf(p)
				return s.replace(j.serverFor(region), u)
			} else if p.Erased {
				j.count(func(r *Result) { r.Erased++ })
			}
			return nil
		})
		return cmp.Or(err, s.flush())
	})
	if r := &j.result; err == nil && r.Users+r.Erased+r.Exist+r.WithSends+r.OtherErasure+r.Partial+r.Lost == 0 && !r.HadNote {
		return errNoMatch
	}
	return err
}

// leaveErasureBehind is for a user who was erased before the moment, and came back. The cluster has that tombstone
// already, unless it is another's or was given up. Then it would hide the user from this cluster's own backups.
//
// Another cluster's erasure would also void their replies here. Nor can its date be compared with that of one here, so any of those fails their steps.
func (j *job) leaveErasureBehind(u *user) {
	unkeyed := slices.DeleteFunc(slices.Clone(u.Writes[:u.Unkeyed]), func(w store.Write) bool {
		_, _, tombstone := layout.Erasure(w.Slot, w.Space, w.Key, w.Value)
		return tombstone
	})
	if j.foreign {
		unkeyed, u.ErasedAt = movedIDs(unkeyed, u.name, j.nowMillis), 0
	}
	u.Writes, u.Unkeyed = append(unkeyed, u.Writes[u.Unkeyed:]...), len(unkeyed)
}

// hasOnlyExpired reports whether a user without keys had some at the moment, and so is to be replaced all the same.
func (j *job) hasOnlyExpired(p *archive.Partition) bool {
	return j.Replace && restores.Loadable(p.Effects, j.Pattern, j.moment.Date.Time().UnixMilli()).Keys > 0
}

// verifyChosen also refuses a name that the backup has nothing for, which is likely a mistake.
func (j *job) verifyChosen(ctx context.Context, shards []topology.Shard) error {
	causes, found := map[string]string{}, false
	for _, name := range j.Partitions {
		causes[string(name)] = "the backup has no chosen key of partition %.64q at that moment, or all have expired since"
	}
	err := j.verify(ctx, shards, func(p *archive.Partition) {
		due := j.userOf(p).Keys > 0 || j.hasOnlyExpired(p)
		j.count(func(*Result) {
			if found = found || due; due {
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
		err = errNoMatch
	}
	return err
}

// makeRoom returns the step that comes before a user's keys are put.
func (j *job) makeRoom(u *user) load.Command {
	if u.replaces {
		return u.step(0, restores.LoadClear, j.Pattern)
	}
	return u.step(0, restores.LoadVacant, j.Pattern)
}

// putStep returns the step that stores them. Without Replace it checks each key again, as clients go on writing.
func (u *user) putStep() string {
	if u.replaces {
		return restores.LoadPut
	}
	return restores.LoadAdd
}

// write returns one that has some steps, and that runs only if the user has a nonce's fence, or none for zero.
func (j *job) write(u *user, fence uint64, steps ...load.Command) load.Command {
	return once(u, slices.Insert(steps, 0, u.step(fence, restores.LoadExpect, nil))...)
}

func once(u *user, steps ...load.Command) load.Command {
	return load.Atomically(u.name, []any{"ONCE", onceIDPrefix + rand.Text()}, steps...)
}

// leftKeys reports whether a write has made room, and has more to delete.
func leftKeys(reply *redis.Cmd) bool {
	parts, _ := reply.Slice()
	return slices.ContainsFunc(parts, func(part any) bool {
		results, _ := part.([]any)
		return slices.Contains(results, any(int64(1)))
	})
}

func (s *sender) replace(to *load.Server, u *user) error {
	backedUp := *u
	s.leaveErasureBehind(u)
	added := *u
	settle := func(err error) error {
		switch inherits := !u.replaces && (s.foreign || string(s.Pattern) == "*"); {
		case inherits && redis.HasErrorPrefix(err, restores.LoadFencedCode):
			err = s.inherit(to, added)
		case inherits && redis.HasErrorPrefix(err, engine.ErasedCode) && backedUp.ErasedAt > added.ErasedAt && string(s.Pattern) == "*":
			// The tombstone may be a piece that a whole restore has written, and then the fence is there too.
			if refusal := s.inherit(to, backedUp); !redis.HasErrorPrefix(refusal, restores.LoadFencedCode) {
				err = refusal
			}
		}
		return s.settle(u, err)
	}
	if len(u.pieces(restores.LoadedBytes, restores.LoadedWrites)) > 1 {
		if err := s.putUnkeyed(to, u); err != nil {
			return settle(err)
		}
	}
	pieces := u.pieces(restores.LoadedBytes, restores.LoadedWrites)
	if len(pieces) > 1 {
		return settle(s.replaceInSteps(to, u))
	}
	pieces = append(pieces, piece{}) // as there may be nothing to put
	write := s.write(u, 0, s.afterRoom(u, u.step(mathrand.Uint64(), u.putStep(), pieces[0].effects))...)
	judge := func(reply *redis.Cmd) error {
		err := reply.Err()
		if leftKeys(reply) || errors.Is(err, errTooSlow) || redis.HasErrorPrefix(err, restores.LoadTooLarge) || s.Replace && redis.HasErrorPrefix(err, restores.LoadFencedCode) {
			err = s.replaceInSteps(to, u)
		}
		return settle(err)
	}
	if len(pieces[0].effects) <= pieceBytes {
		return s.send(to, u.name, write, judge)
	}
	s.large.Go(func() error {
		ctx, cancel := context.WithTimeoutCause(s.ctx, largeWriteTime, errTooSlow)
		defer cancel()
		err := judge(s.tryLarge(ctx, to, u, write))
		if err != nil {
			s.fail(err)
		}
		return err
	})
	return context.Cause(s.ctx)
}

// tryLarge gives a write's answer, or else errTooSlow once the attempt has ended and the write can no longer run.
// It may still be on its way then, and so an empty one uses up its ONCE id.
func (s *sender) tryLarge(attempt context.Context, to *load.Server, u *user, write load.Command) *redis.Cmd {
	reply := do(attempt, to, write...)
	if !errors.Is(reply.Err(), errTooSlow) {
		return reply
	}
	options := write[2:slices.Index(write, any("RUN"))]
	switch empty := do(s.ctx, to, load.Atomically(u.name, options, u.step(0, restores.LoadPut, nil))...); {
	case redis.HasErrorPrefix(empty.Err(), "ONCE id was already used"): // so the write has run, and a repeat gets its answer
		return do(s.ctx, to, write...)
	case empty.Err() != nil:
		return empty
	}
	return reply
}

// putUnkeyed stores a user's ONCE ids in writes of their own, so that the keys may still fit in one.
func (s *sender) putUnkeyed(to *load.Server, u *user) error {
	ids := &user{Load: restores.Load{Writes: u.Writes[:u.Unkeyed]}}
	u.Writes, u.Unkeyed = u.Writes[u.Unkeyed:], 0
	for i, piece := range ids.pieces(pieceBytes, pieceWrites) {
		put := u.step(0, restores.LoadPut, piece.effects)
		write := load.Atomically(u.name, nil, s.unlessSent(u, put)...)
		if i == 0 && !u.replaces {
			write = s.write(u, 0, s.afterRoom(u, put)...)
		}
		if err := do(s.ctx, to, write...).Err(); err != nil {
			return err
		}
	}
	return nil
}

// replaceInSteps is for a user who is too large for one write.
func (s *sender) replaceInSteps(to *load.Server, u *user) error {
	nonce := mathrand.Uint64() | 1
	if u.replaces {
		return s.writeFenced(to, u, nonce, once(u, s.unlessSent(u, u.step(nonce, restores.LoadFence, s.Pattern))...))
	}
	return s.writeFenced(to, u, nonce, s.write(u, 0, s.afterRoom(u, u.step(nonce, restores.LoadFence, s.fenceLabel()))...))
}

// fenceLabel returns what a fence is to say of the keys behind it. That is the pattern, by which Replace takes it over. Another
// cluster's users cannot be replaced, so theirs says that no client wrote those keys. For all keys, so does that of a whole restore.
func (j *job) fenceLabel() []byte {
	if j.foreign {
		return j.addedLabel()
	}
	return j.Pattern
}

func (j *job) addedLabel() []byte {
	if string(j.Pattern) == "*" {
		return nil
	}
	return append([]byte("\x00added "), j.Pattern...)
}

// inherit finishes a user, if a whole restore that was given up, or one from another cluster, has left them half written.
func (s *sender) inherit(to *load.Server, u user) error {
	nonce := mathrand.Uint64() | 1
	u.replaces = true
	return s.writeFenced(to, &u, nonce, once(&u, append([]load.Command{u.step(nonce, restores.LoadInherit, s.addedLabel())}, s.unlessSent(&u)...)...))
}

// writeFenced begins with the write that fences a user. An interruption waits for it from then on.
func (s *sender) writeFenced(to *load.Server, u *user, nonce uint64, fence load.Command) error {
	ctx := context.WithoutCancel(s.ctx)
	if err := s.ctx.Err(); err != nil {
		return err
	} else if err := do(ctx, to, fence...).Err(); err != nil {
		return err
	}
	err := s.writeSteps(ctx, to, u, nonce)
	if err == nil {
		err = do(ctx, to, s.write(u, nonce, u.step(nonce, restores.LoadUnfence, nil))...).Err()
	}
	if redis.HasErrorPrefix(err, restores.LoadFencedCode) {
		return fmt.Errorf("partition %.64q: %w", u.name, err)
	} else if err == nil || redis.HasErrorPrefix(err, engine.ErasedCode) {
		return err
	} else if s.foreign {
		return fmt.Errorf("partition %.64q refuses its clients until the same command has finished: %s", u.name, err.Error())
	}
	return fmt.Errorf("partition %.64q refuses its clients until it has been restored with --replace: %s", u.name, err.Error())
}

func (s *sender) writeSteps(ctx context.Context, to *load.Server, u *user, nonce uint64) error {
	for more := true; more; {
		reply := do(ctx, to, s.write(u, nonce, s.makeRoom(u))...)
		if more = leftKeys(reply); reply.Err() != nil {
			return reply.Err()
		}
	}
	var err error
	for pieces := u.pieces(pieceBytes, pieceWrites); len(pieces) > 0 && err == nil; {
		var writing errgroup.Group
		for n := 0; len(pieces) > 0 && (n == 0 || n < piecesAtOnce && !pieces[0].closes); n, pieces = n+1, pieces[1:] {
			write := s.write(u, nonce, u.step(nonce, u.putStep(), pieces[0].effects))
			writing.Go(func() error { return do(ctx, to, write...).Err() })
		}
		err = writing.Wait()
	}
	if redis.HasErrorPrefix(err, engine.ExistsCode) {
		return fmt.Errorf("a client has written one of the chosen keys of partition %.64q meanwhile, so it is only partly restored; --replace overwrites that", u.name)
	}
	return err
}

// settle counts what came of a user, and returns an error that should end the restore.
func (j *job) settle(u *user, err error) (fatal error) {
	j.count(func(r *Result) {
		switch {
		case err == nil:
			r.Users, r.Keys = r.Users+1, r.Keys+int64(u.Keys)
		case redis.HasErrorPrefix(err, engine.ErasedCode) && j.foreign:
			r.OtherErasure, r.OtherErasureExample = r.OtherErasure+1, u.name
		case redis.HasErrorPrefix(err, engine.ErasedCode):
			r.Erased++
		case redis.HasErrorPrefix(err, engine.ExistsCode), !j.Replace && redis.HasErrorPrefix(err, restores.LoadFencedCode):
			r.Exist, r.Example = r.Exist+1, u.name
		case redis.HasErrorPrefix(err, restores.LoadSendsCode):
			r.WithSends, r.SendsExample = r.WithSends+1, u.name
		default:
			fatal = err
		}
	})
	return fatal
}
