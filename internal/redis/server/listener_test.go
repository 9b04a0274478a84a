package server

import (
	"context"
	"net"
	"testing"
	"time"
)

func TestServeReturnsOnlyOnceItsPortIsFree(t *testing.T) {
	t.Parallel()
	r := startRig(t, nil)
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	raw, err := listener.SyscallConn()
	must(t, err)
	served := make(chan error, 1)
	must(t, raw.Control(func(uintptr) { // no Close can end while this runs
		go func() { served <- r.Serve(listener) }()
		r.stop()
		patience, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		select {
		case err := <-served:
			t.Error("it returned while its listener was still closing")
			served <- err
		case <-patience.Done():
		}
	}))
	must(t, <-served)
}
