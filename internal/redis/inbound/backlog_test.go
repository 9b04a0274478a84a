package inbound

import (
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

// A packet is a source that has just that.
type packet []byte

func (p packet) Fill(buf []byte) (int, error) { return copy(buf, p), poll.ErrWouldBlock }
func (packet) Midway() bool                   { return false }
func (packet) Age() time.Duration             { return 0 }

func TestAStallThatLeavesTimeToAnswerShedsNothing(t *testing.T) {
	const roomTimeout = time.Second
	var b Backlog
	for now := time.Duration(0); now < roomTimeout; now += 10 * time.Millisecond {
		b.Add(make([]byte, 100), now)
		if b.Judge(false, now); b.Shedding(now) && now < timing.Failover {
			t.Fatalf("it sheds load after %v", now)
		}
	}
	if !b.Stale(roomTimeout) {
		t.Error("it lets its requests run out of time")
	}
}

func TestLiveTrafficIsNoBatchAfterAStall(t *testing.T) {
	const step = 10 * time.Millisecond
	for _, live := range []bool{true, false} {
		var b Backlog
		now := time.Hour
		b.freshAt, b.Arrived = now, now+time.Second
		for end := now + time.Second; live && now < end; now += step {
			b.count(100, now)
			b.YieldsSeats(true, now)
		}
		now += 300 * time.Millisecond
		b.Add(make([]byte, 2*ReadBytes), now)
		if b.Judge(false, now); b.YieldsSeats(true, now) == live {
			t.Errorf("live is %v, and so is whether it yields", live)
		}
		if now += 3 * time.Second; !b.YieldsSeats(true, now) {
			t.Error("a connection that stays deep does not yield")
		}
	}
}

func TestOnlyLiveTrafficCountsAsAFlood(t *testing.T) {
	const step = 10 * time.Millisecond
	for _, client := range []struct {
		name         string
		bytesPerStep int
		sendsFor     time.Duration
		shed         bool
	}{
		{"a batch", MinAheadBytes / 4, 2 * step, false},
		{"a stream", MinAheadBytes / 8, time.Hour, false},
		{"live traffic", 100, time.Hour, true},
		{"live traffic that fills the backlog in the end", MinAheadBytes / 80, time.Hour, true},
	} {
		var b Backlog
		now := time.Duration(0)
		for ; now < 5*time.Second; now += step {
			if b.bytes >= b.limit() { // a little is served
				b.bytes -= len(b.arrivals.Pop().bytes)
			}
			if now < client.sendsFor {
				b.Add(make([]byte, client.bytesPerStep), now)
			}
			b.Judge(b.bytes >= b.limit(), now)
		}
		if b.Stale(now) != client.shed {
			t.Errorf("%s: shed is %v", client.name, !client.shed)
		}
	}
}

func TestABatchOnASlowLinkIsNoFlood(t *testing.T) {
	const step, packetBytes = 10 * time.Millisecond, 1448
	request := "*3\r\n$3\r\nSET\r\n$4\r\nuser\r\n$8\r\nsomewhat\r\n"
	sent := []byte(strings.Repeat(request, 20_000))
	for name, c := range map[string]struct {
		bytesPerStep int
		shed         bool
	}{
		"a batch, in packets": {packetBytes, false},
		"live traffic":        {packetBytes / len(request) * len(request), true},
	} {
		var b Reader
		now, rest := time.Duration(0), sent
		for ; now < 3*FloodTime; now, rest = now+step, rest[c.bytesPerStep:] {
			b.Source = packet(rest[:c.bytesPerStep])
			b.ReadAhead(make([]byte, ReadBytes), ReadBytes, func() bool { return true }, now)
			b.Judge(false, now)
		}
		if b.Stale(now) != c.shed {
			t.Errorf("%s: shed is %v", name, !c.shed)
		}
	}
}

// Its backlog would be full at once, and it would pass for a stream, which is never shed.
func TestAGreetingDoesNotSizeABacklog(t *testing.T) {
	const greeting, request = 14, 200
	var b Backlog
	b.Ran(greeting)
	for range 20 {
		b.Ran(request)
	}
	if held := b.limit() / request; held < aheadRequests*9/10 {
		t.Errorf("it holds %d requests", held)
	}
}

func TestARunOfShortRequestsDoesNotShrinkTheBacklog(t *testing.T) {
	var b Backlog
	for range 1000 {
		b.Ran(200)
	}
	usual := b.limit()
	for range 20 {
		b.Ran(30)
	}
	if usual != 200*aheadRequests || b.limit() < usual*9/10 {
		t.Errorf("the limit went from %d to %d", usual, b.limit())
	}
}

func TestOnlyLiveTrafficThatLagsGetsLongerTurns(t *testing.T) {
	overtime := func(lag time.Duration, wrote, stream bool) time.Duration {
		b := Backlog{Stream: stream}
		b.Add([]byte("PING\r\n"), lag)
		return b.Overtime(wrote)
	}
	if overtime(0, false, false) != 0 || overtime(time.Second, false, true) != 0 {
		t.Error("a batch or a stream holds others up")
	}
	if reader, writer := overtime(time.Second, false, false), overtime(time.Second, true, false); reader != readersOvertime || writer != writersOvertime {
		t.Errorf("a reader gets %v, and a writer %v", reader, writer)
	}
}

func TestAFloodLeavesNothingToWait(t *testing.T) {
	const arrived = time.Hour
	for _, flooded := range []bool{false, true} {
		b := Backlog{Arrived: arrived, Flooded: flooded}
		if now := arrived + 2*floodStaleTime; b.Stale(now) || !b.MayWait(false, now) {
			t.Errorf("flooded is %v, and a connection that keeps up is refused", flooded)
		}
		b.Shed(arrived)
		if b.MayWait(false, arrived) == flooded || b.Stale(arrived+2*floodStaleTime) != flooded {
			t.Errorf("flooded is %v, and so is whether one that sheds may wait", flooded)
		}
	}
}

func TestAClientThatGoesOnSendingSentNoBatch(t *testing.T) {
	b := Backlog{Arrived: time.Hour}
	if b.Add([]byte("GET"), b.Arrived+FloodTime); b.Live() {
		t.Error("a batch is taken for live traffic")
	}
	if b.Add([]byte(" k"), b.Arrived+StallTime); !b.Live() {
		t.Error("live traffic is taken for a batch")
	}
}
