package differential

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
	"github.com/homestead-db/homestead/internal/lab/valkeytest"
)

var seeds = flag.Int("seeds", 6, "how many random sequences to send")

func TestRunnerAgreesWithValkey(t *testing.T) {
	compareSeeds(t, 60, func(t *testing.T, _ int, resp3 bool) target { return newRunner(t, resp3, false) })
}

func TestRunnerAgreesWithValkeyOnColdData(t *testing.T) {
	compareSeeds(t, 20, func(t *testing.T, _ int, resp3 bool) target { return newRunner(t, resp3, true) })
}

func TestClusterAgreesWithValkey(t *testing.T) { compareSeeds(t, 10, startCluster(t)) }

// startCluster takes each seed through another node, so most writes are forwarded to a home in another region.
// A pipeline can then take over a second, and a client that will wait so long has to say so.
func startCluster(t *testing.T) (open func(t *testing.T, seed int, resp3 bool) target) {
	valkeytest.Binary(t)
	nodes := devtest.Start(t, dev.Options{}).Manifest().Nodes
	return func(t *testing.T, seed int, resp3 bool) target {
		c := connect(t, "tcp", nodes[seed*5%len(nodes)].Addr, resp3)
		c.do("client", "setname", "patient")
		return c
	}
}

// compareSeeds covers both protocols, and collections of three sizes: packed,
// about to spread, and with trees of several levels.
func compareSeeds(t *testing.T, batches int, open func(t *testing.T, seed int, resp3 bool) target) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			resp3 := seed%2 == 1
			g := &generator{
				Rand:  rand.New(rand.NewPCG(uint64(seed), 0)),
				tag:   fmt.Sprintf("{seed%d}", seed),
				names: []int{8, 200, 3000}[seed%3],
			}
			homestead, r := open(t, seed, resp3), referee{t, connect(t, "unix", startValkey(t), resp3)}
			for range batches {
				requests := make([]request, 200)
				for i := range requests {
					requests[i] = g.request()
				}
				r.checkAll(homestead, requests)
				r.checkContents(homestead, g)
			}
		})
	}
}

func (r referee) checkAll(homestead target, requests []request) {
	for i, reply := range homestead.send(requests) {
		r.check(requests[i], reply)
	}
}

// checkContents compares every key in full.
func (r referee) checkContents(homestead target, g *generator) {
	for _, prefix := range []string{"s", "h", "l", "e", "z"} {
		for _, digit := range []string{"0", "1", "2"} {
			key := g.tag + prefix + digit
			r.checkAll(homestead, []request{
				{{"type", key}}, {{"pexpiretime", key}}, {{"get", key}}, {{"hgetall", key}},
				{{"smembers", key}}, {{"lrange", key, "0", "-1"}}, {{"zrange", key, "0", "-1", "withscores"}},
			})
			if fields := texts(r.valkey.do("hkeys", key)); len(fields) > 0 {
				r.checkAll(homestead, []request{{append([]string{"hpexpiretime", key, "fields", fmt.Sprint(len(fields))}, fields...)}})
			}
			scans := map[string]string{"hash": "hscan", "set": "sscan", "zset": "zscan"}
			if name, ok := scans[string(r.valkey.do("type", key).Bytes)]; ok {
				r.checkScan(homestead, name, key, "count", "100", "match", g.pick("*", g.pattern()))
			}
		}
	}
}
