package store

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/storage/history"
)

// A store keeps files open beside its cache of tables. TestOpenFilesAreCounted holds these to the truth.
const (
	// filesPerVolume are Pebble's lock, manifest and log, and its handles on the folder.
	filesPerVolume = 8
)

// OpenFiles returns how many files the store keeps open, apart from tables.
func (s *Store) OpenFiles() (files int) {
	for _, v := range s.opened() {
		if v.onDisk.Load() != nil {
			files += filesPerVolume
		}
		for _, sh := range v.banks {
			files += len(sh.files.Load().Files()) + len(sh.outcomes.Load().Files())
		}
	}
	return files
}

// FilesToOpen returns what OpenFiles will, once the store in dir is open and has saved
// an order and a ONCE id in each of some number of replicas.
func FilesToOpen(fs vfs.FS, dir string, replicas int) int {
	const firstHistories = 2
	volumes, histories := 0, 0
	folders, _ := fs.List(dir) // what cannot be listed is reported when it is opened
	for _, folder := range folders {
		if strings.Trim(folder, "0123456789") != "" {
			continue
		}
		volumes++
		names, _ := fs.List(fs.PathJoin(dir, folder))
		for _, name := range names {
			if strings.HasSuffix(name, ".history") || strings.HasSuffix(name, history.StubSuffix) {
				histories++
			}
		}
	}
	return filesPerVolume*max(volumes, replicas) + max(histories, firstHistories*replicas)
}
