package wal

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/sys/directio"
)

// A recovery is what reading a log found.
type recovery struct {
	next    uint32 // the number of the segment to write next
	end     int    // of the last record in the segment before that
	damaged bool
}

// recoverLog replays the segments as far as they are sound, and deletes the rest.
func recoverLog(d *directory, numbers []uint32, replay func([]byte, Location) error) (recovery, error) {
	headers, err := readHeaders(d, numbers)
	if err != nil {
		return recovery{}, err
	}
	found := recovery{next: 1, damaged: len(headers) < len(numbers)}
	if len(numbers) > 0 {
		found.next = numbers[0]
	}
	reader := startPrefetch(d, headers)
	defer reader.stop()
	for i, h := range headers {
		segment, err := reader.next()
		if err != nil {
			return recovery{}, err
		}
		limit := len(segment)
		if i+1 < len(headers) {
			limit = min(limit, int(headers[i+1].previousEnd))
		}
		end, stoppedAt, err := replaySegment(h, segment[:limit], replay)
		if err != nil {
			return recovery{}, err
		}
		d.headers, found.next, found.end = headers[:i+1], h.number+1, end
		if i+1 == len(headers) {
			found.damaged = found.damaged || hasBatchAfter(h, segment, stoppedAt)
		} else if end != int(headers[i+1].previousEnd) {
			found.damaged = true
			break
		}
	}
	for _, number := range slices.Backward(numbers[len(d.headers):]) {
		if err := d.remove(number); err != nil {
			return recovery{}, err
		}
	}
	return found, syncTail(d)
}

// readHeaders stops at the first segment that is missing or has a bad header.
func readHeaders(d *directory, numbers []uint32) (headers []header, err error) {
	buf := directio.Grow(nil, blockBytes)[:blockBytes]
	for i, number := range numbers {
		block, err := d.readAt(number, buf, 0, true)
		if err != nil {
			return nil, err
		}
		h, err := decodeHeader(block)
		if err != nil && !errors.Is(err, ErrDamaged) {
			return nil, err
		}
		if err != nil || h.number != number || number != numbers[0]+uint32(i) {
			break
		}
		headers = append(headers, h)
	}
	return headers, nil
}

// replaySegment replays records up to the first bad frame. It returns the end
// of the last record, and the offset of the batch at which it stopped.
func replaySegment(h header, segment []byte, replay func([]byte, Location) error) (end, stoppedAt int, err error) {
	for stoppedAt = blockBytes; ; {
		batchEnd, ok := h.batchAt(segment, stoppedAt)
		if !ok {
			return end, stoppedAt, nil
		}
		batch := segment[:min(batchEnd, len(segment))]
		for offset := stoppedAt + batchHeaderBytes; offset < batchEnd; offset = end {
			record, ok := h.frame(batch[offset:], offset)
			if !ok {
				return end, stoppedAt, nil
			}
			if err := replay(record, Location{h.number, uint32(offset), uint32(len(record))}); err != nil {
				return 0, 0, err
			}
			end = offset + frameHeaderBytes + len(record)
		}
		stoppedAt = directio.RoundUp(batchEnd)
	}
}

// hasBatchAfter reports whether a later batch was begun, which proves that the
// one at offset had been synced.
func hasBatchAfter(h header, segment []byte, offset int) bool {
	for offset += blockBytes; offset < len(segment); offset += blockBytes {
		if _, ok := h.batchAt(segment, offset); ok {
			return true
		}
	}
	return false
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
	err  error
}

func startPrefetch(d *directory, headers []header) prefetch {
	p := prefetch{make(chan loadedSegment), make(chan struct{})}
	go func() {
		defer close(p.loaded)
		var buffers [2][]byte
		for i, h := range headers {
			limit := maxSegmentBytes + 2*blockBytes
			if i+1 < len(headers) {
				limit = min(limit, directio.RoundUp(int(headers[i+1].previousEnd)))
			}
			data, err := loadSegment(d, h.number, limit, buffers[i%2][:0])
			buffers[i%2] = data
			select {
			case p.loaded <- loadedSegment{data, err}:
			case <-p.stopped:
				return
			}
		}
	}()
	return p
}

func loadSegment(d *directory, number uint32, limit int, buf []byte) ([]byte, error) {
	info, err := d.fs.Stat(d.pathOf(number, segmentSuffix))
	if err != nil {
		return nil, err
	}
	size := directio.RoundUp(int(min(info.Size(), int64(limit))))
	return d.readAt(number, directio.Grow(buf, size)[:size], 0, true)
}

// next returns the next segment, which is valid until the call after.
func (p prefetch) next() ([]byte, error) {
	segment := <-p.loaded
	return segment.data, segment.err
}

func (p prefetch) stop() {
	close(p.stopped)
	for open := true; open; {
		_, open = <-p.loaded
	}
}
