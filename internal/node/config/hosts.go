package config

import (
	"net"
	"strings"
)

// A host may be written with a final dot, so that peers look it up without the search path.
// TLS allows no such dot, in a certificate or in the name that a client asks for.

func withoutFinalDot(host string) string { return strings.TrimSuffix(host, ".") }

// forClients returns a host:port as clients are to be told it.
func forClients(address string) string {
	if host, port, err := net.SplitHostPort(address); err == nil {
		return net.JoinHostPort(withoutFinalDot(host), port)
	}
	return address
}
