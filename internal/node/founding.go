package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/founding"
	"github.com/homestead-db/homestead/internal/node/config"
	"github.com/homestead-db/homestead/internal/node/status"
	"github.com/homestead-db/homestead/internal/storage/folder"
	"github.com/homestead-db/homestead/internal/storage/marks"
	"github.com/homestead-db/homestead/internal/transport"
)

// errOutlived ends a gateway's run, so that it starts afresh.
var errOutlived = errors.New("the cluster has been founded again")

// outlive does that, and does not block.
func (n *node) outlive() {
	select {
	case n.evicted <- errOutlived:
	default:
	}
}

// checkFounding refuses a folder, before anything is written to it, if the running cluster is
// of another founding. A node that cannot tell starts, and is then ignored.
func (n *node) checkFounding(id founding.ID) error {
	p := n.config
	if id == 0 {
		return nil
	}
	var witnesses []topology.Node
	for region := range topology.Region(len(p.Cluster.Regions)) {
		nodes := slices.DeleteFunc(slices.Concat(p.Cluster.Nodes, p.Cluster.Newcomers), func(o topology.Node) bool {
			return o.Region != region || o.ID == n.self.ID || o.PeerAddr == ""
		})
		witnesses = append(witnesses, nodes[:min(len(nodes), topology.CellSize)]...)
	}
	options, err := n.peerOptions(func() founding.ID { return id })
	if err == nil && transport.Outnumbered(options, witnesses) {
		err = fmt.Errorf("%s holds the data of another founding (%v) than the running cluster, and is left as it is: "+
			"to go back to that data, stop every node and give each its folder; to join the running cluster, use an empty one", p.Dir, id)
	}
	return err
}

func (n *node) foundingStorage() founding.Storage {
	if n.config.IsGateway() {
		return founding.Storage{Outlived: n.outlive}
	}
	saved, err := folder.ReadFounding(n.config.Dir)
	if err != nil {
		n.logger.Warn("cannot read which founding the folder is of, so taking the other nodes' word", "error", err)
	}
	misplaced, identity := "", n.config.Cluster.ID+" "+n.self.Name
	if saved.ID != 0 {
		noteWhereabouts(n.config)
	} else {
		misplaced = whereElse(n.config)
	}
	noted := marks.LastFounding(identity)
	return founding.Storage{Saved: saved, Noted: noted, HasData: n.folder.HasData, Misplaced: misplaced, Save: func(r founding.Record) {
		n.anchor.Check()
		_ = marks.NoteFounding(n.config.Dir, identity, r) // the node has warned if it can keep no notes
		if err := n.folder.SaveFounding(r); err != nil {
			world{n}.Fail(fmt.Errorf("saving the cluster's founding: %w", err))
		}
		noteWhereabouts(n.config)
		n.founding.Store(uint64(r.ID))
	}}
}

// noteWhereabouts does without a note that cannot be kept, of which the node warns as it starts.
func noteWhereabouts(p *config.Process) {
	_ = marks.NoteWhereabouts(p.Dir, p.Cluster.ID+" "+p.Self.Name)
}

// whereElse says where a node with an empty folder has its data, if its machine shows that the data is only out of sight.
func whereElse(p *config.Process) string {
	last := marks.LastWhereabouts(p.Cluster.ID + " " + p.Self.Name)
	if last.Folder == "" {
		return ""
	} else if last.Unmounted() {
		return fmt.Sprintf("whose volume is not mounted on %q: if that is gone for good, delete %q first", last.Volume, last.Note)
	} else if f, err := folder.Check(last.Folder, p.Cluster, p.Self); err == nil && f.Founding != 0 && f.HasData {
		return fmt.Sprintf("which is %q: mend its `dir`, or delete that folder if its data is not wanted", last.Folder)
	}
	return ""
}

// Founding implements server.Backend.
func (b backend) Founding() founding.ID { return b.host.Founding().ID() }

// Founding implements server.Backend.
func (unopened) Founding() founding.ID { return 0 }

// reportFounding adds the process's founding to its status, and reports whether it has one.
func (n *node) reportFounding(s *status.Node) bool {
	id := n.host.Founding().ID()
	if id != 0 {
		s.Founding = id.String()
	} else if n.config.IsGateway() {
		s.Waiting = append(s.Waiting, status.Wait{For: status.Unreached})
	} else if n.host.Founding().HasData {
		s.Waiting = append(s.Waiting, status.Wait{For: status.Unrecorded})
	} else if where := n.host.Founding().Misplaced; where != "" {
		s.Waiting = append(s.Waiting, status.Wait{For: status.Misplaced + where})
	} else {
		s.Waiting = append(s.Waiting, status.Wait{For: status.Unfounded})
	}
	return id != 0
}

func (n *node) found(ctx context.Context, order func(*founding.Member, func(fresh bool, err error))) ([]byte, error) {
	reply, ended := "The cluster was founded already, so nothing has changed. `homestead status` says whether it waits for anything.", make(chan error, 1)
	n.onHost(func() {
		order(n.host.Founding(), func(fresh bool, err error) {
			if fresh {
				reply = "The cluster is founded."
			}
			ended <- err
		})
	})
	select {
	case err := <-ended:
		return []byte(reply), err
	case <-ctx.Done():
		return nil, fmt.Errorf("the order, which is safe to repeat, has not finished: %w", ctx.Err())
	}
}
