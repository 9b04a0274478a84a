package server

import (
	"fmt"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/data/command"
)

var transcripts = map[string]string{
	"basics": `
		PING -> PONG
		ping a b -> -ERR wrong number of arguments for 'ping' command
		ECHO hi -> "hi"
		SET k v -> OK
		GET k -> "v"
		GET -> -ERR wrong number of arguments for 'get' command
		SELECT 0 -> OK
		SELECT 1 -> -ERR DB index is out of range…
		READONLY -> OK
		TIME -> ["1800000000" "42"]
		FROB secret -> -ERR unknown command 'FROB'
		PFADD a b -> -ERR unsupported command 'pfadd'…
		HS.REQUIRE k = 1 -> -ERR HS.REQUIRE is allowed only inside…
		SCAN x -> -ERR invalid cursor
		CONFIG GET save append?nly -> ["appendonly" "yes" "save" ""]
		CONFIG SET save 1 -> -ERR unknown subcommand…
		INFO cluster -> "# Cluster\r\ncluster_enabled:1\r\ncluster_fingerprint:…
		INFO -> "# Server…region:west…loading:0…"`,
	"handshake": `
		HELLO 4 -> -NOPROTO…
		HELLO 3 SETNAME shop -> ["server" "homestead" "version" "7.2.4" "proto" 3 …]
		CLIENT GETNAME -> "shop"
		CLIENT SETINFO LIB-NAME go -> OK
		CLIENT SETINFO LIB-VER é -> -ERR Client names cannot…
		CLIENT INFO -> "txt:id=1 …name=shop …resp=3 lib-name=go …"
		CLIENT LIST -> "txt:id=1 …"
		CLIENT TRACKING ON OPTIN -> OK
		CLIENT TRACKING ON -> -ERR client-side caching is unsupported…
		CLIENT CACHING YES -> -ERR client-side caching is unsupported…
		CLIENT MAINT_NOTIFICATIONS ON -> -ERR unknown subcommand…
		AUTH secret -> -ERR AUTH <password> called without…
		RESET -> RESET
		CLIENT GETNAME -> nil
		HELLO -> […"proto" 2 …]`,
	"catalog": `
		COMMAND INFO hs.do nothing -> [["hs.do" -5 [write] 1 1 1 [@write] [] [] []] nil]
		COMMAND -> [["append" 3 …]]
		COMMAND LIST -> ["append" …]
		COMMAND DOCS get -> ["get" ["summary" …"group" "string" "arguments" [["name" "key" "type" "string"]]]]
		COMMAND GETKEYS ZUNIONSTORE d 2 a b WEIGHTS 1 2 -> ["d" "a" "b"]
		COMMAND GETKEYS PING -> -ERR The command has no key arguments`,
	"cluster": `
		CLUSTER KEYSLOT {foo}bar -> 12182
		CLUSTER MEET a 1 -> -ERR unknown subcommand…`,
	"several partitions": `
		MSET a{1} 1 c{1} 3 -> OK
		SET b{2} 2 -> OK
		MSET a{1} 0 b{2} 0 -> -CROSSSLOT…
		SUNION a{1} b{2} -> -CROSSSLOT…
		MGET a{1} b{2} none c{1} b{2} -> ["1" "2" nil "3" "2"]
		EXISTS a{1} b{2} none a{1} -> 3
		PING -> PONG`,
	"multi": `
		EXEC -> -ERR EXEC without MULTI
		DISCARD -> -ERR DISCARD without MULTI
		MULTI -> OK
		MULTI -> -ERR Command 'multi' not allowed inside a transaction
		EXEC -> -EXECABORT…
		MULTI -> OK
		PING -> QUEUED
		SET a{1} x -> QUEUED
		INCR a{1} -> QUEUED
		ECHO hi -> QUEUED
		INCR b{1} -> QUEUED
		EXEC -> [PONG OK -ERR value is not an integer… "hi" 1]
		MULTI -> OK
		EXEC -> []
		MULTI -> OK
		INCR b{1} -> QUEUED
		DISCARD -> OK
		MULTI -> OK
		INCR b{1} -> QUEUED
		FROB -> -ERR unknown command…
		INFO -> -ERR Command not allowed inside a transaction…
		EXEC -> -EXECABORT…
		MULTI -> OK
		INCR b{1} -> QUEUED
		INCR b{2} -> QUEUED
		EXEC -> -CROSSSLOT…
		MULTI -> OK
		INCR b{1} -> QUEUED
		HS.REQUIRE b{1} > 5 -> QUEUED
		PING -> QUEUED
		EXEC -> -ABORTED…
		GET b{1} -> "1"`,
	"watch": `
		WATCH a{1} b{1} -> OK
		MULTI -> OK
		INCR a{1} -> QUEUED
		EXEC -> [1]
		WATCH a{1} -> OK
		INCR a{1} -> 2
		MULTI -> OK
		INCR a{1} -> QUEUED
		EXEC -> nil
		WATCH a{1} -> OK
		INCR a{1} -> 3
		MULTI -> OK
		EXEC -> nil
		WATCH a{1} -> OK
		INCR a{1} -> 4
		UNWATCH -> OK
		MULTI -> OK
		INCR a{1} -> QUEUED
		EXEC -> [5]
		WATCH a{1} a{2} -> -CROSSSLOT…
		MULTI -> OK
		INCR a{1} -> QUEUED
		EXEC -> -CROSSSLOT…`,
	"watch of a missing key": `
		WATCH a{1} -> OK
		GET a{1} -> nil
		SET b{1} 1 -> OK
		MGET a{1} b{1} -> [nil "1"]
		MULTI -> OK
		INCR b{1} -> QUEUED
		EXEC -> [2]
		WATCH a{1} -> OK
		SET a{1} 1 -> OK
		HS.DO a{1} RUN 2 GETDEL a{1} -> ["…" ["1"]]
		MULTI -> OK
		INCR b{1} -> QUEUED
		EXEC -> nil
		GET b{1} -> "2"`,
	"hs.do": `
		HS.DO b{1} RUN 3 SET b{1} 700 -> ["…" [OK]]
		HS.DO b{1} ONCE o1 RUN 4 HS.REQUIRE b{1} >= 500 3 DECRBY b{1} 500 -> ["…" [OK 200]]
		HS.DO b{1} once o1 run 4 HS.REQUIRE b{1} >= 500 3 DECRBY b{1} 500 -> ["…" [OK 200]]
		HS.DO b{1} ONCE o2 RUN 4 HS.REQUIRE b{1} >= 500 3 DECRBY b{1} 500 -> -ABORTED…
		HS.DO b{1} SESSION  READ strong RUN 2 GET b{1} -> ["…" ["200"]]
		HS.DO b{1} SESSION AQAAAAAAAAAAAAAA RUN 2 INCR b{1} -> -BADTOKEN …forged…
		HS.DO b{1} RUN 2 INCR b{1} 2 INCR b{2} -> -CROSSSLOT…
		HS.DO b{1} RUN 2 INCR b{1} 3 GET b{1} -> -ERR '3' is not the number of words…
		HS.DO b{1} RUN 0 GET -> -ERR '0' is not the number of words…
		HS.DO b{1} RUN 1 PING -> -ERR 'ping' is not allowed inside HS.DO
		HS.DO b{1} RUN 1 GET -> -ERR wrong number of arguments for 'get' command
		HS.DO b{1} ONCE  RUN 2 INCR b{1} -> -ERR a ONCE id must have 1 to 256 bytes
		HS.DO b{1} ONCE a ONCE b RUN 2 INCR b{1} -> -ERR syntax error at 'ONCE'…
		HS.DO b{1} NOWRITE READ strong RUN 3 HS.REQUIRE b{1} EXISTS 2 GET b{1} -> ["…" [OK "200"]]
		HS.DO b{1} READ strong NOWRITE RUN 2 GET b{1} 2 INCR b{1} -> -ERR NOWRITE forbids…
		HS.DO b{1} NOWRITE ONCE o3 RUN 2 GET b{1} -> -ERR NOWRITE forbids…
		HS.DO b{1} READ dirty RUN 2 GET b{1} -> -ERR READ takes…
		HS.DO b{1} ONCE a RUN -> -ERR syntax error: HS.DO needs RUN and a command
		GET b{1} -> "200"`,
	"homes": `
		HS.HOME a{u1} -> u1
		HS.MOVE a{u1} east PIN -> u1
		HS.MOVE a{u1} north -> -ERR unknown region 'north': the regions are west, east
		HS.MOVE a{u1} east NOW -> -ERR syntax error
		HS.ADMIN echo a b -> "a b"
		HS.ADMIN other -> -ERR no such order`,
}

// TestTranscripts also checks that the replies depend neither on how requests
// arrive nor on whether reads can be answered on the spot.
func TestTranscripts(t *testing.T) {
	for name, transcript := range transcripts {
		for _, far := range []bool{false, true} {
			start := func(t *testing.T) *peer {
				r := startRig(t, nil)
				r.backend.locked(func() { r.backend.far = far })
				return r.dial()
			}
			t.Run(fmt.Sprintf("%s/far=%v/stepwise", name, far), func(t *testing.T) { start(t).play(transcript) })
			t.Run(fmt.Sprintf("%s/far=%v/pipelined", name, far), func(t *testing.T) {
				p := start(t)
				requests, replies := parseTranscript(transcript)
				p.send(requests...)
				p.expect(replies...)
			})
		}
	}
}

func TestEveryCommandInTheTableIsServed(t *testing.T) {
	r := startRig(t, nil)
	for _, spec := range command.All() {
		p := r.dial()
		p.send(spec.Name + strings.Repeat(" 1", max(spec.Arity, -spec.Arity)-1))
		if reply := p.receive().String(); strings.Contains(reply, "unsupported command") || strings.Contains(reply, "unknown command") {
			t.Errorf("%s: %s", spec.Name, reply)
		}
	}
}

func TestKindsOfCall(t *testing.T) {
	r := startRig(t, nil)
	p := r.dial()
	for requests, want := range map[string]call.Request{
		"GET k":                              {Kind: call.Read},
		"HS.DO k RUN 2 GET k":                {Kind: call.Read},
		"HS.DO k READ bounded RUN 2 GET k":   {Kind: call.BoundedRead},
		"HS.DO k READ strong RUN 2 GET k":    {Kind: call.StrongRead},
		"HS.DO k READ bounded RUN 2 INCR k":  {Kind: call.Write},
		"HS.DO k ONCE id RUN 2 GET k":        {Kind: call.Write},
		"MULTI;GET k;EXEC":                   {Kind: call.Read},
		"WATCH k;MULTI;GET k;EXEC":           {Kind: call.StrongRead},
		"WATCH k;MULTI;GET k;INCR k{k};EXEC": {Kind: call.Write},
		"HS.MOVE k east PIN":                 {Kind: call.Move, Region: 1, Pin: true},
	} {
		for request := range strings.SplitSeq(requests, ";") {
			p.play(request + " -> …")
		}
		if got := r.backend.lastRequest(); got.Kind != want.Kind || got.Region != want.Region || got.Pin != want.Pin {
			t.Errorf("%s: got %+v, want %+v", requests, got, want)
		}
	}
}

// do runs HS.DO in a session, and returns its next token.
func (p *peer) do(key, token, rest string) string {
	p.t.Helper()
	p.send("HS.DO " + key + " SESSION " + token + " " + rest)
	reply := p.receive()
	if reply.IsError() {
		p.t.Fatal(reply)
	}
	return string(reply.Next().Bytes)
}

func TestSessionCrossesServers(t *testing.T) {
	home, away := startRig(t, nil), startRig(t, nil)
	token := home.dial().do("k", "", "RUN 2 INCR k")
	p := away.dial()
	token = p.do("k", token, "READ bounded RUN 2 GET k")
	if after := away.backend.lastRequest().After; after != (lane.Vector{1}) {
		t.Errorf("a bounded read had its token checked as %v", after)
	}
	p.do("k", token, "RUN 2 GET k")
	if after := away.backend.lastRequest().After; after != (lane.Vector{1}) {
		t.Errorf("the session's read waited for %v, not for its write", after)
	}
}

func TestOverflowedSessionReadsAtTheHome(t *testing.T) {
	manyShards := func(o *Options, _ *limits) { o.Cluster.Shards = 1024 }
	home, away := startRig(t, manyShards), startRig(t, manyShards)
	p, token := home.dial(), ""
	for i := range 100 {
		key := fmt.Sprint("key", i)
		token = p.do(key, token, "RUN 2 INCR "+key)
	}
	away.dial().do("key0", token, "RUN 2 GET key0")
	if last := away.backend.lastRequest(); last.Kind != call.StrongRead || !last.Promoted {
		t.Errorf("got %+v", last)
	}
}

// The backend sees to the order within a partition, and a scan is in none.
func TestScanRunsAloneOnItsConnection(t *testing.T) {
	r := startRig(t, nil)
	p := r.dial()
	r.backend.hold()
	p.send("HS.DO k READ strong RUN 2 GET k", "SCAN 0", "SET k 1")
	for _, kind := range []call.Kind{call.StrongRead, call.Survey, call.Write} {
		var calls []*call.Call
		eventually(t, "a call is submitted", func() bool {
			r.backend.locked(func() { calls, r.backend.held = r.backend.held, nil })
			return len(calls) > 0
		})
		if len(calls) != 1 || calls[0].Kind != kind {
			t.Fatalf("%d calls ran at once, the first of kind %d; want one of kind %d", len(calls), calls[0].Kind, kind)
		}
		r.backend.answer(calls)
		p.receive()
	}
}

func TestScanCrossesShardsAndSeesEarlierWrites(t *testing.T) {
	r := startRig(t, nil)
	p := r.dial()
	r.backend.hold()
	const keys = 50
	for i := range keys {
		p.send(fmt.Sprint("INCR key", i))
	}
	p.send("SCAN 0")
	r.backend.answer(r.backend.take(t, keys))
	for range keys {
		p.expect("1")
	}
	found := make(map[string]bool)
	for {
		reply := p.receive()
		cursor := string(reply.Next().Bytes)
		for key := range reply.Next().Elements() {
			found[string(key.Bytes)] = true
		}
		if cursor == "0" {
			break
		}
		p.send("SCAN " + cursor)
	}
	if len(found) != keys {
		t.Errorf("found %d keys of %d", len(found), keys)
	}
}

func TestCommandsOfFormat8WaitForIt(t *testing.T) {
	t.Parallel()
	startRig(t, func(o *Options, _ *limits) { o.Format = func() wire.Version { return 7 } }).dial().play(`HSET h f v -> 1
		HTTL h FIELDS 1 f -> -ERR this needs format 8…
		HGETDEL h FIELDS 1 f -> -ERR this needs format 8…
		HS.DO {u} RUN 7 HS.SEND HEXPIRE h 5 FIELDS 1 f -> -ERR this needs format 8…`)
}

func TestAProcessThatHasJustStartedTellsNobodyToFinishAnUpgrade(t *testing.T) {
	t.Parallel()
	p := startRig(t, func(o *Options, _ *limits) { o.Format = func() wire.Version { return 0 } }).dial()
	p.play(`HGETDEL h FIELDS 1 f -> -TRYAGAIN…
		HS.DO {u} RUN 3 PUBLISH {u} paid -> -TRYAGAIN…`)
	p.send("SUBSCRIBE news")
	p.expectEnd()
}
