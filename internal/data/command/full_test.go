package command

import (
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/storage/headroom"
	"github.com/homestead-db/homestead/internal/storage/store"
)

const refusedAsFull = "-DISKFULL the disks of eu-west are nearly full…"

func newFullHome(t *testing.T) *home {
	h := newHome(t)
	h.check("mset {p}a 1 {p}b 2 {p}large "+strings.Repeat("x", 5000), "+OK")
	h.check("hset {p}cart apple 1 pear 2", ":2")
	h.check("set {p}brief 1 px 10", "+OK")
	h.env.Full = "eu-west"
	return h
}

func TestFullDisksTakeOnlyWritesThatDelete(t *testing.T) {
	h := newFullHome(t)
	for _, adds := range []string{"set {p}c 1", "incr {p}a", "hset {p}cart fig 1", "copy {p}a {p}c"} {
		if h.check(adds, refusedAsFull); len(h.effects) > 0 {
			t.Errorf("%s was refused, and has effects", adds)
		}
	}
	h.expect(program(Multi, "del {p}a; set {p}c 1"), refusedAsFull)
	h.expect(program(Atomic, "del {p}a; set {p}c 1"), refusedAsFull)
	h.expect(program(Multi, "get {p}a; del {p}a; hdel {p}cart pear; expire {p}b 5"), "*4 $1 1 :1 :1 :1")

	before := h.stored(store.Records)
	h.env.NowMillis += 1000
	if h.check("exists {p}brief", ":0"); h.stored(store.Records) != before-1 {
		t.Error("an overdue key was not deleted")
	}
}

func TestOverdrawnDisksTakeNoWriteThatStoresAValueAgain(t *testing.T) {
	h := newFullHome(t)
	h.env.Full = ""
	h.check("hset {p}wide a 1 b "+strings.Repeat("x", 600), ":2")
	h.env.Full, h.env.Shortage = "eu-west", headroom.Overdrawn
	for _, rewrites := range []string{"expire {p}large 100", "expire {p}a 100", "getex {p}a ex 5", "persist {p}brief", "hdel {p}wide a"} {
		if h.check(rewrites, refusedAsFull); len(h.effects) > 0 {
			t.Errorf("%s was refused, and has effects", rewrites)
		}
	}
	h.check("hdel {p}cart pear", ":1")
	h.check("expire {p}large 0", ":1")
	h.check("del {p}wide", ":1")

	p := program(Atomic, "del {p}a")
	p.Once, h.env.Shortage = []byte("id"), headroom.Critical
	h.expect(p, refusedAsFull)
	h.env.Shortage = headroom.Overdrawn
	h.expect(p, "*1 :1")
}

func TestFullDisksRememberOnlyOutcomesThatDelete(t *testing.T) {
	h := newFullHome(t)
	withID := func(id, text string) *Program {
		p := program(Atomic, text)
		p.Once = []byte(id)
		return p
	}
	for _, text := range []string{"incr {p}a", "del {p}missing", "get {p}a", "getdel {p}large", "del {p}a; incr {p}b"} {
		h.expect(withID("refused", text), refusedAsFull)
	}
	if n := h.stored(store.Outcomes); n != 0 {
		t.Fatalf("%d refusals were remembered", n)
	}
	for range 2 {
		h.expect(withID("key", "del {p}b"), "*1 :1")
		h.expect(withID("member", "hdel {p}cart pear"), "*1 :1")
	}
	for _, h.env.Full = range []string{"", "eu-west"} { // the id is still good, and then its outcome is
		h.expect(withID("refused", "incr {p}a"), "*1 :2")
	}
}

func TestFullDisksLeaveNoScriptHalfDone(t *testing.T) {
	h := newHome(t)
	h.check("set {p}coupon 1", "+OK")
	h.env.Full = "west"
	for _, rest := range []string{"redis.pcall('set','{p}order',1)", "redis.pcall('hs.send','incr','{q}balance')"} {
		h.check("eval redis.call('del',KEYS[1])"+rest+" 1 {p}coupon", "-DISKFULL …")
	}
	h.check("eval return(redis.call('del',KEYS[1])) 1 {p}coupon", ":1")
}
