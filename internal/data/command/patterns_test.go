package command

import (
	"bytes"
	"testing"
)

func TestAScriptThatAScriptSendsKeepsItsPatterns(t *testing.T) {
	source := []byte("redis.call('set', 'pay:{q}', 1)")
	sender, receiver := newHome(t), newReceiver(t)
	outer := KeyPatterns{[]byte("cart:*")}.Bind([]byte("redis.call('hs.send', 'eval', ARGV[1], 1, 'cart:{q}')"))
	for want, inner := range map[string][]byte{"$-1": source, "-ERR Error compiling …": KeyPatterns{[]byte("*")}.Bind(source)} {
		sender.expect(&Program{Commands: [][][]byte{{[]byte("eval"), outer, []byte("0"), inner}}}, want)
	}
	receiver.deliverAll(sender.outbox())
	receiver.check("exists pay:{q}", ":0")
	failure := bytes.Join(receiver.outbox()[0].Command, []byte(" "))
	if len(sender.outbox()) != 1 || !bytes.Contains(failure, []byte("NOPERM")) || !bytes.Contains(failure, append([]byte(" 1 "), source...)) {
		t.Errorf("the send's failure is recorded as %q", failure)
	}
}

func TestALimitedUsersScanLeavesOutWhatTheyCannotRead(t *testing.T) {
	h := newHome(t)
	h.check("mset homestead:send-errors:{p} 1 cart:{p} 1", "+OK")
	for patterns, keys := range map[string]string{"*": "*1 $8 cart:{p}", "* homestead:*": "*2 …"} {
		allowed, scan := KeyPatterns(bytes.Fields([]byte(patterns))), program(Single, "hs.scan {p} 0 count 10 match *")
		allowed.BindScan(scan.Commands[0])
		h.expect(scan, "*2 $1 0 "+keys)
		h.expect(scripted(Single, "eval", string(allowed.Bind([]byte("return redis.call('hs.scan', KEYS[1], 0, 'match', '*')")))), "*2 $1 0 "+keys)
	}
}

func TestALimitedUserNeitherCountsNorMovesOthersKeys(t *testing.T) {
	for pattern, want := range map[string][2]bool{"cart:*": {false, false}, "*{ann}* ann": {false, true}, "*{a* a*": {false, true}, "*{*": {false, false}, "*cart*": {false, false}, "*": {true, true}} {
		for i, args := range program(Multi, "dbsize; hs.move cart:{ann} east").Commands {
			if err := KeyPatterns(bytes.Fields([]byte(pattern))).Check(Lookup(args[0]), args); (err == nil) != want[i] {
				t.Errorf("for %s, %s gives %v", pattern, args, err)
			}
		}
	}
}

func TestALimitedUserGetsNoStoredReplyFromOthersKeys(t *testing.T) {
	h := newHome(t)
	h.check("mset secret:{p} 7 {p}k 8", "+OK")
	expect := func(id, user, patterns, key, want string) {
		t.Helper()
		var allowed KeyPatterns
		if patterns != "" {
			allowed = bytes.Fields([]byte(patterns))
		}
		if allowed = allowed.Of(user); patterns == "{p}*" && (allowed.Allow([]byte(nameMark+user)) || allowed.Allow([]byte(user)) || allowed.Allow([]byte("]"+user))) {
			t.Error("a user's name is taken for a pattern")
		}
		p := scripted(Atomic, "eval", string(allowed.Bind([]byte("return redis.call('get', '"+key+"')"))))
		p.Once = []byte(id)
		h.expect(p, want)
	}
	for id, patterns := range map[string]string{"a": "", "b": "*"} {
		expect(id, "owner", patterns, "secret:{p}", "*1 $1 7")
		expect(id, "other", "{p}*", "secret:{p}", "-NOPERM These commands have already run…")
		expect(id, "root", "", "secret:{p}", "*1 $1 7")
	}
	expect("b", "owner", "* more:*", "secret:{p}", "*1 $1 7")
	expect("declared", "owner", "*", "{p}k", "*1 $1 8")
	h.check("del {p}k", ":1")
	expect("declared", "other", "{p}*", "{p}k", "*1 $1 8")
}

func TestALimitedUserGetsNoOtherUsersStoredScan(t *testing.T) {
	h := newHome(t)
	for user, want := range map[string]string{"owner": "*1 *2 …", "other": "-NOPERM…"} {
		first, repeat := program(Atomic, "hs.scan {p} 0 match *"), program(Atomic, "hs.scan {p} 0 match *")
		first.Once, repeat.Once = []byte(user), []byte(user)
		KeyPatterns{[]byte("*"), []byte("homestead:*")}.Of("owner").BindScan(first.Commands[0])
		KeyPatterns{[]byte("*")}.Of(user).BindScan(repeat.Commands[0])
		h.write(first)
		h.expect(repeat, want)
	}
}
