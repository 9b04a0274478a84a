package blockdev

import (
	"bytes"
	"maps"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	blockBytes = 4096
	diskBytes  = 2 << 30
)

type block = [blockBytes]byte

// A medium is a disk's content and its condition.
type medium struct {
	mu              sync.Mutex
	thawed          sync.Cond
	durable, cached map[int64]*block // by offset; nil is zeros
	bad             map[int64]bool
	frozen, off     bool
}

func newMedium() *medium {
	m := &medium{durable: map[int64]*block{}, cached: map[int64]*block{}, bad: map[int64]bool{}}
	m.thawed.L = &m.mu
	return m
}

func (m *medium) change(f func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	f()
	m.thawed.Broadcast()
}

// Freeze makes every request wait until Thaw.
func (m *medium) Freeze() { m.change(func() { m.frozen = true }) }

// Thaw ends a freeze.
func (m *medium) Thaw() { m.change(func() { m.frozen = false }) }

// CutPower loses what was not flushed. Every request then fails, until Reboot.
func (m *medium) CutPower() {
	m.change(func() { m.off, m.frozen, m.cached = true, false, map[int64]*block{} })
}

// Spoil makes the blocks that hold some text unreadable until they are written again, and counts them.
func (m *medium) Spoil(text string) (blocks int) {
	m.change(func() {
		for _, held := range []map[int64]*block{m.durable, m.cached} {
			for offset, b := range held {
				if b != nil && bytes.Contains(b[:], []byte(text)) {
					m.bad[offset] = true
					blocks++
				}
			}
		}
	})
	return blocks
}

// serve carries out a request when the disk's condition allows.
func (m *medium) serve(request func() unix.Errno) unix.Errno {
	m.mu.Lock()
	defer m.mu.Unlock()
	for m.frozen {
		m.thawed.Wait()
	}
	if m.off {
		return unix.EIO
	}
	return request()
}

func (m *medium) read(p []byte, offset int64) unix.Errno {
	return m.serve(func() unix.Errno {
		for len(p) > 0 {
			start := offset &^ (blockBytes - 1)
			if m.bad[start] {
				return unix.EIO
			}
			b := m.at(start)
			n := copy(p, b[offset-start:])
			p, offset = p[n:], offset+int64(n)
		}
		return 0
	})
}

func (m *medium) write(p []byte, offset int64) unix.Errno {
	return m.serve(func() unix.Errno {
		for len(p) > 0 {
			start := offset &^ (blockBytes - 1)
			b := m.at(start)
			n := copy(b[offset-start:], p)
			if m.cached[start] = nil; b != (block{}) {
				m.cached[start] = new(b)
			}
			delete(m.bad, start)
			p, offset = p[n:], offset+int64(n)
		}
		return 0
	})
}

func (m *medium) flush() unix.Errno {
	return m.serve(func() unix.Errno {
		maps.Copy(m.durable, m.cached)
		m.cached = map[int64]*block{}
		return 0
	})
}

func (m *medium) at(offset int64) block {
	b, cached := m.cached[offset]
	if !cached {
		b = m.durable[offset]
	}
	if b == nil {
		return block{}
	}
	return *b
}
