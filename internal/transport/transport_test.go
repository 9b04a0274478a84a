package transport

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	cryptorand "crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/pool"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/sys/poll"
	"github.com/homestead-db/homestead/internal/transport/netem"
)

const testTimeout = 30 * time.Second

func init() { holdTime = testTimeout }

type received struct {
	from  topology.NodeID
	class Class
	frame []byte
	at    time.Time
}

// A testNetwork is a set of transports on loopback. Node n is in region n/10.
type testNetwork struct {
	t         testing.TB
	tls       *tls.Config
	links     *netem.Links
	addresses sync.Map
}

type testNode struct {
	*Transport
	frames chan received
	log    lockedBuffer
}

type lockedBuffer struct {
	mu   sync.Mutex
	text strings.Builder
}

func (b *lockedBuffer) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.Write(p)
}

func (b *lockedBuffer) contains(s string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return strings.Contains(b.text.String(), s)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (n *testNetwork) start(id topology.NodeID, adjust ...func(*Options)) *testNode {
	node := &testNode{frames: make(chan received, 1<<16)}
	o := Options{
		ClusterID: "test", Self: id, TLS: func() *tls.Config { return n.tls }, Loop: must(poll.New()),
		Logger: slog.New(slog.NewTextHandler(&node.log, nil)),
		Lookup: func(id topology.NodeID) (topology.Node, bool) {
			address, ok := n.addresses.Load(id)
			text, _ := address.(string)
			return topology.Node{ID: id, PeerAddr: text}, ok
		},
		Receive: func(from topology.NodeID, class Class, frame []byte) {
			node.frames <- received{from, class, frame, time.Now()}
		},
	}
	if id < FirstGatewayID {
		o.Region = topology.Region(id / 10)
		o.Listener = must(net.Listen("tcp", "127.0.0.1:0"))
		n.addresses.Store(id, o.Listener.Addr().String())
	}
	if links := n.links; links != nil {
		o.Emulate = func(peer topology.Region, timeout time.Duration) Path {
			if path := links.Path(o.Region, peer, timeout); path != nil {
				return path
			}
			return nil
		}
	}
	go o.Loop.Run(nil)
	n.t.Cleanup(o.Loop.Stop)
	for _, f := range adjust {
		f(&o)
	}
	node.Transport = New(o)
	n.t.Cleanup(func() { _ = node.Close() })
	return node
}

func (n *testNode) next(t testing.TB) received {
	t.Helper()
	select {
	case r := <-n.frames:
		return r
	case <-time.After(testTimeout):
		t.Fatal("no frame arrived")
		panic("unreachable")
	}
}

func await(t testing.TB, what string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("timed out waiting for", what)
		}
	}
}

// mutualTLS returns a configuration that trusts only itself.
func mutualTLS() *tls.Config {
	key := must(ecdsa.GenerateKey(elliptic.P256(), cryptorand.Reader))
	template := &x509.Certificate{DNSNames: []string{"peer"}, NotAfter: time.Now().Add(time.Hour)}
	der := must(x509.CreateCertificate(cryptorand.Reader, template, template, key.Public(), key))
	pool := x509.NewCertPool()
	pool.AddCert(must(x509.ParseCertificate(der)))
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}},
		RootCAs:      pool, ClientCAs: pool, ClientAuth: tls.RequireAndVerifyClientCert,
		ServerName: "peer", MinVersion: tls.VersionTLS13,
	}
}

func withAndWithoutTLS(t *testing.T, test func(*testing.T, *testNetwork)) {
	t.Run("plain", func(t *testing.T) { test(t, &testNetwork{t: t}) })
	t.Run("tls", func(t *testing.T) { test(t, &testNetwork{t: t, tls: mutualTLS()}) })
}

// numbered returns a frame of at least 8 bytes that its number determines.
func numbered(number, size int) []byte {
	frame := make([]byte, max(size, 8))
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], uint64(number))
	_, _ = rand.NewChaCha8(seed).Read(frame)
	copy(frame, seed[:8])
	return frame
}

func numberOf(t testing.TB, frame []byte) int {
	t.Helper()
	number := int(binary.BigEndian.Uint64(frame))
	if !bytes.Equal(frame, numbered(number, len(frame))) {
		t.Fatalf("frame %d is damaged", number)
	}
	return number
}

func TestFramesArriveInOrderWhenBothEndsDialAtOnce(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, n *testNetwork) {
		const count = 300
		a, b := n.start(1), n.start(12)
		for to, from := range map[topology.NodeID]*testNode{12: a, 1: b} {
			for class := range classCount {
				go func() {
					random := rand.New(rand.NewPCG(uint64(to), uint64(class)))
					for i := range count {
						from.Send(to, class, numbered(i, random.IntN(1<<random.IntN(18))))
					}
				}()
			}
		}
		for _, node := range []*testNode{a, b} {
			var want [classCount]int
			for range count * int(classCount) {
				r := node.next(t)
				if got := numberOf(t, r.frame); got != want[r.class] {
					t.Fatalf("class %d: got frame %d, want %d", r.class, got, want[r.class])
				}
				want[r.class]++
			}
		}
	})
}

func TestFrameSizeLimits(t *testing.T) {
	n := &testNetwork{t: t}
	a, b := n.start(1), n.start(2)
	a.Send(2, Bulk, make([]byte, MaxFrameBytes+1))
	for _, size := range []int{0, MaxFrameBytes} {
		a.Send(2, Bulk, make([]byte, size))
		if got := len(b.next(t).frame); got != size {
			t.Errorf("got a frame of %d bytes, want %d", got, size)
		}
	}
	if dropped := a.Stats().FramesDropped; dropped != 1 {
		t.Errorf("dropped %d frames, want 1", dropped)
	}
}

func TestTheConnectionForLargeFramesOutlastsAQuietSpell(t *testing.T) {
	n := &testNetwork{t: t}
	a, b := n.start(1), n.start(11)
	for _, class := range []Class{Control, Large} {
		a.Send(11, class, []byte("once"))
		b.next(t)
	}
	for range 2 {
		a.channel(channelKey{11, Control}).markUsed()
		a.sweep(0)
	}
	if !a.channel(channelKey{11, Large}).isConnected() {
		t.Error("it was closed")
	}
}

func TestGatewayIsAnsweredOnItsOwnConnectionAndForgotten(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, n *testNetwork) {
		id := NewGatewayID()
		node, gateway := n.start(1), n.start(id)
		for round := range 2 {
			gateway.Send(1, Calls, []byte("ask"))
			node.Send(node.next(t).from, Calls, numbered(round, 0))
			if r := gateway.next(t); r.from != 1 || numberOf(t, r.frame) != round {
				t.Fatalf("got %+v", r)
			}
			node.sweep(0)
			node.sweep(0)
			await(t, "the idle connection to close", func() bool { return gateway.Stats().Connections == 0 })
			node.mu.RLock()
			if len(node.channels) != 0 {
				t.Error("the node still remembers the gateway")
			}
			node.mu.RUnlock()
		}
	})
}

func TestTrafficResumesAfterRestart(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, n *testNetwork) {
		a := n.start(1)
		for life := range 3 {
			b := n.start(2)
			await(t, "a frame to get through", func() bool {
				a.Send(2, Control, numbered(life, 0))
				return len(b.frames) > 0
			})
			b.Send(1, Control, numbered(life, 0))
			if got := numberOf(t, a.next(t).frame); got != life {
				t.Fatalf("got frame %d, want %d", got, life)
			}
			_ = b.Close()
		}
	})
}

func TestStrangersAreRefused(t *testing.T) {
	for name, c := range map[string]struct {
		adjust func(*Options)
		to     topology.NodeID
		want   string
	}{
		"another cluster": {func(o *Options) { o.ClusterID = "other" }, 1, "a member of cluster"},
		"wrong node":      {func(*Options) {}, 3, "meant for node 3 reached node 1"},
		"no TLS":          {func(o *Options) { o.TLS = nil }, 1, "cannot reach peer"},
		"foreign certificate": {func(o *Options) {
			config := o.TLS().Clone()
			config.Certificates = mutualTLS().Certificates
			o.TLS = func() *tls.Config { return config }
		}, 1, "cannot reach peer"},
	} {
		t.Run(name, func(t *testing.T) {
			n := &testNetwork{t: t, tls: mutualTLS()}
			node, stranger := n.start(1), n.start(2, c.adjust)
			n.addresses.Store(c.to, node.options.Listener.Addr().String())
			stranger.Send(c.to, Control, []byte("hello"))
			await(t, "both logs to tell of it", func() bool {
				return stranger.log.contains(c.want) && node.log.contains("refused a connection")
			})
			if len(node.frames) != 0 {
				t.Error("the frame was delivered")
			}
		})
	}
}

func FuzzStream(f *testing.F) {
	var stream bytes.Buffer
	_ = writeHello(&stream, hello{Reads: 2, ClusterID: "c", From: 1, To: 2, Class: Bulk, Incarnation: 7})
	f.Add(append(frameHeader{length: 2, sequence: 1}.append(stream.Bytes()), "hi"...))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := bytes.NewReader(data)
		h, err := readHello(r)
		if err == nil && (h.Class >= classCount || h.Region >= topology.MaxRegions) {
			t.Fatalf("accepted %+v", h)
		}
		rest := data[len(data)-r.Len():]
		frames := reader{deliver: func(header frameHeader, frame []byte) {
			var ok bool
			if rest, ok = bytes.CutPrefix(rest, append(header.append(nil), frame...)); !ok {
				t.Fatalf("%+v does not encode to what it was read from", header)
			}
		}}
		for buffer := make([]byte, 1+len(data)%32); err == nil; {
			_, err = frames.readSome(r, buffer)
		}
	})
}

func BenchmarkRoundTrip(b *testing.B) {
	for name, config := range map[string]*tls.Config{"plain": nil, "tls": mutualTLS()} {
		b.Run(name, func(b *testing.B) {
			n := &testNetwork{t: b, tls: config}
			near, far := n.start(1), n.start(2)
			frame := make([]byte, 1000)
			b.ReportAllocs()
			for b.Loop() {
				near.Send(2, Control, frame)
				far.Send(1, Control, (<-far.frames).frame)
				<-near.frames
			}
		})
	}
}

// A trickle is a stream that yields a random part of what is asked for.
type trickle struct {
	io.Reader
	random *rand.Rand
}

func (t trickle) Read(b []byte) (int, error) {
	return t.Reader.Read(b[:min(len(b), 1+t.random.IntN(1<<t.random.IntN(20)))])
}

func TestFramesAreWholeWhereverReadsEnd(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var stream []byte
	for sequence := range uint64(500) {
		frame := make([]byte, random.IntN(1<<random.IntN(20)))
		_, _ = rand.NewChaCha8([32]byte{byte(sequence)}).Read(frame)
		stream = append(frameHeader{length: uint32(len(frame)), sequence: sequence}.append(stream), frame...)
	}
	for _, pooled := range []bool{false, true} {
		var again []byte
		frames := reader{pooled: pooled, deliver: func(h frameHeader, frame []byte) {
			again = append(h.append(again), frame...)
			pool.Put(frame)
		}}
		source, buffer := trickle{bytes.NewReader(stream), random}, make([]byte, readBufferBytes)
		for err := error(nil); err == nil; {
			_, err = frames.readSome(source, buffer)
		}
		if !bytes.Equal(again, stream) {
			t.Errorf("pooled %v: the frames differ from those that were sent", pooled)
		}
	}
}
