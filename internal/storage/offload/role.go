package offload

import (
	"sync"

	"github.com/homestead-db/homestead/internal/storage/history"
)

// A Role says which history a replica is to have on its own disk.
type Role uint8

// The roles.
const (
	// AsItIs moves nothing.
	AsItIs Role = iota
	Everything
	// HomeUsers are those whose home is the replica's region.
	HomeUsers
	// Nothing leaves only the file that is still growing.
	Nothing
)

// A Holding is a replica's role, and what is under way for its sake. Any goroutine may use it, and never
// waits for I/O. The zero value moves nothing.
type Holding struct {
	mu      sync.Mutex
	role    Role
	leaving int // files that are certain to go, though the bank has them still
	pinned  map[history.Number]int
	busy    map[history.Number]bool
}

// Assign changes the role.
func (h *Holding) Assign(role Role) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.role = role
}

// Keeps reports that no file will leave the disk before the next Assign. So a bank that has no remote
// file after this call is whole, and others may rely on that.
func (h *Holding) Keeps() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.role <= Everything && h.leaving == 0
}

// misplaced reports whether a file has to be uploaded or fetched. One with the wrong excerpt gets both in turn,
// as does one that is yet to be encrypted.
func (h *Holding) misplaced(f *history.File) bool {
	if o, remote := f.Remote().(*object); remote {
		return h.role != AsItIs && (h.role != o.Role || o.key == nil && o.tier.encrypts())
	}
	return h.role > Everything && h.pinned[f.Number] == 0 && f.Salt != 0
}

// take returns a file that is misplaced, and that nobody else is moving, with the role. The caller then calls done.
func (h *Holding) take(files []*history.File, roomBytes int64) (_ *history.File, _ Role, done func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, f := range files {
		if h.busy[f.Number] || !h.misplaced(f) || f.Remote() != nil && f.Bytes > roomBytes {
			continue
		} else if h.busy == nil {
			h.busy = map[history.Number]bool{}
		}
		h.busy[f.Number] = true
		return f, h.role, func() {
			h.mu.Lock()
			defer h.mu.Unlock()
			delete(h.busy, f.Number)
		}
	}
	return nil, AsItIs, nil
}

// leave decides that a file goes, unless the role has changed. If so, the caller calls left once the bank has let go of it.
func (h *Holding) leave(n history.Number, role Role) (decided bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if decided = h.role == role && h.pinned[n] == 0; decided {
		h.leaving++
	}
	return decided
}

func (h *Holding) left() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.leaving--
}

// pin keeps some files from leaving the disk, or with a negative change undoes that.
func (h *Holding) pin(files []history.Extent, change int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.pinned == nil {
		h.pinned = map[history.Number]int{}
	}
	for _, e := range files {
		if h.pinned[e.Number] += change; h.pinned[e.Number] == 0 {
			delete(h.pinned, e.Number)
		}
	}
}
