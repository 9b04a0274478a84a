package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/resp"
)

const (
	okReply = "*2\r\n$5\r\ntoken\r\n*1\r\n:1\r\n"
	hangUp  = ""
)

// fakeRegion serves one node, whose HS.DO requests go to answer, as do any others that are named. Probes succeed
// unless answer refuses them too.
func fakeRegion(t *testing.T, name string, answer func(words []string) string, others ...string) Region {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go serve(socket, answer, others...)
		}
	}()
	return Region{name, []string{listener.Addr().String()}}
}

func serve(socket net.Conn, answer func([]string) string, others ...string) {
	defer func() { _ = socket.Close() }()
	buffer := make([]byte, 4096)
	for {
		n, err := socket.Read(buffer) // requests here are small, and come one at a time
		request, _, _ := resp.ParseReply(buffer[:n])
		if err != nil || request.Len == 0 {
			return
		}
		var words []string
		for word := range request.Elements() {
			words = append(words, string(word.Bytes))
		}
		reply := "-ERR unknown command\r\n"
		if words[0] == "HS.DO" || slices.Contains(others, words[0]) {
			reply = answer(words)
		} else if words[0] == "HS.CLIENT" {
			reply = "+OK\r\n"
		}
		if _, err := socket.Write([]byte(reply)); err != nil || reply == hangUp {
			return
		}
	}
}

func option(words []string, name string) string { return words[slices.Index(words, name)+1] }

// script answers requests in turn, repeating its last reply, and keeps them.
type script struct {
	replies []string
	mutex   sync.Mutex
	got     [][]string
}

func (s *script) answer(words []string) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.got = append(s.got, words)
	return s.replies[min(len(s.got), len(s.replies))-1]
}

func (s *script) options(name string) (values []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, words := range s.got {
		values = append(values, option(words, name))
	}
	return values
}

func connect(t *testing.T, regions ...Region) *Client {
	c, err := New(Options{Regions: regions})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	return c
}

var increment = Command{"INCR", "k"}

func TestAWriteKeepsItsIDUntilTheOutcomeIsKnown(t *testing.T) {
	node := &script{replies: []string{"-TRYAGAIN: busy\r\n", hangUp, "-UNKNOWN slow\r\n", okReply}}
	session := connect(t, fakeRegion(t, "west", node.answer)).Session("earlier")
	for range 2 {
		if replies, err := session.Write(t.Context(), "k", increment); err != nil || replies[0].Val() != int64(1) {
			t.Fatalf("got %v, %v", replies, err)
		}
	}
	if ids := node.options("ONCE"); len(ids) != 5 || len(slices.Compact(ids[:4])) != 1 || ids[4] == ids[0] {
		t.Errorf("want four attempts under one id, then a new one; got %q", node.options("ONCE"))
	}
	if tokens := slices.Compact(node.options("SESSION")); !slices.Equal(tokens, []string{"earlier", "token"}) {
		t.Errorf("the tokens sent were %q", tokens)
	}
}

func TestFinalErrorsAreTypedAndNotRetried(t *testing.T) {
	for code, want := range errorsByPrefix {
		node := &script{replies: []string{"-" + code + " because\r\n"}}
		session := connect(t, fakeRegion(t, "west", node.answer)).Session("earlier")
		if _, err := session.Write(t.Context(), "k", increment); !errors.Is(err, want) || len(node.options("ONCE")) != 1 || session.Token() != "earlier" {
			t.Errorf("%s gave %v after %d attempts", code, err, len(node.options("ONCE")))
		}
	}
}

func TestGivingUpSaysWhetherTheWriteMayHaveRun(t *testing.T) {
	for first, inDoubt := range map[string]bool{"-TRYAGAIN: no\r\n": false, "-TRYAGAIN from v0.2.0\r\n": false, "-UNKNOWN slow\r\n": true, hangUp: true} {
		ctx, cancel := context.WithCancel(t.Context())
		node := &script{replies: []string{first, "-TRYAGAIN: no\r\n"}}
		c := connect(t, fakeRegion(t, "west", func(words []string) string {
			reply := node.answer(words)
			if len(node.options("ONCE")) >= 2 {
				cancel()
			}
			return reply
		}))
		_, err := c.Session("").WriteOnce(ctx, "k", "payment-7", increment)
		unknown, isUnknown := errors.AsType[*UnknownError](err)
		if isUnknown != inDoubt || errors.Is(err, ErrUnavailable) == inDoubt || !errors.Is(err, context.Canceled) || isUnknown && unknown.ID != "payment-7" {
			t.Errorf("after %q, got %v", first, err)
		}
		cancel()
	}
}

func TestAFailedHandshakeLeavesNoDoubt(t *testing.T) {
	plain := fakeRegion(t, "west", func([]string) string { return okReply })
	n := newRegion(plain, Options{TLS: &tls.Config{}}).nodes[0]
	defer func() { _, _ = n.quick.Close(), n.slow.Close() }()
	if err := n.slow.Ping(t.Context()).Err(); err == nil || !retryable(err) || mayHaveRun(err) {
		t.Errorf("got %v", err)
	}
}

func TestAFailedRegionIsLeftAndThenReturnedTo(t *testing.T) {
	for _, failure := range []string{hangUp, "-TRYAGAIN: cut off\r\n"} {
		var recovered atomic.Bool
		own := fakeRegion(t, "west", func(words []string) string {
			switch {
			case !recovered.Load():
				return failure
			case words[0] == "info":
				return verdict(1, 1)
			}
			return strings.Replace(okReply, "token", "west.", 1)
		}, "info")
		session := connect(t, own, fakeRegion(t, "east", func([]string) string { return okReply })).Session("")
		if _, err := session.Write(t.Context(), "k", increment); err != nil || session.Token() != "token" {
			t.Fatalf("the next region did not answer: %v", err)
		}
		recovered.Store(true)
		for deadline := time.Now().Add(time.Minute); session.Token() != "west."; time.Sleep(10 * time.Millisecond) {
			if _, err := session.Read(t.Context(), "k", Command{"GET", "k"}); err != nil || time.Now().After(deadline) {
				t.Fatalf("the client never came back: %v", err)
			}
		}
	}
}

func TestSlowWritesDoNotHoldUpAReader(t *testing.T) {
	release, arrived := make(chan struct{}), make(chan struct{}, 100*poolSize)
	c := connect(t, fakeRegion(t, "west", func(words []string) string {
		if slices.Contains(words, "ONCE") {
			arrived <- struct{}{}
			<-release
		}
		return okReply
	}))
	var writers sync.WaitGroup
	for range poolSize + 10 {
		writers.Go(func() {
			if _, err := c.Session("").Write(t.Context(), "k", increment); err != nil {
				t.Error(err)
			}
		})
	}
	for range poolSize {
		<-arrived
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := c.Session("").Read(ctx, "other", Command{"GET", "other"}); err != nil {
		t.Errorf("with every write connection busy, a read gave %v", err)
	}
	close(release)
	writers.Wait()
}

func TestAClosedClientGivesUp(t *testing.T) {
	c := connect(t, fakeRegion(t, "west", func([]string) string { return okReply }))
	if err := c.Close(); err != nil {
		t.Fatal(err)
	}
	if _, err := c.Session("").Write(t.Context(), "k", increment); !errors.Is(err, ErrUnavailable) {
		t.Errorf("got %v", err)
	}
}
