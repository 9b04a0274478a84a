package delta

import (
	"encoding/binary"
	"slices"
)

// Then appends one delta that does what d and then next do. Its size is bounded by that of its
// result, however many it stands for, and it has next's name. A nil d does nothing.
func (d Delta) Then(buf []byte, next Delta) ([]byte, error) {
	if d == nil {
		return append(buf, next...), nil
	} else if d.hash() == next.hash() { // next changes nothing, or is d again, perhaps by its other name
		return append(append(buf, next[:HashBytes]...), d[HashBytes:]...), nil
	}
	const usualPieces = 32 // which then need no allocation
	pieces := make([]piece, 0, usualPieces)
	starts := make([]int, 1, 1+usualPieces) // of each in d's result, and then its end
	for p := range d.pieces {
		pieces, starts = append(pieces, p), append(starts, starts[len(pieces)]+p.size)
	}
	out := joiner{buf: appendHead(buf, next.name(), next.Size())}
	for p := range next.pieces {
		if !p.copied {
			out.add(p, next)
			continue
		}
		end := p.from + p.size
		if end > starts[len(pieces)] {
			return nil, ErrMismatch
		}
		after, _ := slices.BinarySearch(starts, p.from+1)
		for i := after - 1; starts[i] < end; i++ {
			start := max(p.from, starts[i])
			out.add(piece{min(end, starts[i+1]) - start, pieces[i].from + start - starts[i], pieces[i].copied}, d)
		}
	}
	out.finishPiece()
	return out.buf, nil
}

// A joiner appends pieces, and makes one of those that follow on.
type joiner struct {
	buf  []byte
	last piece // of which buf has only the text so far, if it has any
}

func (j *joiner) add(p piece, of Delta) {
	if last := &j.last; last.copied == p.copied && (!p.copied || last.from+last.size == p.from) {
		last.size += p.size
	} else {
		j.finishPiece()
		*last = p
	}
	if !p.copied {
		j.buf = append(j.buf, of[p.from:p.from+p.size]...)
	}
}

func (j *joiner) finishPiece() {
	if p := j.last; p.copied {
		j.buf = appendCopy(j.buf, p.from, p.size)
	} else if p.size > 0 {
		var size [binary.MaxVarintLen32]byte
		j.buf = slices.Insert(j.buf, len(j.buf)-p.size, binary.AppendUvarint(size[:0], uint64(2*p.size))...)
	}
}
