package ingest

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/homestead-db/homestead/internal/base/progress"
	"github.com/homestead-db/homestead/internal/transfer/load"
)

// A stranger is a part of the source that shares no history with any that the import has copied from.
type stranger struct {
	*load.Part
	// These are of the import's keys in its slots.
	kept atomic.Int64
	lost set[string]
}

// vet reads the source, if it has strangers, before anything of theirs replaces a copy. If a server has come back
// without its keys, or another has its address, the cluster may have the only one.
func (p *pass) vet(ctx context.Context) error {
	var strangers []*stranger
	for _, part := range p.parts {
		if !p.ledger.knowsServer(part.IDs) {
			strangers = append(strangers, &stranger{Part: part})
		}
	}
	if len(strangers) > 0 && !p.ledger.empty() {
		p.crew = startCrew(ctx, p.read, func(_ context.Context, readings []*reading) error {
			for _, t := range p.admit(readings) {
				for _, s := range strangers {
					s.count(t, p.job)
				}
			}
			return nil
		})
		defer p.crew.stop()
		if err := p.walk("Checking what the source still has"); err != nil {
			return err
		}
	}
	for _, s := range strangers {
		if lost := s.lost.size(); lost > s.kept.Load() || lost > 0 && s.BeganEmpty {
			return fmt.Errorf("the source has restarted or is another server, and has lost %s that this import copied, which stay in the cluster: %s\n"+
				"Give the source its data back, or delete %s to begin a new import, which leaves them alone", progress.Keys(lost), examples(s.lost.all()), p.State)
		}
	}
	for _, part := range p.parts {
		p.ledger.noteServer(part.IDs)
	}
	return nil
}

func (s *stranger) count(t *task, j *job) {
	untagged, hasTwin := j.Tags.undo(t.want.Key)
	same := t.claim.covers(t.want.Digest())
	inexact := t.want.ExpiresAt != 0 && (t.doubt != 0 || j.shift != 0) // so its digest differs in any case
	switch gone := t.want.Type == 0; {
	case !t.claim.made():
	case gone && (s.Serves(t.want.Key) || hasTwin && s.Serves(untagged)), s.BeganEmpty && !same:
		s.lost.put(string(t.want.Key), true)
	case !gone && s.Serves(t.key) && (same || inexact): // as one that differs may have been made anew
		s.kept.Add(1)
	}
}
