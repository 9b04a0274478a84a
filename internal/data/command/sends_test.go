package command

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/data/restores"
	"github.com/homestead-db/homestead/internal/data/sends"
	"github.com/homestead-db/homestead/internal/storage/store"
)

func (h *home) outbox() (all []event.Send) {
	snapshot := h.shard.Snapshot()
	defer snapshot.Close()
	if err := sends.Outboxes(snapshot, topology.SlotRange{First: h.slot, End: h.slot + 1}, func(s event.Send) { all = append(all, s) }); err != nil {
		h.Fatal(err)
	}
	return all
}

func parcel(op event.Op, afterMillis int64, sends []event.Send) *Program {
	return new(RelayProgram(op, event.Encode(&event.Parcel{AfterMillis: afterMillis, Sends: sends})))
}

func (h *home) deliverAll(sends []event.Send) {
	for len(sends) > 0 {
		var receipt event.Receipt
		if reply := h.parse(h.write(parcel(event.Deliver, 0, sends))); event.Decode(reply.Bytes, &receipt) != nil || receipt.Done == 0 {
			h.Fatalf("a delivery gives %v", reply)
		}
		sends = sends[receipt.Done:]
	}
}

func newReceiver(t *testing.T) *home {
	h := newHome(t)
	h.enter([]byte("q"))
	h.env.Confined = true
	return h
}

func TestASendGoesOnlyWithAllOfItsTransaction(t *testing.T) {
	h := newHome(t)
	h.check("set {p}text x", "+OK")
	for _, mode := range []Mode{Multi, Atomic} {
		h.expect(program(mode, "hs.send incr {q}; decr {p}text"), "-ERR value is not an integer…")
		h.expect(program(mode, "eval error() 0; hs.send incr {q}"), "-ERR …")
		for _, bad := range []string{"nosuch a", "incr a b", "get a", "blpop a 0", "mset a 1 b 1", "hs.send incr a", "eval return 0", "hs.move a b", "set a " + strings.Repeat("x", 1<<20)} {
			h.expect(program(mode, "decr {p}; hs.send "+bad), "-…")
		}
	}
	if h.check("exists {p}", ":0"); len(h.outbox())+len(h.runner.Events()) > 0 {
		t.Errorf("failed transactions have sent %v", h.outbox())
	}
	if h.check("eval redis.call('hs.send','incr','{q}') 0", "$-1"); len(h.outbox()) != 1 {
		t.Error("a script cannot send")
	}
}

func TestASendRunsOnceThroughErasuresOfBothSides(t *testing.T) {
	sender, receiver := newHome(t), newReceiver(t)
	sender.expect(program(Atomic, "hs.send append {q} a; hs.send append {q} b; hs.erase {p}"), "*3 +OK +OK :0")
	receiver.expect(parcel(event.Deliver, receiver.env.NowMillis, sender.outbox()), "-EARLY …")
	receiver.deliverAll(sender.outbox()[:1])
	receiver.env.NowMillis -= 2000 + engine.SkewMillis // so that no send counts as older than the erasure
	receiver.check("hs.erase {q}", ":1")
	sender.env.NowMillis -= 1000
	sender.expect(program(Atomic, "hs.send append {q} c"), "*1 +OK")
	receiver.deliverAll(slices.Repeat(sender.outbox(), 2))
	receiver.check("get {q}", "$2 bc")
	if sender.write(parcel(event.Settle, 0, sender.outbox())); len(sender.outbox()) > 0 {
		t.Error("settled sends remain")
	}
}

func TestASendUnderWayRevivesNoErasedReceiver(t *testing.T) {
	sender, receiver, errors := newHome(t), newReceiver(t), newHome(t)
	errors.enter([]byte(event.ErrorsKey))
	sender.expect(program(Atomic, "hs.send set {q} secret"), "*1 +OK")
	receiver.env.NowMillis += 1000
	receiver.check("hs.erase {q}", ":0")
	sender.env.NowMillis += 1001 + engine.SkewMillis
	sender.expect(program(Atomic, "hs.send set {q}later 1"), "*1 +OK")
	receiver.deliverAll(sender.outbox())
	receiver.check("mget {q} {q}later", "*2 $-1 $1 1")

	sender.write(parcel(event.Settle, 0, sender.outbox()))
	sender.deliverAll(receiver.outbox())
	sender.check("xlen "+event.ErrorsKey+":{p}", ":1")
	errors.env.NowMillis += 2000
	errors.check("hs.erase "+event.ErrorsKey, ":0")
	errors.deliverAll(sender.outbox())
	errors.check("xlen "+event.ErrorsKey, ":1")
}

func TestALoadTellsSendsOnTheirWayAndPassesOnlyItsOwnCounter(t *testing.T) {
	old, fresh := newHome(t), newHome(t)
	old.expect(program(Atomic, "hs.send incr {q}; hs.send incr {q}"), "*2 …")
	sending := restores.Loadable(old.contents(), nil, 0).Sending
	old.write(parcel(event.Settle, 0, old.outbox()))
	l := restores.Loadable(old.contents(), nil, 0)
	passes := func(h *home) bool {
		return h.words("HS.LOAD", "{p}", "0", "0", restores.LoadCounter, l.Counter) == "+OK\r\n"
	}
	if !sending || l.Sending || passes(fresh) || !passes(old) {
		t.Error("a send on its way is not told from one that has arrived, or a missing counter from the same")
	}
	if old.expect(program(Atomic, "hs.send incr {q}"), "*1 +OK"); passes(old) {
		t.Error("a later send passes")
	}
}

// The source's counter may miss what format 6 received, and one that is here may be an earlier import's or a whole restore's.
func TestAnImportCountsAsASend(t *testing.T) {
	h := newHome(t)
	backedUp := string(binary.AppendUvarint(nil, 7))
	for range 2 {
		h.words("HS.LOAD", "{p}", "0", "0", restores.LoadPut, store.AppendPut(nil, restores.CounterWrite(h.env.Partition, []byte(backedUp))))
		if reply := h.words("HS.LOAD", "{p}", "0", "0", restores.LoadCounter, backedUp); !strings.HasPrefix(reply, "-"+restores.LoadSendsCode) {
			t.Errorf("a backup from before the import gives %q", reply)
		}
		backedUp = string(restores.Loadable(h.contents(), nil, 0).Counter)
	}
}

func TestPurgesThatCrossFailNoSend(t *testing.T) {
	h := newHome(t)
	name, words := purgeStep(0, h.env.NowMillis, math.MaxInt64)
	h.enter(name)
	for _, from := range []string{"p", "q"} {
		h.deliverAll([]event.Send{{From: []byte(from), To: name, Number: 1, AtMillis: h.env.NowMillis, Command: words}})
	}
	if failed := h.outbox(); len(failed) > 0 {
		t.Errorf("a purge has failed: %q", failed[0].Command)
	}
}

func TestADigestOfSendsChangesWithEachInFormat6(t *testing.T) {
	sender, receiver := newHome(t), newReceiver(t)
	digests := map[uint64]bool{sends.Digest(receiver.contents()): true}
	for range 2 {
		sender.expect(program(Atomic, "hs.send incr {q}"), "*1 +OK")
		receiver.deliverAll(sender.outbox())
		var effects []byte
		for w := range store.Writes(receiver.contents()) {
			if !strings.HasPrefix(string(w.Key), layout.CounterPrefix) { // which v0.7.0 keeps only for senders
				effects = store.AppendPut(effects, w)
			}
		}
		digests[sends.Digest(effects)] = true
	}
	before := sends.Digest(sender.contents())
	if sender.write(parcel(event.Settle, 0, sender.outbox())); len(digests) != 3 || sends.Digest(sender.contents()) != before {
		t.Errorf("two sends give %d digests, or settling them changes the sender's", len(digests))
	}
}

func TestASendThatFailsHoldsNoOtherUp(t *testing.T) {
	sender, receiver, errors := newHome(t), newReceiver(t), newHome(t)
	sender.expect(program(Atomic, "hs.send incr {q}; hs.send lpush {q} x; hs.send setrange {q}long 9000000 x;"+
		"hs.send eval redis.call('incr',KEYS[1])redis.call('incr','stray') 1 {q}; hs.send incr {q}"), "*5 …")
	receiver.env.Full = "us-west"
	receiver.expect(parcel(event.Deliver, 0, sender.outbox()), "-DISKFULL …")
	receiver.env.Full = ""
	receiver.deliverAll(slices.Repeat(sender.outbox(), 2))
	receiver.check("get {q}", "$1 2")

	errors.enter([]byte(event.ErrorsKey))
	sender.write(parcel(event.Settle, 0, sender.outbox()))
	pass := func(from, to *home, key, fields string) {
		to.deliverAll(slices.Repeat(from.outbox(), 2))
		to.check("xlen "+key, ":3")
		to.check("xrange "+key+" - + count 1", "*1 *2 $15 1800000000000-0 "+fields)
	}
	pass(receiver, sender, event.ErrorsKey+":{p}", "*14 $4 from $1 p $2 to $1 q $4 time $13 1800000000000 $5 error $65 WRONGTYPE …")
	errors.check("set "+event.ErrorsKey+" mistake", "+OK")
	errors.expect(parcel(event.Deliver, 0, sender.outbox()), "-WRONGTYPE …")
	errors.expect(parcel(event.Abandon, 0, []event.Send{sends.GiveUp(sender.outbox()[0], "WRONGTYPE", false, AsSent)}), "-WRONGTYPE …")
	errors.check("del "+event.ErrorsKey, ":1")
	pass(sender, errors, event.ErrorsKey, "*8 $4 from $1 p $2 to $1 q $4 time $13 1800000000000 $3 key $25 homestead:send-errors:{p}")
}

func TestAnErasureReachesFailedSends(t *testing.T) {
	sender, receiver, errors := newHome(t), newReceiver(t), newHome(t)
	errors.enter([]byte(event.ErrorsKey))
	sender.expect(program(Atomic, "hs.send lset {q} 0 secret; hs.send lset {q} 0 secret"), "*2 …")
	receiver.deliverAll(sender.outbox())
	sender.write(parcel(event.Settle, 0, sender.outbox()))
	sender.deliverAll(receiver.outbox()[:1])
	sender.check("hs.erase {p}", ":1")
	sender.deliverAll(receiver.outbox()) // the second was on its way back
	errors.deliverAll(sender.outbox())
	receiver.write(parcel(event.Settle, 0, receiver.outbox()))
	errors.check("xlen "+event.ErrorsKey, ":2")
	if stored := slices.Concat(sender.contents(), receiver.contents(), errors.contents()); strings.Contains(string(stored), "secret") {
		t.Error("an erased sender's value is still stored")
	}
	sender.enter([]byte("a}b")) // which no other key can share a partition with
	sender.expect(program(Atomic, "hs.send incr {q}"), "-ERR the sender …")
}

func TestOnlyAWholeRestoreBringsSendsBack(t *testing.T) {
	sender, receiver := newHome(t), newReceiver(t)
	sender.expect(program(Atomic, "hs.send append {q} a; hs.send append {q} b; hs.send append {q} c"), "*3 …")
	receiver.deliverAll(sender.outbox()[:1])
	if slices.ContainsFunc(restores.Loadable(append(sender.contents(), receiver.contents()...), []byte("*"), 0).Writes, func(w store.Write) bool { return sends.Owns(w) }) {
		t.Error("a restore of chosen users would turn their sends back")
	}
	newSender, newReceiver := newHome(t), newReceiver(t)
	for from, to := range map[*home]*home{sender: newSender, receiver: newReceiver} {
		for _, piece := range from.loadable() {
			to.load(to.env.Partition, "1", "0", restores.LoadPut, piece)
		}
	}
	newReceiver.deliverAll(newSender.outbox()[:2])
	newReceiver.check("get {q}", "$2 ab")

	newReceiver.check("hs.erase {q}", ":1")
	newReceiver.deliverAll(newSender.outbox())
	if newReceiver.check("exists {q}", ":0"); !strings.Contains(fmt.Sprintf("%s", newReceiver.outbox()[0].Command), "ERASED") {
		t.Error("a restored send to an erased user is not among the errors")
	}
}

func TestAScriptsSendGoesOnlyIfNothingFails(t *testing.T) {
	const send, debit = "redis.call('hs.send','incr','{q}')", "redis.call('decr','{p}text')"
	h := newHome(t)
	h.check("set {p}text x", "+OK")
	for _, p := range []*Program{
		program(Single, "eval redis.call('incr','{p}')"+send+debit+" 0"),
		program(Single, "eval "+send+"return{err='ERR\\32declined'} 0"),
		program(Multi, "decr {p}text; eval "+send+" 0"),
		program(Multi, "eval "+send+" 0; decr {p}text"),
		program(Multi, "incr {p}; eval "+debit+" 0; eval "+send+" 0"),
	} {
		if reply := h.parse(h.write(p)); !reply.IsError() || len(h.runner.Events()) > 0 {
			t.Errorf("%s gives %v, and has paid without a debit", p.Commands, reply)
		}
	}
	h.check("exists {p}", ":0")
}

func TestAScriptsPaymentIsAllOrNothing(t *testing.T) {
	const debit, send, fails = "redis.call('decr',KEYS[1])", "redis.call('hs.send','incr','{r}')", "('decr',KEYS[1]..'text')"
	for _, source := range []string{
		debit + "redis.call" + fails + send,
		debit + "error()redis.call([[HS.Send]],'incr','{r}')",
		debit + "error()redis.call(ARGV[1],'incr','{r}')",
		debit + "redis.call('hs.send','incr')",
		debit + "redis.call('hs.send','eval','return(',1,'{r}')",
		debit + "redis.pcall('hs.send','eval','return(',1,'{r}')",
		debit + `redis.call('hs.send','eval','#!lua\32flags=no-writes\10',1,'{r}')`,
		debit + "redis.call('hs.'..'send','incr',nil)",
		debit + "redis.pcall('hs.'..'send','get','{r}')",
		debit + "redis.pcall('hs.send','set','{r}',('x'):rep(2^21))",
		debit + "pcall(function()redis.call('llen',KEYS[1])" + send + "end)",
		"redis.pcall" + fails + send,
		"redis.pcall('decrby',KEYS[1],nil)" + send,
		"redis.pcall('debit',KEYS[1])" + send,
		send + "redis.pcall" + fails,
	} {
		eval := "eval " + source + " 1 {q}"
		if strings.Contains(source, "ARGV") {
			eval += " HS.SEND"
		}
		sender, h := newHome(t), newReceiver(t)
		h.check("set {q}text x", "+OK")
		for _, p := range []*Program{program(Single, eval), program(Multi, "decr {q};"+eval), program(Atomic, "decr {q};"+eval)} {
			if reply := h.parse(h.write(p)); !reply.IsError() || len(h.effects) > 0 {
				t.Errorf("%s gives %v, and has written %d bytes", p.Commands, reply, len(h.effects))
			}
		}
		sender.expect(program(Atomic, "hs.send "+eval+"; hs.send eval "+debit+send+" 1 {q}"), "*2 +OK +OK")
		alone := newReceiver(t)
		alone.check("set {q}text x", "+OK")
		alone.deliverAll(sender.outbox()[:1])
		h.deliverAll(sender.outbox())
		if sent := h.outbox(); len(alone.outbox()) != 1 || len(sent) != 2 || string(sent[0].To) != "p" || string(sent[1].To) != "r" || string(h.do("get {q}").Bytes) != "-1" {
			t.Errorf("when it is sent, %s does not fail alone and as a whole", source)
		}
	}
}

func TestAScriptWithoutASendKeepsItsWrites(t *testing.T) {
	h := newHome(t)
	h.expect(scripted(Single, "eval", "-- no 'hs.send' here\n"+setKey+"redis.pcall('incr', KEYS[1]) error()"), "-ERR …")
	h.check("getdel {p}k", "$7 written")
	h.expect(scripted(Atomic, "eval", setKey+"redis.pcall('incr', KEYS[1]) return 1"), "*1 :1")
}

func TestSendsCannotMultiplyWithoutEnd(t *testing.T) {
	const again = "redis.call('hs.send','eval',ARGV[1],1,KEYS[1],ARGV[1])"
	sender, receiver := newHome(t), newReceiver(t)
	sender.expect(program(Atomic, "hs.send eval "+again+again+" 1 {q} "+again+again+"; hs.send eval redis.call('hs.send','incr','{p}') 1 {q}"), "*2 +OK +OK")
	receiver.deliverAll(sender.outbox())
	if sent := receiver.outbox(); len(sent) != 2 || !sends.IsFailure(&sent[0], event.ErrorsKeyOf([]byte("p"))) || string(sent[1].To) != "p" {
		t.Errorf("the receiver has made %d sends, not an error and a refund", len(sent))
	}
}

func TestTheLargestSendsThatFailAreReported(t *testing.T) {
	sender, receiver := newHome(t), newReceiver(t)
	receiver.check("set {q} text", "+OK")
	sender.expect(program(Atomic, "hs.send lpush {q}"+strings.Repeat(" x", 41_000)+"; hs.send lpush {q} "+strings.Repeat("x", event.MaxSendBytes-200)), "*2 +OK +OK")
	receiver.deliverAll(sender.outbox())
	sender.deliverAll(receiver.outbox())
	sender.check("xlen "+event.ErrorsKey+":{p}", ":2")
}

func TestASlowDeliveryLetsTheReceiversOtherWritesIn(t *testing.T) {
	sender, receiver := newHome(t), newReceiver(t)
	sender.expect(program(Atomic, "hs.send incr {q}; hs.send incr {q}; hs.send incr {q}"), "*3 …")
	receiver.env.Slow = func() bool { return true }
	for _, want := range []string{"$1 1", "$1 2", "$1 3", "$1 3"} {
		receiver.write(parcel(event.Deliver, 0, sender.outbox()))
		receiver.check("get {q}", want)
	}
}

func TestAFailureThatCannotBeStoredWholeHoldsNoSendUp(t *testing.T) {
	const key = event.ErrorsKey + ":{p}"
	for _, c := range []struct{ mistake, bytes, listed string }{
		{"ping", "9000000", key + "]"},
		{"set " + key + " x", "1", key + ":spare]"},
		{"xadd " + key + " 18446744073709551615-18446744073709551615 a b", "1", key + ":spare]"},
		{"mset " + key + " x " + key + ":spare x", "1", "error WRONGTYPE"},
	} {
		sender, receiver := newHome(t), newReceiver(t)
		sender.expect(program(Atomic, c.mistake+"; hs.send eval return{err=('x'):rep(ARGV[1])} 1 {q} "+c.bytes), "*2 …")
		receiver.deliverAll(sender.outbox())
		receiver.expect(program(Atomic, "hs.send incr {p}"), "*1 +OK")
		sender.deliverAll(receiver.outbox())
		sender.check("get {p}", "$1 1")
		listing := sender.outbox()[1].Command
		if !strings.Contains(fmt.Sprintf("%s", listing), c.listed) {
			t.Errorf("after %q, the failure is listed as %s", c.mistake, listing)
		} else if strings.HasPrefix(c.listed, key) {
			sender.check("xlen "+string(listing[len(listing)-1]), ":1")
		}
	}
}

func TestASendIsLoggedOnce(t *testing.T) {
	for format, copies := range map[wire.Version]int{7: 2, 8: 1} {
		h, value := newHome(t), strings.Repeat("v", 1000)
		h.env.Format = format
		h.expect(program(Atomic, "hs.send set {a} "+value+"; hs.send incr {b}"), "*2 +OK +OK")
		if n := bytes.Count(h.effects, []byte(value)) + bytes.Count(h.runner.Events(), []byte(value)); n != copies {
			t.Errorf("format %d logs a send %d times", format, n)
		}
		var heard []event.Send
		posted := sends.Posted{Effects: h.effects}
		for e := range event.All(h.runner.Events()) {
			s, _ := posted.Send(e.Body)
			heard = append(heard, s)
		}
		if clear(h.effects); !reflect.DeepEqual(heard, h.outbox()) {
			t.Errorf("in format %d, a relay hears %.200v", format, heard)
		}
	}
}
