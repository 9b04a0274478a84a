package command

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// doAtKey runs a command in the partition of its first argument.
func (h *home) doAtKey(text string) {
	h.enter(partition.Of([]byte(strings.Fields(text)[1])))
	h.do(text)
}

func never() bool { return false }

// scan walks over two shards as the server does, and counts each key's visits.
func (h *home) scan(options string, between func()) map[string]int {
	seen := map[string]int{}
	for cursor := "0"; ; between() {
		p := program(Single, "scan "+cursor+" "+options)
		slot, err := SurveySlot(p.Commands[0])
		if err != nil {
			h.Fatal(err)
		}
		slots := topology.SlotRange{End: 5000}
		if slot >= slots.End {
			slots = topology.SlotRange{First: slots.End, End: topology.Slots}
		}
		reply, err := h.runner.Survey(p, h.shard, slots, h.env.NowMillis, never, nil)
		if err != nil {
			h.Fatal(err)
		}
		v := h.parse(reply)
		cursor = string(v.Next().Bytes)
		for _, key := range texts(v.Next()) {
			seen[key]++
		}
		if cursor == "0" {
			return seen
		}
	}
}

func TestScanSeesEveryLastingKeyOnce(t *testing.T) {
	h := newHome(t)
	for i := range 500 {
		h.doAtKey(fmt.Sprintf("set lasting%d v", i))
		h.doAtKey(fmt.Sprintf("sadd lasting{crowded}%d v", i))
		h.doAtKey(fmt.Sprintf("set passing{crowded}%d v", i))
	}
	h.doAtKey("set lasting-but-overdue v px 1")
	h.env.NowMillis += 2
	step := 0
	seen := h.scan("match lasting* count 7", func() {
		step++
		h.doAtKey(fmt.Sprintf("rename passing{crowded}%d new{crowded}%d", step, step))
	})
	for key, n := range seen {
		if n != 1 {
			t.Errorf("saw %s %d times", key, n)
		}
	}
	if sets := h.scan("type SET count 1000", func() {}); len(seen) != 1000 || len(sets) != 500 {
		t.Errorf("saw %d keys and %d sets, want 1000 and 500", len(seen), len(sets))
	}
	if _, err := SurveySlot(program(Single, "scan 70368744177664").Commands[0]); err == nil {
		t.Error("accepted a cursor past the last slot")
	}
}

func TestMemberScanSurvivesChanges(t *testing.T) {
	h := newHome(t)
	h.fill("sadd", "s", 1000)
	seen := map[string]int{}
	for cursor, step := "0", 0; step == 0 || cursor != "0"; step++ {
		v := h.do("sscan s " + cursor + " match m*")
		cursor = string(v.Next().Bytes)
		for _, member := range texts(v.Next()) {
			seen[member]++
			h.check("srem s "+member, ":1")
		}
		h.do(fmt.Sprint("sadd s new", step))
	}
	if len(seen) != 1000 {
		t.Errorf("saw %d members, want 1000", len(seen))
	}
}

func TestACostlyPatternIsRefused(t *testing.T) {
	h := newHome(t)
	h.do("sadd s " + strings.Repeat("a", 100_000))
	h.check("sscan s 0 match "+strings.Repeat("*a", 1000)+"b", "*2 $1 0 *0")
	h.check("sscan s 0 match *"+strings.Repeat("a", 50_000)+"b", "-"+string(engine.ErrTooManySteps))
}

// sweep makes a few laps over the partition's slot and its neighbours, and
// returns what it would have run.
func (h *home) sweep() (programs []Program) {
	var cursor SweepCursor
	for range 100 {
		keys, err := OverdueKeys(h.shard, topology.SlotRange{First: h.slot - 2, End: h.slot + 2}, &cursor, 10, h.env.NowMillis)
		if err != nil {
			h.Fatal(err)
		}
		for _, key := range keys {
			programs = append(programs, Reaping(key))
		}
	}
	return programs
}

func (h *home) writeAll(programs []Program) {
	for _, p := range programs {
		h.write(&p)
	}
}

func TestSweepDeletesWhatIsStillOverdue(t *testing.T) {
	h := newHome(t)
	for i := range 30 {
		h.do(fmt.Sprintf("set {p}%d v ex 10", i))
	}
	h.fill("zadd", "{p}z", 500)
	h.write(program(Atomic, "expire {p}z 10; persist {p}0; expire {p}1 1000; rename {p}2 {p}renamed"))
	if programs := h.sweep(); len(programs) > 0 {
		t.Fatalf("swept %q early", programs[0].Commands)
	}
	h.env.NowMillis += 10_001
	programs := h.sweep()
	h.do("set {p}3 rewritten")
	h.writeAll(programs)
	if keys, indexed := h.stored(store.Records), h.stored(store.Members); keys != 3 || indexed != 1 {
		t.Errorf("%d keys and %d other entries remain, want 3 and 1", keys, indexed)
	}
}

func TestOutcomesLastMoreThanADay(t *testing.T) {
	h := newHome(t)
	for i := range 30 {
		h.write(withID(fmt.Sprint(i), "incr n"))
	}
	pass := func(d time.Duration) {
		h.env.NowMillis += d.Milliseconds()
		h.shard.ForgetOutcomes(h.env.NowMillis)
		if err := h.shard.Freeze(nil).Write(); err != nil {
			t.Fatal(err)
		}
	}
	pass(26 * time.Hour)
	h.expect(withID("0", "incr n"), "*1 :1")
	h.expect(withID("recent", "incr n"), "*1 :31")
	pass(5 * time.Hour)
	h.expect(withID("recent", "incr n"), "*1 :31")
	if n := h.stored(store.Outcomes); n != 1 {
		t.Errorf("%d outcomes remain, want 1", n)
	}
	h.expect(withID("0", "incr n"), "*1 :32")
}

func TestALateStepOfScanStillGetsOn(t *testing.T) {
	h := newHome(t)
	reply, err := h.runner.Survey(program(Single, "scan 0"), h.shard, allSlots, 0, func() bool { return true }, nil)
	if v := h.parse(reply); err != nil || string(v.Next().Bytes) != fmt.Sprint(layout.HashesEnd) {
		t.Errorf("got %q and %v", reply, err)
	}
}

func TestPartitionIsVacantOnceNeitherTierHasItsKeys(t *testing.T) {
	for _, key := range []string{"p", "{p}tagged"} {
		for _, value := range []string{"hot", strings.Repeat("history", layout.HistoryBytes)} {
			h := newHome(t)
			h.pending.Begin(&h.tx, h.slot)
			h.tx.Put(store.Headers, h.env.Partition, wire.Append(nil, new(partition.Header)))
			effects := h.pending.Commit(&h.tx, 0, nil)
			if err := cmp.Or(h.tx.End(), h.shard.Apply(effects)); err != nil {
				t.Fatal(err)
			}
			for want, text := range []string{"set " + key + " " + value, "del " + key} {
				h.do(text)
				slots := topology.SlotRange{First: h.slot, End: h.slot + 1}
				vacant, err := VacantPartitions(h.shard, slots, new(SweepCursor), 10, func(partition.Header) bool { return true })
				if err != nil || len(vacant) != want {
					t.Errorf("after %.20s, %q are vacant, %v", text, vacant, err)
				}
			}
		}
	}
}
