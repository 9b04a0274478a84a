package load

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/base/partition"
)

// A founded server has two shards, of which the second takes only its own tokens. Those begin alike, and each session's is another. Its user may read no key.
type founded struct {
	abandonHook
	token *string
}

func (f founded) ProcessHook(redis.ProcessHook) redis.ProcessHook {
	return func(_ context.Context, c redis.Cmder) error {
		switch words := c.Args(); {
		case words[0] == "HS.LAYOUT":
		case words[2] == "SESSION" && !strings.HasPrefix(words[3].(string), *f.token) && partition.Slot(words[1].([]byte)) >= 8192:
			return Refusal("BADTOKEN")
		case strings.Contains(fmt.Sprint(words[2:]), fmt.Sprint(words[1])):
			return Refusal("NOPERM")
		}
		c.(*redis.Cmd).SetVal([]any{*f.token + rand.Text(), nil})
		return nil
	}
}

func (f founded) ProcessPipelineHook(redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return func(ctx context.Context, commands []redis.Cmder) (err error) {
		for _, c := range commands {
			err = cmp.Or(err, f.ProcessHook(nil)(ctx, c))
		}
		return err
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
	if !Same(first, identify(&s)) || !slices.Equal(identify(&session{token: first[0].Memory})[0].IDs, first[0].IDs) {
		t.Error("one run finds a change, or the next does not know the cluster")
	}
	if slices.Equal(identify(new(session))[0].IDs, first[0].IDs) {
		t.Error("a run that resumes without a token is sure of the cluster")
	}
	if token = "second"; slices.Equal(identify(&session{token: first[0].Memory})[0].IDs, first[0].IDs) {
		t.Error("the next run takes a cluster that has given up data for the same")
	}
	if second := identify(&s); Same(first, second) || slices.Equal(second[0].IDs, first[0].IDs) || !Same(second, identify(&s)) {
		t.Error("a cluster that was founded again passes for the same, or keeps changing")
	}
}
