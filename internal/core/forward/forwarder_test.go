package forward

import (
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
)

func TestOwnWriteEndsOnceItsEntryIsApplied(t *testing.T) {
	r := newRig(t, here)
	write := r.submit(call.Write, 1, "a")
	m := response(r.expectSent("a")[0], 5, 0)
	m.Reply, m.Remembered = []byte("+OK\r\n"), true
	r.Ran(m)
	clear(m.Reply)
	r.Applied(here, 4, nil)
	r.expectEnded()
	r.Applied(here, 5, nil)
	r.expectEnded("a")
	if string(write.Reply) != "+OK\r\n" || !write.Remembered || write.Seen[here] != 5 || write.Trip != testTrip || r.Len() != 0 {
		t.Errorf("the result is %+v, and %d calls remain", write.Result, r.Len())
	}
}

func TestWriteWithoutAReceiptFollowsItsPartition(t *testing.T) {
	r := newRig(t, there)
	for _, name := range []string{"a", "b", "c"} {
		r.submit(call.Write, 1, name)
	}
	sent := r.expectSent("a", "b", "c")
	r.header.Lane, r.header.Moves = here, 1
	r.Applied(there, 1, []call.Receipt{{ID: sent[0].ID}})
	r.HandedOff(there, []byte("user"))
	r.submit(call.Write, 1, "d")
	r.expectEnded("a")
	if m := r.expectSent("b", "c", "d")[0]; m.Lane != here || m.Moves != 1 {
		t.Errorf("it was sent as %+v", m)
	}
}

func TestNewTenureIsSentWhatTheLastDidNotRun(t *testing.T) {
	r := newRig(t, there)
	r.submit(call.Write, 1, "a")
	old := r.expectSent("a")[0]
	r.Opened(there, lane.Point{Position: 9})
	if m := r.expectSent("a")[0]; m.Tenure != 9 || m.Sequence != 1 {
		t.Errorf("it was sent as %+v", m)
	}
	r.Receive(response(old, 0, 1))
	r.expectEnded()
}

func TestFormerLeaderKeepsOnlyWhatTheLaneWillSettle(t *testing.T) {
	r := newRig(t, there)
	r.submit(call.Write, 1, "written")
	r.submit(call.Write, 1, "lost")
	r.submit(call.StrongRead, 2, "read")
	r.submit(call.Write, 2, "held")
	sent := r.expectSent("written", "lost", "read")
	r.Serve(nil)
	r.expectEnded("read returned", "held returned")
	r.pass(time.Second)
	r.Applied(there, 1, []call.Receipt{{ID: sent[0].ID}})
	r.Opened(there, lane.Point{Position: 2})
	r.expectEnded("written", "lost returned")
	r.expectSent()
}

func TestOnlyAWriteThatWasSentEndsAsUnknown(t *testing.T) {
	r := newRig(t, there)
	r.submit(call.Write, 1, "sent")
	r.lanes[there].Open = false
	r.Advance()
	r.submit(call.Write, 1, "held")
	r.pass(call.Timeout - testTick)
	r.expectEnded()
	r.pass(testTick)
	r.expectEnded("sent unknown", "held refused")
}

func TestHeldCallCostsNothingUntilItsLaneChanges(t *testing.T) {
	r := newRig(t, there)
	r.lanes[there].Open = false
	r.submit(call.Write, 1, "a")
	r.submit(call.Write, 1, "b")
	for range 100 {
		r.lanes[here].Applied++
		r.pass(testTick)
	}
	if r.lookups != 1 {
		t.Errorf("the held calls were tried %d times", r.lookups)
	}
	r.lanes[there].Open = true
	r.expectSent("a", "b")
}

func TestIsolationRefusesHeldCallsAtOnce(t *testing.T) {
	r := newRig(t, there)
	r.lanes[there].Open = false
	r.submit(call.Write, 1, "a")
	r.cutOff = true
	r.pass(testTick)
	r.expectEnded("a refused")
}

func TestLostRequestsAreRepeatedInOrder(t *testing.T) {
	r := newRig(t, there)
	for _, name := range []string{"a", "b", "c"} {
		r.submit(call.Write, 1, name)
	}
	r.Applied(there, 1, []call.Receipt{{ID: r.expectSent("a", "b", "c")[0].ID}})
	r.pass(testTrip + resendTime)
	if sent := r.expectSent("b", "c"); sent[0].Sequence != 2 || sent[1].Sequence != 3 || sent[1].Floor != 2 {
		t.Errorf("they were repeated as %+v", sent)
	}
}

func TestWriteWaitsForAReadThatMayBeAskedAgain(t *testing.T) {
	r := newRig(t, there)
	r.submit(call.StrongRead, 1, "first")
	r.submit(call.Write, 1, "write")
	r.submit(call.Read, 1, "last")
	r.Receive(response(r.expectSent("first")[0], 0, 1))
	if sent := r.expectSent("write", "last"); !sent[1].Logged() {
		t.Error("the read behind the write will have no receipt")
	}
}

func TestReadThatRanBeforeTheOneAheadIsAskedAgain(t *testing.T) {
	r := newRig(t, there)
	r.submit(call.StrongRead, 1, "a")
	r.submit(call.StrongRead, 1, "b")
	sent := r.expectSent("a", "b")
	r.Receive(response(sent[1], 0, 1))
	r.Receive(response(sent[0], 0, 2))
	r.pass(2 * testTick)
	r.expectEnded("a")
	r.Receive(response(r.expectSent("b")[0], 0, 3))
	r.expectEnded("b")
}

func TestResponseIsNotPassedOnWhileLocalReadsCouldMissIt(t *testing.T) {
	r := newRig(t, there)
	read := r.submit(call.StrongRead, 1, "a")
	r.Receive(response(r.expectSent("a")[0], 7, 1))
	r.pass(responseTimeout - testTick)
	r.expectEnded()
	r.pass(testTick)
	if r.expectEnded("a"); r.floors[there] != 7 || read.Seen[there] != 7 {
		t.Errorf("the floors are %v, and the session has seen %v", r.floors, read.Seen)
	}
}

func TestReadWaitsForTheLocalCopyAndThenAsksTheHome(t *testing.T) {
	r := newRig(t, there)
	r.reading = Behind
	r.submit(call.Read, 1, "patient")
	r.reading, r.lanes[there].Applied = Answered, 1
	r.expectEnded("patient")

	r.reading = Behind
	r.submit(call.Read, 1, "detour")
	r.pass(readTimeout - testTick)
	r.expectSent()
	r.pass(testTick)
	r.expectSent("detour")
}

func TestTokenIsRefusedOnlyByACopyThatHasCaughtUp(t *testing.T) {
	r := newRig(t, there)
	r.reading = Behind
	read := r.submit(call.Read, 1, "a")
	read.After[there] = 5
	r.lanes[there].FreshUntil = r.now + timing.Staleness
	r.expectEnded()
	r.lanes[there].FreshUntil++
	if r.expectEnded("a"); string(read.Reply) != "-"+call.TokenAhead+"\r\n" {
		t.Errorf("got %q", read.Reply)
	}
}

func TestColdReadKeepsItsPlaceAndMayBeOutlived(t *testing.T) {
	r := newRig(t, here)
	r.reading = Cold
	read := r.submit(call.Read, 1, "read")
	r.submit(call.Write, 1, "write")
	r.expectSent()
	r.finishBg(Answered, call.Result{Reply: []byte("v")})
	r.expectEnded("read")
	if r.expectSent("write"); string(read.Reply) != "v" {
		t.Errorf("got %q", read.Reply)
	}

	r.submit(call.Read, 2, "slow")
	r.pass(call.Timeout)
	r.expectEnded("write unknown", "slow refused")
	r.finishBg(Answered, call.Result{})
	r.expectEnded()
}

func TestAHomeWithoutItsLeaseTakesNoWrite(t *testing.T) {
	r := newRig(t, here)
	r.lanes[here].Leased = false
	r.submit(call.Write, 1, "a")
	r.expectSent()
	r.pass(call.Timeout)
	r.expectEnded("a refused")
	r.submit(call.Write, 2, "b")
	r.lanes[here].Leased = true
	r.expectSent("b")
}
