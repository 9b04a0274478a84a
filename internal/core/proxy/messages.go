// Package proxy has other nodes of the region answer a connection's plain reads, many to a message.
//
// The other node answers as if the connection were its own, and only what needs no waiting. So nothing is kept for
// each read, and nothing is repeated: one that gets no reply becomes an ordinary call.
package proxy

import (
	"sync"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
)

// MaxReads fit in a message, with up to MaxWords each.
const (
	MaxReads = 512
	MaxWords = 64
)

// Reads asks for the replies to some of a stream's requests, or else has them, in the same order.
type Reads struct {
	Number uint64
	Answer bool
	Stream call.Stream
	RESP3  bool
	All    []Read
}

// A Read is a command on one key, or on several of one partition. Releases up to v0.8.0 do not answer the latter, nor those beside it.
type Read struct {
	Words [][]byte
	// Reply is empty if it has to be made as a call. That may show something newer than the later replies for its slot.
	Reply []byte
	// Branch is call.Result's.
	Branch lane.Branch
	// NoMove is call.Request's. InSession says that the cursors count.
	NoMove, InSession bool
	call.Cursors
}

// Code implements wire.Value.
func (m *Reads) Code(c *wire.Codec) {
	wire.Int(c, &m.Number)
	if c.Bool(&m.Answer); m.Answer {
		wire.Refill(c, &m.All, MaxReads, (*Read).codeAnswer)
		return
	}
	wire.Int(c, &m.Stream)
	c.Bool(&m.RESP3)
	wire.Refill(c, &m.All, MaxReads, (*Read).codeQuestion)
}

func (r *Read) codeQuestion(c *wire.Codec) {
	wire.Refill(c, &r.Words, MaxWords, func(word *[]byte, c *wire.Codec) { c.Bytes(word) })
	c.Bool(&r.NoMove)
	if c.Bool(&r.InSession); r.InSession {
		r.Session.Code(c)
		if c.Since(8) {
			wire.Int(c, &r.Target)
		}
	}
}

func (r *Read) codeAnswer(c *wire.Codec) {
	c.Bytes(&r.Reply)
	if c.Bool(&r.InSession); r.InSession {
		r.Seen.Code(c)
	}
	if c.Since(7) {
		wire.Int(c, &r.Branch)
	}
}

var decoded = sync.Pool{New: func() any { return new(Reads) }}

// Fresh implements wire.Reused.
func (*Reads) Fresh() wire.Value { return decoded.Get().(*Reads) }

// Release ends the use of a message that was decoded.
func (m *Reads) Release() {
	m.reset()
	decoded.Put(m)
}

func (m *Reads) reset() {
	for i := range m.All {
		r := &m.All[i]
		clear(r.Words)
		r.Words, r.Reply, r.Branch, r.Target = r.Words[:0], nil, 0, 0 // as an earlier format leaves the last two as they are
	}
	*m = Reads{All: m.All[:0]}
}
