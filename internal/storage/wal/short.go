package wal

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/sys/directio"
)

// Each start and each purge ends a segment early. Such a short one gives back the rest of its file, and counts only for what it has.

// A Ruler measures a log in full segments. It never changes, so any goroutine may use it. To the zero Ruler, all are full.
type Ruler struct {
	segmentBytes int
	short        []shortSegment // oldest first
}

type shortSegment struct {
	number uint32
	bytes  int
}

// Ended returns a ruler that also knows where a segment ends, which must be later than the others. It is called only on the latest ruler.
func (r Ruler) Ended(segment uint32, bytes, segmentBytes int) Ruler {
	if bytes < segmentBytes-segmentBytes/8 {
		r = Ruler{segmentBytes, append(r.short, shortSegment{segment, bytes})}
	}
	return r
}

// From returns a ruler that has forgotten the segments before one.
func (r Ruler) From(segment uint32) Ruler {
	for len(r.short) > 0 && r.short[0].number < segment {
		r.short = r.short[1:]
	}
	return r
}

// Back returns the earliest segment from which up to another there is no more than so many full ones would hold, or zero.
func (r Ruler) Back(from, segments uint32) uint32 {
	if len(r.short) == 0 {
		return from - min(from, segments)
	}
	size := int64(r.segmentBytes)
	left := int64(segments) * size
	for _, s := range slices.Backward(r.short) {
		if s.number >= from {
			continue
		}
		between := int64(from-s.number-1) * size
		if between+int64(s.bytes) > left {
			return from - uint32(min(left, between)/size)
		}
		from, left = s.number, left-between-int64(s.bytes)
	}
	return from - uint32(min(int64(from), left/size))
}

// Ruler returns one for the segments that are on disk. It does no I/O.
func (l *Log) Ruler() Ruler {
	d := l.segments
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.ruler
}

// noteEnd takes the end of a segment's last record from its successor's header, beyond which no recovery reads. It needs mu held.
func (d *directory) noteEnd(segment uint32, end int) {
	d.ruler = d.ruler.Ended(segment, max(blockBytes, directio.RoundUp(end)), d.segmentBytes)
}

// uncut returns the short segments that may still have their whole files. It needs mu held.
func (d *directory) uncut() []shortSegment { return d.ruler.From(d.cutFrom).short }

// cutShort is the janitor's, so no file is recycled meanwhile. One that cannot be cut only takes its room for longer.
func (d *directory) cutShort() (err error) {
	d.mu.Lock()
	uncut := d.uncut()
	if len(uncut) > 0 {
		d.cutFrom = uncut[len(uncut)-1].number + 1
	}
	d.mu.Unlock()
	for _, s := range uncut {
		path := d.pathOf(s.number, segmentSuffix)
		if info, err := d.fs.Stat(path); err != nil || info.Size() <= int64(s.bytes) {
			continue
		}
		if file, unopened := d.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified); unopened == nil {
			directio.Shorten(file, s.bytes)
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
