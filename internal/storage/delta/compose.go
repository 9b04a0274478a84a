package delta

import (
	"slices"
	"sort"
)

// Then returns one delta that does what d and then next do. Its size is bounded by that of its
// result, however many it stands for, and it has next's name. A nil d does nothing.
func (d Delta) Then(next Delta) (Delta, error) {
	if d == nil {
		return next, nil
	} else if d.name() == next.name() { // next changes nothing, or is d again
		return d, nil
	} else if d.hash() == next.hash() { // the same, by its other name
		return slices.Concat(next[:HashBytes], d[HashBytes:]), nil
	}
	var pieces []piece
	starts := []int{0} // of each in d's result, and then its end
	for p := range d.pieces() {
		pieces, starts = append(pieces, p), append(starts, starts[len(pieces)]+p.size)
	}
	out := joiner{buf: appendHead(make([]byte, 0, len(d)+len(next)), next.name(), next.Size())}
	for p := range next.pieces() {
		if p.text != nil {
			out.add(p)
			continue
		}
		end := p.from + p.size
		if end > d.Size() {
			return nil, ErrMismatch
		}
		for i := sort.SearchInts(starts, p.from+1) - 1; starts[i] < end; i++ {
			out.add(pieces[i].part(max(p.from, starts[i])-starts[i], min(end, starts[i+1])-starts[i]))
		}
	}
	return out.last.append(out.buf), nil
}

// A joiner appends pieces, and makes one of those that follow on.
type joiner struct {
	buf  []byte
	last piece // yet to be appended
}

func (j *joiner) add(p piece) {
	switch last := &j.last; {
	case last.text != nil && p.text != nil:
		last.text, last.size = append(last.text, p.text...), last.size+p.size
	case last.text == nil && p.text == nil && last.from+last.size == p.from:
		last.size += p.size
	default:
		j.buf = last.append(j.buf)
		p.text = p.text[:len(p.text):len(p.text)] // so that adding to it makes a copy
		*last = p
	}
}
