package load

import (
	"testing"

	"github.com/redis/go-redis/v9"
)

func TestAScanGoesOnPastASeedThatIsAClusterPort(t *testing.T) {
	s := &Server{nodes: []*redis.Client{new(redis.Client), new(redis.Client)}}
	step := func(node *redis.Client) error {
		if node == s.nodes[0] {
			return Refusal("ERR SCAN on a cluster port could repeat or miss keys")
		}
		return nil
	}
	if err := Retry(t.Context(), func() error { return s.atAnyNode(step) }); err != nil {
		t.Error(err)
	}
}
