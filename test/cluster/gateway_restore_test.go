package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/backup/restore"
	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
	"github.com/homestead-db/homestead/internal/storage/bucket"
	"github.com/homestead-db/homestead/internal/storage/bucket/buckettest"
)

// restoreThroughOneDoor does a whole restore that reaches no node at the address that the cluster gives for it.
func (w world) restoreThroughOneDoor(a *archive.Archive) error {
	const door = "127.0.0.1:1"
	_, err := restore.Run(w.Context(), a, redis.Options{Addr: door, DialerRetries: 1, MaxRetries: -1, Dialer: func(ctx context.Context, network, addr string) (net.Conn, error) {
		if addr != door {
			return nil, errors.New("there is no route")
		}
		return new(net.Dialer).DialContext(ctx, network, w.addrIn(usWest))
	}}, restore.Options{At: archive.Latest, Log: io.Discard})
	return err
}

func TestBehindAGatewayOnlyAClusterThatWasUsedIsRefused(t *testing.T) {
	url, options := buckettest.Folder(t), dev.Options{Shards: 2, Workload: twoNearRegions()}
	old := startWith(t, options)
	old.surely(usWest, "SET", "{bob}", 5)
	old.expectTool(true, "has every write", "backup", "create", "--no-encrypt", "--to", url, "--addr", old.addrIn(usWest))
	b, err := bucket.Open(url)
	old.must(err)
	a, err := archive.Open(t.Context(), b, nil)
	old.must(err)
	expectRefusal := func(w world, why string) {
		w.surely(usWest, "DEL", "{bob}")
		w.awaitText("0", func() string { return fmt.Sprint(w.do(usWest, "DBSIZE").Val()) })
		if err := w.restoreThroughOneDoor(a); err == nil || !strings.Contains(err.Error(), "has been in use") {
			t.Fatalf("a restore into an emptied cluster that %s gives %v", why, err)
		}
	}
	expectRefusal(old, "is the backup's own") // where its tombstones would hide users from other backups

	a.Founding = "one from before restore-folders"
	old.surely(usWest, "HS.DO", "{bob}", "ONCE", "order", "RUN", 2, "INCR", "{bob}")
	expectRefusal(old, "remembers an id")

	w := open(t, devtest.Start(t, options).ManifestPath())
	a.Cluster = w.cluster.ID // as if it had been founded again with the same files
	w.surely(usWest, "HS.DO", "{eve}", "ONCE", "erasure", "RUN", 2, "HS.ERASE", "{eve}")
	w.must(w.restoreThroughOneDoor(a))
	w.expectAll(usWest, "strong", 5, "{bob}")
	expectRefusal(w, "has had a restore")
}
