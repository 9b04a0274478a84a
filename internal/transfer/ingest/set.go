package ingest

import (
	"maps"
	"slices"
	"sync"
)

// A set is safe for concurrent use. Its zero value is empty.
type set[T comparable] struct {
	mu      sync.Mutex
	members map[T]struct{}
}

// put adds a member, or removes it.
func (s *set[T]) put(member T, in bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.members == nil {
		s.members = map[T]struct{}{}
	}
	if in {
		s.members[member] = struct{}{}
	} else {
		delete(s.members, member)
	}
}

func (s *set[T]) has(member T) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, in := s.members[member]
	return in
}

func (s *set[T]) size() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return int64(len(s.members))
}

func (s *set[T]) all() []T {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.members))
}
