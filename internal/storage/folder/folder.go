// Package folder judges a node's folder by what is in it: whose it is, of which founding and format, and whether its
// store and its log belong together. Whether it is the node's last is for the machine to say: see package marks.
package folder

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/founding"
	"github.com/homestead-db/homestead/internal/sys/atomicfile"
	"github.com/homestead-db/homestead/internal/sys/directio"
)

// The contents of a node's folder.
const (
	Identity     = "identity"
	foundingFile = "founding"
	Store        = "store"
	Log          = "log"
	// A node can start without either of these, and learns them again from its peers.
	Directory = "directory"
	Holders   = "holders" // which instance has each name in the region
	// Scratch is where a restore sorts. Each start deletes it.
	Scratch = "scratch"
)

// formatLine ends a folder's identity. A release refuses one that names a later format than it reads, and quotes it.
// A start writes at least wire.Floor's, so the last release can be put back until the cluster's format has risen.
func formatLine(format wire.Version) string {
	return fmt.Sprintf("format %d, for releases after v0.%[1]d.0: run one of those, and do not empty this folder\n", format)
}

// A Folder is what a start found in a node's.
type Folder struct {
	Dir      string
	identity string
	claimed  bool         // by v0.6.0 or later, and so labelled
	Format   wire.Version // that its identity names, or zero. Any up to 4 is taken for that.
	id       folderID     // zero if it has yet to get one
	Founding founding.ID
	HasData  bool
	alone    string // what had data, if some part of an earlier release's had none

	// Restoring is the founding that RestoreInPlace was giving it, if that did not finish.
	Restoring founding.ID
	// IdentityDamage says what is wrong with that file, if it is damaged. Check has then gone by the labels.
	IdentityDamage string
}

// Check makes sure that a folder is whole, and the node's or nobody's yet. It changes nothing.
// Its identity covers all that gives meaning to the numbers in its data.
func Check(dir string, c *topology.Cluster, self topology.Node) (f Folder, err error) {
	first := fmt.Sprintf("cluster %s with %d shards, node %s\n", c.ID, c.Shards, self.Name) // all that v0.2.0 wrote
	identity := fmt.Sprintf("%sid %d in %s, of the regions %s\n", first, self.ID, c.Regions[self.Region], strings.Join(c.Founded(), " "))
	if c.WasAdded(self.Region) {
		identity += fmt.Sprintf("added as region %d\n", self.Region)
	}

	data, err := os.ReadFile(filepath.Join(dir, Identity))
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !directio.Unreadable(err) {
		return f, err
	}
	saved, _ := ReadFounding(dir) // the labels have it too, and so have the peers
	f = Folder{Dir: dir, identity: identity, Founding: saved.ID}
	if directio.Unreadable(err) {
		f.IdentityDamage = err.Error()
	}
	for format := wire.Oldest; format <= wire.Newest; format++ {
		if string(data) == identity+formatLine(format) {
			f.claimed, f.Format = true, format
		}
	}
	f.Restoring = f.restoringIn(string(data))
	switch found := string(data); {
	case f.claimed || found == "" || f.Restoring != 0:
	case found == identity+formatLine(4):
		f.Format = 4
	case found == first || found == identity || found == identity+formatLine(3):
		f.Format, f.Founding = 4, founding.Inherited // only the old identity shows that it has one
	case f.hasDamagedIdentity(found):
		f.IdentityDamage = fmt.Sprintf("it reads %.256q", found)
		return f, f.checkParts(false)
	case strings.HasPrefix(found, identity):
		return f, fmt.Errorf("%s has %q, which this release cannot read: run the release that wrote it", dir, found[len(identity):])
	default:
		return f, fmt.Errorf("%s holds the data of %q, not of %q: mend the cluster's file, use another folder, or empty this one", dir, withoutFormat(found), identity)
	}
	return f, f.checkParts(len(data) > 0 && !f.claimed)
}

// ShutsOutEarlier reports whether Claim takes the folder from some release that could still use it.
func (f *Folder) ShutsOutEarlier() bool { return f.Format < wire.Floor }

// Claim writes whatever the folder lacks of its founding, its labels and its identity. It must precede all other writes.
func (f *Folder) Claim() error {
	if saved, _ := ReadFounding(f.Dir); saved.ID != f.Founding {
		if err := saveFounding(f.Dir, founding.Record{ID: f.Founding}); err != nil {
			return err
		}
	}
	f.id = cmp.Or(f.id, newFolderID())
	if err := f.label(f.Founding); err != nil || !f.ShutsOutEarlier() {
		return err
	}
	return f.SaveFormat(wire.Floor)
}

func withoutFormat(identity string) string {
	if end := strings.Index(identity, "\nformat "); end >= 0 {
		return identity[:end+1]
	}
	return identity
}

// Every change to a file goes through one of these, at which tests stop the process.
var (
	writeFile  = func(path, text string) error { return atomicfile.WriteDurably(path, []byte(text), 0o600) }
	removeFile = os.Remove
)

// makeFolder is os.MkdirAll, made to outlast a loss of power.
func makeFolder(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := makeFolder(filepath.Dir(filepath.Clean(dir))); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil { // another node may have made a parent meanwhile
		return err
	}
	return atomicfile.SyncEntry(dir)
}

// LogAwaited reports that an earlier release's store was found without a log, which may yet be mounted.
func (f *Folder) LogAwaited() bool { return f.alone == Store }

// SaveFormat has the releases that cannot read a format refuse the folder at their start.
func (f *Folder) SaveFormat(format wire.Version) error {
	return writeFile(filepath.Join(f.Dir, Identity), f.identity+formatLine(format))
}

// MakeParts creates whatever is missing of a folder, its store and its log.
func MakeParts(dir string) error {
	return cmp.Or(makeFolder(filepath.Join(dir, Store)), makeFolder(filepath.Join(dir, Log)))
}
