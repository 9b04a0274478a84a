package router

import (
	"bytes"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/lane"
)

func TestCallsWaitForALeaderAndGoInOrder(t *testing.T) {
	r := newRig(t)
	a, b := r.submit(call.Write, "a"), r.submit(call.Read, "b")
	r.lead(first, 1)
	sent := r.expectSent(first, "a", "b")
	r.answer(sent[1], call.Result{Reply: []byte("B")})
	r.answer(sent[0], call.Result{Reply: []byte("A")})
	r.answer(sent[0], call.Result{Reply: []byte("again")})
	if string(a.Reply) != "A" || string(b.Reply) != "B" || !r.shard.Idle() {
		t.Errorf("got %q and %q, and idle is %v", a.Reply, b.Reply, r.shard.Idle())
	}
}

func TestCallEndsInTimeWhereverItIs(t *testing.T) {
	r := newRig(t)
	unsent := r.submit(call.Write, "unsent")
	r.pass(call.Timeout)
	r.expect(unsent, call.Refused)

	r.lead(first, 1)
	write, read := r.submit(call.Write, "write"), r.submit(call.Read, "read")
	late := r.submit(call.Read, "late", func(c *call.Call) { c.Waited = time.Second })
	r.pass(call.Timeout - time.Second)
	if r.expect(late, call.Refused); write.ended {
		t.Fatal("a call was given up on early")
	}
	r.pass(time.Second)
	r.expect(write, call.Unknown)
	r.expect(read, call.Refused)
}

func TestDeadlineTravelsOnTheLeadersClockAndErrsEarly(t *testing.T) {
	r := newRig(t)
	r.lead(first, 1)
	r.submit(call.Write, "a")
	left := r.expectSent(first, "a")[0].Deadline - (r.now + skew)
	if left >= call.Timeout-replyMargin || left < call.Timeout*9/10 {
		t.Errorf("the leader was given %v", left)
	}
}

func TestReturnedCallsGoToTheNextLeaderFirst(t *testing.T) {
	r := newRig(t)
	r.lead(first, 1)
	r.submit(call.Write, "a")
	r.submit(call.Write, "b")
	sent := r.expectSent(first, "a", "b")
	r.shard.Receive(first, &Outcome{Number: sent[1].Number, Returned: true})
	r.submit(call.Write, "c")
	r.lead(second, 2)
	r.expectSent(second) // "a" might still run
	r.shard.Receive(first, &Outcome{Number: sent[0].Number, Returned: true})
	r.pass(tick)
	r.expectSent(second, "a", "b", "c")
}

func TestOnlyWhatIsSafeIsRepeatedAfterSilence(t *testing.T) {
	r := newRig(t)
	r.lead(first, 1)
	overtaken, plain := r.submit(call.Write, "overtaken", once), r.submit(call.Write, "plain")
	stale := r.submit(call.Read, "stale", otherStream)
	r.submit(call.Write, "once", once, otherStream)
	r.submit(call.Read, "read", otherStream)
	r.dispatched = nil
	r.lead(second, 2)
	r.pass(drainTime)
	r.expect(overtaken, call.Unknown)
	r.expect(plain, call.Unknown)
	r.expect(stale, call.Refused) // it would see the write behind it
	r.expectSent(second, "once", "read")
}

func TestAPipelineOfOnceWritesIsRepeatedInOrder(t *testing.T) {
	r := newRig(t)
	r.lead(first, 1)
	read := r.submit(call.Read, "read")
	for _, id := range []string{"a", "b", "c"} {
		r.submit(call.Write, id, func(c *call.Call) { c.Program.Once = []byte(id) })
	}
	r.dispatched = nil
	r.lead(second, 2)
	r.pass(drainTime)
	r.expect(read, call.Refused)
	for i, d := range r.expectSent(second, "a", "b", "c") {
		if got := string(bytes.Join(d.Call.Program.Successors, nil)); got != "cb"[:2-i] {
			t.Errorf("write %d must not run behind %q", i, got)
		}
	}
}

func TestRepeatSettlesItsStrayOnlyIfTheOutcomeIsStored(t *testing.T) {
	for _, c := range []struct {
		result call.Result
		want   call.Outcome
	}{
		{call.Result{Reply: []byte("+OK\r\n"), Remembered: true}, call.Answered},
		{call.Result{Reply: []byte("-ABORTED\r\n"), Remembered: true}, call.Answered},
		{call.Result{Reply: []byte("-OOM\r\n")}, call.Unknown},
		{call.Result{Outcome: call.Refused}, call.Unknown},
	} {
		r := newRig(t)
		r.lead(first, 1)
		write := r.submit(call.Write, "a", once)
		r.expectSent(first, "a")
		r.lead(second, 2)
		r.pass(drainTime)
		r.answer(r.expectSent(second, "a")[0], c.result)
		r.expect(write, c.want)
	}
}

// failOver has the local leader fall silent, and waits until another region is turned to.
func (r *rig) failOver() {
	r.lead(abroad, 1)
	r.pass(trustTime + electionTimeout)
}

func TestUnknownWriteBarsTheWayToOtherCells(t *testing.T) {
	r := newRig(t)
	r.lead(first, 1)
	start, stray := r.now, r.submit(call.Write, "stray")
	r.expectSent(first, "stray")
	r.failOver()
	r.expect(stray, call.Unknown)

	r.submit(call.Write, "next")
	r.submit(call.Write, "unrelated", otherStream)
	r.submit(call.Write, "last")
	r.pass(start + call.Timeout + strayTime - tick - r.now)
	r.expectSent(abroad, "unrelated")
	r.pass(tick)
	r.expectSent(abroad, "next", "last")
}

func TestWriteWaitsForTheRepeatAheadOfIt(t *testing.T) {
	r := newRig(t)
	r.lead(first, 1)
	r.submit(call.Write, "once", once)
	r.expectSent(first, "once")
	r.failOver()
	r.submit(call.Write, "next")
	r.answer(r.expectSent(abroad, "once")[0], call.Result{Remembered: true})
	r.expectSent(abroad, "next")
}

func TestBypassNeverLetsTheLocalCellGoBack(t *testing.T) {
	r := newRig(t)
	r.shard.route(false).choose(r.Now()) // which starts the wait for a local leader
	r.failOver()
	read, write := r.submit(call.Read, "read"), r.submit(call.Write, "write", otherStream)
	sent := r.expectSent(abroad, "read", "write")
	if sent[0].Call.Kind != call.StrongRead || !sent[0].Incidental {
		t.Errorf("the read was sent as %+v", sent[0])
	}
	r.answer(sent[0], call.Result{Seen: lane.Vector{5}})
	r.answer(sent[1], call.Result{Seen: lane.Vector{1, 9}})

	later := new(call.Call)
	if r.shard.TryRead(later); later.After != (lane.Vector{5, 9}) {
		t.Errorf("a later read must reflect only %v", later.After)
	}
	if r.pass(timing.Staleness); write.ended || read.ended {
		t.Error("a call was answered while the local cell could serve reads without what it shows")
	}
	r.pass(bypassTime - timing.Staleness)
	r.expect(read, call.Answered)
	r.expect(write, call.Answered)
}

func TestReadDoesNotOvertakeItsStream(t *testing.T) {
	r := newRig(t)
	r.lead(self, 1)
	write := r.submit(call.Write, "a")
	read := &call.Call{Request: call.Request{Stream: write.Stream, Partition: write.Partition}}
	if r.shard.TryRead(read) {
		t.Error("the read overtook the write")
	}
	if r.replica.requests[0].End(call.Result{}); !r.shard.TryRead(read) {
		t.Error("the read was held up by nothing")
	}
}

func TestFormerLeaderIsLeftACopyOfWhatIsGivenUpOn(t *testing.T) {
	r := newRig(t)
	r.lead(self, 1)
	write := r.submit(call.Write, "a")
	r.replica.term = cell.ServingTerm{}
	r.lead(second, 2)
	r.pass(call.Timeout)
	r.expect(write, call.Unknown)

	clear(write.Program.Commands[0][0])
	left := r.replica.requests[0]
	if word := left.Program.Commands[0][0]; string(word) != "a" {
		t.Errorf("the cell's copy became %q", word)
	}
	left.End(call.Result{})
	r.expect(write, call.Unknown)
}

func TestAnotherRoutersCallIsRunOnlyInItsTermAndInTime(t *testing.T) {
	r := newRig(t)
	r.lead(self, 2)
	for number, m := range []*Dispatch{
		{ServingTerm: cell.ServingTerm{Term: 1}, Deadline: r.now + time.Second},
		{ServingTerm: cell.ServingTerm{Term: 2}, Deadline: r.now},
		{ServingTerm: cell.ServingTerm{Term: 2}, Deadline: r.now + time.Second},
	} {
		if m.Number, m.Call.Kind = uint64(number), call.Write; !r.shard.Intercept(0, m, new(Outcome)) {
			r.shard.Receive(first, m)
		}
	}
	r.replica.requests[0].End(call.Result{Reply: []byte("+OK\r\n")})
	if o := r.outcomes; len(o) != 3 || !o[0].Returned || o[1].Result.Outcome != call.Refused || o[2].Number != 2 || string(o[2].Result.Reply) != "+OK\r\n" {
		t.Errorf("the outcomes were %+v", o)
	}
}

func TestBypassingWriteEndsOnceTheLocalLeaderHasRaisedItsFloor(t *testing.T) {
	r := newRig(t)
	r.shard.route(false).choose(r.Now())
	r.failOver()
	write := r.submit(call.Write, "write")
	r.answer(r.expectSent(abroad, "write")[0], call.Result{Seen: lane.Vector{1, 9}})
	if r.shard.Receive(first, &Floor{Positions: lane.Vector{5, 8}, Answer: true}); write.ended {
		t.Fatal("the write was confirmed while the local cell could serve reads without it")
	}
	r.shard.Receive(first, &Floor{Positions: lane.Vector{5, 9}, Answer: true})
	r.expect(write, call.Answered)
}

// An idle route asks nobody who leads, and its trust in a nearer region runs out first.
func TestAnotherRegionIsNotTakenForSilentBeforeItCouldAnswer(t *testing.T) {
	r := newRig(t)
	r.shard.route(false).choose(r.Now())
	r.failOver()
	r.submit(call.Read, "read")
	r.answer(r.expectSent(abroad, "read")[0], call.Result{})
	r.leaders[overseas] = 1
	r.pass(tick)
	clear(r.leaders)
	r.pass(trip + trustTime - 2*tick)
	write := r.submit(call.Write, "write")
	sent := r.expectSent(abroad, "write")
	r.pass(trip)
	r.answer(sent[0], call.Result{})
	r.pass(bypassTime + tick)
	r.expect(write, call.Answered)
}

func TestRouterThatHasJustStartedSoonTurnsToAnotherRegion(t *testing.T) {
	r := newRig(t)
	r.shard.started = r.now
	r.submit(call.Read, "read")
	r.lead(abroad, 1)
	r.pass(4 * locateInterval)
	r.expectSent(abroad, "read")
}

func TestAnAnswerHasTheStrainOfBothProcesses(t *testing.T) {
	for _, strains := range [][2]call.Strain{{10, 200}, {200, 10}} {
		r := newRig(t)
		r.lead(first, 1)
		r.strain = strains[0]
		c := r.submit(call.Write, "a")
		if r.answer(r.expectSent(first, "a")[0], call.Result{Strain: strains[1]}); c.Strain != 200 {
			t.Errorf("strains of %v make %d", strains, c.Strain)
		}
	}
}
