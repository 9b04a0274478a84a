package server

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/budget"
)

func TestAPipelineGoesOnOnceTheBudgetHasRoom(t *testing.T) {
	b := budget.New(256 << 20)
	r := startRig(t, func(o *Options, _ *limits) { o.Budget = b })
	p, word := r.dial(), strings.Repeat("x", 10_000)
	var other budget.Account
	other.Settle(b, 256<<20)
	ahead := b.Await(func() {}) // or the pipeline would be the first in line, and not wait
	time.AfterFunc(time.Second, func() {
		other.Settle(b, 0)
		ahead.Leave()
	})
	p.send(slices.Repeat([]string{"ECHO " + word}, 3000)...)
	p.expect(slices.Repeat([]string{`"` + word + `"`}, 3000)...)
}
