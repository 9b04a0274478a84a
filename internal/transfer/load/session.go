package load

import (
	"context"
	"crypto/rand"
	"sync"

	"github.com/redis/go-redis/v9"
)

// A session shows whether a Homestead still has its data. One that is founded again, restored or
// ordered to give up writes keeps its fingerprint, but refuses earlier tokens.
type session struct {
	mu        sync.Mutex
	id, token string
	broken    bool // an earlier one was
}

// identify completes a part whose Version is the fingerprint. A token does not outlive
// its run, so the next run can tell only that the cluster may have gone on from there.
func (s *session) identify(ctx context.Context, node *redis.Client, p *Part) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	var options []any
	if s.token != "" {
		options = []any{"SESSION", s.token}
	}
	answer := node.Do(ctx, Atomically([]byte(rand.Text()), options, dateCommand())...) // which needs the right to no key
	switch err := answer.Err(); {
	case redis.HasErrorPrefix(err, "BADTOKEN"):
		s.id, s.broken = rand.Text(), true
	case err != nil:
		return err
	case s.id == "":
		s.id = rand.Text()
	}
	if s.token = (reply{answer.Val()}).at(0).text(); !s.broken {
		p.Predecessor = p.Version
	}
	p.Origin, p.Version, p.IDs = p.Version, p.Version+s.id, []string{s.id}
	return nil
}
