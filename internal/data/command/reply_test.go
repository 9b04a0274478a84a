package command

import (
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/data/engine"
)

func TestAReplyOfNumbersIsBoundedLikeAnyOther(t *testing.T) {
	h := newHome(t)
	for range 4 {
		h.do("rpush l" + strings.Repeat(" x", 50_000))
	}
	h.expect(program(Atomic, strings.Repeat("lpos l x count 0; ", 44)+"llen l"), "-"+string(engine.ErrReplyTooLarge))
	h.reply, h.env.Afford = nil, func(int) bool { return false }
	if _, report := h.read(program(Single, "lpos l x count 0")); !report.Unaffordable {
		t.Error("the budget was not asked")
	}
}
