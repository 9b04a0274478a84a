package node

import (
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"time"
)

// startHTTP serves health checks and profiles.
func (n *node) startHTTP() (stop func(), err error) {
	if n.config.HTTPListen == "" {
		return func() {}, nil
	}
	listener, err := net.Listen("tcp", n.config.HTTPListen)
	if err != nil {
		return nil, fmt.Errorf("listening for HTTP: %w", err)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) {
		n.onHost(func() {})
		_, _ = fmt.Fprintln(w, "ok")
	})
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		s := n.status()
		if s.Ready {
			_, _ = fmt.Fprintln(w, "ready")
			return
		}
		w.WriteHeader(http.StatusServiceUnavailable)
		for _, c := range s.Cells {
			if c.Waiting != "" {
				_, _ = fmt.Fprintf(w, "shard %d is waiting for %s\n", c.Shard, c.Waiting)
			}
		}
	})
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 5 * time.Second}
	go func() { _ = server.Serve(listener) }() // ends only on Close
	return func() { _ = server.Close() }, nil
}
