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
	url := buckettest.Folder(t)
	old := startWith(t, dev.Options{Shards: 1, Workload: twoNearRegions()})
	old.surely(usWest, "HS.DO", "{ann}", "ONCE", "order", "RUN", 3, "DECRBY", "{ann}", 5, 4, "HS.SEND", "INCRBY", "{bob}", 5)
	old.awaitText("[5]", func() string { return old.strongly(usWest, "{bob}", []any{"GET", "{bob}"}) })
	old.expectTool(true, "has every write", "backup", "create", "--no-encrypt", "--to", url, "--addr", old.addrIn(usWest))
	old.surely(usWest, "DEL", "{ann}", "{bob}")
	old.awaitText("0", func() string { return fmt.Sprint(old.do(usWest, "DBSIZE").Val()) })
	b, err := bucket.Open(url)
	old.must(err)
	a, err := archive.Open(t.Context(), b, nil)
	old.must(err)
	for _, founding := range []string{a.Founding, "one from before restore-folders"} {
		a.Founding = founding
		if err := old.restoreThroughOneDoor(a); err == nil || !strings.Contains(err.Error(), "where it reaches the nodes") {
			t.Errorf("with the founding %q, a restore into the emptied cluster gives %v", founding, err)
		}
	}

	w := open(t, devtest.Start(t, dev.Options{Shards: 1, Workload: twoNearRegions()}).ManifestPath())
	a.Cluster = w.cluster.ID // as if it had been founded again with the same files
	w.must(w.restoreThroughOneDoor(a))
	w.expectAll(usWest, "strong", 5, "{bob}")
}
