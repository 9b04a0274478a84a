package load

import (
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/data/rdb"
)

// Redis 8 lowers the count that a new group has read to the count that its stream has added.
func TestAGroupIsMadeOnceItsStreamHasAddedWhatItHasRead(t *testing.T) {
	last := rdb.ID{Millis: 9}
	s := &rdb.StreamValue{
		Entries: []rdb.StreamEntry{{ID: last, Fields: [][]byte{{'f'}, make([]byte, pieceBytes)}}}, LastID: last, EntriesAdded: 9,
		Groups: []rdb.Group{{Name: []byte("g"), LastID: last, EntriesRead: 9}},
	}
	commands := slices.Concat(Pieces(&rdb.Entry{Value: rdb.Value{Type: rdb.Stream, Stream: s}})...)
	counted := slices.IndexFunc(commands, func(c Command) bool { return c[0] == "XSETID" && c[4] == s.EntriesAdded })
	if made := slices.IndexFunc(commands, func(c Command) bool { return c[0] == "XGROUP" }); counted < 0 || made < counted {
		t.Errorf("command %d makes the group, and command %d sets the count", made, counted)
	}
}
