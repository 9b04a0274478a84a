package pack

import (
	"cmp"
	"slices"
	"sync"

	"github.com/homestead-db/homestead/internal/storage/history"
)

const (
	// A request that takes more reads of the disk than this has its entries gathered.
	tolerableReads = 2
	// One that wants more than this is going through a history, and will hardly do so again.
	maxPageBytes = 128 << 10
	// Larger entries fill their blocks, and so gain little from being neighbours.
	maxEntryBytes = 4 << 10
	// MaxQueuedBytes is the most that a queue's entries come to.
	MaxQueuedBytes = maxQueued * maxEntryBytes
	// maxQueued entries take a megabyte. Later ones wait until they are wanted again.
	maxQueued = 64 << 10
	// stepEntries are read in one step of a pacer's.
	stepEntries = 256
)

// A Queue has entries that are to be gathered. So only a replica that serves such reads pays for it, and only
// for the users who make them. Any goroutine may use it, and its zero value is empty.
type Queue struct {
	mu     sync.Mutex
	queued []queued
}

type queued struct {
	address uint64
	length  uint32
	group   group
}

// Note is told of the entries that one request has had to read from the disk, and of one of their keys.
func (q *Queue) Note(key []byte, page []history.Pointer) {
	if !scattered(page) {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.queued)+len(page) <= maxQueued {
		for _, at := range page {
			q.queued = append(q.queued, queued{at.Address, at.Length, groupOf(key)})
		}
	}
}

func scattered(page []history.Pointer) bool {
	reads, bytes := 0, 0
	for _, at := range page {
		bytes += int(at.Length)
	}
	rest := slices.SortedFunc(slices.Values(page), func(a, b history.Pointer) int { return cmp.Compare(a.Address, b.Address) })
	for ; len(rest) > 0; reads++ {
		_, n := history.FirstSpan(rest, func(at history.Pointer) history.Pointer { return at })
		rest = rest[n:]
	}
	return reads > tolerableReads && bytes <= min(maxPageBytes, len(page)*maxEntryBytes)
}

// Fullness goes from zero to one.
func (q *Queue) Fullness() float64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	return float64(len(q.queued)) / maxQueued
}

// Drain empties the queue, and visits each entry once, by group and then as they were asked for. It
// passes over those that are gone or cannot be read, which whoever needs them will find out.
func (q *Queue) Drain(files *history.Set, pacer history.Pacer, visit Visitor) error {
	q.mu.Lock()
	all := q.queued
	q.queued = nil
	q.mu.Unlock()

	slices.SortStableFunc(all, func(a, b queued) int { return cmp.Compare(a.group, b.group) })
	var batch history.Batch
	seen := make(map[uint64]bool, len(all))
	for some := range slices.Chunk(all, stepEntries) {
		batch.Reset()
		pacer.Step(func() {
			for _, e := range some {
				at := history.Pointer{Address: e.address, Length: e.length}
				if f := files.Find(at.File()); f != nil && !seen[at.Address] {
					seen[at.Address], _ = true, batch.Read(f, at)
				}
			}
		})
		for i := range batch.Entries {
			if err := visit(&batch.Entries[i]); err != nil {
				return err
			}
		}
	}
	return nil
}
