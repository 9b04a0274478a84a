package command

import (
	"bytes"
	"testing"
)

func TestAScriptThatAScriptSendsKeepsItsPatterns(t *testing.T) {
	source := []byte("redis.call('set', 'pay:{q}', 1)")
	for want, inner := range map[string][]byte{"NOPERM": source, "Error compiling": KeyPatterns{[]byte("*")}.Bind(source)} {
		sender, receiver := newHome(t), newReceiver(t)
		outer := KeyPatterns{[]byte("cart:*")}.Bind([]byte("redis.call('hs.send', 'eval', ARGV[1], 1, 'cart:{q}')"))
		sender.expect(&Program{Commands: [][][]byte{{[]byte("eval"), outer, []byte("0"), inner}}}, "$-1")
		receiver.deliverAll(sender.outbox())
		receiver.check("exists pay:{q}", ":0")
		failure := bytes.Join(receiver.outbox()[0].Command, []byte(" "))
		if !bytes.Contains(failure, []byte(want)) || !bytes.Contains(failure, append([]byte(" 1 "), inner...)) {
			t.Errorf("the send's failure is recorded as %q", failure)
		}
	}
}
