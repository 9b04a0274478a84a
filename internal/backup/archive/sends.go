package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/data/sends"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A send is made, then run by its receiver, and then settled. Any one date has a prefix of those three. The shards'
// ends need not: one may have run a send that another never made, or settled one that another never ran.

// ErrBrokenSends says that a moment has such a send, or may have.
var ErrBrokenSends = errors.New("the shards end at different moments")

// sendsLookback is how long before the earliest end a send is looked for. One that waited longer counts as broken.
const sendsLookback = stream.Date(10 * time.Minute)

// CheckSends returns ErrBrokenSends unless each send in the moment will have run once, along with the write that made it.
func (m *Moment) CheckSends(ctx context.Context) error {
	shards := m.ShardsRead()
	if !m.ends || len(m.names) > 0 || len(shards) == 1 {
		return nil
	}
	var mu sync.Mutex
	var audit sends.Audit
	err := inParallel(ctx, len(shards), func(ctx context.Context, i int) error {
		kept, _ := m.holders.SlotsOf(shards[i])
		whole, err := m.eachLateEntry(ctx, shards[i], func(e *stream.Entry) {
			effects := e.Effects
			if m.generations[shards[i]].mayHaveSweptBy(e.Date) { // which settles no send
				effects = store.AppendRange(nil, effects, kept, bytes.Clone)
			}
			mu.Lock()
			defer mu.Unlock()
			audit.Add(effects, e.Date > m.Date)
		})
		if g := m.generations[shards[i]]; whole && (int(g.Shard) < m.Shards || g.sawOpening()) || err != nil {
			return err
		}
		return m.Each(ctx, shards[i], func(p *Partition) error {
			for w := range store.Writes(p.Effects) {
				if sends.Owns(w) {
					return fmt.Errorf("%w, and a gap in the backup of shard %d hides what became of its sends", ErrBrokenSends, shards[i])
				}
			}
			return nil
		})
	})
	if broken, example := audit.Broken(); err == nil && broken > 0 {
		return fmt.Errorf("%w, which parts %d sends from the writes that made them, as for partition %.64q", ErrBrokenSends, broken, example)
	}
	return err
}

// eachLateEntry visits a shard's entries from a while before the moment's Date to its end, some perhaps twice.
// It reports whether the logs go back as far as that Date.
func (m *Moment) eachLateEntry(ctx context.Context, shard topology.Shard, visit func(*stream.Entry)) (whole bool, err error) {
	last, since := m.generations[shard], m.Date-sendsLookback
	for g := last; g != nil; g, err = m.covering(ctx, shard, g.From-1) {
		if err := g.replay(ctx, Forever, func(int64) {}, func(e *stream.Entry) error {
			if e.Date >= since && e.Position <= last.End.Cursor[e.Lane].Position {
				visit(e)
			}
			return nil
		}); err != nil {
			return false, err
		} else if whole = g.From <= m.Date; g.From <= since {
			break
		}
	}
	return whole, err
}
