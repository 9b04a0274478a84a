package store

import "github.com/homestead-db/homestead/internal/sys/prefetch"

// An expecter is a Lookahead for one slot's records, whose lock its caller holds. By the time that a
// memtable is saved the processor has long forgotten it, and all that its names lead to.
type expecter struct {
	batch  prefetch.Batch
	hashes []entry
}

// chunks loads some of a memtable's, which are walked in hops too long for the processor to foresee.
func (e *expecter) chunks(m *memtable, first, end int) {
	for i := first; i < end; i++ {
		chunk := m.chunk(i)
		e.batch.Bytes(chunk[:min(len(chunk), maxChunkBytes)])
	}
	e.batch.Load()
}

// places loads where the names of those are in the index, and keeps their hashes for records.
func (e *expecter) places(c *cache, m *memtable, first, end int) {
	e.hashes = e.hashes[:0]
	for i := first; i < end && c.used > 0; i++ {
		for _, r := range records(m.chunk(i), 0) {
			name := r.name()
			e.place(c, hashName(Space(name[0]), name[1:]))
		}
	}
	e.batch.Load()
}

// index loads all of one, if that is no more than some bytes, which is quicker than hashing their names.
func (e *expecter) index(c *cache, bytes int) bool {
	const lineEntries = 64 / entryBytes
	if len(c.entries)*entryBytes > bytes {
		return false
	}
	for i := 0; i < len(c.entries); i += lineEntries {
		prefetch.Value(&e.batch, &c.entries[i])
	}
	e.batch.Load()
	return true
}

func (e *expecter) place(c *cache, hash entry) {
	if c.used > 0 {
		e.hashes = append(e.hashes, hash)
		prefetch.Value(&e.batch, &c.entries[c.home(hash)])
	}
}

// records loads what the cache has at those places.
func (e *expecter) records(c *cache) {
	e.batch.Load()
	found := e.hashes[:0]
	for _, hash := range e.hashes {
		i := c.home(hash)
		for c.entries[i] != 0 && (c.entries[i]^hash)>>hashShift != 0 {
			i = c.after(i)
		}
		if c.entries[i] != 0 {
			found = append(found, c.entries[i])
			prefetch.Value(&e.batch, &c.chunks[c.entries[i].chunk()])
		}
	}
	e.batch.Load()
	for _, at := range found {
		r := c.at(at)
		e.batch.Bytes(r[:min(len(r), lookaheadBytes)])
	}
	e.batch.Load()
	e.hashes = e.hashes[:0]
}
