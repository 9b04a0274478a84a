package sim

import (
	"bytes"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/outbox"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/engine"
	datalayout "github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/data/restores"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A refill keeps deleting some users' two keys and putting them back one by one, as a restore does. It does
// so behind the cluster's fence, or else behind each user's own. So no client may ever find a key missing.
type refill struct {
	*world
	tags []string
	puts map[string]string // the effects that store each key
	// pause lets the world run, until some calls have ended.
	pause           func([]*call.Call) bool
	stopped, ended  bool
	rounds, refused int
}

func (w *world) beginRefill() *refill {
	f := &refill{world: w, tags: []string{"{refill 1}", "{refill 2}", "{refill 3}"}, puts: map[string]string{}}
	for _, tag := range f.tags {
		w.await(recoveryTime, func() string {
			_, err := w.askAny(call.Write, tag, "MSET", tag+"a", "1", tag+"b", "1")
			return errorText(err)
		})
	}
	w.run(3 * second)
	for _, tag := range f.tags {
		f.notePuts(tag)
		f.visit(tag)
	}
	next, _ := iter.Pull(func(yield func([]*call.Call) bool) {
		for f.pause = yield; !f.stopped; f.rounds++ {
			f.round(w.chance(0.5))
		}
		f.ended = true
	})
	f.resume(next)
	return f
}

func (f *refill) notePuts(tag string) {
	slot := partition.Slot(partition.Of([]byte(tag)))
	for _, p := range f.nodes() {
		for _, c := range p.cells() {
			if c.Shard() != f.cluster.ShardOf(slot) {
				continue
			}
			data, _ := c.Snapshot()
			err := data.Walk(slot, store.Records, nil, func(stored, value []byte) bool {
				key, _ := datalayout.UserKey(store.Records, stored)
				f.puts[string(key)] = string(store.AppendPut(nil, store.Write{Slot: slot, Space: store.Records, Key: stored, Value: value}))
				return true
			})
			data.Close()
			f.expect(err == nil, "%v", err)
		}
	}
}

func (f *refill) resume(next func() ([]*call.Call, bool)) {
	calls, _ := next()
	via, left := pick(f.random, f.processes...), len(calls)
	for _, c := range calls {
		f.offer(via, c, func() {
			if left--; left == 0 {
				f.resume(next)
			}
		})
	}
}

// insist has some steps run once, however late an attempt arrives.
func (f *refill) insist(tag string, steps ...[]string) {
	c := callOf(call.Write, tag, steps...)
	c.Program.Mode, c.Program.Once = command.Atomic, fmt.Append(nil, f.nextStream())
	for f.pause([]*call.Call{c}); c.Outcome != call.Answered || bytes.HasPrefix(c.Reply, []byte("-"+engine.FullCode)); {
		f.pause([]*call.Call{c})
	}
	f.expect(c.Reply[0] != '-', "a step of a restore gives %q", c.Reply)
}

func (f *refill) order(state string) {
	admin := outbox.Admin{Cluster: f.cluster, Do: func(calls []*call.Call) { f.pause(calls) }}
	admin.Lanes = func() (topology.RegionSet, error) { return 1<<len(f.cluster.Regions) - 1, nil }
	for {
		if reply, err := admin.Fence(nil); err == nil {
			fence, _, _ := resp.ParseReply(reply)
			fence.Next()
			if _, err := admin.Fence(wordsOf([]string{state, fmt.Sprint(fence.Next().Int)})); err == nil {
				return
			}
		}
	}
}

func (f *refill) round(whole bool) {
	var deadline []string
	if whole {
		f.order("on")
		deadline = []string{fmt.Sprint(math.MaxInt64)}
	}
	for _, tag := range f.tags {
		step := func(name, data string) {
			f.insist(tag, append([]string{"HS.LOAD", tag, "1", "0", name, data}, deadline...))
		}
		if !whole {
			step(restores.LoadFence, "*")
		}
		step(restores.LoadClear, "*")
		step(restores.LoadPut, f.puts[tag+"a"])
		step(restores.LoadPut, f.puts[tag+"b"])
		step(restores.LoadUnfence, "")
	}
	if whole {
		f.move("+OK")
		f.order("off")
		f.move("-" + restores.LoadLiftedCode)
	}
}

// move gives a user a home, as a whole restore does.
func (f *refill) move(want string) {
	c := callOf(call.Move, pick(f.random, f.tags...))
	c.Region, c.Fenced = f.anyRegion(), true
	f.pause([]*call.Call{c})
	f.expect(c.Outcome != call.Answered || bytes.HasPrefix(c.Reply, []byte(want)), "a restore's move gives %q, want %q", c.Reply, want)
}

// visit is a client that reads, writes, scans and moves a user.
func (f *refill) visit(tag string) {
	c, want := callOf(pick(f.random, call.Read, call.BoundedRead, call.StrongRead, call.Write), tag, []string{"EXISTS", tag + "a", tag + "b"}), ":2"
	if f.chance(0.1) {
		c, want = callOf(call.Move, tag), ""
		c.Region = f.anyRegion()
	} else if f.chance(0.2) {
		c, want = callOf(call.Survey, tag, []string{"SCAN", "0", "MATCH", tag + "*"}), "*2\r\n$1\r\n0\r\n*2"
	}
	f.offer(pick(f.random, f.processes...), c, func() {
		if strings.Contains(string(c.Reply), "is being restored") {
			f.refused++
		} else if c.Outcome == call.Answered {
			f.expect(strings.HasPrefix(string(c.Reply), want), "%q of kind %v gives %q", c.Program.Commands, c.Kind, c.Reply)
		}
		if !f.ended {
			f.after(f.between(0, 100*millisecond), func() { f.visit(tag) })
		}
	})
}

func (f *refill) end() {
	f.endFaults()
	f.await(recoveryTime, f.unsettled)
	f.stopped = true
	f.await(recoveryTime, func() string {
		if !f.ended || f.refused == 0 {
			return "the restore has not ended, or has met no client"
		}
		for _, p := range f.nodes() {
			for _, c := range p.cells() {
				if s := c.Relay().Status(); s.Fenced || s.FencedPartition != "" {
					return fmt.Sprintf("status still has %+v", s)
				}
			}
		}
		return ""
	})
}

func TestRestoresFencesUnderFaults(t *testing.T) {
	t.Parallel()
	first, last := flaggedSeeds(t, 6)
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for seed := first; seed <= last; seed++ {
		runs.Go(func() error {
			random := rand.New(rand.NewPCG(seed, 0x66656e6365))
			l := randomLayout(random)
			script := drawTorment(random, &l)
			w := newWorld(random, l, flaggedTrace())
			if err := w.attempt(func() {
				w.await(recoveryTime, w.unsettled)
				f := w.beginRefill()
				script(w)
				f.end()
				w.conclude()
			}); err != nil {
				t.Errorf("seed %d: %v", seed, err)
			}
			return nil
		})
	}
	_ = runs.Wait()
}
