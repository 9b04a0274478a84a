package server

import (
	"strings"
	"sync"
	"testing"

	"github.com/homestead-db/homestead/internal/redis/access"
)

// secretHash is the same for every table of users, as a connection lasts only as long as its hash.
var secretHash = sync.OnceValues(func() (string, error) { return access.HashAtCost("secret", 1) })

func userWith(t *testing.T, name string, right access.Right, patterns ...string) access.User {
	hash, err := secretHash()
	must(t, err)
	user := access.User{Name: name, Right: right, PasswordHashes: []string{hash}}
	for _, pattern := range patterns {
		user.Keys = append(user.Keys, []byte(pattern))
	}
	return user
}

func TestAUserIsHeldToItsPatterns(t *testing.T) {
	t.Parallel()
	users := usersOf(t, userWith(t, "root", access.Admin), userWith(t, "carts", access.Write, "cart:*", "*:7}"))
	p := startRig(t, func(o *Options, _ *limits) { o.Users = users }).dial()
	p.play(`AUTH root secret -> OK
		SET pay:{u} 5 -> OK
		AUTH carts secret -> OK
		SET cart:{u} 1 -> OK
		GET cart:{u} -> "1"
		GET pay:{u} -> -NOPERM No permissions to access the key 'pay:{u}'
		MGET cart:{u} pay:{v} -> -NOPERM…
		COPY pay:{u} cart:{u} REPLACE -> -NOPERM…
		ZUNIONSTORE cart:{u}z 1 pay:{u} -> -NOPERM…
		BLPOP pay:{u}q 0 -> -NOPERM…
		HS.MOVE pay:{u} east -> -NOPERM…
		HS.ERASE cart:{u} -> -NOPERM…
		WATCH pay:{u} -> -NOPERM…
		UNWATCH -> OK
		MULTI -> OK
		HS.REQUIRE pay:{u} EXISTS -> -NOPERM…
		EXEC -> -EXECABORT…
		HS.DO {u} RUN 2 GET cart:{u} -> [… ["1"]]
		HS.DO cart:{u} RUN 2 GET pay:{u} -> -NOPERM…
		FCALL hs.do 1 cart:{u} RUN 2 GET pay:{u} -> -NOPERM…
		HS.DO {u} RUN 3 HS.SEND INCR cart:{v} -> [… [OK]]
		HS.DO {u} RUN 3 HS.SEND INCR pay:{v} -> -NOPERM…
		SCAN 0 -> -NOPERM…
		SCAN 0 MATCH cart:* MATCH * -> -NOPERM…
		SCAN 0 MATCH cart:{u}* -> […
		HS.SCAN {u} 0 -> -NOPERM…
		HS.DO {u} RUN 5 HS.SCAN {u} 0 MATCH car* -> -NOPERM…
		HS.SCAN {u} 0 MATCH cart:* -> ["0" ["cart:{u}"]]
		XREAD STREAMS feed:{orders:7} 0 -> -NOPERM…
		EVAL return(redis.call('get','cart:{u}')) 0 -> "1"
		EVAL return(redis.call('get','pay:{u}')) 0 -> -NOPERM…
		EVAL return(1) 1 pay:{u} -> -NOPERM…
		EVAL_RO return(redis.call('get','pay:{u}')) 1 cart:{u} -> -NOPERM…
		EVAL return(redis.call('hs.scan',KEYS[1],0)) 1 cart:{u} -> -NOPERM…
		EVAL return(redis.call('hs.erase',KEYS[1])) 1 cart:{u} -> -NOPERM…
		EVAL return(redis.call('hs.send','del','pay:{v}')) 1 cart:{u} -> -NOPERM…
		HS.DO {u} RUN 4 EVAL return(redis.call('del','pay:{u}')) 1 cart:{u} -> -NOPERM…
		MULTI -> OK
		EVAL return(redis.call('del','pay:{u}')) 0 -> QUEUED
		EXEC -> [-NOPERM…`)
	// These are looked up together, before the first has run.
	p.send("AUTH root secret", "GET pay:{u}", "AUTH carts secret", "GET pay:{u}", "GET cart:{u}")
	p.expect("OK", `"5"`, "OK", "-NOPERM…", `"1"`)
}

func TestOpenConnectionsFollowTheirUsers(t *testing.T) {
	t.Parallel()
	users := usersOf(t, userWith(t, "root", access.Admin), userWith(t, "shop", access.Write), userWith(t, "gone", access.Write))
	r := startRig(t, func(o *Options, _ *limits) { o.Users = users })
	root, shop, queued, blocked, gone := r.dial(), r.dial(), r.dial(), r.dial(), r.dial()
	const once = "\nHS.DO n ONCE id RUN 4 EVAL " + counting + " 1 n -> [… [1]]"
	root.play("AUTH root secret -> OK")
	shop.play("AUTH shop secret -> OK\nSET k 1 -> OK" + once)
	queued.play("AUTH shop secret -> OK\nMULTI -> OK\nDEL k -> QUEUED")
	gone.play("AUTH gone secret -> OK")
	blocked.play("AUTH shop secret -> OK")
	blocked.send("BLPOP q 0")
	eventually(t, "the pop to wait", func() bool { return r.blocked.Len() == 1 })

	must(t, users.Replace([]access.User{userWith(t, "root", access.Admin), userWith(t, "shop", access.Write, "n")}))
	shop.play("GET k -> -NOPERM…" + once)
	queued.play("EXEC -> -NOPERM…")
	blocked.expect("-NOPERM…")
	gone.expect("-NOAUTH the user gone has been removed")
	gone.expectEnd()
	root.play(`GET k -> "1"` + "\nCLIENT KILL USER shop -> 3")
}

func TestARemovedUserFinishesNothing(t *testing.T) {
	t.Parallel()
	users := usersOf(t, userWith(t, "root", access.Admin), userWith(t, "gone", access.Write))
	r := startRig(t, func(o *Options, _ *limits) { o.Users = users })
	root, queued, blocked := r.dial(), r.dial(), r.dial()
	queued.play("AUTH gone secret -> OK\nMULTI -> OK\nDEL q -> QUEUED")
	blocked.play("AUTH gone secret -> OK")
	blocked.send("BLPOP q 0")
	eventually(t, "the pop to wait", func() bool { return r.blocked.Len() == 1 })

	must(t, users.Replace([]access.User{userWith(t, "root", access.Admin)}))
	queued.send("EXEC")
	root.play("AUTH root secret -> OK\nRPUSH q job -> 1")
	for _, p := range []*peer{queued, blocked} {
		p.expect("-NOAUTH the user gone has been removed")
	}
	root.play("LLEN q -> 1\nAUTH gone secret -> -WRONGPASS…")
}

func TestARemovedPasswordEndsItsConnectionsRightsAndClosesNone(t *testing.T) {
	t.Parallel()
	shop := userWith(t, "shop", access.Write)
	next, err := access.HashAtCost("next", 1)
	must(t, err)
	shop.PasswordHashes = append(shop.PasswordHashes, next)
	users := usersOf(t, shop)
	r := startRig(t, func(o *Options, l *limits) { o.Users, l.request.Bytes = users, 1<<20 })
	moved, idle, queued, blocked := r.dial(), r.dial(), r.dial(), r.dial()
	moved.play("AUTH shop secret -> OK\nAUTH shop next -> OK\nSET k 1 -> OK")
	idle.play("HELLO 2 AUTH shop secret -> …\nAUTH shop wrong -> -WRONGPASS…\nGET k -> \"1\"")
	queued.play("AUTH shop secret -> OK\nMULTI -> OK\nDEL k -> QUEUED")
	blocked.play("AUTH shop secret -> OK")
	blocked.send("BLPOP q 0")
	eventually(t, "the pop to wait", func() bool { return r.blocked.Len() == 1 })

	shop.PasswordHashes = []string{next}
	must(t, users.Replace([]access.User{shop}))
	moved.play("RPUSH q job -> 1")
	blocked.expect("-NOAUTH…")
	queued.play("EXEC -> -EXECABORT…NOAUTH…")
	idle.send("GET k", "DEL k", "HELLO 2", "SET k "+strings.Repeat("v", 1<<19), "SET k "+strings.Repeat("v", 2<<20), "AUTH shop secret")
	idle.expect("-NOAUTH…", "-NOAUTH…", "-NOAUTH…", "-NOAUTH…", "-ERR…", "-WRONGPASS…")
	for _, p := range []*peer{idle, queued, blocked} {
		p.play("LLEN q -> -NOAUTH…\nAUTH shop next -> OK\nLLEN q -> 1\nGET k -> \"1\"")
	}
}
