package server

import "testing"

func TestIoredisMustSendGuardsAndSendsAsFunctions(t *testing.T) {
	r := startRig(t, nil)
	nameless := r.dial()
	nameless.play("info -> …") // as iovalkey opens
	for _, p := range []*peer{r.dialNamed("ioredis"), nameless} {
		p.play(`MULTI -> OK
			HS.REQUIRE order:{u} MISSING -> -ERR ioredis …FCALL hs.require 1 key ...
			SET app:gift:{u} 1 -> QUEUED
			EXEC -> -EXECABORT…
			MULTI -> OK
			SET app:gift:{u} 1 -> QUEUED
			HS.SEND INCR gifts:{v} -> -ERR ioredis …FCALL hs.send 1 key command ...
			EXEC -> -EXECABORT…
			HS.DO gift:{u} RUN 3 SET gift:{u} 1 -> -ERR ioredis …FCALL hs.do 1 key ...
			HS.DO gift:{u} RUN 2 GET gift:{u} -> -ERR ioredis …FCALL hs.do 1 key ...
			EXISTS app:gift:{u} gift:{u} -> 0
			` + multi("FCALL hs.require 1 app:order:{u} MISSING", "DEL app:cart:{u}", "FCALL hs.send 1 app:gifts:{v} INCRBY 5") + " -> [OK 0 OK]")
	}
	r.dialNamed("node-redis").play(multi("HS.REQUIRE order:{u} MISSING", "SET app:gift:{u} 1", "HS.SEND INCR gifts:{v}") + " -> [OK OK OK]")
}

func TestASendAsAFunctionNamesItsOnlyKey(t *testing.T) {
	p := startRig(t, nil).dialNamed("ioredis")
	for _, send := range []string{"app:a:{v} RENAME b:{v}", "app:a:{v} DEL b:{v}", "return(1) EVAL 1 b:{v}"} {
		p.play("MULTI -> OK\nFCALL hs.send 1 " + send + " -> -ERR FCALL hs.send takes a command whose only key…\nEXEC -> -EXECABORT…")
	}
	p.play("MULTI -> OK\nFCALL hs.send 1 k -> -ERR…\nFCALL hs.send 1 k NOSUCH -> -ERR…\nFCALL hs.send 1 k GET -> -ERR…\nEXEC -> -EXECABORT…")
}

func TestIoredisMustNameAKeyAfterRun(t *testing.T) {
	r := startRig(t, nil)
	p := r.dialNamed("ioredis")
	for _, bare := range []string{
		"app:balance:{u} RUN 3 INCRBY balance:{u} 5",
		"app:{u} RUN 3 INCRBY balance:{u} 5",
		"app:cart:{u} RUN 2 INCR balance:{u} 4 HS.SEND INCRBY app:cart:{u} 5",
	} {
		p.play("FCALL hs.do 1 " + bare + " -> -ERR from ioredis, the key of hs.do must equal…\nGET balance:{u} -> nil")
	}
	for _, meant := range []string{"app:n:{u} RUN 2 INCR app:m:{u} 2 INCR app:n:{u}", "n:{u} RUN 3 DEL m:{u} n:{u}", "{u} RUN 3 HS.SCAN {u} 0", "{u} RUN 2 HS.ERASE {u}"} {
		p.play("FCALL hs.do 1 " + meant + " -> […")
	}
	r.dial().play("FCALL hs.do 1 {u} RUN 2 INCR balance:{u} -> […")
}
