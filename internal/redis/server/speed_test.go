package server

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
)

// An instantBackend answers without doing anything, to leave the server's cost.
type instantBackend struct {
	Backend
	calls chan *call.Call
}

const instantReply = "*1\r\n$3\r\n500\r\n"

func (instantBackend) LookUp(*call.Lookups) {}

func (instantBackend) TryRead(c *call.Call) bool {
	c.Reply, c.Seen = append(c.Reply, instantReply...), lane.Vector{1 << 20, 1 << 20, 1 << 20, 1 << 20}
	return true
}

func (b instantBackend) Submit(c *call.Call) { b.calls <- c }

func startInstantRig(b *testing.B) *rig {
	backend, reply := instantBackend{calls: make(chan *call.Call, 1<<16)}, []byte(instantReply)
	go func() {
		for c := range backend.calls {
			c.Reply = reply
			c.Done(c)
		}
	}()
	b.Cleanup(func() { close(backend.calls) })
	return startRig(b, func(o *Options, _ *limits) { o.Backend = backend })
}

// BenchmarkRequests times requests over loopback, the clients' work included.
// With -cpu 1, the time for each is the CPU that it takes.
func BenchmarkRequests(b *testing.B) {
	for _, kind := range [][2]string{
		{"read", "GET balance:{west/u1234567}"},
		{"session-read", "HS.DO balance:{west/u1234567} SESSION TOKEN RUN 2 GET balance:{west/u1234567}"},
		{"write", "HSET cart:{west/u1234567} item:17 " + strings.Repeat("x", 100)},
	} {
		for _, load := range []struct{ connections, depth int }{{1, 256}, {5000, 1}} {
			b.Run(fmt.Sprintf("%s/connections=%d/depth=%d", kind[0], load.connections, load.depth), func(b *testing.B) {
				benchmarkRequests(b, kind[1], load.connections, load.depth)
			})
		}
	}
}

func benchmarkRequests(b *testing.B, request string, connections, depth int) {
	r := startInstantRig(b)
	first := r.dial()
	request = strings.Replace(request, "TOKEN", first.do("{west/u1234567}", "", "RUN 2 GET {west/u1234567}"), 1)
	first.send(request)
	replyBytes := len(instantReply)
	if reply := first.receive(); reply.Len == 2 {
		replyBytes = len("*2\r\n") + len(reply.Bytes)
	}
	batch := bytes.Repeat(resp.AppendCommand(nil, strings.Fields(request)...), depth)
	peers := make([]*peer, connections)
	for i := range peers {
		peers[i] = r.dial()
	}
	b.ReportAllocs()
	b.ResetTimer()
	var clients sync.WaitGroup
	for i, p := range peers {
		clients.Go(func() {
			replies := make([]byte, depth*replyBytes)
			for sent := i * depth; sent < b.N; sent += connections * depth {
				_, _ = p.Write(batch)
				if _, err := io.ReadFull(p, replies); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	clients.Wait()
	b.StopTimer()
}

func (instantBackend) Flush() {}
