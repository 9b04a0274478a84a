package bucket

import (
	"fmt"
	"path/filepath"
	"sync"

	"github.com/homestead-db/homestead/internal/sys/mountpoint"
)

// A mount remembers the mount point that a folder has been under. Without its file system the
// folder would seem to have lost every object, and new ones would go to the disk beneath.
type mount struct {
	folder string

	mu sync.Mutex
	// point is a start of the folder's path, and target is the mount point once links have been followed.
	point, target string
}

// check fails until that is mounted again. The mount may be nil.
func (m *mount) check() error {
	if m == nil {
		return nil
	}
	m.mu.Lock()
	last := m.target
	m.mu.Unlock()
	point, target := mountpoint.Of(m.folder), mountpoint.Of(resolve(m.folder))
	if target != last && last != "" && !mountpoint.Is(last) {
		return unmounted(last)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(point) < len(m.point) {
		return unmounted(m.point)
	} else if m.point = point; m.target == last { // or else another call has seen more
		m.target = target
	}
	return nil
}

func unmounted(point string) error {
	return fmt.Errorf("%s is no longer mounted, or has failed: mount it again, or restart this process if it is gone for good", point)
}

// resolve follows the links in as much of an absolute path as exists, and drops the rest.
func resolve(path string) string {
	for ; path != filepath.Dir(path); path = filepath.Dir(path) {
		if resolved, err := filepath.EvalSymlinks(path); err == nil {
			return resolved
		}
	}
	return path
}
