package verify

import (
	"bufio"
	"io"
	"net"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/lab/history"
)

// The recorder is held up for as long as it takes to copy a history that has grown.
func TestABusyRecorderDoesNotMakeRepliesLookLate(t *testing.T) {
	const busy = time.Second
	near, far := net.Pipe()
	go func() {
		_, _ = bufio.NewReader(far).ReadByte()
		_, _ = io.WriteString(far, "-TRYAGAIN\r\n-TRYAGAIN\r\n")
	}()
	e := Endpoint{Name: "node", Region: "region"}
	c := newRecorder(&Target{Endpoints: []Endpoint{e}}, "run").newClient(1, 1)
	c.lines[e] = &line{connection: &connection{socket: near}}
	defer c.close()

	c.mutex.Lock()
	time.AfterFunc(busy, c.mutex.Unlock)
	read := request{Op: history.Op{Kind: history.Read, Partition: "user"}}
	c.send(t.Context(), e, read, read)
	if op := c.history.Ops[1]; op.Outcome != history.Refused || op.End-op.Start > busy/2 {
		t.Fatalf("the second read was %v after %v", op.Outcome, op.End-op.Start)
	}
}
