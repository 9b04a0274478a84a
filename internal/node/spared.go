package node

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/storage/history"
	"github.com/homestead-db/homestead/internal/storage/offload"
	"github.com/homestead-db/homestead/internal/sys/atomicfile"
	"github.com/homestead-db/homestead/internal/sys/tick"
)

// This file tells the bucket's sweep which objects other folders may need: see offload.Origin and offload.Claim.

// Files in the node's folder.
const (
	ownerFile = "bucket-owner"
	claimFile = "bucket-claim"
	// sparedFile lists the objects that only an operator deletes.
	sparedFile = "given-up-objects"
)

// bucketOwner returns the folder's. It draws a new one if the node has started on what may be a copy.
func (n *node) bucketOwner() offload.Owner {
	copied := true
	n.onHost(func() { copied = n.startedOnCopy() })
	return n.takeOwner(copied)
}

// takeOwner also draws one if the saved one cannot be read, as a folder without any passes for the original.
func (n *node) takeOwner(copied bool) (owner offload.Owner) {
	saved, save := n.keptFile(ownerFile)
	_, err := os.Stat(filepath.Join(n.config.Dir, ownerFile))
	if whole := copy(owner[:], saved) == len(owner); copied || !whole && !errors.Is(err, fs.ErrNotExist) {
		_, _ = rand.Read(owner[:]) // never fails
		save(owner[:])
	}
	return owner
}

// startedOnCopy reports whether the node has started on a folder with data that was not known to be the latest. It runs on the host.
func (n *node) startedOnCopy() bool {
	return slices.ContainsFunc(n.host.Cells(), func(c *cell.Cell) bool { return c.Group().MayBeCopy() })
}

func (n *node) bucketClaim() *offload.Claim {
	path := filepath.Join(n.config.Dir, claimFile)
	saved, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.logger.Warn("cannot read the saved "+claimFile, "error", err)
		saved = []byte("unreadable") // a stamp that no claim has, as a folder without any takes over all
	}
	return &offload.Claim{Boot: n.marks.Instance, Saved: saved, Save: func(stamps []byte) error {
		n.anchor.Check()
		return atomicfile.WriteDurably(path, stamps, 0o600)
	}}
}

const unsavedClaim = "cannot save the node's claim on the bucket for history"

// disownClaim saves that the folder is not the latest, as its replicas no longer show that once they have caught up.
func (n *node) disownClaim() {
	if tier := n.store.Tier(); tier != nil {
		if err := tier.Claim.Disown(); err != nil {
			n.logger.Warn(unsavedClaim, "error", err)
		}
	}
}

// tendClaim renews it until ctx ends. Before it is made, the other members may at any time say that the folder has been replaced.
func (n *node) tendClaim(ctx context.Context, tier *offload.Tier) {
	renewedAt, disowned := time.Now(), false
	tick.Every(ctx, folderInterval, func() {
		if !n.opening.done.Load() || n.founding.Load() == 0 {
			return
		}
		due := time.Since(renewedAt) >= offload.ClaimInterval
		ready := due && n.nodesOnceReady() != nil
		if !disowned && !tier.Claim.Made() {
			if n.onHost(func() { disowned = n.startedOnCopy() }); disowned {
				n.disownClaim()
			}
		}
		if due {
			renewedAt = time.Now()
			if err := tier.Renew(ready); err != nil && !errors.Is(err, history.ErrUnavailable) { // of which the tier warns
				n.logger.Warn(unsavedClaim, "error", err)
			}
		}
	})
}

// branchAt returns the one that the node's replica of a slot is on.
func (n *node) branchAt(slot topology.Slot) offload.Branch {
	b := offload.Branch{Named: true, Slot: slot}
	n.onHost(func() {
		for _, c := range n.host.Cells() {
			if n.config.Cluster.SlotsOf(c.Shard()).First == slot {
				b.Since = uint32(max(c.Lanes().RolledBack(), c.Relay().Splits.Own().Arrival.Rollback) / 1000)
			}
		}
	})
	return b
}

// servesBranch reports whether the cluster does. The node may have no replica of the shard, so it asks as sessions would.
func (n *node) servesBranch(b offload.Branch) (bool, error) {
	cluster, since := n.config.Cluster, lane.Date(b.Since)*1000
	for shard, key := range probeKeys(cluster, n.self.Region) {
		if b.Named && cluster.SlotsOf(topology.Shard(shard)).First != b.Slot || !b.Named && key == nil {
			continue
		} else if key == nil {
			return false, errors.New("a new shard has yet to get its slots")
		}
		if later, err := n.rolledBackAfter(key, since+999); later || err != nil {
			return false, err
		}
		if since != 0 {
			return n.rolledBackAfter(key, since-1)
		}
	}
	return since == 0, nil
}

// rolledBackAfter reports whether a key's shard refuses the sessions that began at some date.
func (n *node) rolledBackAfter(key []byte, date lane.Date) (bool, error) {
	ended := make(chan *call.Call, 1)
	backend{n}.Submit(&call.Call{
		Request: call.Request{
			Kind: call.Read, Slot: partition.Slot(key), Partition: key, NoMove: true, Session: lane.Cursor{Begun: date},
			Program: command.Program{Commands: [][][]byte{{[]byte("EXISTS"), key}}},
		},
		Uncounted: true, Done: func(c *call.Call) { ended <- c },
	})
	n.host.Flush()
	select {
	case c := <-ended:
		if refused := bytes.Equal(c.Reply, call.AheadOfData(nil).Reply); refused || c.Outcome == call.Answered && bytes.HasPrefix(c.Reply, []byte(":")) {
			return refused, nil
		}
		return false, fmt.Errorf("a shard does not say whether data was given up: %q", c.Reply)
	case <-time.After(probeTime):
		return false, errors.New("a shard does not say whether data was given up")
	}
}

// listSpared keeps the file that status names.
func (n *node) listSpared(objects []string) {
	saved, save := n.keptFile(sparedFile)
	if list := strings.Join(objects, "\n") + "\n"; len(objects) > 0 && list != string(saved) {
		save([]byte(list))
	} else if len(objects) == 0 {
		if err := os.Remove(filepath.Join(n.config.Dir, sparedFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			n.logger.Warn("cannot delete the list of given-up objects", "error", err)
		}
	}
}

// sparedList returns that file's path, if the node has one.
func (n *node) sparedList() string {
	if len(n.store.Tier().Spared()) == 0 {
		return ""
	}
	return filepath.Join(n.config.Dir, sparedFile)
}
