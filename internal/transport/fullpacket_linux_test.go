package transport

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// dropFullPackets has the kernel drop what comes to a socket in packets of over 1,400 bytes.
func dropFullPackets(t *testing.T, fd int) {
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
		{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: 1400, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K},
		{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 20},
	}
	filter := unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]}
	if err := unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &filter); err != nil {
		t.Error(err)
	}
}

func (ch *channel) onSockets(f func(fd int)) {
	ch.mu.Lock()
	defer ch.mu.Unlock()
	for _, c := range ch.connections {
		_ = c.socket.Control(f)
	}
}

// connectedPair returns two nodes with a connection for Control and one for Writes.
func connectedPair(t *testing.T) (a, b *testNode) {
	network := &testNetwork{t: t}
	a, b = network.start(1), network.start(2, func(o *Options) {
		var plain net.ListenConfig
		plain.SetMultipathTCP(false) // which takes no filter
		_ = o.Listener.Close()
		o.Listener = must(plain.Listen(t.Context(), "tcp", "127.0.0.1:0"))
		network.addresses.Store(o.Self, o.Listener.Addr().String())
	})
	for _, class := range []Class{Writes, Control} {
		a.Send(2, class, []byte("small"))
		b.next(t)
	}
	return a, b
}

func TestAPathThatDropsFullPacketsCarriesNoHeartbeats(t *testing.T) {
	t.Parallel()
	a, b := connectedPair(t)
	drop := func(fd int) { dropFullPackets(t, fd) }
	_ = must(b.options.Listener.(*net.TCPListener).SyscallConn()).Control(func(fd uintptr) { drop(int(fd)) })
	for _, class := range []Class{Control, Writes} {
		b.channel(channelKey{1, class}).onSockets(drop)
		a.channel(channelKey{2, class}).onSockets(func(fd int) { giveUpAfter(fd, 100*time.Millisecond) })
	}

	a.Send(2, Writes, make([]byte, 2000))
	control := a.channel(channelKey{2, Control})
	await(t, "the connection for heartbeats to fail too", func() bool { return !control.isConnected() })
	if control.dial() == nil {
		t.Error("a new connection was opened over the same path")
	}
}

func TestAPathIsTriedTowardTheNodeThatDoubtsIt(t *testing.T) {
	t.Parallel()
	a, b := connectedPair(t)
	control := a.channel(channelKey{2, Control})
	control.onSockets(func(fd int) { giveUpAfter(fd, 100*time.Millisecond) })
	b.channel(channelKey{1, Control}).onSockets(func(fd int) { dropFullPackets(t, fd) })

	b.tryPaths()
	await(t, "the connection for heartbeats to fail", func() bool { return !control.isConnected() })
}

func TestPaddingIsNotDelivered(t *testing.T) {
	t.Parallel()
	a, b := connectedPair(t)
	a.tryPaths()

	a.Send(2, Control, []byte("heartbeat"))
	if got := b.next(t).frame; string(got) != "heartbeat" {
		t.Errorf("got a frame of %d bytes, and not the heartbeat", len(got))
	}
}
