package server

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/redis/access"
)

func testUsers(t *testing.T) *access.Users { return usersOf(t, testUserList(t)...) }

func usersOf(t *testing.T, list ...access.User) *access.Users {
	users, err := access.NewUsers(list)
	must(t, err)
	return users
}

func testUserList(t *testing.T) (users []access.User) {
	for name, right := range map[string]access.Right{"app": access.Once, "reader": access.Read, "default": access.Write, "root": access.Admin} {
		hash, err := access.HashAtCost(name+"-secret", 10)
		must(t, err)
		users = append(users, access.User{Name: name, PasswordHashes: []string{hash}, Right: right})
	}
	return users
}

func TestRights(t *testing.T) {
	t.Parallel()
	r := startRig(t, func(o *Options, _ *limits) { o.Users = testUsers(t) })
	p := r.dial()
	p.play(`
		GET k -> -NOAUTH…
		MULTI -> -NOAUTH…
		INFO -> -NOAUTH…
		HELLO 3 -> -NOAUTH…
		AUTH reader root-secret -> -WRONGPASS…
		AUTH nobody root-secret -> -WRONGPASS…
		GET k -> -NOAUTH…
		HELLO 3 AUTH reader reader-secret -> […"proto" 3 …]
		AUTH root reader-secret -> -WRONGPASS…
		AUTH reader wrong -> -WRONGPASS…
		GET k -> nil
		HS.DO k RUN 2 GET k -> ["…" [nil]]
		SET k 1 -> -NOPERM User reader has no permissions to run 'set', which needs the write right
		HS.DO k RUN 2 GET k 2 INCR k -> -NOPERM…
		HS.DO k ONCE id RUN 2 GET k -> -NOPERM…
		HS.MOVE k east -> -NOPERM…
		MULTI -> OK
		INCR k -> -NOPERM…
		EXEC -> -EXECABORT…
		AUTH default-secret -> OK
		INCR k -> 1
		HS.ADMIN echo hi -> -NOPERM…
		CLIENT LIST -> -NOPERM…
		AUTH root root-secret -> OK
		HS.ADMIN echo hi -> "hi"
		RESET -> RESET
		GET k -> -NOAUTH…`)
	if failures := r.Stats().AuthFailures; failures != 4 {
		t.Errorf("%d failures were counted", failures)
	}
	large := "ECHO " + strings.Repeat("x", 20_000)
	p.play(large + " -> -ERR Protocol error: request exceeds the limit of 16384 bytes")
	p = r.dial()
	p.send("AUTH default-secret", large)
	p.expect("OK", `"xxx…"`)
}

func TestTheOnceRightAdmitsNothingThatCouldRunTwice(t *testing.T) {
	t.Parallel()
	startRig(t, func(o *Options, _ *limits) { o.Users = testUsers(t) }).dial().play(`
		AUTH app app-secret -> OK
		PING -> PONG
		CLIENT SETNAME shop -> OK
		HS.DO k ONCE id RUN 2 INCR k -> ["…" [1]]
		HS.DO k ONCE id RUN 2 INCR k -> ["…" [1]]
		HS.DO k RUN 2 INCR k -> -NOPERM User app has the once right, so 'incr' must be inside HS.DO, with a ONCE id if it writes
		INCR k -> -NOPERM…
		GET k -> -NOPERM…
		SCAN 0 -> -NOPERM…
		WATCH k -> -NOPERM…
		MULTI -> -NOPERM…
		HS.MOVE k east -> -NOPERM…
		HS.ADMIN echo hi -> -NOPERM…
		HS.DO k RUN 2 GET k -> ["…" ["1"]]`)
}

func TestAnonymousClientIsDropped(t *testing.T) {
	p := startRig(t, func(o *Options, l *limits) { o.Users, l.patience = testUsers(t), 60*time.Millisecond }).dial()
	p.expect("-NOAUTH not authenticated within the limit of 60ms")
	p.expectEnd()
}

func startTLSRig(t *testing.T) (dial func() *peer) {
	public, private, err := ed25519.GenerateKey(rand.Reader)
	must(t, err)
	template := &x509.Certificate{DNSNames: []string{"localhost"}, NotAfter: time.Now().Add(time.Hour)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	must(t, err)
	certificate, err := x509.ParseCertificate(der)
	must(t, err)
	roots := x509.NewCertPool()
	roots.AddCert(certificate)
	r := startRig(t, func(o *Options, _ *limits) {
		o.TLS = &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}}}
	})
	return func() *peer {
		p := r.dial()
		p.Conn = tls.Client(p.Conn, &tls.Config{RootCAs: roots, ServerName: "localhost"})
		return p
	}
}

func TestAnInnerConnectionHasTheRightsOfItsOperator(t *testing.T) {
	t.Parallel()
	root := userWith(t, "root", access.Admin)
	users := usersOf(t, root)
	r := startRig(t, func(o *Options, _ *limits) { o.Users = users })
	r.dial().play("AUTH root secret -> OK\nHS.ADMIN echo a -> \"a\"")
	var connect func() (net.Conn, error)
	r.backend.locked(func() { connect = r.backend.connect })
	dial := func() *peer {
		c, err := connect()
		must(t, err)
		t.Cleanup(func() { _ = c.Close() })
		return &peer{Conn: c, t: t}
	}
	inner := dial()
	inner.play("SET k v -> OK")
	root.Right = access.Read
	must(t, users.Replace([]access.User{root}))
	inner.play("SET k w -> -NOPERM…")
	root.PasswordHashes = testUserList(t)[0].PasswordHashes
	must(t, users.Replace([]access.User{root}))
	dial().play("GET k -> -NO…")
}

func TestTLSIsRequired(t *testing.T) {
	dial := startTLSRig(t)
	plain := dial()
	plain.Conn = plain.Conn.(*tls.Conn).NetConn()
	plain.send("INCR k")
	if reply, err := plain.next(); err == nil {
		t.Errorf("a plain client got %s", reply)
	}
	p := dial()
	p.play("INCR k -> 1\nQUIT -> OK")
	p.expectEnd()
}
