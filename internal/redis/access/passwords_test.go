package access

import (
	"crypto/sha256"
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
		p, err := NewUsers(users)
		must(t, err)
		var others sync.WaitGroup
		for i := range 40 {
			others.Go(func() {
				if _, err := p.Check(Source{User: "default"}, []byte("last month's")); !errors.Is(err, ErrWrongPassword) {
					t.Errorf("an old password got %v", err)
				}
			})
			others.Go(func() { _, _ = p.Check(Source{User: "reader"}, []byte{'a', byte(1 + i)}) })
		}
		synctest.Wait()
		for _, name := range []string{"root", "default"} {
			if _, err := p.Check(Source{User: name}, []byte(name+"-secret")); err != nil {
				t.Errorf("%s got %v", name, err)
			}
		}
		others.Wait()
	})
}

func TestEverNewGuessesDelayNoOtherSource(t *testing.T) {
	users := testUsers(t)
	at := func(address string) netip.Prefix {
		return NetworkOf(net.TCPAddrFromAddrPort(netip.MustParseAddrPort(address)))
	}
	for name, c := range map[string]struct{ guesser, owner Source }{
		"another address":  {Source{"root", at("192.0.2.1:1"), false}, Source{"root", at("192.0.2.2:1"), false}},
		"a new connection": {Source{"root", at("192.0.2.1:1"), true}, Source{"root", at("192.0.2.1:2"), false}},
	} {
		synctest.Test(t, func(t *testing.T) {
			p, err := NewUsers(users)
			must(t, err)
			var flood sync.WaitGroup
			for i := range 40 {
				flood.Go(func() { _, _ = p.Check(c.guesser, []byte{'a', byte(1 + i)}) })
			}
			synctest.Wait()
			began := time.Now()
			if _, err := p.Check(c.owner, []byte("root-secret")); err != nil || time.Since(began) > 0 {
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
		p, err := NewUsers(users)
		must(t, err)
		p.turn.await(nil) // as a hash does on a busy node
		var clients sync.WaitGroup
		clients.Go(func() { _, _ = p.Check(Source{User: "root"}, []byte("last month's")) })
		for _, name := range []string{"root", "root", "default", "default"} {
			clients.Go(func() {
				if _, err := p.Check(Source{User: name}, []byte(name+"-secret")); err != nil {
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
	users, from := testUsers(t), Source{User: "root"}
	var signIn error
	synctest.Test(t, func(t *testing.T) {
		p, err := NewUsers(users)
		must(t, err)
		var flood sync.WaitGroup
		for i := range 40 {
			flood.Go(func() { _, _ = p.Check(from, []byte{'a', byte(1 + i)}) })
			if i == 0 { // or the rest would give up just as a turn ends, and the last might get it
				time.Sleep(failureDelay / 5)
			}
		}
		synctest.Wait()
		_, signIn = p.Check(from, []byte("root-secret"))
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
	hash, err := HashAtCost(strings.Repeat("long ", 20), 10)
	must(t, err)
	former := strings.Replace(hash, longHashScheme, hashScheme, 1)
	if _, err := NewUsers([]User{{Name: "u", PasswordHashes: []string{former}, Right: Read}}); !errors.Is(err, errFormerHash) {
		t.Errorf("a start with a hash as v0.5.0 made them ended with %v", err)
	}
}

func TestHashPassword(t *testing.T) {
	t.Parallel()
	text, err := HashPassword("secret")
	must(t, err)
	hash, err := parsePasswordHash(text)
	must(t, err)
	if !hash.matches("secret") || hash.matches("Secret") {
		t.Error("the hash does not tell the password from another")
	}
	for _, user := range []User{{Name: "a", PasswordHashes: []string{"secret"}, Right: Read}, {Name: "a b", PasswordHashes: []string{text}, Right: Read}, {Name: "a", PasswordHashes: []string{text}, Right: 0}} {
		if err := user.Validate(); err == nil || strings.Contains(err.Error(), user.PasswordHashes[0]) {
			t.Errorf("%+v: got %v", user, err)
		}
	}
}

func TestAStringWithThePasswordsHashNeitherGetsInNorLocksItOut(t *testing.T) {
	long := strings.Repeat("p", sha256.BlockSize+1)
	sum := sha256.Sum256([]byte(long))
	for name, c := range map[string]struct{ password, twin string }{
		"padded": {password: "secret", twin: "secret\x00"},
		"digest": {password: long, twin: string(sum[:])},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			hash, err := HashAtCost(c.password, 10)
			must(t, err)
			p, err := NewUsers([]User{{Name: "u", PasswordHashes: []string{hash}, Right: Read}})
			must(t, err)
			for range 2 {
				if _, err := p.Check(Source{User: "u"}, []byte(c.twin)); err == nil {
					t.Error("the wrong password got in")
				}
				_, err = p.Check(Source{User: "u"}, []byte(c.password))
				must(t, err)
			}
		})
	}
	if _, err := HashAtCost("secret\x00", 10); err == nil {
		t.Error("a password that can never get in was hashed")
	}
}

func TestKnownPasswordsNeedNoTurnAtTheSlowHash(t *testing.T) {
	users := testUsers(t)
	synctest.Test(t, func(t *testing.T) {
		p, err := NewUsers(users)
		must(t, err)
		expect := func(name, password string, want error) {
			if _, err := p.Check(Source{User: name}, []byte(password)); !errors.Is(err, want) {
				t.Errorf("%s with %s got %v, want %v", name, password, err, want)
			}
		}
		expect("root", "root-secret", nil)
		p.turn.await(nil) // as during a flood of guesses
		expect("root", "guess", ErrWrongPassword)
		expect("root", "root-secret", nil)
		time.AfterFunc(time.Millisecond, func() { p.guesses.Add(floodGuesses) })
		expect("reader", "guess", ErrBusy)
	})
}

func testUsers(t *testing.T) (users []User) {
	for _, name := range []string{"reader", "default", "root"} {
		hash, err := HashAtCost(name+"-secret", 10)
		must(t, err)
		users = append(users, User{Name: name, PasswordHashes: []string{hash}, Right: Read})
	}
	return users
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestOnePasswordReplacesAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hashes := map[string]string{}
		with := func(passwords ...string) []User {
			user := User{Name: "u", Right: Read}
			for _, password := range passwords {
				if hashes[password] == "" {
					hashes[password], _ = HashAtCost(password, 10)
				}
				user.PasswordHashes = append(user.PasswordHashes, hashes[password])
			}
			return []User{user}
		}
		users, err := NewUsers(with("old"))
		must(t, err)
		expect := func(want string) {
			t.Helper()
			for _, password := range []string{"new", "guess", "old"} {
				if _, err := users.Check(Source{User: "u"}, []byte(password)); (err == nil) != strings.Contains(want, password) {
					t.Errorf("%q got %v, while the passwords are %q", password, err, want)
				}
			}
		}
		expect("old")
		must(t, users.Replace(with("old", "new")))
		expect("old new")
		if users.Replace(with("old", "new", "guess")) == nil {
			t.Error("a user has three passwords")
		}
		must(t, users.Replace(with("new")))
		users.turn.await(nil) // so that no slow hash can run
		expect("new")
	})
}
