package transport

import (
	"net"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestNoConnectionBeginsWithBBR(t *testing.T) {
	control := func(socket any, f func(fd int)) {
		_ = must(socket.(syscall.Conn).SyscallConn()).Control(func(fd uintptr) { f(int(fd)) })
	}
	node := (&testNetwork{t: t}).start(1, func(o *Options) {
		control(o.Listener, func(fd int) { tolerateLoss(fd, true) }) // as if that were the system's
	})
	listener := node.options.Listener
	conn := must(node.connect(listener.Addr().String()))
	defer func() { _ = conn.Close() }()
	for _, socket := range []any{listener.(*net.TCPListener), conn} {
		control(socket, func(fd int) {
			if name := must(unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION)); name != "cubic" && name != "reno" {
				t.Errorf("a %T has %s", socket, name)
			}
		})
	}
}
