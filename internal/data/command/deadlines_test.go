package command

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/rdb"
	"github.com/homestead-db/homestead/internal/storage/store"
)

func newUpgradedHome(tb testing.TB) *home {
	h := newHome(tb)
	h.env.Format = wire.Newest
	return h
}

// exported returns the deadline of each field that an export has.
func (h *home) exported() map[string]int64 {
	fields := map[string]int64{}
	if err := Entries(h.shard, h.env.Partition, h.env.NowMillis, func(e *rdb.Entry) error {
		for _, m := range e.Members {
			fields[string(m.Name)] = m.ExpiresAt
		}
		return nil
	}); err != nil {
		h.Fatal(err)
	}
	return fields
}

// The model is a map. The hash is renamed, copied, dumped and restored from a backup on the way.
func TestFieldsExpireAsAModelSays(t *testing.T) {
	for seed := range uint64(12) {
		h, random, model := newUpgradedHome(t), rand.New(rand.NewPCG(seed, 0)), map[string]int64{}
		for i := range int(seed%2) * 200 { // which spreads it
			h.do(fmt.Sprint("hset {p}h m", i, " v"))
			model[fmt.Sprint("m", i)] = 0
		}
		for i := range max(int(seed)-7, 0) * 140 { // which takes from two to eight pages of deadlines
			name, left := fmt.Sprint("m", i), 1+random.Int64N(int64(seed-7)*5000)
			h.do(fmt.Sprint("hsetex {p}h px ", left, " fields 1 ", name, " v"))
			model[name] = h.env.NowMillis + left
		}
		for step := range 600 {
			name, left := fmt.Sprint("m", random.IntN(6+int(seed%2)*200)), 1+random.Int64N(300)
			_, has := model[name]
			switch random.IntN(12) {
			case 0, 1, 2:
				h.check(fmt.Sprint("hsetex {p}h px ", left, " fields 1 ", name, " v"), ":1")
				model[name] = h.env.NowMillis + left
			case 3, 4:
				if h.do(fmt.Sprint("hpexpire {p}h ", left, " fields 1 ", name)); has {
					model[name] = h.env.NowMillis + left
				}
			case 5:
				h.do("hset {p}h " + name + " v")
				model[name] = 0
			case 6:
				h.do("hgetdel {p}h fields 1 " + name)
				delete(model, name)
			case 7:
				h.expect(program(Atomic, "hdel {p}h "+name+"; hs.require {p}none exists"), "-ABORTED…")
			case 8:
				h.write(program(Multi, "rename {p}h {p}g; copy {p}g {p}h; del {p}g"))
			case 9:
				if payload := h.do("dump {p}h").Bytes; len(payload) > 0 {
					h.words("restore", "{p}h", "0", payload, "replace")
				}
			case 10:
				restored := newUpgradedHome(t)
				restored.env = h.env
				for _, piece := range h.loadable() {
					restored.expect(&Program{Mode: Atomic, Commands: [][][]byte{
						program(Single, "hs.load {p} 0 0 expect -").Commands[0], append(program(Single, fmt.Sprint("hs.load {p} ", step, " 0 put")).Commands[0], piece),
					}}, "*2 +OK +OK")
				}
				h = restored
			}
			h.env.NowMillis += random.Int64N(40)
			maps.DeleteFunc(model, func(_ string, at int64) bool { return at != 0 && at < h.env.NowMillis })
			if got := h.exported(); !maps.Equal(got, model) {
				t.Fatalf("seed %d, step %d: an export has %v, want %v", seed, step, got, model)
			}
			if reply, report := h.read(program(Single, "hpexpiretime {p}h fields 1 "+name)); !report.Overdue && model[name] != 0 && string(reply) != fmt.Sprintf("*1\r\n:%d\r\n", model[name]) {
				t.Fatalf("seed %d, step %d: %s expires at %q, want %d", seed, step, name, reply, model[name])
			}
			reply, report := h.read(program(Single, "hlen {p}h"))
			if !report.Overdue && h.parse(reply).Int != int64(len(model)) {
				t.Fatalf("seed %d, step %d: a read gives %q and %+v, with %d fields", seed, step, reply, report, len(model))
			}
			keys, err := OverdueKeys(h.shard, allSlots, &SweepCursor{slot: h.slot}, 5, h.env.NowMillis)
			if err != nil || (len(keys) > 0) != report.Overdue {
				t.Fatalf("seed %d, step %d: the sweep finds %q and %v, and a read %+v", seed, step, keys, err, report)
			} else if len(keys) > 0 && random.IntN(2) == 0 {
				h.write(new(Reaping(keys[0])))
				if _, report = h.read(program(Single, "hlen {p}h")); report.Overdue {
					t.Fatalf("seed %d, step %d: the sweep has left an overdue field", seed, step)
				}
			}
		}
		if h.do("del {p}h"); h.stored(store.Members) != 0 {
			t.Errorf("seed %d: %d entries outlive the hash", seed, h.stored(store.Members))
		}
	}
}

func TestAFieldThatAnAbortHasShownMissingStaysGone(t *testing.T) {
	h := newUpgradedHome(t)
	h.do("hset {p}h stays 1 held 1")
	h.do("hpexpire {p}h 5 fields 1 held")
	h.env.NowMillis += 10
	h.expect(program(Atomic, "hs.require {p}h field held exists"), "-ABORTED…")
	h.env.NowMillis -= 10 // as at a home with a slower clock
	h.check("hkeys {p}h", "*1 $5 stays")
}

func TestTheMostFieldsExpireInOneWrite(t *testing.T) {
	h := newUpgradedHome(t)
	h.fill("hset", "{p}h", 3*engine.MaxExpiringFields)
	var names strings.Builder
	for i := range engine.MaxExpiringFields {
		fmt.Fprint(&names, " m", i)
	}
	h.check(fmt.Sprint("hpexpire {p}h 5 fields ", engine.MaxExpiringFields, names.String()), "*10000 :1…")
	h.check("hpexpire {p}h 5 fields 1 m20000", "-ERR hash exceeds the limit…")
	h.check("hsetex {p}g ex 5 fields 1 "+strings.Repeat("n", engine.MaxExpiringBytes+1)+" v", "-ERR hash exceeds the limit…")
	h.env.NowMillis += 10
	h.env.Brevity = engine.Brief
	h.pending.Begin(&h.tx, h.slot)
	if _, report := h.runner.Run(program(Single, "hlen {p}h"), &h.tx, h.env, nil); !report.Expensive || h.tx.End() != nil {
		t.Errorf("a brief run reports %+v", report)
	}
	h.env.Brevity = engine.Brevity{}
	h.check("hlen {p}h", ":20000")
}

// newTimedHash has a hash whose fields all expire, a millisecond apart.
func newTimedHash(tb testing.TB, fields int) *home {
	h := newUpgradedHome(tb)
	for i := range fields {
		h.check(fmt.Sprint("hsetex {p}h px ", 1000+i, " fields 1 field:", i, " v"), ":1")
	}
	return h
}

func TestAFewOfManyDeadlinesTakeOnlyABriefRun(t *testing.T) {
	h := newTimedHash(t, engine.MaxExpiringFields)
	for range 2000 {
		h.check("hget {p}h "+string(h.do("hrandfield {p}h").Bytes), "$1 v")
	}
	if reply := h.do("hrandfield {p}h -2000 withvalues").String(); strings.Count(reply, "v") != 2000 {
		t.Errorf("random fields are %.200s", reply)
	}
	h.env.Brevity, h.env.NowMillis = engine.Brief, h.env.NowMillis+1003
	h.check("hlen {p}h", ":9997")
	h.check("hpttl {p}h fields 2 field:2 field:9", "*2 :-2 :6")
	h.check("hpexpire {p}h 5000 fields 1 field:9", "*1 :1")
	h.check("hset {p}h field:10 w", ":0")
	h.check("hpttl {p}h fields 2 field:9 field:10", "*2 :5000 :-1")
	if size := len(h.recordOf("{p}h").Summary); size > 2<<10 {
		t.Errorf("each write copies a summary of %d bytes", size)
	}
}

func TestAHashWhoseDeadlinesHaveGoneKeepsNoPageOfThem(t *testing.T) {
	h := newTimedHash(t, 600)
	h.do("hset {p}h stays v")
	h.env.NowMillis += 2000
	if h.check("hlen {p}h", ":1"); h.stored(store.Members) != 1 || len(h.recordOf("{p}h").Summary) > 0 {
		t.Errorf("one field has %d entries", h.stored(store.Members))
	}
}

func BenchmarkDeadlines(b *testing.B) {
	for _, fields := range []int{10, 1000, engine.MaxExpiringFields} {
		h := newTimedHash(b, fields)
		for _, text := range []string{"hpttl {p}h fields 1 field:#", "hpexpire {p}h 9# fields 1 field:#", "hincrby {p}h count 1"} {
			b.Run(fmt.Sprint(fields, "/", strings.Fields(text)[0]), func(b *testing.B) {
				h.measure(b, func(i int) *Program {
					return program(Single, strings.Replace(strings.Replace(text, "9#", fmt.Sprint(90_000+i), 1), "#", fmt.Sprint(i%fields), 1))
				})
			})
		}
	}
}

func TestDeadlinesOfFieldsWaitForFormat8(t *testing.T) {
	source, h := newUpgradedHome(t), newHome(t)
	source.do("hsetex {p}h ex 5 fields 1 f v")
	h.env.Format = 7
	for _, reply := range []string{
		h.words("hsetex", "{p}h", "ex", "5", "fields", "1", "f", "v"),
		h.words("restore", "{p}h", "0", source.do("dump {p}h").Bytes),
		h.words("eval", "return redis.call('hs.send', 'hgetdel', '{q}', 'fields', 1, 'f')", "1", "{p}"),
		string(h.write(&Program{Mode: Atomic, Commands: [][][]byte{
			program(Single, "hs.load {p} 0 0 expect -").Commands[0], append(program(Single, "hs.load {p} 1 0 put").Commands[0], source.loadable()[0]),
		}})),
	} {
		if !strings.Contains(reply, "finish-upgrade") {
			t.Errorf("got %q", reply)
		}
	}
}

func TestAFeedTellsOfFieldsDeadlines(t *testing.T) {
	h := newFedHome(t)
	h.env.Format = wire.Newest
	h.expectNews("hsetex {p}h px 5 fields 1 f v", "[key {p}h op set type hash +f v @f 1800000000005 version 1]")
	h.fill("hset", "{p}large", 200)
	h.expectNews("hpexpire {p}large 5 fields 2 m1 m2", "[key {p}large op update type hash @m1 1800000000005 @m2 1800000000005 version 2]")
	h.expectNews("hset {p}large m2 new", "[key {p}large op update type hash +m2 new @m2 0 version 3]")
	h.expectNews("pexpire {p}large 5; persist {p}large", "[key {p}large op update type hash expires 1800000000005 version 4] [key {p}large op update type hash version 5]")
	h.env.NowMillis += 10
	h.expectNews("exists {p}large {p}h", "[key {p}large op update type hash -m1  version 6] [key {p}h op expired type none version 7]")
}
