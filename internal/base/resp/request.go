package resp

import "fmt"

// A ProtocolError describes input that is malformed. The stream cannot be read
// any further.
type ProtocolError string

func (e ProtocolError) Error() string { return "Protocol error: " + string(e) }

const (
	errBulkLength = ProtocolError("invalid bulk length")
	errBulkEnd    = ProtocolError("bulk string is longer than its stated length")
)

// A LimitError describes a request that is too large. A Skipper can get past it.
type LimitError struct{ ProtocolError }

func exceeds(limit int, unit string) error {
	return LimitError{ProtocolError(fmt.Sprintf("request exceeds the limit of %d %s", limit, unit))}
}

// Limits bound one request.
type Limits struct {
	Bytes int // as sent, with its framing
	Words int // the command's name and its arguments
}

// A RequestParser splits a client's stream into requests.
type RequestParser struct {
	Limits Limits

	words [][]byte
	// A request that arrives in pieces is well formed up to the offset checked,
	// and has missing words after that. Resuming there keeps the work linear.
	checked, missing int
}

// retainedWords bounds the memory that one long request leaves behind.
const retainedWords = 256

// Parse takes one request from the start of buf, and returns its words and its
// size. The words alias buf, and are valid until the next call. A blank request
// has none.
//
// A size of zero means that the request is incomplete. The next call must then
// pass the same bytes, possibly moved, followed by more.
func (p *RequestParser) Parse(buf []byte) (words [][]byte, size int, err error) {
	if len(buf) == 0 {
		return nil, 0, nil
	}
	if buf[0] != '*' {
		return p.parseInline(buf)
	}
	if p.missing > 0 {
		if size, err = p.parseWords(buf, p.checked, p.missing); size == 0 {
			return nil, 0, err
		}
	}
	count, at := parseLength(buf, 1)
	switch {
	case at == incomplete:
		return nil, 0, nil
	case at == malformed:
		return nil, 0, ProtocolError("invalid multibulk length")
	case count > p.Limits.Words:
		return nil, 0, exceeds(p.Limits.Words, "words")
	}
	if size, err = p.parseWords(buf, at, count); size == 0 {
		return nil, 0, err
	}
	return p.words, size, nil
}

// Reset forgets an incomplete request, and sets the limits.
func (p *RequestParser) Reset(limits Limits) { p.Limits, p.missing = limits, 0 }

// Release lets go of the last request, so that an idle parser pins no buffer.
func (p *RequestParser) Release() {
	if cap(p.words) > retainedWords {
		p.words = nil
	}
	clear(p.words[:cap(p.words)])
}

// parseWords collects count bulk strings from the offset at, and returns where
// they end, or zero.
func (p *RequestParser) parseWords(buf []byte, at, count int) (end int, err error) {
	p.words, p.checked, err = appendBulks(p.words[:0], buf, at, count, p.Limits.Bytes)
	if p.missing = count - len(p.words); p.missing > 0 {
		return 0, err
	}
	return p.checked, nil
}

// AppendWords appends those of the request at the start of buf, and returns its size. That is zero if
// the request is incomplete, inline, blank, malformed or past a limit, which are for a RequestParser.
func AppendWords(words [][]byte, buf []byte, limits Limits) (_ [][]byte, size int) {
	if len(buf) == 0 || buf[0] != '*' {
		return words, 0
	}
	count, at := parseLength(buf, 1)
	if at <= incomplete || count < 1 || count > limits.Words {
		return words, 0
	}
	all := len(words) + count
	if words, at, _ = appendBulks(words, buf, at, count, limits.Bytes); len(words) < all {
		return words, 0
	}
	return words, at
}

// appendBulks appends up to count bulk strings from the offset at, and returns where they end.
func appendBulks(words [][]byte, buf []byte, at, count, maxBytes int) (_ [][]byte, next int, err error) {
	for ; count > 0 && at < len(buf); count-- {
		if buf[at] != '$' {
			return words, at, ProtocolError(fmt.Sprintf("expected '$', got %q", buf[at]))
		}
		length, start := parseShortLength(buf[at+1:])
		if start += at + 1; length < 0 {
			length, start = parseLength(buf, at+1)
		}
		if start == incomplete {
			break
		}
		if start == malformed || length < 0 {
			return words, at, errBulkLength
		}
		end := start + length
		if end+2 > maxBytes {
			return words, at, exceeds(maxBytes, "bytes")
		}
		if end+2 > len(buf) {
			break
		}
		if buf[end] != '\r' || buf[end+1] != '\n' {
			return words, at, errBulkEnd
		}
		words = append(words, buf[start:end:end])
		at = end + 2
	}
	return words, at, nil
}

// parseShortLength reads a line of one or two digits, as most are, and returns its size. For any other the length is -1.
func parseShortLength(b []byte) (length, size int) {
	switch {
	case len(b) < 4 || b[0]-'0' > 9:
	case b[1] == '\r' && b[2] == '\n':
		return int(b[0] - '0'), 3
	case b[1]-'0' <= 9 && b[2] == '\r' && b[3] == '\n':
		return int(b[0]-'0')*10 + int(b[1]-'0'), 4
	}
	return -1, 0
}

// What parseLength returns in place of an offset.
const (
	incomplete = 0
	malformed  = -1
)

// parseLength reads the length that starts at the offset at, and returns it
// with the offset of the next line. The only negative length is -1.
func parseLength(buf []byte, at int) (length, next int) {
	const maxDigits = 18 // the sum of a length and an offset cannot overflow
	negative := at < len(buf) && buf[at] == '-'
	if negative {
		at++
	}
	i := at
	for ; i < len(buf) && i-at < maxDigits && buf[i]-'0' <= 9; i++ {
		length = length*10 + int(buf[i]-'0')
	}
	switch {
	case i == len(buf):
		return 0, incomplete
	case i == at || buf[i] != '\r' || negative && length != 1:
		return 0, malformed
	case i+1 == len(buf):
		return 0, incomplete
	case buf[i+1] != '\n':
		return 0, malformed
	case negative:
		return -1, i + 2
	}
	return length, i + 2
}
