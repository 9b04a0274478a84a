package cluster

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/lab/dev"
)

// load sends so many commands that are safe to repeat, a batch at a time, until each is answered.
func (w world) load(at string, count, batch int, command func(i int) []any) {
	for first := 0; first < count; first += batch {
		w.eventually("a bulk load", func() error {
			_, err := w.at(at).Pipelined(w.Context(), func(p redis.Pipeliner) error {
				for i := first; i < min(first+batch, count); i++ {
					p.Do(w.Context(), command(i)...)
				}
				return nil
			})
			return err
		})
	}
}

// No fault is injected. A user's balance is raised in eu-west, the user moves back to its first home,
// and an expensive write follows at once. There the header has left memory, and the slot's floor equals the
// user's Moves. The write overtakes the handoff, which waits for word of another user's move.
func TestExpensiveWriteAfterAMove(t *testing.T) {
	w := startWith(t, dev.Options{Shards: 1, MemoryBytes: 16 << 20})
	var users []string
	for i := 0; len(users) < 21; i++ {
		if name := fmt.Sprint("us-west/u", i); partition.Slot([]byte(name)) == 7 {
			users = append(users, "{"+name+"}")
		}
	}
	w.load(usWest, len(users)-1, 100, func(i int) []any { return []any{"SET", users[i+1], 100} })
	w.load(usWest, len(users), 100, func(i int) []any { return []any{"HS.MOVE", users[i], euWest} })
	empty := users[0]
	w.eventually("an empty partition gives up its header, and raises the floor", func() error {
		if route, err := w.do(usWest, "HS.HOME", empty).Result(); !strings.Contains(fmt.Sprint(route), "lane us-west moves 0") {
			return fmt.Errorf("its route is %v, %w", route, err)
		}
		return nil
	})
	cart := fmt.Sprintf("%200d", 0)
	w.load(usWest, 120_000, 1000, func(i int) []any { return []any{"SET", fmt.Sprintf("{us-west/other%d}", i), cart} })

	confirmed := 0
	for i, user := range users[1:] {
		traveller := newKey(euNorth)
		w.do(usWest, "HS.HOME", empty) // which reads the floor
		time.Sleep(200*time.Millisecond + time.Duration(i)*5*time.Millisecond)
		var mover sync.WaitGroup
		mover.Go(func() { w.do(euNorth, "HS.MOVE", traveller, euWest) })
		time.Sleep(22 * time.Millisecond)
		commands := [][]any{{"SET", traveller, 1}, {"INCRBY", user, 10}, {"HS.MOVE", user, usWest}}
		first, _ := w.at(euWest).Pipelined(w.Context(), func(p redis.Pipeliner) error {
			for _, command := range commands {
				p.Do(w.Context(), command...)
			}
			return nil
		})
		expensive := []any{"HS.DO", user, "RUN", 3, "INCRBY", user, 1, 201, "DEL"}
		for n := range 200 {
			expensive = append(expensive, fmt.Sprint("coupon", n, user))
		}
		second := w.do(euWest, expensive...)
		if mover.Wait(); first[1].Err() == nil && second.Err() == nil {
			confirmed++
			w.expectAll(usWest, "strong", "111", user)
		}
	}
	if confirmed == 0 {
		w.Fatal("no user had both its writes confirmed")
	}
}

// Such a read outlasts the lease under which it began, and is too long for its home.
func TestLongReadBesideAWriter(t *testing.T) {
	const members, batch = 1_000_000, 1000
	w := startWith(t, dev.Options{Shards: 1})
	set, neighbour := newKey(usWest), newKey(usWest)
	w.load(usWest, members/batch, 5, func(i int) []any {
		command := []any{"ZADD", set}
		for member := i * batch; member < (i+1)*batch; member++ {
			command = append(command, member, member)
		}
		return command
	})
	var writer sync.WaitGroup
	done := make(chan struct{})
	defer writer.Wait()
	defer close(done)
	writer.Go(func() {
		for {
			select {
			case <-done:
				return
			default:
				w.do(usWest, "INCR", neighbour)
			}
		}
	})
	for range 3 {
		w.eventually("a long read is answered", func() error {
			n, err := w.do(w.leaderOf(usWest, set), "ZINTERCARD", 2, set, set).Int()
			if n != members && !hasCode(err, "TRYAGAIN") { // as a starved machine may say
				w.Fatalf("got %d, %v", n, err)
			}
			return err
		})
	}
}
