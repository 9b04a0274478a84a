package pull

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// serveLayout answers HS.ADMIN REPLICAS, and refuses HELLO.
func serveLayout(conn net.Conn, l Layout) {
	text, _ := json.Marshal(l)
	for lines := bufio.NewScanner(conn); lines.Scan(); {
		switch strings.ToUpper(lines.Text()) {
		case "HELLO":
			_, _ = fmt.Fprint(conn, "-ERR unknown command\r\n")
		case "REPLICAS":
			_, _ = fmt.Fprintf(conn, "$%d\r\n%s\r\n", len(text), text)
		}
	}
}

func TestTheDateIsNeverThatOfOneMachinesClock(t *testing.T) {
	agreed := time.Unix(1e9, 0)
	dial := func(_ context.Context, _, addr string) (net.Conn, error) {
		l := Layout{Origin: archive.Origin{Founding: "f", Format: wire.Newest}, Date: agreed, Nodes: []Node{{Addr: "cut-off"}, {Addr: "well"}}}
		if addr == "cut-off" {
			l.Date, l.Undated = agreed.Add(time.Hour), true
		}
		client, server := net.Pipe()
		go serveLayout(server, l)
		return client, nil
	}
	c, err := Dial(t.Context(), redis.Options{Addr: "cut-off", Dialer: dial, Protocol: 2, DisableIdentity: true}, 1)
	if err != nil {
		t.Fatal(err)
	}
	if c.Close(); !c.Began.Time().Equal(agreed) {
		t.Errorf("the date is %v, not %v", c.Began.Time(), agreed)
	}
}

func TestOneNodeThatAnswersIsNoWayToAllShards(t *testing.T) {
	for _, trial := range []struct {
		second []int
		cut    time.Duration
		want   bool
	}{{[]int{1}, time.Hour, false}, {[]int{1, 0}, time.Hour, true}, {[]int{1}, 2500 * time.Millisecond, true}} {
		second, healed := trial.second, time.Now().Add(trial.cut)
		dial := func(_ context.Context, _, addr string) (net.Conn, error) {
			if addr == "walled" && time.Now().Before(healed) {
				return nil, net.ErrClosed
			}
			client, server := net.Pipe()
			go serveLayout(server, Layout{
				Origin: archive.Origin{Founding: "f", Format: wire.Newest, Shards: 2}, Nodes: []Node{{Addr: "open"}, {Addr: "walled"}}, Replicas: [][]int{{0}, second},
			})
			return client, nil
		}
		c, err := Dial(t.Context(), redis.Options{Addr: "open", Dialer: dial, Protocol: 2, DisableIdentity: true, MaxRetries: -1, DialerRetries: 1}, 1)
		if err != nil {
			t.Fatal(err)
		}
		if c.ReachesAllShards(t.Context()) != trial.want {
			t.Errorf("it is wrong about a shard on the nodes %v, after a cut of %v", second, trial.cut)
		}
		c.Close()
	}
}

func TestTheFormatIsNotThatOfAnOlderGateway(t *testing.T) {
	dial := func(_ context.Context, _, addr string) (net.Conn, error) {
		l := Layout{Origin: archive.Origin{Founding: "f", Format: wire.Newest}, Nodes: []Node{{Addr: "node"}}}
		if addr == "gateway" {
			l.Format = wire.Floor
		}
		client, server := net.Pipe()
		go serveLayout(server, l)
		return client, nil
	}
	c, err := Dial(t.Context(), redis.Options{Addr: "gateway", Dialer: dial, Protocol: 2, DisableIdentity: true}, 1)
	if err != nil {
		t.Fatal(err)
	}
	if c.Close(); c.Format != wire.Newest {
		t.Errorf("the format is %d", c.Format)
	}
}
