package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/outbox"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/engine"
	events "github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/sends"
	"github.com/homestead-db/homestead/internal/lab/knownbug"
	"github.com/homestead-db/homestead/internal/lab/market"
	"github.com/homestead-db/homestead/internal/lab/slow"
	"github.com/homestead-db/homestead/internal/storage/headroom"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A bazaar drives a market: its transfers, moves of its accounts, and consumers that keep changing region.
type bazaar struct {
	*world
	*market.Market
	consumers []*market.Consumer
	// resting spares a cluster that is catching up, in tiny batches, the consumers' writes.
	stopped, resting bool
	// broken is the first promise that a consumer found broken.
	broken error
	// gaps counts the times that a relay has given up on a shard's logs, and was right to.
	gaps int
	// repairs counts the gaps that followed orders.
	repairs int
	// scripted has scripts make the transfers.
	scripted bool
}

func wordsOf(words []string) (args [][]byte) {
	for _, word := range words {
		args = append(args, []byte(word))
	}
	return args
}

func callOf(kind call.Kind, key string, commands ...[]string) *call.Call {
	c := &call.Call{Request: call.Request{Kind: kind, Partition: partition.Of([]byte(key))}}
	for _, words := range commands {
		c.Program.Commands = append(c.Program.Commands, wordsOf(words))
	}
	if c.Slot = partition.Slot(c.Partition); len(commands) > 1 {
		c.Program.Mode = command.Atomic
	}
	return c
}

// offer submits a copy of a call. It then sets its result and calls done, even if the process dies.
func (w *world) offer(via *process, c *call.Call, done func()) {
	sent, ended := &call.Call{Request: c.Request}, false
	end := func(result call.Result) {
		if !ended {
			ended, c.Result = true, result
			w.after(microsecond, done)
		}
	}
	sent.Stream, sent.Done = call.Stream(w.nextStream()), func(*call.Call) { end(sent.Result) }
	patience := 10 * millisecond
	if l := via.life; l != nil {
		patience = call.Timeout + 100*millisecond
		l.do(func() { l.deliver(l.host.Prepare(sent)) })
	}
	w.after(patience, func() { end(call.Result{Outcome: call.Unknown}) })
}

func (w *world) callAll(via *process, calls ...*call.Call) {
	left := len(calls)
	for _, c := range calls {
		w.offer(via, c, func() { left-- })
	}
	w.runUntil(time.Minute, func() bool { return left == 0 })
}

// askAny runs a command at its home.
func (w *world) askAny(kind call.Kind, key string, words ...string) (resp.Value, error) {
	c := callOf(kind, key, words)
	if w.callAll(pick(w.random, w.processes...), c); c.Outcome != call.Answered {
		return resp.Value{}, errors.New("no answer: " + string(c.Reply))
	}
	reply, _, err := resp.ParseReply(c.Reply)
	return reply, err
}

func (w *world) feedOrder(words ...string) (reply []byte) {
	w.await(recoveryTime, func() string {
		via := pick(w.random, w.processes...)
		var err error
		reply, err = outbox.Admin{Cluster: w.cluster, Do: func(calls []*call.Call) { w.callAll(via, calls...) }, Lanes: via.confirmLanes}.Run(wordsOf(words))
		return errorText(err)
	})
	return reply
}

func errorText(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

func (w *world) openBazaar(think time.Duration) *bazaar {
	b := &bazaar{world: w, Market: market.New("m", w.cluster.Regions, 6, pick(w.random, 1, 3))}
	for range 4 {
		b.trade(think)
	}
	return b
}

func (b *bazaar) trade(think time.Duration) {
	t := b.Transfer(b.random, b.nextStream())
	c := callOf(call.Write, t.From, t.Commands...)
	if b.scripted {
		c = b.scriptFor(t)
	}
	if b.chance(0.1) {
		c = callOf(call.Move, t.From)
		c.Region = b.anyRegion()
	}
	b.offer(pick(b.random, b.processes...), c, func() {
		if c.Outcome == call.Answered && c.Reply[0] == '*' {
			b.Confirmed = append(b.Confirmed, t.ID)
		}
		b.after(b.between(0, think), func() {
			if !b.stopped {
				b.trade(think)
			}
		})
	})
}

func (b *bazaar) createFeed() {
	b.feedOrder(b.CreateFeed()[1:]...)
	b.consumers = b.Consumers()
	for _, c := range b.consumers {
		b.await(recoveryTime, func() string {
			_, err := b.askAny(call.Write, c.Key, "XGROUP", "CREATE", c.Key, market.Group, "0")
			return errorText(err)
		})
		b.consume(c, b.processes[0])
	}
	b.auditGaps(map[*outbox.Relay]uint64{})
}

// auditGaps fails if a relay gives up while some replica of its shard could have read on. It looks before
// the relay can have stored its new place.
func (b *bazaar) auditGaps(known map[*outbox.Relay]uint64) {
	b.after(millisecond, func() { b.auditGaps(known) })
	gaps := b.coverage["the feeds have a gap, as no replica's log goes back to where they stopped"]
	repairs := b.coverage["the feeds have a gap, as an order may have given up data"] // which relays count too
	gaveUp := gaps != b.gaps
	if !gaveUp && repairs == b.repairs {
		return
	}
	b.gaps, b.repairs = gaps, repairs
	var replicas []*cell.Cell
	for _, p := range b.nodes() {
		replicas = append(replicas, p.cells()...)
	}
	for _, c := range replicas {
		before := known[c.Relay()]
		known[c.Relay()] = c.Relay().Status().Gaps
		for _, other := range replicas {
			if gaveUp && known[c.Relay()] > before && other.Shard() == c.Shard() {
				other.Stream().Serve(&stream.Request{Op: stream.Read, Cursor: c.Relay().Start()}, func(read *stream.Response) {
					b.expect(len(read.Entries) == 0, "the feeds got a gap, though a replica of shard %d has their changes", c.Shard())
				})
			}
		}
	}
}

func (b *bazaar) consume(consumer *market.Consumer, via *process) {
	if b.resting {
		b.after(100*millisecond, func() { b.consume(consumer, via) })
		return
	}
	c := callOf(call.Write, consumer.Key, consumer.Next())
	b.offer(via, c, func() {
		reply, _, _ := resp.ParseReply(c.Reply)
		failed := c.Outcome != call.Answered || strings.HasPrefix(string(c.Reply), "-"+engine.FullCode)
		if failed {
			consumer.Fail()
		} else if err := consumer.Take(reply); b.broken == nil || err != nil && strings.Contains(b.broken.Error(), "GAP") {
			b.broken = err
		}
		if failed || b.chance(0.1) {
			via = pick(b.random, b.processes...)
		}
		if b.consumers != nil {
			b.after(b.between(0, 200*millisecond), func() { b.consume(consumer, via) })
		}
	})
}

// unbalanced says what is wrong with the books, or has yet to arrive.
func (b *bazaar) unbalanced() string {
	// Changes wait in the logs, and a replica that loads a copy has none. If all have, an error is right.
	if b.broken != nil && strings.Contains(b.broken.Error(), "GAP") && b.gaps > 0 {
		b.cover("every log was lost, and the feed gave an error")
		b.broken, b.consumers = nil, nil
	}
	// An order gives an error too, but the operator here gives up no confirmed write. So the streams must still have them all.
	consumers := b.consumers
	if b.broken != nil && strings.Contains(b.broken.Error(), "GAP") && b.coverage["the feeds have a gap, as an order may have given up data"] > 0 {
		consumers = b.reread()
	} else {
		b.expect(b.broken == nil, "%v", b.broken)
	}
	books, err := b.Read(func(words ...string) (resp.Value, error) { return b.askAny(call.StrongRead, words[1], words...) })
	if err == nil {
		err = books.CheckSends()
	}
	if err == nil && consumers != nil {
		err = books.CheckFeed(consumers)
	}
	return errorText(err)
}

// reread returns new consumers that have had all that XRANGE gives.
func (b *bazaar) reread() []*market.Consumer {
	consumers := b.Consumers()
	for _, c := range consumers {
		all := callOf(call.StrongRead, c.Key, []string{"XRANGE", c.Key, "-", "+"})
		if b.callAll(pick(b.random, b.processes...), all); all.Outcome == call.Answered {
			reply, _, _ := resp.ParseReply(append(resp.AppendBulkString([]byte("*1\r\n*2\r\n"), c.Key), all.Reply...))
			err := c.Take(reply)
			b.expect(err == nil, "%v", err)
		}
	}
	return consumers
}

// close also checks that the sends are settled, and that the shards then come to rest.
func (b *bazaar) close() {
	b.stopped, b.resting = true, true
	b.endFaults()
	b.await(recoveryTime, b.unsettled)
	b.resting = false
	b.await(2*recoveryTime, b.unbalanced)
	b.consumers = nil
	b.await(recoveryTime, func() (lack string) {
		for _, p := range b.memberNodes() {
			for _, c := range p.cells() {
				data, _ := c.Snapshot()
				if !c.Group().Retired() && len(outboxesOf(data, b.cluster.SlotsOf(c.Shard()))) > 0 {
					lack = "a send has not been settled"
				}
				data.Close()
			}
		}
		b.run(second)
		return lack
	})
	b.await(recoveryTime, b.unbalanced)
}

func TestEventsUnderFaults(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	first, last := flaggedSeeds(t, 16)
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for seed := first; seed <= last; seed++ {
		runs.Go(func() error {
			random := rand.New(rand.NewPCG(seed, 0x6576656e7473))
			l := randomLayout(random)
			l.limits.RelayBytes = pick(random, 0, 0, 64<<10, 256<<10)
			script := drawTorment(random, &l)
			l.keptSegments, l.limits.IndexBytes = 1<<20, 1<<30 // or else a feed may have a gap
			if seed%8 == 0 {
				script, l.limits.BatchBytes = drawResizing(random, &l), 1<<20 // or else no new region catches up with the market
			}
			w := newWorld(random, l, flaggedTrace())
			if err := w.attempt(func() {
				w.await(recoveryTime, w.unsettled)
				b := w.openBazaar(pick(random, 50*millisecond, 500*millisecond))
				w.run(w.between(0, second))
				b.createFeed()
				script(w)
				b.close()
				w.conclude()
			}); err != nil {
				t.Errorf("seed %d: %v", seed, err)
			}
			return nil
		})
	}
	_ = runs.Wait()
}

func TestAnIdleFeedLetsItsShardsRest(t *testing.T) {
	t.Parallel()
	playOn(t, referenceLayout(), 1, func(w *world) {
		b := w.openBazaar(100 * millisecond)
		b.createFeed()
		w.run(2 * second)
		b.close()
		w.run(15 * second)
		replica := w.nodes()[0].cells()[0]
		before := replica.Lanes().Applied()
		w.run(30 * second)
		_, held := replica.Relay().Wanted()
		w.expect(replica.Lanes().Applied() == before && !held, "the shard went from %v to %v, or holds its log (%v)", before, replica.Lanes().Applied(), held)
	})
}

// The stream's home takes no writes while its disks are full, so deletions wait in the logs, and may overrun those.
func TestAFeedThatHasLostChangesGivesAnError(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	lost := false
	for _, overrun := range []bool{true, false} {
		l := crampedLayout()
		l.keptSegments, l.limits.BatchBytes, l.limits.IndexBytes, l.limits.RelayBytes = 4, 256, 1<<20, 1<<10
		if !overrun {
			l.segmentBytes = 128 << 10
		}
		playOn(t, l, 1, func(w *world) {
			const keys, key = 150, "feed:{all:0}"
			w.feedOrder("CREATE", "all", "MATCH", "k*", "STREAMS", "1")
			write := func(words ...string) {
				for i := range keys {
					k := "k" + strings.Repeat("x", i)
					w.await(recoveryTime, func() string {
						_, err := w.askAny(call.Write, k, slices.Insert(slices.Clone(words), 1, k)...)
						return errorText(err)
					})
				}
			}
			write("SET", "1")
			first, _ := w.askAny(call.StrongRead, key, "XRANGE", key, "-", "+", "COUNT", "1")
			first = first.Next()
			after := string(first.Next().Bytes)
			makeRoom := w.fillDisks(headroom.Overdrawn, w.nodes()...)
			w.run(3 * second)
			write("DEL")
			w.run(20 * second)
			_, held := w.nodesIn(euNorth)[1].cells()[0].Relay().Wanted()
			w.expect(held || overrun, "a replica does not keep the log that the feed needs")
			makeRoom()
			w.await(2*time.Minute, func() string {
				reply, _ := w.askAny(call.StrongRead, key, "XREAD", "STREAMS", key, after)
				gap := strings.HasPrefix(string(reply.Bytes), "GAP")
				if lost = lost || gap; overrun && gap || !overrun && strings.Count(string(reply.Bytes), "version") == 2*keys-1 {
					return ""
				}
				return fmt.Sprintf("the feed has %d changes: %.100s", strings.Count(string(reply.Bytes), "version"), reply)
			})
		})
	}
	t.Run("but an outage of its stream loses none", func(t *testing.T) {
		knownbug.Expect(t, "bulk-load-outruns-a-feed", func(t testing.TB) {
			if lost {
				t.Error("the logs have moved on")
			}
		})
	})
}

// A restore cuts each shard by the dates of its own entries. Here regions' clocks are as far apart as they may be.
func TestEveryMomentHasEachSendOnce(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.shards = 3
	playOn(t, l, 2, func(w *world) {
		for region, skew := range []time.Duration{450 * millisecond, -450 * millisecond, 400 * millisecond, -400 * millisecond} {
			for _, p := range w.in(topology.Region(region)) {
				defer w.setClock(p, skew)()
			}
		}
		w.run(5 * second)
		var readers []*streamReader
		for shard := range topology.Shard(w.shards) {
			readers = append(readers, w.follow(shard, 0))
		}
		w.run(second)
		began, b := stream.Date(w.nodes()[0].life.Clocks().Wall-second), w.openBazaar(50*millisecond)
		w.run(3 * second)
		restart := w.kill(w.leader(usEast), w.leader(euWest))
		w.run(second)
		restart()
		w.run(2 * second)
		b.close()
		for at := began; at < began+stream.Date(11*second); at += stream.Date(100 * millisecond) {
			err := b.restoreTo(at, readers).CheckSends()
			w.expect(err == nil, "%v after the start: %v", time.Duration(at-began), err)
		}
	})
}

func outboxesOf(data *store.Snapshot, slots topology.SlotRange) (all []events.Send) {
	_ = sends.Outboxes(data, slots, func(s events.Send) { all = append(all, s) })
	return all
}

// restoreTo replays what some readers have had by the rule of a restore, and delivers what is then in the outboxes.
func (b *bazaar) restoreTo(at stream.Date, readers []*streamReader) *market.Books {
	data, _, _ := store.NewMemory().Shard(topology.SlotRange{End: topology.Slots})
	for _, r := range readers {
		var applied stream.Cursor
		end := r.cursor.Positions()
		for date, cursor := range r.claims { // a backup may have ended at any of these
			if date >= at && end.Covers(&cursor) {
				end = cursor
			}
		}
		var stopped [topology.MaxRegions]bool
		for _, e := range r.entries {
			if stopped[e.Lane] = stopped[e.Lane] || e.Date > at || e.Position > end[e.Lane] || !applied.Covers(e.After); !stopped[e.Lane] {
				applied[e.Lane] = e.Point
				b.expect(data.Apply(e.Effects) == nil, "an entry does not apply")
			}
		}
	}
	run := func(name []byte, p command.Program) (resp.Value, error) {
		var tx store.Tx
		pending := data.NewPending()
		pending.Begin(&tx, partition.Slot(name))
		out, _ := new(command.Runner).Run(&p, &tx, engine.Env{Partition: name, NowMillis: time.Duration(at).Milliseconds(), Seed: b.random.Uint64()}, nil)
		effects := pending.Commit(&tx, 1, nil)
		reply, _, _ := resp.ParseReply(out)
		return reply, errors.Join(tx.End(), data.Apply(effects))
	}
	for range 3 { // a send that fails goes back to its sender, and then to the stream of errors
		snapshot := data.Snapshot()
		for _, account := range b.Accounts {
			slot := partition.Slot([]byte(account))
			for _, s := range outboxesOf(snapshot, topology.SlotRange{First: slot, End: slot + 1}) {
				_, _ = run(s.To, command.RelayProgram(events.Deliver, events.Encode(&events.Parcel{Sends: []events.Send{s}})))
			}
		}
		snapshot.Close()
	}
	b.Confirmed = nil
	books, err := b.Read(func(words ...string) (resp.Value, error) {
		return run(partition.Of([]byte(words[1])), command.Program{Commands: [][][]byte{wordsOf(words)}})
	})
	b.expect(err == nil, "%v", err)
	return books
}

func TestAStuckReceiverHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.limits.RelayBytes = 16 << 10
	playOn(t, l, 1, func(w *world) {
		const sends, sender, seller = 100, "us-west/b", "eu-west/s"
		write := func(key string, commands ...[]string) {
			c := callOf(call.Write, key, commands...)
			w.callAll(w.gateway(usWest), c)
			w.expect(c.Outcome == call.Answered && c.Reply[0] != '-', "%v gives %s", commands, c.Reply)
		}
		await := func(key string) {
			w.await(2*time.Minute, func() string {
				entries, _ := w.askAny(call.StrongRead, key, "XRANGE", key, "-", "+")
				if entries.Len < sends {
					return fmt.Sprint(key, " has had ", entries.Len, " sends")
				}
				for i := 0; entries.Len > 0; i++ {
					entry := entries.Next()
					entry.Next()
					w.expect(market.Strings(entry.Next())[1] == fmt.Sprint(i), "send %d to %s is out of order", i, key)
				}
				return ""
			})
		}
		write(events.ErrorsKey, []string{"SET", events.ErrorsKey, "no stream"})
		for i := range sends {
			write(sender, []string{"HS.SEND", "xadd", events.ErrorsKey, "*", "from", fmt.Sprint(i), "to", "", "time", "0"},
				[]string{"HS.SEND", "xadd", seller, "*", "n", fmt.Sprint(i)})
		}
		await(seller)
		write(events.ErrorsKey, []string{"DEL", events.ErrorsKey})
		await(events.ErrorsKey)
	})
}

func TestWorkersAndDeliveriesMoveNobody(t *testing.T) {
	t.Parallel()
	playOn(t, referenceLayout(), 1, func(w *world) {
		const user = "eu-north/u"
		visit := func(noMove bool) {
			for range 20 {
				write, read := callOf(call.Write, user, []string{"INCR", user}), callOf(call.Read, user, []string{"GET", user})
				write.NoMove, read.NoMove = noMove, noMove
				w.callAll(w.gateway(usWest), write, read, callOf(call.Write, "us-west/b", []string{"INCR", "us-west/b"}, []string{"HS.SEND", "INCR", user}))
				w.run(second)
			}
		}
		visit(true)
		total, _ := w.askAny(call.StrongRead, user, "GET", user)
		w.expect(string(total.Bytes) == "40" && w.home(w.gateway(usWest), user) == "eu-north", "the user has %s, or has moved", total)
		visit(false)
		w.expect(w.home(w.gateway(usWest), user) == "us-west", "an ordinary writer has not moved the user")
	})
}
