package sequencer

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/inflight"
)

func TestAFullWindowHoldsUpOnlyBulkyWrites(t *testing.T) {
	r := newRig(t)
	r.write("SET here/photo " + strings.Repeat("v", 8<<20))
	r.write("SET here/other " + strings.Repeat("v", 8<<20))
	r.work()
	r.write("INCR here/n")
	r.expect("+OK", ":1")
	r.confirm()
	r.expect("+OK")
}

func TestWritesCountAsWhatTheyAddAndPartitionsTakeTurns(t *testing.T) {
	value := strings.Repeat("v", 100<<10)
	r := newRig(t)
	r.write("SET {here/u}a " + value)
	r.confirm()
	r.results = nil
	for range 100 {
		r.write("COPY {here/u}a {here/u}b REPLACE")
	}
	r.write("SET here/neighbour " + value)
	if r.confirm(); len(r.results) > 4 {
		t.Errorf("%d writes were ordered at once", len(r.results))
	}
	r.results = nil
	if r.s.Advance(); slices.Index(r.results, "+OK") != 1 {
		t.Errorf("the neighbour's turn is not the second of %v", r.results)
	}
	for range 30 {
		r.confirm()
		r.s.Advance()
	}
	if len(r.results) != 101-4 {
		t.Errorf("%d writes have followed", len(r.results))
	}
}

// fill leaves no room for any write.
func (r *rig) fill() {
	for range 200 {
		r.write("SET here/filler " + strings.Repeat("v", 3000))
	}
	r.results = nil
}

// Reads behind a write leave their replies in the lane, or waiting for it. Without a
// bound, one short pipeline could fill the memory of every replica.
func TestAFullWindowHoldsUpAllThatWouldAddToItAndNothingElse(t *testing.T) {
	r := newRig(t)
	r.fill()
	fillers := r.parked()
	r.write("INCR here/a")
	logged := r.request(call.Read, "EXISTS here/b")
	logged.Sequence = 1
	r.run(logged)
	r.run(r.request(call.Read, "STRLEN here/c"))
	r.expect(":0")
	r.pass(call.Timeout)
	if refused := slices.DeleteFunc(r.results, func(s string) bool { return s != r.s.room.Cause() }); len(refused) != fillers+2 || r.parked() > 0 {
		t.Errorf("%d calls were refused, and %d are left", len(refused), r.parked())
	}
}

func TestLaggingRegionsLeaveLessRoom(t *testing.T) {
	ordered := func(lag time.Duration) int {
		r := newRig(t)
		r.lag = lag
		r.pass(tick)
		for range 200 {
			r.write("SET here/filler " + strings.Repeat("v", 3000))
		}
		return len(r.results)
	}
	if usual, lagging := ordered(inflight.LaggingDelay), ordered(2*inflight.LaggingDelay); lagging == 0 || lagging > usual*2/3 {
		t.Errorf("%d writes were ordered, and %d while the others lagged", usual, lagging)
	}
}

func TestTheRestOfARoundFollowsARefusal(t *testing.T) {
	r := newRig(t)
	write := func(round call.Round, text string) {
		m := r.request(call.Write, text)
		m.Request.Round = round
		r.run(m)
	}
	r.fill()
	write(1, "INCR here/n")
	r.pass(call.Timeout)
	r.confirm()
	r.results = nil
	write(1, "INCR here/n")
	write(1, "INCR here/other")
	write(2, "INCR here/n")
	write(0, "INCR here/n")
	r.expect(call.BehindRefusal, ":1", ":1", ":2")
}
