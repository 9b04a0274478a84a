package node

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/homestead-db/homestead/internal/backup"
	"github.com/homestead-db/homestead/internal/backup/restore"
	"github.com/homestead-db/homestead/internal/backup/task"
	"github.com/homestead-db/homestead/internal/redis/server"
	"github.com/homestead-db/homestead/internal/storage/folder"
)

// memoryForEachTask lets a node's tasks take about an eighth of its memory, but one always runs.
const memoryForEachTask = 1 << 30

// newTaskRunner returns nil for a gateway, which has neither replicas nor a disk.
func (n *node) newTaskRunner(ctx context.Context) *task.Runner {
	if n.config.IsGateway() {
		return nil
	}
	scratch := filepath.Join(n.config.Dir, folder.Scratch)
	if err := os.RemoveAll(scratch); err != nil {
		n.logger.Warn("cannot delete what an interrupted restore has left", "error", err)
	}
	kinds := map[string]task.Func{
		backup.CopyTask:   backup.Copier(n.self.Name, streams{n}.Ask),
		restore.ShardTask: restore.ShardRestorer(scratch, n.config.MemoryBytes),
	}
	return task.NewRunner(ctx, kinds, int(min(max(n.config.MemoryBytes/memoryForEachTask, 1), restore.TasksOnANode)))
}

// serveTask carries out the verbs of package task, each with its number of arguments.
func (n *node) serveTask(ctx context.Context, verb string, args [][]byte) ([]byte, error) {
	if !n.opening.done.Load() {
		return nil, n.opening.refusal()
	}
	switch runner := n.backups.tasks; {
	case runner == nil:
		return nil, errors.New("a gateway takes no tasks")
	case verb == task.Start:
		id, err := runner.Start(string(args[0]), string(args[1]), args[2], streams{n}.Origin().Founding, server.Connector(ctx))
		return []byte(id), err
	case verb == task.Poll:
		return runner.Poll(string(args[0]), string(args[1]))
	default:
		return nil, runner.Stop(ctx, string(args[0]))
	}
}
