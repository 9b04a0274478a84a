package marks

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/homestead-db/homestead/internal/sys/atomicfile"
)

func notesFolder() (string, error) {
	cache, err := os.UserCacheDir()
	return filepath.Join(cache, "homestead"), err
}

// CheckNotes says why the machine could keep no notes on a folder. It leaves nothing behind.
func CheckNotes(folder string) error {
	dir, err := notesFolder()
	if err != nil {
		return err
	}
	existing := dir
	for _, err := os.Stat(existing); errors.Is(err, fs.ErrNotExist); _, err = os.Stat(existing) {
		existing = filepath.Dir(existing)
	}
	if inside(existing, folder) || inside(dir, folder) {
		return fmt.Errorf("%s is inside %s, and would go missing with it", dir, folder)
	}
	return atomicfile.Try(dir)
}

// inside follows the links of paths that exist.
func inside(path, folder string) bool {
	resolve := func(path string) string {
		path, _ = filepath.Abs(path) // or else it is empty, and inside nothing
		target, _ := filepath.EvalSymlinks(path)
		return cmp.Or(target, path)
	}
	rest, err := filepath.Rel(resolve(folder), resolve(path))
	return err == nil && filepath.IsLocal(rest)
}

// notePath returns where the machine keeps one kind of note on a node's folder.
func notePath(kind, folder, identity string) (string, error) {
	folder, err := filepath.Abs(folder)
	if err != nil {
		return "", err
	}
	dir, err := notesFolder()
	sum := sha256.Sum256([]byte(folder + "\x00" + identity))
	return filepath.Join(dir, kind, fmt.Sprintf("%x", sum[:16])), err
}

func writeNote(path string, content []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return atomicfile.WriteDurably(path, content, 0o600)
}
