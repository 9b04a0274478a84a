package load

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/redis/go-redis/v9"
)

// ErrChanged says that a server's parts are not what they were.
const ErrChanged Refusal = "the source has restarted, failed over, moved slots or swapped databases"

// Same reports whether two surveys found the same parts.
func Same(a, b []*Part) bool {
	return slices.EqualFunc(a, b, func(a, b *Part) bool { return a.Version == b.Version })
}

// Scan visits the names of all keys, some at a time, and perhaps some twice. It may miss
// some unless a later survey finds the Same parts, and may end with ErrChanged.
func (s *Server) Scan(ctx context.Context, parts []*Part, visit func(keys []string) error) error {
	const count = 2000
	for _, p := range parts {
		for cursor, more := uint64(0), true; more; more = cursor != 0 {
			var keys []string
			step := func(node *redis.Client) error {
				found, next, err := node.Scan(ctx, cursor, "", count).Result()
				if err == nil {
					keys, cursor = found, next
				}
				return err
			}
			err := Retry(ctx, func() error {
				if s.IsHomestead() {
					return s.atAnyNode(step)
				}
				err := step(p.Client)
				if err == nil {
					return nil
				} else if now, failure := s.survey(ctx); failure == nil && (!Same(now, parts) || errors.Is(err, redis.ErrClosed)) {
					return ErrChanged
				}
				return err
			})
			if err == nil {
				err = visit(keys)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// atAnyNode asks one of a Homestead's nodes. If that fails, the next call asks another.
func (s *Server) atAnyNode(ask func(*redis.Client) error) error {
	turn := s.turn.Load()
	err := ask(s.nodes[turn%uint32(len(s.nodes))])
	if err != nil {
		s.turn.CompareAndSwap(turn, turn+1)
	}
	if redis.HasErrorPrefix(err, "SCAN on a cluster port") { // which only the seed can be, so this is no answer
		return errors.New(err.Error())
	}
	return err
}

// Count returns the number of a Homestead's keys.
func (s *Server) Count(ctx context.Context) (int64, error) {
	counts, err := s.Counts(ctx, nil)
	return counts[0].Keys, err
}

// Counts returns the server's own counts, by database. They are those of a survey, except that a Homestead is asked
// only now, as that is work for it.
func (s *Server) Counts(ctx context.Context, parts []*Part) (map[int]Count, error) {
	counts := map[int]Count{}
	if s.IsHomestead() {
		return counts, Retry(ctx, func() error {
			return s.atAnyNode(func(node *redis.Client) error {
				sections, err := node.InfoMap(ctx, "keyspace").Result()
				addCounts(counts, sections["Keyspace"])
				return err
			})
		})
	}
	for _, p := range parts {
		addCounts(counts, p.info)
	}
	return counts, nil
}

// A Count is that of some keys, and of those among them that expire.
type Count struct{ Keys, Expiring int64 }

func addCounts(counts map[int]Count, info map[string]string) {
	for name, value := range info {
		var db int
		var c Count
		if n, _ := fmt.Sscanf(name+":"+value, "db%d:keys=%d,expires=%d", &db, &c.Keys, &c.Expiring); n == 3 {
			counts[db] = Count{counts[db].Keys + c.Keys, counts[db].Expiring + c.Expiring}
		}
	}
}
