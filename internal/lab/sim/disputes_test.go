package sim

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/engine"
	datalayout "github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// These scripts give some replicas older values that no checksum objects to, as a lost table would.

const (
	outvoted = "the replica's data is not shown to be what the regions agree on, so it has been set aside, and will be replaced"
	disputed = "most regions to agree on the shard's data"
	lostCart = "ERR stored value is damaged"
)

var oldCart, newCart = strings.Repeat("old ", 30), strings.Repeat("new ", 30)

// A shopper has a cart, which is long enough to be patched, and a balance. Its home is us-west.
type shopper struct {
	*world
	name, cart, balance string
}

func programOf(words ...string) command.Program {
	return command.Program{Commands: [][][]byte{bytes.Split([]byte(strings.Join(words, "\n")), []byte("\n"))}}
}

// try returns the text of a command's reply, or "" if the call has failed.
func (s *shopper) try(region topology.Region, kind call.Kind, words ...string) (text string) {
	c, l, ended := new(call.Call), s.gateway(region).life, false
	c.Kind, c.Partition, c.Slot, c.Stream, c.Program = kind, []byte(s.name), partition.Slot([]byte(s.name)), call.Stream(s.nextStream()), programOf(words...)
	c.Done = func(c *call.Call) {
		if ended = true; c.Outcome != call.Refused && c.Outcome != call.Unknown {
			reply, _, _ := resp.ParseReply(c.Reply)
			text = string(reply.Bytes)
		}
	}
	l.do(func() { l.deliver(l.host.Prepare(c)) })
	s.until("a reply", func() bool { return ended })
	return text
}

func (s *shopper) expectEverywhere(key, want string) {
	for region := range topology.Region(s.regions) {
		got := s.try(region, call.Read, "GET", key)
		s.expect(got == want, "%s has %q in %s, and not %q", s.cluster.Regions[region], got, key, want)
	}
}

func (s *shopper) hasSaved(p *process) (saved bool) {
	data, _, err := p.model().store.Reopen().Shard(s.cluster.SlotsOf(0))
	s.expect(err == nil, "%v", err)
	var tx store.Tx
	err = data.Read(&tx, partition.Slot([]byte(s.name)), func() { _, _, saved = tx.Find(datalayout.AppendRecordKey(nil, []byte(s.cart))) })
	return saved && err == nil
}

// plant puts the older values back in some nodes' stores, one node at a time.
func (s *shopper) plant(nodes ...*process) {
	leader := s.leader(usWest)
	for _, p := range nodes {
		restart := s.kill(p)
		disk := p.model().store.Reopen()
		data, meta, err := disk.Shard(s.cluster.SlotsOf(0))
		s.expect(err == nil, "%v", err)
		for key, value := range map[string]string{s.cart: oldCart, s.balance: "5"} {
			var tx store.Tx
			pending, set := data.NewPending(), programOf("SET", key, value)
			pending.Begin(&tx, partition.Slot([]byte(s.name)))
			new(command.Runner).Run(&set, &tx, engine.Env{Partition: []byte(s.name)}, nil)
			effects := pending.Commit(&tx, 1, nil)
			err = errors.Join(err, tx.End(), data.Apply(effects))
		}
		err = errors.Join(err, data.Freeze(meta).Write())
		s.expect(err == nil, "%v", err)
		p.model().store = disk.Reopen()
		restart()
		s.run(2 * second)
	}
	s.until("the same leader", func() bool { return s.leader(usWest) == leader && s.unsettled() == "" })
	s.run(2 * second)
}

// addToCart logs a patch, and has it read in another region.
func (s *shopper) addToCart() {
	s.try(usWest, call.Write, "APPEND", s.cart, "socks")
	s.run(200 * millisecond)
	got := s.try(usEast, call.Read, "GET", s.cart)
	s.expect(!strings.HasPrefix(got, "old"), "the wrong cart has spread")
}

func (s *shopper) awaitAgreement() {
	s.await(recoveryTime, s.unequal)
	s.await(recoveryTime, s.unsettled)
	s.run(second)
	s.await(recoveryTime, s.unsettled)
	s.expectEverywhere(s.balance, "100")
}

func (s *shopper) expectWaiting(nodes []*process) {
	for _, p := range nodes {
		waiting := p.cells()[0].Status().Waiting
		s.expect(strings.Contains(waiting, disputed), "%s waits for %q", p.node.Name, waiting)
	}
	s.expectEverywhere(s.balance, "")
	s.expect(s.coverage[outvoted]+s.coverage[loaded]+s.coverage["replaced the damaged data with a sound copy"] == 0, "some data was given up")
}

// playDispute returns to the script the nodes that have been outvoted so far.
func playDispute(t *testing.T, regions int, script func(s *shopper, losers *[]*process)) {
	t.Helper()
	l := referenceLayout()
	l.regions = regions
	playDisputeOn(t, l, script)
}

func playDisputeOn(t *testing.T, l layout, script func(s *shopper, losers *[]*process)) {
	t.Helper()
	playOn(t, l, scriptSeeds, func(w *world) {
		name := w.homed(usWest, "user")
		s := &shopper{w, name, "cart{" + name + "}", "balance{" + name + "}"}
		w.pin(name, usWest)
		w.must(w.write(w.gateway(usWest), name))
		s.try(usWest, call.Write, "MSET", s.cart, newCart, s.balance, "100")
		for _, p := range w.nodes() {
			for !s.hasSaved(p) {
				w.run(second)
			}
		}
		var losers []*process
		w.misled, w.overhear = true, func(p *process, event string) {
			if event == outvoted {
				losers = append(losers, p)
			}
		}
		script(s, &losers)
	})
}

func (s *shopper) expectLosers(got []*process, want ...*process) {
	s.expect(slices.Equal(slices.Sorted(slices.Values(names(got))), slices.Sorted(slices.Values(names(want)))), "%v were outvoted, and not %v", names(got), names(want))
}

func TestAWrongLeadersDataDoesNotSpread(t *testing.T) {
	t.Parallel()
	for regions := 2; regions <= 4; regions++ {
		playDispute(t, regions, func(s *shopper, losers *[]*process) {
			author := s.leader(usWest)
			s.plant(author)
			s.addToCart()
			s.awaitAgreement()
			s.expectLosers(*losers, author)

			// Either cart would lack a confirmed write.
			s.expectEverywhere(s.cart, lostCart)
			s.try(usWest, call.Write, "DEL", s.cart)
			s.try(usWest, call.Write, "SET", s.cart, "empty")
			s.run(second)
			s.expectEverywhere(s.cart, "empty")
		})
	}
}

func TestAWrongFollowerIsMended(t *testing.T) {
	t.Parallel()
	playDispute(t, 2, func(s *shopper, losers *[]*process) {
		wrong := others(s.nodesIn(usEast), s.leader(usEast))[0]
		s.plant(wrong)
		s.addToCart()
		s.run(5 * second) // which leaves the patch to the base
		s.awaitAgreement()
		s.expectLosers(*losers, wrong)
		s.expectEverywhere(s.cart, newCart+"socks")
	})
}

func TestACellsOwnMajorityIsNoProof(t *testing.T) {
	t.Parallel()
	playDispute(t, 3, func(s *shopper, losers *[]*process) {
		s.plant(s.nodesIn(usWest)...)
		s.addToCart()
		s.awaitAgreement()
		s.expectLosers(*losers, s.nodesIn(usWest)...)
	})
}

func TestAnAuthorThatWasAwayLearnsTheVerdict(t *testing.T) {
	t.Parallel()
	playDispute(t, 3, func(s *shopper, losers *[]*process) {
		author := s.leader(usWest)
		s.plant(author)
		s.try(usWest, call.Write, "APPEND", s.cart, "socks")
		restart := s.kill(author)
		s.run(second)
		s.try(usEast, call.Read, "GET", s.cart)
		s.run(10 * second)
		s.expectEverywhere(s.balance, "100")
		s.kill(others(s.nodes(), author)...)()
		restart()
		s.awaitAgreement()
		s.expectLosers(*losers, author)
	})
}

func TestTwoRegionsThatDifferWaitForAnOperator(t *testing.T) {
	t.Parallel()
	playDispute(t, 2, func(s *shopper, _ *[]*process) {
		s.plant(s.nodesIn(usWest)...)
		s.addToCart()
		s.run(20 * second)
		s.expectWaiting(s.nodes())
		s.reboot(s.nodes()...)()
		s.run(20 * second)
		s.expectWaiting(s.nodes())
		s.wipe(s.nodesIn(usWest)...)()
		s.awaitAgreement()
	})
}

// An emptied region that copied its neighbour would make that one's data count twice.
func TestARegionThatIsEmptiedInADisputeTakesNoSide(t *testing.T) {
	t.Parallel()
	for regions := 2; regions <= 4; regions++ {
		l := crampedLayout()
		l.regions = regions
		playDisputeOn(t, l, func(s *shopper, _ *[]*process) {
			s.populate(1500) // so that the logs lose their start
			s.run(5 * second)
			wrong := s.nodesIn(usWest)
			if regions == 4 {
				wrong = slices.Concat(wrong, s.nodesIn(usEast))
			}
			s.plant(wrong...)
			clear(s.coverage)
			restart := func() {}
			if regions == 3 { // a sound one, whose nearest is wrong
				restart = s.wipe(s.nodesIn(usEast)...)
				s.run(4 * second)
			}
			s.try(usWest, call.Write, "APPEND", s.cart, "socks")
			s.run(second)
			s.try(topology.Region(regions-1), call.Read, "GET", s.cart)
			s.run(second)
			restart()
			s.run(15 * second)
			s.expectWaiting(s.nodes())
			s.wipe(s.nodesIn(usWest)...)()
			s.awaitAgreement()
			s.expect(s.coverage[loaded] > 0, "the logs had their start")
		})
	}
}

// The write that hides the misfit is on its way before anybody has heard of that.
func TestADisputeOutlivesItsValue(t *testing.T) {
	t.Parallel()
	playDispute(t, 3, func(s *shopper, losers *[]*process) {
		author := s.leader(usWest)
		s.plant(author)
		s.try(usEast, call.Read, "GET", s.cart) // so that it is in memory
		s.try(usWest, call.Write, "APPEND", s.cart, "socks")
		s.try(usWest, call.Write, "SET", s.cart, "empty")
		s.run(10 * second)
		s.expectLosers(*losers, author)
		s.awaitAgreement()
	})
}

func TestADisputeAmidWritesAndRestarts(t *testing.T) {
	t.Parallel()
	for regions := 2; regions <= 5; regions++ {
		playDispute(t, regions, func(s *shopper, _ *[]*process) {
			s.plant(s.leader(usWest))
			stop := s.keepPatching()
			s.addToCart()
			for range 6 {
				restart := pick(s.random, s.kill, s.pause)(pick(s.random, s.nodes()...))
				s.run(s.between(0, second))
				restart()
				s.run(s.between(0, second))
			}
			stop()
			s.awaitAgreement()
		})
	}
}
