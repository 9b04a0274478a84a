package cluster

import (
	"archive/zip"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/core/directory"
	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
	"github.com/homestead-db/homestead/internal/lab/verify"
)

const fixtureDir = "testdata/folders"

// fixtureData is what each fixture holds, twice: once in the store's tables, and
// once only in the log. In commands, @ stands for a hash tag. Old fixtures must
// go on passing, so this list never changes.
var fixtureData = []struct{ write, read, want string }{
	{"SET string@ plain", "GET string@", "plain"},
	{"SET long@ " + strings.Repeat("0123456789", 100), "GETRANGE long@ 995 -1", "56789"},
	{"SET mortal@ x EXAT 32503680000", "EXPIRETIME mortal@", "32503680000"},
	{"HSET hash@ apples 2 pears 3", "HMGET hash@ apples pears", "[2 3]"},
	{"RPUSH list@ a b c", "LRANGE list@ 0 -1", "[a b c]"},
	{"SADD set@ a b", "SMISMEMBER set@ a b c", "[1 1 0]"},
	{"ZADD zset@ 2.5 b -1 a", "ZRANGE zset@ 0 -1 WITHSCORES", "[a -1 b 2.5]"},
	{"HSET bighash@" + numbers(300), "HGET bighash@ 250", "251"},
	{"RPUSH biglist@" + numbers(300), "LINDEX biglist@ 250", "250"},
	{"SADD bigset@" + numbers(300), "SISMEMBER bigset@ 250", "1"},
	{"ZADD bigzset@" + numbers(300), "ZRANK bigzset@ 251", "125"},
	{"INCRBY counter@ 7", "GET counter@", "7"},
	{"HS.MOVE string@ us-east PIN", "HS.HOME string@", "lane us-east moves 1 pinned 1]"},
}

var fixtureTags = []string{"{us-west/tables}", "{us-west/log}"}

// The files of a fixture that say what its clients were told. The oldest lack some.
const (
	fixtureBuyers   = "buyers.json"
	fixtureShoppers = "shoppers.json"
	fixtureReceipts = "receipts.json"
	fixtureTokenKey = "token.key"
)

// A receipt is what a client keeps of the charge that it made in one partition.
type receipt struct{ Tag, Token string }

// bulkKeys hold enough, at bulkBytes each, for a rebuild to take many checkpoints.
func bulkKeys() (keys []string) {
	for i := range 16 {
		keys = append(keys, fmt.Sprint("bulk{us-west/", i, "}"))
	}
	return keys
}

const bulkBytes = 512 << 10

// A buyer made one purchase after another until the cluster stopped.
type buyer struct {
	Tag       string
	Confirmed int // and one more was under way
}

func (b buyer) order(i int) string { return fmt.Sprint("order:", i+1, b.Tag) }

func (b buyer) purchase(i int) []any {
	return []any{"HS.DO", b.Tag, "RUN", 3, "SET", b.order(i), fixtureOrder(b.order(i)), 3, "RPUSH", "bought" + b.Tag, i}
}

// charge takes 30 from a balance of 100, once.
func charge(tag string) []any {
	return words("HS.DO balance@ ONCE order-1 RUN 4 HS.REQUIRE balance@ >= 100 3 DECRBY balance@ 30", tag)
}

// ordersOf returns the keys of a shopper's orders.
func ordersOf(tag string) (keys []string) {
	for i := range 30 {
		keys = append(keys, fmt.Sprint("order:", i, tag))
	}
	return keys
}

// fixtureOrder returns an order's value, of 300 bytes to 100 kB.
func fixtureOrder(key string) string {
	if strings.HasPrefix(key, "order:0{") {
		return strings.Repeat(key, 100_000/len(key))
	}
	return strings.Repeat(key, 12+10*int(key[len("order:")]-'0'))
}

// checkout stores an order, and counts it, once.
func checkout(key string) []any {
	return []any{"HS.DO", key, "ONCE", key, "RUN", 3, "SET", key, fixtureOrder(key), 2, "INCR", "orders" + key[strings.Index(key, "{"):]}
}

func numbers(count int) string {
	var text strings.Builder
	for i := range count {
		fmt.Fprint(&text, " ", i)
	}
	return text.String()
}

func words(command, tag string) (args []any) {
	for word := range strings.FieldsSeq(strings.ReplaceAll(command, "@", tag)) {
		args = append(args, word)
	}
	return args
}

func TestFoldersOfEarlierVersionsOpen(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob(filepath.Join(fixtureDir, "*.zip"))
	if err != nil || len(paths) == 0 {
		t.Fatal("there are no fixtures:", err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			dir := unpack(t, path)
			release, amid, _ := strings.Cut(strings.TrimSuffix(filepath.Base(path), ".zip"), "-")
			w := openFixture(t, dir, release, amid, map[string]string{"copy": euWest, "order": euWest, "rebuild": euWest}[amid]) // which had yet to recover
			w.expectFoldersUsed(release, amid)
			switch amid {
			case "load", "format5", "format6", "upgraded":
				w.expectPurchasesKept(filepath.Join(dir, fixtureBuyers))
			case "rebuild":
				w.expectAll(usWest, "strong", strings.Repeat("x", bulkBytes), bulkKeys()...)
			}
			if release >= "v0.3.0" || amid != "" {
				w.expectOrdersKept(filepath.Join(dir, fixtureShoppers))
			}
			w.expectFixtureData()
			if release >= "v0.2.0" {
				w.expectReceiptsHonoured(filepath.Join(dir, fixtureReceipts))
			}
		})
	}
}

// The first region's disks are gone, the founder's among them, and so is one of each other region.
func TestFoldersOfEarlierVersionsOpenBesideEmptyOnes(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"v0.2.0", "v0.3.0", "v0.4.0", "v0.5.0", "v0.6.0"} {
		t.Run(release, func(t *testing.T) {
			dir := unpack(t, filepath.Join(fixtureDir, release+".zip"))
			for _, pattern := range []string{usWest + "-*", "*-3"} {
				lost, err := filepath.Glob(filepath.Join(dir, "data", pattern))
				if err != nil || len(lost) == 0 {
					t.Fatal("no folder matches", pattern, err)
				}
				for _, folder := range lost {
					if err := os.RemoveAll(folder); err != nil {
						t.Fatal(err)
					}
				}
			}
			w := openFixture(t, dir, release, "", usWest)
			w.expectFixtureData()
			w.expectReceiptsHonoured(filepath.Join(dir, fixtureReceipts))
		})
	}
}

func unpack(t *testing.T, path string) (dir string) {
	archive, err := zip.OpenReader(path)
	if err != nil {
		t.Fatal(err)
	}
	dir = t.TempDir()
	if err := errors.Join(os.CopyFS(dir, archive), archive.Close()); err != nil {
		t.Fatal(err)
	}
	return dir
}

func readJSON(tb testing.TB, path string, into any) {
	text, err := os.ReadFile(path)
	if err = cmp.Or(err, json.Unmarshal(text, into)); err != nil {
		tb.Fatal(err)
	}
}

// openFixture starts a cluster on some unpacked folders. From format 6 on, they know that they have been moved,
// and so need an order, which a dev cluster gives. Older ones are restored, and then only a region without data needs one.
func openFixture(t *testing.T, dir, release, amid, emptied string) world {
	var w world
	var id string
	moved := release >= "v0.7.0" && amid != "format5"
	if moved {
		id = foundingOf(t, dir)
		w = startWith(t, dev.Options{Dir: dir})
	} else {
		w, id = startRestored(t, dev.Options{Dir: dir, Emptied: emptied})
	}
	for _, n := range w.cluster.Nodes {
		if saved, err := os.ReadFile(filepath.Join(n.Dir, "founding")); !strings.Contains(string(saved), id) {
			w.Errorf("the founding of %s is %q, %v", n.Name, saved, err)
		}
		log := w.logOf(n.Name)
		if moved || n.Region == emptied {
			log = strings.ReplaceAll(log, "an operator has declared a node's former folders lost", "")
		}
		if strings.Contains(log, "an operator has declared") {
			w.Errorf("%s was given an order", n.Name)
		}
	}
	return w
}

func foundingOf(t *testing.T, dir string) string {
	saved, err := os.ReadFile(filepath.Join(dir, "data", "us-east-1", "founding"))
	if err != nil {
		t.Fatal(err)
	}
	id, _, _ := strings.Cut(string(saved), ",")
	return id
}

// startRestored sees the nodes refuse their folders, runs the command that they name, and starts them. It returns the new founding too.
func startRestored(t *testing.T, o dev.Options) (w world, id string) {
	takeRoom(t)
	devtest.TakeTurn(t)
	o.Binary = cmp.Or(o.Binary, devtest.Binary(t))
	cluster, err := dev.Start(t.Context(), o) // which writes the nodes' files
	if err == nil {
		t.Fatal("the folders opened as they were", cluster.Stop())
	} else if !strings.Contains(err.Error(), "`homestead restore-folders --in-place CONFIG`") {
		t.Fatal(err)
	}
	id = restoreInPlace(t, configsIn(o.Dir)...)
	return open(t, devtest.Start(t, o).ManifestPath()), id
}

func configsIn(dir string) []string {
	configs, _ := filepath.Glob(filepath.Join(dir, "config", "*.toml")) // without any, the command fails
	return configs
}

// restoreInPlace kills the command later and later, until a run ends by itself. It returns the founding.
func restoreInPlace(t *testing.T, args ...string) (id string) {
	program := devtest.Binary(t)
	for life := 5 * time.Millisecond; ; life += life / 8 {
		ctx, cancel := context.WithTimeout(t.Context(), life)
		run := exec.CommandContext(ctx, program, append([]string{"restore-folders", "--in-place"}, args...)...)
		output, err := run.CombinedOutput()
		cancel()
		if printed := regexp.MustCompile(`with the founding (\w+)`).FindSubmatch(output); err == nil && printed != nil {
			return string(printed[1])
		} else if err == nil || run.ProcessState.ExitCode() > 0 || life > patience {
			t.Fatalf("%v: %s", err, output)
		}
	}
}

// interruptions has what some node logs if a fixture was indeed stopped amid something.
var interruptions = map[string]string{
	"v0.2.0-copy":    "a copy of the data",
	"v0.3.0-copy":    `"merge":false`,
	"v0.3.0-merge":   `"merge":true`,
	"v0.3.0-order":   "as its region was declared lost",
	"v0.4.0-copy":    "a copy of the data",
	"v0.4.0-merge":   "a copy of the data",
	"v0.5.0-copy":    "a copy of the data",
	"v0.5.0-merge":   "a copy of the data",
	"v0.6.0-copy":    "a copy of the data",
	"v0.7.0-copy":    "a copy of the data",
	"v0.7.0-merge":   "a copy of the data",
	"v0.8.0-copy":    "a copy of the data",
	"v0.8.0-merge":   "a copy of the data",
	"v0.2.0-rebuild": "rebuilding",
	"v0.3.0-rebuild": "rebuilding",
	"v0.4.0-rebuild": "rebuilding",
	"v0.5.0-rebuild": "rebuilding",
	"v0.6.0-rebuild": "rebuilding",
	"v0.7.0-rebuild": "rebuilding",
	"v0.8.0-rebuild": "rebuilding",
}

func (w world) expectFoldersUsed(release, amid string) {
	var all strings.Builder
	for _, n := range w.cluster.Nodes {
		log := w.logOf(n.Name)
		if all.WriteString(log); !slices.Contains([]string{"copy", "merge", "order", "rebuild"}, amid) && (strings.Contains(log, "damaged") || strings.Contains(log, "a copy of the data")) {
			w.Errorf("%s could not use its folder:\n%s", n.Name, log)
		}
	}
	if sign := interruptions[release+"-"+amid]; !strings.Contains(all.String(), sign) {
		w.Errorf("no node has logged %s", sign)
	}
}

func (w world) expectPurchasesKept(path string) {
	var buyers []buyer
	if readJSON(w, path, &buyers); !slices.ContainsFunc(buyers, func(b buyer) bool { return b.Confirmed > 0 }) {
		w.Fatalf("the buyers are %v", buyers)
	}
	for i, b := range buyers {
		at := w.cluster.Regions[i%len(w.cluster.Regions)]
		w.incrementAll(at, b.Tag) // which settles the purchase that was under way
		bought, _ := w.answer(at, "LRANGE", "bought"+b.Tag, 0, -1).([]any)
		if len(bought) < b.Confirmed || len(bought) > b.Confirmed+1 {
			w.Errorf("%+v has bought %v", b, bought)
		}
		for i, number := range bought {
			if order := w.answer(at, "GET", b.order(i)); number != fmt.Sprint(i) || order != fixtureOrder(b.order(i)) {
				w.Errorf("purchase %d of %s is number %v, for %.50q", i, b.Tag, number, order)
			}
		}
		if w.answer(at, "EXISTS", b.order(len(bought))) != int64(0) {
			w.Errorf("%s has half of a purchase", b.Tag)
		}
	}
}

func (w world) expectOrdersKept(path string) {
	var shoppers []string
	readJSON(w, path, &shoppers)
	for i, tag := range shoppers {
		at, keys := w.cluster.Regions[i%len(w.cluster.Regions)], ordersOf(tag)
		var orders, repeats replies
		w.eventually("the orders of "+tag, func() error {
			orders = w.pipeline(at, keys, func(key string) []any { return []any{"GET", key} })
			repeats = w.pipeline(at, keys, checkout)
			return errors.Join(orders.err, repeats.err)
		})
		for i, key := range keys {
			if orders.at(i).Val() != fixtureOrder(key) {
				w.Fatalf("%s in %s is %.50q", key, at, orders.at(i).Val())
			}
		}
		w.expectAll(at, "strong", len(keys), "orders"+tag) // no checkout has run again
	}
}

func (w world) expectFixtureData() {
	for _, tag := range fixtureTags {
		for _, data := range fixtureData {
			if got := w.answer(usWest, words(data.read, tag)...); !strings.HasSuffix(fmt.Sprint(got), data.want) {
				w.Errorf("%s in %s gave %v, want %s", data.read, tag, got, data.want)
			}
		}
		w.incrementAll(usWest, "counter"+tag)
		w.expectAll(usEast, "strong", 8, "counter"+tag)
	}
	w.must(verify.CompareReplicas(w.Context(), w.cluster.Target()))
}

// answer repeats a command until it is not refused, and returns its reply or error.
func (w world) answer(at string, args ...any) (got any) {
	w.Helper()
	w.eventually(fmt.Sprint(args[0], " ", args[1]), func() (err error) {
		if got, err = w.do(at, args...).Result(); hasCode(err, "TRYAGAIN") {
			return err
		} else if err != nil {
			got = err
		}
		return nil
	})
	return got
}

func (w world) expectReceiptsHonoured(path string) {
	var receipts []receipt
	if readJSON(w, path, &receipts); len(receipts) != len(fixtureTags) {
		w.Fatalf("the receipts are %v", receipts)
	}
	for _, r := range receipts {
		w.expectBadToken(r.Token, "balance"+r.Tag) // as both a restore and an order end older sessions
		for _, region := range w.cluster.Regions {
			expect := func(want string, args ...any) {
				if got := w.answer(region, args...); !strings.HasSuffix(fmt.Sprint(got), want) {
					w.Errorf("%v in %s gave %v, want %s", args, region, got, want)
				}
			}
			expect(" [OK 70]]", charge(r.Tag)...) // run again, it would be aborted
			expect("70", "GET", "balance"+r.Tag)
			expect("0", "EXISTS", "overdue"+r.Tag)
		}
	}
	for _, n := range w.regionStatus(usWest).Nodes {
		if replaced := n.Name == "us-west-1"; replaced != (n.State == directory.Standby) {
			w.Errorf("the directory has forgotten a replacement: %+v", n)
		}
	}
}

func (w world) regionStatus(at string) (s directory.Status) {
	w.Helper()
	reply, err := w.do(at, "HS.ADMIN", "REGION").Text()
	w.must(err)
	w.must(json.Unmarshal([]byte(reply), &s))
	return s
}
