package main

import (
	"context"
	"crypto/rand"
	"net/http"
	"slices"
	"strings"

	"github.com/homestead-db/homestead/client"
)

// A cookie is all that a copy in another region needs to go on with a session. A browser may get its answers
// in any order, so each has a cookie of its own, and deletes only those that its request had.
const tokenCookie = "larkspur_session_"

func tokenCookies(r *http.Request) []*http.Cookie {
	return slices.DeleteFunc(r.Cookies(), func(c *http.Cookie) bool { return !strings.HasPrefix(c.Name, tokenCookie) })
}

// resume continues the request's session. If there are several, a write that changes nothing catches up with
// them all. A strong read would catch up only on the keys that it read.
func resume(ctx context.Context, store *client.Client, user string, r *http.Request) (session *client.Session, err error) {
	session = store.Session("")
	if cookies := tokenCookies(r); len(cookies) == 1 {
		session = store.Session(cookies[0].Value)
	} else if key := "{" + user + "}"; len(cookies) > 1 {
		_, err = session.Write(ctx, key, client.Command{"EXISTS", key})
	}
	return session, err
}

// keep has the browser replace the request's tokens with a later one.
func keep(w http.ResponseWriter, r *http.Request, user, token string) {
	old, path := tokenCookies(r), "/users/"+user
	if token == "" || len(old) == 1 && old[0].Value == token {
		return
	}
	http.SetCookie(w, &http.Cookie{Name: tokenCookie + rand.Text(), Value: token, Path: path, HttpOnly: true, SameSite: http.SameSiteLaxMode})
	for _, c := range old {
		http.SetCookie(w, &http.Cookie{Name: c.Name, Path: path, MaxAge: -1})
	}
}
