package store

import "bytes"

// A pass is a pinned base for a reader that goes through it in order, a span at a time. It keeps one iterator
// for each tier. A new one would read a block of every layer for each span, and that block may be a huge value
// that lies many spans further on.
type pass struct {
	pinned
	places [4]place // by tier
}

// A place is an iterator that goes to the end of its tier, and is at the first key from some key on.
type place struct {
	iterator
	from  []byte
	valid bool
	end   []byte // of the span that is being read
}

// pinForPass is pin for such a reader, which has one iterator open at a time.
func (sh *Bank) pinForPass() (*pinnedBank, error) {
	p, err := sh.pin()
	if err == nil {
		p.base = &pass{pinned: p.base}
	}
	return p, err
}

func (p *pass) iterate(within span) (_ iterator, err error) {
	t := tier(within.start[0])
	at := &p.places[t]
	if at.iterator == nil {
		if at.iterator, err = p.pinned.iterate(span{t.key(nil), (t + 1).key(nil)}); err != nil {
			return nil, err
		}
	}
	if len(at.from) == 0 || bytes.Compare(within.start, at.from) < 0 || at.valid && bytes.Compare(at.Key(), within.start) < 0 {
		at.valid = at.SeekGE(within.start)
	}
	at.from, at.end = append(at.from[:0], within.start...), within.end
	return at, nil
}

func (at *place) First() bool { return at.valid && bytes.Compare(at.Key(), at.end) < 0 }

func (at *place) Next() bool {
	at.from = append(append(at.from[:0], at.Key()...), 0)
	at.valid = at.iterator.Next()
	return at.First()
}

// Close ends only the span, unless there was an error.
func (at *place) Close() (err error) {
	if at.Error() != nil {
		err = at.iterator.Close()
		*at = place{}
	}
	return err
}

// rewind lets go of the iterators.
func (p *pass) rewind() {
	for _, at := range p.places {
		if at.iterator != nil {
			_ = at.iterator.Close() // each span has reported its own error
		}
	}
	clear(p.places[:])
}

func (p *pass) close() error {
	p.rewind()
	return p.pinned.close()
}
