package sequencer

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/engine"
)

const watchedKey = "{here/u}k"

// newTenure returns a rig that has applied an opening entry.
func newTenure(t *testing.T) *rig {
	r := newRig(t)
	r.write("SET {here/u}other 1")
	r.confirm()
	r.s.Tenure, r.results = r.applied, nil
	return r
}

// watch runs WATCH at the home.
func (r *rig) watch() command.Watch {
	m := r.request(call.Read, "WATCH "+watchedKey)
	p := &m.Request.Program
	p.Mode, p.Commands[0] = command.Versions, p.Commands[0][1:]
	r.run(m)
	reply := r.last.Reply
	return command.Watch{Key: []byte(watchedKey), Version: binary.BigEndian.Uint64(reply), Since: binary.BigEndian.Uint64(reply[8:])}
}

// passes runs a transaction under a watch.
func (r *rig) passes(w command.Watch, moves uint32, text string) bool {
	m := r.request(call.Write, text)
	m.Request.Program.Mode, m.Request.Program.Watches, m.Moves = command.Multi, []command.Watch{w}, moves
	r.results = nil
	r.run(m)
	if r.work(); len(r.results) != 1 {
		r.Fatalf("got %q", r.results)
	}
	return r.results[0] != "*-1"
}

func (r *rig) writeAll(text string) {
	for line := range strings.SplitSeq(strings.ReplaceAll(text, "K", watchedKey), ";") {
		switch line = strings.TrimSpace(line); line {
		case "":
		case "confirm":
			r.confirm()
		case "wait":
			r.date += time.Second
		default:
			r.write(line)
			r.work()
		}
	}
}

func TestWatchOfAMissingKeyNoticesItComeAndGo(t *testing.T) {
	for _, c := range []struct {
		before, between string
		passes          bool
	}{
		{"", "", true},
		{"", "DEL K; DEL {here/u}other", true},
		{"SET K 1; DEL K", "", true},
		{"SET K 1; DEL K; confirm", "", true},
		{"SET K 1 PX 5; confirm; wait", "", true},
		{"", "SET K 1; DEL K", false},
		{"SET K 1; DEL K", "SET K 1; DEL K", false},
		{"", "SADD K m; confirm; SPOP K; confirm", false},
		{"", "SET K 1; RENAME K {here/u}other", false},
		{"", "SET K 1; DEL K" + strings.Repeat(" K", 500), false},
		{"", "SET K 1 PX 5; wait", false},
		{"", "SET K 1 PX 5; wait; EXISTS K", false},
	} {
		for _, exec := range []string{"INCR {here/u}n", expensivePush} {
			r := newTenure(t)
			r.writeAll(c.before)
			w := r.watch()
			if r.writeAll(c.between); r.passes(w, 0, exec) != c.passes {
				t.Errorf("after %q, a watch over %.50q did not give %v", c.before, c.between, c.passes)
			}
		}
	}
}

func TestWatchOfAMissingKeyFailsIfItsHomeCannotTell(t *testing.T) {
	for name, forget := range map[string]func(*rig){
		"a new tenure": func(r *rig) {
			cfg := r.s.Config
			cfg.Tenure = r.applied
			r.s = New(cfg)
		},
		"a move to a new shard": func(r *rig) { r.s.Shard, r.s.removals = topology.Shard(r.s.Cluster.Shards), removals{} },
		"time": func(r *rig) {
			for range 2 {
				r.now += ageTime
				r.s.Tick(r.now)
			}
		},
		"other removals": func(r *rig) {
			for i := range 2 * ageRemovals {
				r.s.removals.note(keyRemoved, engine.KeyHash(fmt.Append(nil, i)), r.applied)
			}
		},
	} {
		r := newTenure(t)
		w := r.watch()
		r.writeAll("SET K 1; DEL K; confirm")
		if forget(r); r.passes(w, 0, "INCR {here/u}n") {
			t.Errorf("the watch passed after %s", name)
		}
		if !r.passes(r.watch(), 0, "INCR {here/u}n") {
			t.Errorf("after %s, a new watch failed", name)
		}
	}
}

func TestWatchOfAMissingKeyFollowsItsPartition(t *testing.T) {
	name := []byte("here/u")
	move := func(from, to *rig) {
		from.s.sendAway(name, to.s.Lane.Native(), 0, nil)
		p := from.confirm()
		if err := to.s.Store.Apply(p.Effects); err != nil || len(p.Handoffs) != 1 || !bytes.Equal(p.Handoffs[0].Partition, name) {
			t.Fatal(err, p.Handoffs)
		}
		to.s.Arrived(&p.Handoffs[0])
	}
	// The key comes and goes after so many moves, if at all.
	for _, flickerAt := range []uint32{0, 1, 2, 3, 4} {
		home, away := newTenure(t), newRig(t)
		away.s.Lane, away.s.Tenure = lane.ID(there), 1
		w := home.watch()
		for moves := range uint32(4) {
			if moves == flickerAt {
				for _, text := range []string{"SET " + watchedKey + " 1", "DEL " + watchedKey} {
					m := home.request(call.Write, text)
					m.Moves = moves
					home.s.Run(m, partition.Hash(name), nil, home.now)
				}
			}
			if home.passes(w, moves, "GET "+watchedKey) != (moves < flickerAt) {
				t.Errorf("a change after %d moves is misjudged after %d", flickerAt, moves)
			}
			move(home, away)
			home, away = away, home
		}
	}
}

func TestTheLastMinuteOrSoManyRemovalsAreRemembered(t *testing.T) {
	for _, earlier := range []int{0, 1, ageRemovals / 2, ageRemovals - 1, ageRemovals} {
		var r removals
		var at lane.Position
		remove := func(keys int) {
			for range keys {
				at++
				r.note(keyRemoved, uint64(at), at)
				r.note(partitionLostKey, uint64(at), at)
			}
		}
		r.tick(0)
		r.tick(ageTime - time.Second)
		remove(earlier)
		watched := at
		remove(ageRemovals - 1)
		if r.tick(ageTime); r.forgotten > watched {
			t.Errorf("after %d earlier removals, %d recent ones are forgotten", earlier, r.forgotten-watched)
		}
	}
}
