package load

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/data/command"
)

// A lonelyNode answers TIME from its own wrong clock, and a script with the cluster's date.
type lonelyNode struct{ date time.Time }

func (lonelyNode) DialHook(next redis.DialHook) redis.DialHook { return next }

func (lonelyNode) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return next
}

func (n lonelyNode) ProcessHook(redis.ProcessHook) redis.ProcessHook {
	return func(_ context.Context, cmd redis.Cmder) error {
		switch cmd := cmd.(type) {
		case *redis.TimeCmd:
			cmd.SetVal(n.date.AddDate(-1, 0, 0))
		case *redis.Cmd:
			cmd.SetVal([]any{"token", []any{n.date.UnixMilli()}})
		}
		return nil
	}
}

func TestAHomesteadsDateIsNotOneNodesClock(t *testing.T) {
	node, date := redis.NewClient(&redis.Options{Addr: "never dialled"}), time.Now()
	node.AddHook(lonelyNode{date})
	s := &Server{Info: map[string]string{"server_name": "homestead"}, nodes: []*redis.Client{node}}
	if _, err := s.Survey(t.Context(), nil); err != nil || s.Close() != nil {
		t.Fatal(err)
	}
	if got := s.Clock().Earliest(); got < date.UnixMilli() {
		t.Errorf("the date is %v, want %v", time.UnixMilli(got), date)
	}
}

func TestAUserWithPatternsMayAskTheDate(t *testing.T) {
	var words [][]byte
	for _, word := range dateCommand() {
		words = append(words, fmt.Append(nil, word))
	}
	if err := (command.KeyPatterns{[]byte("cart:*")}).Check(command.Lookup(words[0]), words); err != nil {
		t.Error(err)
	}
}
