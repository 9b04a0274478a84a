package ingest

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/homestead-db/homestead/internal/base/progress"
	"github.com/homestead-db/homestead/internal/redis/rdb"
	"github.com/homestead-db/homestead/internal/transfer/load"
)

// copy brings the cluster in step with the source, keeps it so until any cut-over is asked for, and compares the two.
func (p *pass) copy(ctx context.Context) (err error) {
	var streams set[string]
	p.crew = startCrew(ctx, p.read, func(ctx context.Context, readings []*reading) error {
		for i := 0; i < len(readings) && p.CutOver != nil; i++ {
			streams.put(string(readings[i].name), readings[i].Type == rdb.Stream)
		}
		return p.mirror(ctx, readings)
	})
	defer func() {
		// No write may be on its way in the next pass, or after the verdict.
		if errors.As(err, new(disturbance)) {
			p.changed.Store(true)
			_ = p.crew.drain()
		} else if err == nil && p.crew.drain() == nil {
			err = p.requireNoDifference(p.comparison.Load())
		}
		err = cmp.Or(context.Cause(p.crew.ctx), err)
		p.crew.stop()
	}()
	w, err := p.watch(p.crew.ctx)
	if err != nil {
		return err
	}
	defer w.stop()
	if p.CutOver == nil { // so a key that changed after its copy would fail the comparison
		if err := p.awaitHomestead(); err != nil {
			return err
		}
	}
	if err := p.walk("Copying"); err != nil {
		return err
	}
	if p.CutOver != nil && !p.asked {
		if err := p.follow(w); err != nil {
			return err
		}
	}
	return p.compare(func() ([]*load.Part, error) {
		// A server sends no notice of what happens to a stream's groups, or of XSETID.
		for _, name := range streams.all() {
			p.crew.notice(name)
		}
		return p.catchUp(w)
	})
}

// catchUp returns the source's parts, once every change that it has told of so far is copied.
func (p *pass) catchUp(w changes) ([]*load.Part, error) {
	parts, err := p.resurvey(p.crew.ctx)
	if err != nil {
		return nil, err
	}
	if _, err := p.Cluster.Survey(p.crew.ctx, p.waiting("the cluster")); err != nil {
		return nil, err
	} else if p.lead() != p.shift {
		return nil, disturbance{errors.New("a clock has been set")}
	}
	if missed := w.catchUp(); missed != nil {
		return nil, disturbance{missed}
	}
	if err := p.crew.drain(); err != nil || !p.changed.Load() {
		return parts, err
	}
	return nil, disturbance{load.ErrChanged}
}

// follow returns once the operator asks for the cut-over.
func (p *pass) follow(w changes) error {
	const interval = 2 * time.Second
	cutOver := p.CutOver()
	say(p.Out, "Following. To cut over, stop all writes to the source, and then press Enter here, or send this process SIGUSR1.")
	for {
		before := p.written.Load()
		select {
		case <-cutOver:
			p.asked = true
			return nil
		case <-time.After(interval):
		case <-p.crew.ctx.Done():
		}
		began := time.Now()
		if _, err := p.catchUp(w); err != nil {
			return err
		}
		if p.leftOut.hasNews() {
			p.leftOut.print(p.Out, cannotBeImported)
		}
		say(p.Out, "Following: %s behind, %s written since the last line", time.Since(began).Round(time.Millisecond), progress.Keys(p.written.Load()-before))
	}
}
