package marks

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/homestead-db/homestead/internal/base/logpos"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/provenance"
)

const (
	rosterLayout = "founding %x, shard %d, shift %d\n"
	termLayout   = "founding %x, shard %d, term %d\n"
	idLayout     = "roster %x\n"
)

type post struct {
	founding uint64
	shard    topology.Shard
}

// A Roster has the last shift and term of each of a node's replicas on its machine.
type Roster struct {
	// ID lasts as long as the roster's content does. So a folder that noted another has served where this one cannot speak for it.
	ID  uint64
	now func() time.Time
	// changed asks for a save. It is nil if the roster is only in memory.
	changed chan struct{}
	saver   sync.WaitGroup
	// stuck says that it could not be saved as it was opened, and so may lack any number of shifts.
	stuck bool
	// failing is about the last attempt.
	failing atomic.Bool

	mu     sync.Mutex
	shifts map[post]provenance.StartNumber
	terms  map[post]logpos.Term
}

// NewRoster returns one that is only in memory.
func NewRoster(now func() time.Time) *Roster {
	return &Roster{now: now, shifts: map[post]provenance.StartNumber{}, terms: map[post]logpos.Term{}}
}

// OpenRoster returns that of the node with some identity, for whatever is mounted as some folder. It is in the user's
// cache, and is saved in the background. If there is none yet, it gets the given id.
//
// With an error it returns one that is not saved until it can be. Folders must still take shifts, or an earlier roster would count against them.
func OpenRoster(folder, identity string, id uint64, failed func(error)) (*Roster, error) {
	r := NewRoster(time.Now)
	r.ID = id
	path, err := notePath("rosters", folder, identity)
	if err != nil {
		return r, err
	}
	saved, _ := os.ReadFile(path)
	_, _ = fmt.Sscanf(string(saved), idLayout, &r.ID) // or else it keeps the given one
	for line := range strings.Lines(string(saved)) {
		var p post
		var shift provenance.StartNumber
		if _, err := fmt.Sscanf(line, rosterLayout, &p.founding, &p.shard, &shift); err == nil {
			r.shifts[p] = shift
		}
		var term logpos.Term
		if _, err := fmt.Sscanf(line, termLayout, &p.founding, &p.shard, &term); err == nil {
			r.terms[p] = term
		}
	}
	if err = CheckNotes(folder); err == nil {
		err = r.save(path) // before any folder notes the id, and as nothing else shows that it can be saved
	}
	r.stuck, r.changed = err != nil, make(chan struct{}, 1)
	r.failing.Store(r.stuck)
	r.saver.Go(func() { r.keepSaving(folder, path, failed) })
	return r, err
}

// keepSaving reports only the first of a series of failures.
func (r *Roster) keepSaving(folder, path string, failed func(error)) {
	for range r.changed {
		if r.failing.Load() && CheckNotes(folder) != nil {
			continue
		}
		err := r.save(path)
		if failing := r.failing.Swap(err != nil); err != nil && !failing {
			failed(err)
		}
	}
}

func (r *Roster) save(path string) error {
	content := fmt.Appendf(nil, idLayout, r.ID)
	r.mu.Lock()
	order := func(p, q post) int { return cmp.Or(cmp.Compare(p.founding, q.founding), cmp.Compare(p.shard, q.shard)) }
	for _, p := range slices.SortedFunc(maps.Keys(r.shifts), order) {
		content = fmt.Appendf(content, rosterLayout, p.founding, p.shard, r.shifts[p])
		content = fmt.Appendf(content, termLayout, p.founding, p.shard, uint64(r.terms[p]))
	}
	r.mu.Unlock()
	err := writeNote(path, content)
	if errors.Is(err, syscall.ENOSPC) && overwrite(path, content) == nil {
		return nil
	}
	return err
}

// overwrite needs no room on most file systems. A roster's lines keep their places, so a torn write mixes only old ones and new.
func overwrite(path string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Sync(), file.Close())
}

// Unnoted reports that the roster cannot be saved just now. Any goroutine may call it.
func (t *Table) Unnoted() bool { return t.roster != nil && t.roster.failing.Load() }

// close waits for the last save.
func (r *Roster) close() {
	if r != nil && r.changed != nil {
		close(r.changed)
		r.saver.Wait()
	}
}

// SetRoster must precede any Load. Closing the table closes the roster.
func (t *Table) SetRoster(r *Roster) { t.roster = r }

// LastShift returns the last that was noted for a shard, or zero.
func (t *Table) LastShift(shard topology.Shard) provenance.StartNumber {
	if t.roster == nil {
		return 0
	}
	t.roster.mu.Lock()
	defer t.roster.mu.Unlock()
	return t.roster.shifts[post{t.founding, shard}]
}

// Supersedes reports whether a replica may have had a later shift on the machine than its folder's own.
// After a reboot, a roster that cannot be saved rules that out for none.
func (t *Table) Supersedes(shard topology.Shard, own provenance.StartNumber) bool {
	last := t.LastShift(shard)
	_, marked := t.Load(shard)
	return own < last || last != 0 && t.roster.stuck && !marked
}

// LastTerm returns the highest that was noted for a shard, or zero.
func (t *Table) LastTerm(shard topology.Shard) logpos.Term {
	if t.roster == nil {
		return 0
	}
	t.roster.mu.Lock()
	defer t.roster.mu.Unlock()
	return t.roster.terms[post{t.founding, shard}]
}

// NextShift returns one above the last and a folder's own, or zero if there is no roster. It follows the date
// while that is higher, so that a folder which was filled on another machine is not taken for an old one.
func (t *Table) NextShift(shard topology.Shard, own provenance.StartNumber) provenance.StartNumber {
	if t.roster == nil {
		return 0
	}
	return max(own+1, t.LastShift(shard)+1, provenance.StartNumber(t.roster.now().UnixMilli()))
}

// NoteShift takes one that the folder has synced.
func (t *Table) NoteShift(shard topology.Shard, shift provenance.StartNumber, term logpos.Term) {
	r, p := t.roster, post{t.founding, shard}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.shifts[p], r.terms[p] = max(r.shifts[p], shift), max(r.terms[p], term)
	select {
	case r.changed <- struct{}{}:
	default:
	}
}
