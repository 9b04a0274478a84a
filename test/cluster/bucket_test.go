package cluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/core/founding"
	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
	"github.com/homestead-db/homestead/internal/lab/workload"
	"github.com/homestead-db/homestead/internal/storage/bucket"
	"github.com/homestead-db/homestead/internal/storage/bucket/buckettest"
	"github.com/homestead-db/homestead/internal/storage/folder"
	"github.com/homestead-db/homestead/internal/storage/offload/offloadtest"
)

// offloaded is a cluster of one shard, whose nodes reach a real S3 server with 100 ms added to each request.
type offloaded struct {
	world
	bucket  bucket.Bucket
	founded founding.Record
	down    *atomic.Bool
	keys    offloadtest.Keyring
	orders  map[string][]string // by home
}

// invoiceOf does not compress.
func invoiceOf(key string) string {
	var seed [32]byte
	copy(seed[:], key)
	text := make([]byte, 32<<10)
	_, _ = rand.NewChaCha8(seed).Read(text)
	return string(text)
}

func startOffloaded(t *testing.T) offloaded {
	takeRoom(t)
	address, down := buckettest.OpenS3(t), new(atomic.Bool)
	parsed, _ := url.Parse(address)
	server, _ := url.Parse(parsed.Query().Get("endpoint"))
	forward := httputil.NewSingleHostReverseProxy(server)
	forward.ErrorHandler = func(reply http.ResponseWriter, _ *http.Request, _ error) { reply.WriteHeader(http.StatusBadGateway) }
	proxy := httptest.NewServer(http.HandlerFunc(func(reply http.ResponseWriter, request *http.Request) {
		if time.Sleep(100 * time.Millisecond); down.Load() {
			reply.WriteHeader(http.StatusServiceUnavailable)
		} else {
			forward.ServeHTTP(reply, request)
		}
	}))
	t.Cleanup(proxy.Close)
	w := startWithInvoices(t, strings.Replace(address, server.String(), proxy.URL, 1))
	b, err := bucket.Open(address)
	w.must(err)
	w.bucket, w.down = b, down
	return w
}

func startWithInvoices(t *testing.T, historyBucket string) offloaded {
	w := offloaded{keys: offloadtest.Keyring{}, orders: map[string][]string{}}
	w.world = open(t, devtest.Start(t, dev.Options{
		Shards: 1, MemoryBytes: 32 << 20, HistoryBucket: historyBucket,
		Workload: &workload.Workload{Regions: []string{usWest, usEast}, RTTMillis: [][]float64{{0, 10}, {10, 0}}},
	}).ManifestPath())
	var err error
	w.founded, err = folder.ReadFounding(w.cluster.Nodes[0].Dir)
	w.must(err)
	for _, home := range w.cluster.Regions {
		for i := range 600 {
			w.orders[home] = append(w.orders[home], fmt.Sprintf("{%s/%d}invoice", home, i))
		}
	}
	for first := 0; first < 600; first += 20 { // so that each file has both regions' users
		for home, keys := range w.orders {
			w.load(home, 20, 20, func(i int) []any { return []any{"SET", keys[first+i], invoiceOf(keys[first+i]), "NX"} })
		}
	}
	return w
}

func (w offloaded) files(node, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(w.cluster.NodesOf(node)[0].Dir, "store", "*", pattern))
	w.must(err)
	return paths
}

// awaitRoles returns the one node of a region that has every file.
func (w offloaded) awaitRoles(region string) (whole string) {
	w.Helper()
	w.awaitReady()
	w.eventually("the followers of "+region+" to offload", func() error {
		all := slices.DeleteFunc(w.namesOf(region), func(node string) bool { return len(w.files(node, "*.remote")) > 1 })
		if len(all) != 1 || len(w.files(all[0], "*.remote")) > 0 {
			return fmt.Errorf("%v have not", all)
		}
		whole = all[0]
		return nil
	})
	return whole
}

func (w offloaded) expectInvoices(at string, homes ...string) {
	w.Helper()
	for _, home := range homes {
		for keys := range slices.Chunk(w.orders[home], 100) {
			w.eventually("invoices through "+at, func() error {
				got := w.pipeline(at, keys, func(key string) []any { return []any{"GET", key} })
				for i, key := range keys {
					if value, err := got.at(i).Text(); !hasCode(err, "TRYAGAIN") && !hasCode(err, "UNKNOWN") && value != invoiceOf(key) {
						w.Fatalf("%s through %s has %d bytes, and is wrong (%v)", key, at, len(value), err)
					}
				}
				return got.err
			})
		}
	}
}

func (w offloaded) folderOf(region string) string {
	return fmt.Sprintf("history-%s/%v/%s/", w.cluster.ID, w.founded.ID, region)
}

// inBucket counts the objects, those that have some text, and those that may have it, as no stub of theirs has been seen.
func (w offloaded) inBucket(text string) (all, with, unknown int) {
	for _, node := range w.cluster.Nodes {
		for _, path := range w.files(node.Name, "*.remote") {
			stub, _ := os.ReadFile(path) // which may just have gone
			w.keys.Learn(stub)
		}
		folder := w.folderOf(node.Region) + node.Name + "/"
		objects, err := w.bucket.List(w.Context(), folder, "")
		w.must(err)
		for _, o := range objects {
			data, err := w.bucket.Get(w.Context(), folder+o.Name)
			if errors.Is(err, bucket.ErrNotFound) {
				continue
			}
			w.must(err)
			all++
			if found, known := w.keys.Search(o.Name, data, []byte(text)); found {
				with++
			} else if !known {
				unknown++
			}
		}
	}
	return all, with, unknown
}

func (w offloaded) objects() int {
	all, _, _ := w.inBucket("")
	return all
}

func TestHistoryInABucket(t *testing.T) {
	w := startOffloaded(t)
	west, east := w.awaitRoles(usWest), w.awaitRoles(usEast)

	t.Log("a leader dies while the bucket is down, and its heir serves the region's own users")
	w.down.Store(true)
	w.fault("kill", west)
	survivor := w.followersOf(usWest, west)[0]
	w.expectInvoices(survivor, usWest)
	w.down.Store(false)
	if w.expectInvoices(survivor, usEast); w.metric("homestead_bucket_reads_total") == 0 {
		t.Error("no traveller's invoice came from the bucket")
	}
	w.fault("start", west)
	w.awaitReady()

	w.underLoad(func() {
		t.Log("one bucket is lost, with the only whole disk in each region")
		w.fault("wipe", west, east)
		w.must(bucket.DeleteAll(t.Context(), w.bucket, w.folderOf(usWest)))
		w.fault("start", west, east)
		w.expectInvoices(survivor, usWest, usEast)
	})
	w.awaitRoles(usWest)
	w.awaitRoles(usEast)

	t.Log("a region is lost, and every bucket")
	w.fault("wipe", usEast)
	w.must(bucket.DeleteAll(t.Context(), w.bucket, ""))
	w.fault("start", usEast)
	for _, node := range w.followersOf(usWest, west) { // which would otherwise notice within a minute
		_ = w.do(node, "HS.ADMIN", "DIGEST")
	}
	w.awaitReady()
	w.expectInvoices(usEast, usWest, usEast)

	t.Log("a user is erased")
	user := w.orders[usWest][100]
	await := func(there bool) {
		w.eventually("the bucket", func() error {
			if _, with, unknown := w.inBucket(invoiceOf(user)[:64]); with > 0 != there || !there && unknown > 0 {
				return fmt.Errorf("%d objects have the invoice, and %d more may", with, unknown)
			}
			return nil
		})
	}
	await(true)
	w.surely(usWest, "HS.ERASE", user)
	await(false)
	w.orders[usWest] = slices.Delete(w.orders[usWest], 100, 101)
	w.expectInvoices(usWest, usWest, usEast)

	t.Log("the cluster is restored from copies of its folders, and the original may be running elsewhere")
	w.awaitRoles(usWest)
	backup := w.backUpFolders()
	original := w.objects()
	w.restoreFolders(backup)
	w.fault("start", usWest, usEast)
	w.awaitReady()
	w.expectInvoices(usWest, usWest, usEast)
	restored := w
	var err error
	restored.founded, err = folder.ReadFounding(w.cluster.Nodes[0].Dir)
	w.must(err)
	w.eventually("the restored cluster's own objects", func() error {
		if restored.objects() == 0 {
			return errors.New("it has none")
		}
		return nil
	})
	if w.awaitReady(); original == 0 || w.objects() < original {
		t.Errorf("%d of the original's %d objects are left", w.objects(), original)
	}
}
