package backup

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/backup/pull"
	"github.com/homestead-db/homestead/internal/backup/task"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/stream"
)

// A command may have the node with a snapshot store that itself. The command still follows the log, and finishes the generation.

// CopyTask is the kind of that task.
const CopyTask = "copy"

type copyInput struct {
	Origin         archive.Origin
	Shard          topology.Shard
	Snapshot       uint64
	Folder         string
	BytesPerSecond int64
}

type copyProgress struct {
	// So many bytes have been read, which are some share of the snapshot.
	Read  int64
	Share float64
	// These are the Copy's, once it is stored.
	Bytes    int64
	Erasures uint8
}

// Copier returns that task, for a node of some name whose replicas answer through ask.
func Copier(name string, ask func(context.Context, *stream.Request) (*stream.Response, error)) task.Func {
	return func(ctx context.Context, t *task.Task) error {
		var in copyInput
		if err := json.Unmarshal(t.Input, &in); err != nil {
			return err
		} else if !t.Archive.Same(&in.Origin) {
			return errors.New("the node finds another backup at that URL")
		}
		g, err := t.Archive.Begun(in.Shard, in.Folder)
		if err != nil {
			return err
		}
		var p copyProgress
		snapshot := pull.Opened(in.Shard, pull.Replica{Node: pull.Node{Name: name}, Ask: ask, Pace: pull.NewPace(max(in.BytesPerSecond, 1))}, in.Snapshot)
		bytes, err := storeCopy(ctx, snapshot, g, nil, func(bytes int, share float64) {
			p.Read, p.Share = p.Read+int64(bytes), share
			t.Report(p)
		})
		p.Bytes, p.Erasures = bytes, g.Copy.Erasures
		t.Report(p)
		return err
	}
}

// copyOnNode is storeCopy, by the snapshot's node.
func (f *follower) copyOnNode(ctx context.Context, snapshot *pull.Snapshot, g *archive.Generation) (bytes int64, _ error) {
	defer snapshot.Close(ctx)
	var last copyProgress
	err := task.Call[copyProgress]{
		Kind: CopyTask, Input: copyInput{f.archive.Origin, g.Shard, snapshot.ID, g.String(), int64(snapshot.Replica.Pace.Limit())},
		Advanced: func(p copyProgress) error {
			f.copied(int(p.Read-last.Read), p.Share)
			last = p
			return nil
		},
	}.Run(ctx, f.tasks, snapshot.Replica.Node)
	if err != nil {
		return 0, err
	}
	g.Copy.Erasures = last.Erasures
	return last.Bytes, g.RequireIndex(ctx)
}
