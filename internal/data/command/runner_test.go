package command

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/once"
	"github.com/homestead-db/homestead/internal/storage/store"
)

const checkout = "hs.require balance >= 500; decrby balance 500; set order paid; del cart"

func withID(id, text string) *Program {
	p := program(Atomic, text)
	p.Once = []byte(id)
	return p
}

func TestAnErrorUndoesAtomicButNotMulti(t *testing.T) {
	h := newHome(t)
	const commands = "set a text; incr a; set b 1; ping"
	h.expect(program(Atomic, commands), "-"+string(errNotInteger))
	h.check("exists a b", ":0")
	h.expect(program(Multi, commands), "*4 +OK -"+string(errNotInteger)+" +OK +PONG")
	h.check("exists a b", ":2")
}

func TestGuards(t *testing.T) {
	h := newHome(t)
	h.do("set five 5")
	h.do("rpush list x")
	h.do("hset order status paid total 5 field exists")
	h.do("set long " + strings.Repeat("v", 3*engine.ChunkBytes))
	h.do("append long w")
	h.check("hs.require five = 5", "-"+string(errLoneGuard))
	for guard, want := range map[string]string{
		"five = 5": "*2…", "five != 4": "*2…", "five < 6": "*2…", "five <= 5": "*2…", "five > 4": "*2…", "five >= 5": "*2…",
		"five = 4": "-ABORTED five is 5, not = 4", "five != 5": "-ABORTED…", "five < 5": "-ABORTED…",
		"five <= 4": "-ABORTED…", "five > 5": "-ABORTED…", "five >= 6": "-ABORTED…",
		"missing = 0": "*2…", "list = 0": "-WRONGTYPE…", "five == 5": "-ERR…", "five = x": "-ERR…",
		"five exists": "*2…", "list EXISTS": "*2…", "missing MISSING": "*2…",
		"list missing": "-ABORTED list exists", "missing exists": "-ABORTED missing is missing",
		"five IS 5": "*2…", "five isnot 05": "*2…", "missing isnot x": "*2…", "long is " + strings.Repeat("v", 3*engine.ChunkBytes) + "w": "*2…",
		"five is 05": "-ABORTED five is '5', not '05'", "five isnot 5": "-ABORTED five is '5'", "missing is x": "-ABORTED missing is missing",
		"list is x": "-WRONGTYPE…", "list isnot x": "-WRONGTYPE…", "long = 0": "-ERR value is not an integer…",
		"order FIELD status is paid": "*2…", "order field status isnot shipped": "*2…", "order field total >= 5": "*2…",
		"order field status exists": "*2…", "order field other missing": "*2…", "missing field status missing": "*2…",
		"order field field is exists": "*2…", "order field other = 0": "*2…", "order field status = 0": "-ERR…",
		"order field status is shipped": "-ABORTED field status of order is 'paid', not 'shipped'",
		"order field total > 5":         "-ABORTED…", "order field status missing": "-ABORTED…", "missing field status is paid": "-ABORTED…",
		"five field status missing": "-WRONGTYPE…", "order field status": "-ERR…", "five is": "-ERR…", "five exists now": "-ERR…",
		"order field status is paid too": "-ERR…",
	} {
		for _, mode := range []Mode{Multi, Atomic} {
			h.expect(program(mode, "incr writes; hs.require "+guard), want)
			if wrote := len(h.effects) > 0; wrote != (want[0] == '*') {
				t.Errorf("%s in mode %d: wrote = %v", guard, mode, wrote)
			}
		}
	}
}

func TestOnceKeepsTheFirstOutcome(t *testing.T) {
	h := newHome(t)
	h.expect(withID("early", checkout), "-ABORTED…")
	h.do("set balance 1200")
	h.expect(withID("early", checkout), "-ABORTED…")
	for _, text := range []string{checkout, strings.Replace(checkout, "decrby", "DECRBY", 1)} {
		h.expect(withID("o-7", text), "*4 +OK :700 +OK :0")
	}
	if len(h.effects) > 0 {
		t.Error("a repeat wrote something")
	}
	h.expect(withID("o-7", strings.Replace(checkout, "paid", "PAID", 1)), "-"+string(errOnceMismatch))
	h.check("get balance", "$3 700")

	h.env.Partition = []byte("another in the same slot")
	h.expect(withID("o-7", "incr other"), "*1 :1")
}

func TestOnceDoesNotRunBehindItsSuccessor(t *testing.T) {
	h := newHome(t)
	first, second := withID("1", "rpush list 1"), withID("2", "rpush list 2")
	first.Successors, second.Successors = [][]byte{[]byte("3"), []byte("2")}, [][]byte{[]byte("3")}
	h.expect(second, "*1 :1")
	if h.expect(first, "-"+string(errOvertaken)); len(h.effects) > 0 {
		t.Error("a write that was overtaken wrote something")
	}
	h.expect(withID("3", "rpush list 3"), "*1 :2")
	h.expect(second, "*1 :1")
}

func TestOnceAnswersInEitherProtocol(t *testing.T) {
	want := map[bool]string{
		false: "*4 :1 $-1 *2 $1 m $3 1.5 *-1",
		true:  "*4 :1 _ *1 *2 $1 m ,1.5 _",
	}
	for _, first := range []bool{false, true} {
		h := newHome(t)
		h.do("zadd z 1.5 m")
		p := withID("id", "incr n; get missing; zpopmin z 1; lpop missing 1")
		for _, p.RESP3 = range []bool{first, !first, first} {
			h.expect(p, want[p.RESP3])
		}
		h.check("get n", "$1 1")
	}
}

func TestOnceReportsTheMemberThatItPopped(t *testing.T) {
	h := newHome(t)
	h.fill("sadd", "s", 1000)
	p := withID("id", "spop s 1")
	for _, p.RESP3 = range []bool{false, true} {
		replies := h.parse(h.write(p))
		popped := replies.Next()
		h.check("sismember s "+string(popped.Next().Bytes), ":0")
	}
	h.check("scard s", ":999")
}

func TestWatch(t *testing.T) {
	for change, trips := range map[string]bool{
		"set k v": true, "del k": true, "del k; set k v": true, "pexpire k 5": true, "sadd s new": true,
		"set missing v": true, "get k": false, "sadd s m1": false, "set other v": false, "setnx k w": false,
	} {
		h := newHome(t)
		h.do("set k v")
		h.fill("sadd", "s", 200)
		watch, exec := program(Versions, "k s missing"), program(Multi, "incr n")
		versions, _ := h.read(watch)
		for i, key := range watch.Commands[0] {
			exec.Watches = append(exec.Watches, Watch{Key: key, Version: binary.BigEndian.Uint64(versions[8*i:])})
		}
		h.write(program(Multi, change))
		if got := string(h.write(exec)); (got == "*-1\r\n") != trips || (len(h.effects) == 0) != trips {
			t.Errorf("after %q: EXEC gave %q", change, got)
		}
	}
}

func TestOnlyTheHomeExpiresAKey(t *testing.T) {
	h := newHome(t)
	h.do("set k 1 px 10")
	h.env.NowMillis += 10
	if _, report := h.read(program(Single, "get k")); report != (engine.Report{Found: true}) {
		t.Fatalf("at the deadline: %+v", report)
	}
	h.env.NowMillis++
	if _, report := h.read(program(Single, "get k")); !report.Overdue {
		t.Fatalf("after the deadline: %+v", report)
	}
	// The abort reveals that the key is gone, so a slower clock must agree.
	h.expect(program(Atomic, "set other 1; hs.require k = 1"), "-ABORTED…")
	if n := h.stored(store.Records) + h.stored(store.Members); n != 0 {
		t.Errorf("%d entries remain", n)
	}
}

func TestAnOverdueKeyStaysDeletedPastALimit(t *testing.T) {
	long := "exists" + strings.Repeat(" k", engine.MaxHomeSteps+1)
	for _, text := range []string{"exists seen;" + long, long + ";exists seen"} {
		h := newHome(t)
		h.do("set seen 1 px 10")
		h.env.NowMillis += 20
		h.expect(program(Atomic, text), "-"+string(engine.ErrTooManySteps))
		if _, report := h.read(program(Single, "exists seen")); report.Overdue {
			t.Errorf("%.20s: the next attempt has to go to the home again", text)
		}
	}
}

func TestAReadPastItsLimitDeletesOnlySoManyKeys(t *testing.T) {
	h, long := newHome(t), "exists"+strings.Repeat(" k", engine.MaxHomeSteps+1)
	var names strings.Builder
	for i := range maxUnmetDeletions + 1 {
		h.do(fmt.Sprintf("set k%d 1 px 10", i))
		fmt.Fprintf(&names, " k%d", i)
	}
	h.env.NowMillis += 20
	for _, left := range []bool{true, false} {
		h.expect(program(Single, long+names.String()), "-"+string(engine.ErrTooManySteps))
		if _, report := h.read(program(Single, "exists"+names.String())); report.Overdue != left {
			t.Fatalf("overdue keys are left: %v", report.Overdue)
		}
	}
}

func TestANewSortedSetTakes16000LongMembers(t *testing.T) {
	for _, size := range []int{64, 100, 256} {
		var text strings.Builder
		for i := range 16_000 {
			fmt.Fprintf(&text, " %d %0*d", i*7919%16_000, size, i)
		}
		newHome(t).check("zadd z"+text.String(), ":16000")
	}
}

func TestAProgramPastALimitWritesNothing(t *testing.T) {
	h := newHome(t)
	h.check("setrange big 8388607 x", ":8388608")
	h.fill("sadd", "crowd", engine.MaxHomeSteps/10)
	long := strings.Repeat("k", engine.MaxKeyBytes+1)
	for text, want := range map[string]engine.Error{
		"append big x":                                           engine.ErrValueTooLong,
		"setrange other 8388608 x":                               engine.ErrValueTooLong,
		"set " + long + " v":                                     engine.ErrKeyTooLong,
		"zadd z 1 " + long:                                       engine.ErrKeyTooLong,
		"copy big a; copy big b":                                 engine.ErrWriteTooLarge,
		"rpush l" + strings.Repeat(" v", 1_000_000):              engine.ErrTooManySteps,
		"srandmember crowd -99999999":                            engine.ErrTooManySteps,
		"mget" + strings.Repeat(" big", 8):                       engine.ErrReplyTooLarge,
		"rpush l " + strings.Repeat("v", layout.MaxValueBytes+1): engine.ErrValueTooLong,
	} {
		h.expect(program(Multi, "incr n;"+text), "-"+string(want))
		if len(h.effects) > 0 {
			t.Errorf("%.30s wrote %d bytes", text, len(h.effects))
		}
	}
	// The outcome counts as written, and the refusal takes its place.
	for range 2 {
		h.expect(withID("id", "incr n; mget big big"), "-"+string(engine.ErrWriteTooLarge))
	}
	h.check("exists n", ":0")
}

func TestLongNumbersCountAsMoreWork(t *testing.T) {
	h := newHome(t)
	h.do("incrbyfloat f 1e4000")
	h.expect(program(Multi, "ping"+strings.Repeat("; incrbyfloat f inf", 2500)), "-"+string(engine.ErrTooManySteps))
}

func TestHotCommandsDoNotAllocate(t *testing.T) {
	h := newHome(t)
	h.do("set balance 1000")
	h.fill("hset", "cart", 30)
	// Under load, other writes are pending, and the store reuses their memory.
	h.pending.Begin(&h.tx, h.slot)
	h.tx.Put(store.Members, []byte("pending"), nil)
	h.pending.Commit(&h.tx, h.env.Seed+1, nil)
	_ = h.tx.End() // memory does not fail
	for _, p := range []*Program{
		program(Single, "get balance"), program(Single, "hgetall cart"), program(Single, "hset cart new item"),
		program(Single, "hdel cart m3"), withID("top-up", "incrby balance 5"), withID("order", checkout),
	} {
		allocations := testing.AllocsPerRun(200, func() {
			h.pending.Begin(&h.tx, h.slot)
			h.reply, _ = h.runner.Run(p, &h.tx, h.env, h.reply[:0])
			_ = h.tx.End() // memory does not fail
		})
		if allocations > 0 || h.reply[0] == '-' {
			t.Errorf("%s: %v allocations, reply %q", p.Commands, allocations, h.reply)
		}
	}
}

func TestCloneSharesNothing(t *testing.T) {
	p := withID("id", checkout)
	p.Watches = []Watch{{Key: []byte("key"), Version: 7}}
	encoded := wire.Append(nil, p)
	var decoded Program
	if err := wire.Decode(encoded, &decoded); err != nil {
		t.Fatal(err)
	}
	clone := decoded.Clone()
	clear(encoded)
	if !reflect.DeepEqual(&clone, p) {
		t.Errorf("got %q, want %q", clone.Commands, p.Commands)
	}
}

// seedHome has a key of every kind and layout.
func seedHome(tb testing.TB) *home {
	h := newHome(tb)
	h.do("set s 5 ex 100")
	h.expect(program(Atomic, "setrange long 9000 x; append long x"), "*2…")
	for _, name := range []string{"hset", "sadd", "rpush", "zadd"} {
		h.fill(name, name[:1]+"1", 3)
		h.fill(name, name[:1]+"2", 150)
	}
	return h
}

var fuzzSeeds = []string{
	checkout, "zrange z2 (3 +inf byscore limit 2 5 withscores; zunionstore z1 2 z2 s2 weights 1 inf",
	"lrem r2 -1 m7; linsert r2 before m9 x; ltrim r2 5 -5; lmove r2 r1 left right", "spop s2 3; sinter s1 s2",
	"hscan h2 0 match m[1-3]*; hincrbyfloat h1 m1 1e10; hrandfield h2 -3 withvalues", "copy z2 s replace; getex s px 5",
}

// FuzzProgram runs whatever decodes, since a peer may send any program.
func FuzzProgram(f *testing.F) {
	for _, text := range fuzzSeeds {
		f.Add(wire.Append(nil, withID("id", text)))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var p Program
		if wire.Decode(encoded, &p) != nil {
			return
		}
		h := seedHome(t)
		h.read(&p)
		if reply := h.write(&p); p.Mode <= Atomic {
			h.parse(reply)
		}
	})
}

func FuzzCommands(f *testing.F) {
	for _, text := range fuzzSeeds {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		h := seedHome(t)
		if h.parse(h.write(program(Multi, text))); bytes.Contains(h.reply, []byte(engine.ErrDamaged)) {
			t.Errorf("%q", h.reply)
		}
	})
}

// FuzzRecord only requires that damaged data cause no panic and no endless loop.
func FuzzRecord(f *testing.F) {
	h := seedHome(f)
	h.shard.Begin(&h.tx, h.slot)
	h.tx.Scan(store.Records, nil, nil, func(_, stored []byte) bool {
		f.Add(bytes.Clone(stored))
		return true
	})
	_ = h.tx.End() // memory does not fail
	p := program(Multi, "getrange k 8000 8500; setrange k 17000 x; append k x; hgetall k; hset k a b; hrandfield k 2; spop k 2; lrange k 0 -1; lpop k 70; rpush k a;"+
		"lindex k -2; zadd k 1 a; zrank k m1; zrange k 0 -1 rev; zremrangebyscore k 1 50; sunion k k; copy k c")
	f.Fuzz(func(t *testing.T, stored []byte) {
		once.Parse(stored)
		h := seedHome(t)
		h.pending.Begin(&h.tx, h.slot)
		h.tx.Put(store.Records, layout.AppendRecordKey(nil, []byte("k")), stored)
		h.runner.Run(p, &h.tx, h.env, nil)
		_ = h.tx.End() // memory does not fail
	})
}
