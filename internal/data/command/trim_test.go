package command

import (
	"fmt"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/data/engine"
)

func TestAProducerCanTrimALongStream(t *testing.T) {
	const entries = 130_000
	for _, kept := range []int{1000, 20_000} {
		h, add := newHome(t), " * f "+strings.Repeat("x", 300)
		batch := program(Multi, strings.Repeat("xadd {p}s"+add+";", 999)+"xadd {p}s"+add)
		for range entries / 1000 {
			h.expect(batch, "*1000 …")
		}
		h.expect(program(Multi, "xgroup create {p}s g 0; xreadgroup group g c count 3 streams {p}s >; expire {p}s 100"), "*3 +OK …")
		for range 1 + kept/engine.MaxRewrittenMembers {
			h.check(fmt.Sprint("xadd {p}s maxlen ", kept, add), "$…")
		}
		h.expect(program(Multi, "xlen {p}s; ttl {p}s; xpending {p}s g"), fmt.Sprintf("*3 :%d :100 *4 :3 …", kept))
		if n := h.do("xrange {p}s - +").Len; n != kept {
			t.Errorf("%d of %d entries can be read", n, kept)
		}
	}
}

func TestALongCollectionCanBeCutDownToAFewMembers(t *testing.T) {
	h := newHome(t)
	h.fill("zadd", "{p}z", 60_000)
	h.check("zremrangebyrank {p}z 100 -201", ":59700")
	h.expect(program(Multi, "zscore {p}z m99; zrank {p}z m59800; zscore {p}z m100; zrem {p}z m59999; zcard {p}z"), "*5 $2 99 :100 $-1 :1 :299")
	h.fill("rpush", "{p}l", 60_000)
	h.check("ltrim {p}l 59000 -2", "+OK")
	h.expect(program(Multi, "lpop {p}l; rpop {p}l; llen {p}l"), "*3 $6 m59000 $6 m59998 :997")
}

// A reader that acts on each added member must not be given the old ones again.
func TestALargeTrimReachesAFeedAsWhatItRemoved(t *testing.T) {
	const members = 12_000
	h := newFedHome(t)
	h.fill("zadd", "{p}z", members)
	h.fill("rpush", "{p}l", members)
	for range members / 1000 {
		h.expect(program(Multi, strings.Repeat("xadd {p}s * f v;", 999)+"xadd {p}s * f v"), "*1000 …")
	}
	h.expectNews("ltrim {p}l 11990 -1", "[key {p}l op update type list at 0 cut 11990 version 1]")
	for text, want := range map[string][2]int{"zremrangebyrank {p}z 10 -1": {0, members - 10}, "xadd {p}s maxlen 11 * f v": {1, members - 10}} {
		h.relay(program(Single, text))
		news := fmt.Sprint(h.news())
		if got := [2]int{strings.Count(news, " +"), strings.Count(news, " -")}; got != want || strings.Contains(news, "op set") {
			t.Errorf("%s adds and removes %v: %.100s", text, got, news)
		}
	}
	h.expect(program(Multi, "zcard {p}z; llen {p}l; xlen {p}s"), "*3 :10 :10 :11")
}
