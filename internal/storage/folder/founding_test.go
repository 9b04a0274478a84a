package folder

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/homestead-db/homestead/internal/core/founding"
)

// A flipped bit must not make a folder a stranger's.
func TestADamagedFoundingCountsAsNone(t *testing.T) {
	dir, want := t.TempDir(), founding.Record{ID: 0x8123456789abcdef, Unfinished: true}
	if err := saveFounding(dir, want); err != nil {
		t.Fatal(err)
	}
	if got, err := ReadFounding(dir); got != want || err != nil {
		t.Fatalf("read %v, %v", got, err)
	}
	for bit := range 8 * len(encodeFounding(want)) {
		data := []byte(encodeFounding(want))
		data[bit/8] ^= 1 << (bit % 8)
		if err := os.WriteFile(filepath.Join(dir, foundingFile), data, 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := ReadFounding(dir); got != (founding.Record{}) || err == nil {
			t.Fatalf("%q was read as %v", data, got)
		}
	}
}
