package clients

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
)

// A crew is the tasks that share some clients.
type crew struct {
	tasks   []*task
	stopped atomic.Bool
	running sync.WaitGroup
}

// A task is one caller. It awaits each of its batches, and has keys of its own.
type task struct {
	name string
	send sender
	tags []string
	turn func(*task, context.Context) error

	spell     int // counts the crew's starts, each of which has new keys
	last      int
	outcomes  ledger
	balanced  []entry // fields that were raised and lowered again
	bulk      struct{ least, most int }
	errors    map[string]int
	confirmed *atomic.Int64 // batches
	busy      atomic.Bool
}

// enlist adds a library's tasks. Those with a backlog get a client of their own, lest they hold up the rest.
func (c *crew) enlist(region, name string, connect func() sender) {
	add := func(send sender, kind string, tasks, users int, turn func(*task, context.Context) error) {
		confirmed := new(atomic.Int64)
		for i := range tasks {
			if kind != "backlog" {
				confirmed = new(atomic.Int64)
			}
			k := &task{name: fmt.Sprint(name, "-", kind, i), send: send, turn: turn, confirmed: confirmed}
			for user := range users {
				k.tags = append(k.tags, fmt.Sprintf("{%s/%s%d}", region, kind, (i+user)%usersPerRound))
			}
			c.tasks = append(c.tasks, k)
		}
	}
	shared, watchers := connect(), 3
	if strings.HasPrefix(name, "ioredis") || strings.HasPrefix(name, "node-redis") {
		watchers = 1 // as their tasks share a connection, and so a WATCH
	}
	add(shared, "plain", 6, 1, (*task).push)
	add(shared, "pipeline", 2, 6, (*task).pipeline)
	add(shared, "watch", watchers, usersPerRound, (*task).transaction)
	if name == "ioredis-cluster" {
		add(connect(), "backlog", 300, 1, (*task).slowPipeline) // about 3 s for each node
	}
	if *everyStep {
		add(connect(), "bulk", 4, 1, (*task).load)
	}
}

func (c *crew) start(t *testing.T) {
	c.stopped.Store(false)
	for _, k := range c.tasks {
		k.spell, k.outcomes, k.balanced, k.bulk.least, k.bulk.most, k.errors = k.spell+1, ledger{}, nil, 0, 0, map[string]int{}
		k.busy.Store(true)
		c.running.Go(func() {
			defer k.busy.Store(false)
			for !c.stopped.Load() && t.Context().Err() == nil {
				if err := k.turn(k, t.Context()); err != nil {
					return // and so makes no progress
				}
			}
		})
	}
	t.Cleanup(c.running.Wait)
	c.awaitProgress(t)
}

// awaitProgress waits until each task has had another batch confirmed. Of a backlog, one will do.
func (c *crew) awaitProgress(t *testing.T) {
	var before []int64
	for _, k := range c.tasks {
		before = append(before, k.confirmed.Load())
	}
	for i, k := range c.tasks {
		await(t, k.name+" to go on", func() bool { return k.confirmed.Load() > before[i] })
	}
}

func (c *crew) stop(t *testing.T) {
	c.stopped.Store(true)
	for _, k := range c.tasks {
		await(t, k.name+" to end", func() bool { return !k.busy.Load() })
	}
}

// errors counts those of the last spell, by client.
func (c *crew) errors() map[string]int {
	all := make(map[string]int)
	for _, k := range c.tasks {
		for text, n := range k.errors {
			all[fmt.Sprintf("\n%s: %.90s", k.name[:strings.LastIndex(k.name, "-")], text)] += n
		}
	}
	return all
}

func (k *task) key(tag string) string { return fmt.Sprint(tag, k.name, ":", k.spell) }

func (k *task) next(tag string) (entry, []string) {
	k.last++
	return entry{k.key(tag), k.last}, []string{"RPUSH", k.key(tag), strconv.Itoa(k.last)}
}

// exchange sends a batch. Any error but a refusal leaves its command in doubt.
func (k *task) exchange(ctx context.Context, b batch) ([]string, error) {
	outcomes, err := k.send(ctx, b)
	if err != nil {
		return nil, err
	}
	if b.Watch == "" && len(outcomes) < len(b.Commands) { // one error for all
		outcomes = slices.Repeat(outcomes[:1], len(b.Commands))
	}
	flawless := true
	for i, outcome := range outcomes {
		if outcome == twoMasters {
			k.errors[outcome]++ // for the log
		}
		if isSuccess(outcome) || outcome == conflict {
			continue
		}
		flawless = false
		if k.errors[outcome]++; strings.HasPrefix(outcome, refused) {
			outcomes[i] = refused
		} else if outcome != unsent {
			outcomes[i] = unknown
		}
	}
	if flawless {
		k.confirmed.Add(1)
	} else {
		time.Sleep(50 * time.Millisecond)
	}
	return outcomes, nil
}

func (k *task) push(ctx context.Context) error {
	e, command := k.next(k.tags[0])
	return k.sendOne(ctx, e, batch{Commands: [][]string{command}})
}

// slowPipeline holds up its connection for as long as a write takes, so that many make seconds of backlog at little cost.
func (k *task) slowPipeline(ctx context.Context) error {
	e, command := k.next(k.tags[0])
	return k.sendOne(ctx, e, batch{Commands: [][]string{command, {"DBSIZE"}}})
}

func (k *task) transaction(ctx context.Context) error {
	e, command := k.next(k.tags[k.last/3%len(k.tags)])
	return k.sendOne(ctx, e, batch{Watch: e.list + ":guard", Spoil: e.number%3 > 0, ThinkMillis: 100, Commands: [][]string{command}})
}

func (k *task) sendOne(ctx context.Context, e entry, b batch) error {
	outcomes, err := k.exchange(ctx, b)
	if b.Spoil {
		k.outcomes[e] = spoiled
	} else if err == nil {
		k.outcomes[e] = outcomes[0]
	}
	return err
}

// pipeline writes for several users. Some replies are 0, which redis-py's asyncio client takes for none.
func (k *task) pipeline(ctx context.Context) error {
	b := batch{TellsOfTwoMasters: true}
	var entries []entry
	tags := k.tags
	if k.confirmed.Load()%2 == 0 {
		tags = tags[:1] // which ioredis too can send as one pipeline
	}
	for _, tag := range tags {
		first, push := k.next(tag)
		second, pushAgain := k.next(tag)
		hash, field := first.list+":sums", strconv.Itoa(first.number)
		entries = append(entries, first, second)
		b.Commands = append(b.Commands, push, pushAgain, []string{"HINCRBY", hash, field, "1"}, []string{"HINCRBY", hash, field, "-1"})
	}
	outcomes, err := k.exchange(ctx, b)
	for four := range slices.Chunk(outcomes, 4) {
		k.outcomes[entries[0]], k.outcomes[entries[1]] = four[0], four[1]
		if isSuccess(four[2]) && four[3] == succeeded {
			k.balanced = append(k.balanced, entries[0])
		}
		entries = entries[2:]
	}
	return err
}

const bulkWrites = 2000

// load sends a long pipeline. All of them together may be seconds of work, and a node then refuses a part of each.
// So it counts as a batch when that many of its writes have been confirmed.
func (k *task) load(ctx context.Context) error {
	outcomes, err := k.exchange(ctx, batch{Commands: slices.Repeat([][]string{{"INCR", k.key(k.tags[0]) + ":count"}}, bulkWrites)})
	for _, outcome := range outcomes {
		if outcome == succeeded {
			if k.bulk.least++; k.bulk.least%bulkWrites == 0 {
				k.confirmed.Add(1)
			}
		}
		if outcome != refused {
			k.bulk.most++
		}
	}
	return err
}

// check compares the last spell's keys with what the task was told.
func (k *task) check(ctx context.Context, witness redis.UniversalClient) (err error) {
	for _, tag := range k.tags {
		sums, failure := witness.HGetAll(ctx, k.key(tag)+":sums").Result()
		err = errors.Join(err, failure, k.outcomes.audit(ctx, witness, k.key(tag)))
		for _, e := range k.balanced {
			if sum := sums[strconv.Itoa(e.number)]; failure == nil && e.list == k.key(tag) && sum != "0" {
				err = errors.Join(err, fmt.Errorf("adding 1 and -1 gave %q", sum))
			}
		}
	}
	if k.bulk.least > 0 {
		count, failure := witness.Get(ctx, k.key(k.tags[0])+":count").Int()
		if err = errors.Join(err, failure); count < k.bulk.least || count > k.bulk.most {
			err = errors.Join(err, fmt.Errorf("%d increments ran, and not %d to %d", count, k.bulk.least, k.bulk.most))
		}
	}
	return err
}
