package driver

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/redis/resp"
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

// startServer greets every connection, and then answers reads or says nothing.
func startServer(t *testing.T, answers bool) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close() //nolint:errcheck // the client has left
				buffer := make([]byte, 1024)
				for greetings := 2; answers || greetings > 0; greetings-- {
					if _, err := conn.Read(buffer); err != nil {
						return
					}
					_, _ = conn.Write([]byte("$1\r\n7\r\n"))
				}
				_, _ = io.Copy(io.Discard, conn)
			}()
		}
	}()
	return listener.Addr().String()
}

func TestSilentServerLeavesRequestsInDoubt(t *testing.T) {
	router, err := NewRouter(t.Context(), Target{Protocol: Homestead{}, Addrs: [][]string{{startServer(t, false), startServer(t, true)}}})
	if err != nil {
		t.Fatal(err)
	}
	router.Close() // so that the silent server is not given another chance
	var replies []Reply
	client := NewClient(router, 0, func(_ *Request, reply *Reply, _ time.Duration) { replies = append(replies, *reply) })
	defer client.Close()
	for sent := range 2 {
		client.Send(&Request{Kind: ReadBalance}, 0, Reads, Now())
		for client.Flush(Now()); len(replies) == sent; time.Sleep(time.Millisecond) {
			client.Poll()
		}
	}
	if replies[0].Status != Unknown || replies[1].Status != Answered || replies[1].Balance != 7 {
		t.Fatalf("got %+v, want doubt and then the other server's answer", replies)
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
