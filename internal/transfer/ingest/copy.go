package ingest

import (
	"cmp"
	"context"
	"errors"

	"github.com/homestead-db/homestead/internal/backup/load"
)

// copy brings the cluster in step with the source, keeps it so until any cut-over is asked for, and compares the two.
func (p *pass) copy(ctx context.Context) (err error) {
	p.crew = startCrew(ctx, p.read, func(ctx context.Context, readings []*reading) error {
		for i := 0; i < len(readings) && p.CutOver != nil; i++ {
			p.streams.note(readings[i])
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
	if p.changes, err = p.watch(p.crew.ctx); err != nil {
		return err
	}
	defer p.changes.stop()
	if p.CutOver == nil { // so a key that changed after its copy would fail the comparison
		if err := p.awaitHomestead(); err != nil {
			return err
		}
	}
	if err := p.walk("Copying"); err != nil {
		return err
	}
	if p.CutOver != nil {
		return p.followAndCompare()
	}
	return p.compare(1, p.catchUp)
}

// catchUp returns the source's parts, once every change that it has told of so far is copied.
func (p *pass) catchUp() ([]*load.Part, error) {
	parts, err := p.resurvey(p.crew.ctx)
	if err != nil {
		return nil, err
	}
	if _, err := p.Cluster.Survey(p.crew.ctx, p.waiting("the cluster")); err != nil {
		return nil, err
	} else if p.lead() != p.shift {
		return nil, disturbance{errors.New("a clock has been set")}
	}
	if missed := p.changes.catchUp(); missed != nil {
		return nil, disturbance{missed}
	}
	if err := p.crew.drain(); err != nil || !p.changed.Load() {
		return parts, err
	}
	return nil, disturbance{load.ErrChanged}
}
