package restore

import (
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/redis/command"
	"github.com/homestead-db/homestead/internal/storage/store"
)

func TestOnlyTheRecordOfASplitCollectionWaitsForOtherPieces(t *testing.T) {
	// In these, m is a member, k a key's record, and K a piece that closes a collection.
	for writes, want := range map[string]string{"mmkk": "mmk k", "kmmk": "kmm K", "mmmmkmk": "mmm m K mk", "kkkmk": "kkk mk", "kkmkk": "kkm K k"} {
		u := new(user)
		for _, kind := range writes {
			u.Writes = append(u.Writes, store.Write{Space: store.Members, Key: []byte("12345678p")})
			if kind == 'k' {
				u.Writes[len(u.Writes)-1] = store.Write{Space: store.Records, Key: command.AppendRecordKey(nil, []byte("k"))}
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
