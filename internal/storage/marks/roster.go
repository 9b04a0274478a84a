package marks

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/provenance"
)

const (
	rosterLayout = "founding %x, shard %d, shift %d\n"
	idLayout     = "roster %x\n"
)

type post struct {
	founding uint64
	shard    topology.Shard
}

// A Roster has the last group.Shift of each of a node's replicas on its machine.
type Roster struct {
	// ID lasts as long as the roster's content does. So a folder that noted another has served where this one cannot speak for it.
	ID  uint64
	now func() time.Time
	// changed asks for a save. It is nil if the roster is only in memory.
	changed chan struct{}
	saver   sync.WaitGroup

	mu     sync.Mutex
	shifts map[post]provenance.StartNumber
}

// NewRoster returns one that is only in memory.
func NewRoster(now func() time.Time) *Roster {
	return &Roster{now: now, shifts: map[post]provenance.StartNumber{}}
}

// OpenRoster returns that of the node with some identity, for whatever is mounted as some folder. It is in the user's
// cache, and is saved in the background. If there is none yet, it gets the given id.
//
// With an error it returns one that is not saved. Folders must still take shifts, or an earlier roster would count against them.
func OpenRoster(folder, identity string, id uint64, failed func(error)) (*Roster, error) {
	r := NewRoster(time.Now)
	r.ID = id
	path, err := notePath("rosters", folder, identity)
	if err != nil {
		return r, err
	}
	saved, _ := os.ReadFile(path)
	_, unnamed := fmt.Sscanf(string(saved), idLayout, &r.ID)
	for line := range strings.Lines(string(saved)) {
		var p post
		var shift provenance.StartNumber
		if _, err := fmt.Sscanf(line, rosterLayout, &p.founding, &p.shard, &shift); err == nil {
			r.shifts[p] = shift
		}
	}
	if err = CheckNotes(folder); err == nil && unnamed != nil {
		err = r.save(path) // before any folder notes the id
	}
	if err != nil {
		return r, err
	}
	r.changed = make(chan struct{}, 1)
	r.saver.Go(func() {
		for range r.changed {
			if err := r.save(path); err != nil {
				failed(err)
			}
		}
	})
	return r, nil
}

func (r *Roster) save(path string) error {
	content := fmt.Appendf(nil, idLayout, r.ID)
	r.mu.Lock()
	for p, shift := range r.shifts {
		content = fmt.Appendf(content, rosterLayout, p.founding, p.shard, shift)
	}
	r.mu.Unlock()
	return writeNote(path, content)
}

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

// NextShift returns one above that and a folder's own, or zero if there is no roster. It follows the date
// while that is higher, so that a folder which was filled on another machine is not taken for an old one.
func (t *Table) NextShift(shard topology.Shard, own provenance.StartNumber) provenance.StartNumber {
	if t.roster == nil {
		return 0
	}
	return max(own+1, t.LastShift(shard)+1, provenance.StartNumber(t.roster.now().UnixMilli()))
}

// NoteShift takes one that the folder has synced.
func (t *Table) NoteShift(shard topology.Shard, shift provenance.StartNumber) {
	r, p := t.roster, post{t.founding, shard}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.shifts[p] = max(r.shifts[p], shift)
	select {
	case r.changed <- struct{}{}:
	default:
	}
}
