package sim

import (
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/history"
)

// expectReadBack writes through one process while another of its region is deaf, and reads through that.
func (w *world) expectReadBack(writer, reader *process, meanwhile func()) {
	partition := w.homed(euWest, "user")
	w.pin(partition, euWest)
	w.run(second)
	heal := w.cut([]*process{reader}, inward, w.outside(reader.node.Region))
	meanwhile()
	write := w.wait(w.write(writer, partition))
	read := w.wait(w.read(reader, partition, history.Session))
	w.expect(write.Outcome != history.OK || read.Outcome != history.OK || read.ID == write.ID, "%+v missed %+v", read.Op, write.Op)
	heal()
}

// Only eu-north has not heard that a founder was replaced. It answers that one and another, who cannot recover.
func TestFormerMembersCannotReleaseAWriteThatBypassedTheCell(t *testing.T) {
	t.Parallel()
	playRoomy(t, func(w *world, founders, spares []*process) {
		former, gateway, current := founders[1:], w.gateway(usEast), []*process{founders[0], spares[0]}
		w.cut(w.in(euNorth), bothWays, others(w.outside(euNorth), former...))
		apart := w.cut(w.in(euNorth), bothWays, former)
		w.reassign(spares[0], nil, founders[2:])
		w.until("the move", func() bool { return founders[2].cells()[0].Group().Retired() })
		w.run(second)
		w.cut(former, bothWays, others(w.outside(euNorth), append(slices.Clone(former), gateway)...))
		hidden := w.cut(former, bothWays, []*process{gateway})
		w.wipe(former...)()
		apart()
		w.until("a rival", func() bool { return leaderOf(former) != nil })
		w.cut([]*process{gateway}, bothWays, current)
		hidden()
		w.wait(w.read(gateway, w.homed(euWest, "user"), history.Session))
		w.expectReadBack(gateway, leaderOf(current), func() {})
	})
}

// Former members have recovered, and serve. The real ones cannot know, as only their gateway reaches another region.
func TestSupplantedMembersCannotReleaseAWriteThatBypassedTheCell(t *testing.T) {
	t.Parallel()
	playRoomy(t, func(w *world, founders, spares []*process) {
		current, former, reconnect, thaw := w.supplant(founders, spares)
		gateway := w.gateway(usEast)
		w.watch.stopped = true // as both have leases
		members := others(current, gateway)
		w.cut(current, bothWays, former)
		w.cut(members, bothWays, w.outside(usEast))
		reconnect()
		thaw()
		w.run(2 * second)
		deaf := w.cut([]*process{gateway}, inward, members)
		w.wait(w.read(gateway, w.homed(euWest, "user"), history.Session))
		w.expectReadBack(gateway, leaderOf(former), func() { w.after(100*millisecond, deaf) })
	})
}

func leaderOf(nodes []*process) *process {
	for _, p := range holders(nodes) {
		if p.cells()[0].Announcement() != nil {
			return p
		}
	}
	return nil
}
