package cluster

import (
	"fmt"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/homestead-db/homestead/internal/node/status"
)

func TestIdleConnectionsLeaveFilesForTheStore(t *testing.T) {
	const limit, spare = 512, 128
	w := start(t)
	node, peer := w.process(w.cluster.NodesOf(usWest)[0].Name), w.cluster.NodesOf(usWest)[1].Name
	var leaked []net.Conn
	closeIdle := func() {
		for _, conn := range leaked {
			_ = conn.Close()
		}
	}
	defer closeIdle()
	leak := func() {
		for _, address := range []string{node.Addr, node.Peer, node.HTTP} {
			for range limit + 50 {
				conn, err := net.Dial("tcp", address)
				w.must(err)
				leaked = append(leaked, conn)
			}
		}
	}
	expectSpareFiles := func() {
		w.eventually("files to be spare", func() error {
			open, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", node.PID))
			if len(open) > limit-spare {
				return fmt.Errorf("%d are open", len(open))
			}
			return err
		})
	}
	leak()
	w.must(unix.Prlimit(node.PID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: limit}, nil))
	expectSpareFiles()
	leak()
	expectSpareFiles()

	w.eventually("a new client to be told", func() error {
		if err := w.connect(node.Addr).Get(t.Context(), "k").Err(); !hasCode(err, "ERR max number of clients reached") {
			return fmt.Errorf("it got %v", err)
		}
		return nil
	})
	w.awaitPage(node.Name, "/healthz", "ok")
	w.fault("wipe", peer) // which must connect again, and be sent copies
	w.fault("start", peer)
	w.incrementAll(peer, newKeys(usWest)...)
	w.awaitStatus("an operator to see a healthy cluster", func(c status.Cluster) bool { return c.Healthy })

	client := w.connect(node.Addr)
	stop := w.keep(1, func() {
		client.Ping(t.Context())
		time.Sleep(100 * time.Millisecond)
	})
	w.awaitAdvice(node.Name + `: [^\n]*too many connections.*Close idle connections`)
	stop()
	closeIdle()
	w.eventually("a new client to be served", func() error { return client.Ping(t.Context()).Err() })
	w.awaitNoAdvice("too many connections")
}
