package sequencer

import (
	"strings"
	"testing"
	"time"
)

func TestAnExpensiveRunStopsAtItsDeadline(t *testing.T) {
	r := newRig(t)
	r.write("EXISTS" + strings.Repeat(" here/u", 5000))
	r.s.Advance()
	if len(r.background) != 1 || len(r.s.drafts) != 1 {
		t.Fatalf("%d runs wait, for %d drafts", len(r.background), len(r.s.drafts))
	}
	r.now += time.Minute
	r.background[0]()
	for _, d := range r.s.drafts {
		if !d.report.Expensive {
			t.Errorf("it ran to its end, with the reply %q", d.reply)
		}
	}
}
