package clients

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
	"github.com/homestead-db/homestead/internal/lab/knownbug"
)

// A lossy connection breaks in place of delivering the integer 1.
type lossy struct{ net.Conn }

func (c lossy) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if bytes.Equal(p[:n], []byte(":1\r\n")) {
		return 0, io.EOF
	}
	return n, err
}

func TestAWriteWhoseReplyIsLostRunsOnce(t *testing.T) {
	addr := devtest.Start(t, dev.Options{}).Manifest().Nodes[0].Addr
	client := redis.NewClient(&redis.Options{Addr: addr, Dialer: func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		return lossy{conn}, err
	}})
	t.Cleanup(func() { _ = client.Close() })
	knownbug.Expect(t, "what-libraries-do-after-a-crash", func(t testing.TB) {
		if n, err := client.Incr(t.Context(), "count").Result(); n != 1 {
			t.Errorf("one INCR gave %d, %v", n, err)
		}
	})
}

// A holding connection keeps a write of "paid" back, and outlives its client's close.
type holding struct {
	net.Conn
	held chan<- func() error
}

func (c *holding) Write(p []byte) (int, error) {
	if !bytes.Contains(p, []byte("paid")) {
		return c.Conn.Write(p)
	}
	conn, request := c.Conn, bytes.Clone(p)
	c.Conn, _ = net.Pipe()
	c.held <- func() error {
		_ = conn.SetDeadline(time.Now().Add(time.Minute))
		_, err := conn.Write(request)
		if err == nil {
			_, err = conn.Read(request) // which is how long it takes to land
		}
		return errors.Join(err, conn.Close())
	}
	return 0, os.ErrDeadlineExceeded
}

func TestAWriteThatTheNetworkHeldBackLandsBehindNoLaterOne(t *testing.T) {
	addr, held := devtest.Start(t, dev.Options{}).Manifest().Nodes[0].Addr, make(chan func() error, 1)
	client := redis.NewClient(&redis.Options{Addr: addr, MaxRetries: -1, Dialer: func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		return &holding{conn, held}, err
	}})
	t.Cleanup(func() { _ = client.Close() })
	var status string
	for try := 0; try < 5 && status != "paid"; try++ { // as a busy node may refuse it
		await(t, "a write to be held", func() bool { return client.Set(t.Context(), "order", "paid", 0).Err() != nil && len(held) > 0 })
		await(t, "the later write", func() bool { return client.Set(t.Context(), "order", "shipped", 0).Err() == nil })
		must(t, (<-held)())
		await(t, "a read", func() bool { status = client.Get(t.Context(), "order").Val(); return status != "" })
	}
	knownbug.Expect(t, "write-held-back-by-the-network", func(t testing.TB) {
		if status != "shipped" {
			t.Errorf("the order is %q", status)
		}
	})
}
