package load

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
)

// A founded server takes only its own token, and lets its user read no key.
type founded struct {
	abandonHook
	token *string
}

func (f founded) ProcessHook(redis.ProcessHook) redis.ProcessHook {
	return func(_ context.Context, c redis.Cmder) error {
		if words := c.Args(); words[2] == "SESSION" && words[3] != *f.token {
			return Refusal("BADTOKEN of another founding")
		} else if strings.Contains(fmt.Sprint(words[2:]), fmt.Sprint(words[1])) {
			return Refusal("NOPERM")
		}
		c.(*redis.Cmd).SetVal([]any{*f.token})
		return nil
	}
}

func TestAHomesteadThatRefusesItsTokenIsAnotherServer(t *testing.T) {
	token, node := "first", redis.NewClient(&redis.Options{Addr: "127.0.0.1:1"})
	defer func() { _ = node.Close() }()
	node.AddHook(founded{token: &token})
	identify := func(s *session) []*Part {
		p := &Part{Version: "fingerprint"}
		if err := s.identify(t.Context(), node, p); err != nil {
			t.Fatal(err)
		}
		return []*Part{p}
	}
	var s session
	first := identify(&s)
	if resumed := identify(new(session))[0]; !Same(first, identify(&s)) || slices.Equal(resumed.IDs, first[0].IDs) || resumed.Predecessor != first[0].Origin {
		t.Error("one run finds a change, or the next is sure of the cluster, or does not know it")
	}
	token = "second"
	if second := identify(&s); Same(first, second) || slices.Equal(second[0].IDs, first[0].IDs) || second[0].Predecessor != "" || !Same(second, identify(&s)) {
		t.Error("a cluster that was founded again passes for the same, or keeps changing")
	}
}
