package event

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/homestead-db/homestead/internal/base/wire"
)

// These values are stored, so their bytes must stay readable.
func TestEncodingsArePinned(t *testing.T) {
	cursor := Cursor{{Epoch: 1, Term: 2, Position: 3}}
	for want, v := range map[string]wire.Value{
		"8600010102030170":               &Event{Erased, []FeedID{2}, 3, []byte("p")},
		"860001700171010201010163":       &Send{[]byte("p"), []byte("q"), 1, 2, true, [][]byte{[]byte("c")}},
		"8600010102016601012a0304010005": &Catalog{1, []Feed{{2, "f", [][]byte{[]byte("*")}, 3, 4, true, false}}, 5},
		"86000102030000000000000000000000000000000000000000000109010405": &Progress{cursor, []Scan{{4, 5}}, true, 9},
	} {
		decoded := reflect.New(reflect.TypeOf(v).Elem()).Interface().(wire.Value)
		if got := fmt.Sprintf("%x", Encode(v)); got != want || Decode(Encode(v), decoded) != nil || !reflect.DeepEqual(decoded, v) {
			t.Errorf("a %T is %s, not %s, and reads as %v", v, got, want, decoded)
		}
	}
}
