package server

import (
	"errors"
	"net"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/homestead-db/homestead/internal/lab/knownbug"
)

func TestWrongPasswordsLockNobodyOut(t *testing.T) {
	users := testUsers(t)
	synctest.Test(t, func(t *testing.T) {
		p, err := newPasswords(users)
		must(t, err)
		var others sync.WaitGroup
		for i := range 40 {
			others.Go(func() {
				if _, err := p.check(source{user: "default"}, []byte("last month's")); !errors.Is(err, errWrongPassword) {
					t.Errorf("an old password got %v", err)
				}
			})
			others.Go(func() { _, _ = p.check(source{user: "reader"}, []byte{'a', byte(1 + i)}) })
		}
		synctest.Wait()
		for _, name := range []string{"root", "default"} {
			if _, err := p.check(source{user: name}, []byte(name+"-secret")); err != nil {
				t.Errorf("%s got %v", name, err)
			}
		}
		others.Wait()
	})
}

func TestEverNewGuessesDelayNoOtherSource(t *testing.T) {
	users := testUsers(t)
	at := func(address string) netip.Prefix {
		return networkOf(net.TCPAddrFromAddrPort(netip.MustParseAddrPort(address)))
	}
	for name, c := range map[string]struct{ guesser, owner source }{
		"another address":  {source{"root", at("192.0.2.1:1"), false}, source{"root", at("192.0.2.2:1"), false}},
		"a new connection": {source{"root", at("192.0.2.1:1"), true}, source{"root", at("192.0.2.1:2"), false}},
	} {
		synctest.Test(t, func(t *testing.T) {
			p, err := newPasswords(users)
			must(t, err)
			var flood sync.WaitGroup
			for i := range 40 {
				flood.Go(func() { _, _ = p.check(c.guesser, []byte{'a', byte(1 + i)}) })
			}
			synctest.Wait()
			began := time.Now()
			if _, err := p.check(c.owner, []byte("root-secret")); err != nil || time.Since(began) > 0 {
				t.Errorf("%s got %v after %v", name, err, time.Since(began))
			}
			if flood.Wait(); len(p.sources.turns) > 0 {
				t.Errorf("%d turns were kept", len(p.sources.turns))
			}
		})
	}
	if at("[2001:db8::1]:1") != at("[2001:db8::2]:1") {
		t.Error("one IPv6 host counts as many")
	}
}

func TestASlowHashRefusesNoRightPassword(t *testing.T) {
	users := testUsers(t)
	synctest.Test(t, func(t *testing.T) {
		p, err := newPasswords(users)
		must(t, err)
		p.turn.await(nil) // as a hash does on a busy node
		var clients sync.WaitGroup
		clients.Go(func() { _, _ = p.check(source{user: "root"}, []byte("last month's")) })
		for _, name := range []string{"root", "root", "default", "default"} {
			clients.Go(func() {
				if _, err := p.check(source{user: name}, []byte(name+"-secret")); err != nil {
					t.Errorf("%s got %v", name, err)
				}
			})
		}
		time.Sleep(10 * turnTimeout)
		p.turn.end()
		clients.Wait()
	})
}

func TestGuessesFromTheSameSourceDelayNobody(t *testing.T) {
	users, from := testUsers(t), source{user: "root"}
	var signIn error
	synctest.Test(t, func(t *testing.T) {
		p, err := newPasswords(users)
		must(t, err)
		var flood sync.WaitGroup
		for i := range 40 {
			flood.Go(func() { _, _ = p.check(from, []byte{'a', byte(1 + i)}) })
			if i == 0 { // or the rest would give up just as a turn ends, and the last might get it
				time.Sleep(failureDelay / 5)
			}
		}
		synctest.Wait()
		_, signIn = p.check(from, []byte("root-secret"))
		flood.Wait()
	})
	knownbug.Expect(t, "old-passwords-lock-out", func(t testing.TB) {
		if signIn != nil {
			t.Fatalf("the right password got %v", signIn)
		}
	})
}

// Such a hash of a long password is, bit for bit, that of the password's SHA-256.
func TestAHashThatDoesNotSayItsPasswordsKindIsRefused(t *testing.T) {
	hash, err := hashPassword(strings.Repeat("long ", 20), 10)
	must(t, err)
	former := strings.Replace(hash, longHashScheme, hashScheme, 1)
	if _, err := newPasswords([]User{{"u", former, Read}}); !errors.Is(err, errFormerHash) {
		t.Errorf("a start with a hash as v0.5.0 made them ended with %v", err)
	}
}
