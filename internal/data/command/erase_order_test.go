package command

import (
	"fmt"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/event"
)

func TestASendFromAFastClockRevivesNoErasedReceiver(t *testing.T) {
	for ahead, keys := range map[int64]string{1: ":0", 800: ":0", 2000: ":0", 2001: ":1"} {
		sender, receiver := newHome(t), newReceiver(t)
		sender.env.NowMillis = receiver.env.NowMillis + ahead
		sender.expect(program(Atomic, "hs.send set {q} secret"), "*1 +OK")
		receiver.check("hs.erase {q}", ":0")
		receiver.deliverAll(sender.outbox())
		if receiver.check("exists {q}", keys); (len(receiver.outbox()) == 1) != (keys == ":0") {
			t.Errorf("a send that is dated %d ms later leaves the failures %v", ahead, receiver.outbox())
		}
	}
}

func TestAFastRegionWidensNoErasuresMargin(t *testing.T) {
	for later, keys := range map[int64]string{2000: ":0", 2001: ":1"} {
		sender, receiver := newHome(t), newReceiver(t)
		receiver.env.HorizonMillis, receiver.env.Format = receiver.env.NowMillis+800, erasureClockSince
		receiver.check("hs.erase {q}", ":0")
		receiver.check("hs.erase {q}", ":0")
		sender.env.NowMillis = receiver.env.NowMillis + later
		sender.expect(program(Atomic, "hs.send set {q} welcome"), "*1 +OK")
		receiver.deliverAll(sender.outbox())
		receiver.check("exists {q}", keys)
	}
}

func TestASlowerHomeNarrowsNoErasuresMargin(t *testing.T) {
	sender, receiver := newHome(t), newReceiver(t)
	sender.env.NowMillis = receiver.env.NowMillis + 2000
	sender.expect(program(Atomic, "hs.send set {q} secret"), "*1 +OK")
	receiver.check("hs.erase {q}", ":0")
	receiver.env.NowMillis, receiver.env.Format = receiver.env.NowMillis-800, erasureClockSince
	receiver.check("hs.erase {q}", ":0")
	receiver.deliverAll(sender.outbox())
	receiver.check("exists {q}", ":0")
}

// A new leader dates an erasure up to two seconds ahead, and the partition's next sends follow that.
func TestASendThatFollowsItsSendersErasureRevivesNoErasedReceiver(t *testing.T) {
	sender, receiver := newHome(t), newReceiver(t)
	sender.env.NowMillis = receiver.env.NowMillis + 800
	sender.env.HorizonMillis = sender.env.NowMillis + engine.SkewMillis
	sender.check("hs.erase {p}", ":0")
	sender.expect(program(Atomic, "hs.send set {q} secret"), "*1 +OK")
	receiver.check("hs.erase {q}", ":0")
	receiver.deliverAll(sender.outbox())
	receiver.check("exists {q}", ":0")
}

func TestAnErasureStoresNoValueInItsReply(t *testing.T) {
	const refused = "-ERR under a ONCE id, only …"
	for text, want := range map[string]string{
		"get {p}; hs.erase {p}":                                                        refused,
		"getdel {p}; hs.erase {p}":                                                     refused,
		"set {p} other get; hs.erase {p}":                                              refused,
		"eval return(redis.call('get',KEYS[1])) 1 {p}; hs.erase {p}":                   refused,
		"eval return{redis.call('get',KEYS[1]),redis.pcall('hs.erase',KEYS[1])} 1 {p}": refused,
		"hs.require {p} is private; hs.send incr {q}; hs.erase {p}":                    "*3 +OK +OK :1",
		"eval return(redis.call('hs.erase',KEYS[1])) 1 {p}":                            "*1 :1",
		"hs.erase {p}; get {p}; set {p}closed 1":                                       "*3 :1 $-1 +OK",
	} {
		h := newHome(t)
		h.check("set {p} private", "+OK")
		p := program(Atomic, text)
		p.Once = []byte("id")
		h.expect(p, want)
		h.expect(p, want)
		h.check("exists {p}", map[bool]string{true: ":1", false: ":0"}[want == refused])
	}
	h := newHome(t)
	h.check("set {p} private", "+OK")
	h.expect(program(Atomic, "get {p}; hs.erase {p}"), "*2 $7 private :1")
}

func TestAnErasureThatIsToldAgainHidesNoLaterWrite(t *testing.T) {
	for _, fast := range []int64{0, 800, 3600_000} {
		h := newFedHome(t)
		h.relay(program(Single, "set {p}a secret"))
		h.env.NowMillis += fast
		told := event.Erasure{Name: h.env.Partition, AtMillis: h.env.NowMillis}
		h.relay(program(Multi, "hs.erase {p}; set {p}b first"))
		h.env.NowMillis -= fast
		h.relay(program(Single, "set {p}c second"))
		h.onStream(event.Append, event.Encode(&event.Batch{Erasures: []event.Erasure{told}}))
		if news := fmt.Sprint(h.news()); strings.Contains(news, "secret") || !strings.Contains(news, "first") || !strings.Contains(news, "second") {
			t.Errorf("after an erasure by a clock that was %d ms fast, the feed has %s", fast, news)
		}
	}
}

func TestAnErasureThatIsToldAgainHidesAWriteFromAFasterClock(t *testing.T) {
	h := newFedHome(t)
	h.relay(program(Single, "set {p}a secret"))
	h.env.HorizonMillis, h.env.NowMillis = h.env.NowMillis, h.env.NowMillis-800
	h.relay(program(Single, "hs.erase {p}"))
	snapshot := h.shard.Snapshot()
	defer snapshot.Close()
	told, err := Erasures(snapshot, topology.SlotRange{End: topology.Slots})
	if err != nil || len(told) != 1 {
		t.Fatalf("the shard has the erasures %v (%v)", told, err)
	}
	h.onStream(event.Append, event.Encode(&event.Batch{Erasures: told}))
	if news := fmt.Sprint(h.news()); strings.Contains(news, "secret") {
		t.Errorf("the feed has %s", news)
	}
}
