package access

import (
	"net"
	"net/netip"
	"sync"
	"time"
)

// A Source is all that tells one attempt to sign in from another, short of hashing it.
type Source struct {
	User    string
	Network netip.Prefix
	Failed  bool // its connection has before
}

// NetworkOf returns an IPv4 address, or the part of an IPv6 one that a host cannot choose.
func NetworkOf(remote net.Addr) netip.Prefix {
	full, _ := netip.ParseAddrPort(remote.String())
	address := full.Addr().Unmap()
	network, _ := address.Prefix(min(address.BitLen(), 64))
	return network
}

// A turn is had by one at a time, in order of arrival.
type turn chan struct{}

func (t turn) await(impatient <-chan time.Time) bool {
	select {
	case t <- struct{}{}:
		return true
	case <-impatient:
		return false
	}
}

func (t turn) end() { <-t }

// sourceTurns has a turn for each source that is trying to sign in.
type sourceTurns struct {
	mu    sync.Mutex
	turns map[Source]*sharedTurn
}

type sharedTurn struct {
	turn
	attempts int
}

// join returns a source's turn, which is kept until each attempt has left.
func (s *sourceTurns) join(from Source) (_ turn, leave func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	shared := s.turns[from]
	if shared == nil {
		shared = &sharedTurn{turn: make(turn, 1)}
		s.turns[from] = shared
	}
	shared.attempts++
	return shared.turn, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if shared.attempts--; shared.attempts == 0 {
			delete(s.turns, from)
		}
	}
}
