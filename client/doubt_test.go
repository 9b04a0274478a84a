package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/http/httptest"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestANodeThatIsOpeningOrFullIsPassedOver(t *testing.T) {
	for _, refusal := range []string{"-LOADING the node is opening its data\r\n", "-ERR max number of clients reached: the limit is 9 connections\r\n"} {
		c := connect(t, fakeRegion(t, "west", func([]string) string { return refusal }), fakeRegion(t, "east", func([]string) string { return okReply }))
		if _, err := c.Session("").Write(t.Context(), "k", increment); err != nil || !c.regions[0].nodes[0].down.Load() {
			t.Errorf("after %q, got %v", refusal, err)
		}
	}
}

func TestOnlyTheHomesWordEndsADoubt(t *testing.T) {
	for reply, settled := range map[string]error{
		"ABORTED a guard failed": ErrAborted, "ERR ONCE id was already used with other commands": ErrIDReused,
		"ERR request not completed within the limit of 30s": nil, "ERR stored value is damaged": nil, "DISKFULL no room": nil, "NOVEL error": nil,
	} {
		node := &script{replies: []string{"-UNKNOWN slow\r\n", "-" + reply + "\r\n"}}
		_, err := connect(t, fakeRegion(t, "west", node.answer)).Session("").Write(t.Context(), "k", increment)
		if _, unknown := errors.AsType[*UnknownError](err); unknown != (settled == nil) || settled != nil && !errors.Is(err, settled) {
			t.Errorf("%s gave %v", reply, err)
		}
	}
}

func TestRetriesHoldUpNoFirstAttempt(t *testing.T) {
	var seen sync.Map
	release, retried := make(chan struct{}), make(chan struct{}, 100*poolSize)
	c := connect(t, fakeRegion(t, "west", func(words []string) string {
		if !slices.Contains(words, "dark") {
			return okReply
		} else if _, again := seen.LoadOrStore(words[len(words)-1], true); !again {
			return "-TRYAGAIN: the home is unreachable\r\n"
		}
		retried <- struct{}{}
		<-release
		return okReply
	}))
	var readers sync.WaitGroup
	defer readers.Wait()
	defer close(release)
	for i := range poolSize {
		readers.Go(func() { _, _ = c.Session("").Read(t.Context(), "dark", Command{"GET", strconv.Itoa(i)}) })
	}
	for range poolSize {
		<-retried
	}
	n := c.regions[0].nodes[0]
	if stats := n.quick.PoolStats(); stats.TotalConns != stats.IdleConns {
		t.Errorf("retries hold %d of the local reads' connections", stats.TotalConns-stats.IdleConns)
	}
}

// A lateContext is past its deadline, and has yet to notice.
type lateContext struct {
	context.Context
	asked atomic.Int32
}

func (*lateContext) Deadline() (time.Time, bool) { return time.Unix(1, 0), true }

func (c *lateContext) Err() error {
	if c.asked.Add(1) > 20 {
		return context.DeadlineExceeded
	}
	return nil
}

func TestACallersDeadlineIsNotTheNodesFault(t *testing.T) {
	c := connect(t, fakeRegion(t, "west", func([]string) string { return hangUp }))
	c.regions[0].nodes[0].probing.Store(true) // only the attempt is judged here
	_, err := c.Session("").Read(&lateContext{Context: context.Background()}, "k", Command{"GET", "k"})
	if !errors.Is(err, ErrUnavailable) || c.regions[0].nodes[0].down.Load() {
		t.Errorf("the node is taken for down, after %v", err)
	}
}

func TestImpatientCallersLeaveAFrozenRegion(t *testing.T) {
	west := fakeRegion(t, "west", func([]string) string { return hangUp }, "info")
	c := connect(t, west, fakeRegion(t, "east", func([]string) string { return okReply }))
	_, _ = c.Session("").Read(&lateContext{Context: context.Background()}, "k", Command{"GET", "k"})
	for n := c.regions[0].nodes[0]; !n.down.Load(); runtime.Gosched() {
		if !n.probing.Load() && !n.down.Load() {
			t.Fatal("nothing finds out that the node is down")
		}
	}
}

func TestAWriteStaysUnknownUntilTheClusterAnswersForIt(t *testing.T) {
	node := &script{replies: []string{"-UNKNOWN slow\r\n", "-NOVEL error\r\n", "-UNKNOWN slow\r\n", "-NOVEL error\r\n", "-BADTOKEN no\r\n"}}
	west := fakeRegion(t, "west", node.answer)
	c := connect(t, west)
	_, drawn := c.Session("").Write(t.Context(), "k", increment)
	_, chosen := c.Session("").WriteOnce(t.Context(), "k", "payment-7", increment)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for settler, first := range map[*Client]error{connect(t, west): drawn, c: chosen} {
		doubt, _ := errors.AsType[*UnknownError](first)
		for _, ctx := range []context.Context{ended, t.Context()} {
			_, err := settler.Session("").WriteOnce(ctx, "k", doubt.ID, increment)
			if _, unknown := errors.AsType[*UnknownError](err); !unknown || errors.Is(err, ErrUnavailable) || errors.Is(err, ErrBadToken) || errors.Is(err, ErrDiskFull) {
				t.Errorf("settling %s gave %v", doubt.ID, err)
			}
		}
	}
}

func TestAnErrorFromBeforeTheHomeSettlesNoEarlierCall(t *testing.T) {
	for reply, settled := range map[string]bool{
		"NOSCRIPT No matching script.": false, "WRONGPASS invalid": false, "NOAUTH required": false, "NOPERM no": false, "ERR stored value is damaged": false,
		"STORED ERR value is not an integer": true, "STORED NOPERM from a script": true, "ABORTED a guard failed": true, "ERASED it has run": true,
	} {
		node := &script{replies: []string{"-" + reply + "\r\n"}}
		_, err := connect(t, fakeRegion(t, "west", node.answer)).Session("").WriteOnce(t.Context(), "k", drawID(), increment)
		if _, unknown := errors.AsType[*UnknownError](err); unknown == settled || code(err) == storedCode || code(err) == "" {
			t.Errorf("%s gave %v", reply, err)
		}
	}
}

func TestClosedTLSConnectionsAreNotUsedAgain(t *testing.T) {
	source := httptest.NewTLSServer(nil) // for its certificate
	source.Close()
	listener, err := tls.Listen("tcp", "127.0.0.1:0", &tls.Config{Certificates: source.TLS.Certificates})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	sockets := make(chan net.Conn, 2)
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			sockets <- socket
			go serve(socket, func([]string) string { return okReply })
		}
	}()
	trusted := &tls.Config{RootCAs: x509.NewCertPool()}
	trusted.RootCAs.AddCert(source.Certificate())
	pool := newPool(listener.Addr().String(), Options{TLS: trusted}, poolSize)
	defer func() { _ = pool.Close() }()
	for range 2 {
		if err := errors.Join(pool.Do(t.Context(), "HS.DO").Err(), pool.Do(t.Context(), "HS.DO").Err()); err != nil || len(sockets) != 1 {
			t.Fatalf("got %v, over %d new connections", err, len(sockets))
		}
		_ = (<-sockets).Close()
	}
}
