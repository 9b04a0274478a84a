package ingest

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"github.com/homestead-db/homestead/internal/backup/load"
	"github.com/homestead-db/homestead/internal/backup/restore"
)

// checkUnkeyed fails if the source is a Homestead whose ONCE ids or sends would be left behind.
func (j *job) checkUnkeyed(ctx context.Context) error {
	s := j.source.server()
	if s == nil || !s.IsHomestead() || j.KeysOnly {
		return nil
	}
	j.unkeyed = &restore.Import{From: s.Options, To: j.Cluster, NameOf: j.Tags.nameOf, Scratch: filepath.Dir(j.State), Log: j.Out}
	if err := j.unkeyed.Check(ctx); err != nil {
		return fmt.Errorf("the source's ONCE ids and waiting sends would be left behind, so nothing was written: %w\n"+
			"They take the admin right on both sides, and a way to the source's nodes. If the application uses neither, add --keys-only", err)
	}
	return nil
}

// awaitHomestead returns once a source that is one shows all that its clients have done so far.
func (p *pass) awaitHomestead() error {
	if s := p.source.server(); s == nil || !s.IsHomestead() {
		return nil
	} else if err := p.awaitSends(p.crew.ctx, s); err != nil {
		return err
	}
	return load.Pause(p.crew.ctx, stalenessBound) // as its SCAN and count may be that old
}

// awaitSends returns once a Homestead has delivered its sends. One that waits is in no key, though the write that paid for it is.
func (j *job) awaitSends(ctx context.Context, source *load.Server) error {
	const patience = 2 * time.Minute
	const looks = 3 // as a new relay has yet to find its sends, and one send may make another
	for began, said, quiet := time.Now(), false, 0; ; {
		waiting, err := j.WaitingSends(ctx, source)
		if quiet++; waiting == 0 && quiet == looks && err != nil && j.unkeyed != nil { // so a silent node may be the one that relays them
			if waiting, err = j.unkeyed.CountSenders(ctx); err != nil {
				return fmt.Errorf("looking for the source's waiting sends: %w", err)
			}
		}
		if waiting > 0 {
			quiet = 0
		}
		switch {
		case quiet == looks:
			if err != nil {
				say(j.Out, "Sends that the source has yet to deliver are not imported, and it could not be asked for all of them: %v", err)
			}
			return nil
		case waiting == 0:
		case time.Since(began) > patience:
			return fmt.Errorf("the source has yet to deliver %d of its sends, which the cluster would lack: see its `homestead status`", waiting)
		case !said:
			say(j.Out, "Waiting for the source to deliver %d of its sends.", waiting)
			said = true
		}
		if err := load.Pause(ctx, time.Second); err != nil {
			return err
		}
	}
}
