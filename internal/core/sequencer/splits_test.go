package sequencer

import (
	"fmt"
	"testing"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/mobility"
	"github.com/homestead-db/homestead/internal/core/split"
)

func TestALaneStopsWithTheEntryThatClosesItsSlots(t *testing.T) {
	r := newRig(t)
	var keys [2]string // one that stays, and one that moves
	for i := 0; keys[0] == "" || keys[1] == ""; i++ {
		name := fmt.Sprint("here/", i)
		keys[2*int(partition.Slot([]byte(name)))/topology.Slots] = "{" + name + "}"
	}
	moving := partition.Of([]byte(keys[1]))
	pin := r.request(call.Move, "HS.MOVE "+keys[1]) // which gives it a header
	r.run(pin)
	step := split.Step{Op: split.Depart, Departure: split.Departure{Child: 1, Phase: split.Closed}}
	closing := r.request(call.Write, "a step")
	closing.Request = &step.Call(r.s.Cluster, 0, 0).Request
	r.run(closing)
	r.work()
	r.s.CloseEntry()
	head := r.Head()
	r.s.Vacate(moving)
	r.s.sendAway(moving, there, mobility.Ordered, nil)
	if r.s.CloseEntry(); r.Head() != head {
		t.Error("a header has changed after the close")
	}
	r.results = nil
	r.write("INCR " + keys[0])
	r.write("INCR " + keys[1])
	r.work()
	r.expect(":1", split.Moving)
}
