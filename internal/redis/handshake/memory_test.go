package handshake

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

// A release of Go may rename what MemoryOf looks for.
func TestAllOfAConnectionsMemoryIsFound(t *testing.T) {
	public, private, err := ed25519.GenerateKey(nil)
	certificate, failure := x509.CreateCertificate(rand.Reader, new(x509.Certificate), new(x509.Certificate), public, private)
	if err = errors.Join(err, failure); err != nil {
		t.Fatal(err)
	}
	client, socket := net.Pipe()
	go func() { _, _ = tls.Client(client, &tls.Config{InsecureSkipVerify: true}).Read(make([]byte, 1)) }() //nolint:gosec // its own certificate
	turns := NewTurns(&tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: private}}})
	secure, err := turns.Shake(socket, func() bool { return false })
	if err = errors.Join(err, socket.Close()); err != nil {
		t.Fatal(err)
	}
	if memory := MemoryOf(secure); slices.Contains(memory[:], prefetch.Span{}) {
		t.Errorf("it has found only %v", memory)
	}
}
