package table

import (
	"bytes"
	"math/bits"
	"runtime"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

const (
	minBlockBytes = 32
	maxBlockBytes = 16 << 10
	headerBytes   = int(unsafe.Sizeof(header{}))

	// MaxRecordBytes fit in a block. A larger record stays on Go's heap, where it costs the
	// collector little for its size, and a block stands for it.
	MaxRecordBytes = maxBlockBytes - headerBytes

	sizeClasses = 35

	// growingBytes in blocks of one size have pages prepared for more.
	growingBytes = 1 << 20
)

// A sizeClass is an index into blockBytes. Sizes go up by 16 bytes at first, and then by four steps to each doubling.
type sizeClass uint8

var blockBytes, classOfUnits = func() (sizes [sizeClasses]int32, classes [maxBlockBytes>>unitBits + 1]sizeClass) {
	size, units := minBlockBytes, 0
	for class := range sizes {
		for sizes[class] = int32(size); units<<unitBits <= size; units++ {
			classes[units] = sizeClass(class)
		}
		size += max(1<<unitBits, 1<<(bits.Len(uint(size))-3))
	}
	return sizes, classes
}()

// classFor returns the size of a record's block.
func classFor(recordBytes int) sizeClass {
	if recordBytes > MaxRecordBytes {
		return 0
	}
	return classOfUnits[(headerBytes+recordBytes+1<<unitBits-1)>>unitBits]
}

func (c sizeClass) blocksPerPage() int32 { return pageBytes / blockBytes[c] }

// A Ref is the address of a block, and is never zero. Its methods are for the holder of its table's lock.
type Ref uint64

// RefIn returns the Ref in the low bits of a word. The top 28 bits are its owner's to use.
func RefIn(word uint64) Ref { return Ref(word & (1<<refBits - 1)) }

// A header begins a block, and the record follows it.
type header struct {
	holds uint32
	tag   uint32
}

func (r Ref) pointer() unsafe.Pointer {
	const unitsPerArena = 1 << (arenaBits - unitBits)
	return unsafe.Add(unsafe.Pointer(arenas[r/unitsPerArena]), r%unitsPerArena<<unitBits)
}

func (r Ref) page() pageID    { return pageID(r >> (pageBits - unitBits)) }
func (r Ref) header() *header { return (*header)(r.pointer()) }

// bytes starts with the block's record, and runs on into other blocks.
func (r Ref) bytes() []byte { return (*[maxBlockBytes]byte)(r.pointer())[headerBytes:] }

func (r Ref) first(bytes int) []byte { return unsafe.Slice((*byte)(r.pointer()), bytes) }
func (r Ref) block() []byte          { return r.first(int(blockBytes[*r.page().size()])) }

// Hold keeps the record as it is until a call of Table.Release, even if the table forgets it.
func (r Ref) Hold() { r.header().holds++ }

// Tag returns a number that the table's owner keeps with the record. It starts as zero.
func (r Ref) Tag() uint32 { return r.header().tag }

// SetTag changes that number.
func (r Ref) SetTag(tag uint32) { r.header().tag = tag }

// Expect adds up to so many bytes of the block to a batch. It needs no lock.
func (r Ref) Expect(batch *prefetch.Batch, bytes int) {
	if bytes > minBlockBytes {
		bytes = min(bytes, len(r.block()))
	}
	batch.Bytes(r.first(bytes))
}

// elsewhere is the kind of a block whose record is on Go's heap. No record has it.
const elsewhere = 0

// A Heap has the blocks of some tables. Its pages go back to the process once nothing refers to it.
type Heap struct {
	*bins
	poisons bool
	large   sync.Map // from a Ref to its record
}

// bins are the pages of each size.
type bins [sizeClasses]struct {
	mu         sync.Mutex
	open, full pageList
	freeBytes  atomic.Int64
	usedBytes  int64
	_          [prefetch.LineBytes - 32]byte
}

// NewHeap returns an empty heap. If it poisons, it overwrites each record that it frees, so that a
// test sees any later use. Under the race detector, which is blind to this memory, all do.
func NewHeap(poisons bool) *Heap {
	h := &Heap{bins: new(bins), poisons: poisons || raceDetector}
	runtime.AddCleanup(h, (*bins).returnPages, h.bins)
	return h
}

func (bs *bins) returnPages() {
	for i := range bs {
		b := &bs[i]
		b.mu.Lock()
		for _, l := range [...]*pageList{&b.open, &b.full} {
			for id := l.first; id != 0; id = l.first {
				l.remove(id)
				returnPage(id)
			}
		}
		b.mu.Unlock()
	}
}

// Record returns that of a block. The caller has its table's lock, or a hold on it.
func (h *Heap) Record(ref Ref) []byte {
	b := ref.bytes()
	if b[0] == elsewhere {
		return h.largeRecord(ref)
	}
	_, _, end := Layout(b)
	return b[:end:end]
}

func (h *Heap) largeRecord(ref Ref) []byte {
	found, _ := h.large.Load(ref)
	record, _ := found.([]byte)
	return record
}

// Size returns the memory that a record takes.
func (h *Heap) Size(ref Ref) int {
	block := ref.block()
	if block[headerBytes] == elsewhere {
		return len(block) + len(h.largeRecord(ref))
	}
	return len(block)
}

// UsedBytes returns the size of the blocks that have been taken, and not given back.
func (h *Heap) UsedBytes() (bytes int64) {
	for i := range h.bins {
		b := &h.bins[i]
		b.mu.Lock()
		bytes += b.usedBytes
		b.mu.Unlock()
	}
	return bytes
}

// WasteBytes returns the room between the heap's records, beyond a page of each size. Table.Compact reduces it.
func (h *Heap) WasteBytes() (bytes int64) {
	for i := range h.bins {
		bytes += max(0, h.bins[i].freeBytes.Load()-pageBytes)
	}
	return bytes
}

// take fills refs with free blocks.
func (h *Heap) take(class sizeClass, refs []Ref) {
	b, size, blocks := &h.bins[class], blockBytes[class], class.blocksPerPage()
	free := -int32(len(refs))
	b.mu.Lock()
	for i := range refs {
		if b.open.first == 0 {
			id := takePage(b.usedBytes >= growingBytes)
			*id.page(), *id.size() = page{}, class
			b.open.push(id)
			free += blocks
		}
		id := b.open.first
		p, word := id.page(), 0
		for ^p.taken[word] == 0 {
			word++
		}
		bit := bits.TrailingZeros64(^p.taken[word])
		p.taken[word] |= 1 << bit
		refs[len(refs)-1-i] = id.start() + Ref(word*64+bit)*Ref(size>>unitBits)
		if p.used++; p.used == blocks {
			b.open.remove(id)
			b.full.push(id)
		}
	}
	b.usedBytes += int64(len(refs)) * int64(size)
	b.freeBytes.Add(int64(free * size))
	b.mu.Unlock()
}

// give frees blocks.
func (h *Heap) give(class sizeClass, refs []Ref) {
	b, size, blocks := &h.bins[class], blockBytes[class], class.blocksPerPage()
	free := int64(len(refs))
	b.mu.Lock()
	for _, ref := range refs {
		id := ref.page()
		p, block := id.page(), uint32(ref-id.start())/uint32(size>>unitBits)
		p.taken[block/64] &^= 1 << (block % 64)
		if p.used == blocks {
			b.full.remove(id)
			b.open.push(id)
		}
		if p.used--; p.used == 0 {
			b.open.remove(id)
			returnPage(id)
			free -= int64(blocks)
		}
	}
	b.usedBytes -= int64(len(refs)) * int64(size)
	b.freeBytes.Add(free * int64(size))
	b.mu.Unlock()
}

// sparse reports that a block's page has room to spare, and is not the one being filled.
func (h *Heap) sparse(ref Ref) bool {
	id := ref.page()
	b := &h.bins[*id.size()]
	b.mu.Lock()
	defer b.mu.Unlock()
	return id != b.open.first && id.page().used*16 < id.size().blocksPerPage()*15
}

// Store returns a new block with a copy of a record, and one hold on it.
func (h *Heap) Store(cache *BlockCache, record []byte) Ref {
	inline := record
	if len(record) > MaxRecordBytes {
		inline = []byte{elsewhere}
	}
	ref := cache.take(h, classFor(len(record)))
	*ref.header() = header{holds: 1}
	if copy(ref.bytes(), inline); len(record) > MaxRecordBytes {
		h.large.Store(ref, bytes.Clone(record)[:len(record):len(record)])
	}
	return ref
}

func (h *Heap) release(cache *BlockCache, ref Ref) {
	head := ref.header()
	if head.holds == 0 {
		panic("table: a record was released twice")
	}
	if head.holds--; head.holds > 0 {
		return
	}
	if ref.bytes()[0] == elsewhere {
		h.large.Delete(ref)
	}
	if h.poisons {
		poisoned := ref.block()[headerBytes:]
		for n := copy(poisoned, "\xdb"); n < len(poisoned); {
			n += copy(poisoned[n:], poisoned[:n])
		}
	}
	cache.give(h, ref)
}
