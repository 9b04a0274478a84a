package server

import "github.com/homestead-db/homestead/internal/redis/resp"

const (
	// lookaheadRequests of a pipeline are announced to the backend at a time.
	lookaheadRequests = 32
	// The extra parsing pays only for small requests.
	lookaheadBytes = 4 << 10
	lookaheadWords = 32
)

// lookAhead tells the backend of the keys that the next requests in buf are likely
// to use: each one's first argument. It returns the size of those requests.
func (c *conn) lookAhead(w *workspace, buf []byte) (covered int) {
	w.scout.Reset(resp.Limits{Bytes: lookaheadBytes, Words: lookaheadWords})
	keys := w.keys[:0]
	for len(keys) < lookaheadRequests && covered < len(buf) && buf[covered] == '*' {
		args, size, _ := w.scout.Parse(buf[covered:])
		if size == 0 {
			break
		}
		if covered += size; len(args) > 1 {
			keys = append(keys, args[1])
		}
	}
	if len(keys) > 1 {
		c.server.options.Backend.Expect(keys)
	}
	w.keys = keys
	return covered
}
