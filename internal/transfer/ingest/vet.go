package ingest

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/homestead-db/homestead/internal/base/progress"
	"github.com/homestead-db/homestead/internal/transfer/load"
)

// A stranger is a part of the source that may lack some of what the import has copied.
type stranger struct {
	*load.Part
	// These are of the import's keys in its slots. Those that differ include those that are gone.
	all       atomic.Int64
	differing set[string]
}

// vet reads the source, if it has strangers, before anything of theirs replaces a copy. If a server has come back
// without its keys, or another has its address, the cluster may have the only one.
func (p *pass) vet(ctx context.Context) error {
	var strangers []*stranger
	for _, part := range p.parts {
		if !p.ledger.knowsServer(part.IDs) && !p.AcceptRestart {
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
		// A key that differs may have been made anew, unless the server began with enough keys or with a known history, and has most of these unchanged.
		inherits := p.ledger.knowsServer([]string{s.Predecessor})
		if all, differing := s.all.Load(), s.differing.size(); 2*differing > all || differing > 0 && 2*s.Loaded <= all && !inherits {
			return fmt.Errorf("the source has restarted or is another server, and has lost or changed %s that this import copied, which stay in the cluster: %s\n"+
				"If it has kept its data, run the command once with --accept-restart. Otherwise give it its data back, or delete %s to begin a new import, which leaves them alone",
				progress.Keys(differing), examples(s.differing.all()), p.State)
		}
	}
	for _, part := range p.parts {
		if p.ledger.noteServer(part.IDs); part.Origin != "" {
			p.ledger.noteServer([]string{part.Origin})
			p.ledger.noteToken(part.Token)
		}
	}
	if p.AcceptRestart = false; p.CheckOnly || p.ledger.empty() {
		return nil
	}
	return p.ledger.flush()
}

func (s *stranger) count(t *task, j *job) {
	untagged, hasTwin := j.Tags.undo(t.want.Key)
	gone := t.want.Type == 0
	if !t.claim.made() || t.claim.until < j.soon() && gone || !s.Serves(t.want.Key) && (!hasTwin || !s.Serves(untagged)) {
		return
	}
	s.all.Add(1)
	s.differing.put(string(t.want.Key), gone || !t.claim.covers(t.want.Digest()))
}
