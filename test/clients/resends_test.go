package clients

import (
	"bytes"
	"context"
	"io"
	"net"
	"testing"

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
