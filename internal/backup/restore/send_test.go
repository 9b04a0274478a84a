package restore

import (
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/store"
)

func TestOnlyTheRecordOfASplitCollectionWaitsForOtherPieces(t *testing.T) {
	// In these, m is a member, k a key's record, and K a piece that closes a collection.
	for writes, want := range map[string]string{"mmkk": "mmk k", "kmmk": "kmm K", "mmmmkmk": "mmm m K mk", "kkkmk": "kkk mk", "kkmkk": "kkm K k"} {
		u := new(user)
		for _, kind := range writes {
			u.Writes = append(u.Writes, store.Write{Space: store.Members, Key: []byte("12345678p")})
			if kind == 'k' {
				u.Writes[len(u.Writes)-1] = store.Write{Space: store.Records, Key: layout.AppendRecordKey(nil, []byte("k"))}
			}
		}
		var got []string
		for _, p := range u.pieces(1<<20, 3) {
			text := ""
			for _, w := range slices.Collect(store.Writes(p.effects)) {
				text += map[store.Space]string{store.Members: "m", store.Records: "k"}[w.Space]
			}
			if p.closes {
				text = strings.ToUpper(text)
			}
			got = append(got, text)
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%s is cut into %v, not %s", writes, got, want)
		}
	}
}

// Chosen users may be restored before an upgrade is finished, and v0.7.0 refuses that note.
func TestOnlyAWholeRestoreLeavesANoteOfAFeed(t *testing.T) {
	feed := &event.Feed{ID: 1, Name: "orders"}
	p := &archive.Partition{Name: partition.Of(feed.Key(0))}
	bank, err := new(archive.Banks).Load(p)
	if err != nil {
		t.Fatal(err)
	}
	var tx store.Tx
	pending := bank.NewPending()
	pending.Begin(&tx, partition.Slot(p.Name))
	new(command.Runner).Run(new(command.RelayProgram(event.Open, feed.Key(0), event.Encode(feed))), &tx, engine.Env{Partition: p.Name}, nil)
	p.Effects = pending.Commit(&tx, 1, nil)
	for want, pattern := range [][]byte{0: []byte("*"), 1: nil} {
		if u := (&job{Options: Options{Pattern: pattern}}).userOf(p); len(u.Writes) != want || u.Unkeyed != want {
			t.Errorf("with the pattern %q, a feed's stream takes %d writes, of which %d have no key", pattern, len(u.Writes), u.Unkeyed)
		}
	}
}
