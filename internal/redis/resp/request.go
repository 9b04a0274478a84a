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
	words := p.words[:0]
	for ; count > 0 && at < len(buf); count-- {
		if buf[at] != '$' {
			return 0, ProtocolError(fmt.Sprintf("expected '$', got %q", buf[at]))
		}
		length, start := parseLength(buf, at+1)
		if start == incomplete {
			break
		}
		if start == malformed || length < 0 {
			return 0, errBulkLength
		}
		end := start + length
		if end+2 > p.Limits.Bytes {
			return 0, exceeds(p.Limits.Bytes, "bytes")
		}
		if end+2 > len(buf) {
			break
		}
		if buf[end] != '\r' || buf[end+1] != '\n' {
			return 0, errBulkEnd
		}
		words = append(words, buf[start:end:end])
		at = end + 2
	}
	p.words, p.checked, p.missing = words, at, count
	if count > 0 {
		return 0, nil
	}
	return at, nil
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
