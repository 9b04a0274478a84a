package buckettest

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	objects "github.com/homestead-db/homestead/internal/storage/bucket"
)

// Folder returns the URL of an empty bucket in a new folder.
func Folder(t testing.TB) (url string) { return FolderAt(t, t.TempDir()) }

// FolderAt makes a folder a bucket, as an operator would, and returns its URL.
func FolderAt(t testing.TB, dir string) (url string) {
	if err := errors.Join(os.MkdirAll(dir, 0o700), os.WriteFile(filepath.Join(dir, objects.MarkerName), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	return "file://" + dir
}
