package sequencer

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/budget"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/engine"
)

// expensivePush appends many elements to a list.
var expensivePush = "RPUSH {here/u}l" + strings.Repeat(" v", 6000)

func TestExpensiveWriteHoldsUpOnlyItsPartition(t *testing.T) {
	r := newRig(t)
	r.write("RPUSH {here/u}l unconfirmed")
	r.write(expensivePush)
	r.write("RPUSH {here/u}l last")
	r.write("INCR here/neighbour")
	r.pass(10 * tick)
	r.expect(":1", ":1")
	r.work()
	r.expect(":6001", ":6002")
	r.confirm()
	r.write("LRANGE {here/u}l -2 -1")
	r.expect("*2 $1 v $4 last")
}

func TestExpensiveReadStandsOnlyWithTheWritesThatItSaw(t *testing.T) {
	r := newRig(t)
	r.write(expensivePush)
	r.work()
	r.s.CloseEntry()
	r.run(r.request(call.Read, "LPOS {here/u}l absent"+strings.Repeat(" RANK 1", 5000)))
	r.work()
	if r.expect(":6000", "$-1"); r.last.Position != 1 {
		t.Errorf("the read stands at %d", r.last.Position)
	}
}

func TestDraftIsDroppedIfItsPartitionLeavesOrItsTimeIsUp(t *testing.T) {
	r := newRig(t)
	r.write(expensivePush)
	r.pass(call.Timeout)
	r.expect(call.TooExpensive)
	clear(r.local[0].Program.Commands[0][0])
	r.write("LLEN {here/u}l")
	r.work()
	r.expect(":0")

	r.write(expensivePush)
	r.s.sendAway([]byte("here/u"), there, 0, nil)
	r.work()
	if r.expect(); len(r.confirm().Effects) > 100 {
		t.Error("the draft was committed behind the handoff")
	}
}

func TestHeavyWritesAreSpacedOutOnlyAmongNeighbours(t *testing.T) {
	heavy := "SET here/photo " + strings.Repeat("v", 8<<20)
	for _, neighbour := range []string{"", "INCR here/n"} {
		r := newRig(t)
		var longest time.Duration
		for range 5 {
			start := r.now
			for r.write(heavy); !slices.Contains(r.results, "+OK"); r.pass(tick) {
				if r.work(); r.now-start > call.Timeout {
					t.Fatalf("got %q", r.results)
				} else if neighbour != "" {
					r.write(neighbour)
				}
			}
			r.confirm()
			r.results, longest = nil, max(longest, r.now-start)
		}
		if rested := longest >= maxRest-tick; rested != (neighbour != "") {
			t.Errorf("beside %q, a write took up to %v", neighbour, longest)
		}
	}
}

func TestReplyIsNotBuiltPastTheBudget(t *testing.T) {
	r := newRig(t)
	r.write("SET here/k " + strings.Repeat("v", 1<<20))
	r.work()
	new(budget.Account).Settle(r.s.Budget, 1<<30)
	r.write("GETDEL here/k")
	r.write("EXISTS here/k")
	r.work()
	r.expect("+OK", r.s.Budget.Cause(), ":1")
}

func TestLocalReadThatIsTooLongForItsHomeMayBeSentAgain(t *testing.T) {
	r := newRig(t)
	long := "EXISTS" + strings.Repeat(" here/k", engine.MaxHomeSteps+1)
	r.run(r.request(call.Read, long))
	r.work()
	r.expect(tooLongForHome)
	strong := func(promoted bool) {
		m := r.request(call.StrongRead, long)
		m.Incidental, m.Request.Promoted = true, promoted
		r.run(m)
		r.proven++
		r.s.Proved()
		r.work()
	}
	strong(true) // as a plain read comes while its own cell is down
	r.expect(tooLongForHome)
	if strong(false); len(r.results) != 1 || !strings.HasPrefix(r.results[0], "-ERR transaction exceeds") {
		t.Errorf("a strong read got %q", r.results)
	}
}

func TestLongReadBehindAWriteHasTheLimitOfALocalOne(t *testing.T) {
	r := newRig(t)
	r.write("SET here/k v")
	read := r.request(call.Read, "EXISTS"+strings.Repeat(" here/k", engine.MaxHomeSteps+1))
	r.sequence++
	read.Sequence, read.Queued = r.sequence, true
	r.run(read)
	r.work()
	r.expect("+OK", ":100001")
}
