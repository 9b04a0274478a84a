package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/node/config"
	"github.com/homestead-db/homestead/internal/storage/anchor"
	"github.com/homestead-db/homestead/internal/storage/folder"
	"github.com/homestead-db/homestead/internal/storage/latency"
	"github.com/homestead-db/homestead/internal/storage/marks"
	"github.com/homestead-db/homestead/internal/storage/store"
	"github.com/homestead-db/homestead/internal/sys/atomicfile"
)

const storeFolder, logFolder = folder.Store, folder.Log

const (
	segmentBytes = 32 << 20
	// folderInterval is how often a node looks for a part of its folder that is missing.
	folderInterval = 250 * time.Millisecond
)

// openStore claims an earlier release's folder only once all else that a start needs is
// known to be there. Up to then that release can still use it.
func (n *node) openStore(ctx context.Context) (err error) {
	p := n.config
	found, err := n.awaitFolder(ctx)
	if err != nil {
		return err
	}
	if err := checkRestored(found); err != nil {
		return err
	}
	if found.IdentityDamage != "" {
		n.logger.Warn("the folder's identity is damaged, so the node goes by the labels of its store and log", "error", found.IdentityDamage)
	}
	if err := n.checkFounding(found.Founding); err != nil {
		return err
	}
	identity := p.Cluster.ID + " " + n.self.Name
	if n.marks, err = marks.Open(p.Dir, identity, p.Cluster.MaxShards()); err != nil {
		return fmt.Errorf("keeping the marks that tell a crash from an old disk: %w", err)
	}
	if found.ShutsOutEarlier() {
		if err := tryPorts(p.PeerListen, p.ClientListen, p.ClusterListen); err != nil {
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
	n.store, err = store.Open(filepath.Join(p.Dir, storeFolder), store.Options{
		ReplayErasures: command.ReplayErasures,
		FS:             n.disk.FS(), MemoryBytes: p.MemoryBytes, Logger: n.logger, Fatal: world{n}.Fail, Upgrade: layout.UpgradeChunk, Opening: ctx,
		Converting: n.opening.convert, Gauge: latency.NewGauge(n.Now), BorrowedBytes: config.BorrowedMemoryBytes(p.MemoryBytes),
	})
	if err == nil {
		n.openBucket()
	}
	return err
}

// locateFolder gives the marks what tells the folder, and this place, from any other.
func (n *node) locateFolder(identity string) error {
	dir := n.config.Dir
	unnoted := func(err error) {
		n.logger.Warn("cannot note on the machine which folder the node serves from, so it takes no writes if it has an earlier note, "+
			"and otherwise the folder will not count after a reboot: set XDG_CACHE_HOME to a folder outside `dir` that the node can write", "error", err)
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

// awaitFolder tells operators what it is waiting for, while the folder's parts do not belong together.
func (n *node) awaitFolder(ctx context.Context) (folder.Folder, error) {
	p := n.config
	defer n.opening.awaited.Store(nil)
	for {
		var awaited folder.Mismatch
		found, err := folder.Check(p.Dir, p.Cluster, p.Self)
		if !errors.As(err, &awaited) {
			if err == nil && n.opening.awaited.Load() != nil {
				err = Check(p) // which got no further than the parts before
			}
			return found, err
		}
		last := n.opening.awaited.Swap(&awaited)
		if last == nil {
			defer n.answerWithoutFolder()()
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
func (n *node) takeFolder(found folder.Folder) (err error) {
	p := n.config
	store, log := filepath.Join(p.Dir, storeFolder), filepath.Join(p.Dir, logFolder)
	if err := folder.MakeParts(p.Dir); err != nil {
		return err
	}
	if n.anchor, err = anchor.Drop(world{n}.Fail, p.Dir, store, log); err != nil {
		return err
	}
	if err := n.anchor.Lock(); err != nil {
		return err
	}
	if n.folder, err = folder.Check(p.Dir, p.Cluster, p.Self); err != nil || n.folder != found {
		return errors.Join(fmt.Errorf("%s changed while it was being opened", p.Dir), err)
	}
	n.disk.DropBallast()
	n.anchor.Check()
	return n.folder.Claim()
}

// saveFormat has the previous release refuse the folder at its start. Failing that, it stops at the first record that it cannot read.
func (n *node) saveFormat(format wire.Version) {
	n.anchor.Check()
	if err := n.folder.SaveFormat(format); err != nil {
		n.logger.Warn("cannot note the cluster's format in the folder", "error", err)
	}
}
