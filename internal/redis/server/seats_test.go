package server

import (
	"sync/atomic"
	"testing"

	"github.com/homestead-db/homestead/internal/sys/openfiles"
)

const full = "-ERR max number of clients reached: the limit is …"

func TestAFullNodeServesOnlyOperators(t *testing.T) {
	r := startRig(t, func(_ *Options, l *limits) {
		l.connections, l.files = 1, func() openfiles.Limit { return 128 } // a lobby of four
	})
	first := r.dial()
	first.play("PING -> PONG")
	client := r.dial()
	client.send("CLIENT SETNAME x", "INCR k", "INCR k")
	client.expect("OK", "-ERR max number of clients reached: the limit is 1 connections")
	client.expectEnd()

	leaked := []*peer{r.dial(), r.dial(), r.dial(), r.dial()}
	r.dial().play("HS.ADMIN echo hi -> \"hi\"")
	leaked[0].expect(full)
	leaked[0].expectEnd()

	must(t, first.Close())
	eventually(t, "the seat is free", func() bool { return r.Stats().Connections == 4 })
	leaked[1].play("INCR k -> 1")
	leaked[2].play("PING -> " + full)
}

func TestDataTakesFilesFromIdleConnections(t *testing.T) {
	var kept atomic.Int64
	r := startRig(t, func(o *Options, l *limits) {
		o.KeptFiles, l.files = &kept, func() openfiles.Limit { return 4096 }
	})
	idle, used := r.dial(), r.dial()
	used.play("PING -> PONG")
	kept.Store(4096 - 16)
	idle.expect("-ERR max number of clients reached: the limit is 1 connections, as the process may open only 4096 files")
	used.play("PING -> PONG")
}

func TestLoweringTheLimitOnFilesClosesIdleConnections(t *testing.T) {
	var files atomic.Int64
	files.Store(1 << 20)
	r := startRig(t, func(_ *Options, l *limits) {
		l.files = func() openfiles.Limit { return openfiles.Limit(files.Load()) }
	})
	leaked := []*peer{r.dial(), r.dial()}
	used := []*peer{r.dial(), r.dial(), r.dial(), r.dial()}
	for _, p := range used {
		p.play("PING -> PONG")
	}
	files.Store(64)
	for _, p := range leaked {
		p.expect("-ERR max number of clients reached: the limit is 4 connections, as the process may open only 64 files")
		p.expectEnd()
	}
	for _, p := range used {
		p.play("PING -> PONG")
	}
}
