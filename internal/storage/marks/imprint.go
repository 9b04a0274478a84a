package marks

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/core/founding"
	"github.com/homestead-db/homestead/internal/storage/provenance"
)

const machineIDFile = "/etc/machine-id"

// PlaceOf sums up where a folder is: its path, the roster that speaks for it, and the machine's id, in case that roster
// is on the folder's own volume. Many containers have no such id, and then the roster alone tells them apart.
func PlaceOf(folder string, r *Roster) (uint64, error) {
	machine, _ := os.ReadFile(machineIDFile)
	folder, err := filepath.Abs(folder)
	return xxhash.Sum64(fmt.Appendf(nil, "%q %q %x", machine, folder, r.ID)), err
}

// SetImprint must precede any Load. It takes the results of ImprintOf and PlaceOf.
func (t *Table) SetImprint(files, place uint64) { t.imprint, t.place = files, place }

// Imprint returns that of the node's folder.
func (t *Table) Imprint() provenance.Imprint {
	return provenance.NewImprint(t.imprint, t.founding, t.place)
}

// Locate says where a folder last served. If it has noted no place, it is from before format 6, or else is new.
// Under the founding of that time it may be any stale copy, and under a later one an operator has restored it.
func (t *Table) Locate(noted provenance.Imprint) provenance.Origin {
	placed, of := noted.Placed(), founding.ID(t.founding)
	switch {
	case !placed && of.Format() < provenance.PlacesSince:
		return provenance.Elsewhere
	case !placed && of.OldestData() < provenance.PlacesSince, noted != provenance.Imprint{} && (!placed || noted.Founding != t.founding):
		return provenance.Copy
	case placed && noted != t.Imprint():
		return provenance.Elsewhere
	}
	return provenance.Here
}
