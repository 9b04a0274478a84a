// Package diskem makes a process whose files are in memory wait as if it had a disk of its own.
// It is for the nodes of a dev cluster, and does nothing until Start is called.
//
// The disk takes writes one after another, at a fixed number of bytes a second. A sync ends a fixed
// time after the writes before it, and holds up no other. Whoever writes sleeps in the kernel for that
// long, as in direct I/O. Reads take no time.
//
// Writes through FS are covered. Code that writes in any other way calls Wait, or Book and Sleep.
package diskem

import (
	"sync/atomic"
	"time"
)

// The disk is like a data centre's SSD.
const (
	SyncTime       = 300 * time.Microsecond
	BytesPerSecond = 500_000_000
)

// blockBytes is the least that a write takes.
const blockBytes = 4096

type disk struct {
	began   time.Time
	freeAt  atomic.Int64 // since began
	written atomic.Uint64
}

// own is the process's disk, or nil.
var own atomic.Pointer[disk]

// Start gives the process its disk, until it calls stop.
func Start() (stop func()) {
	own.Store(&disk{began: time.Now()})
	return func() { own.Store(nil) }
}

// Book queues a write of so many bytes, with so many syncs after it, and returns how long they will take.
func Book(bytes, syncs int) time.Duration {
	d := own.Load()
	if d == nil || bytes+syncs == 0 {
		return 0
	}
	return d.book(time.Since(d.began), bytes, syncs)
}

func (d *disk) book(now time.Duration, bytes, syncs int) time.Duration {
	if bytes > 0 {
		bytes = max(bytes, blockBytes)
	}
	d.written.Add(uint64(bytes))
	transfer := time.Duration(bytes) * time.Second / BytesPerSecond
	for {
		freeAt := d.freeAt.Load()
		end := max(now, time.Duration(freeAt)) + transfer
		if d.freeAt.CompareAndSwap(freeAt, int64(end)) {
			return end - now + time.Duration(syncs)*SyncTime
		}
	}
}

// Wait returns once the disk has taken so many bytes, and then so many syncs.
func Wait(bytes, syncs int) {
	if delay := Book(bytes, syncs); delay > 0 {
		block(delay)
	}
}

// WrittenBytes returns what the disk has taken. The kernel counts nothing for files in memory.
func WrittenBytes() uint64 {
	if d := own.Load(); d != nil {
		return d.written.Load()
	}
	return 0
}
