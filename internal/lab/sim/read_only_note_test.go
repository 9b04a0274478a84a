package sim

import (
	"testing"

	"github.com/homestead-db/homestead/internal/lab/history"
	"github.com/homestead-db/homestead/internal/lab/knownbug"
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

// The write's other holders have lost their disks, and an operator has given those up.
func TestARecoveryWaitsForAWriteBehindAReadOnlyNote(t *testing.T) {
	t.Parallel()
	playPast(t, 3, func(s *past, west, east []*process) {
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
		s.expect(s.wait(s.read(s.gateway(usEast), s.user, history.Session)).Outcome == history.Refused, "old data was served")
		west[0].readOnlyNote = false
		s.obey()
	})
}

func TestReadOnlyNotesInTwoRegionsHoldUpNoRecovery(t *testing.T) {
	t.Parallel()
	served := true
	playPast(t, 3, func(s *past, west, east []*process) {
		s.run(3 * second) // so that every member has every entry
		restart := s.reboot(s.nodes()...)
		west[0].readOnlyNote, east[0].readOnlyNote = true, true
		restart()
		s.run(30 * second)
		served = s.wait(s.read(west[1], s.user, history.Session)).Outcome == history.OK && served
		west[0].readOnlyNote, east[0].readOnlyNote = false, false
	})
	knownbug.Expect(t, "two-read-only-notes-stop-every-region", func(t testing.TB) {
		if !served {
			t.Error("the shard waits until a note can be written")
		}
	})
}
