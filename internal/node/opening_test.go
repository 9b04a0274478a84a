package node

import (
	"context"
	"io"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/node/config"
	"github.com/homestead-db/homestead/internal/redis/server"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

func TestANodeWithoutItsFolderAnswersEveryCommand(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	cluster := &topology.Cluster{ID: "test", Regions: []string{"west", "east"}, Shards: 2}
	reactor, err := poll.New()
	check(err)
	s, err := server.New(server.Options{
		Cluster: cluster, Backend: unopened{&node{config: &config.Process{Cluster: cluster}}}, Loop: reactor, TokenKey: []byte("key"), Closed: "LOADING",
	})
	check(err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	go reactor.Run(s.Queue().Work)
	go func() { _ = s.Serve(listener) }()
	defer reactor.Stop()
	defer func() { check(s.Shutdown(context.Background())) }()

	requests := [][]string{{"info", "keyspace"}, {"hs.admin", "status"}, {"hs.admin", "nodes"}, {"client", "list"}}
	for _, spec := range command.All() {
		requests = append(requests, append([]string{spec.Name}, slices.Repeat([]string{"1"}, max(spec.Arity, -spec.Arity)-1)...))
	}
	for _, words := range requests {
		conn, err := net.Dial("tcp", listener.Addr().String())
		check(err)
		_, err = conn.Write(resp.AppendCommand(nil, words...))
		check(err)
		check(conn.(*net.TCPConn).CloseWrite())
		if reply, err := io.ReadAll(conn); len(reply) == 0 {
			t.Errorf("%q has no reply: %v", words, err)
		}
		check(conn.Close())
	}
}

// INFO makes such calls.
func TestANodeWithoutItsFolderRefusesCalls(t *testing.T) {
	var result call.Result
	unopened{new(node)}.Submit(&call.Call{Request: call.Request{Kind: call.Survey}, Done: func(c *call.Call) { result = c.Result }})
	if result.Outcome != call.Refused || !strings.Contains(string(result.Reply), "its folder") {
		t.Errorf("the call ended as %d: %s", result.Outcome, result.Reply)
	}
}
