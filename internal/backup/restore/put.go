package restore

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/backup/load"
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/data/restores"
)

// This file has the writes that a whole restore makes for one user.

const (
	// maxClosings in a stage bound the length of a partition's loading list.
	maxClosings = 256
	// These bound what waits for earlier writes. They are above what one loader has under way.
	maxWaitingUsers, maxWaitingBytes = 3 * load.BatchWrites * load.Workers, 64 << 20
)

// put sends a partition in pieces, side by side. Only one that closes a collection waits for the others.
// Several pieces are fenced. The home comes last, as a write may have been placed elsewhere.
func (s *sender) put(p *archive.Partition, nonce uint64, resumes bool) error {
	u := s.userOf(p)
	if p.Erased && resumes { // so an earlier run may have written some of their keys
		if err := s.erase(s.ctx, s.erasedUser(u.name, u.ErasedAt)); err != nil {
			return err
		}
		u.ErasedAt = math.MaxInt64
	}
	if p.Parts != nil {
		return s.putInParts(p, u, nonce)
	}
	region, _ := s.homeOf(p)
	s.countUser(p, u)
	pieces := u.pieces(pieceBytes, pieceWrites)
	fenced := len(pieces) > 1 || p.Fenced()
	var stages [][]load.Command
	if fenced {
		stages = append(stages, u.fencing(nonce))
	}
	stages = append(append(stages, s.stagesOf(u, pieces, nonce)...), s.ending(p, u, nonce, fenced || resumes))
	if err := s.sendStages(s.serverFor(region), u.name, stages, s.judgeOf(u)); err != nil {
		return err
	}
	return s.goOn()
}

// putInParts is put for a partition whose keys do not fit in memory. The user has all else.
func (s *sender) putInParts(p *archive.Partition, u *user, nonce uint64) error {
	region, _ := s.homeOf(p)
	var erased atomic.Bool
	unkeyed := s.judgeOf(u)
	send := func(stages ...[]load.Command) error {
		return s.sendStages(s.serverFor(region), u.name, stages, func(reply *redis.Cmd) error {
			if redis.HasErrorPrefix(reply.Err(), engine.ErasedCode) {
				erased.Store(true)
			}
			return unkeyed(reply)
		})
	}
	if err := cmp.Or(send(slices.Insert(s.stagesOf(u, u.pieces(pieceBytes, pieceWrites), nonce), 0, u.fencing(nonce))...), s.flush()); err != nil {
		return err
	}
	err := p.Parts(func(effects []byte) error {
		part := &user{name: u.name, Load: restores.Loadable(effects, nil, s.nowMillis), lease: u.lease}
		part.ErasedAt, u.Keys, u.Lost = u.ErasedAt, u.Keys+part.Keys, u.Lost+part.Lost
		if err := send(s.stagesOf(part, part.pieces(pieceBytes, pieceWrites), nonce)...); err != nil {
			return err
		} else if s.waiting > 0 { // as the loading list has room for only one part's collections
			return s.flush()
		}
		return s.goOn()
	})
	if err = cmp.Or(err, s.flush()); err != nil {
		return err
	}
	if erased.Load() {
		p.Erased, u.Keys = true, 0
	}
	s.countUser(p, u)
	return send(s.ending(p, u, nonce, true))
}

func (s *sender) countUser(p *archive.Partition, u *user) {
	region, pinned := s.homeOf(p)
	s.count(func(r *Result) {
		if r.Keys, r.Lost = r.Keys+int64(u.Keys), r.Lost+int64(u.Lost); p.Erased {
			r.Erased++
		} else if u.Keys > 0 {
			r.Users++
		}
		if region == "" && (u.Keys > 0 || pinned) {
			r.Homeless++
		}
		r.notePartial(p)
	})
}

// fencing returns the first stage of a user who is written in several. All runs give the same id, or one could fence a user whom another has finished.
func (u *user) fencing(nonce uint64) []load.Command {
	return []load.Command{load.Atomically(u.name, []any{"ONCE", fmt.Sprint(onceIDPrefix, nonce)}, u.step(nonce, restores.LoadFence, nil))}
}

// stagesOf returns those that put some pieces.
func (s *sender) stagesOf(u *user, pieces []piece, nonce uint64) (stages [][]load.Command) {
	var first, closing []load.Command
	for _, piece := range pieces {
		if write := u.step(nonce, restores.LoadPut, piece.effects); !piece.closes {
			first = append(first, write)
		} else if closing = append(closing, write); len(closing) == maxClosings {
			stages, first, closing = append(stages, first, closing), nil, nil
		}
	}
	return append(stages, first, closing)
}

// ending returns a user's last stage. An earlier run may have fenced keys that have expired since.
func (s *sender) ending(p *archive.Partition, u *user, nonce uint64, mayBeFenced bool) (last []load.Command) {
	if mayBeFenced && !p.Fenced() {
		last = append(last, u.step(nonce, restores.LoadUnfence, nil))
	}
	if region, pinned := s.homeOf(p); s.cluster.Has(region) && pinned {
		last = append(last, load.Command{"HS.MOVE", u.name, region, "PIN", "FENCED"})
	} else if s.cluster.Has(region) && u.Keys > 0 && !s.isNamedHome(u.name, region) {
		last = append(last, load.Command{"HS.MOVE", u.name, region, "FENCED"})
	}
	return last
}

// goOn keeps the pipelines full, and drains them only if too much waits.
func (s *sender) goOn() error {
	if err := s.sendDue(); err != nil || s.waiting < maxWaitingUsers && s.waitingBytes < maxWaitingBytes {
		return err
	}
	return s.flush()
}

// judgeOf returns that of a user's writes. If the cluster has erased them, it stores what must outlast that.
func (s *sender) judgeOf(u *user) load.Judge {
	unkeyed, keys := slices.Clone(u.Writes[:u.Unkeyed]), int64(u.Keys)
	left := &user{name: u.name, Load: restores.Load{ErasedAt: math.MaxInt64}, lease: u.lease}
	putLeft := sync.OnceValue(func() error {
		if keys > 0 {
			s.count(func(r *Result) { r.Keys, r.Users, r.Erased = r.Keys-keys, r.Users-1, r.Erased+1 })
		}
		for _, w := range unkeyed {
			if w, outlasts := archive.AfterErasure(w); outlasts {
				left.Writes = append(left.Writes, w)
			}
		}
		var writes []load.Command
		for _, piece := range left.pieces(pieceBytes, pieceWrites) {
			writes = append(writes, left.step(0, restores.LoadPut, piece.effects))
		}
		return s.near.RunAll(s.ctx, writes)
	})
	return func(reply *redis.Cmd) error {
		if redis.HasErrorPrefix(reply.Err(), engine.ErasedCode) {
			return putLeft()
		}
		return unlessErased(reply)
	}
}

// isNamedHome reports whether a partition is at home in a region by its name alone.
func (j *job) isNamedHome(name []byte, region string) bool {
	named, ok := partition.Named(j.cluster.Topology(), name)
	return ok && j.cluster.Regions[named] == region && j.homes[region] != nil
}

// sendStages sends each stage's writes once all of the last one's have been answered.
func (s *sender) sendStages(to *load.Server, name []byte, stages [][]load.Command, judge load.Judge) error {
	if stages = slices.DeleteFunc(stages, func(writes []load.Command) bool { return len(writes) == 0 }); len(stages) == 0 {
		return nil
	}
	first := stages[0]
	if len(stages) > 1 {
		judge = s.thenSend(to, name, slices.Clone(stages[1:]), len(first), judge)
	}
	for i, write := range first {
		if err := s.send(to, binary.AppendUvarint(slices.Clone(name), uint64(i)), write, judge); err != nil {
			return err
		}
	}
	return nil
}

// thenSend returns a judge that makes some stages due once it has passed so many writes.
func (s *sender) thenSend(to *load.Server, name []byte, stages [][]load.Command, writes int, judge load.Judge) load.Judge {
	bytes := 0
	for _, write := range slices.Concat(stages...) {
		bytes += load.BytesOf(write)
	}
	s.waiting, s.waitingBytes = s.waiting+1, s.waitingBytes+bytes
	return func(reply *redis.Cmd) error {
		if err := judge(reply); err != nil {
			return err
		}
		s.dueMu.Lock()
		defer s.dueMu.Unlock()
		if writes--; writes == 0 {
			s.due = append(s.due, func() error {
				s.waiting, s.waitingBytes = s.waiting-1, s.waitingBytes-bytes
				return s.sendStages(to, name, stages, judge)
			})
		}
		return nil
	}
}

// unlessErased also passes a step that has run under its ONCE id with an earlier deadline. One that came too late has not used its id.
func unlessErased(reply *redis.Cmd) error {
	if redis.HasErrorPrefix(reply.Err(), engine.ErasedCode) || redis.HasErrorPrefix(reply.Err(), "ONCE id was already used") {
		return nil
	}
	return reply.Err()
}

// repeatErasures is for the users that an earlier run wrote, and whom the backup has since learned to be erased.
func (j *job) repeatErasures(ctx context.Context, shard topology.Shard) error {
	erasures, err := j.moment.Erasures(ctx, shard)
	if err != nil {
		return err
	}
	s := j.newSender(ctx)
	for name, atMillis := range erasures {
		if name == NoteKey { // whose partition now has this restore's progress
			continue
		}
		u := j.erasedUser([]byte(name), atMillis)
		if err := s.send(j.near, u.name, u.step(0, restores.LoadPut, nil), func(reply *redis.Cmd) error {
			if reply.Err() != nil {
				return unlessErased(reply)
			}
			return j.erase(ctx, u)
		}); err != nil {
			return err
		}
	}
	return s.flush()
}

// erasedUser returns one whose steps fail once the cluster has an erasure too.
func (j *job) erasedUser(name []byte, atMillis int64) *user {
	return &user{name: name, Load: restores.Load{ErasedAt: atMillis - 1}, lease: j.lease}
}

// erase deletes the keys first. The tombstone says that all is done, should this run be interrupted too.
// It gets the backup's date, as the sends that must fail have theirs by the same clocks.
func (j *job) erase(ctx context.Context, u *user) error {
	backdate := (&user{name: u.name, Load: restores.Load{ErasedAt: math.MaxInt64}}).step(0, restores.LoadPut, layout.Tombstone(u.name, u.ErasedAt+1))
	for {
		if left, err := do(ctx, j.near, u.step(0, restores.LoadClear, []byte("*"))...).Int(); redis.HasErrorPrefix(err, engine.ErasedCode) {
			return nil
		} else if err != nil {
			return fmt.Errorf("erasing %.64q: %w", u.name, err)
		} else if left == 0 {
			return unlessErased(do(ctx, j.near, load.Atomically(u.name, nil, u.step(0, restores.LoadPut, nil), load.Command{"HS.ERASE", u.name}, backdate)...))
		}
	}
}
