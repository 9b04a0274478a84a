package wal

import (
	"crypto/rand"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/sys/directio"
)

// A recovery is what reading a log found.
type recovery struct {
	next   uint32   // the number of the segment to write next
	end    int      // of the last record in the segment before that
	damage Location // the last, if any
	replay func([]byte, Location) error
}

// recoverLog replays every sound record, and changes nothing.
func recoverLog(d *directory, numbers []uint32, replay func([]byte, Location) error) (*recovery, error) {
	files, err := readHeaders(d, numbers)
	if err != nil {
		return nil, err
	}
	found := &recovery{next: 1, replay: replay}
	reader := startPrefetch(d, files)
	defer reader.stop()
	for i, f := range files {
		segment := <-reader.loaded // which is valid until the next
		if segment.err != nil {
			return nil, segment.err
		}
		if f.damaged || i > 0 && f.number != found.next {
			found.damage = Location{Segment: f.number}
		}
		if f.ended {
			d.noteEnd(f.number, f.end)
		}
		readable := true
		if f.damaged {
			f.header, readable = salvageHeader(f.number, segment.data)
		}
		if d.headers, found.next, found.end = append(d.headers, f.header), f.number+1, 0; readable {
			if err := found.replaySegment(f, segment); err != nil {
				return nil, err
			}
		}
	}
	if d.newest >= found.next {
		found.next, found.end, found.damage = d.newest+1, 0, Location{Segment: d.newest}
	}
	return found, syncTail(d)
}

// A segmentFile is what the headers say of a segment.
type segmentFile struct {
	header
	damaged bool // the header is, and has only its number
	// end is where its last record ends, if ended, which takes a sound header in the next segment.
	end   int
	ended bool
}

func readHeaders(d *directory, numbers []uint32) ([]segmentFile, error) {
	files, buf := make([]segmentFile, len(numbers)), directio.Grow(nil, blockBytes)[:blockBytes]
	for i, number := range numbers {
		block, err := d.readAt(number, buf, 0, true)
		if err != nil && !errors.Is(err, ErrDamaged) {
			return nil, err
		}
		h, err := decodeHeader(block)
		switch {
		case err != nil && !errors.Is(err, ErrDamaged):
			return nil, err
		case err != nil || h.number != number:
			files[i] = segmentFile{header: header{number: number}, damaged: true}
		default:
			if files[i].header = h; i > 0 && numbers[i-1] == number-1 {
				files[i-1].end, files[i-1].ended = int(h.previousEnd), true
			}
		}
	}
	return files, nil
}

// replaySegment replays a segment's records. A bad frame is damage if it is known to have
// been synced, as a later batch or segment was begun, or if it has decayed. Or else it is a torn tail, and the end.
func (r *recovery) replaySegment(f segmentFile, loaded loadedSegment) error {
	segment := loaded.data
	if f.ended {
		segment = segment[:min(len(segment), f.end)]
	}
	for start := blockBytes; start < len(segment); {
		end, sound := f.batchAt(segment, start)
		synced := func() bool {
			_, followed := f.nextBatch(segment, start)
			return followed || f.ended
		}
		// An unreadable block may hide that a later batch was begun.
		torn := func(offset int) error {
			if loaded.hides(start, max(start, directio.RoundUp(end))+1) {
				r.damage = Location{Segment: f.number, Offset: uint32(offset)}
			}
			return nil
		}
		if !sound {
			if !synced() && !f.decayed(segment[start:min(start+batchHeaderBytes, len(segment))], start) {
				return torn(start)
			}
			end, _ = f.nextBatch(segment, start)
			r.damage = Location{Segment: f.number, Offset: uint32(start)}
		}
		batch := segment[:min(end, len(segment))]
		for offset := start + batchHeaderBytes; offset < len(batch); {
			at := Location{Segment: f.number, Offset: uint32(offset)}
			record, ok := f.frame(batch[offset:], offset)
			if !ok {
				if !synced() && !f.decayed(batch[offset:], offset) {
					return torn(offset)
				}
				r.damage, offset = at, f.nextFrame(batch, offset)
				continue
			}
			at.Length, offset = uint32(len(record)), offset+frameHeaderBytes+len(record)
			if err := r.replay(record, at); err != nil {
				return err
			}
			r.end = offset
		}
		start = directio.RoundUp(end)
	}
	if f.ended && r.end != f.end {
		r.damage = Location{Segment: f.number, Offset: uint32(f.end)}
	}
	return nil
}

// syncTail makes durable what a killed process wrote but did not get to sync.
func syncTail(d *directory) error {
	if len(d.headers) == 0 {
		return nil
	}
	file, err := d.fs.OpenReadWrite(d.pathOf(d.headers[len(d.headers)-1].number, segmentSuffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.SyncData(), file.Close(), d.handle.Sync())
}

// A prefetch reads each segment while the one before it is replayed. Two
// buffers take turns, and the unbuffered channel keeps them apart.
type prefetch struct {
	loaded  chan loadedSegment
	stopped chan struct{}
}

type loadedSegment struct {
	data []byte
	// unreadable has the offsets of the blocks for which data has noise.
	unreadable []int
	err        error
}

// hides reports whether a block between two offsets is unreadable.
func (s loadedSegment) hides(from, end int) bool {
	return slices.ContainsFunc(s.unreadable, func(offset int) bool { return from <= offset && offset < end })
}

func startPrefetch(d *directory, files []segmentFile) prefetch {
	p := prefetch{make(chan loadedSegment), make(chan struct{})}
	go func() {
		defer close(p.loaded)
		var buffers [2][]byte
		for i, f := range files {
			limit := maxSegmentBytes + 2*blockBytes
			if f.ended {
				limit = min(limit, directio.RoundUp(f.end))
			}
			segment := loadSegment(d, f.number, limit, buffers[i%2][:0])
			buffers[i%2] = segment.data
			select {
			case p.loaded <- segment:
			case <-p.stopped:
				return
			}
		}
	}()
	return p
}

func loadSegment(d *directory, number uint32, limit int, buf []byte) (s loadedSegment) {
	info, err := d.fs.Stat(d.pathOf(number, segmentSuffix))
	if err != nil {
		return loadedSegment{err: err}
	}
	size := directio.RoundUp(int(min(info.Size(), int64(limit))))
	buf = directio.Grow(buf, size)[:size]
	if s.data, s.err = d.readAt(number, buf, 0, true); !errors.Is(s.err, ErrDamaged) {
		return s
	}
	clear(buf)
	s = loadedSegment{data: buf}
	for offset := 0; offset < size && s.err == nil; offset += blockBytes {
		block := buf[offset : offset+blockBytes]
		if _, s.err = d.readAt(number, block, offset, true); errors.Is(s.err, ErrDamaged) {
			_, _ = rand.Read(block) // zeros might be just what a record had, which would then pass for readable
			s.unreadable, s.err = append(s.unreadable, offset), nil
		}
	}
	return s
}

func (p prefetch) stop() {
	close(p.stopped)
	for open := true; open; {
		_, open = <-p.loaded
	}
}
