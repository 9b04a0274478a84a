package main

import (
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
)

func TestATripAndARegionsDeath(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	cluster := devtest.Start(t, dev.Options{})
	open := func(region string) string {
		store, err := connect(cluster.ManifestPath(), region)
		must(err)
		shop := httptest.NewServer(newShop(store))
		t.Cleanup(func() { shop.Close(); _ = store.Close() })
		return shop.URL
	}
	west, north := open("us-west"), open("eu-north")

	worker, err := connect(cluster.ManifestPath(), "eu-north")
	must(err)
	defer func() { _ = worker.Close() }()
	mails, stopped := make(chan string, 100), make(chan error, 1)
	go func() {
		stopped <- mailOrders(t.Context(), worker, func(_, text string) error { mails <- text; return nil })
	}()

	// Cookies ignore ports, so this browser shows both shops the same one.
	jar, err := cookiejar.New(nil)
	must(err)
	browser := &http.Client{Jar: jar}
	visit := func(shop, method, path string, status int, want string) {
		t.Helper()
		request, err := http.NewRequestWithContext(t.Context(), method, shop+"/users/ada"+path, nil)
		must(err)
		response, err := browser.Do(request)
		must(err)
		body, err := io.ReadAll(response.Body)
		must(err)
		must(response.Body.Close())
		if response.StatusCode != status || strings.TrimSpace(string(body)) != want {
			t.Fatalf("%s %s gave %d %s, want %d %s", method, path, response.StatusCode, body, status, want)
		}
	}

	visit(west, "PUT", "/top-ups/p1?cents=2000", 200, `{"balance_cents":2000}`)
	visit(west, "PUT", "/cart/tulips?quantity=2", 200, `{"tulips":2}`)

	// Ada is in Europe before her writes are.
	visit(north, "GET", "", 200, `{"balance_cents":2000,"cart":{"tulips":2}}`)
	visit(north, "PUT", "/top-ups/p1?cents=2000", 200, `{"balance_cents":2000}`)
	visit(north, "PUT", "/orders/o1", 200, `{"items":{"tulips":2},"total_cents":1000}`)
	visit(north, "PUT", "/cart/trowel?quantity=1", 200, `{"trowel":1}`)
	visit(north, "PUT", "/orders/o2", 402, "the balance is too low")
	visit(north, "PUT", "/top-ups/p2?cents=300", 200, `{"balance_cents":1300}`)

	// The region that she is using is lost, disks and all. Its shop carries on.
	must(cluster.Fault("wipe", "eu-north"))
	visit(north, "PUT", "/orders/o2", 200, `{"items":{"trowel":1},"total_cents":1200}`)
	visit(west, "PUT", "/orders/o1", 200, `{"items":{"tulips":2},"total_cents":1000}`)
	visit(west, "PUT", "/orders/o3", 409, "the cart is empty")
	visit(west, "GET", "", 200, `{"balance_cents":100,"cart":{}}`)

	// So does its mail, and each seller is paid once.
	for due := map[string]bool{"Dear ada, your order o1 comes to 1000 cents.": true, "Dear ada, your order o2 comes to 1200 cents.": true}; len(due) > 0; {
		select {
		case text := <-mails:
			delete(due, text)
		case err := <-stopped:
			t.Fatal(err)
		}
	}
	for seller, want := range map[string]int64{"flora": 1000, "smith": 1200} {
		for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(20 * time.Millisecond) {
			paid, err := shopper{seller, worker.Session("")}.view(t.Context())
			if must(err); paid.BalanceCents == want {
				break
			} else if paid.BalanceCents > want || time.Now().After(deadline) {
				t.Fatalf("%s has %d cents, want %d", seller, paid.BalanceCents, want)
			}
		}
	}

	// Bad input is turned away, and a mangled cookie just starts a new session.
	visit(west, "PUT", "/cart/tulips?quantity=-1", 400, "quantity must be a number from 0 to 99")
	visit(west, "PUT", "/top-ups/p1?cents=1", 409, "that payment was made already, with another amount")
	visit(west, "PUT", "/cart/orchids?quantity=1", 404, "we do not sell that")
	address, err := url.Parse(west + "/users/ada")
	must(err)
	jar.SetCookies(address, []*http.Cookie{{Name: jar.Cookies(address)[0].Name, Value: "mangled", Path: address.Path}})
	visit(west, "PUT", "/cart/seeds?quantity=1", 200, `{"seeds":1}`)

	// An answer that reaches the browser after a later one takes nothing away from her session.
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, address.String(), nil)
	must(err)
	slow, err := http.DefaultClient.Do(request)
	must(err)
	must(slow.Body.Close())
	visit(west, "PUT", "/cart/seeds?quantity=2", 200, `{"seeds":2}`)
	latest := jar.Cookies(address)
	jar.SetCookies(address, slow.Cookies())
	for _, cookie := range latest {
		if !slices.ContainsFunc(jar.Cookies(address), func(c *http.Cookie) bool { return c.Value == cookie.Value }) {
			t.Fatal("the slow answer has put back an older token")
		}
	}
	visit(north, "GET", "", 200, `{"balance_cents":100,"cart":{"seeds":2}}`)
	if left := jar.Cookies(address); len(left) != 1 {
		t.Errorf("her cookies are %v", left)
	}
}
