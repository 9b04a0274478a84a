package bucket

import (
	"fmt"
	"sync"

	"github.com/homestead-db/homestead/internal/sys/mountpoint"
)

// A mount remembers the mount point that a folder has been under. Without its file system the
// folder would seem to have lost every object, and new ones would go to the disk beneath.
type mount struct {
	folder string

	mu    sync.Mutex
	point string
}

// check fails until that is mounted again. The mount may be nil.
func (m *mount) check() error {
	if m == nil {
		return nil
	}
	point := mountpoint.Of(m.folder)
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(point) < len(m.point) {
		return fmt.Errorf("%s is no longer mounted, or has failed: mount it again, or restart this process if it is gone for good", m.point)
	}
	m.point = point
	return nil
}
