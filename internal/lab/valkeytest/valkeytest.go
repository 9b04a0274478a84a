// Package valkeytest starts real Valkey servers for tests, which skip unless valkey-server is on PATH
// or named by $VALKEY_SERVER. That may name a redis-server too.
package valkeytest

import (
	"cmp"
	"net"
	"os"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/lab/port"
)

// A Server is one that has started.
type Server struct {
	*redis.Client
	Addr string
	// Dir is where it saves.
	Dir string

	args []string
	kill func()
}

// Binary returns the server's path, or skips the test.
func Binary(t testing.TB) string {
	t.Helper()
	named := os.Getenv("VALKEY_SERVER")
	binary, err := exec.LookPath(cmp.Or(named, "valkey-server"))
	if err != nil && named == "" {
		t.Skip("valkey-server is not installed")
	} else if err != nil {
		t.Fatal(err)
	}
	return binary
}

// Start starts a server on a free port, with further options, and stops it when the test ends.
func Start(t testing.TB, options ...string) *Server {
	t.Helper()
	for range 10 { // where ports cannot stay reserved, another process may take one first
		if s := try(t, options); s != nil {
			return s
		}
	}
	t.Fatal("valkey-server does not start")
	return nil
}

func freePort(t testing.TB) string { return strconv.Itoa(int(port.ForTest(t).Port())) }

func try(t testing.TB, options []string) *Server {
	port, dir := freePort(t), t.TempDir()
	if len(options) > 0 && options[0] == "--cluster-enabled" {
		options = append(options, "--cluster-port", freePort(t))
	}
	s := &Server{Addr: "127.0.0.1:" + port, Dir: dir, args: append([]string{"--bind", "127.0.0.1", "--port", port, "--save", "", "--dir", dir}, options...)}
	s.Client = redis.NewClient(&redis.Options{Addr: s.Addr, Protocol: 2, ReadTimeout: time.Minute})
	t.Cleanup(func() { _ = s.Close() })
	if !s.run(t) {
		return nil
	}
	return s
}

// Restart kills the server, and starts it again on its port and in its folder.
func (s *Server) Restart(t testing.TB) {
	t.Helper()
	s.kill()
	for deadline := time.Now().Add(2 * time.Minute); !s.run(t); { // another process may have the port for a while
		if time.Now().After(deadline) {
			t.Fatal("valkey-server does not start again")
		}
	}
}

// run starts the process, and reports whether it answers.
func (s *Server) run(t testing.TB) bool {
	process, ended := exec.Command(Binary(t), s.args...), make(chan struct{})
	if err := process.Start(); err != nil {
		t.Fatal(err)
	}
	go func() {
		_ = process.Wait() // reports the kill
		close(ended)
	}()
	s.kill = func() {
		_ = process.Process.Kill() // unless it has ended
		<-ended
	}
	t.Cleanup(s.kill)
	for {
		select {
		case <-ended:
			return false
		case <-time.After(10 * time.Millisecond):
		}
		if conn, err := net.Dial("tcp", s.Addr); err == nil && conn.Close() == nil &&
			s.InfoMap(t.Context(), "server").Item("Server", "process_id") == strconv.Itoa(process.Process.Pid) {
			return true
		}
	}
}
