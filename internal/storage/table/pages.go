package table

import (
	"fmt"
	"sync"
	"unsafe"

	"github.com/homestead-db/homestead/internal/sys/hugepage"
)

// The process has one pool of pages, which it maps an arena at a time. It never unmaps one, so
// an address that was once valid can always be read, whatever has come to lie there.
const (
	unitBits  = 4 // a Ref counts in units of 16 bytes
	pageBits  = 16
	arenaBits = 26
	refBits   = 36

	pageBytes     = 1 << pageBits
	pagesPerArena = 1 << (arenaBits - pageBits)
	// firstPage of an arena comes after its description.
	firstPage = pageID(unsafe.Sizeof(arena{})/pageBytes + 1)
)

// An arena begins with the description of its pages.
type arena struct {
	pages [pagesPerArena]page
}

// A page is cut into blocks of one size.
type page struct {
	next, prev pageID
	used       int32
	taken      [pageBytes / minBlockBytes / 64]uint64 // a bit for each block
}

// A pageID is never zero.
type pageID uint32

var arenas [1 << (refBits + unitBits - arenaBits)]*arena

// sizes are those of each page's blocks. They lie together, as the same place in each arena would compete for the same lines of the processor's cache.
var sizes [1 << (refBits + unitBits - pageBits)]sizeClass

func (id pageID) page() *page      { return &arenas[id/pagesPerArena].pages[id%pagesPerArena] }
func (id pageID) size() *sizeClass { return &sizes[id%pageID(len(sizes))] }
func (id pageID) start() Ref       { return Ref(id) << (pageBits - unitBits) }

var pool struct {
	sync.Mutex
	arenas    int
	idle      []pageID // free, and still in memory
	absent    []pageID // never used, or given back to the system
	preparing bool
}

// readyPages are kept idle for a heap that is growing. The first use of a huge page takes 50 µs, but 5 ms on a
// virtual machine whose host has yet to provide it, and whoever takes a page may be a reactor.
const readyPages = 64

func takePage(growing bool) (id pageID) {
	pool.Lock()
	defer pool.Unlock()
	if growing && len(pool.idle) <= readyPages && !pool.preparing {
		pool.preparing = true
		go preparePages()
	}
	if len(pool.idle) == 0 {
		return takeAbsent()
	}
	return pop(&pool.idle)
}

func takeAbsent() pageID {
	if len(pool.absent) == 0 {
		addArena()
	}
	return pop(&pool.absent)
}

func pop(ids *[]pageID) (id pageID) {
	last := len(*ids) - 1
	id, *ids = (*ids)[last], (*ids)[:last]
	return id
}

// preparePages makes more of them idle, and has the system provide their memory.
func preparePages() {
	const smallPageBytes = 4 << 10
	pool.Lock()
	defer pool.Unlock()
	for len(pool.idle) < readyPages+readyPages/2 {
		id := takeAbsent()
		pool.Unlock()
		for at := 0; at < pageBytes; at += smallPageBytes {
			id.start().first(pageBytes)[at] = 0
		}
		pool.Lock()
		pool.idle = append(pool.idle, id)
	}
	pool.preparing = false
}

func addArena() {
	memory, err := hugepage.Map(1<<arenaBits + maxBlockBytes) // so that a Reader may run past the last block
	if err != nil {
		panic(fmt.Errorf("table: out of memory: %w", err))
	}
	arenas[pool.arenas] = (*arena)(unsafe.Pointer(&memory[0]))
	for id := pageID(pagesPerArena - 1); id >= firstPage; id-- {
		pool.absent = append(pool.absent, pageID(pool.arenas*pagesPerArena)+id)
	}
	pool.arenas++
}

func returnPage(id pageID) {
	pool.Lock()
	defer pool.Unlock()
	pool.idle = append(pool.idle, id)
}

// ResidentBytes returns the memory that all the process's tables take outside Go's heap.
func ResidentBytes() int64 {
	pool.Lock()
	defer pool.Unlock()
	return int64(pool.arenas*pagesPerArena-len(pool.absent)) * pageBytes
}

// ReleaseIdle gives the system the pages that no heap has, apart from so many bytes of them.
func ReleaseIdle(keptBytes int64) {
	pool.Lock()
	defer pool.Unlock()
	for int64(len(pool.idle))*pageBytes > max(keptBytes, 0) {
		id := pool.idle[0]
		pool.idle = pool.idle[1:]
		pool.Unlock()
		hugepage.Release(unsafe.Slice((*byte)(id.start().pointer()), pageBytes))
		pool.Lock()
		pool.absent = append(pool.absent, id)
	}
}

// A pageList is a ring, by its first page. Zero is empty.
type pageList struct{ first pageID }

func (l *pageList) push(id pageID) {
	p := id.page()
	if l.first == 0 {
		l.first, p.next, p.prev = id, id, id
		return
	}
	p.next, p.prev = l.first, l.first.page().prev
	p.prev.page().next, p.next.page().prev = id, id
}

func (l *pageList) remove(id pageID) {
	p := id.page()
	if p.next == id {
		l.first = 0
	} else if l.first == id {
		l.first = p.next
	}
	p.prev.page().next, p.next.page().prev = p.next, p.prev
}
