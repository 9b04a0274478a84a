package clients

import (
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
	"github.com/homestead-db/homestead/internal/lab/knownbug"
)

func TestAGuardTestsTheKeyThatIoredisPrefixes(t *testing.T) {
	if installed == "" {
		t.Skip("HOMESTEAD_TEST_CLIENTS is not set")
	}
	t.Setenv("NODE_PATH", filepath.Join(installed, "node_modules"))
	host, port, _ := net.SplitHostPort(devtest.Start(t, dev.Options{}).Manifest().Nodes[0].Addr)
	output, err := exec.CommandContext(t.Context(), "node", filepath.Join("testdata", "prefix.js"), host, port).Output()
	must(t, err)
	byName, byFunction, _ := strings.Cut(strings.TrimSpace(string(output)), "\n")
	if byName != "first null" {
		t.Errorf("transactions whose guard or send lacked the prefix left %q", byName)
	}
	if byFunction != "null sent kettle" {
		t.Errorf("with FCALL, a guard that must fail, and one that must hold beside a send, left %q", byFunction)
	}
}

func TestGoRedisLeavesADeadNodeIfItSendsOnlyTransactions(t *testing.T) {
	cluster, ctx := devtest.Start(t, dev.Options{}), t.Context()
	nodes := cluster.Manifest().NodesIn(cluster.Manifest().Regions[0])
	client := defaultGoRedis(t, nodes[0].Addr)
	used, err := client.MasterForKey(ctx, "key")
	must(t, err)
	victim := slices.IndexFunc(nodes, func(n dev.ManifestNode) bool { return n.ClusterAddr == used.Options().Addr })
	must(t, cluster.Fault("kill", nodes[victim].Name))
	transact := func(client redis.Cmdable) error {
		_, err := client.TxPipelined(ctx, func(tx redis.Pipeliner) error { return tx.Set(ctx, "key", 1, 0).Err() })
		return err
	}
	await(t, "a new client's transaction", func() bool {
		fresh := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{nodes[(victim+1)%len(nodes)].Addr}})
		defer func() { _ = fresh.Close() }()
		return transact(fresh) == nil
	})
	knownbug.Expect(t, "clients-keep-to-a-dead-node", func(t testing.TB) {
		for range 3 {
			if err = transact(client); err == nil {
				return
			}
		}
		t.Error(err)
	})
}
