package ingest

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/backup/load"
	"github.com/homestead-db/homestead/internal/base/progress"
	"github.com/homestead-db/homestead/internal/data/rdb"
)

const (
	// stillTime is how long the source must go without a change at the cut-over, to show that its writers have stopped.
	stillTime = time.Second
	// sampleKeys are compared meanwhile, in case some have changed without a notice.
	sampleKeys = 10_000
)

// A standing comparison was made while the source was in use. Notices from both sides have since had each key that
// changed compared again, so the cut-over needs no walk.
type standing struct {
	*comparison
	// before is the survey that its walk followed.
	before []*load.Part
	// latest is the last survey since then, and silent why the source may have changed a key without a notice by then.
	latest []*load.Part
	silent error
	// cluster tells of changes to the copies, the import's own among them.
	cluster *streams
}

// advance takes a later survey. They come often, so that no count that is reset can grow back in between.
func (p *pass) advance(s *standing, parts []*load.Part) {
	if s.silent != nil {
		return
	} else if s.latest, s.silent = parts, load.Unannounced(s.latest, parts); s.silent != nil && !p.asked {
		say(p.Out, "The cut-over will compare every key, as %v. If that will not happen again, restart the import for a short one.", s.silent)
	}
}

// sourceStreams has the names of those that have groups, and of the others. A server sends no notice of what happens
// to a stream's groups, or of XSETID.
type sourceStreams struct{ grouped, plain set[string] }

func (s *sourceStreams) note(r *reading) {
	grouped := r.Type == rdb.Stream && len(r.Stream.Groups) > 0
	s.grouped.put(string(r.name), grouped)
	s.plain.put(string(r.name), r.Type == rdb.Stream && !grouped)
}

// recheckStreams has those read again that may have changed, and catches up. It returns a survey from before that. Those without
// groups are passed over if all have been read since an earlier one, and the source has run no command that changes them unnoticed.
func (p *pass) recheckStreams(since []*load.Part) ([]*load.Part, error) {
	now, err := p.resurvey(p.crew.ctx)
	if err != nil {
		return nil, err
	}
	names := p.streams.grouped.all()
	if !slices.EqualFunc(since, now, func(a, b *load.Part) bool { return a.StreamCalls == b.StreamCalls }) {
		names = append(names, p.streams.plain.all()...)
	}
	for _, name := range names {
		p.crew.recheck(name)
	}
	_, err = p.catchUp()
	return now, err
}

// followAndCompare keeps the cluster in step until the operator asks for the cut-over, and then gives the verdict.
func (p *pass) followAndCompare() (err error) {
	var s *standing
	if !p.asked {
		s, err = p.follow()
	}
	if s != nil {
		defer s.cluster.stop()
	}
	if err != nil {
		return err
	} else if s != nil {
		if err = p.cutOver(s); !errors.As(err, new(mismatch)) {
			return err
		}
		say(p.Out, "Every key is compared again, as %v.", err)
	}
	const attempts = 2 // as what the first finds may have changed long ago, without a notice
	return p.compare(attempts, func() ([]*load.Part, error) { return p.recheckStreams(nil) })
}

// follow returns once the operator asks for the cut-over, or with an error. Either way it returns the comparison that stands, if any.
func (p *pass) follow() (s *standing, err error) {
	const interval = 2 * time.Second
	if s, err = p.compareInUse(); err != nil {
		return s, err
	}
	cutOver := p.CutOver()
	say(p.Out, "Following. To cut over, stop all writes to the source, and then press Enter here, or send this process SIGUSR1.")
	for {
		before := p.written.Load()
		select {
		case <-cutOver:
			p.asked = true
			return s, nil
		case <-time.After(interval):
		case <-p.crew.ctx.Done():
		}
		began := time.Now()
		if parts, err := p.catchUp(); err != nil {
			return s, err
		} else if s != nil {
			p.advance(s, parts)
		}
		if p.leftOut.hasNews() {
			p.leftOut.print(p.Out, cannotBeImported)
		}
		say(p.Out, "Following: %s behind, %s written since the last line", time.Since(began).Round(time.Millisecond), progress.Keys(p.written.Load()-before))
		if s != nil && s.cluster.ctx.Err() != nil {
			s.cluster.stop()
			say(p.Out, "Changes in the cluster may have been missed (%v), so every key is compared again.", context.Cause(s.cluster.ctx))
			if s, err = p.compareInUse(); err != nil {
				return s, err
			}
		}
	}
}

// compareInUse returns nil if the cluster does not tell of its changes.
func (p *pass) compareInUse() (*standing, error) {
	cluster, err := startStreams(p.crew.ctx, p.Cluster, func(name string) {
		if c, _ := p.ledger.claimTo(name); c.made() {
			p.crew.recheck(name)
		}
	})
	if err != nil {
		say(p.Out, "The cut-over will compare every key, as the cluster's changes cannot be followed: %v", err)
		return nil, context.Cause(p.crew.ctx)
	}
	s := &standing{cluster: cluster}
	if s.before, err = p.catchUp(); err == nil {
		s.comparison, s.latest = p.beginComparison(true), s.before
		err = p.walk("Comparing")
	}
	if err == nil {
		err = p.ledger.sync()
	}
	if err != nil {
		return s, err
	}
	parts, err := p.catchUp()
	if err == nil {
		p.advance(s, parts)
	}
	return s, err
}

// cutOver gives the verdict on a standing comparison.
func (p *pass) cutOver(s *standing) error {
	ctx := p.crew.ctx
	if s.silent != nil {
		return mismatch{s.silent}
	} else if err := p.awaitHomestead(); err != nil {
		return err
	}
	for _, key := range p.leftOut.all() {
		p.crew.recheck(p.Tags.nameOf(key))
	}
	stopped, err := p.recheckStreams(s.before)
	if err != nil {
		return err
	}
	s.inUse.Store(false)
	stillFrom, missed := time.Now(), make(chan error, 1)
	go func() { missed <- s.cluster.catchUp() }()
	if err := p.sample(); err != nil {
		return err
	} else if err := load.Pause(ctx, stillTime-time.Since(stillFrom)); err != nil {
		return err
	} else if err := <-missed; err != nil {
		return mismatch{errors.New("changes in the cluster may have been missed (" + err.Error() + ")")}
	}
	last, err := p.recheckStreams(stopped)
	if err != nil {
		return err
	} else if p.advance(s, last); s.silent != nil {
		return mismatch{s.silent}
	}
	return p.judge(s.comparison, s.before)
}

// sample queues the first keys of a scan, whose order has nothing to do with their use.
func (p *pass) sample() error {
	enough, taken := errors.New("enough"), 0
	err := p.source.server().Scan(p.crew.ctx, p.parts, func(keys []string) error {
		for _, key := range keys {
			p.crew.recheck(p.Tags.nameOf(key))
		}
		if taken += len(keys); taken >= sampleKeys {
			return enough
		}
		return nil
	})
	if errors.Is(err, load.ErrChanged) {
		return disturbance{err}
	} else if errors.Is(err, enough) {
		return nil
	}
	return err
}
