package ingest

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/homestead-db/homestead/internal/backup/load"
	"github.com/homestead-db/homestead/internal/base/progress"
)

// vet reads the source's strangers, which are the parts that may lack some of what the import has copied, before
// anything of theirs is written. A key that differs there may be newer than its copy, or the cluster may have the only
// one of its latest value, and nothing tells which.
func (p *pass) vet(ctx context.Context) error {
	strangers := p.ledger.strangers(p.parts)
	var differing set[string]
	if len(strangers) > 0 && !p.AcceptRestart && !p.ledger.empty() {
		p.crew = startCrew(ctx, p.read, func(_ context.Context, readings []*reading) error {
			for _, t := range p.admit(readings) {
				differing.put(string(t.want.Key), p.mayUndo(t) && p.servedBy(strangers, t.want.Key))
			}
			return nil
		})
		defer p.crew.stop()
		if err := p.walk("Checking what the source still has"); err != nil {
			return err
		}
	}
	if differing.size() > 0 {
		return fmt.Errorf("the source has restarted or is another server, or has lost a primary or moved slots, and may have gone back to older data. It differs in %s from what this import copied, which stays in the cluster: %s\n"+
			"If it has kept its data, run the command once with --accept-restart. Otherwise give it its data back, or delete %s to begin a new import, which leaves the copies alone",
			progress.Keys(differing.size()), examples(differing.all()), p.State)
	}
	p.AcceptRestart, p.vetted = false, true
	return p.noteSource(p.parts)
}

// noteSource stores a survey for the passes and runs to come.
func (p *pass) noteSource(parts []*load.Part) error {
	p.ledger.noteSource(parts)
	return p.storeNotes(false)
}

// storeNotes leaves no file behind an import that has written nothing, unless the notes are all that would stop the next run.
func (j *job) storeNotes(needed bool) error {
	if !needed && (j.CheckOnly || j.ledger.empty()) {
		return nil
	}
	return j.ledger.flush()
}

// mayUndo reports whether a task could take back something that the import has written.
func (j *job) mayUndo(t *task) bool {
	switch gone := t.want.Type == 0; {
	case !t.claim.made():
		return !gone && j.ledger.noted(deletionNote)
	case gone:
		return t.claim.until >= j.soon()
	}
	want := *t.want
	if want.ExpiresAt != 0 && t.claim.until != math.MaxInt64 && j.hasExpiry(t, t.claim.until) {
		want.ExpiresAt = t.claim.until
	}
	return !t.claim.covers(want.Digest()) && !t.claim.covers(t.want.Digest())
}

func (j *job) servedBy(parts []*load.Part, name []byte) bool {
	untagged, hasTwin := j.Tags.undo(name)
	return slices.ContainsFunc(parts, func(p *load.Part) bool { return p.Serves(name) || hasTwin && p.Serves(untagged) })
}
