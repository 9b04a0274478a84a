package folder

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/founding"
	"github.com/homestead-db/homestead/internal/storage/anchor"
	"github.com/homestead-db/homestead/internal/storage/provenance"
)

// A folder up to format 5 names no place, so nothing shows whether it is the node's last or a copy that is out of date.
// No node opens one. An operator picks the folders by giving them a new founding, which shuts out all other copies.

// restoringLayout stands in an identity for the format meanwhile, so that no release starts on the folder.
const restoringLayout = "a restore in place with the founding %016x, which did not finish\n"

func (f *Folder) restoringIn(identity string) (id founding.ID) {
	line, own := strings.CutPrefix(identity, f.identity)
	if _, err := fmt.Sscanf(line, restoringLayout, &id); err != nil || !own || line != fmt.Sprintf(restoringLayout, uint64(id)) {
		return 0
	}
	return id
}

// Used reports whether the folder has been part of a cluster.
func (f *Folder) Used() bool { return f.HasData || f.Founding != 0 || f.Restoring != 0 }

// NeedsRestore reports whether no node may start on the folder before RestoreInPlace.
// If it has labels and has lost its identity, its format is not known. Each replica then judges its own note of a place.
func (f *Folder) NeedsRestore() bool {
	unlabelled := f.HasData && f.id == 0
	early := f.Format < provenance.PlacesSince && (f.Format != 0 || unlabelled)
	return f.Restoring != 0 || f.Used() && early && f.Founding.Format() < provenance.PlacesSince
}

// RestoreInPlace gives a stopped node's folder a new founding, and leaves its data as it is. It goes on from wherever it was stopped.
func (f *Folder) RestoreInPlace(c *topology.Cluster, self topology.Node, id founding.ID) error {
	held, err := anchor.Drop(nil, f.Dir)
	if err != nil {
		return err
	}
	defer func() { _ = held.Close() }() // nothing was written through it
	if err := lockOut(held, f.Dir); err != nil {
		return err
	}
	if now, err := Check(f.Dir, c, self); err != nil || now != *f {
		return errors.Join(fmt.Errorf("%s has changed since it was checked", f.Dir), err)
	}
	if err := writeFile(filepath.Join(f.Dir, Identity), f.identity+fmt.Sprintf(restoringLayout, uint64(id))); err != nil {
		return err
	}
	if err := MakeParts(f.Dir); err != nil {
		return err
	}
	return f.finishRestore(id)
}
