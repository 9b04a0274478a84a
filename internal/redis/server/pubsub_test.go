package server

import (
	"net"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/budget"
	"github.com/homestead-db/homestead/internal/redis/access"
)

func TestSubscribingHasItsPlaceInAPipeline(t *testing.T) {
	t.Parallel()
	r := startRig(t, nil)
	p, publisher := r.dial(), r.dial()
	p.send("SET k 1", "SUBSCRIBE a{x} b{x}", "GET k", "PING", "MULTI")
	p.expect("OK", `["subscribe" "a{x}" 1]`, `["subscribe" "b{x}" 2]`, "-ERR Can't execute 'get'…", `["pong" ""]`, "-ERR Can't execute 'multi'…")
	publisher.play(`PUBLISH a{x} one -> 1
		MULTI -> OK
		SUBSCRIBE c -> -ERR Command not allowed…
		DISCARD -> OK
		HS.DO {y} RUN 3 PUBLISH a{x} stray -> -CROSSSLOT…
		HS.DO {x} RUN 3 PUBLISH a{x} undone 3 HS.REQUIRE k{x} EXISTS -> -ABORTED…
		EVAL_RO return(redis.call('publish','a{x}','read')) 0 -> -ERR…
		HS.DO {x} ONCE id RUN 3 PUBLISH b{x} two -> [… [0]]
		HS.DO {x} ONCE id RUN 3 PUBLISH b{x} two -> [… [0]]
		PUBLISH ` + strings.Repeat("c", 1025) + ` long -> -ERR channel or pattern exceeds…
		SUBSCRIBE ` + strings.Repeat("c", 1025) + ` -> -ERR channel or pattern exceeds…
		PUBLISH a{x} three -> 1`)
	p.expect(`["message" "a{x}" "one"]`, `["message" "b{x}" "two"]`, `["message" "a{x}" "three"]`)
	p.send("RESET", "GET k")
	p.expect("RESET", `"1"`)
	p.play(`SUBSCRIBE a{x} -> ["subscribe" "a{x}" 1]`)
	must(t, p.Close())
	eventually(t, "the hub is empty", func() bool { s := r.hub.Stats(); return s.Subscribers+s.Channels == 0 })
}

func TestASubscriberThatMayHaveMissedAMessageIsClosed(t *testing.T) {
	t.Parallel()
	r := startRig(t, nil)
	p := r.dial()
	p.play(`SUBSCRIBE a -> ["subscribe" "a" 1]`)
	r.backend.locked(func() { r.backend.position++ }) // as when a leader has taken a copy of the data
	r.dial().play("PUBLISH a later -> …")
	p.expectEnd()
	r.dial().play(`SUBSCRIBE a -> ["subscribe" "a" 1]`)
}

func TestStalledSubscribersAreClosedBeforeOneThatReads(t *testing.T) {
	t.Parallel()
	const stalled = 8
	r := startRig(t, func(o *Options, _ *limits) { o.Budget = budget.New(16 << 20) })
	for range stalled {
		r.dial().play(`SUBSCRIBE busy{x} -> ["subscribe" "busy{x}" 1]`)
	}
	reader, publisher, text := r.dial(), r.dial(), strings.Repeat("x", budget.AllowanceBytes+1)
	reader.play(`SUBSCRIBE own{x} -> ["subscribe" "own{x}" 1]`)
	for r.hub.Stats().Lost < stalled {
		publisher.send("PUBLISH busy{x} "+text, "PUBLISH own{x} "+text)
		publisher.expect("…", "1")
		if _, err := reader.next(); err != nil {
			t.Fatalf("the subscriber that reads was closed: %v", err)
		}
	}
}

func TestABurstClosesNoReaderBesideManyStalledSubscribers(t *testing.T) {
	t.Parallel()
	const stalled = 100 // which leaves each as little of this budget as a thousand have of a real one
	r := startRig(t, func(o *Options, _ *limits) { o.Budget = budget.New(16 << 20) })
	for range stalled {
		p := r.dial()
		must(t, p.Conn.(*net.TCPConn).SetReadBuffer(4096))
		p.play(`SUBSCRIBE busy{x} -> ["subscribe" "busy{x}" 1]`)
	}
	reader, publisher := r.dial(), r.dial()
	reader.play(`SUBSCRIBE own{x} -> ["subscribe" "own{x}" 1]`)
	for r.hub.Stats().Lost < stalled/2 {
		publisher.send("PUBLISH busy{x} "+strings.Repeat("x", 16<<10), "PUBLISH own{x} "+strings.Repeat("x", 256<<10))
		publisher.expect("…", "1")
		if _, err := reader.next(); err != nil {
			t.Fatalf("the subscriber that reads was closed: %v", err)
		}
	}
}

func TestPatternsLimitChannels(t *testing.T) {
	t.Parallel()
	users := usersOf(t, userWith(t, "root", access.Admin), userWith(t, "shop", access.Write, "live:*"))
	r := startRig(t, func(o *Options, _ *limits) { o.Users = users })
	root, shop := r.dial(), r.dial()
	root.play(`SUBSCRIBE secret -> -NOAUTH…
		AUTH root secret -> OK
		SUBSCRIBE secret -> ["subscribe" "secret" 1]`)
	shop.play(`AUTH shop secret -> OK
		PUBLISH secret x -> -NOPERM…
		EVAL return(redis.call('publish','{k}secret','x')) 1 live:{k} -> -NOPERM…
		SUBSCRIBE live:a secret -> -NOPERM…
		SSUBSCRIBE secret -> -NOPERM…
		PSUBSCRIBE * -> -NOPERM…
		PUBSUB NUMSUB secret -> -NOPERM…
		PUBSUB CHANNELS -> []
		PSUBSCRIBE live:{a}* -> ["psubscribe" "live:{a}*" 1]`)
	must(t, users.Replace([]access.User{userWith(t, "root", access.Admin), userWith(t, "shop", access.Write, "other:*")}))
	shop.send("PING")
	if v, err := shop.next(); err == nil {
		t.Errorf("a subscriber whose patterns have changed got %v", v)
	}
	root.play(`PING -> ["pong" ""]`)
}
