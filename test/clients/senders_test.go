package clients

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"
)

// A batch is a pipeline, or else a transaction that watches a key.
type batch struct {
	Commands [][]string
	Watch    string
	// Spoil has the watched key incremented before MULTI, so that EXEC must run nothing.
	Spoil bool
	// ThinkMillis pass before MULTI.
	ThinkMillis int
	// TellsOfTwoMasters allows the outcome twoMasters.
	TellsOfTwoMasters bool
	// ID matches a script's answer to its batch.
	ID int64
}

// A sender sends a batch once. It returns an outcome for each command of a pipeline, or
// one for a whole transaction. Any number of goroutines may share it, and so its client.
type sender func(ctx context.Context, b batch) (outcomes []string, err error)

// An outcome is one of these, or the text of an error.
const (
	succeeded = "ok"
	conflict  = "conflict" // EXEC found the watched key changed
	unsent    = "unsent"   // a step before MULTI failed
	// twoMasters is a success, but ioredis sent the next command for that key to another node. It was idle as the key's
	// node stopped, and picks a master at random: see journal/bugs/clients/idle-ioredis-gets-two-masters.md.
	twoMasters = "ok, but the next went to another master"
)

func isSuccess(outcome string) bool { return outcome == succeeded || outcome == twoMasters }

func outcomeOf(err error) string {
	switch {
	case err == nil:
		return succeeded
	case errors.Is(err, redis.TxFailedErr) || rueidis.IsRedisNil(err):
		return conflict
	}
	return err.Error()
}

// senders is like libraries. Its scripts get some more variables in their environment.
func senders(t *testing.T, variables ...string) map[string]func(t *testing.T, addr string, cluster bool) sender {
	all := map[string]func(*testing.T, string, bool) sender{"go-redis": goRedisSender, "rueidis": rueidisSender}
	for name, words := range scripts(t, "send") {
		all[name] = scriptSender(slices.Concat([]string{"env"}, variables, words))
	}
	return all
}

// scriptSender has a script send each batch from a task or thread of its own. Giving up on one kills the script.
func scriptSender(words []string) func(*testing.T, string, bool) sender {
	return func(t *testing.T, addr string, cluster bool) sender {
		process, input, output := launch(t, words, addr, cluster)
		var last atomic.Int64
		var waiting sync.Map
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			for answers := json.NewDecoder(output); ; {
				var answer struct {
					ID       int64
					Outcomes []string
				}
				if answers.Decode(&answer) != nil {
					return
				}
				waiter, _ := waiting.LoadAndDelete(answer.ID)
				waiter.(chan []string) <- answer.Outcomes
			}
		}()
		return func(ctx context.Context, b batch) ([]string, error) {
			defer context.AfterFunc(ctx, func() { _ = process.Kill() })()
			answered := make(chan []string, 1)
			b.ID = last.Add(1)
			waiting.Store(b.ID, answered)
			_ = json.NewEncoder(input).Encode(b) // which fails only if the script has ended
			select {
			case outcomes := <-answered:
				return outcomes, nil
			case <-ended:
				return nil, errScriptEnded
			}
		}
	}
}

func goRedisSender(t *testing.T, addr string, cluster bool) sender {
	client := connectGoRedis(t, addr, cluster)
	return func(ctx context.Context, b batch) (outcomes []string, _ error) {
		queue := func(p redis.Pipeliner) error {
			for _, words := range b.Commands {
				p.Do(ctx, anys(words)...)
			}
			return nil
		}
		if b.Watch == "" {
			commands, _ := client.Pipelined(ctx, queue) // the error is that of one of them
			for _, command := range commands {
				outcomes = append(outcomes, outcomeOf(command.Err()))
			}
			return outcomes, nil
		}
		outcome := unsent
		_ = client.Watch(ctx, func(tx *redis.Tx) (err error) {
			if !b.Spoil || tx.Incr(ctx, b.Watch).Err() == nil {
				time.Sleep(time.Duration(b.ThinkMillis) * time.Millisecond)
				_, err = tx.TxPipelined(ctx, queue)
				outcome = outcomeOf(err)
			}
			return err
		}, b.Watch)
		return []string{outcome}, nil
	}
}

func rueidisSender(t *testing.T, addr string, cluster bool) sender {
	client := connectRueidis(t, addr, cluster)
	return func(ctx context.Context, b batch) (outcomes []string, _ error) {
		var commands rueidis.Commands
		for _, words := range b.Commands {
			commands = append(commands, client.B().Arbitrary(words[0]).Keys(words[1]).Args(words[2:]...).Build())
		}
		if b.Watch == "" {
			for _, result := range client.DoMulti(ctx, commands...) {
				outcomes = append(outcomes, outcomeOf(result.Error()))
			}
			return outcomes, nil
		}
		c, release := client.Dedicate()
		defer release()
		if c.Do(ctx, c.B().Watch().Key(b.Watch).Build()).Error() != nil ||
			b.Spoil && c.Do(ctx, c.B().Incr().Key(b.Watch).Build()).Error() != nil {
			return []string{unsent}, nil
		}
		time.Sleep(time.Duration(b.ThinkMillis) * time.Millisecond)
		results := c.DoMulti(ctx, append(append(rueidis.Commands{c.B().Multi().Build()}, commands...), c.B().Exec().Build())...)
		return []string{outcomeOf(results[len(results)-1].Error())}, nil
	}
}
