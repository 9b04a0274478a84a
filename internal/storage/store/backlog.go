package store

import (
	"sync"
	"sync/atomic"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/keycount"
	"github.com/homestead-db/homestead/internal/storage/table"
	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

// A backlog is the writes of a bank that nobody is reading. The loop only appends them. Another goroutine applies
// thousands at a time, in the order of their slots, which waits far less for memory and leaves the loop free.
//
// No caller can tell: whatever reads, freezes or erases the bank first drains the backlog. Headers never wait in it, so
// that the order of entries can be checked without that.
type backlog struct {
	// bytes bounds the memory that its writes will come to. It grows before their headers are applied, and shrinks once all of a batch is.
	bytes atomic.Int64
	_     [prefetch.LineBytes]byte // as every read loads that

	mu      sync.Mutex // guards these; taken after applying, and before the bank's lock
	open    writeBatch
	headers []byte // scratch

	applying sync.Mutex // guards the rest, and is held for one step at a time
	sealed   writeBatch
	batches  atomic.Uint64 // that have been applied
	done     int           // of those
	applier  *applier
	scratch  []queuedWrite
}

// A writeBatch has copies of some records.
type writeBatch struct {
	writes      []queuedWrite
	chunks      [][]byte
	filling     int // the chunk that small records go to
	recordBytes int64
	boundBytes  int64 // its part of the backlog's bytes
}

type queuedWrite struct {
	chunk, offset uint32
	slot          topology.Slot
	size          uint16 // to load ahead
}

const (
	backlogChunkBytes = 256 << 10
	// queuedAheadBytes of a record are loaded ahead. The rest of a longer one is only copied, which the processor foresees.
	queuedAheadBytes = 320
)

var backlogChunks = sync.Pool{New: func() any { return new([backlogChunkBytes]byte) }}

// add takes the offset of the record's value.
func (b *writeBatch) add(slot topology.Slot, r record, value int) {
	chunk := len(b.chunks)
	switch {
	case len(r) > backlogChunkBytes/8:
		b.chunks = append(b.chunks, make([]byte, 0, len(r)))
	case b.filling < len(b.chunks) && len(r) <= cap(b.chunks[b.filling])-len(b.chunks[b.filling]):
		chunk = b.filling
	default:
		b.chunks, b.filling = append(b.chunks, backlogChunks.Get().(*[backlogChunkBytes]byte)[:0]), chunk
	}
	b.writes = append(b.writes, queuedWrite{uint32(chunk), uint32(len(b.chunks[chunk])), slot, uint16(min(len(r), queuedAheadBytes))})
	b.chunks[chunk] = append(b.chunks[chunk], r...)
	b.recordBytes += int64(len(r))
	b.boundBytes += int64(max(len(r), r.appliedBytes(value)))
}

// sort keeps the order of each slot's writes. It returns the scratch memory for next time.
func (b *writeBatch) sort(scratch []queuedWrite) []queuedWrite {
	const digitBits, digits = 7, 1 << 7
	const _ = uint(digits*digits - topology.Slots)
	scratch = append(scratch[:0], b.writes...)
	for shift := 0; shift < 2*digitBits; shift += digitBits {
		var next [digits + 1]int
		for _, w := range b.writes {
			next[w.slot>>shift%digits+1]++
		}
		for digit := range digits {
			next[digit+1] += next[digit]
		}
		for _, w := range b.writes {
			at := &next[w.slot>>shift%digits]
			scratch[*at] = w
			*at++
		}
		b.writes, scratch = scratch, b.writes
	}
	return scratch
}

func (b *writeBatch) reset() {
	for _, chunk := range b.chunks {
		if cap(chunk) == backlogChunkBytes {
			backlogChunks.Put((*[backlogChunkBytes]byte)(chunk[:backlogChunkBytes]))
		}
	}
	clear(b.chunks)
	*b = writeBatch{writes: b.writes[:0], chunks: b.chunks[:0]}
}

// Defer is ApplyCounted for a bank that expects no reads. It leaves most of the work to ApplyBacklog. Beyond
// mostBytes of backlog it does its share of that too, so that no reader ever has long to wait.
func (sh *Bank) Defer(effects []byte, change keycount.Count, mostBytes int64) error {
	if err := sh.admit(effects); err != nil {
		return err
	}
	writes := sh.enqueue(effects)
	for ; writes > 0 && sh.BacklogBytes() > mostBytes; writes -= stepWrites / 2 {
		sh.stepBacklog()
	}
	sh.countKeys(change)
	return nil
}

// enqueue returns how many writes it has added. Nobody can apply those before it has applied the headers.
func (sh *Bank) enqueue(effects []byte) (writes int) {
	b := &sh.backlog
	b.mu.Lock()
	defer b.mu.Unlock()
	before := b.open
	b.headers = b.headers[:0]
	for number, body, rest, ok := cutTransaction(effects); ok; number, body, rest, ok = cutTransaction(rest) {
		b.headers = appendTransaction(b.headers, number, func(headers []byte) []byte {
			for len(body) > 0 {
				name, value, end := table.Layout(body)
				if r := record(body[:end]); Space(r[name]) == Headers {
					headers = append(headers, r...)
				} else {
					sh.notePurge(r)
					b.open.add(number, r, value)
				}
				body = body[end:]
			}
			return headers
		})
	}
	sh.count(dirtyClass, b.open.recordBytes-before.recordBytes)
	if b.bytes.Add(b.open.boundBytes - before.boundBytes); len(b.headers) > 0 {
		sh.applier.run(b.headers)
	}
	return len(b.open.writes) - len(before.writes)
}

// BacklogBytes returns the most memory that the deferred writes will come to. Any goroutine may call it.
func (sh *Bank) BacklogBytes() int64 { return sh.backlog.bytes.Load() }

// ApplyBacklog applies about as much as has been deferred so far. Any goroutine may call it.
func (sh *Bank) ApplyBacklog() {
	spell := sh.store.pace.BeginApplying()
	defer spell.End()
	for batches := sh.backlog.batches.Load(); sh.stepBacklog() && sh.backlog.batches.Load() == batches; { // the loop may end this one
		spell.Breathe()
	}
}

// DrainBacklog applies all of it, without a rest.
func (sh *Bank) DrainBacklog() {
	for sh.BacklogBytes() > 0 {
		sh.stepBacklog()
	}
}

const stepWrites = 4 * aheadRecords

// stepBacklog applies some of the sealed batch, after sealing the open one if there is none. It reports whether more of that is left.
func (sh *Bank) stepBacklog() (more bool) {
	b := &sh.backlog
	b.applying.Lock()
	defer b.applying.Unlock()
	if len(b.sealed.writes) == 0 {
		b.mu.Lock()
		b.sealed, b.open = b.open, b.sealed
		b.mu.Unlock()
		if len(b.sealed.writes) == 0 {
			return false
		}
		b.scratch = b.sealed.sort(b.scratch)
	}
	if b.applier == nil {
		b.applier = &applier{Bank: sh}
	}
	a, batch := b.applier, &b.sealed
	for end := min(b.done+stepWrites, len(batch.writes)); b.done < end; {
		some := batch.writes[b.done:min(b.done+aheadRecords/2, end)]
		b.done += len(some)
		for i, w := range some {
			a.add(sh.slot(w.slot), firstRecord(batch.chunks[w.chunk][w.offset:]), i+1 == len(some) || some[i+1].slot != w.slot)
		}
		for _, w := range batch.writes[b.done:min(b.done+aheadRecords/2, len(batch.writes))] {
			a.batch.Bytes(batch.chunks[w.chunk][w.offset:][:w.size])
		}
		a.flush()
	}
	if a.finish(); b.done < len(batch.writes) {
		return true
	}
	sh.count(dirtyClass, -batch.recordBytes)
	b.bytes.Add(-batch.boundBytes)
	b.batches.Add(1)
	batch.reset()
	b.done = 0
	return false
}
