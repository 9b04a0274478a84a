// Package inbound reads what a client sends, notes when it arrived, and judges from that what kind of load it is.
// Its times are those of poll.Now, and are passed in.
package inbound

import (
	"errors"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/sys/poll"
)

const (
	// ReadBytes is the most that is read at once, outside a large request.
	ReadBytes = 32 << 10
	// idleBytes is the buffer that a connection may keep while idle.
	idleBytes = 4 << 10
)

// A Source is a connection's stream.
type Source interface {
	// Fill reads what has come. It returns an error, such as poll.ErrWouldBlock, unless buf is full.
	Fill(buf []byte) (n int, err error)
	// Midway reports whether what has come stops inside a record of TLS.
	Midway() bool
	// Age returns how long the latest input had lain in the socket, or zero if that cannot have been long.
	Age() time.Duration
}

// A Reader has a connection's input that has yet to run: the start of one request, and the backlog behind that.
type Reader struct {
	Source Source
	Backlog
	// Partial is the start of an incomplete request.
	Partial []byte
}

// Held returns the memory that the reader has.
func (r *Reader) Held() int { return cap(r.Partial) + r.bytes }

// Discard forgets all input.
func (r *Reader) Discard() { *r = Reader{Source: r.Source} }

// Large reports whether the incomplete request is to be read in place.
func (r *Reader) Large() bool { return len(r.Partial) > ReadBytes/2 }

// Grow makes room behind it for that, and reports whether there was none.
func (r *Reader) Grow() bool {
	full := len(r.Partial) == cap(r.Partial)
	if full {
		r.Partial = slices.Grow(r.Partial, max(len(r.Partial), idleBytes))
	}
	return full
}

// Keep takes what is left of the input once its whole requests have run.
func (r *Reader) Keep(rest []byte) {
	switch {
	case len(rest) > 0 && len(r.Partial) > 0 && &rest[0] == &r.Partial[0]: // read in place
		r.Partial = rest
	case cap(r.Partial) > idleBytes && len(rest) < cap(r.Partial)/4:
		r.Partial = append([]byte(nil), rest...)
	default:
		r.Partial = append(r.Partial[:0], rest...)
	}
}

// Receive fills buf with the next input, as far as it has arrived, and dates it. It is told whether the
// connection has calls under way, and reports whether this input ends a time in which it had nothing to do.
func (r *Reader) Receive(buf []byte, hasCalls bool, now time.Duration) (n int, fresh bool, err error) {
	if r.bytes > 0 {
		return r.take(buf), false, nil
	}
	r.Overflowed = false
	if n, err = r.Source.Fill(buf); n > 0 {
		if fresh = !hasCalls && !r.Deep; fresh {
			r.BusyBytes, r.freshAt, r.ragged = 0, now, 0
		}
		r.Arrived, r.Deep, r.Stream = now, n == len(buf) && n >= ReadBytes/2, r.Stream && n == len(buf)
		r.Unseen = min(r.Source.Age(), max(now-r.Excused, 0))
		r.count(n, now)
	}
	return n, fresh, err
}

// ReadAhead adds to the backlog what has arrived, through a scratch buffer, for as long as there is room.
// It reports whether it has stopped only for having read a turn's bytes. Judge must follow.
func (r *Reader) ReadAhead(scratch []byte, turnBytes int, hasRoom func() bool, now time.Duration) (more bool) {
	for enough := r.bytes + turnBytes; hasRoom(); {
		n, err := r.Source.Fill(scratch) // an end of the stream will be read again
		if r.Add(scratch[:n], now); err != nil {
			if r.Ended = !errors.Is(err, poll.ErrWouldBlock); n > 0 {
				r.paused(scratch[n-1] != '\n' || r.Source.Midway())
			}
			break
		}
		if r.bytes >= enough {
			r.paused(true)
			return true
		}
	}
	return false
}
