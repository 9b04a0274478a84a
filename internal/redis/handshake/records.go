package handshake

import (
	"encoding/binary"
	"net"
)

// records is a socket under TLS, which follows where that protocol's records end. TLS itself
// hands on only whole ones, and so hides that a client's packets end anywhere.
type records struct {
	net.Conn
	header      [5]byte // its last two bytes are the length
	headerBytes int
	bodyBytes   int // yet to come
}

func (r *records) Read(p []byte) (int, error) {
	n, err := r.Conn.Read(p)
	for rest := p[:n]; len(rest) > 0; {
		size := min(r.bodyBytes, len(rest))
		r.bodyBytes, rest = r.bodyBytes-size, rest[size:]
		size = copy(r.header[r.headerBytes:], rest)
		if r.headerBytes, rest = r.headerBytes+size, rest[size:]; r.headerBytes == len(r.header) {
			r.headerBytes, r.bodyBytes = 0, int(binary.BigEndian.Uint16(r.header[3:]))
		}
	}
	return n, err
}

func (r *records) midway() bool { return r.headerBytes+r.bodyBytes > 0 }
