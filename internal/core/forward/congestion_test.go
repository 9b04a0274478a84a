package forward

import (
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
)

func (r *rig) deliver(bytes int) {
	q := &Request{Call: new(call.Call), Deadline: r.now + call.Timeout, Owner: r}
	q.Kind, q.Stream, q.Partition, q.Program = call.Write, call.Stream(1000+r.Random()), []byte("user"), command.RelayProgram("parcel", make([]byte, bytes))
	r.Submit(q, r.now)
}

// confirmSent returns how many there were.
func (r *rig) confirmSent() int {
	sent := r.sent
	r.sent = nil
	for _, m := range sent {
		r.Applied(there, r.applied[there]+1, []call.Receipt{{ID: m.ID}})
	}
	return len(sent)
}

func TestAParcelIsNeverRepeatedAndHoldsUpNoWrite(t *testing.T) {
	r := newRig(t, there)
	r.deliver(100_000)
	r.pass(2 * (testTrip + resendTime))
	parcel := r.expectSent("parcel")[0]
	r.submit(call.Write, 1, "small")
	r.pass(testTrip + resendTime)
	if m := r.expectSent("small", "", "small")[1]; m.ID != parcel.ID || m.Sequence != parcel.Sequence || m.Expiry.Time > r.now {
		t.Errorf("in the parcel's place went %+v", m)
	}
}

func TestParcelsBackOffWhileTheyTimeOut(t *testing.T) {
	const bytes = 20_000
	r := newRig(t, there)
	for range 600 {
		r.deliver(bytes)
		if r.pass(100 * time.Millisecond); r.now < time.Hour+2*call.Timeout {
			r.sent = nil
		}
	}
	if n := len(r.sent); n < 4 || n > 20 {
		t.Errorf("%d were sent in a minute", n)
	}
	for r.channels[there].deferrableBytes > 0 { // until there is a pause, and the window is empty
		r.pass(testTick)
	}
	r.submit(call.Write, 1, largeName[:bytes])
	if !slices.ContainsFunc(r.sent, func(m call.ForwardRequest) bool { return len(nameOf(m.Request)) == bytes }) {
		t.Error("a client's write has to wait too")
	}
	r.pass(2 * maxPause)
	for range 20 {
		r.deliver(bytes)
		r.confirmSent()
	}
	r.deliver(bytes)
	if r.deliver(bytes); r.confirmSent() != 2 {
		t.Error("they still go one at a time, though all are confirmed")
	}
}

func TestOneSlowParcelThrottlesNeitherSmallerNorLaterOnes(t *testing.T) {
	const bytes = 150_000
	r := newRig(t, there)
	r.deliver(bytes)
	r.pass(time.Second)
	r.confirmSent()
	r.pass(3 * time.Second) // for the window to have its slack again
	for range 10 {
		r.deliver(bytes / 20)
	}
	if n := r.confirmSent(); n != 10 {
		t.Errorf("%d of ten small ones went at once", n)
	}
	r.pass(5 * time.Second)
	r.confirmSent()
	r.deliver(bytes)
	if r.deliver(bytes); r.confirmSent() != 2 {
		t.Error("they still go one at a time")
	}
}
