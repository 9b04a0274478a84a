package sim

import (
	"bytes"
	"testing"
)

// Only the slow node has the cell's log, so only it can be elected, and that takes it many turns.
func TestSlowNodeWithTheOnlyLogIsElected(t *testing.T) {
	t.Parallel()
	playOn(t, referenceLayout(), 10, func(w *world) {
		nodes := w.nodesIn(usEast)
		cure := w.slow(nodes[2], slowness{turn: 600 * millisecond})
		w.run(second)
		w.wipe(nodes[:2]...)()
		w.run(second)
		w.await(recoveryTime, func() string { return w.unready(w.nodes(), nodes[2]) })
		cure()
	})
}

// The others need hundreds of messages, and it cannot spend a turn or a read on each.
func TestSlowNodeWithTheOnlyLogBringsTheOthersUpToDate(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.limits.BatchBytes = 256
	for name, s := range map[string]slowness{"processor": {turn: 300 * millisecond}, "disk": {disk: 400 * millisecond}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playOn(t, l, scriptSeeds, func(w *world) {
				nodes := w.nodesIn(usEast)
				p := w.probe(w.gateway(usEast), w.homed(usEast, "user"), false)
				w.run(3 * second)
				w.stop(p)
				cure := w.slow(nodes[0], s)
				w.wipe(nodes[1:]...)()
				w.run(second)
				w.await(recoveryTime, func() string { return w.unready(w.nodes(), nodes[0]) })
				cure()
			})
		})
	}
}

// A member that restarts knows only its checkpoint to be committed, but has far more.
func TestRestartedMemberIsSentOnlyWhatItLacks(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.limits.BatchBytes, l.limits.CheckpointInterval = 256, 20*second
	playOn(t, l, scriptSeeds, func(w *world) {
		leader, member := w.nodesIn(usEast)[0], w.nodesIn(usEast)[2]
		w.run(20 * second) // for a first checkpoint
		p := w.probe(w.gateway(usEast), w.homed(usEast, "early"), false)
		w.run(5 * second)
		w.stop(p)
		w.run(second)
		restart := w.kill(member)
		for range 5 {
			w.must(w.write(w.gateway(usEast), w.homed(usEast, "user")))
		}
		resent := 0
		w.network.eavesdrop = func(from, to *process, frame []byte) {
			if from == leader && to == member && bytes.Contains(frame, []byte("early")) {
				resent++
			}
		}
		defer w.slow(leader, slowness{disk: 20 * millisecond})() // or its first read would outrun the member's answer
		restart()
		w.run(second)
		w.await(recoveryTime, w.unsettled)
		w.expect(resent == 0, "%d frames had entries that the member held", resent)
	})
}

// It cannot keep the lead while both others are rebuilt, and they gave up on each read that took a second.
func TestSlowDiskWithTheOnlyDataRebuildsTheOthers(t *testing.T) {
	t.Parallel()
	playOn(t, crampedLayout(), scriptSeeds, func(w *world) {
		nodes := w.nodesIn(usEast)
		w.populate(150)
		w.run(5 * second)
		cure := w.slow(nodes[2], slowness{disk: 1500 * millisecond})
		w.wipe(nodes[:2]...)()
		w.run(second)
		w.await(recoveryTime, func() string { return w.unready(w.nodes(), nodes[2]) })
		w.expect(w.coverage["the rebuild has lost its source, and will start again"] == 0, "a rebuild began again")
		cure()
	})
}
