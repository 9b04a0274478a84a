package server

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// longAgo is a deadline that interrupts whatever waits on it.
var longAgo = time.Unix(1, 0)

// A socket is a connection whose Write never waits. What the kernel does not
// take at once joins a backlog, which a goroutine drains while there is one.
//
// Many clients send a whole pipeline before they read any of it, and would
// deadlock with a server that stopped reading whenever it could not write.
type socket struct {
	net.Conn
	owner  *conn
	direct *directIO // nil where the platform has none

	backlogBytes atomic.Int64 // written under mu

	mu      sync.Mutex
	backlog [][]byte
	account account
	err     error
}

// chunkBytes is the most that a client has to read to count as making progress.
const chunkBytes = 64 << 10

// Write sends p, or keeps a copy of it to send later.
func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	rest, draining := p, s.backlogBytes.Load() > 0
	if s.err == nil && !draining && s.direct != nil {
		n, err := s.direct.write(p)
		if rest = p[n:]; err != nil {
			s.fail(err)
		}
	}
	if s.err == nil && len(rest) > 0 {
		s.addToBacklog(rest)
		if !draining {
			go s.drain()
		}
	}
	if s.err != nil {
		return 0, s.err
	}
	return len(p), nil
}

// SetWriteDeadline does nothing, as no Write waits. It keeps crypto/tls from
// cutting the backlog short.
func (s *socket) SetWriteDeadline(time.Time) error { return nil }

func (s *socket) addToBacklog(p []byte) {
	if budget := s.owner.server.budget; s.backlogged()+len(p) > allowanceBytes && budget.overrun() {
		s.owner.drop(budget.cause())
		s.fail(errors.New(budget.cause()))
		return
	}
	s.count(len(p))
	if last := len(s.backlog) - 1; last >= 0 && len(s.backlog[last])+len(p) <= chunkBytes {
		s.backlog[last] = append(s.backlog[last], p...)
		return
	}
	for ; len(p) > 0; p = p[min(len(p), chunkBytes):] {
		s.backlog = append(s.backlog, bytes.Clone(p[:min(len(p), chunkBytes)]))
	}
}

func (s *socket) drain() {
	patience := s.owner.server.limits.patience
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.backlog) > 0 {
		chunk := s.backlog[0]
		s.backlog[0], s.backlog = nil, s.backlog[1:]
		_ = s.Conn.SetWriteDeadline(time.Now().Add(patience))
		s.mu.Unlock()
		_, err := s.Conn.Write(chunk)
		s.mu.Lock()
		if s.err != nil {
			return
		}
		if err != nil {
			if errors.Is(err, os.ErrDeadlineExceeded) {
				s.owner.drop(fmt.Sprintf("replies not read within the limit of %v", patience))
			}
			s.fail(err)
			return
		}
		s.count(-len(chunk))
		s.owner.signalProgress()
	}
	s.backlog = nil
	_ = s.Conn.SetWriteDeadline(time.Time{})
}

func (s *socket) backlogged() int { return int(s.backlogBytes.Load()) }

func (s *socket) count(bytes int) {
	s.account.settle(s.owner.server.budget, int(s.backlogBytes.Add(int64(bytes))))
}

// abort discards the backlog and all later writes.
func (s *socket) abort(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.fail(err)
}

func (s *socket) fail(err error) {
	s.err, s.backlog = err, nil
	s.count(-s.backlogged())
	_ = s.Conn.SetWriteDeadline(longAgo)
	s.owner.stopReading()
	s.owner.signalProgress()
}
