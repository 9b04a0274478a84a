package store

import (
	"bytes"
	"errors"
	"math/big"
)

const (
	// rescuedValues of History make a chunk.
	rescuedValues = 16
	// probeBytes of a key are searched for the end of some damage.
	probeBytes = 128
)

// A rescue reads what is left of a damaged snapshot. It leaves out damaged entries of history files, the
// outcomes from the first damaged one on, and the keys whose newest value may be in a damaged block.
type rescue struct{ *Snapshot }

// rescue takes over a snapshot that has a base, and no other user.
func (sn *Snapshot) rescue() rescue {
	p := sn.base.base.(*pass)
	p.rewind()
	p.pinned = skipping{p.pinned, sn.base.shard.index()}
	sn.misfits = new(misfits) // a patch of a value that is left out is none
	return rescue{sn}
}

// chunk is like Snapshot.Chunk.
func (r rescue) chunk(cursor []byte, maxBytes int) (effects, next []byte, err error) {
	switch {
	case len(cursor) == 0 || cursor[0] < outcomesStage:
		effects, next, err = r.readKeys(cursor, maxBytes)
		return withoutMarkers(effects), next, err
	case cursor[0] == outcomesStage:
		effects, next, err = r.readOutcomes(nil, cursor, maxBytes)
		return effects, next, unlessDamage(err)
	}
	return r.followPointers(cursor[1:])
}

// followPointers takes the place of the last two stages, as a sweep cannot find the entry after a damaged one.
func (r rescue) followPointers(from []byte) (effects, next []byte, err error) {
	var out entryWriter
	rewritten := r.rewritten(History)
	next, err = r.base.somePointers(from, rescuedValues, func(key []byte, at pointer, of summary) error {
		slot, name := slotOfKey(key), key[slotKeyBytes+1:]
		if rewritten(slot, name) {
			return nil
		}
		value, err := readValue(r.base.files, key, at, of)
		if err == nil {
			out.put(History, appendEntryKey(nil, slot, name), value)
		}
		return unlessDamage(err)
	})
	if next != nil {
		next = append([]byte{markingStage}, next...)
	}
	return out.effects, next, err
}

func withoutMarkers(chunk []byte) (effects []byte) {
	for slot, body, rest, ok := cutTransaction(chunk); ok; slot, body, rest, ok = cutTransaction(rest) {
		effects = appendTransaction(effects, slot, func(buf []byte) []byte {
			for _, r := range records(body, 0) {
				if !Unfit(r.value()) {
					buf = append(buf, r...)
				}
			}
			return buf
		})
	}
	return effects
}

// skipping is a pinned base for a pass, whose iterators go on behind damage.
type skipping struct {
	pinned
	live base // which has had no checkpoint that the snapshot lacks
}

func (s skipping) iterate(within span) (iterator, error) {
	it, err := s.pinned.iterate(within)
	if err != nil {
		return nil, err
	}
	return &skipper{iterator: it, base: s, within: within}, nil
}

// A skipper leaves each hole to a gleaner. That is a span in which a seek fails, as it reads a block of every layer.
type skipper struct {
	iterator
	base    skipping
	within  span
	hole    span     // the last that was found
	gleaner *gleaner // while it is in that
	last    []byte
	err     error // other than damage
}

func (s *skipper) First() bool { return s.SeekGE(s.within.start) }

func (s *skipper) SeekGE(key []byte) bool {
	if s.leaveHole(); s.hole.has(key) {
		return s.enterHole(key)
	}
	return s.iterator.SeekGE(key) || s.damaged() && s.findHole(key, key)
}

func (s *skipper) Next() bool {
	if s.gleaner != nil {
		return s.gleaner.next() || s.passHole()
	}
	s.last = append(s.last[:0], s.Key()...)
	return s.iterator.Next() || s.damaged() && s.findHole(s.last, append(s.last, 0))
}

func (s *skipper) Key() []byte {
	if s.gleaner != nil {
		return s.gleaner.key
	}
	return s.iterator.Key()
}

func (s *skipper) ValueAndErr() ([]byte, error) {
	if s.gleaner != nil {
		return s.gleaner.value, nil
	}
	return s.iterator.ValueAndErr()
}

func (s *skipper) Error() error { return s.err }

func (s *skipper) Close() error {
	s.leaveHole()
	return errors.Join(s.err, s.iterator.Close())
}

// findHole follows a move that has failed at or after some key, and was to reach start or more.
func (s *skipper) findHole(after, start []byte) bool {
	if s.hole = (span{bytes.Clone(start), s.within.end}); s.skip(after) {
		s.hole.end = bytes.Clone(s.iterator.Key())
	}
	return s.enterHole(s.hole.start)
}

func (s *skipper) enterHole(from []byte) bool {
	if tables, ok := s.base.live.(*pebbleBase); ok && s.err == nil {
		s.gleaner = tables.glean(span{bytes.Clone(from), s.hole.end})
	}
	return s.gleaner != nil && s.gleaner.next() || s.passHole()
}

func (s *skipper) passHole() bool {
	s.leaveHole()
	return s.err == nil && s.within.has(s.hole.end) && s.SeekGE(s.hole.end)
}

func (s *skipper) leaveHole() {
	if s.gleaner != nil {
		s.err, s.gleaner = errors.Join(s.err, s.gleaner.close()), nil
	}
}

// damaged reports whether that is why a move has failed. An iterator that has met an error is replaced.
func (s *skipper) damaged() bool {
	if s.err != nil || s.iterator.Error() == nil {
		return false
	}
	fresh, err := s.base.pinned.iterate(s.within)
	if err == nil {
		err, s.iterator = unlessDamage(s.iterator.Close()), fresh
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
		if valid = false; !s.within.has(key) || s.err != nil {
			return false
		} else if valid = s.iterator.SeekGE(key); valid || !s.damaged() {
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
