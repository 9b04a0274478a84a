package node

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
	"strings"

	"github.com/homestead-db/homestead/internal/core/directory"
	"github.com/homestead-db/homestead/internal/core/founding"
	"github.com/homestead-db/homestead/internal/node/config"
	"github.com/homestead-db/homestead/internal/storage/anchor"
	"github.com/homestead-db/homestead/internal/sys/atomicfile"
)

// unfinishedRestore is a folder's identity while it is being filled, so that no node starts on it.
const unfinishedRestore = "a restore that did not finish"

// restoredParts are what a restore copies. The rest of a folder is written anew, or speaks only of the machines that it ran among.
// v0.4.0 left store.old while it converted a folder.
var restoredParts = []string{storeFolder, storeFolder + ".old", logFolder, directoryFile}

// RestoreFolders fills some nodes' empty folders with the copies that a folder has under their names, and gives
// them a new founding. They then have nothing to do with the cluster that was copied, nor with its tokens.
// It changes nothing unless all of them can be restored.
func RestoreFolders(ctx context.Context, nodes []*config.Process, from string, id founding.ID, restored func(*config.Process)) error {
	copies := make([]folder, len(nodes))
	for i, p := range nodes {
		var err error
		if copies[i], err = checkRestore(p, filepath.Join(from, p.Self.Name)); err != nil {
			return fmt.Errorf("%s: %w", p.Self.Name, err)
		}
		switch of := copies[i].founding; {
		case of == id:
			return fmt.Errorf("%s is already of the founding %v, and a restore needs a new one", copies[i].dir, id)
		case of != copies[0].founding:
			return fmt.Errorf("%s and %s are of different foundings, and so not of one backup", copies[0].dir, copies[i].dir)
		case slices.ContainsFunc(nodes[:i], func(o *config.Process) bool { return o.Dir == p.Dir }):
			return fmt.Errorf("%s would be filled twice", p.Dir)
		}
	}
	for i, p := range nodes {
		if err := restore(ctx, copies[i], p.Dir, id); err != nil {
			return fmt.Errorf("%s: %w; empty %s before you try again, and leave out the nodes that are done", p.Self.Name, err, p.Dir)
		}
		restored(p)
	}
	return nil
}

func checkRestore(p *config.Process, from string) (f folder, err error) {
	if p.IsGateway() {
		return f, errors.New("a gateway has no folder")
	}
	if f, err = checkFolder(from, p.Cluster, p.Self); err != nil {
		return f, fmt.Errorf("its copy cannot be used: %w", err)
	} else if !f.hasData {
		return f, fmt.Errorf("%s is no copy of a node's folder; a node that the backup lacks needs only an empty folder", from)
	}
	saved, err := os.ReadFile(filepath.Join(from, directoryFile))
	if err == nil {
		var missing []string
		if missing, err = directory.Unlisted(saved, p.Cluster); len(missing) > 0 {
			return f, fmt.Errorf("the backup has data on %s, which the cluster's description lacks: list every node of the backup, and run `homestead init` again",
				strings.Join(missing, ", "))
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return f, fmt.Errorf("%w; delete %s, as the other nodes have it too", err, filepath.Join(from, directoryFile))
	}
	return f, cmp.Or(checkStopped(from), checkEmpty(p.Dir))
}

func checkStopped(dir string) error {
	held, err := anchor.Drop(nil, dir)
	if err != nil {
		return err
	}
	return errors.Join(held.Lock(), anchor.CheckUnused(filepath.Join(dir, storeFolder)), held.Close())
}

// checkEmpty allows for a store and a log that are volumes of their own.
func checkEmpty(dir string) error {
	for _, name := range []string{wholeFolder, storeFolder, logFolder} {
		p, err := readPart(dir, name)
		if name == wholeFolder {
			p.data = slices.DeleteFunc(p.data, func(name string) bool { return name == storeFolder || name == logFolder })
		}
		if found := slices.Concat(p.data, p.labels); len(found) > 0 {
			return fmt.Errorf("%s is not empty, as it has %q: stop the node, and move away or delete what is there", p.path, found[0])
		} else if err != nil {
			return err
		}
	}
	return nil
}

func restore(ctx context.Context, copied folder, dir string, id founding.ID) error {
	if err := cmp.Or(makeFolder(filepath.Join(dir, storeFolder)), makeFolder(filepath.Join(dir, logFolder))); err != nil {
		return err
	}
	held, err := anchor.Drop(nil, dir)
	if err != nil {
		return err
	}
	defer func() { _ = held.Close() }()                          // nothing was written through it
	if err := cmp.Or(held.Lock(), checkEmpty(dir)); err != nil { // as a node may have started meanwhile
		return err
	}
	if err := atomicfile.WriteDurably(filepath.Join(dir, identityFile), []byte(unfinishedRestore), 0o600); err != nil {
		return err
	}
	for _, name := range restoredParts {
		from := filepath.Join(copied.dir, name)
		if _, err := os.Lstat(from); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := copyDurably(ctx, from, filepath.Join(dir, name)); err != nil {
			return err
		}
	}
	f := folder{dir: dir, identity: copied.identity, founding: id, alone: copied.alone, claimed: true}
	if err := f.claim(); err != nil {
		return err
	}
	return atomicfile.WriteDurably(filepath.Join(dir, identityFile), []byte(f.identity+format6Line), 0o600)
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
