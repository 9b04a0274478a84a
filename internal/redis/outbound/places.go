package outbound

// A Place stands for a reply that is not ready, and has the replies that wait behind it.
type Place[T any] struct {
	// Owner is what will bring the reply.
	Owner *T

	next    *Place[T]
	trailer []byte
	bytes   int // its owner's and its trailer's
}

// Lend gives the place some memory for the replies behind it.
func (p *Place[T]) Lend(room []byte) { p.trailer = room[:0] }

// Next returns the owner of the place behind, or nil.
func (p *Place[T]) Next() *T { return p.next.owner() }

// Bytes returns the memory that the place has held since it was reserved.
func (p *Place[T]) Bytes() int { return p.bytes }

// Trailer returns the replies behind the place, up to the next. They are valid until it is reserved again.
func (p *Place[T]) Trailer() []byte { return p.trailer }

func (p *Place[T]) owner() *T {
	if p == nil {
		return nil
	}
	return p.Owner
}

type line[T any] struct {
	first, last   *Place[T]
	places, bytes int
	// ahead is how much of the connection's buffer comes before the first place.
	ahead int
}

// Places returns how many are reserved.
func (w *Writer[T]) Places() int { return w.line.places }

// PlacedBytes returns the memory that they hold.
func (w *Writer[T]) PlacedBytes() int { return w.line.bytes }

// First returns the owner of the oldest place, or nil.
func (w *Writer[T]) First() *T { return w.line.first.owner() }

// Last returns the owner of the newest place, or nil.
func (w *Writer[T]) Last() *T { return w.line.last.owner() }

// Reserve puts a place behind the buffer's replies, for an owner that holds so many bytes. It returns the buffer.
func (w *Writer[T]) Reserve(out []byte, p *Place[T], bytes int) []byte {
	l := &w.line
	if l.last == nil {
		l.first, l.ahead = p, len(out)
	} else {
		out, l.last.next = l.stow(out), p
	}
	p.next, p.trailer, p.bytes = nil, p.trailer[:0], bytes
	l.last, l.places, l.bytes = p, l.places+1, l.bytes+bytes
	return out
}

// InTurn returns the buffer with only the replies that no place is ahead of. It must be sent before more requests are run.
func (w *Writer[T]) InTurn(out []byte) []byte {
	out, w.line.ahead = w.line.stow(out), 0
	return out
}

// stow moves the replies that have to wait behind the newest place.
func (l *line[T]) stow(out []byte) []byte {
	if l.last == nil || len(out) <= l.ahead {
		return out
	}
	waiting := out[l.ahead:]
	l.last.trailer = append(l.last.trailer, waiting...)
	l.last.bytes += len(waiting)
	l.bytes += len(waiting)
	return out[:l.ahead]
}

// Pop follows InTurn, and gives up the oldest place. Its reply is then to be added to the buffer, and then its trailer.
func (w *Writer[T]) Pop() {
	l := &w.line
	p := l.first
	l.places, l.bytes = l.places-1, l.bytes-p.bytes
	if l.first = p.next; l.first == nil {
		l.last = nil
	}
	p.next = nil
}
