package txn

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/core/call"
)

// A sender pipelines a transaction, and so goes on whatever fails. It notes what the transaction must then do.
type sender struct {
	*rand.Rand
	tx         Transaction
	partitions map[int]bool
	watched    int
	replies    []byte
	count      int
	// missed says that a command or a WATCH was not taken.
	missed, writes bool
}

func (s *sender) keys() [][]byte {
	user := s.IntN(12) / 11
	s.partitions[user] = true
	return [][]byte{fmt.Appendf(nil, "%d{%d}", s.count, user)}
}

// watch returns the end of its read.
func (s *sender) watch() func() {
	keys := s.keys()
	if s.watched++; !s.tx.Join(keys) {
		s.tx.Obstacle, s.missed = ErrCrossSlot, true
		return func() {}
	}
	s.tx.Capture()
	return func() {
		reply := make([]byte, 16)
		if s.IntN(10) == 0 {
			reply, s.missed = reply[:s.IntN(16)], true
		}
		s.tx.Captured(keys, reply, errors.New("it failed"))
	}
}

func (s *sender) queue() {
	text := fmt.Append(nil, s.count)
	s.replies, s.count = resp.AppendBulk(s.replies, text), s.count+1
	switch choice := s.IntN(40); {
	case s.tx.Reserve([][]byte{text}, resp.Limits{Bytes: 100, Words: 7}, func(int) error { return nil }) != nil, choice == 0:
		s.tx.Reject()
		s.missed = true
	case choice == 1:
		s.tx.Refuse(errors.New("try again"))
		s.missed = true
	case choice < 4:
		s.tx.AddAside(resp.AppendBulk(nil, text), [][]byte{text})
	case choice < 12:
		s.tx.AddAside(resp.AppendBulk(nil, text), nil)
	default:
		s.tx.Add([][]byte{text}, s.keys(), choice < 20)
		s.writes = s.writes || choice < 20
	}
}

func TestExecRunsAllThatWasSentUnderEveryWatchOrNothing(t *testing.T) {
	actions := map[Action]int{}
	for seed := range uint64(5000) {
		s := &sender{Rand: rand.New(rand.NewPCG(seed, 0)), partitions: map[int]bool{}}
		var captures []func()
		for range s.IntN(3) {
			captures = append(captures, s.watch())
		}
		for commands := s.IntN(9); commands > 0 || len(captures) > 0; {
			if len(captures) > 0 && (commands == 0 || s.IntN(2) == 0) {
				captures[0]()
				captures = captures[1:]
			} else {
				s.queue()
				commands--
			}
		}
		plan, err := s.tx.Plan()
		if mustFail := s.missed || s.watched > 0 && len(s.partitions) > 1; mustFail != (err != nil) || s.tx.Capturing() {
			t.Fatalf("seed %d: EXEC gives %v", seed, err)
		} else if mustFail {
			continue
		}
		actions[plan.Action]++
		replies := resp.Value{Len: len(plan.Commands) - plan.Extra}
		for _, args := range plan.Commands {
			replies.Bytes = resp.AppendBulk(replies.Bytes, args[0])
		}
		got, want := plan.Asides.Append(nil, replies), append(resp.AppendArray(nil, s.count), s.replies...)
		switch {
		case string(got) != string(want):
			t.Fatalf("seed %d: the reply is %q, want %q", seed, got, want)
		case len(plan.Watches) != s.watched, (plan.Action == Scatter) != (len(s.partitions) > 1):
			t.Fatalf("seed %d: action %d has %d of %d watches, in %d partitions", seed, plan.Action, len(plan.Watches), s.watched, len(s.partitions))
		case plan.Action == Run && (s.writes != (plan.Kind == call.Write) || s.watched > 0 && plan.Kind == call.Read):
			t.Fatalf("seed %d: it runs as a call of kind %d", seed, plan.Kind)
		}
	}
	if min(actions[Run], actions[Scatter], actions[Answer]) < 50 {
		t.Errorf("some action was seldom tried: %v", actions)
	}
}
