package restore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/backup/load"
	"github.com/homestead-db/homestead/internal/backup/pull"
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/data/restores"
	outcomes "github.com/homestead-db/homestead/internal/storage/once"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// An Import is the part of one from a running cluster that is in no key: the ONCE ids, the counters of sends, and the sends that are under way.
type Import struct {
	From redis.Options
	To   *load.Server
	// NameOf returns a key's name in the new cluster.
	NameOf  func(key string) string
	Scratch string
	Log     io.Writer
}

var (
	errNoWay   = errors.New("some shard of the source has no node that can be reached directly")
	errSending = errors.New("the source has yet to deliver a send, which the cluster would lack")
)

// Check fails if a right or a way is lacking. It stores nothing.
func (m *Import) Check(ctx context.Context) error {
	refusal := do(ctx, m.To, idleStep([]byte(NoteKey), nil)...).Err()
	if refusal == nil {
		return m.each(ctx)
	} else if !redis.HasErrorPrefix(refusal, "NOPERM") {
		return refusal
	}
	return m.each(ctx, func(u *user) error { // as a source without ids or sends takes no right in the cluster
		if len(u.Writes)+len(u.Counter) > 0 {
			return refusal
		}
		return nil
	})
}

// CountSenders returns how many of the source's partitions have a send under way. It needs only one replica of each shard, but reads it all.
func (m *Import) CountSenders(ctx context.Context) (senders int, err error) {
	err = m.each(ctx, func(u *user) error {
		if u.Sending {
			senders++
		}
		return nil
	})
	return senders, err
}

// CopyOnceIDs gives the cluster those of the source, and marks the users who have had a send there, whom a restore to before the import must leave alone. It fails if a send is under way.
func (m *Import) CopyOnceIDs(ctx context.Context) error {
	loader := m.To.NewLoader(ctx)
	put := func(u *user) error {
		for _, piece := range u.pieces(pieceBytes, pieceWrites) {
			if err := loader.Do(u.name, u.step(0, restores.LoadPut, piece.effects), nil); err != nil {
				return err
			}
		}
		return nil
	}
	// A name may be both a key that gets a tag, and the tag of others, so its ids go to both partitions. The first to be stored
	// stays, so the moved ones come last. A reply stays only with keys, as nobody would erase a partition that has none.
	err := m.each(ctx, func(u *user) error {
		if u.Sending {
			return errSending
		} else if m.newPartition(u.name) != nil && u.Keys == 0 {
			for i := range u.Writes {
				u.Writes[i].Value = outcomes.Redacted(u.Writes[i].Value)
			}
		}
		if u.Counter != nil {
			u.Writes = append(u.Writes, restores.CounterWrite(u.name, u.Counter))
		}
		return put(u)
	}, func(u *user) error {
		if u.name = m.newPartition(u.name); u.name == nil {
			return nil
		}
		for i, w := range u.Writes {
			outcome, _ := outcomes.Parse(w.Value)
			outcome.RESP2, outcome.RESP3 = []byte(outcomes.ErasedReply), nil // Its digest tells a repeat from another use of the id.
			w.Value = outcome.Append(nil)
			u.Writes[i] = restores.MoveOutcome(w, u.name, outcome.Deadline)
		}
		return put(u)
	})
	return cmp.Or(loader.Flush(), err)
}

// newPartition returns that of the key which has a partition's name, unless it stays there.
func (m *Import) newPartition(name []byte) []byte {
	if moved := partition.Of([]byte(m.NameOf(string(name)))); !bytes.Equal(moved, name) {
		return moved
	}
	return nil
}

// each gives one visitor after another the source's users as they are now. Their writes are only ONCE ids,
// and their Keys only those with a tag. Without a visitor it only tries the way.
func (m *Import) each(ctx context.Context, visitors ...func(*user) error) error {
	source, err := pull.Dial(ctx, m.From, captureRate)
	if err != nil {
		return err
	}
	defer source.Close()
	if !source.ReachesAllShards(ctx) {
		return cmp.Or(ctx.Err(), errNoWay)
	} else if len(visitors) == 0 {
		return nil
	}
	var passes []func(*archive.Partition) error
	for _, visit := range visitors {
		passes = append(passes, func(p *archive.Partition) error { return visit(idsOf(p, source.Began.Time().UnixMilli())) })
	}
	return eachPresent(ctx, source, nil, m.Scratch, m.Log, passes...)
}

func idsOf(p *archive.Partition, nowMillis int64) *user {
	u := &user{name: p.Name, Load: restores.Loadable(p.Effects, nil, nowMillis)}
	for _, w := range u.Writes {
		if key, ok := layout.UserKey(w.Space, w.Key); ok && bytes.Equal(key, p.Name) {
			u.Keys--
		}
	}
	u.ErasedAt, u.Writes = math.MaxInt64, movedIDs(u.Writes, p.Name, nowMillis)
	return u
}

// movedIDs picks a user's ONCE ids for another cluster. A marker would erase the replies that the user already has there.
func movedIDs(writes []store.Write, name []byte, nowMillis int64) (ids []store.Write) {
	for _, w := range writes {
		if w.Space == store.Outcomes && !outcomes.IsMarker(w.Key) {
			ids = append(ids, restores.MoveOutcome(w, name, nowMillis))
		}
	}
	return ids
}
