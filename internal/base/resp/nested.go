package resp

import "fmt"

// Replies that describe the server are rare and deeply nested, so they are
// written as Go values: nil, int, string, or one of these.
type (
	// A List is an array.
	List []any
	// Fields are names and values, alternately.
	Fields []any
	// Flags are a set of statuses.
	Flags []string
	// Text is lines for people.
	Text string
)

// AppendNested appends a reply that is written as a Go value.
func AppendNested(out []byte, value any, resp3 bool) []byte {
	var elements []any
	switch v := value.(type) {
	case nil:
		return AppendNull(out, resp3)
	case int:
		return AppendInt(out, int64(v))
	case string:
		return AppendBulkString(out, v)
	case Text:
		return AppendText(out, string(v), resp3)
	case Flags:
		out = AppendSet(out, len(v), resp3)
		for _, flag := range v {
			out = AppendSimple(out, flag)
		}
	case List:
		out, elements = AppendArray(out, len(v)), v
	case Fields:
		out, elements = AppendMap(out, len(v)/2, resp3), v
	default:
		panic(fmt.Sprintf("resp: %T is not a reply", value))
	}
	for _, element := range elements {
		out = AppendNested(out, element, resp3)
	}
	return out
}
