package driver

// parseUsualReply reads a whole, well-formed answer to one of the commonest requests in one pass,
// where parseAnyReply takes several. For anything else it returns zero, and leaves the reply alone.
//
// Its helpers take an offset and return the next, either of which may be failed.
func parseUsualReply(b []byte, r *Request, reply *Reply) (size int) {
	var (
		token []byte
		at    int
	)
	if needsDo(r) {
		token, at = parseBulk(b, skip(b, 0, "*2\r\n"))
		at = skip(b, at, "*1\r\n")
	}
	switch r.Kind {
	case ReadCart:
		var items []Item
		if items, at = parseCart(b, at, reply.Items); at > 0 {
			reply.Items = items
		}
	case ReadBalance:
		digits, start := parseHeader(b, at, '$')
		balance, end := parseDigits(b, start)
		if end != start+digits+2 {
			return 0
		}
		reply.Balance, at = int64(balance), end
	case ReadOrder:
		order, end := parseBulk(b, at)
		if len(order) == 0 {
			return 0
		}
		reply.Order, at = order, end
	case SetItem, RemoveItem:
		at = max(skip(b, at, ":0\r\n"), skip(b, at, ":1\r\n"))
	default:
		return 0
	}
	if at > 0 {
		reply.Token = token
	}
	return max(at, 0)
}

const failed = -1

func parseCart(b []byte, at int, items []Item) (_ []Item, next int) {
	count, at := parseHeader(b, at, '*')
	for ; count >= 2 && at != failed; count -= 2 {
		digits, name := parseHeader(b, at, '$')
		field, end := parseDigits(b, name)
		if end != name+digits+2 {
			return nil, failed
		}
		var payload []byte
		payload, at = parseBulk(b, end)
		items = append(items, Item{field, payload})
	}
	if count != 0 {
		return nil, failed
	}
	return items, at
}

func skip(b []byte, at int, text string) (next int) {
	if at == failed || at+len(text) > len(b) || string(b[at:at+len(text)]) != text {
		return failed
	}
	return at + len(text)
}

func parseBulk(b []byte, at int) (content []byte, next int) {
	length, start := parseHeader(b, at, '$')
	if start == failed {
		return nil, failed
	}
	if next = skip(b, start+length, "\r\n"); next == failed {
		return nil, failed
	}
	return b[start : start+length : start+length], next
}

// parseHeader reads the line that begins a value of the given kind, if its length is under 10,000.
func parseHeader(b []byte, at int, kind byte) (length, next int) {
	if at == failed || at+len("$0\r\n") > len(b) || b[at] != kind {
		return 0, failed
	}
	if length, next = parseDigits(b, at+1); next > at+len("$9999\r\n") {
		return 0, failed
	}
	return length, next
}

// parseDigits reads a line that is a number.
func parseDigits(b []byte, at int) (n, next int) {
	const most = 18
	if at == failed {
		return 0, failed
	}
	line := b[at:]
	for i, c := range line {
		if c-'0' > 9 {
			if c != '\r' || i == 0 || i > most || i+1 == len(line) || line[i+1] != '\n' {
				break
			}
			return n, at + i + 2
		}
		n = n*10 + int(c-'0')
	}
	return 0, failed
}
