// Package jsonl writes and reads keys as JSON lines, which are what `homestead export` gives by default.
package jsonl

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/data/rdb"
)

// A line has a value of any type as it is written, and as it is read one that has yet to be parsed.
type line[V any] struct {
	Key       string `json:"key"`
	Partition string `json:"partition"`
	Home      string `json:"home"`
	Type      string `json:"type"`
	ExpiresAt string `json:"expires_at,omitempty"`
	Encoding  string `json:"encoding,omitempty"`
	Value     V      `json:"value"`
	// FieldsExpireAt has those of a hash's that do.
	FieldsExpireAt map[string]string `json:"fields_expire_at,omitempty"`
}

// Write writes a key, whose partition has some home. It gives text as it is. JSON has no other bytes, so if a key has any, all its strings are in Base64.
func Write(out io.Writer, e *rdb.Entry, home string) error {
	binary := false
	l := lineOf(e, func(b []byte) string {
		binary = binary || !utf8.Valid(b)
		return string(b)
	})
	if binary {
		l = lineOf(e, base64.StdEncoding.EncodeToString)
		l.Encoding = "base64"
	}
	if l.Home = home; e.ExpiresAt != 0 {
		l.ExpiresAt = date(e.ExpiresAt)
	}
	encoder := json.NewEncoder(out)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(l)
}

// date gives none later than the last that RFC 3339 has.
func date(unixMillis int64) string {
	const endOf9999 = 253402300799999
	return time.UnixMilli(min(unixMillis, endOf9999)).UTC().Format("2006-01-02T15:04:05.000Z")
}

type scored struct {
	Member string `json:"member"`
	Score  any    `json:"score"`
}

func lineOf(e *rdb.Entry, text func([]byte) string) line[any] {
	l := line[any]{Key: text(e.Key), Partition: text(partition.Of(e.Key)), Type: e.Type.String()}
	switch e.Type {
	case rdb.String:
		l.Value = text(e.Text)
	case rdb.Hash:
		fields := make(map[string]string, len(e.Members))
		l.FieldsExpireAt = map[string]string{}
		for _, m := range e.Members {
			if fields[text(m.Name)] = text(m.Value); m.ExpiresAt != 0 {
				l.FieldsExpireAt[text(m.Name)] = date(m.ExpiresAt)
			}
		}
		l.Value = fields
	case rdb.SortedSet:
		l.Value = each(e.Members, func(m rdb.Member) scored {
			if math.IsInf(m.Score, 0) { // which JSON lacks
				return scored{text(m.Name), strings.ToLower(strings.TrimPrefix(fmt.Sprint(m.Score), "+"))}
			}
			return scored{text(m.Name), m.Score}
		})
	case rdb.Stream:
		l.Value = streamOf(e.Stream, text)
	default:
		l.Value = each(e.Members, func(m rdb.Member) string { return text(m.Name) })
	}
	return l
}

func streamOf(s *rdb.StreamValue, text func([]byte) string) any {
	type object = map[string]any
	return object{
		"last_id": s.LastID.String(),
		"entries": each(s.Entries, func(e rdb.StreamEntry) object { return object{"id": e.ID.String(), "fields": each(e.Fields, text)} }),
		"groups": each(s.Groups, func(g rdb.Group) object {
			return object{
				"name": text(g.Name), "last_id": g.LastID.String(),
				"consumers": each(g.Consumers, func(c rdb.Consumer) string { return text(c.Name) }),
				"pending": each(g.Pending, func(p rdb.Pending) object {
					return object{"id": p.ID.String(), "consumer": text(g.Consumers[p.Consumer].Name), "delivered_at": date(p.DeliveredAt), "deliveries": p.Deliveries}
				}),
			}
		}),
	}
}

func each[From, To any](items []From, convert func(From) To) []To {
	all := make([]To, len(items))
	for i, item := range items {
		all[i] = convert(item)
	}
	return all
}
