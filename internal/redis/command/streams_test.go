package command

import (
	"cmp"
	"fmt"
	"testing"
)

func TestApproximateTrimKeepsUnderABatchMore(t *testing.T) {
	h := newHome(t)
	for i := 1; i <= 1000; i++ {
		h.check("xadd {p}s maxlen ~ 250 * f v", fmt.Sprintf("$%d 1800000000000-%d", 14+len(fmt.Sprint(i-1)), i-1))
		if n := int(h.do("xlen {p}s").Int); n < min(i, 250) || n >= 250+trimBatch {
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
	r.open([]byte("{p}copy")).fillStream(r.open([]byte("{p}s")).streamValue())
	r.closeObjects()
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
