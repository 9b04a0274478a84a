package clients

import (
	"context"
	"fmt"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
)

const wallets = "wallet:*"

// A scan returns the keys that it met.
type scan func(context.Context) ([]string, error)

// A node is added, and takes leads while the clients scan by the maps that they got before.
func TestAClusterClientsScanGivesEachKeyOnceOrIsRefused(t *testing.T) {
	cluster := devtest.Start(t, dev.Options{})
	region := cluster.Manifest().Regions[2]
	must(t, cluster.Fault("spawn", region))
	nodes := cluster.Manifest().NodesIn(region)
	addr, witness := nodes[0].Addr, connectGoRedis(t, nodes[0].Addr, false)
	want := writeWallets(t, witness, region)

	for name, refused := range scansByName(t, addr, "") {
		if keys, err := refused(t.Context()); !strings.Contains(fmt.Sprint(keys, err), "client name is 'scanner'") {
			t.Errorf("without the name, %s gave %d keys and %v", name, len(keys), err)
		}
	}
	scans := scansByName(t, addr, "scanner")
	if scripts := scripts(t, "scan"); scripts != nil {
		scans["ioredis"] = scriptedScan(t, addr, scripts["ioredis"])
		maps.Copy(scans, redisPyScans(t, addr, scripts["redis-py"]))
	}

	expectEachOnce(t, "at the start", scans, want)
	awaitReady(t, nodes[3])
	if output, err := exec.Command(devtest.Binary(t), "nodes", "add", nodes[3].Name, "--addr", addr).CombinedOutput(); err != nil {
		t.Fatalf("nodes add: %v\n%s", err, output)
	}
	await(t, "the new node to lead", func() bool {
		expectEachOnce(t, "as leads move", scans, want)
		return leads(t, witness, nodes[3])
	})
	expectEachOnce(t, "with a node added", scans, want)
}

// The client's node is killed, so that one of its spares becomes the primary, and then returns as a spare.
func TestRedisPyScansEachKeyOnceWithoutClusterPorts(t *testing.T) {
	script := scripts(t, "scan")["redis-py"]
	if script == nil {
		t.Skip("needs redis-py")
	}
	cluster := devtest.Start(t, dev.Options{NoClusterPorts: true})
	region := cluster.Manifest().Regions[2]
	nodes := cluster.Manifest().NodesIn(region)
	witness := connectGoRedis(t, nodes[2].Addr, false)
	want := writeWallets(t, witness, region)
	awaitLeaders := func(leading ...dev.ManifestNode) {
		await(t, "the leads to spread", func() bool {
			return !slices.ContainsFunc(leading, func(n dev.ManifestNode) bool { return !leads(t, witness, n) })
		})
	}
	awaitLeaders(nodes...)
	scans := redisPyScans(t, nodes[0].Addr, script)
	expectEachOnce(t, "at the start", scans, want)

	delete(scans, "redis-py with one") // which keeps to the node that it has picked
	must(t, cluster.Fault("kill", nodes[0].Name))
	await(t, "other leaders", func() bool {
		keys, err := iterate(t.Context(), witness)
		return err == nil && len(keys) == len(want) && !leads(t, witness, nodes[0])
	})
	expectEachOnce(t, "with its node dead", scans, want)

	must(t, cluster.Fault("start", nodes[0].Name))
	awaitLeaders(nodes...)
	expectEachOnce(t, "with that node back", scans, want)
}

func writeWallets(t *testing.T, client redis.Cmdable, region string) (keys []string) {
	for i := range 50 {
		key := fmt.Sprintf("wallet:{%s/%02d}", region, i)
		await(t, "a write", func() bool { return client.Set(t.Context(), key, 0, 0).Err() == nil })
		keys = append(keys, key)
	}
	return keys
}

func leads(t *testing.T, witness redis.UniversalClient, node dev.ManifestNode) bool {
	return strings.Contains(fmt.Sprint(witness.Do(t.Context(), "HS.LAYOUT").Val()), strings.Replace(node.Addr, ":", " ", 1)+" ")
}

func expectEachOnce(t *testing.T, when string, scans map[string]scan, want []string) {
	t.Helper()
	for name, scan := range scans {
		keys, err := scan(t.Context())
		if slices.Sort(keys); err != nil || !slices.Equal(keys, want) {
			t.Fatalf("%s, %s gave %d of %d keys and %v: %v", when, name, len(keys), len(want), err, keys)
		}
	}
}

func redisPyScans(t *testing.T, addr string, script []string) map[string]scan {
	scans := map[string]scan{}
	for _, way := range []string{"all", "one", "asyncio"} {
		scans["redis-py with "+way] = scriptedScan(t, addr, script, "SCAN_WITH="+way)
	}
	return scans
}

// scansByName returns those of the libraries that see several masters, unless they have the name.
func scansByName(t *testing.T, addr, name string) map[string]scan {
	goRedis := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{addr}, ClientName: name})
	t.Cleanup(func() { _ = goRedis.Close() })
	other, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{addr}, ClientName: name})
	must(t, err)
	t.Cleanup(other.Close)
	scans := map[string]scan{
		"go-redis's iterator": func(ctx context.Context) ([]string, error) { return iterate(ctx, goRedis) },
		"go-redis's ForEachMaster": func(ctx context.Context) (all []string, err error) {
			var mu sync.Mutex
			err = goRedis.ForEachMaster(ctx, func(ctx context.Context, master *redis.Client) error {
				keys, err := iterate(ctx, master)
				mu.Lock()
				defer mu.Unlock()
				all = append(all, keys...)
				return err
			})
			return all, err
		},
		"go-redis at one master": func(ctx context.Context) ([]string, error) {
			master, err := goRedis.MasterForKey(ctx, "any")
			if err != nil {
				return nil, err
			}
			return iterate(ctx, master)
		},
		"rueidis": func(ctx context.Context) (all []string, err error) {
			for _, node := range other.Nodes() {
				for cursor, more := uint64(0), true; more; more = cursor != 0 {
					step, err := node.Do(ctx, node.B().Scan().Cursor(cursor).Match(wallets).Build()).AsScanEntry()
					if err != nil {
						return all, err
					}
					all, cursor = append(all, step.Elements...), step.Cursor
				}
			}
			return all, nil
		},
	}
	if scripts := scripts(t, "scan"); scripts != nil {
		scans["node-redis"] = scriptedScan(t, addr, scripts["node-redis"], "CLIENT_NAME="+name)
	}
	return scans
}

func iterate(ctx context.Context, client redis.Cmdable) ([]string, error) {
	walk := client.Scan(ctx, 0, wallets, 0).Iterator()
	keys := slices.Collect(walk.Vals(ctx))
	return keys, walk.Err()
}

func scriptedScan(t *testing.T, addr string, script []string, env ...string) scan {
	ask := startScript(t, slices.Concat([]string{"env"}, env, script), addr, true)
	return func(ctx context.Context) ([]string, error) {
		line, err := ask(ctx, wallets)
		return strings.Fields(line), err
	}
}
