package store

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/lab/knownbug"
	"github.com/homestead-db/homestead/internal/storage/offload"
)

func TestObjectsOfHistoryAreEncrypted(t *testing.T) {
	readable := false
	newTiered(t, vfs.NewMem(), offload.HomeUsers).bucket.Edit(func(all map[string][]byte) {
		for _, object := range all {
			readable = readable || bytes.Contains(object, []byte(noise(300)[:32]))
		}
	})
	knownbug.Expect(t, "limits-of-trust", func(t testing.TB) {
		if readable {
			t.Error("the bucket has a value in the clear")
		}
	})
}
