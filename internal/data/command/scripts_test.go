package command

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/script"
)

// scripted returns a program of one script for each source, with the key {p}k.
func scripted(mode Mode, name string, sources ...string) *Program {
	p := &Program{Mode: mode}
	for _, source := range sources {
		p.Commands = append(p.Commands, [][]byte{[]byte(name), []byte(source), []byte("1"), []byte("{p}k")})
	}
	return p
}

const setKey = "redis.call('set', KEYS[1], 'written') "

func TestAStoppedScriptWritesNothing(t *testing.T) {
	h := newHome(t)
	h.env.Confined = true
	for rest, want := range map[string]string{
		"while true do end":                                                  "-ERR script exceeds the limit of 1.2s on time…",
		"pcall(string.rep, 'x', 2^30)":                                       "-ERR script exceeds the limit of 32 MiB on memory…",
		"redis.pcall('get', '{other}k')":                                     "-CROSSSLOT…",
		"redis.pcall('del', KEYS[1], 'k')":                                   "-CROSSSLOT…",
		"redis.pcall('set', '{p}' .. ('k'):rep(2^16), 1)":                    "-ERR key or sorted set member exceeds…",
		"for i = 1, 5 do redis.pcall('set', '{p}' .. i, ('x'):rep(4e6)) end": "-ERR …",
	} {
		h.expect(scripted(Multi, "eval", setKey+rest), want)
		if len(h.effects) > 0 {
			t.Errorf("%s has written", rest)
		}
	}
}

func TestAScriptsErrorUndoesOnlyHSDO(t *testing.T) {
	h := newHome(t)
	for _, failure := range []string{"error('no')", "return redis.error_reply('no')"} {
		h.expect(scripted(Atomic, "eval", setKey+failure), "-ERR …")
		h.check("exists {p}k", ":0")
		h.expect(scripted(Single, "eval", setKey+failure), "-ERR …")
		h.check("getdel {p}k", "$7 written")
	}
}

func TestAScriptRunsOnceUnderAnID(t *testing.T) {
	h := newHome(t)
	p := scripted(Atomic, "eval", "redis.setresp(3) redis.call('hincrby', KEYS[1], 'n', 1) return {redis.call('hgetall', KEYS[1]), false}")
	p.Once = []byte("id")
	h.expect(p, "*1 *2 *2 $1 n $1 1 :0")
	p.RESP3 = true
	h.expect(p, "*1 *2 %1 $1 n $1 1 #f")
}

func TestAReadOnlyScriptWritesNothingAtItsHome(t *testing.T) {
	h := newHome(t)
	h.expect(scripted(Single, "eval_ro", setKey), "-ERR Write commands are not allowed from read-only scripts…")
	h.check("set {p}k v px 10", "+OK")
	h.env.NowMillis += 11
	if _, report := h.read(scripted(Single, "eval_ro", "return redis.call('get', KEYS[1])")); !report.Overdue {
		t.Error("a local read has decided on an expired key")
	}
}

func TestAScriptHasTheAgreedTime(t *testing.T) {
	h := newHome(t)
	h.env.NowMillis += 250
	p := scripted(Single, "eval_ro", "return redis.call('time')")
	h.expect(p, "*2 $10 1800000000 $6 250000")
	h.env.Undated = true
	if _, report := h.read(p); !report.Undated {
		t.Error("a script has used a time that is not known")
	}
}

func TestALongScriptIsExpensive(t *testing.T) {
	h := newHome(t)
	for _, source := range []string{
		"while true do end", "return #('x'):rep(2^20)", "for i = 1, 2000 do redis.call('get', KEYS[1]) end",
		"return ('a'):rep(99):find('a*a*a*b')", "return 1 -- not compiled yet" + strings.Repeat(" ", 4<<10),
	} {
		if !h.expensive(scripted(Single, "eval", source)) {
			t.Errorf("%.40s is not expensive", source)
		}
	}
}

func TestAScriptMayDeleteWhenDisksAreFull(t *testing.T) {
	h := newHome(t)
	h.check("set {p}k v", "+OK")
	h.env.Full = "west"
	h.expect(scripted(Single, "eval", "redis.call('del', KEYS[1]) redis.pcall('set', KEYS[1], 1)"), "-DISKFULL…")
	h.expect(scripted(Single, "eval", "return redis.call('del', KEYS[1])"), ":1")
}

func TestAScriptNamesOnlyItsOwnPartition(t *testing.T) {
	h := newHome(t)
	h.env.Confined = true
	h.check("set {p}k v", "+OK")
	h.expect(scripted(Single, "eval", "return redis.call('hs.erase', '{other}')"), "-CROSSSLOT…")
	h.expect(scripted(Single, "eval", "return redis.call('hs.scan', '{other}', 0)"), "-CROSSSLOT…")
	h.check("get {p}k", "$1 v")

	// These keys would pass for a reserved partition's, and be stored where nobody looks for them.
	for name, stray := range map[string]string{"": "k", "{}": "{}k", "a}": "a}k"} {
		h.enter([]byte(name))
		words := [][]byte{[]byte("eval"), []byte("return redis.call('set', ARGV[1], 1)"), []byte("1"), []byte(name), []byte(stray)}
		h.expect(&Program{Commands: [][][]byte{words}}, "-CROSSSLOT…")
	}
}

func TestAScriptThatOutgrowsItsHeapTakesEffectOnce(t *testing.T) {
	const source = "return redis.call('incr', KEYS[1]) + #('x'):rep(5 * 2^20)"
	h, charged := newHome(t), 0
	h.env.Afford = func(bytes int) bool { charged = bytes; return true }
	p := scripted(Atomic, "eval", "return redis.call('incr', KEYS[1])", source)
	p.Once = []byte("id")
	h.expect(p, "*2 :1 :5242882")
	if h.check("get {p}k", "$1 2"); charged < script.PeakBytes {
		t.Errorf("the budget was charged %d bytes", charged)
	}

	h.env.Afford = func(int) bool { return false }
	if _, report := h.read(scripted(Single, "eval_ro", "return #('x'):rep(5 * 2^20)")); !report.Unaffordable {
		t.Error("it ran without room")
	}
}

// A script that declares no keys is first run without a store, so each command must own up to its keys.
func TestFindingTheFirstKeySurvivesAnyCommand(t *testing.T) {
	s, err := script.Compiled.Load([]byte("redis.pcall(unpack(ARGV))"))
	if err != nil {
		t.Fatal(err)
	}
	random, words := rand.New(rand.NewPCG(1, 2)), bytes.Fields([]byte("k 0 1 2 -1 9 left min streams group help count 1.5 +1"))
	for _, spec := range All() {
		for range 200 {
			args := [][]byte{[]byte("eval"), s.Source, []byte("0"), []byte(spec.Name)}
			for range random.IntN(7) {
				args = append(args, words[random.IntN(len(words))])
			}
			if _, err := FirstKey(s, args, 0, false); err != nil && !errors.Is(err, script.ErrTime) {
				t.Fatalf("%s: %v", args, err)
			}
		}
	}
}

func TestAPackedScriptRunsAtAHomeThatHasNeverSeenIt(t *testing.T) {
	h, source := newHome(t), []byte(strings.Repeat("-- a comment\n", 1000)+"return redis.call('incr', '{p}n')")
	s, err := script.Compiled.Load(source)
	if err != nil || len(s.Packed) > len(source)/10 {
		t.Fatal("it is not packed:", err)
	}
	bound := KeyPatterns{[]byte("*")}.Of("shop").Bind(s.Packed)
	for _, word := range [][]byte{s.Packed, bound, source} {
		script.Compiled.Flush()
		args := [][]byte{[]byte("eval"), word, []byte("0")}
		if !bytes.Equal(word, bound) {
			Sign("shop", args)
		}
		h.expect(&Program{Once: []byte("id"), Commands: [][][]byte{args}}, ":1")
	}
	h.expect(&Program{Commands: [][][]byte{{[]byte("eval"), s.Packed[:len(s.Packed)-9], []byte("0")}}}, "-ERR Error compiling…")
}

func TestABriefRunTakesOnlyAFewScripts(t *testing.T) {
	h := newHome(t)
	if !h.expensive(program(Multi, strings.Repeat("eval return(1) 0; ", 9)+"ping")) {
		t.Error("nine scripts have run while others waited")
	}
}

func TestACLCheckCmdKnowsTheUsersPatterns(t *testing.T) {
	h := newHome(t)
	for words, want := range map[string]string{
		"'set', 'cart:{p}', 1": ":1", "'set', 'balance:{p}', 1": "$-1", "'hs.send', 'incr', 'balance:{q}'": "$-1", "'hs.erase', 'cart:{p}'": "$-1",
		"'set'": ":1", "'set', 'balance:{p}'": "$-1", "'nosuch'": "-ERR Invalid command…",
	} {
		source := KeyPatterns{[]byte("cart:*")}.Bind([]byte("return redis.acl_check_cmd(" + words + ")"))
		h.expect(scripted(Single, "eval", string(source)), want)
	}
}

func TestAScriptHasMoreStepsButNoMoreWrites(t *testing.T) {
	const keys = "local t = {} for i = 1, 4000 do t[i] = KEYS[1] end "
	h := newHome(t)
	h.expect(scripted(Single, "eval", keys+"for i = 1, 30 do redis.call('del', unpack(t)) end return 1"), ":1")
	h.expect(program(Multi, "eval return 0; del"+strings.Repeat(" {p}k", 2*engine.MaxHomeSteps)), "*2 $-1 :0") // which has no limit on time
	h.expect(program(Multi, "eval return 0; mset"+strings.Repeat(" {p}k v", engine.MaxWrites+1)), "-ERR transaction exceeds the limit on work…")
}

func TestAScriptsOwnErrorSaysNothingOfItsRequestsFate(t *testing.T) {
	h := newHome(t)
	for text, want := range map[string]string{
		"UNKNOWN user": "-ERR UNKNOWN user", "TRYAGAIN: later": "-ERR TRYAGAIN: later", "ERASED cart": "-ERR ERASED cart", "UNKNOWNS two": "-UNKNOWNS two",
	} {
		commands := [][][]byte{{[]byte("eval"), []byte("return {err = ARGV[1]}"), []byte("0"), []byte(text)}}
		h.expect(&Program{Mode: Atomic, Commands: commands}, want)
		h.expect(&Program{Mode: Single, Commands: commands}, "-"+text)
		commands[0][1] = []byte("redis.call('hs.send', 'incr', '{q}') return {err = ARGV[1]}")
		h.expect(&Program{Mode: Multi, Commands: commands}, want)
	}
}
