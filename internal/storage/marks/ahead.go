package marks

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/sys/directio"
)

// A saveAhead is the usual save, made beforehand so that the log's thread can write it as soon as its sync ends.
// Neither the roster nor its file's content changes until then, as the mender may save that at any time.
// Anything unusual is left to the save that TakeProgress returned.
type saveAhead struct {
	patch    directio.Patch
	madeAt   atomic.Pointer[time.Time]
	rewrites uint64 // of the file, by then
	raised   []placed
}

type placed struct {
	entry
	place int
}

// PrepareSave returns a patch that does the work of TakeProgress's last save, or nil. It never waits.
func (t *Table) PrepareSave() *directio.Patch {
	f := t.roster.file
	if f == nil || !f.mu.TryLock() {
		return nil
	}
	defer f.mu.Unlock()
	a := &f.ahead
	if a.raised = t.roster.foresee(a.raised[:0]); len(a.raised) == 0 || f.failing.Load() || f.grown {
		return nil
	}
	from, to := len(f.content), 0
	for _, e := range a.raised {
		from, to = min(from, offsetOf(e.place)), max(to, offsetOf(e.place)+recordBytes)
	}
	p := &a.patch
	p.Path, p.Offset, p.Data = f.path, int64(from), append(p.Data[:0], f.content[from:to]...)
	for _, e := range a.raised {
		e.appendRecord(p.Data[:offsetOf(e.place)-from], e.place)
	}
	p.Reset()
	a.rewrites = f.rewrites
	a.madeAt.Store(new(time.Now()))
	return p
}

// ConfirmSave follows the sync that was given PrepareSave's patch, and reports whether that has done the save. It never waits.
func (t *Table) ConfirmSave() bool {
	f := t.roster.file
	if !f.ahead.patch.Written() || !f.mu.TryLock() {
		return false
	}
	defer f.mu.Unlock()
	if f.rewrites != f.ahead.rewrites { // so the file may lack the patch
		return false
	}
	copy(f.content[f.ahead.patch.Offset:], f.ahead.patch.Data)
	for _, e := range f.ahead.raised {
		t.roster.raise(e.entry)
	}
	return true
}

// foresee appends what the entries that were last taken will make of theirs. It appends nothing if any is new.
func (r *Roster) foresee(raised []placed) []placed {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, e := range r.taken {
		place, found := r.places[e.post]
		if !found {
			return raised[:0]
		}
		i := slices.IndexFunc(raised, func(other placed) bool { return other.place == place })
		if i < 0 {
			i, raised = len(raised), append(raised, placed{r.entries[place], place})
		}
		raised[i].raise(e)
	}
	return raised
}

func (a *saveAhead) hangs() bool {
	return a.patch.Writing() && time.Since(*a.madeAt.Load()) > mendInterval
}
