package resp

import (
	"strconv"
	"testing"
)

func TestHeadersOfEveryLength(t *testing.T) {
	for n := int64(-2); n < 12_000; n++ {
		if got, want := string(AppendInt(nil, n)), ":"+strconv.FormatInt(n, 10)+"\r\n"; got != want {
			t.Fatalf("got %q, want %q", got, want)
		}
	}
}

// The verdict is the same whether or not it is told of the strings.
func TestMiscounted(t *testing.T) {
	const text = "$1\r\na\r\n"
	for _, c := range []struct {
		reply   string
		strings int
		wrong   bool
	}{
		{"*0\r\n", 0, false},
		{"*-1\r\n", 0, false},
		{"*2\r\n" + text + text, 2, false},
		{"%1\r\n" + text + text, 2, false},
		{"*2\r\n" + text + ":1\r\n", 1, false},
		{"*1\r\n" + text + text, 2, true},
		{"~3\r\n" + text + text, 2, true},
		{"%2\r\n" + text + text, 2, true},
		{"*1\r\n" + text + ":1\r\n", 1, true},
		{"*2\r\n*2\r\n" + text + text, 2, true},
	} {
		for _, told := range []Strings{{}, {c.strings, c.strings * len(text)}} {
			if Miscounted([]byte(c.reply), told) != c.wrong {
				t.Errorf("told of %v, it misjudges %q", told, c.reply)
			}
		}
	}
}
