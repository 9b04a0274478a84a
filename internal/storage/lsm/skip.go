package lsm

import (
	"bytes"
	"errors"
	"math/big"
)

// probeBytes of a key are searched for the end of some damage.
const probeBytes = 128

// SkipDamage restores the indexes that it can, and returns a view whose iterators go on behind damage. The base has had no write since it was pinned.
func SkipDamage(view Pinned, of Base) Pinned {
	if tables, ok := of.(*Pebble); ok {
		tables.mendIndexes()
	}
	return skipping{view, of}
}

type skipping struct {
	Pinned
	live Base
}

func (s skipping) Iterate(within Span) (Iterator, error) {
	it, err := s.Pinned.Iterate(within)
	if err != nil {
		return nil, err
	}
	return &skipper{Iterator: it, base: s, within: within}, nil
}

// A skipper leaves each hole to a gleaner. That is a span in which a seek fails, as it reads a block of every layer.
type skipper struct {
	Iterator
	base    skipping
	within  Span
	hole    Span     // the last that was found
	gleaner *gleaner // while it is in that
	last    []byte
	err     error // other than damage
}

func (s *skipper) First() bool { return s.SeekGE(s.within.Start) }

func (s *skipper) SeekGE(key []byte) bool {
	if s.leaveHole(); s.hole.Has(key) {
		return s.enterHole(key)
	}
	return s.Iterator.SeekGE(key) || s.damaged() && s.findHole(key, key)
}

func (s *skipper) Next() bool {
	if s.gleaner != nil {
		return s.gleaner.next() || s.passHole()
	}
	s.last = append(s.last[:0], s.Key()...)
	return s.Iterator.Next() || s.damaged() && s.findHole(s.last, append(s.last, 0))
}

func (s *skipper) Key() []byte {
	if s.gleaner != nil {
		return s.gleaner.key
	}
	return s.Iterator.Key()
}

func (s *skipper) ValueAndErr() ([]byte, error) {
	if s.gleaner != nil {
		return s.gleaner.value, nil
	}
	return s.Iterator.ValueAndErr()
}

func (s *skipper) Error() error { return s.err }

func (s *skipper) Close() error {
	s.leaveHole()
	return errors.Join(s.err, s.Iterator.Close())
}

// findHole follows a move that has failed at or after some key, and was to reach start or more.
func (s *skipper) findHole(after, start []byte) bool {
	if s.hole = (Span{bytes.Clone(start), s.within.End}); s.skip(after) {
		s.hole.End = bytes.Clone(s.Iterator.Key())
	}
	return s.enterHole(s.hole.Start)
}

func (s *skipper) enterHole(from []byte) bool {
	if tables, ok := s.base.live.(*Pebble); ok && s.err == nil {
		s.gleaner = tables.glean(Span{bytes.Clone(from), s.hole.End})
	}
	return s.gleaner != nil && s.gleaner.next() || s.passHole()
}

func (s *skipper) passHole() bool {
	s.leaveHole()
	return s.err == nil && s.within.Has(s.hole.End) && s.SeekGE(s.hole.End)
}

func (s *skipper) leaveHole() {
	if s.gleaner != nil {
		s.err, s.gleaner = errors.Join(s.err, s.gleaner.close()), nil
	}
}

// damaged reports whether that is why a move has failed. An iterator that has met an error is replaced.
func (s *skipper) damaged() bool {
	if s.err != nil || s.Iterator.Error() == nil {
		return false
	}
	fresh, err := s.base.Pinned.Iterate(s.within)
	if err == nil {
		err, s.Iterator = UnlessDamage(s.Iterator.Close()), fresh
	}
	s.err = err
	return err == nil
}

// skip moves to the first key behind the damage that follows a key. Nothing says where that ends. So it
// takes keys for numbers, doubles its step until a seek succeeds, and then halves it.
func (s *skipper) skip(from []byte) (valid bool) {
	padded := make([]byte, probeBytes)
	padding := probeBytes - copy(padded, from)
	bad, step := new(big.Int).SetBytes(padded), new(big.Int).Lsh(big.NewInt(1), uint(8*padding))
	fails := func() bool {
		at := new(big.Int).Add(bad, step)
		key := bytes.TrimRight(at.FillBytes(make([]byte, probeBytes)), "\x00")
		if valid = false; !s.within.Has(key) || s.err != nil {
			return false
		} else if valid = s.Iterator.SeekGE(key); valid || !s.damaged() {
			return false
		}
		bad = at
		return true
	}
	for fails() {
		step.Lsh(step, 1)
	}
	for step.BitLen() > 1 {
		step.Rsh(step, 1)
		fails()
	}
	for fails() { // the first that succeeds is the next
		step.Lsh(step, 1)
	}
	return valid
}
