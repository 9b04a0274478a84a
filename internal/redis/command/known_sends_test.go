package command

import (
	"testing"

	"github.com/homestead-db/homestead/internal/lab/knownbug"
)

func TestASendUnderWayRevivesNoErasedReceiver(t *testing.T) {
	sender, receiver := newHome(t), newReceiver(t)
	sender.expect(program(Atomic, "hs.send set {q} secret"), "*1 +OK")
	receiver.env.NowMillis += 1000
	receiver.check("hs.erase {q}", ":0")
	receiver.deliverAll(sender.outbox())
	got := receiver.words("EXISTS", "{q}")
	knownbug.Expect(t, "what-an-erasure-misses", func(t testing.TB) {
		if got != ":0\r\n" {
			t.Error("the key is back")
		}
	})
}

func TestRestoringOneUserKeepsTheTotalOfTheirSends(t *testing.T) {
	buyer, seller := newHome(t), newReceiver(t)
	buyer.check("set {p} 5", "+OK")
	backup := buyer.loadable()
	buyer.expect(program(Atomic, "decrby {p} 5; hs.send incrby {q} 5"), "*2 :0 +OK")
	seller.deliverAll(buyer.outbox())
	buyer.words("HS.LOAD", "{p}", "1", "0", LoadPut, backup[0])
	doubled := buyer.words("GET", "{p}") == seller.words("GET", "{q}")
	knownbug.Expect(t, "restoring-one-user-undoes-a-debit", func(t testing.TB) {
		if doubled {
			t.Error("both have the money")
		}
	})
}
