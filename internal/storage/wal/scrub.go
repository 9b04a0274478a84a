package wal

import (
	"fmt"

	"github.com/homestead-db/homestead/internal/sys/directio"
)

// scrubBytes are read in one step, or else one whole batch.
const scrubBytes = 1 << 20

// Scrub checks some of what has been synced, on the device. A pass begins at zero, and is over when that is
// returned. It leaves out the segments in which Open may have found damage. Any goroutine may call it.
func (l *Log) Scrub(from Location) (next Location, err error) {
	h, end, found := l.syncedFrom(max(from.Segment, l.damage.Segment+1))
	if !found {
		return Location{}, nil
	}
	start := blockBytes
	if h.number == from.Segment {
		start = max(start, int(from.Offset))
	}
	start, err = l.segments.check(h, start, end)
	if _, kept := l.segments.kept(h.number); !kept || err == nil && start >= end {
		return Location{Segment: h.number + 1}, nil
	} else if err != nil {
		return from, fmt.Errorf("wal: segment %d, offset %d: %w", h.number, start, err)
	}
	return Location{Segment: h.number, Offset: uint32(start)}, nil
}

// syncedFrom returns the first segment from some number on, and how far it is known to be synced.
func (l *Log) syncedFrom(number uint32) (h header, end int, found bool) {
	l.mu.Lock()
	synced := l.synced
	l.mu.Unlock()
	d := l.segments
	d.mu.Lock()
	defer d.mu.Unlock()
	for i, h := range d.headers {
		switch {
		case h.number < number:
		case h.number == synced.Segment:
			return h, int(synced.Offset), true
		case i+1 < len(d.headers):
			return h, int(d.headers[i+1].previousEnd), true
		}
	}
	return header{}, 0, false
}

// check reads a step's batches from an offset, and returns where the next begins.
func (d *directory) check(h header, start, end int) (next int, err error) {
	for size := scrubBytes; start < end; {
		size = directio.RoundUp(min(size, end-start))
		buf, err := d.readAt(h.number, directio.Grow(nil, size)[:size], start, true)
		if err != nil {
			return start, err
		}
		for next = start; next < min(end, start+size); {
			rest := buf[min(next-start, len(buf)):]
			length, ok := h.batchLength(rest, next)
			if length = min(length, end-next); ok && next-start+length > size { // for another read
				if next > start {
					return next, nil
				}
				size = length
				break
			}
			if !ok || !h.soundFrames(rest[:min(length, len(rest))], next) || length > len(rest) {
				return next, ErrDamaged
			}
			next = directio.RoundUp(next + length)
		}
		if next > start {
			return next, nil
		}
	}
	return end, nil
}

func (h header) soundFrames(batch []byte, offset int) bool {
	for at := 0; at < len(batch); {
		payload, ok := h.frame(batch[at:], offset+at)
		if at += frameHeaderBytes + len(payload); !ok {
			return false
		}
	}
	return true
}
