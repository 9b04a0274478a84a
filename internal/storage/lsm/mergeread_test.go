package lsm

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAMergeReadsLargePiecesOfATable(t *testing.T) {
	content, path := make([]byte, 1<<20+123), filepath.Join(t.TempDir(), "table")
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	random, reads := rand.New(rand.NewPCG(1, 2)), 0
	f := &mergedFile{windowBytes: 64 << 10, open: func() (vfs.File, error) {
		reads++
		return vfs.Default.Open(path)
	}}
	expect := func(offset, length int) {
		got := make([]byte, length)
		n, err := f.ReadAt(got, int64(offset))
		if want := content[offset:min(offset+length, len(content))]; !bytes.Equal(got[:n], want) || (n < length) != errors.Is(err, io.EOF) {
			t.Fatalf("read %d of %d bytes at %d: %v", n, length, offset, err)
		}
	}
	for offset := 0; offset < len(content); offset += 4000 {
		expect(offset, 4000)
	}
	if reads > 20 {
		t.Errorf("it took %d reads", reads)
	}
	for range 100 {
		expect(random.IntN(len(content)), random.IntN(200<<10))
	}
}
