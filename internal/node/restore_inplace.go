package node

import (
	"cmp"
	"context"
	"fmt"

	"github.com/homestead-db/homestead/internal/core/founding"
	"github.com/homestead-db/homestead/internal/node/config"
	"github.com/homestead-db/homestead/internal/storage/folder"
	"github.com/homestead-db/homestead/internal/storage/provenance"
)

// RestoreInPlace gives some stopped nodes' folders a new founding, without which those up to format 5 do not open.
// That is the given one, or else the one of an earlier run on these folders, or else drawn.
// It changes nothing unless all of them can be restored. An empty folder needs nothing, and is reported with no founding.
func RestoreInPlace(ctx context.Context, nodes []*config.Process, given, drawn founding.ID, restored func(*config.Process, founding.ID)) (founding.ID, error) {
	var former, begun founding.ID
	folders := make([]folder.Folder, len(nodes))
	for i, p := range nodes {
		f, err := checkInPlace(p, given)
		if err != nil {
			return 0, fmt.Errorf("%s: %w", p.Self.Name, err)
		}
		of, shared := cmp.Or(f.Restoring, f.Founding), &former
		if of.IsRestored() {
			shared = &begun
		}
		if of != 0 && *shared != 0 && of != *shared && (given == 0 || shared == &former) {
			return 0, fmt.Errorf("%s is of the founding %v, and another of these folders is of %v", f.Dir, of, *shared)
		}
		folders[i], *shared = f, cmp.Or(of, *shared)
	}
	id := cmp.Or(given, begun, drawn)
	for i, p := range nodes {
		f := folders[i]
		if err := ctx.Err(); err != nil {
			return 0, err
		} else if !f.Used() {
			restored(p, 0)
			continue
		}
		if f.Restoring != 0 || f.Founding != id {
			if err := f.RestoreInPlace(p.Cluster, p.Self, id); err != nil {
				return 0, fmt.Errorf("%s: %w; run the same command again", p.Self.Name, err)
			}
		}
		noteWhereabouts(p)
		restored(p, id)
	}
	return id, nil
}

// checkInPlace lets a given founding into any folder that may be of a cluster in format 5. One may have been
// restored with the wrong id, or may have heard of the next format just before all nodes stopped.
func checkInPlace(p *config.Process, given founding.ID) (f folder.Folder, err error) {
	if p.IsGateway() {
		return f, errNoFolder
	}
	if f, err = checkFolder(p); err != nil || !f.Used() {
		return f, err
	}
	if !f.NeedsRestore() && !f.Founding.IsRestored() && (given == 0 || f.Founding.Format() >= provenance.PlacesSince) {
		return f, fmt.Errorf("%s opens as it is, so just start its node", p.Dir)
	}
	return f, cmp.Or(checkAllListed(p, p.Dir), folder.CheckStopped(p.Dir))
}
