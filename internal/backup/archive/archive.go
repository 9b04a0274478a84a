// Package archive is the layout of a backup in a bucket.
//
// Each shard has generations. A generation is one copy of the shard, and the log of the
// entries after that. It can be read as of any date from its copy's to its log's end.
//
//	backup.json                    which cluster it is of; the only object in plain text
//	shards/N/DATE-ID/parts/N       runs of the copy, each sorted by partition
//	shards/N/DATE-ID/index         where in those each partition is
//	shards/N/DATE-ID/copy          the copy's cursor; a generation counts once this exists
//	shards/N/DATE-ID/log/NAME      a segment of the log, whose name says which entries it has
//	shards/N/DATE-ID/log/~NAME     empty; a journal has entries beyond those segments
//	shards/N/DATE-ID/head          the end of the log, as its last writer knew it
//	shards/N/DATE-ID/erased/NAME   the tombstones of erased users in the copy, or in a segment
//	receipts/N/DATE-ID/END         an end that a writer has reported; the generation must reach it
//	journals/DATE-ID/N             the last minute of all the logs that one process writes
//	hold-MOMENT-DATE               empty; a restore or an export is reading that moment
//
// Two writers of one generation do no harm. Every replica has the same entries, so their segments
// only overlap. Hence an archive needs no lock, and nothing of a bucket but whole objects.
package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/storage/bucket"
)

const rootName = "backup.json"

// An archive is written in its cluster's format, so the previous release reads it until an upgrade is finished.
const (
	firstFormat wire.Version = 6
	// receiptsFormat brought those, and names that say what a segment has.
	receiptsFormat wire.Version = 7
)

// ErrDamaged is wrapped by the errors that say that an object is missing, cut short or changed.
var ErrDamaged = errors.New("the backup is damaged")

// ErrNoBackup says that a bucket has none.
var ErrNoBackup = errors.New("there is no backup at that URL: it has no " + rootName)

// A Mismatch says that a bucket's backup is of another cluster, key or release. Trying again will not help.
type Mismatch string

func (m Mismatch) Error() string { return string(m) }

// An Origin describes the cluster that a backup is of.
type Origin struct {
	Cluster  string   `json:"cluster"`
	Founding string   `json:"founding"`
	Regions  []string `json:"regions"`
	Shards   int      `json:"shards"`
	// Added are the regions after the founding ones. They only name homes, and are no part of the cluster's identity.
	Added []string `json:"added_regions,omitempty"`
	// Heirs has, for each region that has been removed, the one that its users are at home in. It too only names homes.
	Heirs map[string]string `json:"heirs,omitempty"`
	// Format is the one that the cluster writes in, and no part of its identity either.
	Format wire.Version `json:"format"`
}

// AllRegions lists them by number.
func (o *Origin) AllRegions() []string { return slices.Concat(o.Regions, o.Added) }

// HeirOf returns the region that has another's users, which is itself unless it has been removed.
func (o *Origin) HeirOf(region string) string { return cmp.Or(o.Heirs[region], region) }

// Same reports whether two origins are one history of one cluster.
func (o *Origin) Same(other *Origin) bool {
	return o.Cluster == other.Cluster && o.Founding == other.Founding && o.Shards == other.Shards && slices.Equal(o.Regions, other.Regions)
}

// Topology returns the cluster's shape, without its nodes.
func (o *Origin) Topology() *topology.Cluster {
	return &topology.Cluster{ID: o.Cluster, Regions: o.Regions, Shards: o.Shards}
}

type root struct {
	Origin
	Encrypted bool `json:"encrypted"`
	// Seal is the origin again, sealed. It tells a wrong key from damage.
	Seal []byte `json:"seal"`
}

// An Archive is one cluster's backups. Any goroutine may use it.
type Archive struct {
	Origin
	Encrypted bool
	objects
}

// Existing returns a bucket for Open, and not for Create. A folder then needs no marker, as the archive shows that it is mounted.
func Existing(b bucket.Bucket) bucket.Bucket { return bucket.MarkedBy(b, rootName) }

// Open opens an existing archive. The key is nil for one that is not encrypted.
func Open(ctx context.Context, b bucket.Bucket, key []byte) (*Archive, error) {
	data, err := b.Get(ctx, rootName)
	if errors.Is(err, bucket.ErrNotFound) {
		return nil, ErrNoBackup
	} else if err != nil {
		return nil, err
	}
	var r root
	switch err := json.Unmarshal(data, &r); {
	case r.Format > wire.Newest:
		return nil, Mismatch((&wire.VersionError{Found: r.Format}).Error())
	case err != nil || r.Format == 0 || r.Shards < 1 || r.Shards > topology.Slots || len(r.Regions) < 1 || len(r.Regions) > topology.MaxRegions:
		return nil, Mismatch(rootName + " is damaged, or is not Homestead's")
	case r.Encrypted && key == nil:
		return nil, Mismatch("the backup is encrypted, and no key was given, which a command takes as --key-file")
	case !r.Encrypted && key != nil:
		return nil, Mismatch("a key was given, but the backup at that URL is not encrypted")
	}
	a := newArchive(b, key, r.Origin)
	if _, err := a.unseal(rootName, 0, r.Seal); err != nil && r.Encrypted {
		return nil, Mismatch("the key is not the one that the backup was made with, or else " + rootName + " has been changed")
	} else if err != nil {
		return nil, Mismatch(rootName + " has been changed")
	}
	return a, nil
}

// newArchive binds all objects to the origin, so none can pass for another backup's.
func newArchive(b bucket.Bucket, key []byte, origin Origin) *Archive {
	salt := fmt.Appendf(nil, "%q %q %q %d", origin.Cluster, origin.Founding, origin.Regions, origin.Shards)
	a := &Archive{origin, key != nil, objects{bucket: b, key: key, salt: salt}}
	a.format.Raise(origin.Format)
	return a
}

// Create opens a cluster's archive, and starts one if the bucket has none.
func Create(ctx context.Context, b bucket.Bucket, key []byte, origin Origin) (*Archive, error) {
	a, err := Open(ctx, b, key)
	if errors.Is(err, ErrNoBackup) {
		if err = start(ctx, newArchive(b, key, origin)); err == nil {
			a, err = Open(ctx, b, key)
		}
	}
	if err == nil && !a.Same(&origin) {
		return nil, Mismatch(fmt.Sprintf("that URL has the backups of another cluster (%.64q, founding %.64q), so give this one a URL of its own", a.Cluster, a.Founding))
	}
	if err != nil {
		return nil, err
	}
	newHeirs := len(origin.Heirs) >= len(a.Heirs) && len(origin.Added) >= len(a.Added) && !maps.Equal(origin.Heirs, a.Heirs)
	if len(origin.Added) <= len(a.Added) && origin.Format <= a.Format && !newHeirs {
		return a, nil
	} else if len(origin.Added) > len(a.Added) {
		a.Added = origin.Added
	}
	if newHeirs {
		a.Heirs = origin.Heirs
	}
	a.format.Raise(origin.Format)
	return a, a.putRoot(ctx)
}

// Renew is Create again, for a writer whose cluster may have changed since, or whose bucket have been emptied or exchanged.
func (a *Archive) Renew(ctx context.Context, origin Origin) error {
	renewed, err := Create(ctx, a.bucket, a.key, origin)
	if err == nil {
		a.format.Raise(renewed.Format)
	}
	return err
}

func start(ctx context.Context, a *Archive) error {
	if found, err := a.bucket.List(ctx, shardsFolder, ""); err != nil {
		return err
	} else if _, err := a.bucket.Get(ctx, rootName); err == nil { // another node was first
		return nil
	} else if !errors.Is(err, bucket.ErrNotFound) {
		return err
	} else if len(found) > 0 && !a.wrote(ctx, shardsFolder) {
		return Mismatch("that URL has a folder " + shardsFolder + " but no " + rootName + ", so give another")
	}
	return a.putRoot(ctx)
}

func (a *Archive) putRoot(ctx context.Context) error {
	a.Format = a.version()
	text, err := json.MarshalIndent(root{a.Origin, a.Encrypted, a.seal(nil, rootName, 0, nil)}, "", "  ")
	if err != nil {
		return err
	}
	return a.bucket.Put(ctx, rootName, append(text, '\n'))
}

// wrote reports whether a folder has a head or a segment of this archive's, as one does that was emptied while in use.
func (a *Archive) wrote(ctx context.Context, folder string) bool {
	found, _ := a.bucket.List(ctx, folder, "")
	for _, o := range found[max(0, len(found)-8):] {
		switch name := folder + o.Name; {
		case strings.HasSuffix(name, "/") && a.wrote(ctx, name):
			return true
		case o.Name == headName && a.load(ctx, name, new(head)) == nil:
			return true
		case strings.HasSuffix(folder, "/"+logFolder) && a.load(ctx, name, new(segment)) == nil:
			return true
		}
	}
	return false
}
