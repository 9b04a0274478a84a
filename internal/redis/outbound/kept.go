package outbound

import (
	"bytes"

	"github.com/klauspost/compress/s2"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/ring"
)

const (
	// joinedBytes is the size up to which small additions share a buffer.
	joinedBytes = 64 << 10
	// PackedBytes may wait before refusals are compressed, in buffers of up to packableBytes.
	PackedBytes   = 1 << 20
	packableBytes = 256 << 10
)

// kept holds the replies that a socket has had no room for, in their order and in as little memory as it can.
type kept struct {
	// refused says that the latest replies have a refusal among them.
	refused bool

	buffers ring.Queue[buffer]
	bytes   int // in them
	offset  int // up to which the first has been sent
}

type buffer struct {
	replies        []byte
	packed, pruned bool
}

func (q *kept) replace(b *buffer, replies []byte, packed bool) {
	q.bytes += len(replies) - len(b.replies)
	b.replies, b.packed = replies, packed
}

func (q *kept) pack(b *buffer) {
	if !b.packed {
		q.replace(b, bytes.Clone(s2.Encode(nil, b.replies)), true)
	}
}

func (q *kept) unpack(b *buffer) {
	if b.packed {
		replies, err := s2.Decode(nil, b.replies)
		if err != nil {
			panic(err)
		}
		q.replace(b, replies, false)
	}
}

// add keeps a copy of some replies.
func (q *kept) add(replies []byte) {
	switch last := q.buffers.Back(); {
	case len(replies) == 0:
	case last != nil && !last.packed && len(last.replies)+len(replies) <= joinedBytes:
		q.replace(last, append(last.replies, replies...), false)
	default:
		q.keep(bytes.Clone(replies))
	}
}

// keep takes over a buffer of replies. A batch that is refused as fast as it comes may have millions of
// equal ones, so the buffer before is compressed, unless it is being sent.
func (q *kept) keep(replies []byte) {
	if last := q.buffers.Back(); q.refused && q.bytes >= PackedBytes && q.buffers.Len() > 1 && len(last.replies) <= packableBytes {
		q.pack(last)
		q.refused = false
	}
	q.buffers.Push(buffer{replies: replies})
	q.bytes += len(replies)
}

// send offers the next bytes to a function, which returns how many it has taken. There must be some.
func (q *kept) send(take func([]byte) int) {
	first := q.buffers.Front()
	q.unpack(first)
	if q.offset += take(first.replies[q.offset:]); q.offset == len(first.replies) {
		q.bytes, q.offset = q.bytes-len(q.buffers.Pop().replies), 0
	}
}

// prune puts an error in place of each reply that is larger, except in the first buffer, which may be partly sent.
// All buffers must have whole replies.
func (q *kept) prune(dropped []byte) {
	for i := q.buffers.First() + 1; i < q.buffers.End(); i++ {
		if b := q.buffers.At(i); !b.pruned {
			q.unpack(b)
			q.replace(b, pruned(b.replies, dropped), false)
			q.pack(b)
			b.pruned = true
		}
	}
}

func pruned(replies, dropped []byte) (kept []byte) {
	for {
		reply, size, _ := resp.ParseReply(replies)
		switch {
		case size == 0:
			return append(kept, replies...)
		case size > len(dropped) && !reply.IsError():
			kept = append(kept, dropped...)
		default:
			kept = append(kept, replies[:size]...)
		}
		replies = replies[size:]
	}
}
