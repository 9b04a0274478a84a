// Package outbound writes what a client's connection sends: replies in the order of their requests, and pushed
// messages between whole replies.
//
// A connection gathers replies in a buffer, which it passes to these methods and gets back. The buffer always ends with
// a whole reply. One that is not ready yet has a Place, and those that follow wait behind that. What the socket
// has no room for is kept, as many clients send a whole pipeline before they read any of it, and would
// deadlock with a server that stopped reading whenever it could not write.
package outbound

import (
	"crypto/tls"
	"slices"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/budget"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

const (
	// ChunkBytes is the most that a client has to read to count as making progress.
	ChunkBytes = 64 << 10
	// ReusedBytes is the most that a buffer may hold and be used again. A larger one is taken over rather than copied.
	ReusedBytes = 256 << 10
	// pieceBytes is the most that is encrypted and sent in one step.
	pieceBytes = 2 * ChunkBytes
	// withheldBytes leave one at a time, for clients that give each read only a second.
	withheldBytes = 2
)

// A Socket is what a Writer needs of a poll.Socket.
type Socket interface {
	Send(b []byte) (unsent int)
	Flush() (unsent int)
}

// A Task is what a Writer needs of its connection's fiber.Task.
type Task interface {
	Wake()
	Overdue(now time.Duration) bool
}

// A Writer belongs to one connection, whose places are for values of type T. Only that connection may call a method,
// unless the method says otherwise. Times are those of poll.Now.
type Writer[T any] struct {
	Socket Socket
	// Secure is over the socket, or nil.
	Secure *tls.Conn
	Task   Task
	// Budget is charged for what waits for the socket.
	Budget *budget.Budget

	line     line[T]
	kept     kept
	unsent   int // by the socket, which gets no more until that is nothing
	sentAt   time.Duration
	withheld []byte // the last bytes of the replies so far
	account  budget.Account

	held, heldSince atomic.Int64
	aborted         atomic.Bool
	pushes          pushes
}

// Waiting returns the bytes that wait for room in the socket.
func (w *Writer[T]) Waiting() int { return w.kept.bytes + w.unsent }

// Held returns what was waiting after the last Pump. Any goroutine may call it.
func (w *Writer[T]) Held() int64 { return w.held.Load() }

// HeldSince returns since when that has been anything. Any goroutine may call it.
func (w *Writer[T]) HeldSince() time.Duration { return time.Duration(w.heldSince.Load()) }

// SentAt returns when the socket was last given anything.
func (w *Writer[T]) SentAt() time.Duration { return w.sentAt }

// Abort discards all replies, the later ones too, once the socket is closed. Any goroutine may call it.
func (w *Writer[T]) Abort() { w.aborted.Store(true) }

// Aborted reports whether Abort was called. Any goroutine may call it.
func (w *Writer[T]) Aborted() bool { return w.aborted.Load() }

// NoteRefusal says that the buffer has one. Many equal ones may follow, which are worth compressing.
func (w *Writer[T]) NoteRefusal() { w.kept.refused = true }

// Send sends a buffer of replies that are in turn, and returns an empty one. Pump must follow.
//
// It may be told to withhold their last bytes, so that the client goes on waiting. Those leave before any later reply.
func (w *Writer[T]) Send(out []byte, withhold bool, now time.Duration) []byte {
	if len(out) == 0 {
		return out
	}
	if w.Release(0, now); withhold {
		rest := max(0, len(out)-withheldBytes)
		out, w.withheld = out[:rest], slices.Clone(out[rest:])
	}
	if len(out) > ReusedBytes {
		w.kept.keep(out)
		return nil
	}
	w.write(out, now)
	return out[:0]
}

// Withheld returns how many bytes are.
func (w *Writer[T]) Withheld() int { return len(w.withheld) }

// Release sends all but so many of the withheld bytes.
func (w *Writer[T]) Release(keep int, now time.Duration) {
	if n := len(w.withheld) - keep; n > 0 {
		w.write(w.withheld[:n], now)
		w.withheld = w.withheld[n:]
		w.Task.Wake() // in case the socket had no room
	}
}

// write sends replies, or keeps a copy of them for Pump.
func (w *Writer[T]) write(replies []byte, now time.Duration) {
	if w.Waiting() == 0 && len(replies) > 0 {
		replies = replies[w.transmit(replies, now):]
	}
	w.kept.add(replies)
}

// Pump passes on what the socket now has room for, until the task's turn is over.
func (w *Writer[T]) Pump(now time.Duration) {
	if w.Aborted() {
		w.kept = kept{}
	}
	if w.unsent > 0 {
		w.unsent = w.Socket.Flush()
	}
	for w.unsent == 0 && w.kept.bytes > 0 {
		w.kept.send(func(replies []byte) int { return w.transmit(replies, now) })
		if w.kept.bytes > 0 && w.Task.Overdue(poll.Now()) {
			w.Task.Wake()
			break
		}
	}
	if held := w.Waiting(); held > 0 || w.Held() > 0 {
		if w.Held() == 0 {
			w.heldSince.Store(int64(now))
		}
		w.held.Store(int64(held))
		w.account.Settle(w.Budget, held)
	}
	w.pushes.noteAhead(w.Waiting() + w.line.bytes)
}

// transmit gives the socket the first piece of some replies, and returns its size.
func (w *Writer[T]) transmit(replies []byte, now time.Duration) int {
	piece := replies[:min(len(replies), pieceBytes)]
	if w.sentAt = now; w.Secure == nil {
		w.unsent = w.Socket.Send(piece)
	} else {
		_, _ = w.Secure.Write(piece) // a socket that has failed says so when it is read
		w.unsent = w.Socket.Flush()
	}
	return len(piece)
}

// Prune frees memory by putting an error in place of the large replies that wait. Nothing may have been withheld, which
// cuts replies in two. It reports false, and does nothing, if there may be pushes among them, as no client expects an error there.
func (w *Writer[T]) Prune(dropped []byte) bool {
	if w.pushes.taken {
		return false
	}
	w.kept.prune(dropped)
	return true
}

// CloseWrite sends the farewell of TLS, if that is in use. Nothing may be waiting.
func (w *Writer[T]) CloseWrite() {
	if w.Secure != nil {
		_ = w.Secure.CloseWrite()
		w.unsent = w.Socket.Flush()
	}
}
