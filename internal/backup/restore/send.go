package restore

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"sync"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/backup/load"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/data/restores"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// These bound each piece of a user who is written in several.
const pieceBytes, pieceWrites = restores.LoadedPieceBytes, 1000

// inFlightBytes of a shard's writes are enough for 100 MB/s with a round trip of 200 ms.
const inFlightBytes = 20 << 20

// A user is what is to be written of a partition.
type user struct {
	name []byte
	restores.Load
	lease *lease // nil unless its steps have a deadline
	// replaces says that their chosen keys may be overwritten.
	replaces bool
}

func (j *job) userOf(p *archive.Partition) *user {
	return &user{p.Name, restores.Loadable(p.Effects, j.Pattern, j.nowMillis), j.lease, j.Replace}
}

func (u *user) step(nonce uint64, step string, data []byte) load.Command {
	words := load.Command{"HS.LOAD", u.name, nonce, u.ErasedAt, step, data}
	if u.lease != nil {
		words = append(words, u.lease)
	}
	return words
}

// idleStep returns a write that stores nothing. With a lease, it fails as any other step of that would.
func idleStep(name []byte, l *lease) load.Command {
	return (&user{name: name, Load: restores.Load{ErasedAt: math.MaxInt64}, lease: l}).step(0, restores.LoadPut, nil)
}

// A piece is the effects of one HS.LOAD.
type piece struct {
	effects []byte
	// closes says that it is the record of a collection whose members are in earlier pieces, and must come after those.
	closes bool
}

// pieces returns the user's writes in pieces of about some size.
func (u *user) pieces(mostBytes, mostWrites int) (all []piece) {
	var effects []byte
	// Since the last record, there have been members, and a piece has ended after one of those.
	count, members, split := 0, false, false
	end := func() {
		if count > 0 {
			all, effects, count, split = append(all, piece{effects: effects}), nil, 0, members
		}
	}
	for _, w := range u.Writes {
		if count == mostWrites || len(effects)+len(w.Key)+len(w.Value) > mostBytes {
			end()
		}
		if _, id := layout.Owner(w.Slot, w.Space, w.Key); id == 0 && split {
			end()
			all, members, split = append(all, piece{store.AppendPut(nil, w), true}), false, false
		} else {
			effects, count, members = store.AppendPut(effects, w), count+1, id != 0
		}
	}
	end()
	return all
}

// A sender takes one shard's writes to their regions. Any may run more than once.
type sender struct {
	*job
	ctx     context.Context
	fail    context.CancelCauseFunc
	loaders map[*load.Server]*load.Loader
	// So many users have stages, of so many bytes, that wait for earlier writes. Each is due once those have been answered.
	waiting, waitingBytes int
	dueMu                 sync.Mutex
	due                   []func() error
	// large are the chosen users who are being written by themselves.
	large *errgroup.Group
}

func (j *job) newSender(ctx context.Context) *sender {
	s := &sender{job: j, loaders: map[*load.Server]*load.Loader{}, large: new(errgroup.Group)}
	s.ctx, s.fail = context.WithCancelCause(ctx)
	s.large.SetLimit(piecesAtOnce)
	return s
}

// homeOf returns a user's former home, or the region that took its users over if the cluster has none of that name.
func (j *job) homeOf(p *archive.Partition) (region string, pinned bool) {
	if region, pinned = j.moment.Home(p); !j.cluster.Has(region) {
		region = j.moment.HeirOf(region)
	}
	return region, pinned
}

// serverFor returns a user's former home, or else the region that the operator named.
func (j *job) serverFor(region string) *load.Server { return cmp.Or(j.homes[region], j.near) }

// send keeps the order of the writes that have one queue's name.
func (s *sender) send(to *load.Server, queue []byte, write load.Command, judge load.Judge) error {
	if s.loaders[to] == nil {
		s.loaders[to] = to.NewLoader(s.ctx)
		s.loaders[to].BatchBytes = max(s.loaders[to].BatchBytes, inFlightBytes/load.Workers/max(len(s.homes), 1))
	}
	return s.loaders[to].Do(queue, write, func(reply *redis.Cmd) error {
		if err := judge(reply); err != nil {
			return fmt.Errorf("restoring %.64q: %w", write[1], err)
		}
		return nil
	})
}

// flush returns once all has been answered.
func (s *sender) flush() error {
	var regions errgroup.Group
	regions.Go(s.large.Wait)
	for _, l := range s.loaders {
		regions.Go(l.Flush)
	}
	if err := regions.Wait(); err != nil || len(s.due) == 0 {
		return err
	} else if err := s.sendDue(); err != nil {
		return err
	}
	return s.flush()
}

// sendDue sends the stages that need wait no longer.
func (s *sender) sendDue() error {
	s.dueMu.Lock()
	due := s.due
	s.due = nil
	s.dueMu.Unlock()
	for _, send := range due {
		if err := send(); err != nil {
			return err
		}
	}
	return nil
}

// firstResult returns the reply of an HS.DO's first command, or nil.
func firstResult(reply *redis.Cmd, commands int) any {
	if results, err := load.Results(reply, commands); err == nil {
		return results[0]
	}
	return nil
}

// do runs one command until it has an answer.
func do(ctx context.Context, server *load.Server, words ...any) *redis.Cmd {
	replies, err := server.Run(ctx, []load.Command{words})
	if err != nil {
		failed := redis.NewCmd(ctx)
		failed.SetErr(err)
		return failed
	}
	return replies[0]
}
