package ingest

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/backup/load"
	"github.com/homestead-db/homestead/internal/base/progress"
)

// A pass is work on a source that stays the same in all but its keys: its processes, its slots and its clock.
type pass struct {
	*job
	parts, clusterParts []*load.Part
	crew                *crew
	// changes are the source's.
	changes changes
	streams sourceStreams
	// comparison is the one under way, if any.
	comparison atomic.Pointer[comparison]
	written    atomic.Int64
	// vetted says that the parts are the import's source from now on.
	vetted bool

	confirming sync.Mutex
	// confirmedAt is when the last survey began that found the source the same.
	confirmedAt time.Time
	// changed says that one has not.
	changed atomic.Bool
}

func (j *job) beginPass(ctx context.Context) (p *pass, err error) {
	p = &pass{job: j}
	if p.parts, err = j.survey(ctx); err != nil {
		return nil, err
	}
	if p.clusterParts, err = j.Cluster.Survey(ctx, j.waiting("the cluster")); err != nil {
		return nil, err
	}
	if lead := j.lead(); lead != j.shift {
		j.shift = lead
		say(j.Out, "The source's clock differs from the cluster's, so expiries are moved by %v. Each key keeps the time that it has left.",
			(time.Duration(lead) * time.Millisecond).Round(time.Second/10))
	}
	return p, nil
}

// survey returns the source's parts, once those can be trusted. A later run learns what made it wait.
func (j *job) survey(ctx context.Context) ([]*load.Part, error) {
	waiting := j.waiting("the source")
	return j.source.survey(ctx, func(cause error) {
		if doubt, ok := errors.AsType[load.Doubt](cause); ok {
			j.ledger.noteMemory(doubt.Memory)
			cause = errors.Join(cause, j.storeNotes(doubt.OfReplica))
		}
		waiting(cause)
	})
}

func (j *job) lead() int64 {
	if s := j.source.server(); s != nil {
		return j.Cluster.Clock().Lead(s.Clock(), j.shift)
	}
	return 0
}

// waiting returns a function that tells of a wait, once it has lasted, and now and then from there on.
func (j *job) waiting(what string) func(error) {
	next := time.Now().Add(time.Second)
	return func(cause error) {
		if time.Now().After(next) {
			say(j.Out, "Waiting for %s: %v", what, cause)
			next = time.Now().Add(10 * time.Second)
		}
	}
}

// resurvey returns the source's parts, once those can be trusted, unless the pass has been disturbed.
func (p *pass) resurvey(ctx context.Context) ([]*load.Part, error) {
	parts, err := p.survey(ctx)
	if err == nil && (p.changed.Load() || !load.Same(parts, p.parts)) {
		p.changed.Store(true)
		return nil, disturbance{load.ErrChanged}
	} else if err == nil && p.vetted {
		err = p.noteSource(parts)
	}
	return parts, err
}

// confirm reports whether all that has been read so far came from the source as the pass knows it. Callers share a survey.
func (p *pass) confirm(ctx context.Context) (bool, error) {
	const leastInterval = 200 * time.Millisecond
	called := time.Now()
	p.confirming.Lock()
	defer p.confirming.Unlock()
	if p.changed.Load() || p.confirmedAt.After(called) {
		return !p.changed.Load(), nil
	}
	if err := load.Pause(ctx, leastInterval-time.Since(p.confirmedAt)); err != nil {
		return false, err
	}
	began := time.Now()
	if _, err := p.resurvey(ctx); p.changed.Load() {
		return false, nil
	} else if err != nil {
		return false, err
	}
	p.confirmedAt = began
	return true, nil
}

// walk gives the crew every key of the source, and all others that the import knows of, and waits for it.
func (p *pass) walk(label string) error {
	c := p.crew
	total, unit, err := p.source.size(c.ctx, p.parts)
	if err != nil {
		return err
	}
	meter := progress.New(p.Out, label, unit, total)
	defer meter.Stop()
	p.ledger.keys.beginWalk()
	if err := p.source.walk(p, meter); errors.Is(err, load.ErrChanged) {
		return disturbance{err}
	} else if err != nil {
		return err
	}
	if err := c.drain(); err != nil {
		return err
	}
	if p.source.server() != nil { // as a file loses no key
		lost, err := p.lost(c.ctx)
		if err != nil {
			return err
		}
		for _, key := range slices.Concat(lost, p.leftOut.all()) {
			c.recheck(p.Tags.nameOf(key))
		}
	}
	if err = c.drain(); err == nil {
		meter.Done()
	}
	return err
}

// notice queues a key that the source says has changed.
func (p *pass) notice(key string) { p.crew.notice(p.Tags.nameOf(key)) }

// lost returns the import's own keys that the cluster has, and that the walk did not find.
func (p *pass) lost(ctx context.Context) (names []string, err error) {
	if p.ledger.keys.sum().unseen > 0 {
		err = p.Cluster.Scan(ctx, p.clusterParts, func(keys []string) error {
			names = append(names, slices.DeleteFunc(keys, func(key string) bool {
				c, seen := p.ledger.claimTo(key)
				return seen || !c.made()
			})...)
			return nil
		})
	}
	if err == nil {
		_, err = p.resurvey(ctx)
	}
	return names, err
}
