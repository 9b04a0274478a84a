package command

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/data/engine"
)

func TestApproximateTrimKeepsUnderABatchMore(t *testing.T) {
	h := newHome(t)
	for i := 1; i <= 1000; i++ {
		h.check("xadd {p}s maxlen ~ 250 * f v", fmt.Sprintf("$%d 1800000000000-%d", 14+len(fmt.Sprint(i-1)), i-1))
		if n := int(h.do("xlen {p}s").Int); n < min(i, 250) || n >= 250+engine.TrimBatch {
			t.Fatalf("%d entries are left of %d", n, i)
		}
	}
	h.check("xtrim {p}s maxlen ~ 0 limit 150", ":100")
	h.check("xtrim {p}s maxlen ~ 0", ":200")
	h.check("type {p}s", "+stream")
}

func TestStreamIDsRiseThoughTheClockFalls(t *testing.T) {
	h := newHome(t)
	h.check("xadd {p}s * f v", "$15 1800000000000-0")
	h.env.NowMillis -= 5
	h.check("xadd {p}s * f v", "$15 1800000000000-1")
}

func TestPendingEntriesGrowIdle(t *testing.T) {
	h := newHome(t)
	h.expect(program(Atomic, "xgroup create {p}s g $ mkstream; xadd {p}s 1 f v; xreadgroup group g a streams {p}s >"), "*3 …")
	h.env.NowMillis += 99
	h.check("xautoclaim {p}s g b 100 0 justid", "*3 $3 0-0 *0 *0")
	h.env.NowMillis++
	h.check("xpending {p}s g idle 100 - + 9", "*1 *4 $3 1-0 $1 a :100 :1")
	h.check("xclaim {p}s g b 100 1 justid", "*1 $3 1-0")
}

func TestXREADIsRememberedInBothProtocols(t *testing.T) {
	h := newHome(t)
	h.check("xadd {p}s 1 f v", "$3 1-0")
	p := program(Atomic, "xread streams {p}s {p}t 0 0; xread streams {p}s $")
	p.Once = []byte("id")
	h.expect(p, "*2 *1 *2 $4 {p}s *1 *2 $3 1-0 *2 $1 f $1 v *-1")
	p.RESP3 = true
	h.expect(p, "*2 %1 $4 {p}s *1 *2 $3 1-0 *2 $1 f $1 v _")
}

func TestAStreamSurvivesConversion(t *testing.T) {
	h := newHome(t)
	h.check("xgroup create {p}s g 0 mkstream", "+OK")
	h.check("xgroup create {p}s idle $", "+OK")
	for i := 1; i <= 300; i++ {
		h.check(fmt.Sprintf("xadd {p}s %d f %d", i, i), "$…")
		h.check(fmt.Sprintf("xreadgroup group g c%d streams {p}s >", i%3), "*1 …")
	}
	h.expect(program(Atomic, "xdel {p}s 7; xack {p}s g 8"), "*2 :1 :1")

	r := &h.runner
	h.env.Seed++
	h.pending.Begin(&h.tx, h.slot)
	r.begin(&h.tx, h.env, nil, false)
	r.Open([]byte("{p}copy")).FillStream(r.Open([]byte("{p}s")).StreamValue())
	r.CloseObjects()
	r.end()
	effects := h.pending.Commit(&h.tx, h.env.Seed, nil)
	if err := cmp.Or(h.tx.End(), h.shard.Apply(effects)); err != nil {
		t.Fatal(err)
	}
	want := h.do("xinfo stream {p}s full count 0")
	if got := h.do("xinfo stream {p}copy full count 0"); got.IsError() || string(got.Bytes) != string(want.Bytes) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestTrimmingSurvivesAnOverflowOfEntriesAdded(t *testing.T) {
	h := newHome(t)
	h.check("xadd {p}s 1 f v", "$3 1-0")
	h.check("xsetid {p}s 1 entriesadded 9223372036854775807", "+OK")
	for i := 2; i < 250; i++ {
		h.check("xadd {p}s maxlen ~ 5 * f v", "$…")
		if n := int(h.do("xlen {p}s").Int); n < min(i, 5) {
			t.Fatalf("%d entries are left of %d", n, i)
		}
	}
}

// A brief run may be cut short between any two pages, and a handler then goes on with ranks that mean nothing.
func TestStreamCommandsCanBeCutShortAtAnyStep(t *testing.T) {
	h := newHome(t)
	h.check("xgroup create {p}s g 0 mkstream", "+OK")
	for i := 1; i <= 3000; i++ {
		h.check(fmt.Sprintf("xadd {p}s %d f %0100d", i, i), "$…")
		if i%3 == 0 {
			h.check(fmt.Sprintf("xreadgroup group g c%d count 2 streams {p}s >", i%9), "*1 …")
		}
	}
	h.check("xdel {p}s 2 700", ":2")
	for command := range strings.SplitSeq("xadd {p}s maxlen ~ 10 * f v; xadd {p}s minid 2000 * f v; xtrim {p}s maxlen 0; xdel {p}s 1 900 3000;"+
		"xrange {p}s 5 900; xrevrange {p}s 900 5; xsetid {p}s 4000; xread count 300 streams {p}s {p}s 5 +; xack {p}s g 1 900 1999;"+
		"xreadgroup group g c0 streams {p}s {p}s > 0; xreadgroup group g c3 count 9 streams {p}s 0; xpending {p}s g; xpending {p}s g - + 900 c3;"+
		"xclaim {p}s g n 0 1 2 900 2900 force; xautoclaim {p}s g n 0 690; xgroup destroy {p}s g; xgroup delconsumer {p}s g c3; xgroup setid {p}s g 0;"+
		"xinfo stream {p}s; xinfo stream {p}s full; xinfo groups {p}s; xinfo consumers {p}s g; copy {p}s {p}t; dump {p}s", ";") {
		for steps := 1; steps < 150; steps++ {
			env := h.env
			env.Brevity = engine.Brevity{Steps: steps, Bytes: 1 << 20}
			h.pending.Begin(&h.tx, h.slot)
			reply, report := h.runner.Run(program(Single, command), &h.tx, env, nil)
			h.tx.Rollback(0)
			if err := h.tx.End(); err != nil || !report.Expensive && h.parse(reply).IsError() {
				t.Fatalf("%s in %d steps: %.80q, %v", command, steps, reply, err)
			}
		}
	}
}
