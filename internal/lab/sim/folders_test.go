package sim

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/storage/provenance"
)

// mounts gives each node a second folder: the one under its mount point, which starts empty.
type mounts struct {
	*world
	other map[*process]*folder
	// apart says that it is on a second machine instead.
	apart bool
}

// unattendedMounts also sends the operator away.
func (w *world) unattendedMounts() mounts {
	w.unattended = true
	return mounts{world: w, other: map[*process]*folder{}}
}

// swap kills nodes, and mounts or unmounts their volumes.
func (m mounts) swap(nodes ...*process) (restart func()) {
	m.tracef(nil, "%s", describe("swap the folders of", nodes))
	return m.replace(func(p *process) *folder {
		if m.apart {
			p.machine, p.marks = p.machine^1, nil
		}
		next := m.other[p]
		if m.other[p] = p.folder; next == nil {
			next = m.newFolder()
		}
		return next
	}, nodes...)
}

var stops = []func(*world, ...*process) func(){(*world).kill, (*world).reboot}

// writeWithout confirms a write that only two members in each of two regions have, and stops every node.
func (w *world) writeWithout(stop func(*world, ...*process) func(), partition string) (holders []*process, restart func()) {
	holders = slices.Concat(w.nodesIn(usWest)[:2], w.nodesIn(usEast)[:2])
	back := stop(w, others(w.nodes(), holders...)...)
	w.must(w.write(w.gateway(usWest), partition))
	return holders, all(back, stop(w, holders...))
}

func (w *world) expectWaitFor(partition string, nodes ...*process) {
	w.run(8 * second)
	w.expectRefusals(partition)
	var lists []string
	for region := range topology.Region(w.regions) {
		if in := others(nodes, others(nodes, w.nodesIn(region)...)...); len(in) > 0 {
			lists = append(lists, strings.Join(names(in), ", "))
		}
	}
	lists[0] += " last served from"
	for _, p := range nodes {
		waiting := w.leader(p.node.Region).cells()[0].Status().Waiting
		w.expect(strings.HasPrefix(waiting, "the folders that "+strings.Join(lists, ", or those of ")+", which"), "status says: %s", waiting)
	}
}

// giveUpFolders is for a shard that waits for those of one region's nodes.
func (w *world) giveUpFolders(partition string, nodes ...*process) {
	region := nodes[0].node.Region
	w.until("a wait for folders", func() bool {
		return slices.ContainsFunc(w.nodesIn(region), func(p *process) bool { return len(p.cells()) > 0 && len(p.cells()[0].Unmounted()) > 0 })
	})
	w.expectWaitFor(partition, nodes...)
	w.insist(region, call.DeclareLost, region)
}

// Some shards go on beneath the mount points, and others wait for the volumes. The operator restarts the nodes that status asks for first.
func TestStatusEndsTheWaitOfShardsThatServedFromDifferentFolders(t *testing.T) {
	t.Parallel()
	l, asked := referenceLayout(), regexp.MustCompile(`^the folders that (.*?) last served from`)
	l.regions, l.nodesPerRegion, l.shards = 3, 4, 4
	playOn(t, l, 1, func(w *world) {
		m, west, east := w.unattendedMounts(), w.nodesIn(usWest), w.nodesIn(usEast)
		swap := func(nodes ...*process) (named []*process) {
			m.swap(nodes...)()
			w.run(7 * second)
			for _, p := range w.nodes() {
				for _, c := range p.cells() {
					if match := asked.FindStringSubmatch(c.Status().Waiting); match != nil {
						named = append(named, slices.DeleteFunc(others(w.nodes(), named...), func(o *process) bool { return !strings.Contains(match[1], o.node.Name) })...)
					}
				}
			}
			return named
		}
		swap(west[0], west[3], east[0], east[3])
		named := swap(west[1], east[1])
		w.expect(len(named) > 0, "no shard waits")
		for round := 0; len(named) > 0; round++ {
			w.expect(round < 3, "status still asks for %v", names(named))
			named = swap(named...)
		}
	})
}

// Stand-ins catch up with the members that lag. However often they restart, that must not make them whole.
func TestRecoveryWaitsForTheFoldersOfAWritesHolders(t *testing.T) {
	t.Parallel()
	for _, stop := range stops {
		play(t, func(w *world) {
			m, partition := w.unattendedMounts(), w.homed(usWest, "user")
			holders, restart := w.writeWithout(stop, partition)
			all(m.swap(holders...), restart)()
			w.expectWaitFor(partition, holders...)
			stop(w, w.nodes()...)()
			w.expectWaitFor(partition, holders...)
			back := pick(w.random, holders...)
			m.swap(back)()
			w.giveUpFolders(partition, others(holders, w.nodesIn(back.node.Region)...)...)
			w.expectNext(usWest, partition, 1)
		})
	}
}

// The folders under the mount points have served before, and so have data. A reboot leaves no mark to show that it is old.
func TestAFolderThatWasReplacedHasForgotten(t *testing.T) {
	t.Parallel()
	for _, together := range []bool{false, true} { // so that the cell's members record it, or the other regions
		play(t, func(w *world) {
			m, partition := w.unattendedMounts(), w.homed(usWest, "user")
			groups := [][]*process{w.nodesIn(usWest), w.nodesIn(usEast)}
			if !together {
				groups = slices.Collect(slices.Chunk(slices.Concat(w.nodesIn(usWest)[:2], w.nodesIn(usEast)[:2]), 1))
			}
			for _, nodes := range groups {
				m.swap(nodes...)()
				w.run(second)
				w.await(recoveryTime, w.unsettled)
			}
			w.run(2 * second)
			_, restart := w.writeWithout((*world).reboot, partition)
			replaced := slices.Concat(groups...)
			all(m.swap(replaced...), restart)()
			w.expectWaitFor(partition, replaced...)
			m.swap(groups[0]...)()
			w.giveUpFolders(partition, others(replaced, w.nodesIn(usWest)...)...)
			w.expectNext(usWest, partition, 1)
		})
	}
}

// An order gives up only what its node alone had, so the wait lasts while any other folder may have the write.
func TestEachFolderMustBeDeclaredLost(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		m, partition := w.unattendedMounts(), w.homed(usWest, "user")
		holders, restart := w.writeWithout((*world).reboot, partition)
		all(m.swap(holders...), restart)()
		w.expectWaitFor(partition, holders...)
		w.insist(usWest, call.DeclareLost, usWest)
		w.command(usEast, call.Request{Kind: call.DeclareNodeLost, Node: holders[2].node.ID})
		w.expectWaitFor(partition, holders[3])
		m.swap(holders[3])()
		w.expectNext(usWest, partition, 1)
	})
}

func TestTwoEmptiedRegionsGoOnOnceTheyAreDeclaredLost(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		partition, lost := w.homed(usWest, "user"), slices.Concat(w.nodesIn(usWest), w.nodesIn(usEast))
		w.must(w.write(w.gateway(usWest), partition))
		w.run(second)
		w.unattended = true
		w.wipe(lost...)()
		w.run(8 * second)
		w.expect(len(w.leader(usWest).cells()[0].Unmounted()) == len(lost), "the recovery does not wait")
		w.insist(usWest, call.DeclareLost, usWest)
		w.insist(usEast, call.DeclareLost, usEast)
		w.expectNext(usWest, partition, 1)
	})
}

// One shard may have missed it, while the others go on waiting for other regions' orders.
func TestAnOrderAboutItsOwnRegionCanBeRepeated(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		w.unattended = true
		w.wipe(slices.Concat(w.nodesIn(usWest), w.nodesIn(usEast), w.nodesIn(euWest))...)()
		w.run(8 * second)
		for _, region := range []topology.Region{usWest, usWest, usEast, euWest} {
			w.insist(region, call.DeclareLost, region)
		}
	})
}

func TestOneLostRegionAndADiskInEachOtherNeedNobody(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		partition := w.homed(usWest, "user")
		w.unattended = true
		far := w.in(euNorth)
		heal := w.cut(far, bothWays, others(w.processes, far...))
		holders := slices.Concat(w.nodesIn(usWest)[:2], w.nodesIn(usEast)[:2])
		back := w.reboot(others(w.nodes(), slices.Concat(holders, far)...)...)
		w.must(w.write(w.gateway(usWest), partition))
		all(w.reboot(holders...), w.wipe(slices.Concat(w.nodesIn(usWest), w.nth(0))...), back, heal)()
		w.expectNext(usWest, partition, 1)
	})
}

// To these, all is as in TestFoldersThatWereGivenUpServeNothingOldBesideAnEmptiedRegion.
func TestARegionThatIsLostAsAllRestartNeedsOneOrder(t *testing.T) {
	t.Parallel()
	for _, stop := range stops {
		play(t, func(w *world) {
			partition := w.homed(usWest, "user")
			w.unattended = true
			_, restart := w.writeWithout(stop, partition)
			all(w.wipe(slices.Concat(w.nodesIn(usWest), w.nth(0))...), restart)()
			w.giveUpFolders(partition, w.nodesIn(usWest)...)
			w.expectNext(usWest, partition, 1)
		})
	}
}

// A region that reboots during that wait no longer says that it has resumed. It has not kept serving for that.
func TestARebootDuringTheWaitForFoldersGivesNoneUp(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		m, partition, west := w.unattendedMounts(), w.homed(usWest, "user"), w.nodesIn(usWest)
		w.must(w.write(w.gateway(usWest), partition))
		all(m.swap(west...), w.kill(others(w.nodes(), west...)...))()
		w.expectWaitFor(partition, west...)
		w.reboot(w.nodesIn(usEast)...)()
		w.expectWaitFor(partition, west...)
		m.swap(west...)()
		w.expectNext(usWest, partition, 1)
	})
}

func TestALostRegionNeedsNobodyIfTheOthersRestartInTurn(t *testing.T) {
	t.Parallel()
	for _, stop := range stops {
		play(t, func(w *world) {
			partition, west := w.homed(usWest, "user"), w.nodesIn(usWest)
			w.unattended = true
			w.kill(w.nodes()...)() // so that each cell's endorsement is only in its members' memories
			w.expectNext(usWest, partition, 0)
			w.await(recoveryTime, w.unsettled)
			back := w.wipe(west...)
			for i := range len(west) {
				stop(w, others(w.nth(i), west...)...)()
				w.run(3 * second)
			}
			back()
			w.expectNext(usWest, partition, 1)
			w.await(recoveryTime, w.unsettled)
		})
	}
}

// Any nodes change folders at any time, amid absences and changes of members, and nobody gives an order.
// The checks that run all along show any loss. In the end each node gets the folder that it last served from.
func TestAnyFoldersGoAndComeBack(t *testing.T) {
	t.Parallel()
	playJuggling(t, 24, false)
}

// The other folder may also be a copy or a clone, of any age.
func TestAnyCopiesGoAndComeBack(t *testing.T) {
	t.Parallel()
	playJuggling(t, 8, true)
}

func playJuggling(t *testing.T, seeds uint64, copies bool) {
	first, last := flaggedSeeds(t, seeds)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := newRandom(seed)
			l := pick(random, referenceLayout(), crampedLayout())
			l.regions, l.nodesPerRegion = pick(random, 3, 3, 4), pick(random, 3, 3, 4)
			w := newWorld(random, l, flaggedTrace())
			if err := w.attempt(func() { w.juggleFolders(copies); w.conclude() }); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func (w *world) juggleFolders(copies bool) {
	apart := false
	if copies {
		if apart = w.chance(0.5); !apart { // another machine's would know nothing
			w.giveRosters()
		}
		w.kill(w.nodes()...)()
	}
	w.await(recoveryTime, w.unsettled)
	n, m, served := &nemesis{world: w}, w.unattendedMounts(), map[*process]*folder{}
	m.apart = apart
	noteServing := func() {
		for _, p := range w.nodes() {
			if mark, _ := p.marks.Load(0); mark.Trust == provenance.Unbroken {
				served[p] = p.folder
			}
		}
	}
	some := func() []*process {
		region := w.shuffled(w.nodesIn(w.anyRegion()))
		return pick(w.random, region[:1], region[:2], region, w.shuffled(w.nodes())[:w.random.IntN(len(w.nodes())+1)])
	}
	clients := w.startWorkload(400*millisecond, 0)
	for range 6 {
		if n.focus = w.anyRegion(); w.chance(0.3) {
			n.reshuffle()
		}
		if copies {
			noteServing()
			copied := slices.DeleteFunc(some(), func(p *process) bool { return served[p] != p.folder })
			restart := m.clone(copied...)
			for _, p := range copied {
				m.other[p].imprint = pick(w.random, p.folder.imprint, w.random.Uint64()|1)
			}
			pick(w.random, restart, func() { m.swap(copied...)() }, restart)()
			w.run(second)
		}
		w.run(w.between(0, 3*second))
		back := pick(w.random, n.pause, n.unplug)(some()...) // so that they lag
		w.run(w.between(0, 2*second))
		noteServing()
		all(m.swap(some()...), w.reboot(pick(w.random, nil, w.nodes())...), back)()
		w.run(w.between(200*millisecond, 5*second))
	}
	clients.stopped = true
	noteServing()
	m.swap(slices.DeleteFunc(slices.Clone(w.nodes()), func(p *process) bool { return served[p] == nil || served[p] == p.folder })...)()
	w.unattended = false // both of a node's folders may have forgotten, if it left one just as it joined
}
