package main

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strconv"

	"github.com/homestead-db/homestead/client"
)

var priceCents = map[string]int64{"tulips": 500, "trowel": 1200, "seeds": 150}

// sellers are users too.
var sellers = map[string]string{"tulips": "flora", "trowel": "smith", "seeds": "flora"}

// shopper is one user, during one HTTP request.
type shopper struct {
	user    string
	session *client.Session
}

// key names one of the user's keys. The braces put them all in one partition, so
// they share a home and can be written together.
func (s shopper) key(kind string) string { return kind + ":{" + s.user + "}" }

type account struct {
	BalanceCents int64            `json:"balance_cents"`
	Cart         map[string]int64 `json:"cart"`
}

type receipt struct {
	BalanceCents int64 `json:"balance_cents"`
}

type order struct {
	Items      map[string]int64 `json:"items"`
	TotalCents int64            `json:"total_cents"`
}

// view is served by the local region, wherever the user's home is.
func (s shopper) view(ctx context.Context) (account, error) {
	replies, err := s.session.Read(ctx, s.key("cart"),
		client.Command{"GET", s.key("balance")},
		client.Command{"HGETALL", s.key("cart")})
	if err != nil {
		return account{}, err
	}
	balance, balanceErr := count(replies[0])
	cart, cartErr := quantities(replies[1])
	return account{balance, cart}, errors.Join(balanceErr, cartErr)
}

// setItem changes the cart, and with it the version that a checkout relies on. It requires
// the version too: a try that ended in doubt may yet land, and must not undo a later one.
func (s shopper) setItem(ctx context.Context, item string, quantity int64) (map[string]int64, error) {
	if _, sold := priceCents[item]; !sold {
		return nil, refusal{http.StatusNotFound, "we do not sell that"}
	}
	change := client.Command{"HSET", s.key("cart"), item, strconv.FormatInt(quantity, 10)}
	if quantity == 0 {
		change = client.Command{"HDEL", s.key("cart"), item}
	}
	cart, err := s.tryChange(ctx, change, s.session.Read)
	for errors.Is(err, client.ErrAborted) {
		cart, err = s.tryChange(ctx, change, s.session.ReadStrong)
	}
	return cart, err
}

func (s shopper) tryChange(ctx context.Context, change client.Command, read readFunc) (map[string]int64, error) {
	replies, err := read(ctx, s.key("cart"), client.Command{"GET", s.key("cart-version")})
	if err != nil {
		return nil, err
	}
	version, err := count(replies[0])
	if err != nil {
		return nil, err
	}
	replies, err = s.session.Write(ctx, s.key("cart"),
		client.Require(s.key("cart-version"), "=", version),
		change,
		client.Command{"INCR", s.key("cart-version")},
		client.Command{"HGETALL", s.key("cart")})
	if err != nil {
		return nil, err
	}
	return quantities(replies[3])
}

// topUp records the payment with its credit, so a browser that repeats it, in any
// region and however much later, is credited once.
func (s shopper) topUp(ctx context.Context, payment string, cents int64) (receipt, error) {
	paymentKey, amount := s.key("payment")+":"+payment, strconv.FormatInt(cents, 10)
	balance := client.Command{"GET", s.key("balance")}
	replies, err := s.session.Write(ctx, paymentKey,
		client.RequireMissing(paymentKey),
		client.Command{"SET", paymentKey, amount},
		client.Command{"INCRBY", s.key("balance"), amount},
		balance)
	if errors.Is(err, client.ErrAborted) {
		replies, err = s.session.ReadStrong(ctx, paymentKey, client.RequireValue(paymentKey, amount), balance)
	}
	if errors.Is(err, client.ErrAborted) {
		err = refusal{http.StatusConflict, "that payment was made already, with another amount"}
	}
	if err != nil {
		return receipt{}, err
	}
	total, err := count(replies[len(replies)-1])
	return receipt{total}, err
}

// checkout buys the cart, or returns the order if it was placed already.
func (s shopper) checkout(ctx context.Context, id string) (order, error) {
	// The local copy is nearly always current, and the guards catch the rest.
	placed, err := s.tryCheckout(ctx, id, s.session.Read)
	if _, refused := errors.AsType[refusal](err); refused || errors.Is(err, client.ErrAborted) {
		placed, err = s.tryCheckout(ctx, id, s.session.ReadStrong)
	}
	if errors.Is(err, client.ErrAborted) {
		return s.placedMeanwhile(ctx, id)
	}
	return placed, err
}

// placedMeanwhile tells whether a checkout lost to another try of the same order.
func (s shopper) placedMeanwhile(ctx context.Context, id string) (placed order, err error) {
	orderKey := s.key("order") + ":" + id
	replies, err := s.session.ReadStrong(ctx, orderKey, client.Command{"GET", orderKey})
	if err != nil {
		return order{}, err
	}
	stored, err := replies[0].Text()
	if err != nil {
		return order{}, refusal{http.StatusConflict, "the cart or the balance changed during checkout"}
	}
	err = json.Unmarshal([]byte(stored), &placed)
	return placed, err
}

type readFunc func(context.Context, string, ...client.Command) ([]client.Reply, error)

func (s shopper) tryCheckout(ctx context.Context, id string, read readFunc) (placed order, err error) {
	orderKey := s.key("order") + ":" + id
	replies, err := read(ctx, orderKey,
		client.Command{"GET", orderKey},
		client.Command{"HGETALL", s.key("cart")},
		client.Command{"GET", s.key("cart-version")},
		client.Command{"GET", s.key("balance")})
	if err != nil {
		return order{}, err
	}
	if stored, err := replies[0].Text(); err == nil {
		err = json.Unmarshal([]byte(stored), &placed)
		return placed, err
	}
	items, itemsErr := quantities(replies[1])
	version, versionErr := count(replies[2])
	balance, balanceErr := count(replies[3])
	placed = order{Items: items}
	for item, quantity := range items {
		placed.TotalCents += priceCents[item] * quantity
	}
	record, recordErr := json.Marshal(placed)
	switch err := errors.Join(itemsErr, versionErr, balanceErr, recordErr); {
	case err != nil:
		return order{}, err
	case len(items) == 0:
		return order{}, refusal{http.StatusConflict, "the cart is empty"}
	case balance < placed.TotalCents:
		return order{}, refusal{http.StatusPaymentRequired, "the balance is too low"}
	}

	commands := []client.Command{
		client.RequireMissing(orderKey),
		client.Require(s.key("cart-version"), "=", version),
		client.Require(s.key("balance"), ">=", placed.TotalCents),
		{"DECRBY", s.key("balance"), strconv.FormatInt(placed.TotalCents, 10)},
		{"SET", orderKey, string(record)},
		{"DEL", s.key("cart")},
		{"INCR", s.key("cart-version")},
	}
	for item, quantity := range items {
		seller, cents := shopper{user: sellers[item]}, strconv.FormatInt(priceCents[item]*quantity, 10)
		commands = append(commands, client.Send(client.Command{"INCRBY", seller.key("balance"), cents}))
	}
	_, err = s.session.Write(ctx, orderKey, commands...)
	return placed, err
}

// count reads a counter that starts at zero.
func count(reply client.Reply) (int64, error) {
	if reply.Missing() {
		return 0, nil
	}
	return reply.Int64()
}

func quantities(reply client.Reply) (map[string]int64, error) {
	fields, err := reply.Map()
	if err != nil {
		return nil, err
	}
	items := make(map[string]int64, len(fields))
	for item, text := range fields {
		if items[item], err = strconv.ParseInt(text, 10, 64); err != nil {
			return nil, err
		}
	}
	return items, nil
}
