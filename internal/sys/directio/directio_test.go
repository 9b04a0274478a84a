package directio

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func openWriter(t *testing.T) *Writer {
	w, err := NewWriter()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(w.Close)
	return w
}

func TestWritesLandInPlaceWhileTheCollectorRuns(t *testing.T) {
	w, path := openWriter(t), filepath.Join(t.TempDir(), "file")
	f, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	Use(f, true)
	block := func(fill byte) []byte {
		return append(Grow(nil, BlockBytes), bytes.Repeat([]byte{fill}, BlockBytes)...)
	}
	var want []byte
	for fill := range byte(50) {
		err = errors.Join(err, w.Write(f, block(fill)))
		want = append(want, block(fill)...)
		runtime.GC()
	}
	copy(want[3*BlockBytes:], block(0xff))
	if err := errors.Join(err, w.WriteAndSync(f, block(0xff), 3*BlockBytes), f.Close()); err != nil {
		t.Fatal(err)
	}
	if got, err := os.ReadFile(path); !bytes.Equal(got, want) {
		t.Fatalf("the file's %d bytes are not the %d written: %v", len(got), len(want), err)
	}
}

func TestAFailedWriteIsReported(t *testing.T) {
	w, path := openWriter(t), filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	readOnly, err := vfs.Default.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = readOnly.Close() }()
	if err := w.WriteAndSync(readOnly, []byte("data"), 0); !errors.Is(err, syscall.EBADF) {
		t.Fatalf("the write returned %v", err)
	}
}
