package group

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/core/health"
)

func TestABusyLeadersLateProbesDoNotPassForACut(t *testing.T) {
	const began = time.Minute
	for own, want := range map[health.Fitness]time.Duration{
		{}: verdictTime, {Reachable: 2}: timing.Silence,
		{Reachable: 2, Busy: true}: timing.LaneLease, {Reachable: 2, Busy: true, Strained: true}: timing.Steady,
	} {
		own.Reached = own.Reachable
		g, p := &Group{machine: idleMachine{}, leader: &leader{reach: health.Reach{LostAt: began}}}, &peer{fitness: health.Fitness{Reached: 3, Reachable: 3}}
		now := began
		for p.heardAt = now; g.ailment(own, p, now) == "" && now < 2*began; p.heardAt = now {
			now += timing.Heartbeat
		}
		if now-began != want {
			t.Errorf("with %+v, it hands over after %v", own, now-began)
		}
	}
}

func TestAStrainedFollowerWaitsLongerForItsLeader(t *testing.T) {
	wait := func(strained bool) time.Duration {
		r := newReplica(t)
		r.fitness.Strained = strained
		r.welcome(1, 5, Point{})
		r.welcome(2, 5, Point{})
		r.Receive(1, &Heartbeat{Term: 5, Ticket: r.nonce(), Members: founders})
		heardAt := r.now
		for ; !r.agreed(raftpb.MsgPreVote) && r.now-heardAt < time.Second; r.now += time.Millisecond {
			r.Tick()
			r.Advance()
			r.sync()
		}
		return r.now - heardAt
	}
	if usual, strained := wait(false), wait(true); strained != usual+3*timing.Heartbeat {
		t.Errorf("it campaigns after %v, and when strained after %v", usual, strained)
	}
}
