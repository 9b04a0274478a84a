package main

import (
	"context"
	"encoding/json"
	"errors"
	"log"
	"net/http"
	"regexp"
	"strconv"
	"time"

	"github.com/homestead-db/homestead/client"
)

// requestTimeout leaves room for a region's death and the takeover after it.
const requestTimeout = 15 * time.Second

// validName keeps braces out of keys, where they would change the partition.
var validName = regexp.MustCompile(`^[\w.-]{1,64}$`)

// A refusal is an answer that is the caller's to act on.
type refusal struct {
	status int
	reason string
}

func (r refusal) Error() string { return r.reason }

func newShop(store *client.Client) http.Handler {
	mux := http.NewServeMux()
	route := func(pattern string, act func(context.Context, shopper, *http.Request) (any, error)) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			ctx, cancel := context.WithTimeout(r.Context(), requestTimeout)
			defer cancel()
			user, id := r.PathValue("user"), r.PathValue("id")
			if !validName.MatchString(user) || id != "" && !validName.MatchString(id) {
				http.Error(w, "names are 1 to 64 letters, digits, dots, dashes or underscores", http.StatusBadRequest)
				return
			}
			session, err := resume(ctx, store, user, r)
			var result any
			if err == nil {
				result, err = act(ctx, shopper{user, session}, r)
			}
			if errors.Is(err, client.ErrBadToken) {
				session = store.Session("")
				result, err = act(ctx, shopper{user, session}, r)
			}
			keep(w, r, user, session.Token())
			respond(w, result, err)
		})
	}
	route("GET /users/{user}", func(ctx context.Context, s shopper, _ *http.Request) (any, error) {
		return s.view(ctx)
	})
	route("PUT /users/{user}/cart/{id}", func(ctx context.Context, s shopper, r *http.Request) (any, error) {
		quantity, err := number(r, "quantity", 0, 99)
		if err != nil {
			return nil, err
		}
		return s.setItem(ctx, r.PathValue("id"), quantity)
	})
	route("PUT /users/{user}/top-ups/{id}", func(ctx context.Context, s shopper, r *http.Request) (any, error) {
		cents, err := number(r, "cents", 1, 1_000_000)
		if err != nil {
			return nil, err
		}
		return s.topUp(ctx, r.PathValue("id"), cents)
	})
	route("PUT /users/{user}/orders/{id}", func(ctx context.Context, s shopper, r *http.Request) (any, error) {
		return s.checkout(ctx, r.PathValue("id"))
	})
	return mux
}

func number(r *http.Request, name string, least, most int64) (int64, error) {
	n, err := strconv.ParseInt(r.URL.Query().Get(name), 10, 64)
	if err != nil || n < least || n > most {
		limits := strconv.FormatInt(least, 10) + " to " + strconv.FormatInt(most, 10)
		return 0, refusal{http.StatusBadRequest, name + " must be a number from " + limits}
	}
	return n, nil
}

func respond(w http.ResponseWriter, result any, err error) {
	_, inDoubt := errors.AsType[*client.UnknownError](err)
	switch refused, isRefusal := errors.AsType[refusal](err); {
	case isRefusal:
		http.Error(w, refused.reason, refused.status)
	case inDoubt || errors.Is(err, client.ErrUnavailable):
		http.Error(w, "the shop is unavailable; it is safe to repeat this request", http.StatusServiceUnavailable)
	case err != nil:
		log.Printf("request failed: %q", err)
		http.Error(w, "the request failed", http.StatusInternalServerError)
	default:
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(result) // only fails if the caller has gone
	}
}
