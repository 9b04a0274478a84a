// Package mountpoint finds where file systems are mounted.
package mountpoint

import "path/filepath"

// Of returns the longest start of a clean, absolute path that is a mount point. The path need not exist.
func Of(path string) string {
	for !Is(path) {
		path = filepath.Dir(path)
	}
	return path
}
