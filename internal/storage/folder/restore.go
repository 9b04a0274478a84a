package folder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/founding"
	"github.com/homestead-db/homestead/internal/storage/anchor"
	"github.com/homestead-db/homestead/internal/sys/atomicfile"
)

// unfinishedRestore is a folder's identity while it is being filled, so that no node starts on it.
const unfinishedRestore = "a restore that did not finish"

// restoredParts are what a restore copies. The rest of a folder is written anew, or speaks only of the machines that it ran among.
// v0.4.0 left store.old while it converted a folder.
var restoredParts = []string{Store, Store + ".old", Log, Directory}

// CheckStopped fails if a node is running in a folder.
func CheckStopped(dir string) error {
	held, err := anchor.Drop(nil, dir)
	if err != nil {
		return err
	}
	return errors.Join(lockOut(held, dir), held.Close())
}

// lockOut also finds the releases that locked only their store.
func lockOut(held *anchor.Anchor, dir string) error {
	store := filepath.Join(dir, Store)
	return cmp.Or(held.Lock(), anchor.CheckUnused(store), anchor.CheckUnused(store+".old"))
}

// CheckEmpty fails unless a folder is, or does not exist. It allows for a store and a log that are volumes of their own.
func CheckEmpty(dir string) error {
	for _, name := range []string{wholeFolder, Store, Log} {
		p, err := readPart(dir, name)
		if name == wholeFolder {
			p.data = slices.DeleteFunc(p.data, func(name string) bool { return name == Store || name == Log })
		}
		if found := slices.Concat(p.data, p.labels); len(found) > 0 {
			return fmt.Errorf("%s is not empty, as it has %q: stop the node, and move away or delete what is there", p.path, found[0])
		} else if err != nil {
			return err
		}
	}
	return nil
}

// Restore fills an empty folder with a copy of this one, under a new founding.
func (f *Folder) Restore(ctx context.Context, dir string, id founding.ID) error {
	if err := MakeParts(dir); err != nil {
		return err
	}
	held, err := anchor.Drop(nil, dir)
	if err != nil {
		return err
	}
	defer func() { _ = held.Close() }()                          // nothing was written through it
	if err := cmp.Or(held.Lock(), CheckEmpty(dir)); err != nil { // as a node may have started meanwhile
		return err
	}
	if err := writeFile(filepath.Join(dir, Identity), unfinishedRestore); err != nil {
		return err
	}
	for _, name := range restoredParts {
		from := filepath.Join(f.Dir, name)
		if _, err := os.Lstat(from); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := copyDurably(ctx, from, filepath.Join(dir, name)); err != nil {
			return err
		}
	}
	return Folder{Dir: dir, identity: f.identity, alone: f.alone}.finishRestore(id)
}

// finishRestore writes the identity last, as no node starts on the one that it replaces.
func (f Folder) finishRestore(id founding.ID) error {
	f.Founding, f.Format = id, wire.Newest
	if err := f.Claim(); err != nil {
		return err
	}
	return f.SaveFormat(wire.Newest)
}

// copyDurably follows links, and leaves out labels, and what a file system keeps for itself.
func copyDurably(ctx context.Context, from, to string) error {
	info, err := os.Stat(from)
	if err = cmp.Or(ctx.Err(), err); err != nil {
		return err
	} else if !info.IsDir() {
		return copyFile(from, to)
	}
	p, err := readPart(from, wholeFolder)
	err = cmp.Or(err, makeFolder(to))
	for _, name := range p.data {
		if err == nil {
			err = copyDurably(ctx, filepath.Join(from, name), filepath.Join(to, name))
		}
	}
	if err != nil || len(p.data) == 0 {
		return err
	}
	return atomicfile.SyncEntry(filepath.Join(to, p.data[0]))
}

func copyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer func() { _ = source.Close() }() // it was only read
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Sync(), target.Close())
}
