package forward

import (
	"testing"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
)

func TestAReadWhoseReceiptHasNoReplyNeverRunsBehindALaterCall(t *testing.T) {
	for name, c := range map[string]struct {
		before, after func(*rig, *call.ForwardResponse)
		want          []string
	}{
		"the response is first": {before: (*rig).Receive, want: []string{"first", "read", "last"}},
		"the receipt is first":  {after: (*rig).Receive, want: []string{"first", "last", "read"}},
		"the partition moves": {
			after: func(r *rig, m *call.ForwardResponse) { r.HandedOff(there, []byte("user")); r.Receive(m) },
			want:  []string{"first", "last", "read"},
		},
		"the tenure ends":      {after: func(r *rig, _ *call.ForwardResponse) { r.Opened(there, lane.Point{Position: 2}) }, want: []string{"first", "last", "read refused"}},
		"the response is lost": {after: func(r *rig, _ *call.ForwardResponse) { r.pass(call.Timeout) }, want: []string{"first", "last", "read refused"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, there)
			r.submit(call.Write, 1, "first")
			read := r.submit(call.Read, 1, "read")
			r.submit(call.Write, 1, "last")
			sent := r.expectSent("first", "read", "last")
			large := response(sent[1], 1, 2)
			if large.Reply = []byte("large"); c.before != nil {
				c.before(r, large)
			}
			r.Applied(there, 1, []call.Receipt{{ID: sent[0].ID}, {ID: sent[1].ID}, {ID: sent[2].ID}})
			if c.after != nil {
				c.after(r, large)
			}
			r.expectSent()
			if r.expectEnded(c.want...); read.Outcome == call.Answered && string(read.Reply) != "large" {
				t.Errorf("the reply is %q", read.Reply)
			}
		})
	}
}

func TestAReadWhoseReceiptHasNoReplyIsReadLocallyIfItIsTheLast(t *testing.T) {
	r := newRig(t, there)
	r.submit(call.Write, 1, "write")
	r.submit(call.Read, 1, "read")
	sent := r.expectSent("write", "read")
	r.reading = Expensive
	r.Applied(there, 1, []call.Receipt{{ID: sent[0].ID}, {ID: sent[1].ID}})
	r.expectEnded("write")
	r.finishBg(Answered, call.Result{})
	r.expectEnded("read")
}
