package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/homestead-db/homestead/internal/core/directory"
	"github.com/homestead-db/homestead/internal/core/founding"
	"github.com/homestead-db/homestead/internal/node/config"
	"github.com/homestead-db/homestead/internal/storage/folder"
)

var errNoFolder = errors.New("a gateway has no folder")

// RestoreFolders fills some nodes' empty folders with the copies that a folder has under their names, and gives
// them a new founding. They then have nothing to do with the cluster that was copied, nor with its tokens.
// It changes nothing unless all of them can be restored.
func RestoreFolders(ctx context.Context, nodes []*config.Process, from string, id founding.ID, restored func(*config.Process)) error {
	copies := make([]folder.Folder, len(nodes))
	for i, p := range nodes {
		var err error
		if copies[i], err = checkRestore(p, filepath.Join(from, p.Self.Name)); err != nil {
			return fmt.Errorf("%s: %w", p.Self.Name, err)
		}
		switch of := copies[i].Founding; {
		case of == id:
			return fmt.Errorf("%s is already of the founding %v, and a restore needs a new one", copies[i].Dir, id)
		case of != copies[0].Founding:
			return fmt.Errorf("%s and %s are of different foundings, and so not of one backup", copies[0].Dir, copies[i].Dir)
		case slices.ContainsFunc(nodes[:i], func(o *config.Process) bool { return o.Dir == p.Dir }):
			return fmt.Errorf("%s would be filled twice", p.Dir)
		}
	}
	for i, p := range nodes {
		if err := copies[i].Restore(ctx, p.Dir, id); err != nil {
			return fmt.Errorf("%s: %w; empty %s before you try again, and leave out the nodes that are done", p.Self.Name, err, p.Dir)
		}
		noteWhereabouts(p)
		restored(p)
	}
	return nil
}

func checkRestore(p *config.Process, from string) (f folder.Folder, err error) {
	if p.IsGateway() {
		return f, errNoFolder
	}
	if f, err = folder.Check(from, p.Cluster, p.Self); err != nil {
		return f, fmt.Errorf("its copy cannot be used: %w", err)
	} else if !f.HasData {
		return f, fmt.Errorf("%s is no copy of a node's folder; a node that the backup lacks needs only an empty folder", from)
	}
	return f, cmp.Or(checkAllListed(p, from), folder.CheckStopped(from), folder.CheckEmpty(p.Dir))
}

// checkAllListed makes sure that the cluster's description has every node that a folder knows to have data.
func checkAllListed(p *config.Process, from string) error {
	saved, err := os.ReadFile(filepath.Join(from, folder.Directory))
	if err == nil {
		var missing []string
		if missing, err = directory.Unlisted(saved, p.Cluster); len(missing) > 0 {
			return fmt.Errorf("the backup has data on %s, which the cluster's description lacks: list every node of the backup, and run `homestead init` again",
				strings.Join(missing, ", "))
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w; delete %s, as the other nodes have it too", err, filepath.Join(from, folder.Directory))
	}
	return nil
}
