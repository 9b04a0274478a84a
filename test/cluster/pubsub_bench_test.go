package cluster

import (
	"flag"
	"fmt"
	"maps"
	"net"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/lab/valkeytest"
	"github.com/homestead-db/homestead/internal/redis/resp"
)

var subscribersFlag = flag.Int("subscribers", 18_000, "connections in BenchmarkPubSub, which share a channel for each of 100,000 users")

// BenchmarkPubSub prints what messages cost and how long they take, here and on one Valkey. Run it with -benchtime 1x.
func BenchmarkPubSub(b *testing.B) {
	w := start(b)
	publish := func(user string, _ int) []any {
		return []any{"PUBLISH", user, fmt.Sprintf("%0*d", *valueFlag, time.Now().UnixNano())}
	}
	set := func(user string, _ int) []any { return []any{"SET", user, publish(user, 0)[2]} }
	w.flood("warming up", *rateFlag, set)
	w.flood("plain writes", *rateFlag, set)
	w.flood("messages for nobody", *rateFlag, publish)
	w.timeMessages("messages", publish, func(node int) string { return w.cluster.Nodes[node].Addr })

	valkey := valkeytest.Start(b, "--maxclients", strconv.Itoa(*subscribersFlag+1000))
	w.clients = maps.Clone(w.clients)
	for name := range w.clients {
		w.clients[name] = w.connect(valkey.Addr)
	}
	w.timeMessages("Valkey (whose cores are not counted)", publish, func(int) string { return valkey.Addr })
	fmt.Println(valkey.Info(b.Context(), "cpu").Val())
}

// timeMessages gives each user's channel one subscriber, in any region.
func (w world) timeMessages(label string, publish func(user string, pipeline int) []any, addr func(node int) string) {
	regions, count := w.cluster.Regions, *subscribersFlag
	delays := map[bool]*waits{true: {}, false: {}} // by whether the subscriber is in the channel's home
	for i := range count {
		node, words := i%len(w.cluster.Nodes), []string{"SUBSCRIBE"}
		for user := i; user < eventUsers*len(regions); user += count {
			words = append(words, fmt.Sprintf("{%s/%d}", regions[user/eventUsers], user%eventUsers))
		}
		conn, err := net.Dial("tcp", addr(node))
		w.must(err)
		defer func() { _ = conn.Close() }()
		_, err = conn.Write(resp.AppendCommand(nil, words...))
		w.must(err)
		go func() {
			home := "{" + w.cluster.Nodes[node].Region + "/"
			for buf, have := make([]byte, 4096+*valueFlag), 0; ; {
				v, size, _ := resp.ParseReply(buf[:have])
				if size == 0 {
					n, err := conn.Read(buf[have:])
					if have += n; err != nil {
						return
					}
					continue
				}
				if kind, channel := v.Next(), string(v.Next().Bytes); string(kind.Bytes) == "message" {
					sent, _ := strconv.ParseInt(string(v.Next().Bytes), 10, 64)
					delays[strings.HasPrefix(channel, home)].add(time.Since(time.Unix(0, sent)))
				}
				have = copy(buf, buf[size:have])
			}
		}()
	}
	time.Sleep(2 * time.Second)
	w.flood(label, *rateFlag, publish)
	time.Sleep(time.Second)
	fmt.Printf("  from PUBLISH to a subscriber: in its region %v, elsewhere %v\n", delays[true], delays[false])
}
