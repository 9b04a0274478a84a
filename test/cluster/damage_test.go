package cluster

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/verify"
)

const (
	damagedShards = 3
	manifests     = "store/*/MANIFEST-*"
)

// receiptOf is a value that can be found in a store's files, as it does not compress.
func receiptOf(key string) string {
	var text []byte
	for i := range 80 {
		text = binary.BigEndian.AppendUint64(text, partition.Hash(fmt.Append(nil, key, i)))
	}
	return string(text)
}

// storeReceipts returns keys by shard, once every node has their values in its store's files.
func (w world) storeReceipts(options ...any) (keys [damagedShards][]string) {
	w.Helper()
	var all []string
	for i := range 600 {
		key := fmt.Sprintf("receipt:{%s/buyer%d}", usWest, i)
		shard := int(partition.Slot(partition.Of([]byte(key)))) * damagedShards / 16384
		all, keys[shard] = append(all, key), append(keys[shard], key)
	}
	w.eventually("the receipts", func() error {
		return w.pipeline(usWest, all, func(key string) []any { return append([]any{"SET", key, receiptOf(key)}, options...) }).err
	})
	w.eventually("checkpoints of the receipts", func() error {
		w.fillTables()
		for _, n := range w.cluster.Nodes {
			for _, keys := range keys {
				if len(findInStore(n, receiptOf(keys[len(keys)-1]))) == 0 {
					return errors.New(n.Name + " has yet to make one")
				}
			}
		}
		return nil
	})
	return keys
}

func findInStore(n dev.ManifestNode, text string) map[string]int {
	return findIn(filepath.Join(n.Dir, "store"), text)
}

// findIn returns where some text lies, by file.
func findIn(folder, text string) map[string]int {
	found := map[string]int{}
	_ = filepath.WalkDir(folder, func(path string, _ fs.DirEntry, _ error) error {
		if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(text)) { // a running node's files come and go
			found[path] = bytes.Index(data, []byte(text))
		}
		return nil
	})
	return found
}

func (w world) flipReceipt(n dev.ManifestNode, key string) {
	w.Helper()
	found := findInStore(n, receiptOf(key))
	if len(found) == 0 {
		w.Fatalf("%s has no file with %s", n.Name, key)
	}
	for path, at := range found {
		w.spoil(path, func(data []byte) []byte {
			data[at+50] ^= 1
			return data
		})
	}
}

// readReceipts fails on a wrong answer, and returns how many reads were refused.
func (w world) readReceipts(at string, keys []string) (refused int) {
	w.Helper()
	got := w.pipeline(at, keys, func(key string) []any { return []any{"GET", key} })
	for i, key := range keys {
		value, err := got.at(i).Text()
		if hasCode(err, "TRYAGAIN") || hasCode(err, "UNKNOWN") {
			refused++
		} else if value != receiptOf(key) {
			w.Fatalf("%s through %s is %q, %v", key, at, value, err)
		}
	}
	return refused
}

func TestAFlippedBitInManyStoresLosesNothing(t *testing.T) {
	spread := func(node int) (int, bool) { return (node + node/3) % damagedShards, true }
	inTables := []any{"EX", 100_000} // which keeps a key out of the history files
	for name, c := range map[string]struct {
		options []any
		shardOf func(node int) (shard int, damaged bool)
	}{
		"history spread over the shards": {nil, spread},
		"history of all of one shard":    {nil, func(int) (int, bool) { return 0, true }},
		"tables spread over the shards":  {inTables, spread},
		"tables of all of one cell":      {inTables, func(node int) (int, bool) { return 0, node < 3 }},
		"tables of one in each region":   {inTables, func(node int) (int, bool) { return 0, node%3 == 0 }},
	} {
		t.Run(name, func(t *testing.T) {
			w := startOnBadDisks(t, sound, dev.Options{Shards: damagedShards})
			keys := w.storeReceipts(c.options...)
			w.fault("kill", w.cluster.Regions...)
			for i, n := range w.cluster.Nodes {
				if shard, damaged := c.shardOf(i); damaged {
					w.flipReceipt(n, keys[shard][10*i])
				}
			}
			w.fault("start", w.cluster.Regions...)
			for _, n := range w.cluster.Nodes {
				w.eventually(n.Name+" to read all its data", func() error {
					return w.at(n.Name).WithTimeout(patience).Do(w.Context(), "HS.ADMIN", "DIGEST").Err()
				})
			}
			w.awaitReady()
			for _, keys := range keys {
				w.eventually("every receipt", func() error {
					if refused := w.readReceipts(usWest, keys); refused > 0 {
						return fmt.Errorf("%d reads were refused", refused)
					}
					return nil
				})
			}
			w.must(verify.CompareReplicas(w.Context(), w.cluster.Target()))
		})
	}
}

func TestDataThatIsDamagedEverywhereIsRefused(t *testing.T) {
	for name, spoil := range map[string]func(world, dev.ManifestNode, string){
		"a value":       world.flipReceipt,
		"the manifests": func(w world, n dev.ManifestNode, _ string) { w.spoil(filepath.Join(n.Dir, manifests), nil) },
	} {
		t.Run(name, func(t *testing.T) {
			w := startOnBadDisks(t, sound, dev.Options{Shards: damagedShards})
			keys := w.storeReceipts()[0]
			w.fault("kill", w.cluster.Regions...)
			for _, n := range w.cluster.Nodes {
				spoil(w, n, keys[100])
				w.loseLog(n) // as the writes would have left it by now
			}
			w.fault("start", w.cluster.Regions...)
			for _, n := range w.cluster.Nodes {
				w.eventually("status to show the damage", func() error {
					_ = w.do(n.Name, "HS.ADMIN", "DIGEST") // which finds it
					return w.expectPage(n.Name, "/readyz", "damaged")
				})
			}
			// Every read would be refused for want of the logs. A shard may recover before the last region's
			// order, and the damaged one cannot take any if its members are behind their leader.
			unconfirmed := regexp.MustCompile(`safe to repeat: [0-9, ]*[12]|may have been taken`)
			w.eventually("the orders to be taken", func() (err error) {
				for _, region := range w.cluster.Regions {
					if said, _ := w.order(region, "declare-lost", region); !strings.Contains(said, " order") || unconfirmed.MatchString(said) {
						err = errors.New(said)
					}
				}
				return err
			})
			for _, region := range w.cluster.Regions {
				if w.readReceipts(region, keys) == 0 {
					t.Fatalf("%s answered every read", region)
				}
			}
		})
	}
}
