package ingest

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/homestead-db/homestead/internal/backup/load"
	"github.com/homestead-db/homestead/internal/base/progress"
	"github.com/homestead-db/homestead/internal/data/rdb"
)

// A comparison is what one walk has found, along with the notices that have come since it began. A nil one notes nothing.
type comparison struct {
	differing findings
	// inUse says that the source may still be written to. A difference then counts only until a notice explains it.
	inUse atomic.Bool
	// source is nil for a file.
	source *load.Server

	// ending has the hashes that will go with their last field, and when. Valkey and Redis count those as lasting until then.
	mu     sync.Mutex
	ending map[string]int64
}

func (p *pass) beginComparison(inUse bool) *comparison {
	c := &comparison{source: p.source.server(), ending: map[string]int64{}}
	c.inUse.Store(inUse)
	p.comparison.Store(c)
	return c
}

// final reports whether the source has to stand still.
func (c *comparison) final() bool { return c != nil && !c.inUse.Load() }

func (c *comparison) differs(t *task, how string) {
	if c.final() || c != nil && !t.noticed && t.want.Type != rdb.Stream { // which changes without a notice, and so is read again
		c.differing.set(t.want.Key, how)
	}
}

// count returns how the source would count a reading's keys.
func (c *comparison) count(r *reading) (found census) {
	for _, item := range [...]*load.Item{r.Item, r.rival} {
		switch {
		case c == nil || item == nil || !item.Exists():
		case c.expires(item):
			found.expiring++
		default:
			found.lasting++
		}
	}
	return found
}

func (c *comparison) expires(item *load.Item) bool {
	return item.ExpiresAt != 0 || c.source != nil && c.source.IsHomestead() && item.FieldsExpire()
}

// note follows a reading's count.
func (c *comparison) note(r *reading) {
	if c == nil || c.source == nil {
		return
	} else if r.noticed && !c.final() {
		c.differing.set(r.name, "")
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, item := range [...]*load.Item{r.Item, r.rival} {
		if item == nil {
			continue
		}
		if life := lifeOf(&item.Entry); item.Type == rdb.Hash && life != math.MaxInt64 && !c.expires(item) {
			c.ending[string(item.Key)] = life
		} else {
			delete(c.ending, string(item.Key))
		}
	}
}

// ended returns the hashes whose last field is due. The source counts each until it gets round to deleting it.
func (c *comparison) ended() (due []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for key, life := range c.ending {
		if life <= c.source.Clock().Latest() {
			due = append(due, key)
		}
	}
	return due
}

// A mismatch is why a comparison has failed.
type mismatch struct{ error }

// compare succeeds after a walk that had nothing to mend, and that met as many keys as the source says it has. It makes so many attempts.
func (p *pass) compare(attempts int, catchUp func() ([]*load.Part, error)) error {
	if err := p.awaitHomestead(); err != nil {
		return err
	}
	before, err := catchUp()
	for ; err == nil; attempts-- {
		c := p.beginComparison(false)
		if err := p.walk("Comparing"); err != nil {
			return err
		} else if _, err := catchUp(); err != nil {
			return err
		} else if err := p.judge(c, before); attempts == 1 || !errors.As(err, new(mismatch)) {
			return err
		}
	}
	return err
}

// judge gives the verdict on a comparison that has met every key. Its walk followed some survey.
func (p *pass) judge(c *comparison, before []*load.Part) error {
	// Keys expire meanwhile, so the source's count must lie between two of the import's. A hash that goes
	// between those could stand in for a key that the source hides, so a moment is sought in which none does.
	const attempts = 10
	var most census
	var after []*load.Part
	var counts map[int]load.Count
	least, err := p.recount(c)
	for i := 0; err == nil && (i == 0 || i < attempts && least.lasting != most.lasting); i++ {
		most = least
		if after, err = p.resurvey(p.crew.ctx); err == nil {
			counts, err = p.source.count(p.crew.ctx, after)
		}
		if err == nil {
			least, err = p.recount(c)
		}
	}
	if err == nil {
		_, err = p.catchUp()
	}
	if err != nil {
		return err
	}
	reaps := !slices.ContainsFunc(slices.Concat(before, after), func(part *load.Part) bool { return !part.Reaps })
	if err := cmp.Or(p.requireNoDifference(c), p.requireCount(least, most, counts[p.Database], reaps)); err != nil {
		return mismatch{err}
	}
	return p.allowLeftOut(counts)
}

// recount returns what has been found in the source, without the hashes that have gone by now. It does without the crew, to be quick.
func (p *pass) recount(c *comparison) (census, error) {
	for keys := range slices.Chunk(c.ended(), longestBatch) {
		names := make([][]byte, len(keys))
		for i, key := range keys {
			names[i] = []byte(p.Tags.nameOf(key))
		}
		readings, err := p.read(p.crew.ctx, names)
		if err != nil {
			return census{}, err
		}
		for _, r := range readings {
			p.ledger.visit(r.name, c.count(r))
			c.note(r)
		}
	}
	return p.ledger.keys.sum().found, nil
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

func (j *job) requireCount(least, most census, stated load.Count, reaps bool) error {
	if lasting := stated.Keys - stated.Expiring; lasting < least.lasting || lasting > most.lasting || reaps && most.expiring < stated.Expiring {
		return fmt.Errorf("the source counts %s, of which %d expire, but the import found %d, of which %d do. Either it hides some, or it is being written to; %s",
			progress.Keys(stated.Keys), stated.Expiring, most.lasting+most.expiring, most.expiring, j.advice())
	}
	return nil
}

func (j *job) allowLeftOut(counts map[int]load.Count) error {
	if left := j.reportLeftOut(counts); left > 0 && !j.Skip {
		return fmt.Errorf("%s that cannot be imported appeared meanwhile; --skip goes on without them", progress.Keys(left))
	}
	return nil
}
