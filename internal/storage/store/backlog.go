package store

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/keycount"
	"github.com/homestead-db/homestead/internal/storage/table"
	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

// A backlog is the writes of a bank that nobody is reading. The loop only appends them. Another goroutine applies
// tens of thousands at a time, in the order of their slots and names. That waits far less for memory, changes the
// table once for all of a name's writes, and leaves the loop free.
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
	done     int           // of its writes
	applier  *applier
	scratch  []queuedWrite
}

// A writeBatch has copies of some records. Those of filed spaces are in the tables' heap, where they will stay.
type writeBatch struct {
	writes      []queuedWrite
	chunks      [][]byte
	filling     int // the chunk that small records go to
	recordBytes int64
	boundBytes  int64 // its part of the backlog's bytes
}

type queuedWrite struct {
	hash  uint64 // its name's
	at    uint64 // a table.Ref, or else a chunk above an offset
	order uint32 // its slot, counted from the bank's first, above a table.SortKey
	bytes uint32 // that it takes there
}

func (w *queuedWrite) space() Space { return Space(table.Name{Hash: w.hash}.Space()) }

const (
	backlogChunkBytes = 256 << 10
	// queuedAheadBytes of a record are loaded ahead. The rest of a longer one is only copied, which the processor foresees.
	queuedAheadBytes = 320
	// A write counts as leastQueuedBytes or more, so that the backlog's bytes also bound the time that it takes.
	leastQueuedBytes = 256

	digitBits = 11
	orderBits = 2 * digitBits
)

var backlogChunks = sync.Pool{New: func() any { return new([backlogChunkBytes]byte) }}

// keep copies a record to a chunk, and returns where it is.
func (b *writeBatch) keep(r record) (at uint64) {
	chunk := len(b.chunks)
	switch {
	case len(r) > backlogChunkBytes/8:
		b.chunks = append(b.chunks, make([]byte, 0, len(r)))
	case b.filling < len(b.chunks) && len(r) <= cap(b.chunks[b.filling])-len(b.chunks[b.filling]):
		chunk = b.filling
	default:
		b.chunks, b.filling = append(b.chunks, backlogChunks.Get().(*[backlogChunkBytes]byte)[:0]), chunk
	}
	at = uint64(chunk)<<32 | uint64(len(b.chunks[chunk]))
	b.chunks[chunk] = append(b.chunks[chunk], r...)
	return at
}

// expect starts loading the memory that effects of some size are likely to be copied to.
func (b *writeBatch) expect(batch *prefetch.Batch, effectsBytes int) {
	bytes := min(effectsBytes, effectsAheadBytes) / 3
	if b.filling < len(b.chunks) {
		room := b.chunks[b.filling][len(b.chunks[b.filling]):]
		batch.Bytes(room[:min(bytes, cap(room))])
	}
	room := b.writes[len(b.writes):]
	prefetch.Slice(batch, room[:min(bytes/64, cap(room))])
	batch.Load()
}

// record is for one that is in a chunk.
func (b *writeBatch) record(w *queuedWrite) record {
	return b.chunks[w.at>>32][uint32(w.at):][:w.bytes:w.bytes]
}

// hashBits returns how many of those in a write's order its slot leaves over.
func (sh *Bank) hashBits() int { return orderBits - bits.Len(uint(sh.bounds.End-sh.bounds.First-1)) }

// sort keeps the order of each name's writes. It returns the scratch memory for next time.
func (b *writeBatch) sort(scratch []queuedWrite) []queuedWrite {
	const digits = 1 << digitBits
	var next [2][digits + 1]uint32
	for i := range b.writes {
		order := b.writes[i].order
		next[0][order%digits+1]++
		next[1][order/digits%digits+1]++
	}
	scratch = slices.Grow(scratch[:0], len(b.writes))[:len(b.writes)]
	clear(scratch) // which loads it far sooner than scattered stores would
	for pass := range next {
		next := &next[pass]
		for digit := range digits {
			next[digit+1] += next[digit]
		}
		for _, w := range b.writes {
			at := &next[w.order>>(pass*digitBits)%digits]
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
	b, budget, hashBits := &sh.backlog, &sh.store.budget, sh.hashBits()
	b.mu.Lock()
	defer b.mu.Unlock()
	open, before := &b.open, len(b.open.writes)
	open.expect(&sh.applier.batch, len(effects))
	var recordBytes, boundBytes int
	b.headers = b.headers[:0]
	for number, body, rest, ok := cutTransaction(effects); ok; number, body, rest, ok = cutTransaction(rest) {
		for headersAt := len(b.headers); len(body) > 0; {
			name, value, end := table.Layout(body)
			r, space := record(body[:end]), Space(body[name])
			if body = body[end:]; space == Headers {
				if len(b.headers) == headersAt {
					b.headers = beginTransaction(b.headers, number)
				}
				b.headers = append(b.headers, r...)
				endTransaction(b.headers[headersAt:])
				continue
			} else if space == Members {
				sh.notePurge(r)
			}
			w := queuedWrite{hash: budget.name(space, r[name+1:value]).Hash, bytes: uint32(len(r))}
			if w.order = uint32(number-sh.bounds.First)<<hashBits | table.SortKey(w.hash, hashBits); space.filed() {
				ref := budget.heap.Store(&sh.applier.account.blocks, r)
				w.at, w.bytes = uint64(ref), uint32(budget.heap.Size(ref))
			} else {
				w.at = open.keep(r)
			}
			open.writes = append(open.writes, w)
			recordBytes += int(w.bytes)
			boundBytes += max(int(w.bytes), r.appliedBytes(value), leastQueuedBytes)
		}
	}
	open.recordBytes, open.boundBytes = open.recordBytes+int64(recordBytes), open.boundBytes+int64(boundBytes)
	sh.count(dirtyClass, int64(recordBytes))
	if b.bytes.Add(int64(boundBytes)); len(b.headers) > 0 {
		sh.applier.run(b.headers)
	}
	return len(open.writes) - before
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
		left := batch.writes[b.done:]
		some := left[:windowOf(left)]
		b.done += len(some)
		b.prepare(some)
		for i := len(some); i < min(len(some)+windowWrites, len(left)); i++ {
			if w := &left[i]; !w.space().filed() {
				a.batch.Bytes(batch.record(w)[:min(w.bytes, queuedAheadBytes)])
			}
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

// windowWrites or so are applied together.
const windowWrites = aheadRecords

// windowOf returns how many of some sorted writes come next. It parts a name's writes only if they are many.
func windowOf(writes []queuedWrite) int {
	n := min(windowWrites, len(writes))
	for n < min(2*windowWrites, len(writes)) && writes[n].hash == writes[n-1].hash {
		n++
	}
	return n
}

// prepare hands the applier some of the sealed writes, with those of each name as one.
func (b *backlog) prepare(writes []queuedWrite) {
	a, batch, hashBits := b.applier, &b.sealed, b.applier.hashBits()
	for len(writes) > 0 {
		first, n := &writes[0], 1
		w := a.add(a.slot(a.bounds.First + topology.Slot(first.order>>hashBits)))
		if w.name.Hash = first.hash; first.space().filed() {
			w.filed, w.filedBytes = table.Ref(first.at), int32(first.bytes)
		} else {
			w.set(batch.record(first))
			for n < len(writes) && writes[n].hash == first.hash && writes[n].order == first.order && a.join(w, batch.record(&writes[n])) {
				n++
			}
		}
		writes = writes[n:]
		w.last = len(writes) == 0 || (writes[0].order^first.order)>>hashBits != 0
	}
}
