package store

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/storage/history"
	"github.com/homestead-db/homestead/internal/storage/upkeep"
)

// keptSuffix, and a number, ends the name of a folder that only a person deletes.
const keptSuffix = ".differing-"

// SetAside keeps the shard as it was last saved, in a folder beside its own that could take the place of
// that. It takes no room until the shard lets go of the files. Any goroutine may call it, and waits for the disk.
func (sh *Bank) SetAside() (dir string, err error) {
	fs := sh.store.fs
	for n, taken := 1, true; taken; n++ {
		dir = fmt.Sprint(sh.dir, keptSuffix, n)
		if taken, err = exists(fs, dir); err != nil {
			return "", err
		}
	}
	return dir, sh.linkInto(dir)
}

// linkInto makes a new folder of the volume's files, as of its last commit.
func (v *volume) linkInto(dir string) error {
	v.writing.Lock()
	defer v.writing.Unlock()
	fs := v.store.fs
	err := cmp.Or(v.index().Link(dir), fs.MkdirAll(dir, folderMode))
	for _, bank := range v.banks {
		for _, f := range slices.Concat(bank.files.Load().Files(), bank.outcomes.Load().Files()) {
			path := f.Path()
			if f.Remote() != nil {
				path = f.StubPath()
			}
			if there, unknown := exists(fs, path); err == nil && there { // or else that is its damage
				err = vfs.LinkOrCopy(fs, path, fs.PathJoin(dir, fs.PathBase(path)))
			} else {
				err = cmp.Or(err, unknown)
			}
		}
	}
	if _, due := v.debt.Due(); due && err == nil {
		err = upkeep.OpenDebt(fs, fs.PathJoin(dir, purgeFile)).Incur()
	}
	return cmp.Or(err, history.SyncDir(fs, dir), history.SyncDir(fs, fs.PathDir(dir)))
}
