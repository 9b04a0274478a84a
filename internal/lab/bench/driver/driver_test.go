package driver

import (
	"bytes"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
)

func TestRequestsAreWholeCommands(t *testing.T) {
	for kind := range Barrier {
		for options := range 16 {
			request := Request{Kind: kind, Tag: []byte("u1"), Session: options&1 != 0, Level: Level(options & 2), Once: make([]byte, options&4), Indexed: options&8 != 0}
			if kind == ReadOrders {
				request.Names = make([][]byte, 3)
			}
			if kind == Load {
				request.Items = make([][]byte, 3)
			}
			encoded := Homestead{}.AppendRequest(nil, &request)
			if _, size, err := resp.ParseReply(encoded); size != len(encoded) || err != nil {
				t.Errorf("%q: parsed %d bytes, %v", encoded, size, err)
			}
		}
	}
}

// startScriptedServer greets every connection, hands it to serve, and then says nothing more.
func startScriptedServer(t *testing.T, serve func(net.Conn)) string {
	return startSecureServer(t, nil, serve)
}

func startSecureServer(t *testing.T, config *tls.Config, serve func(net.Conn)) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	if config != nil {
		listener = tls.NewListener(listener, config)
	}
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()                        //nolint:errcheck // the client has left
				if answerOnce(conn) && answerOnce(conn) { //nolint:staticcheck // the greeting is two commands
					serve(conn)
				}
				_, _ = io.Copy(io.Discard, conn)
			}()
		}
	}()
	return listener.Addr().String()
}

// startTarget starts a scripted server, with or without TLS.
func startTarget(t *testing.T, secure bool, serve func(net.Conn)) Target {
	target, config := Target{Protocol: Homestead{}}, (*tls.Config)(nil)
	if secure {
		certified := httptest.NewTLSServer(nil)
		certified.Close()
		target.TLS, config = certified.Client().Transport.(*http.Transport).TLSClientConfig, certified.TLS
	}
	target.Addrs = [][]string{{startSecureServer(t, config, serve)}}
	return target
}

// farFuture is a time of sending from which a slow host cannot exhaust a client's patience.
func farFuture() time.Duration { return Now() + time.Minute }

func answerOnce(conn net.Conn) (ok bool) {
	_, err := conn.Read(make([]byte, 1024))
	if err == nil {
		_, err = conn.Write([]byte("$1\r\n7\r\n"))
	}
	return err == nil
}

// startClient returns a client of one region, which gives no failed server another chance.
func startClient(t *testing.T, replies *[]Reply, addrs ...string) *Client {
	return startClientOf(t, replies, Target{Protocol: Homestead{}, Addrs: [][]string{addrs}})
}

func startClientOf(t *testing.T, replies *[]Reply, target Target) *Client {
	router, err := NewRouter(t.Context(), target)
	if err != nil {
		t.Fatal(err)
	}
	router.Close()
	client := NewClient(router, 0, func(_ *Request, reply *Reply, _ time.Duration) {
		reply.Order = bytes.Clone(reply.Order)
		*replies = append(*replies, *reply)
	})
	t.Cleanup(client.Close)
	return client
}

func await(client *Client, replies *[]Reply, count int) {
	for ; len(*replies) < count; time.Sleep(time.Millisecond) {
		client.Flush(Now())
		client.Poll()
	}
}

func TestSilentServerLeavesRequestsInDoubt(t *testing.T) {
	var replies []Reply
	client := startClient(t, &replies, startScriptedServer(t, func(net.Conn) {}), startScriptedServer(t, func(conn net.Conn) { answerOnce(conn) }))
	for sent := range 2 {
		client.Send(&Request{Kind: ReadBalance}, 0, Reads, Now())
		await(client, &replies, sent+1)
	}
	if replies[0].Status != Unknown || replies[1].Status != Answered || replies[1].Balance != 7 {
		t.Fatalf("got %+v, want doubt and then the other server's answer", replies)
	}
}

// TestLargeExchanges fills the sockets both ways, and splits replies and TLS records between reads.
func TestLargeExchanges(t *testing.T) {
	order := make([]byte, 1<<20+13)
	_, _ = rand.NewChaCha8([32]byte{}).Read(order)
	for _, secure := range []bool{false, true} {
		const count = 12
		write := &Request{Kind: SetStatus, Payload: order}
		want := bytes.Repeat(Homestead{}.AppendRequest(nil, write), count)
		target := startTarget(t, secure, func(conn net.Conn) {
			got := make([]byte, len(want))
			if _, err := io.ReadFull(conn, got); err == nil && bytes.Equal(got, want) {
				_, _ = conn.Write(append(bytes.Repeat([]byte("+OK\r\n"), count), bytes.Repeat(resp.AppendBulk(nil, order), count)...))
			}
		})
		var replies []Reply
		client := startClientOf(t, &replies, target)
		for _, request := range []*Request{write, {Kind: ReadOrder}} {
			for range count {
				client.Send(request, 0, Writes, farFuture())
			}
		}
		await(client, &replies, 2*count)
		for i, reply := range replies {
			if reply.Status != Answered || i >= count && !bytes.Equal(reply.Order, order) {
				t.Fatalf("with TLS %v, reply %d has status %d, cause %q and %d bytes", secure, i, reply.Status, reply.Cause, len(reply.Order))
			}
		}
	}
}

// TestRepliesAreDatedByTheirLastByte reads both halves of a reply at once, with no flush
// in between that could hide an early date. A busy host can only make the date later.
func TestRepliesAreDatedByTheirLastByte(t *testing.T) {
	const pause = 40 * time.Millisecond
	for _, secure := range []bool{false, true} {
		answer, resumed := make(chan struct{}), make(chan time.Duration)
		client := startClientOf(t, nil, startTarget(t, secure, func(conn net.Conn) {
			if _, err := conn.Read(make([]byte, 1024)); err != nil {
				return
			}
			<-answer
			_, _ = conn.Write([]byte("$1\r\n7\r"))
			time.Sleep(pause)
			at := Now()
			_, _ = conn.Write([]byte("\n"))
			resumed <- at
		}))
		var arrived time.Duration
		client.done = func(_ *Request, reply *Reply, at time.Duration) {
			if arrived = at; reply.Status != Answered {
				t.Fatalf("with TLS %v, got %+v", secure, reply)
			}
		}
		client.Send(&Request{Kind: ReadBalance}, 0, Reads, farFuture())
		for len(client.dirty) > 0 {
			time.Sleep(time.Millisecond)
			client.Poll()
			client.Flush(Now())
		}
		close(answer)
		lastByteAt := <-resumed
		for ; arrived == 0; time.Sleep(time.Millisecond) {
			client.Poll()
		}
		if early := lastByteAt - arrived; early > pause/2 {
			t.Errorf("with TLS %v, the reply is dated %v before its last byte was sent", secure, early)
		}
	}
}

func TestArrivalTimesSurviveAChangeOfDate(t *testing.T) {
	c := Client{flushedAt: Now() - time.Minute}
	date := func(offset time.Duration) time.Time { return time.Now().Round(0).Add(offset) }
	if at := c.arrivalTime(date(-30 * time.Second)); at <= c.flushedAt || at > Now()-29*time.Second {
		t.Errorf("a reply of 30 s ago arrived at %v, and it is now %v", at, Now())
	}
	if at := c.arrivalTime(date(-time.Hour)); at != c.flushedAt {
		t.Errorf("a reply arrived at %v, before the last flush at %v", at, c.flushedAt)
	}
	if at := c.arrivalTime(date(time.Hour)); at > Now() {
		t.Errorf("a reply arrived in the future, at %v", at)
	}
}

func FuzzParseReply(f *testing.F) {
	f.Add([]byte("*2\r\n$1\r\nt\r\n*1\r\n*2\r\n$1\r\n0\r\n$1\r\nx\r\n"), uint8(ReadCart), true)
	f.Add([]byte("-TRYAGAIN: busy\r\n"), uint8(Checkout), false)
	f.Fuzz(func(t *testing.T, data []byte, kind uint8, session bool) {
		if size, _ := (Homestead{}).ParseReply(data, &Request{Kind: Kind(kind) % Barrier, Session: session}, &Reply{}); size > len(data) {
			t.Fatalf("took %d bytes of %d", size, len(data))
		}
	})
}

func TestAnEndThatComesWithAReplyIsSeen(t *testing.T) {
	ended := make(chan struct{}, 1)
	var replies []Reply
	client := startClient(t, &replies, startScriptedServer(t, func(conn net.Conn) {
		if answerOnce(conn); answerOnce(conn) {
			_ = conn.(*net.TCPConn).CloseWrite()
			ended <- struct{}{}
		}
	}))
	client.Send(&Request{Kind: ReadBalance}, 0, Reads, farFuture())
	await(client, &replies, 1)
	client.Send(&Request{Kind: ReadBalance}, 0, Reads, farFuture())
	client.Flush(Now())
	<-ended
	for deadline := Now() + time.Minute; len(client.opened[0].conns) > 0; time.Sleep(time.Millisecond) {
		if client.Poll(); Now() > deadline {
			t.Fatal("the connection is still in its pool")
		}
	}
	if len(replies) != 2 || replies[1].Status != Answered {
		t.Errorf("got %+v", replies)
	}
}

func TestTurnedAwayRequestsAreRefused(t *testing.T) {
	for _, farewell := range []string{"LOADING the node is opening its data", "ERR max number of clients reached: the limit is 5 connections"} {
		addr := startScriptedServer(t, func(conn net.Conn) {
			_, _ = conn.Read(make([]byte, 1024))
			_, _ = conn.Write(resp.AppendError(nil, farewell))
		})
		var replies []Reply
		client := startClient(t, &replies, addr)
		for _, kind := range []Kind{SetItem, TopUp, ReadCart} {
			client.Send(&Request{Kind: kind}, 0, Writes, farFuture())
		}
		await(client, &replies, 3)
		for _, reply := range replies {
			if reply.Status != Refused || reply.Cause != farewell {
				t.Errorf("got %+v, want a refusal with %q", reply, farewell)
			}
		}
	}
}

// TestQuickRepliesAgree compares the two parsers on usual replies, their beginnings, and every change of one byte.
func TestQuickRepliesAgree(t *testing.T) {
	cart := func(words ...string) string { return string(resp.AppendCommand(nil, words...)) }
	for kind, replies := range map[Kind][]string{
		ReadCart:    {cart(), cart("7"), cart("0", ""), cart("3", "an\r\nitem of some size", "29", "12", "1", "x")},
		ReadBalance: {"$10\r\n4294967296\r\n", "$-1\r\n", "$19\r\n9223372036854775807\r\n"},
		ReadOrder:   {"$5\r\norder\r\n", "$0\r\n\r\n"},
		SetItem:     {":1\r\n"},
		RemoveItem:  {":0\r\n"},
	} {
		for _, head := range []string{"", "*2\r\n$5\r\ntoken\r\n*1\r\n"} {
			request, quick := &Request{Kind: kind, Session: head != ""}, 0
			compare := func(data []byte) {
				var got, want Reply
				size, wantSize, err := parseUsualReply(data, request, &got), 0, error(nil)
				if size > 0 {
					quick++
					wantSize, err = parseAnyReply(data, request, &want)
				}
				if err != nil || size != wantSize || !reflect.DeepEqual(got, want) {
					t.Fatalf("%q: got %+v in %d bytes, want %+v in %d, %v", data, got, size, want, wantSize, err)
				}
			}
			for _, reply := range replies {
				whole := []byte(head + reply + ":1\r\n")
				for i := range whole {
					compare(whole[:i:i])
					for b := range 256 {
						changed := slices.Clone(whole)
						changed[i] = byte(b)
						compare(changed)
					}
				}
			}
			if quick < 1000 {
				t.Errorf("the quick parser took only %d replies of kind %d", quick, kind)
			}
		}
	}
}

func TestLoadingServerStaysDown(t *testing.T) {
	s := &server{addr: startScriptedServer(t, func(conn net.Conn) {
		_, _ = conn.Read(make([]byte, 1024))
		_, _ = conn.Write([]byte("-LOADING soon\r\n"))
	})}
	for _, trusting := range []bool{false, true} {
		s.down.Store(true)
		(&Router{Target: Target{Protocol: Homestead{}, TrustGreeting: trusting}}).revive(t.Context(), s)
		if s.down.Load() == trusting {
			t.Errorf("down is %v with TrustGreeting %v", s.down.Load(), trusting)
		}
	}
}

func TestUnpipelinedConnectionsFollowTheLoad(t *testing.T) {
	const connections = 40
	answerAll := func(conn net.Conn) {
		for answerOnce(conn) {
			continue
		}
	}
	var replies []Reply
	client := startClient(t, &replies, startScriptedServer(t, answerAll), startScriptedServer(t, answerAll))
	client.unpipelined = connections
	for slot := range topology.Slot(2) {
		for round := 0; round == 0 || len(client.opened[slot].conns) < connections*3/4; round++ {
			if round == 1000 {
				t.Fatalf("the server with all the load has %d connections", len(client.opened[slot].conns))
			}
			for range connections {
				client.Send(&Request{Kind: ReadBalance, Slot: slot}, 0, Reads, farFuture())
			}
			if client.Flush(farFuture()); client.opened[slot].dialling > maxDialling {
				t.Fatalf("%d connections are opened at once", client.opened[slot].dialling)
			}
			await(client, &replies, len(replies)+connections)
		}
	}
	if total := len(client.opened[0].conns) + len(client.opened[1].conns); total > connections {
		t.Errorf("%d connections are open", total)
	}
}
