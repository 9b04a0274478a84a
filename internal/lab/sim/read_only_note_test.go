package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/lab/history"
)

func TestAReadOnlyNoteHoldsUpNoRecovery(t *testing.T) {
	t.Parallel()
	for member := range 3 {
		playPast(t, 3, func(s *past, west, _ []*process) {
			restart := s.reboot(s.nodes()...)
			west[member].readOnlyNote = true
			restart()
			s.confirm()
			west[member].readOnlyNote = false
		})
	}
}

// leaveAWriteBehindAReadOnlyNote confirms one that only west[0] keeps. Its other holders lose their disks, and an operator gives those up.
func (s *past) leaveAWriteBehindAReadOnlyNote(west, east []*process) {
	restart := s.reboot(others(s.nodes(), west[0], west[1], east[0], east[1])...)
	s.confirm()
	s.watch.stopped, s.receipts = true, nil
	restart = all(restart, s.reboot(west[0]))
	west[0].readOnlyNote = true
	s.boot((*process).emptied, west[1], east[0], east[1])
	restart()
	for range 15 {
		s.run(second)
		s.giveOrders()
	}
}

func TestARecoveryWaitsForAWriteBehindAReadOnlyNote(t *testing.T) {
	t.Parallel()
	playPast(t, 3, func(s *past, west, east []*process) {
		s.leaveAWriteBehindAReadOnlyNote(west, east)
		s.expect(s.wait(s.read(s.gateway(usEast), s.user, history.Session)).Outcome == history.Refused, "old data was served")
		west[0].readOnlyNote = false
		s.obey()
	})
}

// The same, but the write's last holder then restarts without its folder, which nobody has given up.
func TestAMemberThatLosesItsFolderWhileItStandsAsideHasForgotten(t *testing.T) {
	t.Parallel()
	playPast(t, 3, func(s *past, west, east []*process) {
		s.leaveAWriteBehindAReadOnlyNote(west, east)
		last := s.boot((*process).emptied, west[0])
		s.run(10 * second)
		s.expect(s.wait(s.read(s.gateway(usEast), s.user, history.Session)).Outcome == history.Refused, "old data was served")
		west[0].readOnlyNote = false
		s.boot(last, west[0])
		s.obey()
	})
}

func setNotes(readOnly bool, nodes ...*process) {
	for _, p := range nodes {
		p.readOnlyNote = readOnly
	}
}

func TestReadOnlyNotesInTwoRegionsHoldUpNoRecovery(t *testing.T) {
	t.Parallel()
	for _, regions := range []int{2, 3} {
		playPast(t, regions, func(s *past, west, east []*process) {
			s.run(3 * second) // so that every member has every entry
			restart := s.reboot(s.nodes()...)
			setNotes(true, west[0], east[0])
			restart()
			s.confirm()
			setNotes(false, west[0], east[0])
		})
	}
}

// The third region is dark, so that only the other of the two can record the order.
func TestACellWithAReadOnlyNoteWitnessesAVouch(t *testing.T) {
	t.Parallel()
	playPast(t, 3, func(s *past, west, east []*process) {
		s.run(3 * second)
		back, restart := s.reboot(s.nodesIn(euWest)...), s.reboot(slices.Concat(west, east)...)
		setNotes(true, west[0], east[0])
		restart()
		s.run(6 * second)
		s.command(usWest, call.Request{Kind: call.Vouch})
		s.command(usEast, call.Request{Kind: call.Vouch})
		s.confirm()
		setNotes(false, west[0], east[0])
		back()
	})
}

// The member's log has a record more than the others', and no write. If its cell recorded
// another region's recovery, it would forget that when the member returns.
func TestACellHelpsNoOtherWhileTheBestLogStandsAside(t *testing.T) {
	t.Parallel()
	playPast(t, 2, func(s *past, west, east []*process) {
		s.run(3 * second)
		var ahead []*process
		restart := func() {}
		for _, cell := range [][]*process{west, east} {
			p := s.leader(cell[0].node.Region)
			ahead, restart = append(ahead, p), all(restart, s.reboot(others(cell, p)...))
			p.life.deliver(p.life.host.Prepare(&call.Call{Request: call.Request{Kind: call.Undrain}, Done: func(*call.Call) {}}))
		}
		s.run(50 * millisecond)
		restart = all(restart, s.reboot(ahead...))
		setNotes(true, ahead...)
		clear(s.coverage)
		restart()
		s.run(10 * second)
		s.expect(s.coverage["the cell has recovered"] == 0, "a cell has recovered")
		setNotes(false, ahead[0])
		s.confirm()
		setNotes(false, ahead[1])
	})
}

// The power fails amid writes. Any machines start with read-only notes, which are mended one by one amid the recovery.
// The last write's holders may meanwhile lack their folders.
func TestAnyNotesAreReadOnly(t *testing.T) {
	t.Parallel()
	first, last := flaggedSeeds(t, 8)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l := referenceLayout()
			l.regions, l.limits.CheckpointInterval = 2+int(seed%3), pick(newRandom(seed), 2*second, 1000*second)
			playPastSeed(t, l, seed, func(s *past) {
				for range 3 {
					s.drawReadOnlyNotes()
				}
			})
		})
	}
}

func (s *past) drawReadOnlyNotes() {
	var stuck, lagging, missing []*process
	for _, p := range s.nodes() {
		if cell := s.shuffled(s.nodesIn(p.node.Region)); p == s.nodesIn(p.node.Region)[0] {
			stuck = append(stuck, cell[:pick(s.random, 0, 1, 1, 1, 2)]...)
			lagging = append(lagging, s.shuffled(cell)[:s.random.IntN(2)]...)
			missing = append(missing, s.shuffled(cell)[:pick(s.random, 0, 0, 1, 2)]...)
		}
	}
	restart := s.reboot(lagging...)
	s.confirm()
	for range s.random.IntN(4) {
		s.write(s.gateway(pick(s.random, usWest, usEast)), "other")
	}
	s.run(s.between(0, 150*millisecond))
	restart = all(restart, s.reboot(others(s.nodes(), lagging...)...))
	setNotes(true, stuck...)
	last := s.boot((*process).emptied, missing...)
	restart()
	s.run(s.between(3*second, 5*second))
	for _, p := range s.shuffled(stuck) {
		s.read(s.gateway(pick(s.random, usWest, usEast)), s.user, history.Session)
		s.run(s.between(0, second))
		if p.readOnlyNote = false; s.chance(0.3) {
			s.reboot(pick(s.random, s.nodes(), s.nodesIn(p.node.Region), stuck)...)()
		}
	}
	s.run(8 * second)
	if s.unsettled() != "" {
		s.boot(last, missing...)
	}
	s.confirm()
	s.await(recoveryTime, s.unplaced)
	s.settle()
}
