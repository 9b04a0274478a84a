package command

import (
	"fmt"
	"strings"
	"testing"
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
		for range 1 + kept/maxRewrittenMembers {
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
