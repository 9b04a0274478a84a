package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/founding"
	"github.com/homestead-db/homestead/internal/redis/command"
	"github.com/homestead-db/homestead/internal/storage/anchor"
	"github.com/homestead-db/homestead/internal/storage/latency"
	"github.com/homestead-db/homestead/internal/storage/marks"
	"github.com/homestead-db/homestead/internal/storage/store"
	"github.com/homestead-db/homestead/internal/sys/atomicfile"
	"github.com/homestead-db/homestead/internal/sys/directio"
)

// The contents of a node's folder.
const (
	identityFile = "identity"
	foundingFile = "founding"
	storeFolder  = "store"
	logFolder    = "log"
	// A node can start without either of these, and learns them again from its peers.
	directoryFile = "directory"
	holdersFile   = "holders" // which instance has each name in the region
)

const (
	segmentBytes = 32 << 20
	// folderInterval is how often a node looks for a part of its folder that is missing.
	folderInterval = 250 * time.Millisecond
)

// openStore converts an earlier release's folder only once all else that a start needs is
// known to be there. Up to then that release can still use it.
func (n *node) openStore(ctx context.Context) (err error) {
	p := n.config
	if _, err := os.ReadFile(filepath.Join(p.Dir, identityFile)); directio.Unreadable(err) {
		n.logger.Warn("the folder's identity is damaged, so the node goes by the labels of its store and log", "error", err)
	}
	found, err := n.awaitFolder(ctx)
	if err != nil {
		return err
	}
	if err := n.checkFounding(found.founding); err != nil {
		return err
	}
	identity := p.Cluster.ID + " " + n.self.Name
	if n.marks, err = marks.Open(p.Dir, identity, p.Cluster.Shards); err != nil {
		return fmt.Errorf("keeping the marks that tell a crash from an old disk: %w", err)
	}
	if !found.claimed {
		if err := tryPorts(p.PeerListen, p.ClientListen); err != nil {
			return err
		}
	}
	if err := n.takeFolder(found); err != nil {
		return err
	}
	if err := n.marks.Inherit(p.Dir, identity, p.PeerListen); err != nil {
		return fmt.Errorf("reading the marks of the node's last folder: %w", err)
	}
	if err := n.locateFolder(identity); err != nil {
		return err
	}
	listed := slices.Collect(maps.Values(addressesOf(p.Cluster)))
	if n.formerAddresses, err = marks.NoteAddresses(p.Dir, identity, listed); err != nil {
		n.logger.Warn("cannot note the peers' addresses on the machine, so change them only one node at a time", "error", err)
	}
	n.store, err = store.Open(filepath.Join(p.Dir, storeFolder), store.Options{
		ReplayErasures: command.ReplayErasures,
		FS:             n.disk.FS(), MemoryBytes: p.MemoryBytes, Logger: n.logger, Fatal: world{n}.Fail, Upgrade: command.UpgradeChunk, Opening: ctx,
		Converting: n.opening.convert, Gauge: latency.NewGauge(n.Now),
	})
	return err
}

// locateFolder gives the marks what tells the folder, and this place, from any other.
func (n *node) locateFolder(identity string) error {
	dir := n.config.Dir
	unnoted := func(err error) {
		n.logger.Warn("cannot note on the machine which folder the node serves from, so after a reboot the folder may not count, "+
			"and a restart of two regions at once then needs an order: set XDG_CACHE_HOME to a folder outside `dir` that the node can write", "error", err)
	}
	// A roster that cannot be kept is as good as any while the marks last, so it is named after those.
	roster, err := marks.OpenRoster(dir, identity, n.marks.Instance, unnoted)
	if n.marks.SetRoster(roster); err != nil {
		unnoted(err)
	}
	files, err := marks.ImprintOf(filepath.Join(dir, logFolder)) // which holds the replicas' notes
	place, unplaced := marks.PlaceOf(dir, roster)
	n.marks.SetImprint(files, place)
	return cmp.Or(err, unplaced)
}

func tryPorts(addresses ...string) error {
	for _, address := range addresses {
		if address == "" {
			continue
		}
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return fmt.Errorf("listening: %w", err)
		}
		_ = listener.Close() // nobody has used it
	}
	return nil
}

// keptFile returns what a small file in the folder holds, and a way to replace that.
func (n *node) keptFile(name string) (saved []byte, save func([]byte)) {
	if n.config.IsGateway() {
		return nil, nil
	}
	path := filepath.Join(n.config.Dir, name)
	saved, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.logger.Warn("cannot read the saved "+name, "error", err)
	}
	return saved, func(data []byte) {
		n.anchor.Check()
		if err := atomicfile.WriteDurably(path, data, 0o600); err != nil {
			n.logger.Warn("cannot save the "+name, "error", err)
		}
	}
}

// A folder's identity ends with a line for its format. Earlier releases refuse one that has it, and quote it.
// A start writes formatLine, so the previous release can be put back until the cluster's format has risen.
const (
	format6Line = "format 6, for releases after v0.6.0: run one of those, and do not empty this folder\n"
	formatLine  = "format 5, for releases after v0.5.0: run one of those, and do not empty this folder\n"
	format4Line = "format 4, for releases after v0.4.0: run one of those, and do not empty this folder\n"
	format3Line = "format 3, for releases after v0.3.0: run one of those, and do not empty this folder\n"
)

// A folder is what a start found in a node's.
type folder struct {
	dir, identity string
	claimed       bool         // so that no release before v0.6.0 can use it
	format        wire.Version // that its identity names, if it is claimed
	id            folderID     // zero if it has yet to get one
	founding      founding.ID
	hasData       bool
	alone         string // what had data, if some part of an earlier release's had none
}

// checkFolder makes sure that a folder is whole, and the node's or nobody's yet. It changes nothing.
// Its identity covers all that gives meaning to the numbers in its data.
func checkFolder(dir string, c *topology.Cluster, self topology.Node) (f folder, err error) {
	first := fmt.Sprintf("cluster %s with %d shards, node %s\n", c.ID, c.Shards, self.Name) // all that v0.2.0 wrote
	identity := fmt.Sprintf("%sid %d in %s, of the regions %s\n", first, self.ID, c.Regions[self.Region], strings.Join(c.Regions, " "))

	data, err := os.ReadFile(filepath.Join(dir, identityFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !directio.Unreadable(err) {
		return f, err
	}
	saved, _ := readFounding(dir) // the labels have it too, and so have the peers
	f = folder{dir: dir, identity: identity, founding: saved.ID}
	switch found := string(data); {
	case found == identity+formatLine:
		f.claimed, f.format = true, 5
	case found == identity+format6Line:
		f.claimed, f.format = true, 6
	case found == "" || found == identity+format4Line:
	case found == first || found == identity || found == identity+format3Line:
		f.founding = founding.Inherited // only the old identity shows that it has one
	case strings.HasPrefix(found, identity):
		return f, fmt.Errorf("%s has %q, which this release cannot read: run the release that wrote it", dir, found[len(identity):])
	default:
		return f, fmt.Errorf("%s holds the data of %q, not of %q: mend the cluster's file, use another folder, or empty this one", dir, withoutFormat(found), identity)
	}
	return f, f.checkParts(len(data) > 0 && !f.claimed)
}

// awaitFolder tells operators what it is waiting for, while the folder's parts do not belong together.
func (n *node) awaitFolder(ctx context.Context) (folder, error) {
	p := n.config
	defer n.opening.awaited.Store(nil)
	for {
		var awaited mismatch
		found, err := checkFolder(p.Dir, p.Cluster, p.Self)
		if !errors.As(err, &awaited) {
			if err == nil && n.opening.awaited.Load() != nil {
				err = Check(p) // which got no further than the parts before
			}
			return found, err
		}
		last := n.opening.awaited.Swap(&awaited)
		if last == nil {
			defer n.answerWhileOpening(0)()
		}
		if last == nil || *last != awaited {
			n.logger.Error("the node takes no part, and has changed nothing", "waiting_for", string(awaited))
		}
		select {
		case <-ctx.Done():
			return found, err
		case <-time.After(folderInterval):
		}
	}
}

// takeFolder claims the folder that was found, and keeps the node to it from then on.
func (n *node) takeFolder(found folder) (err error) {
	p := n.config
	store, log := filepath.Join(p.Dir, storeFolder), filepath.Join(p.Dir, logFolder)
	if err := cmp.Or(makeFolder(store), makeFolder(log)); err != nil {
		return err
	}
	if n.anchor, err = anchor.Drop(world{n}.Fail, p.Dir, store, log); err != nil {
		return err
	}
	if err := n.anchor.Lock(); err != nil {
		return err
	}
	if !found.claimed {
		if err := cmp.Or(anchor.CheckUnused(store), anchor.CheckUnused(store+".old")); err != nil { // where v0.4.0 converts it
			return err
		}
	}
	if n.folder, err = checkFolder(p.Dir, p.Cluster, p.Self); err != nil || n.folder != found {
		return errors.Join(fmt.Errorf("%s changed while it was being opened", p.Dir), err)
	}
	n.disk.DropBallast()
	n.anchor.Check()
	return n.folder.claim()
}

// claim writes whatever the folder lacks of its founding, its labels and its identity.
func (f *folder) claim() error {
	if saved, _ := readFounding(f.dir); saved.ID != f.founding {
		if err := saveFounding(f.dir, founding.Record{ID: f.founding}); err != nil {
			return err
		}
	}
	f.id = cmp.Or(f.id, newFolderID())
	if err := f.label(f.founding); err != nil || f.claimed {
		return err
	}
	return atomicfile.WriteDurably(filepath.Join(f.dir, identityFile), []byte(f.identity+formatLine), 0o600)
}

// saveFormat has the previous release refuse the folder at its start. Failing that, it stops at the first record that it cannot read.
func (n *node) saveFormat(wire.Version) {
	n.anchor.Check()
	if err := atomicfile.WriteDurably(filepath.Join(n.folder.dir, identityFile), []byte(n.folder.identity+format6Line), 0o600); err != nil {
		n.logger.Warn("cannot note the cluster's format in the folder", "error", err)
	}
}

func withoutFormat(identity string) string {
	if end := strings.Index(identity, "\nformat "); end >= 0 {
		return identity[:end+1]
	}
	return identity
}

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
