package clients

import (
	"context"
	"encoding/json"
	"errors"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"
)

// A batch is a pipeline, or else a transaction that watches a key.
type batch struct {
	Commands [][]string
	Watch    string
	// Spoil has the watched key incremented before MULTI, so that EXEC must run nothing.
	Spoil bool
}

// A sender sends a batch once. It returns an outcome for each command of a pipeline, or
// one for a whole transaction.
type sender func(ctx context.Context, b batch) (outcomes []string, err error)

// An outcome is one of these, or the text of an error.
const (
	succeeded = "ok"
	conflict  = "conflict" // EXEC found the watched key changed
	unsent    = "unsent"   // a step before MULTI failed
)

func outcomeOf(err error) string {
	switch {
	case err == nil:
		return succeeded
	case errors.Is(err, redis.TxFailedErr) || rueidis.IsRedisNil(err):
		return conflict
	}
	return err.Error()
}

// senders is like libraries.
func senders(t *testing.T) map[string]func(t *testing.T, addr string, cluster bool) sender {
	all := map[string]func(*testing.T, string, bool) sender{"go-redis": goRedisSender, "rueidis": rueidisSender}
	for name, words := range scripts(t, "send") {
		all[name] = func(t *testing.T, addr string, cluster bool) sender {
			ask := startScript(t, words, addr, cluster)
			return func(ctx context.Context, b batch) (outcomes []string, err error) {
				line, _ := json.Marshal(b)
				answer, err := ask(ctx, string(line))
				if err == nil {
					err = json.Unmarshal([]byte(answer), &outcomes)
				}
				return outcomes, err
			}
		}
	}
	return all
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
		results := c.DoMulti(ctx, append(append(rueidis.Commands{c.B().Multi().Build()}, commands...), c.B().Exec().Build())...)
		return []string{outcomeOf(results[len(results)-1].Error())}, nil
	}
}
