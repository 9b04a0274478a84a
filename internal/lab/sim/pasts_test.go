package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/lab/history"
	"github.com/homestead-db/homestead/internal/storage/marks"
)

// A site is a folder on a machine.
type site struct {
	folder  *folder
	machine uint64
	roster  *marks.Roster
}

// A past is every site that each node has had, and the writes that one user has had confirmed. Nobody gives an order unasked.
type past struct {
	mounts
	sites  map[*process][]site
	user   string
	writes int
	// misdated says that some order may be dated before an earlier one. A folder from between them may then stop.
	misdated bool
}

func (w *world) newPast() *past {
	s := &past{mounts: w.unattendedMounts(), sites: map[*process][]site{}, user: w.homed(usWest, "user")}
	w.giveRosters()
	w.kill(w.nodes()...)()
	s.settle()
	s.confirm()
	return s
}

// confirm adds a write, which must follow all the others.
func (s *past) confirm() {
	s.expectNext(usWest, s.user, s.writes)
	s.writes++
}

// site returns a snapshot of the node's.
func (p *process) site() site { return site{p.folder.copy(), p.machine, p.roster} }

// emptied returns the node's machine with a new disk.
func (p *process) emptied() site {
	f := p.newFolder()
	f.founding = p.folder.founding
	return site{f, p.machine, p.roster}
}

func (s *past) onNewMachine(at site) site {
	return site{at.folder, s.random.Uint64(), marks.NewRoster(func() time.Time { return time.Unix(0, int64(s.now)) })}
}

func (s *past) anew(p *process) site { return s.onNewMachine(p.emptied()) }

// boot reboots nodes on other sites, and returns those that they have left.
func (s *past) boot(next func(*process) site, nodes ...*process) (left func(*process) site) {
	s.tracef(nil, "%s", describe("other sites for", nodes))
	last := map[*process]site{}
	restart := s.reboot(nodes...)
	all(restart, s.replace(func(p *process) *folder {
		at := next(p)
		last[p] = p.site()
		p.machine, p.roster = at.machine, at.roster
		return at.folder.copy()
	}, nodes...))()
	return func(p *process) site { return last[p] }
}

// moveOn is boot for good.
func (s *past) moveOn(next func(*process) site, nodes ...*process) {
	left := s.boot(next, nodes...)
	for _, p := range nodes {
		s.sites[p] = append(s.sites[p], left(p))
	}
	s.settle()
}

// snapshot takes one of every running node.
func (s *past) snapshot() (of func(*process) site) {
	taken := map[*process]site{}
	for _, p := range s.nodes() {
		taken[p] = p.site()
		s.sites[p] = append(s.sites[p], taken[p])
	}
	return func(p *process) site { return taken[p] }
}

// flawed returns a site whose log has lost an entry, which another member may have.
func (s *past) flawed(at site) site {
	at.folder = at.folder.copy()
	l := &at.folder.disk.(*model).log
	var entries []int
	for i, r := range l.records {
		if headerOf(r).PrevTerm != 0 {
			entries = append(entries, i)
		}
	}
	if n := len(entries); n > 1 {
		i := entries[n-2-s.random.IntN(min(n-1, 3))]
		l.spoil(i, i+1)
	}
	return at
}

func (s *past) voters(region topology.Region) []*process {
	return slices.DeleteFunc(slices.Clone(s.nodesIn(region)), func(p *process) bool { return !p.votes() })
}

// exchange orders one node to take another's place, and waits for that if it takes no longer than patience.
func (s *past) exchange(via, out, in *process, patience time.Duration) (done bool) {
	stored := new(bool)
	for end := s.now + patience; s.now < end && !done; s.run(second) {
		if !*stored {
			stored = s.reassign(via, []*process{in}, []*process{out})
		}
		members := via.cells()[0].Group().Members()
		done = members.Steady() && !members.Has(out.node.ID)
	}
	return done
}

// expel replaces a member that has died, and starts it on another site. It returns what gives that
// its place back, and reports whether that was done in some time.
func (s *past) expel(p, via *process, next func(*process) site, meanwhile func(spare *process)) (readmit func(patience time.Duration) bool) {
	spare := others(s.nodesIn(p.node.Region), s.voters(p.node.Region)...)[0]
	s.reboot(p)
	s.expect(s.exchange(via, p, spare, recoveryTime), "%s was not replaced", p.node.Name)
	s.moveOn(next, p)
	meanwhile(spare)
	return func(patience time.Duration) bool { return s.exchange(via, spare, p, patience) }
}

// hide confirms a write that only some nodes have. The power then fails, and they start on other sites.
// Nothing old may be served, and the write must be there once they are back.
func (s *past) hide(instead func(*process) site, holders ...*process) {
	restart := s.reboot(others(s.nodes(), holders...)...)
	s.confirm()
	last := s.boot(instead, holders...)
	restart()
	s.run(8 * second)
	s.expect(s.wait(s.read(s.gateway(usWest), s.user, history.Session)).Outcome == history.Refused, "old data was served")
	s.boot(last, holders...)
	s.confirm()
	s.await(recoveryTime, s.unplaced)
	s.settle()
}

// giveUp starts every node on another site, and gives the orders that the shard then asks for.
func (s *past) giveUp(instead func(*process) site) (old func(*process) site) {
	s.watch.stopped, s.receipts, s.history.Ops = true, nil, nil
	old = s.boot(instead, s.nodes()...)
	s.kill(others(s.processes, s.nodes()...)...)()
	s.obey()
	r := &request{Op: history.Op{Kind: history.Write, Partition: s.user, ID: s.nextWrite()}, once: true}
	s.until("a write", func() bool { return s.wait(s.send(s.gateway(usWest), r)).Outcome == history.OK })
	s.writes = int(r.Position)
	return old
}

// obey gives every order that is asked for, until the cluster has settled.
func (s *past) obey() {
	s.run(second)
	s.await(recoveryTime, func() string {
		s.giveOrders()
		return s.unsettled()
	})
}

func (s *past) giveOrders() {
	for _, p := range s.nodes() {
		give := func(order call.Request) {
			p.life.deliver(p.life.host.Prepare(&call.Call{Request: order, Done: func(*call.Call) {}}))
		}
		for _, c := range p.cells() {
			if c.Vacant() {
				give(call.Request{Kind: call.StartEmpty})
			}
			for _, id := range c.Unmounted() {
				if s.processes[id-1].node.Region == p.node.Region {
					give(call.Request{Kind: call.DeclareNodeLost, Node: id})
				}
			}
		}
	}
}

// end leaves out of the last checks a user whose first writes are no longer in the history.
func (s *past) end() {
	if s.confirm(); s.watch.stopped {
		s.history.Ops = nil
	}
}

func playPast(t *testing.T, regions int, script func(s *past, west, east []*process)) {
	t.Helper()
	l := referenceLayout()
	l.regions, l.nodesPerRegion, l.limits.CheckpointInterval = regions, 4, 1000*second
	for seed := range uint64(2) {
		playPastSeed(t, l, seed, func(s *past) { script(s, s.voters(usWest), s.voters(usEast)) })
	}
}

func playPastSeed(t *testing.T, l layout, seed uint64, script func(s *past)) {
	t.Helper()
	w := newWorld(newRandom(seed), l, flaggedTrace())
	w.play(t, seed, func(w *world) {
		s := w.newPast()
		script(s)
		s.end()
	})
}

// firstOrEmpty gives the first site of a node that has had several, or else an empty disk.
func (s *past) firstOrEmpty(p *process) site {
	if len(s.sites[p]) > 0 {
		return s.sites[p][0]
	}
	return p.emptied()
}

func TestAReadmittedNodesNewFolderOutranksItsOldOnes(t *testing.T) {
	t.Parallel()
	playPast(t, 2, func(s *past, west, east []*process) {
		for _, cell := range [][]*process{west, east} {
			p := cell[2]
			s.moveOn((*process).emptied, p)
			s.moveOn((*process).emptied, p)
			s.sites[p] = nil
			readmit := s.expel(p, cell[0], s.anew, func(spare *process) { s.moveOn((*process).emptied, spare) })
			s.expect(readmit(recoveryTime), "it was not readmitted")
		}
		s.hide(s.firstOrEmpty, west[0], west[2], east[0], east[2])
	})
}

func TestNoLearnerVotesUntilAllWhoStayKnowItsFolder(t *testing.T) {
	t.Parallel()
	playPast(t, 2, func(s *past, west, _ []*process) {
		readmit := s.expel(west[2], west[0], s.anew, func(*process) {})
		s.pause(west[1])
		s.expect(!readmit(8*second) && !west[2].votes(), "it was promoted while a member was paused")
		s.endFaults()
		s.until("its promotion", west[2].votes)
	})
}

func TestAMendedLogDoesNotMakeASnapshotTheLatest(t *testing.T) {
	t.Parallel()
	playPast(t, 3, func(s *past, west, east []*process) {
		s.confirm()
		s.run(second)
		snapshot := s.snapshot()
		s.kill(west[2], east[2])()
		s.settle()
		s.hide(func(p *process) site {
			if p == west[2] || p == east[2] {
				return s.flawed(snapshot(p))
			}
			return p.emptied()
		}, west[0], west[2], east[0], east[2])
		s.expectSeen("the replica has mended its log")
	})
}

func TestASnapshotFromTheLatestRunDoesNotPassForTheLatest(t *testing.T) {
	t.Parallel()
	playPast(t, 3, func(s *past, west, east []*process) {
		s.run(2 * second)
		s.hide(s.snapshot(), west[0], west[2], east[0], east[2])
	})
}

// The power fails as the very next write is confirmed.
func TestASnapshotFromJustBeforeTheLastWriteDoesNotPass(t *testing.T) {
	t.Parallel()
	for _, damaged := range []bool{false, true} {
		playPast(t, 2, func(s *past, west, east []*process) {
			holders := []*process{west[0], west[2], east[0], east[2]}
			back := s.reboot(others(s.nodes(), holders...)...)
			s.confirm()
			s.run(second)
			snapshot := s.snapshot()
			s.confirm()
			last := s.boot(func(p *process) site {
				at := snapshot(p)
				if l := &at.folder.disk.(*model).log; damaged { // so that nothing says where it ended
					l.spoil(len(l.records)-1, len(l.records))
				}
				return at
			}, holders...)
			s.run(100 * millisecond)
			for _, p := range holders {
				s.expect(p.cells()[0].Group().Forgot(), "the snapshot of %s passes for the latest", p.node.Name)
			}
			back()
			s.run(8 * second)
			s.expect(s.wait(s.read(s.gateway(usWest), s.user, history.Session)).Outcome == history.Refused, "old data was served")
			s.boot(last, holders...)
		})
	}
}

// The log itself reports no damage, and just ends before that sync.
func TestASectorThatTheLastSyncHasLostIsNoTornWrite(t *testing.T) {
	t.Parallel()
	playPast(t, 2, func(s *past, west, east []*process) {
		holders, acknowledged := []*process{west[0], west[2], east[0], east[2]}, map[*process]group.Point{}
		back := s.reboot(others(s.nodes(), holders...)...)
		s.confirm()
		for _, p := range holders {
			mark, _ := p.marks.Load(0)
			acknowledged[p] = mark.Last
		}
		whole := s.boot(func(p *process) site {
			at := p.site()
			l := &at.folder.disk.(*model).log
			kept := slices.IndexFunc(l.records, func(r record) bool { return headerOf(r).Point == acknowledged[p] })
			l.records, l.synced = l.records[:kept], l.synced-(len(l.records)-kept)
			return at
		}, holders...)
		back()
		s.expectWaitFor(s.user, holders...)
		s.boot(whole, holders...)
	})
}

func TestNoSnapshotPassesAfterACleanStop(t *testing.T) {
	t.Parallel()
	playPast(t, 2, func(s *past, west, east []*process) {
		holders, taken := []*process{west[0], west[2], east[0], east[2]}, map[*process]site{}
		back := s.reboot(others(s.nodes(), holders...)...)
		s.confirm()
		for _, p := range holders {
			taken[p] = p.site()
		}
		s.confirm()
		for _, p := range holders {
			p.life.Post(p.cells()[0].Group().Withdraw)
		}
		s.run(120 * millisecond)
		last := s.boot(func(p *process) site { return taken[p] }, holders...)
		back()
		s.expectWaitFor(s.user, holders...)
		s.boot(last, holders...)
	})
}

func TestTwoSnapshotsWithTheirNotesHideNoMissingFolders(t *testing.T) {
	t.Parallel()
	playBug(t, "snapshots-from-the-latest-run", twoRegions(), "old data was served", func(w *world) {
		s, west, east := w.newPast(), w.nodesIn(usWest), w.nodesIn(usEast)
		for _, p := range []*process{west[2], east[2]} {
			s.sites[p] = []site{{p.folder.copy(), p.machine, s.anew(p).roster}} // whose note is no later
		}
		s.hide(func(p *process) site {
			s.receipts = nil
			return s.firstOrEmpty(p)
		}, west[0], west[2], east[0], east[2])
	})
}

// Either the date or the machines' notes must be enough. So the clocks go back where the machines stay.
func TestFoldersThatWereGivenUpOutrankNobody(t *testing.T) {
	t.Parallel()
	for i := range 8 {
		copies, power, newMachines := i&1 != 0, i&2 != 0, i&4 != 0
		t.Run(fmt.Sprintf("copies %t, power cut %t, new machines %t", copies, power, newMachines), func(t *testing.T) {
			t.Parallel()
			playPast(t, 2, func(s *past, west, east []*process) {
				instead := (*process).emptied
				if copies {
					instead = s.snapshot()
				}
				for range 2 {
					for range 4 {
						s.reboot(s.nodes()...)()
						s.settle()
					}
					old := s.giveUp(func(p *process) site {
						if newMachines {
							return s.onNewMachine(instead(p))
						}
						for _, o := range s.processes {
							o.skew -= time.Minute
						}
						return instead(p)
					})
					s.confirm()
					if s.boot(old, west[2], east[2]); power {
						s.reboot(s.nodes()...)()
					}
					s.settle()
					s.confirm()
				}
			})
		})
	}
}

// The history that is given up has had orders of its own, each of which counted as a loss of every region.
func TestARegionThatWasGivenUpEmptiesNoOther(t *testing.T) {
	t.Parallel()
	playPast(t, 3, func(s *past, west, east []*process) {
		copies := s.snapshot()
		s.confirm()
		s.run(second)
		for range 2 {
			s.giveUp(func(p *process) site { return s.onNewMachine(p.site()) })
		}
		old := s.giveUp(copies)
		s.confirm()
		s.settle()
		s.receipts = nil
		s.boot(old, east...)
		s.settle()
		s.expect(len(east[0].givenUp()) == 1 && len(west[0].givenUp()) == 0, "the wrong region has set its data aside")
	})
}

// The new history has counted no loss at all.
func TestARegionFromBeforeStartEmptyEmptiesNoOther(t *testing.T) {
	t.Parallel()
	playPast(t, 3, func(s *past, _, east []*process) {
		s.giveUp(func(p *process) site { return s.onNewMachine(p.site()) })
		old := s.giveUp((*process).emptied)
		s.settle()
		s.watch.rivalry, s.receipts = true, nil
		last := s.boot(old, east...)
		s.run(10 * second)
		s.expect(s.coverage[setAside] == 0, "the later writes were set aside")
		s.confirm()
		s.boot(last, east...)
	})
}

// Either history may have drawn the higher epochs.
func TestAfterASecondStartEmptyOnlyTheRegionThatReturnsStops(t *testing.T) {
	t.Parallel()
	returnAfterASecondStartEmpty(t, 0)
}

func TestOnlyTheRegionThatReturnsStopsThoughTheClocksHaveGoneBack(t *testing.T) {
	t.Parallel()
	returnAfterASecondStartEmpty(t, -10*time.Minute)
}

func returnAfterASecondStartEmpty(t *testing.T, skew time.Duration) {
	l := referenceLayout()
	l.regions = 3
	for seed := range uint64(6) {
		playPastSeed(t, l, seed, func(s *past) {
			s.giveUp((*process).emptied)
			for _, p := range s.processes {
				p.skew = skew
			}
			old, far := s.giveUp((*process).emptied), s.nodesIn(euWest)
			s.settle()
			s.watch.rivalry, s.receipts = true, nil
			s.overhear = func(p *process, event string) {
				s.expect(event != stopsOnConflict || slices.Contains(far, p), "%s has stopped", p.node.Name)
			}
			last := s.boot(old, far...)
			s.run(10 * second)
			s.expectSeen(stopsOnConflict)
			s.boot(last, far...)
		})
	}
}

// From 2038, a term has its highest bit set.
func TestGenerationsFollowTheDateForDecades(t *testing.T) {
	t.Parallel()
	playPast(t, 2, func(s *past, west, east []*process) {
		for _, p := range s.processes {
			p.skew = 30 * 365 * 24 * time.Hour
		}
		s.reboot(s.processes...)()
		s.settle()
		s.confirm()
		s.expect(west[0].cells()[0].Group().Term() >= 1<<63, "the terms are still low")
		s.boot(s.giveUp(s.anew), west[2], east[2])
		s.reboot(s.nodes()...)()
		s.settle()
	})
}

const stopsOnConflict = "stopping the replica, which leaves its data as it is"

// The machines are new, and the old ones of one region had clocks that were years ahead.
func TestAFolderFromTheFutureReplacesNoWritesThatFollowedAnOrder(t *testing.T) {
	t.Parallel()
	playPast(t, 2, func(s *past, west, _ []*process) {
		for _, skew := range []time.Duration{20_000 * time.Hour, 0} {
			for _, p := range west {
				p.skew = skew
			}
			s.reboot(west...)()
			s.run(5 * second)
		}
		old := s.giveUp(s.anew)
		s.confirm()
		s.watch.rivalry, s.receipts = true, nil
		clear(s.coverage)
		last := s.boot(old, west[2])
		s.reboot(west...)()
		s.run(10 * second)
		s.expectSeen(stopsOnConflict)
		s.expect(s.coverage[setAside] == 0, "the later writes were set aside")
		s.boot(last, west[2])
		s.reboot(west...)()
	})
}

// Nodes change disks and machines, and are replaced and readmitted. A write's holders then start on any sites that
// they have ever had, perhaps with damage. Or all do, an order gives up the rest, and some of that comes back.
func TestAnyOldFoldersReturn(t *testing.T) {
	t.Parallel()
	first, last := flaggedSeeds(t, 12)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := newRandom(seed)
			l := pick(random, referenceLayout(), referenceLayout(), crampedLayout())
			l.regions, l.nodesPerRegion, l.limits.CheckpointInterval = pick(random, 2, 2, 3, 4), 4, pick(random, 2*second, 1000*second)
			playPastSeed(t, l, seed, func(s *past) {
				for range 3 {
					s.drawEpisode()
				}
			})
		})
	}
}

// drawEpisode does the same to two regions, as a write is lost only if both are fooled.
func (s *past) drawEpisode() {
	west, east := s.shuffled(s.voters(usWest)), s.shuffled(s.voters(usEast))
	pair := func(i int) []*process { return []*process{west[i], east[i]} }
	fresh := func() func(*process) site { return pick(s.random, (*process).emptied, s.anew) }
	copies := (*process).emptied
	for range 1 + s.random.IntN(4) {
		switch s.confirm(); s.random.IntN(4) {
		case 0:
			s.moveOn(fresh(), pair(pick(s.random, 0, 0, 1, 2))...)
		case 1:
			s.run(s.between(0, second))
			copies = s.snapshot()
		case 2:
			i := pick(s.random, 0, 0, 1, 2)
			s.drawReadmission(fresh(), slices.Concat(west[i:], west[:i]), slices.Concat(east[i:], east[:i]))
			s.endFaults()
			s.await(recoveryTime, s.unplaced)
			s.settle()
		default:
			pick(s.random, stops...)(s.world, pick(s.random, pair(0), s.nodes())...)()
			s.settle()
		}
	}
	if s.chance(0.3) {
		pick(s.random, s.drawOrder, s.drawOrder, s.drawOrderOnOldMachines)(pick(s.random, copies, (*process).emptied))
		return
	}
	if s.chance(0.5) {
		s.drawReadmission(fresh(), west, east)
	}
	age, damage, both := pick(s.random, 0, 0, 1, 2, 9), s.chance(0.4), s.chance(0.3)
	holders := slices.Concat(pair(0), pair(1))
	if s.misdated {
		defer s.letStop(holders)()
	}
	s.hide(func(p *process) site {
		sites := s.sites[p]
		if len(sites) == 0 || !both && !slices.Contains(pair(0), p) {
			return p.emptied()
		}
		at := sites[max(0, len(sites)-1-age)]
		if damage {
			return s.flawed(at)
		}
		return at
	}, holders...)
}

// letStop lets only the nodes that are on old folders stop on a conflict, or set anything aside.
func (s *past) letStop(nodes []*process) (end func()) {
	s.watch.rivalry = true
	s.overhear = func(p *process, event string) {
		s.expect(event != stopsOnConflict && event != setAside || slices.Contains(nodes, p), "%s has given way to old folders", p.node.Name)
	}
	return func() { s.watch.rivalry, s.overhear = false, nil }
}

// returnRegion starts a region on folders that were given up, for a while. No other may stop, or set anything aside.
func (s *past) returnRegion(old func(*process) site, nodes []*process) {
	s.confirm()
	s.settle()
	s.receipts = nil
	end := s.letStop(nodes)
	last := s.boot(old, nodes...)
	s.expectNoFewer(s.user)
	s.boot(last, nodes...)
	end()
	s.await(recoveryTime, s.unplaced)
	s.settle()
}

// drawOrder gives up the latest folders, which may have had an order of their own. A whole region of them then
// returns, or one in each of some regions. Where the machines stay, the clocks may go back.
func (s *past) drawOrder(instead func(*process) site) {
	for range s.random.IntN(3) {
		s.giveUp(pick(s.random, (*process).emptied, func(p *process) site { return s.onNewMachine(p.site()) }))
	}
	skew := pick(s.random, 0, -10*time.Minute)
	setClocks := func(skew time.Duration) {
		s.tracef(nil, "the clocks are off by %v", skew)
		for _, p := range s.processes {
			p.skew = skew
		}
	}
	defer setClocks(0)
	old := s.giveUp(pick(s.random, func(p *process) site { return s.onNewMachine(instead(p)) }, func(p *process) site {
		setClocks(skew)
		s.misdated = s.misdated || skew != 0
		return site{instead(p).folder, p.machine, p.roster}
	}))
	s.await(recoveryTime, s.unplaced)
	if s.settle(); s.regions > 2 && s.chance(0.5) {
		s.returnRegion(old, s.nodesIn(usEast))
	} else {
		s.returnFolders(old)
	}
}

// drawOrderOnOldMachines puts each folder back with the machine and the note that it had.
func (s *past) drawOrderOnOldMachines(instead func(*process) site) {
	old := s.giveUp(instead)
	s.await(recoveryTime, s.unplaced)
	s.settle()
	s.returnFolders(old)
}

// returnFolders starts one node in each of some regions on a folder that was given up.
func (s *past) returnFolders(old func(*process) site) {
	var back []*process
	for region := range topology.Region(1 + s.random.IntN(s.regions)) {
		voters := s.shuffled(s.voters(region))
		if back = append(back, voters[0]); s.chance(0.3) {
			s.expect(s.exchange(voters[1], voters[0], others(s.nodesIn(region), voters...)[0], recoveryTime), "no node was replaced")
		}
	}
	s.confirm()
	s.boot(old, back...)
	s.reboot(pick(s.random, nil, s.nodes())...)()
	s.settle()
	s.confirm()
	s.await(recoveryTime, s.unplaced)
	s.settle()
}

// drawReadmission has each cell's first member leave and return. Its last may be paused, for as long as the move goes on without it.
func (s *past) drawReadmission(next func(*process) site, cells ...[]*process) {
	meanwhile, pausing := pick(s.random, func(*process) {}, func(spare *process) { s.moveOn(next, spare) }), s.chance(0.5)
	var readmit []func(time.Duration) bool
	disks := s.random.IntN(3) // that it has had before
	for _, cell := range cells {
		for range disks {
			s.moveOn(next, cell[0])
		}
		readmit = append(readmit, s.expel(cell[0], cell[1], pick(s.random, next, s.anew), meanwhile))
	}
	for i, cell := range cells {
		if pausing {
			if resume := s.pause(cell[2]); !readmit[i](8 * second) {
				resume()
			}
		}
		s.expect(readmit[i](recoveryTime), "%s was not readmitted", cell[0].node.Name)
	}
}
