package event

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/wire"
)

func TestAValueTakesFormat7OnlyIfItHasTo(t *testing.T) {
	cursor := Cursor{{Epoch: 1, Term: 2, Position: 3}}
	whole, part := &Batch{End: cursor, Entries: []Entry{{Point: cursor[0]}}}, &Batch{Entries: []Entry{{Point: cursor[0], Skipped: 4}}}
	if Encode(whole)[0] != 0x86 || !bytes.Equal(Encode(&Source{Cursor: cursor}), Encode(&cursor)) {
		t.Error("a node of format 6 could not read a whole batch, or its cursor")
	}
	if Encode(&Progress{Stragglers: []Stream{{4, 5}}})[0] != 0x87 {
		t.Error("format 6 would drop the stragglers")
	}
	zeros := strings.Repeat("00", 21)
	for want, got := range map[string][]byte{
		"870000" + strings.Repeat("000000"+zeros, 2) + "00010001020300040000": Encode(part),
		"8700000000" + zeros + "010203" + zeros + "040000000000000005":        Encode(&Source{Partial: cursor, Changes: [8]int{4}, Rollback: 5}),
		"8700000000" + zeros + "000000010203" + zeros + "010405060708":        Encode(&Progress{Front: cursor, Stragglers: []Stream{{4, 5}}, Undone: 6, Retold: 7, Stamp: 8}),
		"87000100000000000001": Encode(&Dropped{Feed: 1}),
	} {
		if fmt.Sprintf("%x", got) != want {
			t.Errorf("got %x, want %s", got, want)
		}
	}
}

// These values are stored, so their bytes must stay readable.
func TestEncodingsArePinned(t *testing.T) {
	cursor := Cursor{{Epoch: 1, Term: 2, Position: 3}}
	for want, v := range map[string]wire.Value{
		"8600010102030170":               &Event{Erased, []FeedID{2}, 3, []byte("p")},
		"860001700171010201010163":       &Send{[]byte("p"), []byte("q"), 1, 2, true, [][]byte{[]byte("c")}},
		"8600010102016601012a0304010005": &Catalog{1, []Feed{{2, "f", [][]byte{[]byte("*")}, 3, 4, true, false}}, 5, NeverRaised},
		"86000102030000000000000000000000000000000000000000000109010405": &Progress{cursor, []Scan{{4, 5}}, true, 9, Cursor{}, nil, 0, 0, 0},
	} {
		decoded := reflect.New(reflect.TypeOf(v).Elem()).Interface().(wire.Value)
		if got := fmt.Sprintf("%x", Encode(v)); got != want || Decode(Encode(v), decoded) != nil || !reflect.DeepEqual(decoded, v) {
			t.Errorf("a %T is %s, not %s, and reads as %v", v, got, want, decoded)
		}
	}
}

func TestEveryReleasesNoteOfADroppedFeedIsRead(t *testing.T) {
	for _, text := range []string{"8600010000", "8700010000000102030401", "8700010000000102000000", "87000100000000000001"} {
		var note Dropped
		if stored, _ := hex.DecodeString(text); Decode(stored, &note) != nil || note.Feed != 1 {
			t.Errorf("%s reads as %v", text, note)
		}
	}
}
