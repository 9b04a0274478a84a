package load

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"strconv"
	"sync"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
)

// A session shows whether a Homestead still has its data. One that is founded again, restored or
// ordered to give up writes keeps its fingerprint, but refuses earlier tokens.
type session struct {
	mu    sync.Mutex
	token string
	// keys has one of each shard, as an order reaches only some.
	keys [][]byte
}

// identify completes a part whose Version is the fingerprint.
func (s *session) identify(ctx context.Context, node *redis.Client, p *Part) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	err := s.probe(ctx, node)
	if redis.HasErrorPrefix(err, "BADTOKEN") {
		s.token, s.keys = "", nil
		err = s.probe(ctx, node)
	}
	p.Version, p.IDs, p.Memory = p.Version+s.token, []string{s.token}, s.token
	return err
}

// probe passes the token to every shard, or else gets one. Its command needs the right to no key.
func (s *session) probe(ctx context.Context, node *redis.Client) error {
	if s.token == "" {
		answer := node.Do(ctx, Atomically([]byte(rand.Text()), nil, dateCommand())...)
		s.token = reply{answer.Val()}.at(0).text()
		return answer.Err()
	}
	if s.keys == nil {
		layout, err := node.Do(ctx, "HS.LAYOUT").Slice()
		if err != nil {
			return err
		}
		s.keys = KeysOfShards("homestead:probe:", len(layout))
	}
	pipe := node.Pipeline()
	for _, key := range s.keys {
		pipe.Do(ctx, Atomically(key, []any{"SESSION", s.token}, dateCommand())...)
	}
	_, err := pipe.Exec(ctx)
	return err
}

// KeysOfShards returns one key in each shard of a Homestead.
func KeysOfShards(prefix string, shards int) [][]byte {
	keys, shape := map[topology.Shard][]byte{}, topology.EvenShards(shards)
	for n := 0; len(keys) < min(shards, topology.Slots); n++ {
		key := []byte(prefix + strconv.Itoa(n))
		keys[shape.ShardOf(partition.Slot(key))] = key
	}
	return slices.Collect(maps.Values(keys))
}
