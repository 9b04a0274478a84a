package sim

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/outbox"
	events "github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/lab/market"
	"github.com/homestead-db/homestead/internal/lab/slow"
	"github.com/homestead-db/homestead/internal/storage/headroom"
)

// answerTo repeats a command until it has a reply.
func (w *world) answerTo(kind call.Kind, key string, words ...string) (reply resp.Value) {
	w.await(recoveryTime, func() (failure string) {
		var err error
		reply, err = w.askAny(kind, key, words...)
		return errorText(err)
	})
	return reply
}

// hinderedOrder runs HS.FEED once. Before each of its calls it asks goesOn, which may take its time. A call that does not
// go on is never made, as if the node had died.
func (w *world) hinderedOrder(goesOn func(*call.Call) bool, words ...string) ([]byte, error) {
	via := pick(w.random, w.processes...)
	return outbox.Admin{Cluster: w.cluster, Lanes: via.confirmLanes, Do: func(calls []*call.Call) {
		var made []*call.Call
		for _, c := range calls {
			if c.Outcome = call.Unknown; goesOn(c) {
				made = append(made, c)
			}
		}
		if len(made) > 0 {
			w.callAll(via, made...)
		}
	}}.Run(wordsOf(words))
}

func isOp(c *call.Call, op events.Op) bool { return string(c.Program.Commands[0][0]) == string(op) }

// copyOf rebuilds keys from all that some streams have.
func (w *world) copyOf(streams ...string) market.Copy {
	copied := market.Copy{}
	for _, key := range streams {
		for after, more := "-", true; more; {
			more = false
			for entry := range w.answerTo(call.StrongRead, key, "XRANGE", key, after, "+", "COUNT", "200").Elements() {
				after, more = "("+string(entry.Next().Bytes), true
				err := copied.Apply(market.Strings(entry.Next()))
				w.expect(err == nil, "%v", err)
			}
		}
	}
	return copied
}

// awaitCopy waits until some streams show just the strings that the store has under some keys.
func (w *world) awaitCopy(keys []string, streams ...string) {
	w.await(recoveryTime, func() string {
		copied, reads := w.copyOf(streams...), []*call.Call(nil)
		for _, key := range keys {
			reads = append(reads, callOf(call.StrongRead, key, []string{"GET", key}))
		}
		w.callAll(pick(w.random, w.processes...), reads...)
		for i, key := range keys {
			stored, _, _ := resp.ParseReply(reads[i].Reply)
			if v := copied[key]; reads[i].Outcome != call.Answered || (v == nil) != (stored.Kind == resp.Null) || v != nil && v.Text != string(stored.Bytes) {
				return fmt.Sprintf("%s has %v for %s, and the store %q", streams, v, key, reads[i].Reply)
			}
		}
		return ""
	})
}

// A scribe creates, moves and deletes keys, and never writes one again, as that would hide a loss. Some of its
// writes are scripts, and those run in the background for long.
type scribe struct {
	*world
	keys    []string
	stopped bool
}

func (s *scribe) work() {
	if s.stopped {
		return
	}
	key := fmt.Sprintf("doc:{%d}", len(s.keys))
	c := callOf(call.Write, key, []string{"SET", key, "plain"})
	switch {
	case len(s.keys) == 0 || s.chance(0.2):
		s.keys = append(s.keys, key)
	case s.chance(0.7):
		c = scriptCall(key, "return redis.call('set', KEYS[1], 'scripted')")
		s.keys = append(s.keys, key)
	default:
		key = pick(s.random, s.keys[max(0, len(s.keys)-20):]...)
		c = callOf(call.Move, key)
		c.Region = s.anyRegion()
	}
	s.offer(pick(s.random, s.processes...), c, func() {
		if c.Kind == call.Move {
			s.offer(pick(s.random, s.processes...), callOf(call.Write, key, []string{"DEL", key}), s.work)
		} else {
			s.work()
		}
	})
}

func TestAReadyFeedHasEveryWriteWhateverBefellItsOrders(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	first, last := flaggedSeeds(t, 8)
	for seed := first; seed <= last; seed++ {
		l := referenceLayout()
		l.shards, l.keptSegments = 2, 1<<20
		playSeed(t, l, seed, func(w *world) {
			w.line.delay = func() time.Duration { return w.between(0, second) }
			s, names := &scribe{world: w}, []string{"a", "b", "c"}
			for range 6 {
				s.work()
			}
			create := func(name string) []string {
				return []string{"CREATE", name, "MATCH", "doc:*", "STREAMS", "2", "SNAPSHOT"}
			}
			var order func(nested bool)
			order = func(nested bool) {
				words, callsLeft := create(pick(w.random, names...)), pick(w.random, 1, 2, 3+w.random.IntN(8), 100)
				if w.chance(0.25) {
					words = []string{"DROP", words[1]}
				}
				_, _ = w.hinderedOrder(func(*call.Call) bool {
					if callsLeft--; callsLeft >= 0 && !nested && w.chance(0.1) {
						order(true)
					}
					return callsLeft >= 0
				}, words...)
			}
			for range 6 {
				w.run(w.between(0, 2*second))
				order(false)
			}
			for _, name := range names {
				if info, _ := w.hinderedOrder(func(*call.Call) bool { return true }, "INFO", name); !strings.Contains(string(info), "ready") {
					if strings.Contains(string(info), "dropping") {
						w.feedOrder("DROP", name)
					}
					w.feedOrder(create(name)...)
				}
			}
			w.run(second)
			s.stopped = true
			w.run(2 * call.Timeout)
			for _, name := range names {
				w.awaitCopy(s.keys, "feed:{"+name+":0}", "feed:{"+name+":1}")
				w.expect(strings.Contains(string(w.feedOrder("INFO", name)), "ready"), "feed %s is not ready", name)
			}
		})
	}
}

func twoShardLayout() layout {
	l := referenceLayout()
	l.shards = 2
	return l
}

func TestAHalfDroppedFeedIsNotSilent(t *testing.T) {
	t.Parallel()
	playOn(t, twoShardLayout(), 1, func(w *world) {
		const key = "feed:{f:0}"
		for made := range 12 {
			w.feedOrder("CREATE", "f", "MATCH", "*", "STREAMS", "1")
			w.answerTo(call.Write, key, "XGROUP", "CREATE", key, "g", "0")
			calls := 0
			_, err := w.hinderedOrder(func(*call.Call) bool { calls++; return calls <= made }, "DROP", "f")
			w.expect(!errors.As(err, new(outbox.Refusal)), "the order says that it did nothing: %v", err)
			w.feedOrder("CREATE", fmt.Sprint("other", made), "MATCH", "nothing", "STREAMS", "1")
			var users []string
			for i := range 2 * w.regions {
				users = append(users, w.userIn(topology.Region(i/2), topology.Shard(i%2)))
				w.answerTo(call.Write, users[i], "SET", users[i], fmt.Sprint(made))
			}
			if !w.answerTo(call.Write, key, "XREADGROUP", "GROUP", "g", "c", "STREAMS", key, ">").IsError() {
				w.awaitCopy(users, key)
			}
			w.feedOrder("DROP", "f")
		}
	})
}

// That release's order gives the lanes their catalogs first, and here it fails before it comes to the streams.
func TestAFeedThatV070HasHalfDroppedIsNotSilent(t *testing.T) {
	t.Parallel()
	playOn(t, twoShardLayout(), 1, func(w *world) {
		const key = "feed:{f:0}"
		for stopped := range topology.Shard(2) {
			w.feedOrder("CREATE", "f", "MATCH", "*", "STREAMS", "1")
			w.answerTo(call.Write, key, "XGROUP", "CREATE", key, "g", "0")
			w.run(5 * second)
			_, _ = outbox.Admin{Cluster: w.cluster, Lanes: w.gateway(usWest).confirmLanes, Do: func(calls []*call.Call) {
				for _, c := range calls {
					if isOp(c, events.Remove) {
						c.Outcome, c.Reply = call.Answered, resp.AppendBulkString(nil, "")
					} else if c.Outcome = call.Unknown; !isOp(c, events.Install) || w.cluster.ShardOf(c.Slot) == stopped {
						w.callAll(w.gateway(usWest), c)
					}
				}
			}}.Run(wordsOf([]string{"DROP", "f"}))
			user := w.userIn(usWest, stopped)
			w.answerTo(call.Write, user, "SET", user, "missed")
			w.await(recoveryTime, func() string {
				if !w.answerTo(call.Write, key, "XREADGROUP", "GROUP", "g", "c", "STREAMS", key, ">").IsError() {
					return fmt.Sprintf("the reader gets neither the write to shard %d nor an error", stopped)
				}
				return ""
			})
			w.feedOrder("DROP", "f")
		}
	})
}

func TestAFeedCanBeDroppedOnFullDisks(t *testing.T) {
	t.Parallel()
	playOn(t, twoShardLayout(), 1, func(w *world) {
		const key = "feed:{f:0}"
		w.feedOrder("CREATE", "f", "MATCH", "*", "STREAMS", "1")
		defer w.fillDisks(headroom.Overdrawn, w.nodes()...)()
		w.run(3 * second)
		w.feedOrder("DROP", "f")
		w.expect(w.answerTo(call.StrongRead, key, "EXISTS", key).Int == 0, "the stream is still there")
	})
}

func TestACreateThatADropOvertakesLeavesNoStream(t *testing.T) {
	t.Parallel()
	playOn(t, referenceLayout(), 1, func(w *world) {
		const key = "feed:{f:0}"
		_, err := w.hinderedOrder(func(c *call.Call) bool {
			if isOp(c, events.Open) {
				w.feedOrder("DROP", "f")
			}
			return true
		}, "CREATE", "f", "MATCH", "*", "STREAMS", "1")
		w.expect(err != nil && w.answerTo(call.StrongRead, key, "EXISTS", key).Int == 0, "the order gives %v, or has left a stream that nothing can delete", err)
	})
}

func TestAFeedFollowsAUserToALaneThatItsOrderHasYetToReach(t *testing.T) {
	t.Parallel()
	playOn(t, referenceLayout(), 1, func(w *world) {
		create, user := []string{"CREATE", "f", "MATCH", "*", "STREAMS", "1", "SNAPSHOT"}, w.userIn(usWest, 0)
		_, _ = w.hinderedOrder(func(c *call.Call) bool {
			return !isOp(c, events.Install) || strings.HasPrefix(string(c.Partition), "us-west")
		}, create...)
		w.callAll(w.gateway(usWest), callOf(call.Write, user, []string{"SET", user, "1"}))
		w.pin(user, euWest)
		w.answerTo(call.Write, user, "DEL", user)
		w.feedOrder(create...)
		w.run(3 * second)
		copied := w.copyOf("feed:{f:0}")
		w.expect(len(copied) == 0, "the feed has missed the deletion of %v", slices.Collect(maps.Keys(copied)))
	})
}
