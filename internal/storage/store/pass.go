package store

import (
	"bytes"

	"github.com/homestead-db/homestead/internal/storage/lsm"
)

// A pass is a pinned base for a reader that goes through it in order, a span at a time. It keeps one iterator
// for each tier. A new one would read a block of every layer for each span, and that block may be a huge value
// that lies many spans further on.
type pass struct {
	lsm.Pinned
	places [4]place // by tier
}

// A place is an iterator that goes to the end of its tier, and is at the first key from some key on.
type place struct {
	lsm.Iterator
	from  []byte
	valid bool
	end   []byte // of the span that is being read
}

// pinForPass is pin for such a reader, which has one iterator open at a time.
func (sh *Bank) pinForPass() (*pinnedBank, error) {
	p, err := sh.pin()
	if err == nil {
		p.base = &pass{Pinned: p.base}
	}
	return p, err
}

func (p *pass) Iterate(within lsm.Span) (_ lsm.Iterator, err error) {
	t := tier(within.Start[0])
	at := &p.places[t]
	if at.Iterator == nil {
		if at.Iterator, err = p.Pinned.Iterate(lsm.Span{Start: t.key(nil), End: (t + 1).key(nil)}); err != nil {
			return nil, err
		}
	}
	if len(at.from) == 0 || bytes.Compare(within.Start, at.from) < 0 || at.valid && bytes.Compare(at.Key(), within.Start) < 0 {
		at.valid = at.SeekGE(within.Start)
	}
	at.from, at.end = append(at.from[:0], within.Start...), within.End
	return at, nil
}

func (at *place) First() bool { return at.valid && bytes.Compare(at.Key(), at.end) < 0 }

func (at *place) Next() bool {
	at.from = append(append(at.from[:0], at.Key()...), 0)
	at.valid = at.Iterator.Next()
	return at.First()
}

// Close ends only the span, unless there was an error.
func (at *place) Close() (err error) {
	if at.Error() != nil {
		err = at.Iterator.Close()
		*at = place{}
	}
	return err
}

// rewind lets go of the iterators.
func (p *pass) rewind() {
	for _, at := range p.places {
		if at.Iterator != nil {
			_ = at.Iterator.Close() // each span has reported its own error
		}
	}
	clear(p.places[:])
}

func (p *pass) Close() error {
	p.rewind()
	return p.Pinned.Close()
}
