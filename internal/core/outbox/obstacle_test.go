package outbox

import (
	"errors"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
)

func TestOnlyAStepThatIsToBlameGivesWay(t *testing.T) {
	const never = time.Hour
	for err, want := range map[error]time.Duration{
		errors.New("the write is too large for the link to other regions"): tooLargeTime,
		Refusal("ERR stored value is damaged"):                             tooLargeTime,
		errors.New(call.TooExpensive):                                      tooSlowTime,
		errors.New(call.LaneFull):                                          never,
		Refusal("DISKFULL the disks of west are nearly full"):              never,
		Refusal("EARLY an earlier batch has yet to arrive"):                never,
	} {
		var o obstacle
		for range 2 { // the lesser step fails too, so it starts again
			var spent time.Duration
			for ; !o.givesWay && spent < never; spent += time.Second {
				o.note(err, time.Second-retryPause)
			}
			if o.note(err, 0); spent < want || spent > want+time.Second {
				t.Errorf("%v: it gave way after %v, not %v", err, spent, want)
			}
		}
	}
}

func TestShardsThatAreDownLeaveRoomForOthersSends(t *testing.T) {
	r, shared := room{defaultHeldBytes, 64}, new(line)
	if !r.allows(shared, 0, defaultHeldBytes) || r.allows(shared, defaultHeldBytes/8, defaultHeldBytes) || r.allows(shared, 0, 2*defaultHeldBytes) {
		t.Error("a route has no share of its own, or an endless one")
	}
}

func TestAStepThatTimesOutGivesWayOnlyIfItsProbesSucceed(t *testing.T) {
	timeout := errors.New(call.Unconfirmed)
	var o obstacle
	for range 1000 {
		o.noteHeavy(timeout, call.Timeout)
	}
	if o.noteHeavy(nil, 0); o.givesWay || o.probes {
		t.Fatal("the step is not tried again after an outage")
	}
	o.noteHeavy(nil, 0)
	var spent time.Duration
	for ; !o.givesWay && spent < time.Hour; spent += call.Timeout + 2*retryPause {
		o.noteHeavy(timeout, call.Timeout)
		o.noteHeavy(nil, 0)
	}
	if spent < tooSlowTime || spent > tooSlowTime+5*time.Second {
		t.Errorf("it gave way after %v", spent)
	}
}
