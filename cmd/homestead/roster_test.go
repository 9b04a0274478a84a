package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/node/status"
)

// serveAdmin returns the address of a process that has an answer, or an error, for some verbs of HS.ADMIN.
func serveAdmin(t *testing.T, answers map[string]any) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			for lines := bufio.NewScanner(conn); lines.Scan(); {
				word := strings.ToUpper(lines.Text())
				switch refusal, refuses := answers[word].(error); {
				case refuses:
					_, _ = fmt.Fprintf(conn, "-ERR %v\r\n", refusal)
				case answers[word] != nil:
					text, _ := json.Marshal(answers[word])
					_, _ = fmt.Fprintf(conn, "$%d\r\n%s\r\n", len(text), text)
				case word == "HELLO" || word == "CLIENT":
					_, _ = fmt.Fprint(conn, "-ERR unknown command\r\n")
				}
			}
			_ = conn.Close()
		}
	}()
	return listener.Addr().String()
}

func TestTheRosterOfAGatewayGainsAnAddedRegion(t *testing.T) {
	all := []string{"west", "asia"}
	node := serveAdmin(t, map[string]any{"NODES": status.Roster{Cluster: "c", Regions: all, Whole: true}})
	gateway := serveAdmin(t, map[string]any{"NODES": status.Roster{Cluster: "c", Regions: all[:1], Nodes: []status.Member{{Addr: node}}}})
	if roster, err := askRoster(t.Context(), redis.Options{Addr: gateway}); err != nil || !slices.Equal(roster.Regions, all) {
		t.Errorf("the regions are %v (%v)", roster.Regions, err)
	}
}

func TestTheRosterFollowsANodeThatHasMoved(t *testing.T) {
	node := func(name, founding string) string {
		return serveAdmin(t, map[string]any{"STATUS": status.Node{Node: name, Founding: founding}})
	}
	former, present, original := node("other", "1"), node("west-1", "1"), node("west-1", "2")
	for announced, want := range map[string]string{present: present, original: former} {
		members := []status.Member{{Name: "west-1", Addr: former, Announced: announced}}
		asked := serveAdmin(t, map[string]any{"NODES": status.Roster{Founding: "1", Whole: true, Nodes: members}})
		if roster, err := askRoster(t.Context(), redis.Options{Addr: asked}); err != nil || roster.Nodes[0].Addr != want {
			t.Errorf("the roster has %v (%v), want %s", roster.Nodes, err, want)
		}
	}
}
