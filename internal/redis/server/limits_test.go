package server

import (
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/budget"
	"github.com/homestead-db/homestead/internal/redis/outbound"
)

func TestSizeLimitsAreNamed(t *testing.T) {
	r := startRig(t, func(_ *Options, l *limits) { l.request.Bytes, l.request.Words, l.fanoutBytes = 1000, 10, 1000 })
	value := strings.Repeat("x", 600)
	p := r.dial()
	p.play(`
		MULTI -> OK
		SET k ` + value + ` -> QUEUED
		SET k ` + value + ` -> -ERR transaction exceeds the limit of 1000 bytes
		DEL k k k k k k k -> -ERR transaction exceeds the limit of 10 words
		EXEC -> -EXECABORT…
		SET a ` + value + ` -> OK
		SET b ` + value + ` -> OK
		MGET a b -> -ERR reply exceeds the limit of 1000 bytes`)
	p.sendRaw("*2\r\n$3\r\nGET\r\n$1000000000\r\n") // refused without waiting for the body
	p.expect("-ERR Protocol error: request exceeds the limit of 1000 bytes")
}

func TestConnectionLimit(t *testing.T) {
	r := startRig(t, func(_ *Options, l *limits) { l.connections = 1 })
	first := r.dial()
	first.play("PING -> PONG")
	r.dial().play("PING -> -ERR max number of clients reached: the limit is 1 connections")
	must(t, first.Close())
	eventually(t, "the first connection is gone", func() bool { return r.Stats().Connections == 0 })
	r.dial().play("PING -> PONG")
}

func TestDeepPipelineIsHeldBack(t *testing.T) {
	r := startRig(t, func(_ *Options, l *limits) { l.pipelineBytes = 10 * pendingBytes })
	p := r.dial()
	r.backend.hold()
	p.send(append([]string{"PING"}, slices.Repeat([]string{"INCR k"}, 100)...)...)
	p.expect("PONG") // sent only when the reader stops
	r.backend.answer(r.backend.take(t, 10))
	for i := range 100 {
		p.expect(fmt.Sprint(i + 1))
	}
}

func TestSlowClientsAreDropped(t *testing.T) {
	r := startRig(t, func(_ *Options, l *limits) { l.patience = 300 * time.Millisecond })
	idle, stalled, deaf := r.dial(), r.dial(), r.dial()
	deaf.send(slices.Repeat([]string{"COMMAND DOCS"}, 2000)...)
	stalled.sendRaw("*2\r\n$3\r\nGET")
	stalled.expect("-ERR request not completed within the limit of 300ms")
	stalled.expectEnd()
	must(t, stalled.Close())
	eventually(t, "only the idle client is left", func() bool {
		stats := r.Stats()
		return stats.Connections == 1 && stats.Dropped == 2 && stats.BufferedBytes == 0
	})
	idle.play("PING -> PONG")
}

// The kernel holds megabytes of a slow reader's replies, and for long takes no more.
func TestSlowReadersAboveTheFloorAreKept(t *testing.T) {
	const patience, replies, size = 1500 * time.Millisecond, 200, 100_000
	if runtime.GOOS != "linux" {
		t.Skip("only Linux is asked what a client has acknowledged")
	}
	r := startRig(t, func(_ *Options, l *limits) { l.patience = patience })
	r.dial().play("SET large " + strings.Repeat("x", size) + " -> OK")
	slow := r.dial()
	slow.send(slices.Repeat([]string{"GET large"}, replies)...)
	left := int64(replies * len(fmt.Sprintf("$%d\r\n%*s\r\n", size, size, "")))
	for range 16 { // at eight times the floor
		n, err := io.CopyN(io.Discard, slow.Conn, outbound.ChunkBytes)
		must(t, err)
		left -= n
		time.Sleep(patience / 8)
	}
	_, err := io.CopyN(io.Discard, slow.Conn, left)
	must(t, err)
}

func TestExhaustedBudgetRefusesOnlyLargeRequests(t *testing.T) {
	const limit = 4 << 20
	r := startRig(t, func(o *Options, _ *limits) { o.Budget = budget.New(limit) })
	p, deaf, large := r.dial(), r.dial(), strings.Repeat("x", 100_000)
	p.play("SET large " + large + " -> OK")
	deaf.send(slices.Repeat([]string{"GET large"}, 1000)...)
	// The kernel takes some replies, so the backlog can dip just under the limit
	// once it has stopped growing. This keeps it over.
	eventually(t, "the backlog fills the budget", func() bool { return r.Stats().BufferedBytes >= limit-2*outbound.ChunkBytes })
	var other budget.Account
	other.Settle(r.budget, limit/2)
	p.play(`
		INCR small -> 1
		GET small -> "1"
		GET large -> -TRYAGAIN: the node is at its limit of 4194304 bytes buffered for clients
		HS.DO large READ strong RUN 2 GET large -> -TRYAGAIN: the node is at its limit…`)
	r.dial().play("SET other " + large + " -> -TRYAGAIN: the node is at its limit…")
	other.Settle(r.budget, 0)
	if held := r.Stats().BufferedBytes; held > limit+1<<20 {
		t.Errorf("%d bytes are buffered", held)
	}
	must(t, deaf.Close())
	eventually(t, "the budget is free", func() bool { return r.Stats().BufferedBytes == 0 })
	p.play(`GET large -> "xxx…"`)
}

func TestIdleAndStalledConnectionsAreCheap(t *testing.T) {
	var files syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files))
	count := int(min(10_000, files.Cur/2-200)) // both ends are in this process
	memory := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // empties pools
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc + stats.StackInuse)
	}
	r := startRig(t, func(_ *Options, l *limits) { l.patience = time.Hour })
	before := memory()
	for i := range count {
		p := r.dial()
		if p.play("GET k -> nil"); i%2 == 0 {
			p.sendRaw("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$16000000\r\nxx")
		}
	}
	r.dial().play(`INCR k -> 1`)
	each := (memory() - before) / count
	if t.Logf("%d connections take %d bytes each, with their clients' ends", count, each); each > 24<<10 {
		t.Error("that is too much")
	}
}
