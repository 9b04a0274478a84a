package server

import (
	"errors"

	"golang.org/x/sys/unix"

	"github.com/homestead-db/homestead/internal/redis/handshake"
	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

// shakeHands runs before the socket is attached, and blocks.
func (c *conn) shakeHands() (err error) {
	_, inner := c.socket.Conn.(*innerConn)
	if turns := c.server.handshakes; turns != nil && !inner {
		c.secure, err = turns.Shake(c.socket, c.departed)
		c.output.Secure, c.secureMemory = c.secure, new(handshake.MemoryOf(c.secure))
	}
	return err
}

// expectRecords precedes a turn's use of TLS.
func (c *conn) expectRecords() {
	if c.secureMemory != nil {
		prefetch.All(c.secureMemory[:])
	}
}

func (c *conn) departed() (gone bool) {
	err := c.socket.Control(func(fd int) {
		n, _, err := unix.Recvfrom(fd, make([]byte, 1), unix.MSG_PEEK)
		gone = n <= 0 && !errors.Is(err, unix.EAGAIN)
	})
	return gone || err != nil || c.stopped.Load()
}
