package node

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
)

func TestProfilesAreServedOnlyOverLoopback(t *testing.T) {
	handler := loopbackOnly(func(http.ResponseWriter, *http.Request) {})
	for from, want := range map[string]int{
		"127.0.0.1:4000": http.StatusOK, "[::1]:4000": http.StatusOK,
		"192.0.2.1:4000": http.StatusForbidden, "[2001:db8::1]:4000": http.StatusForbidden, "": http.StatusForbidden,
	} {
		request, reply := httptest.NewRequest(http.MethodGet, "/debug/pprof/", nil), httptest.NewRecorder()
		request.RemoteAddr = from
		if handler(reply, request); reply.Code != want {
			t.Errorf("a request from %q got status %d, want %d", from, reply.Code, want)
		}
	}
}

func TestProfilesAreNotServedThroughALocalProxy(t *testing.T) {
	node := httptest.NewServer(loopbackOnly(func(http.ResponseWriter, *http.Request) {}))
	defer node.Close()
	reply, proxy := httptest.NewRecorder(), httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: node.Listener.Addr().String()})
	if proxy.ServeHTTP(reply, httptest.NewRequest(http.MethodGet, "/debug/pprof/", nil)); reply.Code != http.StatusForbidden {
		t.Errorf("got status %d", reply.Code)
	}
}
