package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/lab/history"
	"github.com/homestead-db/homestead/internal/storage/marks"
	"github.com/homestead-db/homestead/internal/storage/provenance"
)

// giveRosters takes effect as each node next starts.
func (w *world) giveRosters() {
	for _, p := range w.nodes() {
		p.roster = marks.NewRoster(func() time.Time { return time.Unix(0, int64(w.now)) })
	}
}

// clone stops nodes, and gives each a second folder that nothing tells from its first.
func (m mounts) clone(nodes ...*process) (restart func()) {
	restart = m.kill(nodes...)
	for _, p := range nodes {
		m.other[p] = p.folder.copy()
	}
	return restart
}

func (m mounts) settle() {
	m.run(second)
	m.await(recoveryTime, m.unsettled)
	m.run(second)
}

// hideLastFolders confirms a write, and reboots some nodes on their other folders. It must outlast that.
func (m mounts) hideLastFolders(partition string, nodes ...*process) {
	_, restart := m.writeWithout((*world).reboot, partition)
	all(m.swap(nodes...), restart)()
	m.run(8 * second)
	read := m.wait(m.read(m.gateway(usWest), partition, history.Session))
	m.expect(read.Outcome == history.Refused, "old data was served")
	m.swap(nodes...)()
	m.expectNext(usWest, partition, 1)
}

// It makes no difference which of the two the nodes go on with. Folders of an earlier release have had no shift either.
func TestAFolderDoesNotPassForItsClone(t *testing.T) {
	t.Parallel()
	for _, cloned := range []int{6, 12} {
		playOn(t, referenceLayout(), 2, func(w *world) {
			m, partition := w.unattendedMounts(), w.homed(usWest, "user")
			w.giveRosters()
			nodes := slices.Concat(w.nodesIn(usWest), w.nodesIn(usEast), w.nodesIn(euWest), w.nodesIn(euNorth))[:cloned]
			m.clone(nodes...)()
			m.settle()
			m.hideLastFolders(partition, nodes...)
		})
	}
}

// The clones are on other machines, whose rosters know nothing. It makes no difference which of the two the nodes go on with.
func TestAFolderDoesNotPassForACloneOnAnotherMachine(t *testing.T) {
	t.Parallel()
	for _, onClones := range []bool{false, true} {
		playOn(t, referenceLayout(), 2, func(w *world) {
			m, partition := w.unattendedMounts(), w.homed(usWest, "user")
			m.apart = true
			for _, region := range regions(usWest, usEast) {
				if restart := m.clone(w.nodesIn(region)...); onClones {
					m.swap(w.nodesIn(region)...)()
				} else {
					restart()
				}
				m.settle()
			}
			m.hideLastFolders(partition, slices.Concat(w.nodesIn(usWest), w.nodesIn(usEast))...)
		})
	}
}

// Each reboot may fall between the folder's record of a shift and the machine's.
func TestRostersMakeNoRebootNeedAnOrder(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		m, partition := w.unattendedMounts(), w.homed(usWest, "user")
		w.giveRosters()
		w.must(w.write(w.gateway(usWest), partition))
		for range 6 {
			pick(w.random, stops...)(w, w.nodes()...)()
			w.run(w.between(0, 3*second))
		}
		m.settle()
		w.reboot(w.nodes()...)
		m.clone(w.nodes()...)
		m.swap(w.nodes()...)()
		w.expectNext(usWest, partition, 1)
	})
}

// No machine reboots, and none keeps its note from one start to the next. The start on an empty disk overwrites the marks.
func TestAStartOnAnEmptyFolderClearsNoSnapshot(t *testing.T) {
	t.Parallel()
	startEmptyAndOnSnapshots(t, func(*process) {})
}

func TestAnotherFoundingClearsNoSnapshot(t *testing.T) {
	t.Parallel()
	startEmptyAndOnSnapshots(t, func(p *process) {
		p.marks.Bind(uint64(p.folder.founding.ID) + 2)
		p.marks.Store(0, provenance.AckWatermark{Trust: provenance.Unbroken})
	})
}

func startEmptyAndOnSnapshots(t *testing.T, between func(*process)) {
	playPast(t, 2, func(s *past, west, east []*process) {
		holders := []*process{west[0], west[1], east[0], east[1]}
		startOn := func(next func(*process) site) {
			s.replace(func(p *process) *folder {
				p.roster = s.anew(p).roster
				return next(p).folder.copy()
			}, holders...)()
		}
		back, snapshot := s.kill(others(s.nodes(), holders...)...), s.snapshot()
		s.confirm()
		latest := s.snapshot()
		startOn((*process).emptied)
		back()
		s.run(second)
		startOn(func(p *process) site {
			between(p)
			return snapshot(p)
		})
		s.run(8 * second)
		s.expect(s.wait(s.read(s.gateway(usWest), s.user, history.Session)).Outcome == history.Refused, "old data was served")
		startOn(latest)
		s.watch.stopped, s.receipts = true, nil
		s.obey()
	})
}
