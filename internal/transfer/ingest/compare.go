package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/base/progress"
	"github.com/homestead-db/homestead/internal/redis/rdb"
	"github.com/homestead-db/homestead/internal/transfer/load"
)

// A comparison is what one walk has found, along with the notices that came meanwhile. A nil one notes nothing.
type comparison struct {
	differing findings
	// These have the hashes of the source's keys.
	lasting, expiring set[uint64]
	// source is nil for a file.
	source *load.Server

	// ending has the hashes that will go with their last field, and when. Valkey and Redis count those as lasting until then.
	mu     sync.Mutex
	ending map[string]int64
}

func (c *comparison) differs(name []byte, how string) {
	if c != nil {
		c.differing.set(name, how)
	}
}

func (c *comparison) count(items ...*load.Item) {
	for _, item := range items {
		switch {
		case c == nil || item == nil || !item.Exists():
		case item.ExpiresAt != 0 || c.source != nil && c.source.IsHomestead() && item.FieldsExpire():
			c.expiring.put(xxhash.Sum64(item.Key), true)
		default:
			c.lasting.put(xxhash.Sum64(item.Key), true)
			c.noteEnd(&item.Entry)
		}
	}
}

func (c *comparison) noteEnd(e *rdb.Entry) {
	life := lifeOf(e)
	if c.source == nil || e.Type != rdb.Hash || life == math.MaxInt64 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ending[string(e.Key)] = life
}

// ended returns the hashes whose last field is due. The source counts each until it gets round to deleting it.
func (c *comparison) ended() (keys [][]byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for key, life := range c.ending {
		if life <= c.source.Clock().Latest() {
			keys = append(keys, []byte(key))
		}
	}
	return keys
}

// forgetEnded takes out those that the source has deleted, lest they stand in for keys that it hides.
func (c *comparison) forgetEnded(ctx context.Context) error {
	const batch = 1000
	for keys := range slices.Chunk(c.ended(), batch) {
		items, err := c.source.Read(ctx, keys)
		if err != nil {
			return err
		}
		c.mu.Lock()
		for _, item := range items {
			if !item.Exists() {
				delete(c.ending, string(item.Key))
				c.lasting.put(xxhash.Sum64(item.Key), false)
			}
		}
		c.mu.Unlock()
	}
	return nil
}

// compare succeeds after a walk that had nothing to mend, and that met as many keys as the source says it has.
func (p *pass) compare(catchUp func() ([]*load.Part, error)) error {
	if err := p.awaitHomestead(); err != nil {
		return err
	}
	before, err := catchUp()
	// What a following import finds at first may have changed long ago, without a notice.
	for last := p.CutOver == nil; err == nil; last = true {
		c := &comparison{source: p.source.server(), ending: map[string]int64{}}
		p.comparison.Store(c)
		if err := p.walk("Comparing"); err != nil {
			return err
		}
		after, err := catchUp()
		if err == nil {
			err = c.forgetEnded(p.crew.ctx)
		}
		if err != nil {
			return err
		}
		counts, err := p.source.count(p.crew.ctx, after)
		if err != nil {
			return err
		}
		reaps := !slices.ContainsFunc(slices.Concat(before, after), func(part *load.Part) bool { return !part.Reaps })
		if err := cmp.Or(p.requireNoDifference(c), p.requireCount(c, counts[p.Database], reaps)); err == nil {
			return p.allowLeftOut(counts)
		} else if last {
			return err
		}
	}
	return err
}

func (j *job) advice() string {
	if j.CutOver != nil {
		return "stop all writes to both before the cut-over"
	}
	return "--follow keeps up with a source that is in use"
}

func (j *job) requireNoDifference(c *comparison) error {
	if n := c.differing.count(); n > 0 {
		c.differing.print(j.Out, "These differed, and were copied again:")
		return errors.New("the cluster differed from the source in " + progress.Keys(n) + ", so one of them is being written to; " + j.advice())
	}
	return nil
}

func (j *job) requireCount(c *comparison, stated load.Count, reaps bool) error {
	lasting, expiring := c.lasting.size(), c.expiring.size()
	if gone := lasting - (stated.Keys - stated.Expiring); gone < 0 || gone > int64(len(c.ended())) || reaps && expiring < stated.Expiring {
		return fmt.Errorf("the source counts %s, of which %d expire, but the import found %d, of which %d do. Either it hides some, or it is being written to; %s",
			progress.Keys(stated.Keys), stated.Expiring, lasting+expiring, expiring, j.advice())
	}
	return nil
}

func (j *job) allowLeftOut(counts map[int]load.Count) error {
	if left := j.reportLeftOut(counts); left > 0 && !j.Skip {
		return fmt.Errorf("%s that cannot be imported appeared meanwhile; --skip goes on without them", progress.Keys(left))
	}
	return nil
}
