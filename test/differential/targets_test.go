package differential

import (
	"cmp"
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/lab/valkeytest"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A target answers a pipeline of requests, with one reply each.
type target interface {
	send(requests []request) []resp.Value
}

// A connection is a target across a socket.
type connection struct {
	t *testing.T
	net.Conn
	unread []byte
}

func connect(t *testing.T, network, address string, resp3 bool) *connection {
	t.Helper()
	conn, err := net.Dial(network, address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	c := &connection{t: t, Conn: conn}
	if resp3 {
		c.do("hello", "3")
	}
	return c
}

func (c *connection) do(words ...string) resp.Value { return c.send([]request{{words}})[0] }

func (c *connection) send(requests []request) (replies []resp.Value) {
	var out []byte
	for _, req := range requests {
		if len(req) > 1 {
			req = slices.Concat(request{{"multi"}}, req, request{{"exec"}})
		}
		for _, words := range req {
			out = resp.AppendCommand(out, words...)
		}
	}
	if err := c.SetDeadline(time.Now().Add(time.Minute)); err != nil {
		c.t.Fatal(err)
	}
	written := make(chan error, 1)
	go func() {
		_, err := c.Write(out)
		written <- err
	}()
	for _, req := range requests {
		for i := 0; len(req) > 1 && i <= len(req); i++ {
			c.receive() // OK, or QUEUED
		}
		replies = append(replies, c.receive())
	}
	if err := <-written; err != nil {
		c.t.Fatal(err)
	}
	return replies
}

func (c *connection) receive() resp.Value {
	for {
		v, size, err := parse(c.unread)
		if err != nil {
			c.t.Fatal(err)
		}
		if size > 0 {
			c.unread = c.unread[size:]
			return v
		}
		c.unread = slices.Grow(c.unread, 4096)
		n, err := c.Read(c.unread[len(c.unread):cap(c.unread)])
		if err != nil {
			c.t.Fatal(err)
		}
		c.unread = c.unread[:len(c.unread)+n]
	}
}

// startValkey returns the socket of a new server.
func startValkey(t *testing.T) string {
	t.Helper()
	binary := valkeytest.Binary(t)
	dir, err := os.MkdirTemp("", "valkey") // t.TempDir can be too long for a socket
	if err != nil {
		t.Fatal(err)
	}
	socket := filepath.Join(dir, "socket")
	server := exec.Command(binary, "--port", "0", "--unixsocket", "socket", "--save", "", "--dir", dir)
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = server.Process.Kill()
		_ = server.Wait() // reports the kill
		_ = os.RemoveAll(dir)
	})
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(5 * time.Millisecond) {
		conn, err := net.Dial("unix", socket)
		if err == nil {
			_ = conn.Close()
			return socket
		}
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

// A runner is a target that runs commands in this process, on a store in memory.
type runner struct {
	t       *testing.T
	resp3   bool
	shard   *store.Bank
	pending *store.Pending
	runner  command.Runner
	writes  uint64
	// cold checkpoints each write, and has no cache.
	cold bool
	// took is the time of the last run.
	took time.Duration
}

func newRunner(t *testing.T, resp3, cold bool) *runner {
	s := store.NewMemory()
	if cold {
		s = store.NewMemoryWithCache(1)
	}
	shard, _, err := s.Shard(topology.SlotRange{End: topology.Slots})
	if err != nil {
		t.Fatal(err)
	}
	return &runner{t: t, resp3: resp3, shard: shard, pending: shard.NewPending(), cold: cold}
}

func (r *runner) send(requests []request) (replies []resp.Value) {
	for _, req := range requests {
		p := command.Program{RESP3: r.resp3}
		if len(req) > 1 {
			p.Mode = command.Multi
		}
		for _, words := range req {
			p.Commands = append(p.Commands, toBytes(words))
		}
		reply := r.run(&p)
		v, size, err := parse(reply)
		if err != nil || size != len(reply) {
			r.t.Fatalf("%.60q: malformed reply %.200q", req, reply)
		}
		replies = append(replies, v)
	}
	return replies
}

// run does as a home does, which stays in memory for as long as loads are of use.
func (r *runner) run(p *command.Program) []byte {
	var tx store.Tx
	r.writes++
	for reads := (*store.ReadSet)(nil); ; {
		r.pending.Begin(&tx, 0)
		if tx.Use(reads); !reads.Stalled() {
			tx.StayInMemory()
		}
		began := time.Now()
		reply, _ := r.runner.Run(p, &tx, engine.Env{NowMillis: time.Now().UnixMilli(), Seed: r.writes, Format: wire.Newest}, nil)
		r.took = time.Since(began)
		effects := r.pending.Commit(&tx, r.writes, nil)
		err := tx.End()
		if errors.Is(err, store.ErrCold) {
			reads = tx.ReadSet()
			r.check(reads.Load())
			continue
		}
		r.check(cmp.Or(err, r.shard.Apply(effects)))
		if r.pending.Release(r.writes); r.cold && len(effects) > 0 {
			r.check(r.shard.Freeze(nil).Write())
		}
		return reply
	}
}

func (r *runner) check(err error) {
	if err != nil {
		r.t.Fatal(err)
	}
}
