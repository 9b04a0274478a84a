package server

import (
	"cmp"
	"testing"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/redis/access"
)

// These have no spaces, which would split them.
const (
	counting    = "return(redis.call('incr',KEYS[1]))"
	countingSHA = "a79a73d4efb6d4d8861290b54f6770d6422c2144"
)

func TestScriptsAreKeptByTheirSHA(t *testing.T) {
	startRig(t, nil).dial().play(`EVALSHA ` + countingSHA + ` 1 n -> -NOSCRIPT…
		SCRIPT LOAD ` + counting + ` -> "` + countingSHA + `"
		SCRIPT EXISTS ` + countingSHA + ` 00 -> [1 0]
		EVALSHA ` + countingSHA + ` 1 n -> 1
		EVALSHA_RO ` + countingSHA + ` 1 n -> -ERR Write commands are not allowed…
		SCRIPT FLUSH -> OK
		EVALSHA ` + countingSHA + ` 1 n -> -NOSCRIPT…
		SCRIPT LOAD return( -> -ERR Error compiling script…
		HS.DO n ONCE id RUN 4 EVAL ` + counting + ` 1 n -> [… [2]]
		HS.DO n ONCE id RUN 4 EVALSHA ` + countingSHA + ` 1 n -> [… [2]]
		EVAL ` + counting + ` 2 n m -> -CROSSSLOT…
		MULTI -> OK
		EVALSHA ` + countingSHA + ` 1 n -> QUEUED
		EVAL return(redis.call('get','n')) 0 -> QUEUED
		EXEC -> [3 "3"]`)
}

func TestAScriptWithoutKeysRunsWhereItsFirstIs(t *testing.T) {
	r := startRig(t, nil)
	p := r.dial()
	p.play(`EVAL return(redis.call('incr',ARGV[1])) 0 {u}n -> 1
		EVAL for(i)in 0 -> -ERR Error compiling script…
		EVAL string.rep('x',2^20)return(redis.call('incr','{u}n')) 0 -> 2
		EVAL while(true)do(type)(1)end 0 -> -ERR script exceeds the limit of 500ms…
		GET {u}n -> "2"
		EVAL return(7) 0 -> 7`)
	p.send("EVAL #!lua\tflags=no-writes\nreturn(redis.call('get',KEYS[1])) 1 {u}n")
	if p.expect(`"2"`); r.backend.lastRequest().Kind != call.Read {
		t.Error("a script that cannot write was sent to its home")
	}
}

func TestScriptsObeyRights(t *testing.T) {
	hash, err := access.HashAtCost("secret", 1)
	must(t, err)
	r := startRig(t, func(o *Options, _ *limits) {
		o.Users = usersOf(t, access.User{Name: "reader", PasswordHashes: []string{hash}, Right: access.Read})
	})
	r.dial().play(`SCRIPT LOAD ` + counting + ` -> -NOAUTH…
		AUTH reader secret -> OK
		EVAL ` + counting + ` 1 n -> -NOPERM…
		HS.DO n RUN 4 EVAL ` + counting + ` 1 n -> -NOPERM…
		EVAL_RO ` + counting + ` 1 n -> -ERR Write commands are not allowed…
		EVAL_RO return(redis.call('hs.admin','drain')) 1 n -> -ERR This Valkey command is not allowed from script…
		EVAL_RO return(redis.call('exists',KEYS[1])) 1 n -> 0
		SCRIPT FLUSH -> -NOPERM…`)
}

func TestASealedReplyStaysItsUsersWhenTheyGetPatterns(t *testing.T) {
	const debit = "HS.DO {a} ONCE id RUN 4 EVAL return(redis.call('decr','{a}undeclared')) 1 {a} -> "
	const scan = "HS.DO {a} ONCE id2 RUN 2 INCR {a} 5 HS.SCAN {a} 0 MATCH {a} -> "
	hash, err := access.HashAtCost("secret", 1)
	must(t, err)
	var backend Backend
	as := func(name string, keys ...[]byte) *peer {
		p := startRig(t, func(o *Options, _ *limits) {
			backend = cmp.Or(backend, o.Backend)
			o.Backend, o.Users = backend, usersOf(t, access.User{Name: name, PasswordHashes: []string{hash}, Right: access.Write, Keys: keys})
		}).dial()
		p.play("AUTH " + name + " secret -> OK\nHS.CLIENT STORED ON -> OK")
		return p
	}
	as("shop").play(debit + "[… [-1]]")
	as("shop", []byte("{a}")).play(debit + "[… [-1]]")
	as("other", []byte("{a}")).play(debit + "-NOPERM These commands have already run…")
	as("shop").play(scan + `[… [1 ["0" ["{a}"]]]]`)
	as("shop", []byte("{a}")).play(scan + `[… [1 ["0" ["{a}"]]]]`)
	as("other", []byte("{a}")).play(scan + "-NOPERM These commands have already run…")
}

// rueidis would send it again after TRYAGAIN, behind the rest of its pipeline.
func TestRueidisGetsUnknownForARefusedKeylessRead(t *testing.T) {
	r := startRig(t, nil)
	locating <- struct{}{} // as while another long script runs
	defer func() { <-locating }()
	const long = " while(true)do(tostring)(1)end 0"
	r.dialNamed("rueidis").play("EVAL_RO" + long + " -> -UNKNOWN overloaded…\nEVAL" + long + " -> -TRYAGAIN: overloaded…")
	r.dialNamed("go-redis").play("EVAL_RO" + long + " -> -TRYAGAIN: overloaded…")
}
