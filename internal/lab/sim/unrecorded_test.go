package sim

import (
	"reflect"
	"testing"

	"github.com/homestead-db/homestead/internal/core/host"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/relay"
)

// dropSecondRounds has nodes hear only the first round of any recovery.
func (w *world) dropSecondRounds(nodes ...*process) (heal func()) {
	set := func(ignores func(host.Event) bool) {
		for _, p := range nodes {
			p.ignores = ignores
		}
	}
	set(func(e host.Event) bool {
		letter := reflect.ValueOf(e).FieldByName("message").Elem()
		if !letter.IsValid() || letter.Type() != reflect.TypeFor[*relay.Envelope]() {
			return false
		}
		body := letter.Elem().FieldByName("Body").Elem()
		return body.Type() == reflect.TypeFor[*lane.RecoveryRequest]() && body.Elem().FieldByName("Seals").Len() > 0
	})
	return func() { set(nil) }
}

// recoverUnrecorded has members in us-west begin some recoveries, one of them on its other folder, and leaves them down.
// No other region records those, so a recovery on yet other folders may have a lower generation.
func (m mounts) recoverUnrecorded(west []*process, swapped *process) {
	defer m.dropSecondRounds(m.outside(usWest)...)()
	restart := all(m.reboot(west...), m.swap(swapped))
	for range 5 {
		restart()
		m.run(5 * second)
		restart = m.reboot(west...)
	}
	m.run(second)
}

func TestAFolderIsSparedNoRenewalButItsOwn(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		m, partition, west := w.unattendedMounts(), w.homed(usWest, "user"), w.nodesIn(usWest)
		w.reboot(west[2])
		m.recoverUnrecorded(west[:2], west[1])
		m.swap(west[:2]...)()
		w.run(12 * second)
		m.hideHolders(partition)
	})
}

func TestNoFolderTakesItsFolderEpochFromARecoveryThatNobodyRecorded(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		m, partition, west := w.unattendedMounts(), w.homed(usWest, "user"), w.nodesIn(usWest)
		m.recoverUnrecorded(west, west[0])
		m.settleOnOthers(west...)
		delete(m.other, west[0])  // so that its next is a third
		m.settleOnOthers(west[1]) // which brings word of those recoveries
		w.reboot(west[0])()
		w.run(3 * second)
		w.reboot(west[2])
		all(w.reboot(west[:2]...), m.swap(west[0]))()
		w.run(12 * second)
		m.hideHolders(partition)
	})
}
