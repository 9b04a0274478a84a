package marks

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"

	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/sys/atomicfile"
)

const visitLayout = "machine %x\nvisit %d\nfolder %x\n"

// Visit returns the node's present one, or zero if the machine keeps none.
func (t *Table) Visit() group.MountNumber { return t.visit }

// Stay has the machine keep that visit.
func (t *Table) Stay() {
	if t.stay != nil {
		t.stay()
	}
}

// SetVisit must precede any Load. It takes what keeps the visit, which is called at most once.
func (t *Table) SetVisit(v group.MountNumber, stay func()) { t.visit, t.stay = v, sync.OnceFunc(stay) }

func visitsFolder() (string, error) {
	cache, err := os.UserCacheDir()
	return filepath.Join(cache, "homestead"), err
}

// CheckVisits says why the machine could keep none to a folder. It leaves nothing behind.
func CheckVisits(folder string) error {
	dir, err := visitsFolder()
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
	probe, err := os.CreateTemp(existing, ".probe")
	if err != nil {
		return fmt.Errorf("%s cannot be written: %w", dir, err)
	}
	return errors.Join(probe.Close(), os.Remove(probe.Name()))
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

// Arrive returns the visit that the node with some identity would pay to the folder with some id, and what keeps it.
// That is in the user's cache, where it outlasts a reboot, and is there whatever is mounted as the node's folder.
// If it is lost or damaged, the machine passes for another, which can speak for no folder.
func Arrive(identity string, folder uint64) (v group.MountNumber, stay func() error) {
	dir, err := visitsFolder()
	if err != nil {
		return v, func() error { return err }
	}
	sum := sha256.Sum256([]byte(identity))
	path := filepath.Join(dir, fmt.Sprintf("%x.visit", sum[:16]))
	var last uint64
	saved, _ := os.ReadFile(path)
	if _, err := fmt.Sscanf(string(saved), visitLayout, &v.Machine, &v.Count, &last); err != nil {
		v = group.MountNumber{Machine: rand.Uint64()}
	} else if last == folder {
		return v, func() error { return nil }
	}
	v.Count++
	return v, func() error {
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return err
		}
		return atomicfile.WriteDurably(path, fmt.Appendf(nil, visitLayout, v.Machine, v.Count, folder), 0o600)
	}
}
