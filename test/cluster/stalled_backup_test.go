package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/backup/pull"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/storage/bucket/buckettest"
)

func TestRestartedNodesKeepTheirLogsForABackupThatSaysNothing(t *testing.T) {
	w, dir := startWith(t, dev.Options{Shards: 1, Workload: twoNearRegions()}), t.TempDir()
	w.must(os.WriteFile(filepath.Join(dir, "backup.json"), nil, 0o600)) // which no node can open
	w.addToConfigs(fmt.Sprintf("[backup]\nto = %q\n", buckettest.FolderAt(t, dir)))
	w.eventually("the backup's hold", func() error {
		cluster, err := pull.Dial(t.Context(), redis.Options{Addr: w.addrIn(usWest)}, 1)
		if err != nil {
			return err
		}
		defer cluster.Close()
		r, err := cluster.Shard(0).Describe(t.Context())
		if err == nil && (len(r.Holds) == 0 || r.Holds[0].Reader != stream.ScheduledReader) {
			return fmt.Errorf("the holds are %v", r.Holds)
		}
		return err
	})
}
