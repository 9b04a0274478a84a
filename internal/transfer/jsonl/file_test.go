package jsonl

import (
	"bytes"
	"fmt"
	"math"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/homestead-db/homestead/internal/data/rdb"
)

func read(text string) (entries []rdb.Entry, homes []string, err error) {
	f, err := OpenFile(strings.NewReader(text), int64(len(text)), func(_ []byte, home string) error {
		homes = append(homes, home)
		return nil
	})
	if err == nil {
		err = f.Each(func(item *rdb.Item) error {
			entries = append(entries, item.Entry)
			return nil
		})
	}
	return entries, homes, err
}

// samples returns a key of each type, with some text wherever text can be.
func samples(text string) (entries []rdb.Entry) {
	word, id := []byte(text), func(n uint64) rdb.ID { return rdb.ID{Millis: n, Sequence: math.MaxUint64} }
	for i, v := range []rdb.Value{
		{Type: rdb.String, Text: word},
		{Type: rdb.List, Members: []rdb.Member{{Name: word}, {Name: []byte("a")}, {Name: word}}},
		{Type: rdb.Set, Members: []rdb.Member{{Name: word}, {Name: []byte("a")}}},
		{Type: rdb.SortedSet, Members: []rdb.Member{{Name: word, Score: 0.1 + 1e-17}, {Name: []byte("a"), Score: math.Inf(-1)}, {Name: []byte("b"), Score: math.Inf(1)}}},
		{Type: rdb.Hash, Members: []rdb.Member{{Name: word, Value: word, ExpiresAt: 4e12 + 1}, {Name: []byte("a")}}},
		{Type: rdb.Stream, Stream: &rdb.StreamValue{}},
		{Type: rdb.Stream, Stream: &rdb.StreamValue{
			Entries: []rdb.StreamEntry{{ID: id(1), Fields: [][]byte{word, word}}}, LastID: id(9), EntriesAdded: 1,
			Groups: []rdb.Group{{Name: word, LastID: id(2), EntriesRead: -1, Consumers: []rdb.Consumer{{Name: word}}, Pending: []rdb.Pending{{ID: id(1), DeliveredAt: 7, Deliveries: 3}}}},
		}},
	} {
		entries = append(entries, rdb.Entry{Key: fmt.Append(nil, text, i), ExpiresAt: int64(i%2) * (4e12 + 7), Value: v})
	}
	return entries
}

func FuzzWhatIsWrittenIsRead(f *testing.F) {
	for _, text := range []string{"", "Åsa <7>\n\"\\ \u2028 \U0001f337", "\ufffd", "\xff\x00", "12"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if text == "a" || text == "b" { // which the samples would have twice
			return
		}
		var out bytes.Buffer
		want := samples(text)
		for i := range want {
			if err := Write(&out, &want[i], "eu"); err != nil {
				t.Fatal(err)
			}
		}
		got, homes, err := read(out.String())
		if err != nil || len(got) != len(want) {
			t.Fatalf("%s gives %d keys, and %v", &out, len(got), err)
		}
		for i, e := range got {
			if !bytes.Equal(e.Key, want[i].Key) || e.ExpiresAt != want[i].ExpiresAt || !e.Equal(&want[i].Value) || homes[i] != "eu" {
				t.Errorf("got %+v, want %+v", e, want[i])
			}
		}
	})
}

func TestLinesAreReadAsPeopleSaveThem(t *testing.T) {
	const first, second = `{"key":"a","type":"hash","value":{"n":12345678901234567890.50,"ok":true}}`, `{"key":"Åsa","type":"string","value":"x","expires_at":"2100-01-01T01:00:00+01:00","home":null}`
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(first + "\r\n" + second + "\r\n")
	for _, text := range []string{
		first + "\n" + second,
		"\ufeff\r\n" + first + " \r\n\r\n" + second + "\r\n\r\n",
		strings.NewReplacer(`,"`, ",\n  \"", `":`, `": `).Replace(first + "\n" + second),
		wide,
	} {
		got, _, err := read(text)
		if err != nil || len(got) != 2 {
			t.Fatalf("%q gives %v and %v", text, got, err)
		}
		if m := got[0].Members; string(m[0].Value) != "12345678901234567890.50" || string(m[1].Value) != "true" || string(got[1].Key) != "Åsa" || got[1].ExpiresAt != 4102444800000 {
			t.Errorf("%q gives %v", text, got)
		}
	}
}

var badLines = map[string]string{
	`{"key":"k","type":"string","value":"x"`:   "cut short",
	`{"key":"k","type":"string","value":"x",}`: "invalid character '}'",
	`{'key':'k'}`:                           "invalid character",
	`Exported 2 keys`:                       "invalid character 'E'",
	`7`:                                     `want an object with "key"`,
	`null`:                                  `no "key"`,
	`{"Item":{"pk":{"S":"a"}}}`:             `unknown field "Item"; want an object with "key", "type" and "value"`,
	`{"key":7,"type":"string","value":"x"}`: `"key" cannot be a JSON number`,
	`{"key":"first","type":"string","value":"x"}`:                                                                           `"first" is on an earlier line too`,
	`{"key":"k","type":"string"}`:                                                                                           `no "value"`,
	`{"key":"k","value":"x"}`:                                                                                               `its "type" is "", and must be`,
	`{"key":"k","type":"string","value":null}`:                                                                              "want a string or a number, not null",
	"{\"key\":\"k\",\"type\":\"string\",\"value\":\"\xc5sa\"}":                                                              "not UTF-8",
	`{"key":"k","type":"string","value":"\ud83c"}`:                                                                          "surrogate",
	`{"key":"k","type":"string","value":"x","encoding":"base64"}`:                                                           "not Base64",
	`{"key":"k","type":"string","value":"x","encoding":"hex"}`:                                                              `can only be "base64"`,
	`{"key":"k","type":"string","value":"x","expire_at":"2100-01-01T00:00:00Z"}`:                                            `unknown field "expire_at"`,
	`{"key":"k","type":"string","value":"x","expires_at":4102444800}`:                                                       `"expires_at" cannot be a JSON number`,
	`{"key":"k","type":"string","value":"x","expires_at":"2100-01-01 00:00"}`:                                               "want a date with its zone",
	`{"key":"k","type":"hash","value":{"a":{"S":"x"}}}`:                                                                     "tojson",
	`{"key":"k","type":"hash","value":["a","b"]}`:                                                                           "want an object for a hash",
	`{"key":"k","type":"hash","value":{"a":1},"fields_expire_at":{"b":""}}`:                                                 `"b", which is no field`,
	`{"key":"k","type":"set","value":["a"],"fields_expire_at":{"a":""}}`:                                                    "only a hash",
	`{"key":"k","type":"list","value":[]}`:                                                                                  "cannot be empty",
	`{"key":"k","type":"set","value":["1",1]}`:                                                                              `"1" twice`,
	`{"key":"k","type":"zset","value":[{"member":"a","score":"nan"}]}`:                                                      "want a score",
	`{"key":"k","type":"zset","value":[{"score":1}]}`:                                                                       "a member is missing",
	`{"key":"k","type":"stream","value":null}`:                                                                              "for a stream",
	`{"key":"k","type":"stream","value":{"entries":[{"id":"*"}]}}`:                                                          "want an ID",
	`{"key":"k","type":"stream","value":{"entries":[{"id":"1-0","fields":["a"]}]}}`:                                         "in turn",
	`{"key":"k","type":"stream","value":{"entries":[{"id":"0-0","fields":[1,2]}]}}`:                                         "is not after",
	`{"key":"k","type":"stream","value":{"groups":[{"name":"g","last_id":"0-0","pending":[{"id":"1-0","consumer":"c"}]}]}}`: `not among "consumers"`,
}

func TestABadLineIsNamed(t *testing.T) {
	for line, want := range badLines {
		_, _, err := read(`{"key":"first","type":"string","value":""}` + "\r\n\r\n" + line)
		if err == nil || !strings.HasPrefix(err.Error(), "line 3: ") || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v, want %s", line, err, want)
		}
	}
	for text, want := range map[string]string{"": "not JSON lines", "\x1f\x8b": "not JSON lines", " [{}]": "jq -c"} {
		if _, _, err := read(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %s", text, err, want)
		}
	}
}

func FuzzALineThatIsTakenCanBeRestored(f *testing.F) {
	for line := range badLines {
		f.Add(line)
	}
	for _, e := range samples("x") {
		var out strings.Builder
		_ = Write(&out, &e, "")
		f.Add(out.String())
	}
	f.Fuzz(func(t *testing.T, line string) {
		entries, _, _ := read(line)
		for _, e := range entries {
			if v, err := rdb.ParsePayload(rdb.AppendPayload(nil, &e.Value), rdb.AnySize); err != nil || !v.Equal(&e.Value) {
				t.Errorf("%s becomes %+v, and %v", line, v, err)
			}
		}
	})
}
