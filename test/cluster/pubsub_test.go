package cluster

import (
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
)

// subscribe returns a connection that has been confirmed, and that nothing opens again.
func (w world) subscribe(addr string, words ...string) (conn net.Conn, next func() (string, error)) {
	conn, err := net.Dial("tcp", addr)
	w.must(err)
	w.Cleanup(func() { _ = conn.Close() })
	w.must(conn.SetDeadline(time.Now().Add(2 * time.Minute)))
	_, err = conn.Write(resp.AppendCommand(nil, words...))
	w.must(err)
	var unread []byte
	next = func() (string, error) {
		for buf := make([]byte, 64<<10); ; {
			if v, size, _ := resp.ParseReply(unread); size > 0 {
				unread = unread[size:]
				for v.Len > 1 {
					v.Next()
				}
				return string(v.Next().Bytes), nil
			}
			n, err := conn.Read(buf)
			if unread = append(unread, buf[:n]...); err != nil {
				return "", err
			}
		}
	}
	if count, err := next(); count != "1" {
		w.Fatalf("%q got %q and %v", words, count, err)
	}
	return conn, next
}

func TestSubscribersHearEachWriteOnceThroughFaults(t *testing.T) {
	const channel = "live:{us-west/ann}"
	w := start(t)
	leader := w.leaderOf(euNorth, channel)
	addr := w.process(w.followersOf(euNorth, leader)[0]).Addr
	_, byName := w.subscribe(addr, "SUBSCRIBE", channel)
	_, byPattern := w.subscribe(w.addr(usEast), "PSUBSCRIBE", "live:*")
	sent := 0
	publish := func() {
		for range 5 {
			sent++
			pay := []any{"HS.DO", channel, "ONCE", sent, "RUN", 2, "INCR", channel, 3, "PUBLISH", channel, sent}
			w.surely(euWest, pay...)
			w.surely(usEast, pay...)
			_ = w.do(euWest, "HS.DO", channel, "RUN", 3, "PUBLISH", channel, "undone", 3, "HS.REQUIRE", channel, "MISSING").Err()
			sent++
			w.surely(euWest, "HS.DO", "{bob}", "ONCE", sent, "RUN", 6, "HS.SEND", "EVAL", "redis.call('INCR', KEYS[1]) redis.call('PUBLISH', KEYS[1], ARGV[1])", 1, channel, sent)
			for _, next := range []func() (string, error){byName, byPattern} {
				for n := sent - 1; n <= sent; n++ {
					if got, err := next(); got != fmt.Sprint(n) {
						t.Fatalf("a subscriber got %q and %v, want %d", got, err, n)
					}
				}
			}
			if got, err := w.connect(addr).Get(t.Context(), channel).Int(); err == nil && got != sent {
				t.Fatalf("after message %d, its region reads %d", sent, got)
			}
		}
	}
	w.surely(usWest, "HS.MOVE", channel, usWest, "PIN")
	publish()
	w.fault("kill", leader)
	publish()
	w.fault("kill", usWest)
	publish()
	w.surely(euWest, "HS.MOVE", channel, euWest)
	publish()

	w.fault("cut", euNorth)
	if got, err := byName(); !errors.Is(err, io.EOF) {
		t.Errorf("a subscriber in a region that is cut off got %q and %v", got, err)
	}
}

func TestASlowSubscriberIsClosedAndHoldsUpNobody(t *testing.T) {
	w := startWith(t, twoRegions())
	_, slow := w.subscribe(w.addr(usEast), "SUBSCRIBE", "photos")
	_, quick := w.subscribe(w.addr(usEast), "SUBSCRIBE", "photos")
	const photos = 400
	var reading sync.WaitGroup
	reading.Go(func() {
		for i := range photos {
			if _, err := quick(); err != nil {
				t.Errorf("the quick subscriber got %v at message %d", err, i)
				return
			}
		}
	})
	for i := range photos {
		w.surely(usWest, "HS.DO", "photos", "ONCE", i, "RUN", 3, "PUBLISH", "photos", strings.Repeat("x", 128<<10))
	}
	reading.Wait()
	for range photos {
		if _, err := slow(); err != nil {
			w.awaitText("pubsub_closed_clients:1", func() string { return w.at(usEast).Info(t.Context(), "stats").Val() })
			w.awaitText("pubsub_clients:1", func() string { return w.at(usEast).Info(t.Context(), "clients").Val() })
			return
		}
	}
	t.Error("the slow subscriber got all its messages")
}

func TestAClusterClientUsesShardChannels(t *testing.T) {
	w := startWith(t, twoRegions())
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{w.addr(usEast)}})
	defer func() { _ = client.Close() }()
	for i := range 10 {
		subscription := client.SSubscribe(t.Context(), fmt.Sprint("news", i))
		_, err := subscription.Receive(t.Context())
		w.must(err)
		w.must(client.SPublish(t.Context(), fmt.Sprint("news", i), i).Err())
		if m, err := subscription.ReceiveMessage(t.Context()); err != nil || m.Payload != fmt.Sprint(i) {
			t.Fatal(m, err)
		}
		w.must(subscription.Close())
	}
}

func TestASplitClosesASubscriberBeforeItSkipsAMessage(t *testing.T) {
	o := twoRegions()
	o.Shards = 1
	w := startWith(t, o)
	channel := keysIn((&topology.Cluster{Shards: 1}).MapAfter(1, func(topology.Shard) bool { return true }), usWest)[1]
	w.makeRoom(2)
	_, next := w.subscribe(w.addr(usEast), "SUBSCRIBE", channel)
	sent := 0
	stop := w.keep(1, func() {
		if w.do(usWest, "HS.DO", channel, "ONCE", sent, "RUN", 3, "PUBLISH", channel, sent).Err() == nil {
			sent++
		}
	})
	if got, err := next(); got != "0" {
		t.Fatalf("the first message is %q, %v", got, err)
	}
	w.expectTool(true, "The cluster has 2 shards.", "shards", "split", "--addr", w.addr(usEast), "--to", "2")
	stop()
	for want := 1; ; want++ {
		if got, err := next(); errors.Is(err, io.EOF) {
			break
		} else if got != fmt.Sprint(want) {
			t.Fatalf("got %q and %v, want %d", got, err, want)
		}
	}
	gateway, err := w.cluster.StartGateway(t.Context(), usEast, devtest.Binary(t))
	w.must(err)
	defer func() { w.must(gateway.Stop()) }()
	w.eventually("the gateway to learn of the split", func() error { return w.connect(gateway.Addr).Exists(t.Context(), channel).Err() })
	_, next = w.subscribe(gateway.Addr, "SUBSCRIBE", channel)
	w.surely(usWest, "PUBLISH", channel, "after")
	for got := ""; got != "after"; {
		got, err = next()
		w.must(err)
	}
}
