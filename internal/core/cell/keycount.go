package cell

import (
	"errors"
	"time"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/storage/keycount"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// Keys returns the counter of the replica's keys. Any goroutine may call it.
func (c *Cell) Keys() *keycount.Counter { return c.store().Keys() }

// appendKeyCount answers a request for the number of keys, and has them counted if that is unknown.
// Any goroutine may call it.
func (c *Cell) appendKeyCount(reply []byte, q command.CountRequest, now time.Duration) ([]byte, error) {
	count, known, err := c.counterFor(q).Since(now - q.Waited)
	switch {
	case known:
		return resp.AppendInt(resp.AppendInt(resp.AppendArray(reply, 2), count.Keys), count.Expiring), nil
	case errors.Is(err, store.ErrDamaged) && c.store().Damage() != nil:
		return nil, err
	case !q.InPassing || !errors.Is(err, keycount.ErrTooMany):
		c.env.Post(func() { c.recount(q) })
	}
	return resp.AppendArray(reply, 0), nil
}

func (c *Cell) counterFor(q command.CountRequest) *keycount.Counter {
	if q.Leftovers {
		return &c.leftovers
	}
	return c.Keys()
}

func (c *Cell) recount(q command.CountRequest) {
	counter := c.counterFor(q)
	if c.leader == nil || !c.relay.Splits.Known || !counter.Begin(c.env.Now()) {
		return
	} else if q.Leftovers {
		counter.Lose() // as entries do not say what they leave
	}
	snapshot, end := c.store().Snapshot(), c.relay.Splits.End
	c.env.Background(func() {
		defer snapshot.Close()
		counter.End(q.Count(snapshot, end))
	}, func() {})
}
