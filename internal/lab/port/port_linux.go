package port

import (
	"fmt"
	"io"
	"net"
)

// CanShare says that a server can listen on a port that is reserved.
const CanShare = true

// claimPort keeps other reservations off a port. Binding it does not, since a
// reservation lets others bind too.
func claimPort(port uint16) (io.Closer, error) {
	return net.ListenPacket("unixgram", fmt.Sprintf("@homestead-dev-port-%d", port))
}
