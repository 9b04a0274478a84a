package ingest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"
	"unique"

	"github.com/homestead-db/homestead/internal/backup/load"
	"github.com/homestead-db/homestead/internal/backup/restore"
	"github.com/homestead-db/homestead/internal/base/progress"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// Options describe an import.
type Options struct {
	// OpenSource is not called if only homes are left to move, as the source may be gone by then.
	OpenSource func() (Source, error)
	// SourceName tells it from another, when an import resumes.
	SourceName string
	// Database is the source's. Unless it was chosen, keys in any other count as left out.
	Database       int
	DatabaseChosen bool
	Cluster        *load.Server
	Tags           Tags
	// Homes names a CSV file of hash tags and their regions, or none.
	Homes string
	// fileHomes, unless nil, are those that came with the keys, and Homes then names the source.
	fileHomes map[string]unique.Handle[string]
	// State names the file by which the import resumes.
	State string
	// Replace allows it to overwrite what others have written to the cluster.
	Replace bool
	// AcceptRestart says that the source, as it is at first, has all its data.
	AcceptRestart bool
	// AcceptLostReplicas says that none that the source has lost by then has taken its place.
	AcceptLostReplicas bool
	// Skip has it go on without the keys that it cannot take.
	Skip bool
	// CheckOnly has it stop once it has listed those.
	CheckOnly bool
	// WaitingSends counts those of a Homestead that is the source. With an error, there may be more.
	WaitingSends func(context.Context, *load.Server) (int, error)
	// KeysOnly has it leave such a source's ONCE ids behind, and any sends that it cannot ask for.
	KeysOnly bool
	// CutOver, unless nil, has it follow the source's changes. It is called once the first copy is
	// finished, and returns a channel that is closed when the operator asks for the cut-over.
	CutOver func() <-chan struct{}
	Out     io.Writer
}

type job struct {
	Options
	source Source
	ledger *ledger
	// unkeyed is nil unless the source is a Homestead, from which more than keys is wanted.
	unkeyed *restore.Import
	// leftOut has the source's keys that cannot be taken as they now are.
	leftOut findings
	// elsewhere counts those that are left out for being in another database.
	elsewhere int64
	// shift is how many milliseconds the cluster's clock is ahead of the source's.
	shift int64
	// doubt is the most that any expiry has had, and so by how much one may have been written late.
	doubt atomic.Int64
	// asked says that the operator has asked for the cut-over.
	asked bool
}

// Run checks the source, copies it, follows it if asked to, compares, and moves homes.
func Run(ctx context.Context, o Options) (err error) {
	if !o.Cluster.IsHomestead() || o.Cluster.Format() < int(wire.Floor) {
		return fmt.Errorf("%s is not a node of Homestead v0.8.0 or later, or its upgrade to that is unfinished", o.Cluster.Options.Addr)
	}
	j := &job{Options: o}
	if err := j.eachHome(func([]byte, string) error { return nil }); err != nil {
		return err
	}
	if j.ledger, err = openLedger(o.State, fmt.Sprintf("%q %d %q %q", o.SourceName, o.Database, o.Cluster.Info["cluster_fingerprint"], o.Tags)); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, j.ledger.close()) }()
	if j.ledger.finished {
		say(j.Out, "The import in %s has already copied and compared its keys, and does neither again. Only homes may be left to move.", o.State)
	} else {
		err = j.importKeys(ctx)
	}
	if err != nil || o.CheckOnly {
		return err
	}
	if err := j.moveHomes(ctx); err != nil {
		return fmt.Errorf("%w\nThe keys are imported. Run the same command again to move the rest of the homes, which changes no key", err)
	}
	return j.ledger.remove()
}

func (j *job) importKeys(ctx context.Context) (err error) {
	if j.source, err = j.OpenSource(); err != nil {
		return err
	} else if s := j.source.server(); j.CutOver != nil && s == nil {
		return errors.New("--follow needs a running source, not a file")
	} else if s != nil && s.IsHomestead() && s.Info["cluster_fingerprint"] == j.Cluster.Info["cluster_fingerprint"] {
		return errors.New("the source is the cluster itself")
	} else if s != nil {
		if s.Resume(string(j.ledger.memory)); j.AcceptLostReplicas {
			s.AcceptLostReplicas()
		}
	}
	if j.ledger.resumed {
		say(j.Out, "Resuming the import in %s.", j.State)
	}
	if err := j.checkUnkeyed(ctx); err != nil {
		return err
	}
	if err := j.untilUndisturbed(ctx, (*pass).check); err != nil || j.CheckOnly {
		return err
	}
	err = j.untilUndisturbed(ctx, (*pass).copy)
	if err == nil && j.unkeyed != nil {
		err = j.unkeyed.CopyOnceIDs(ctx)
	}
	if err == nil {
		err = j.ledger.finish() // before the verdict, as the keys are the application's from then on
	}
	if err != nil {
		return fmt.Errorf("%w\nThe import is not finished. Run the same command again to resume it", err)
	}
	every, but := "the cluster has every change, and ", ""
	if left := j.leftOut.count() + j.elsewhere; left > 0 {
		every, but = "", ", but for the "+progress.Keys(left)+" left out"
	}
	if j.CutOver != nil {
		say(j.Out, "Cut over: %snothing more will be copied.", every)
	}
	say(j.Out, "The cluster equals the source%s.", but)
	return nil
}

// A disturbance is an event after which keys or changes may have been missed.
type disturbance struct{ error }

// untilUndisturbed runs a step in one pass after another. It gives up only if the operator is waiting for its end.
func (j *job) untilUndisturbed(ctx context.Context, step func(*pass, context.Context) error) error {
	const mostPasses = 10
	for passes := 0; ; {
		p, err := j.beginPass(ctx)
		if err == nil {
			err = p.vet(ctx)
		}
		if err == nil {
			err = step(p, ctx)
		}
		if !errors.As(err, new(disturbance)) || ctx.Err() != nil {
			return err
		}
		if j.CutOver == nil || j.CheckOnly || j.asked {
			passes++
		}
		if passes == mostPasses {
			return fmt.Errorf("it had to start again %d times, the last because %w", passes, err)
		}
		say(j.Out, "Changes may have been missed (%v), so every key is looked at again.", err)
		if err := load.Pause(ctx, time.Second); err != nil {
			return err
		}
	}
}
