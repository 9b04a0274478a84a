// Package ingest is `homestead import`. It copies the keys of a Valkey, a Redis, a file or another Homestead
// into a cluster.
//
// It copies state, not commands. Whatever prompts it to look at a key, a scan or a notice of change, it reads the
// whole key and replaces the cluster's with that. So any step can be repeated, which is all that it takes to outlive a
// node's death, to resume, and to make up for notices that were lost.
//
// Each write has a condition that its home tests: that the key is missing, or is still what the import made it. The
// verdict rests on a walk that finds nothing left to write, or else nothing that the source's notices do not explain.
package ingest

import (
	"context"

	"github.com/homestead-db/homestead/internal/backup/load"
	"github.com/homestead-db/homestead/internal/base/progress"
)

// A Source is where keys come from.
type Source interface {
	// survey returns its parts, once they can be trusted.
	survey(ctx context.Context, waiting func(error)) ([]*load.Part, error)
	// count returns its own counts, by database. A file's are those of the last walk.
	count(ctx context.Context, parts []*load.Part) (map[int]load.Count, error)
	// size returns the amount of work that a walk is.
	size(ctx context.Context, parts []*load.Part) (int64, progress.Unit, error)
	// walk adds every key to a pass's crew, and tells the meter.
	walk(p *pass, meter *progress.Meter) error
	// server returns where keys are read, if anywhere.
	server() *load.Server
}

// FromServer returns the source that is a running server.
func FromServer(s *load.Server) Source { return liveSource{s} }

type liveSource struct{ *load.Server }

func (s liveSource) server() *load.Server { return s.Server }

func (s liveSource) survey(ctx context.Context, waiting func(error)) ([]*load.Part, error) {
	return s.Survey(ctx, waiting)
}

func (s liveSource) count(ctx context.Context, parts []*load.Part) (map[int]load.Count, error) {
	return s.Counts(ctx, parts)
}

func (s liveSource) size(ctx context.Context, parts []*load.Part) (int64, progress.Unit, error) {
	counts, err := s.Counts(ctx, parts)
	return counts[s.Options.DB].Keys, progress.Keys, err
}

func (s liveSource) walk(p *pass, meter *progress.Meter) error {
	return s.Scan(p.crew.ctx, p.parts, func(keys []string) (err error) {
		for i := 0; i < len(keys) && err == nil; i++ {
			err = p.crew.add(p.Tags.nameOf(keys[i]), nil)
		}
		meter.Add(int64(len(keys)))
		return err
	})
}
