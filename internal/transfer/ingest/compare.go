package ingest

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/base/progress"
	"github.com/homestead-db/homestead/internal/transfer/load"
)

// A comparison is what one walk has found, along with the notices that came meanwhile. A nil one notes nothing.
type comparison struct {
	differing findings
	// These have the hashes of the source's keys.
	lasting, expiring set[uint64]
	// countsFields says that the source counts a hash as expiring if a field does.
	countsFields bool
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
		case item.ExpiresAt == 0 && (!c.countsFields || !item.FieldsExpire()):
			c.lasting.put(xxhash.Sum64(item.Key), true)
		default:
			c.expiring.put(xxhash.Sum64(item.Key), true)
		}
	}
}

// compare succeeds after a walk that had nothing to mend, and that met as many keys as the source says it has.
func (p *pass) compare(catchUp func() ([]*load.Part, error)) error {
	if err := p.awaitHomestead(); err != nil {
		return err
	}
	before, err := catchUp()
	// What a following import finds at first may have changed long ago, without a notice.
	for last := p.CutOver == nil; err == nil; last = true {
		c := &comparison{countsFields: p.source.server() != nil && p.source.server().IsHomestead()}
		p.comparison.Store(c)
		if err := p.walk("Comparing"); err != nil {
			return err
		}
		after, err := catchUp()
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
	if lasting, expiring := c.lasting.size(), c.expiring.size(); lasting != stated.Keys-stated.Expiring || reaps && expiring < stated.Expiring {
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
