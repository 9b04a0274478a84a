package server

import (
	"fmt"

	"github.com/homestead-db/homestead/internal/redis/resp"
)

// Replies that describe the server are rare and deeply nested, so they are
// written as Go values: nil, int, string, or one of these.
type (
	list   []any
	fields []any    // names and values, alternately
	flags  []string // a set of statuses
	text   string   // lines for people
)

func (c *conn) replyWith(value any) error { return c.reply(appendValue(c.work.out, value, c.resp3)) }

func appendValue(out []byte, value any, resp3 bool) []byte {
	var elements []any
	switch v := value.(type) {
	case nil:
		return resp.AppendNull(out, resp3)
	case int:
		return resp.AppendInt(out, int64(v))
	case string:
		return resp.AppendBulkString(out, v)
	case text:
		return resp.AppendText(out, string(v), resp3)
	case flags:
		out = resp.AppendSet(out, len(v), resp3)
		for _, flag := range v {
			out = resp.AppendSimple(out, flag)
		}
	case list:
		out, elements = resp.AppendArray(out, len(v)), v
	case fields:
		out, elements = resp.AppendMap(out, len(v)/2, resp3), v
	default:
		panic(fmt.Sprintf("server: %T is not a reply", value))
	}
	for _, element := range elements {
		out = appendValue(out, element, resp3)
	}
	return out
}
