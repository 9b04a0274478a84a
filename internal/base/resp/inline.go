package resp

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"strings"
)

// MaxInlineBytes bounds a request that is typed as a line of text.
const MaxInlineBytes = 64 << 10

const errQuotes = ProtocolError("unbalanced quotes in request")

// parseInline splits a line into words, which may be quoted as in redis-cli.
func (p *RequestParser) parseInline(buf []byte) (words [][]byte, size int, err error) {
	limit := min(MaxInlineBytes, p.Limits.Bytes)
	line, _, complete := bytes.Cut(buf[:min(len(buf), limit)], []byte{'\n'})
	if !complete {
		if len(buf) >= limit {
			err = ProtocolError(fmt.Sprintf("inline request exceeds the limit of %d bytes", limit))
		}
		return nil, 0, err
	}
	p.words = p.words[:0]
	for rest := line; len(rest) > 0; {
		if isSpace(rest[0]) {
			rest = rest[1:]
			continue
		}
		var word []byte
		if word, rest, err = cutWord(rest); err != nil {
			return nil, 0, err
		}
		if len(p.words) == p.Limits.Words {
			return nil, 0, ProtocolError(fmt.Sprintf("request exceeds the limit of %d words", p.Limits.Words))
		}
		p.words = append(p.words, word)
	}
	return p.words, len(line) + 1, nil
}

// cutWord takes the first word of s. Only a quoted word is copied.
func cutWord(s []byte) (word, rest []byte, err error) {
	i := 0
	for i < len(s) && !isSpace(s[i]) && s[i] != '"' && s[i] != '\'' {
		i++
	}
	word, rest = s[:i:i], s[i:]
	if len(rest) == 0 || isSpace(rest[0]) {
		return word, rest, nil
	}
	quote, rest := rest[0], rest[1:]
	for len(rest) > 0 && rest[0] != quote {
		c, n := unescape(rest, quote)
		word, rest = append(word, c), rest[n:]
	}
	if len(rest) == 0 || len(rest) > 1 && !isSpace(rest[1]) {
		return nil, nil, errQuotes
	}
	return word, rest[1:], nil
}

// unescape returns the first byte that quoted text stands for, and how many
// bytes spell it.
func unescape(s []byte, quote byte) (c byte, n int) {
	if s[0] != '\\' || len(s) == 1 || quote == '\'' && s[1] != '\'' {
		return s[0], 1
	}
	if len(s) >= 4 && s[1] == 'x' {
		var decoded [1]byte
		if _, err := hex.Decode(decoded[:], s[2:4]); err == nil {
			return decoded[0], 4
		}
	}
	if i := strings.IndexByte("nrtba", s[1]); i >= 0 {
		return "\n\r\t\b\a"[i], 2
	}
	return s[1], 2
}

func isSpace(c byte) bool { return c == ' ' || '\t' <= c && c <= '\r' }
