package ledger

import (
	"bytes"
	"strconv"
	"strings"
)

// appendOrder appends the content of an account's order.
func (s Shape) appendOrder(b []byte, key uint64, number uint32, stage Stage) []byte {
	if s.JSONOrders {
		return s.appendJSONOrder(b, key, number, stage)
	}
	return appendPayload(b, s.OrderBytes, key, orderPlace+uint8(stage), number)
}

// isOrder reports whether every byte of an order is right.
func (s Shape) isOrder(order []byte, key uint64, number uint32, stage Stage) bool {
	if s.JSONOrders {
		var space [1 << 10]byte
		return bytes.Equal(order, s.appendJSONOrder(space[:0], key, number, stage))
	}
	found, ok := readPayload(order, s.OrderBytes, key, orderPlace+uint8(stage))
	return ok && found == number
}

// readOrder returns an order's stage, if every byte of it is right.
func (s Shape) readOrder(order []byte, key uint64, number uint32, likeliest Stage) (_ Stage, ok bool) {
	for i := range s.FinalStage + 1 {
		if stage := (likeliest + i) % (s.FinalStage + 1); s.isOrder(order, key, number, stage) {
			return stage, true
		}
	}
	return 0, false
}

// catalogueSize is the number of products. A product has the same title and
// price in every order.
const catalogueSize = 1 << 20

// appendJSONOrder appends a JSON object of exactly the shape's size, which must
// leave room for the part before the items. It repeats what a shop's orders do,
// and no more: the names of fields, a few words, and a user's own name and
// address. Everything else is drawn afresh.
func (s Shape) appendJSONOrder(b []byte, key uint64, number uint32, stage Stage) []byte {
	end := len(b) + s.OrderBytes
	order, user := newNoise(key, orderPlace, number), noise(key)

	b = appendHex(append(b, `{"id":"`...), order.next(), 16)
	b = appendHex(b, order.next(), 8)
	b = strconv.AppendUint(append(b, `","placed_at":`...), 1_600_000_000_000+order.below(200_000_000_000), 10)
	status := order.pick(statuses)
	if s.FinalStage != Placed {
		status = stageNames[stage]
	}
	b = append(append(b, `,"status":"`...), status...)
	b = appendName(append(b, `","ship_to":{"name":"`...), &user)
	b = appendName(append(b, ' '), &user)
	b = strconv.AppendUint(append(b, `","street":"`...), 1+user.below(999), 10)
	b = append(append(appendName(append(b, ' '), &user), ' '), user.pick(streets)...)
	b = appendName(append(b, `","city":"`...), &user)
	b = strconv.AppendUint(append(b, `","postcode":"`...), 10_000+user.below(90_000), 10)
	b = append(append(b, `"},"payment":{"method":"`...), user.pick(methods)...)
	b = appendHex(append(b, `","reference":"`...), order.next(), 16)
	b = append(b, `"},"items":[`...)

	const beforeNote, afterNote = `],"note":"`, `"}`
	for separator := ""; ; separator = "," {
		longer := appendItem(append(b, separator...), &order)
		if len(longer)+len(beforeNote)+len(afterNote) > end {
			break
		}
		b = longer
	}
	for b = append(b, beforeNote...); len(b) < end; {
		b = append(append(b, order.pick(remarks)...), ' ')
	}
	return append(b[:end-len(afterNote)], afterNote...)
}

func appendItem(b []byte, order *noise) []byte {
	product := noise(Mix(order.below(catalogueSize)))
	b = appendHex(append(b, `{"sku":"`...), product.next(), 8)
	b = appendName(append(b, `","title":"`...), &product)
	b = append(append(b, ' '), product.pick(qualities)...)
	b = append(append(b, ' '), product.pick(goods)...)
	b = strconv.AppendUint(append(b, `","quantity":`...), 1+order.below(3), 10)
	b = strconv.AppendUint(append(b, `,"cents":`...), 99+product.below(20_000), 10)
	return append(b, '}')
}

// appendName makes up one of about 100,000 proper names.
func appendName(b []byte, n *noise) []byte {
	first := len(b)
	for range 2 + n.below(2) {
		b = append(b, n.pick(syllables)...)
	}
	b[first] -= 'a' - 'A'
	return b
}

func appendHex(b []byte, n uint64, digits int) []byte {
	for range digits {
		b, n = append(b, "0123456789abcdef"[n%16]), n/16
	}
	return b
}

func (n *noise) below(limit uint64) uint64 { return n.next() >> 1 % limit }

func (n *noise) pick(words []string) string { return words[n.next()>>32*uint64(len(words))>>32] }

var (
	stageNames = [...]string{Placed: "placed", Paid: "paid", Shipped: "shipped"}
	statuses   = strings.Fields("delivered delivered delivered delivered shipped paid returned cancelled")
	methods    = strings.Fields("card card card wallet transfer invoice")
	streets    = strings.Fields("Street Road Avenue Lane Drive Way Square Court")
	syllables  = strings.Fields(`al an ar bel ber bro ca chen da del don el en er fa field gar ham han is jo ka kin la
		len li lund ma mi mon na ni o per ra ri ros sa sen son ta ter ton va ver wick ya zo`)
	qualities = strings.Fields(`black blue ceramic classic compact cotton folding glass green grey handmade heavy
		large leather light linen oak organic portable recycled red round slim small soft steel striped vintage
		waterproof white wireless wool`)
	goods = strings.Fields(`apron backpack basket belt blanket boots bottle bowl brush cable candle chair charger clock
		cushion desk frame gloves hammer headphones jacket kettle keyboard knife lamp mat mirror mug notebook pan pen
		planter puzzle rug sandals scarf shelf shirt socks speaker teapot tent towel tray umbrella vase wallet watch`)
	remarks = strings.Fields(`after at back before behind bell birthday box by call code do door evening flat floor for
		fragile friday front garage gate gift home if in it knock leave morning neighbour next no not office out
		please porch receipt reception ring second side thanks the to twice under weekend with wrap`)
)
