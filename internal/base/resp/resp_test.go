package resp

import (
	"bytes"
	"fmt"
	"math"
	"reflect"
	"strings"
	"testing"
)

var testLimits = Limits{Bytes: 256, Words: 8}

// parseAll feeds a stream to a parser, step bytes at a time.
func parseAll(stream []byte, step int) (requests [][]string, err error) {
	parser := RequestParser{Limits: testLimits}
	var buf []byte
	for len(stream) > 0 {
		n := min(step, len(stream))
		buf, stream = append(bytes.Clone(buf), stream[:n]...), stream[n:]
		for {
			words, size, err := parser.Parse(buf)
			if err != nil {
				return requests, err
			}
			if size == 0 {
				break
			}
			request := []string{}
			for _, word := range words {
				request = append(request, string(word))
			}
			requests, buf = append(requests, request), buf[size:]
		}
		parser.Release()
	}
	return requests, nil
}

var requestCases = []struct{ stream, want string }{
	{"*2\r\n$3\r\nGET\r\n$0\r\n\r\n*1\r\n$4\r\na\r\nb\r\n", `[["GET" ""] ["a\r\nb"]]`},
	{"*0\r\n*-1\r\n\r\n", `[[] [] []]`},
	{"PING\r\n  get \t k\n", `[["PING"] ["get" "k"]]`},
	{`set "a b\x41\n\"" 'it\'s \n' "" x"y z"` + "\r\n", `[["set" "a bA\n\"" "it's \\n" "" "xy z"]]`},
	{"*1\r\n$3\r\nGE", `[]`},
	{"get \"k\r\n", "unbalanced quotes"},
	{"get \"k\"x\r\n", "unbalanced quotes"},
	{"*x\r\n", "invalid multibulk length"},
	{"*-2\r\n", "invalid multibulk length"},
	{"*9\r\n", "limit of 8 words"},
	{"a b c d e f g h i\n", "limit of 8 words"},
	{"*1\r\n:1\r\n", "expected '$'"},
	{"*1\r\n$-1\r\n", "invalid bulk length"},
	{"*1\r\n$9223372036854775807\r\n", "invalid bulk length"},
	{"*1\r\n$250\r\n", "limit of 256 bytes"},
	{"*1\r\n$1\r\nab\r\n", "longer than its stated length"},
	{strings.Repeat("a", 256), "limit of 256 bytes"},
}

func TestRequests(t *testing.T) {
	for _, c := range requestCases {
		for _, step := range []int{1, 3, math.MaxInt} {
			requests, err := parseAll([]byte(c.stream), step)
			got := fmt.Sprintf("%q", requests)
			if err != nil {
				got = err.Error()
			}
			if got != c.want && (err == nil || !strings.Contains(got, c.want)) {
				t.Errorf("%q in steps of %d: got %s, want %s", c.stream, step, got, c.want)
			}
		}
	}
}

// FuzzRequests checks that how a stream is cut up never changes what it means,
// and that what was parsed survives being sent again.
func FuzzRequests(f *testing.F) {
	for _, c := range requestCases {
		f.Add([]byte(c.stream), uint8(0))
	}
	f.Fuzz(func(t *testing.T, stream []byte, step uint8) {
		whole, wholeErr := parseAll(stream, math.MaxInt)
		pieces, piecesErr := parseAll(stream, int(step)+1)
		if !reflect.DeepEqual(whole, pieces) || wholeErr != piecesErr {
			t.Fatalf("whole: %q, %v; in pieces: %q, %v", whole, wholeErr, pieces, piecesErr)
		}
		for _, request := range whole {
			if sent := AppendCommand(nil, request...); len(sent) <= testLimits.Bytes {
				if again, err := parseAll(sent, 1); err != nil || !reflect.DeepEqual(again, [][]string{request}) {
					t.Fatalf("%q came back as %q, %v", request, again, err)
				}
			}
		}
	})
}

var replyCases = []struct {
	encoded []byte
	want    string
}{
	{AppendSimple(nil, "OK"), "OK"},
	{AppendError(nil, "ERR a\r\n+OK"), "-ERR a  +OK"},
	{AppendInt(nil, 7), "7"},
	{AppendInt(nil, 42), "42"},
	{AppendInt(nil, math.MinInt64), "-9223372036854775808"},
	{AppendBulk(nil, []byte("a\r\n")), `"a\r\n"`},
	{AppendText(nil, "hi", true), `"txt:hi"`},
	{AppendNull(nil, false), "nil"},
	{AppendNullArray(nil, false), "nil"},
	{AppendNull(nil, true), "nil"},
	{AppendSet(nil, 0, true), "[]"},
	{AppendCommand(AppendInt(AppendMap(nil, 1, true), 1), "a", "b"), `[1 ["a" "b"]]`},
	{AppendInt(AppendCommand(AppendMap(nil, 1, false), "a"), 2), `[["a"] 2]`},
}

func TestReplies(t *testing.T) {
	for _, c := range replyCases {
		v, size, err := ParseReply(append(bytes.Clone(c.encoded), "+next\r\n"...))
		if err != nil || size != len(c.encoded) || v.String() != c.want {
			t.Errorf("%q: got %s, size %d, %v; want %s", c.encoded, v, size, err, c.want)
		}
		for n := range c.encoded {
			if _, size, err := ParseReply(c.encoded[:n]); size != 0 || err != nil {
				t.Errorf("%q: got size %d, %v; want it incomplete", c.encoded[:n], size, err)
			}
		}
	}
	for _, malformed := range []string{"?\r\n", ":x\r\n", "+a\n", "$1\r\nab\r\n", "*1\r\n$x"} {
		if _, _, err := ParseReply([]byte(malformed)); err == nil {
			t.Errorf("%q was accepted", malformed)
		}
	}
}

func FuzzReplies(f *testing.F) {
	for _, c := range replyCases {
		f.Add(c.encoded)
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		v, size, _ := ParseReply(stream)
		if size == 0 {
			return
		}
		if again, n, err := ParseReply(stream[:size]); n != size || err != nil || again.String() != v.String() {
			t.Fatalf("%s of size %d came back as %s of size %d, %v", v, size, again, n, err)
		}
		if _, n, err := ParseReply(stream[:size-1]); n != 0 || err != nil {
			t.Fatalf("a prefix of %s has size %d, %v", v, n, err)
		}
		for element := range v.Elements() {
			if element.Kind == 0 {
				t.Fatalf("%s lacks an element", v)
			}
		}
	})
}

func BenchmarkParseRequest(b *testing.B) {
	request := AppendCommand(nil, "HSET", "cart:{us-west/u1234567}", "item:17", strings.Repeat("x", 100))
	parser := RequestParser{Limits: testLimits}
	for b.Loop() {
		if _, size, _ := parser.Parse(request); size == 0 {
			b.Fatal("incomplete")
		}
	}
}
