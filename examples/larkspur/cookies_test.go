package main

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
)

// A write from a neighbouring region is confirmed there before its home has applied it.
func TestSeveralCookiesShowTheLatestWriteOfAny(t *testing.T) {
	cluster := devtest.Start(t, dev.Options{})
	west, err := connect(cluster.ManifestPath(), "us-west")
	check(t, err)
	east, err := connect(cluster.ManifestPath(), "us-east")
	check(t, err)
	t.Cleanup(func() { _, _ = west.Close(), east.Close() })

	for seeds := int64(1); seeds <= 10; seeds++ {
		home, away := shopper{"ann", west.Session("")}, shopper{"ann", east.Session("")}
		_, err = home.setItem(t.Context(), "tulips", seeds)
		check(t, err)
		_, err = away.setItem(t.Context(), "seeds", seeds)
		check(t, err)

		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/users/ann", nil)
		request.AddCookie(&http.Cookie{Name: tokenCookie + "home", Value: home.session.Token()})
		request.AddCookie(&http.Cookie{Name: tokenCookie + "away", Value: away.session.Token()})
		home.session, err = resume(t.Context(), west, "ann", request)
		check(t, err)
		view, err := home.view(t.Context())
		if check(t, err); view.Cart["seeds"] != seeds {
			t.Fatalf("%d seeds were confirmed, and then her cart was %v", seeds, view.Cart)
		}
	}
}
