package transport

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"reflect"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/wire"
)

// What v0.2.0 sends: node 2's hello to node 1, its answer to a later release's, and
// a repeat of a frame.
const (
	oldHello    = "HSTD\x00\x01\x00\r\x04test\x02\x01\x00\x00\a\t\x00\x00"
	oldRefusal  = "HSTD\x00\x01\x00?\x00\x00\x00\x00\x00\x00\x00\x006peer protocol version 2 is not the supported version 1"
	oldDatagram = "\x01\x00\x00\x00\x00\x00\x00\x00\t\x00\x00\x00\x02\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00hi"
)

// greet sends a node some bytes as a hello, and returns its answer.
func (n *testNode) greet(t *testing.T, greeting []byte) hello {
	conn := must(net.Dial("tcp", n.options.Listener.Addr().String()))
	t.Cleanup(func() { _ = conn.Close() })
	must(conn.Write(greeting))
	return must(readHello(conn))
}

func encodeHello(h hello) []byte {
	var b bytes.Buffer
	_ = writeHello(&b, h)
	return b.Bytes()
}

func TestVersion020IsRefusedByName(t *testing.T) {
	const name = "the peer runs Homestead v0.2.0 or older"
	n := &testNetwork{t: t}
	dialled, dialler := n.start(1), n.start(3)
	if answer := dialled.greet(t, []byte(oldHello)); !strings.Contains(answer.Refusal, name) || answer.Token != 0 {
		t.Errorf("it was answered with %+v", answer)
	}

	old := must(net.Listen("tcp", "127.0.0.1:0"))
	defer func() { _ = old.Close() }()
	n.addresses.Store(dialler.options.Self+1, old.Addr().String())
	dialler.Send(dialler.options.Self+1, Control, []byte("hi"))
	conn := must(old.Accept())
	must(readHello(conn))
	must(io.WriteString(conn, oldRefusal))
	_ = conn.Close()
	await(t, "both logs to name it", func() bool { return dialled.log.contains(name) && dialler.log.contains(name) })

	repeat := []byte(oldDatagram)
	if _, ok := parseDatagramHeader(repeat); ok {
		t.Error("its datagram was accepted")
	}
	repeat[0] = datagramVersion
	if now := new(seal).appendDatagram(nil, datagramHeader{9, frameHeader{length: 2, sequence: 1}, 0}, []byte("hi")); !bytes.Equal(now, repeat) {
		t.Errorf("a datagram has become %q, and needs a new datagramVersion", now)
	}
}

// Every release must read every other's hello, if only to refuse it.
func TestTheHelloIsPinned(t *testing.T) {
	const pinned = "HSTD\x00\x03\x00\x1b\x01c\x04\x05\x06\x01\a\t\x01\x01r\x02\x01\x01n\x02vv\b\x01a\x01\x03\x01\x04\x01\x02"
	want := hello{
		Reads: 3, Needs: 2, ClusterID: "c", From: 4, To: 5, Region: 6, Class: Calls, Incarnation: 7, Token: 9,
		Emulated: true, Refusal: "r", Settings: []Setting{{"n", "vv"}}, Identity: Identity{8, "a"}, Probe: true, Eviction: Superseded,
		Predecessors: predecessors{[]Instance{3}, []Instance{4}},
	}
	if got := encodeHello(want); !bytes.HasPrefix(got[8:], []byte(pinned[8:])) || string(got[:6]) != pinned[:6] {
		t.Errorf("it has become %q", got)
	}
	if got, err := readHello(strings.NewReader(pinned)); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("read %+v (%v)", got, err)
	}
}

// It would sign session tokens with another key than the nodes do.
func TestAGatewayThatIsOlderThanItsClusterIsRefused(t *testing.T) {
	node := (&testNetwork{t: t}).start(1, func(o *Options) { o.FirstFormat = func() wire.Version { return wire.Newest } })
	answer := node.greet(t, encodeHello(hello{ClusterID: "test", From: FirstGatewayID, To: 1, Reads: wire.Newest - 1}))
	if !strings.Contains(answer.Refusal, "upgrade it") {
		t.Errorf("the refusal is %q", answer.Refusal)
	}
}

func TestVersionsAreNegotiated(t *testing.T) {
	const this, next = wire.Newest, wire.Newest + 1
	for name, c := range map[string]struct {
		inUse   wire.Version
		peer    hello
		refusal string
	}{
		"the next release":              {this, hello{From: 2, Reads: next, Needs: this}, ""},
		"a cluster that has moved on":   {this, hello{From: 2, Reads: next, Needs: next}, "process 1 reads formats up to"},
		"a node that is left behind":    {next, hello{From: 2, Reads: this, Needs: this}, "process 2 reads formats up to"},
		"a node below the floor":        {wire.Floor, hello{From: 2, Reads: wire.Floor - 1}, "process 2 reads formats up to 6"},
		"a gateway below the floor":     {wire.Floor, hello{From: FirstGatewayID, Reads: wire.Floor - 1}, fmt.Sprint("process ", FirstGatewayID, " reads formats up to 6")},
		"a gateway that is left behind": {next, hello{From: FirstGatewayID, Reads: this, Needs: this}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			node := (&testNetwork{t: t}).start(1, func(o *Options) { o.Format = func() wire.Version { return c.inUse } })
			c.peer.ClusterID, c.peer.To, c.peer.Settings = "test", 1, []Setting{{"something new", "x"}}
			greeting := append(encodeHello(c.peer), "more fields"...)
			binary.BigEndian.PutUint16(greeting[6:], uint16(len(greeting)-8))

			answer := node.greet(t, greeting)
			if !strings.HasPrefix(answer.Refusal, c.refusal) || (answer.Refusal == "") != (c.refusal == "") {
				t.Fatalf("the refusal is %q", answer.Refusal)
			}
			if c.refusal == "" {
				await(t, "the connection", func() bool { return node.Stats().Connections == 1 })
				if got := node.Reads(c.peer.From, Control); got != c.peer.Reads {
					t.Errorf("the peer is taken to read format %d", got)
				}
			}
		})
	}
}

func TestANodeBelowTheFloorRaisesNoEarlierReleasesNode(t *testing.T) {
	for name, c := range map[string]struct {
		below   bool
		peer    hello
		refused bool
	}{
		"an unfinished upgrade": {true, hello{From: 2, Needs: wire.Floor - 1}, true},
		"a node at the floor":   {true, hello{From: 2, Needs: wire.Floor}, false},
		"a probe":               {true, hello{From: 2, Needs: wire.Floor - 1, Probe: true}, false},
		"a new gateway":         {true, hello{From: FirstGatewayID, Needs: wire.Oldest}, false},
		"an emptied node":       {false, hello{From: 2, Needs: wire.Oldest}, false},
	} {
		node := (&testNetwork{t: t}).start(1, func(o *Options) { o.BelowFloor = func() bool { return c.below } })
		c.peer.ClusterID, c.peer.To, c.peer.Reads = "test", 1, wire.Floor
		if refusal := node.greet(t, encodeHello(c.peer)).Refusal; (refusal != "") != c.refused || c.refused && !strings.Contains(refusal, "finish-upgrade") {
			t.Errorf("%s: the refusal is %q", name, refusal)
		}
	}
}

func TestPeersThatDisagreeAreRefused(t *testing.T) {
	regions := func(order string) func(*Options) {
		return func(o *Options) { o.Settings = []Setting{{"shards", "6"}, {"regions", order}} }
	}
	n := &testNetwork{t: t}
	node, same, other := n.start(1, regions("a b")), n.start(2, regions("a b")), n.start(3, regions("b a"))
	other.Send(1, Control, []byte("hi"))
	await(t, "both logs to tell of it", func() bool {
		return node.log.contains("disagree on regions") && other.log.contains("disagree on regions")
	})
	if same.Send(1, Control, []byte("hi")); node.next(t).from != 2 {
		t.Error("the frame was delivered")
	}
}
