package marks

import (
	"sync"
	"time"

	"github.com/homestead-db/homestead/internal/base/logpos"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/provenance"
)

type post struct {
	founding uint64
	shard    topology.Shard
}

// An entry is what a roster has of one replica.
type entry struct {
	post
	progress provenance.Progress
	term     logpos.Term
}

func (e *entry) raise(to entry) {
	if e.term = max(e.term, to.term); e.progress.Before(to.progress) {
		e.progress = to.progress
	}
}

// A Roster has the progress and the last term of each of a node's replicas on its machine.
type Roster struct {
	// ID lasts as long as the roster's content does. So a folder that noted another has served where this one cannot speak for it.
	ID   uint64
	now  func() time.Time
	file *rosterFile // nil if the roster is only in memory

	mu      sync.Mutex
	entries []entry
	places  map[post]int // in entries
	// unsynced are entries that their folder has yet to sync, and taken those of its last sync.
	unsynced, taken []entry
}

// NewRoster returns one that is only in memory.
func NewRoster(now func() time.Time) *Roster { return &Roster{now: now, places: map[post]int{}} }

// raise takes in an entry, and returns the result and its place.
func (r *Roster) raise(e entry) (entry, int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	place, found := r.places[e.post]
	if !found {
		place, r.places[e.post], r.entries = len(r.entries), len(r.entries), append(r.entries, e)
	}
	r.entries[place].raise(e)
	return r.entries[place], place
}

// SetRoster must precede any Load. Closing the table closes the roster.
func (t *Table) SetRoster(r *Roster) {
	if t.roster = r; r != nil {
		r.unsynced = nil
	}
}

func (t *Table) entry(shard topology.Shard) (e entry) {
	if r := t.roster; r != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		if place, found := r.places[post{t.founding, shard}]; found {
			e = r.entries[place]
		}
	}
	return e
}

// LastShift returns the last that was noted for a shard, or zero.
func (t *Table) LastShift(shard topology.Shard) provenance.StartNumber {
	return t.entry(shard).progress.Shift
}

// Supersedes reports whether a replica may have got further on the machine than some folder has.
func (t *Table) Supersedes(shard topology.Shard, own provenance.Progress) bool {
	return own.Before(t.entry(shard).progress)
}

// LastTerm returns the highest that was noted for a shard, or zero.
func (t *Table) LastTerm(shard topology.Shard) logpos.Term { return t.entry(shard).term }

// NextShift returns one above the last and a folder's own, or zero if there is no roster. It follows the date
// while that is higher, so that a folder which was filled on another machine is not taken for an old one.
func (t *Table) NextShift(shard topology.Shard, own provenance.StartNumber) provenance.StartNumber {
	if t.roster == nil {
		return 0
	}
	return max(own+1, t.LastShift(shard)+1, provenance.StartNumber(t.roster.now().UnixMilli()))
}

// NoteProgress takes what the folder will have made once its log is next synced.
func (t *Table) NoteProgress(shard topology.Shard, progress provenance.Progress, term logpos.Term) {
	if r := t.roster; r != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.unsynced = append(r.unsynced, entry{post{t.founding, shard}, progress, term})
	}
}

// TakeProgress is for a sync of the log that is about to begin. Unless there is none, it returns what saves the
// progress which that sync makes. That must follow the sync, or a crash between the two would blame a sound folder.
func (t *Table) TakeProgress() (save func()) {
	r := t.roster
	if r == nil {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	taken := r.unsynced
	if len(taken) == 0 {
		return nil
	}
	r.unsynced, r.taken = make([]entry, 0, len(taken)), taken
	return func() {
		for _, e := range taken {
			r.file.put(r.raise(e))
		}
		r.file.save()
	}
}
