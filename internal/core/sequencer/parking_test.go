package sequencer

import (
	"maps"
	"testing"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
)

// expensiveIncrement is a write that reads a counter, and needs a draft.
func (r *rig) expensiveIncrement() {
	m := r.request(call.Write, expensivePush)
	m.Request.Program.Mode = command.Atomic
	m.Request.Program.Commands = append(m.Request.Program.Commands, [][]byte{[]byte("INCR"), []byte("{here/u}n")})
	r.run(m)
}

func TestPartitionStaysInOrderAfterItsQueueWasEmptied(t *testing.T) {
	for name, empty := range map[string]func(*rig){
		"by time":      func(r *rig) { r.now += call.Timeout; r.s.Tick(r.now) },
		"by declining": func(r *rig) { r.s.DeclineLocal() },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.write(expensivePush)
			empty(r) // and the turn ends before Advance
			r.results = nil
			r.expensiveIncrement()
			r.expect()
			r.write("INCR {here/u}n")
			r.expect()
			r.work()
			r.expect("*2 :6000 :1", ":2")
			if len(r.s.parked.queues)+len(r.s.drafts) > 0 {
				t.Errorf("%d queues and %d drafts are left", len(r.s.parked.queues), len(r.s.drafts))
			}
		})
	}
}

func TestCommitVoidsADraftThatItHasOvertaken(t *testing.T) {
	r := newRig(t)
	r.expensiveIncrement()
	parked := maps.Clone(r.s.parked.queues)
	clear(r.s.parked.queues) // as a mistake in the parking might
	r.write("INCR {here/u}n")
	r.expect(":1")
	r.s.parked.queues = parked
	r.work()
	r.expect("*2 :6000 :2")
}
