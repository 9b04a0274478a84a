package cluster

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/core/directory"
	"github.com/homestead-db/homestead/internal/core/founding"
	"github.com/homestead-db/homestead/internal/lab/dev"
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
			founded := foundingOf(t, dir)
			release, amid, _ := strings.Cut(strings.TrimSuffix(filepath.Base(path), ".zip"), "-")
			emptied := unlessMoved(release, map[string]string{"copy": euWest, "order": euWest, "rebuild": euWest}[amid]) // which had yet to recover
			w := startWith(t, dev.Options{Dir: dir, Emptied: emptied})
			w.expectFoldersUsed(release, amid)
			w.expectFounding(founded, release, emptied)
			switch amid {
			case "load":
				w.expectPurchasesKept(filepath.Join(dir, fixtureBuyers))
			case "rebuild":
				w.expectAll(usWest, "strong", strings.Repeat("x", bulkBytes), bulkKeys()...)
			}
			if release >= "v0.3.0" || amid != "" {
				w.expectOrdersKept(filepath.Join(dir, fixtureShoppers))
			}
			w.expectFixtureData()
			if release >= "v0.2.0" {
				w.expectReceiptsHonoured(filepath.Join(dir, fixtureReceipts), release)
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
			founded := foundingOf(t, dir)
			w := startWith(t, dev.Options{Dir: dir, Emptied: unlessMoved(release, usWest)})
			w.expectFounding(founded, release, usWest)
			w.expectFixtureData()
			w.expectReceiptsHonoured(filepath.Join(dir, fixtureReceipts), release)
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

// foundingOf returns the id that a fixture's folders have, or else the one that they inherit.
func foundingOf(t *testing.T, dir string) string {
	paths, err := filepath.Glob(filepath.Join(dir, "data", "*", "founding"))
	if err == nil && len(paths) == 0 {
		return founding.Inherited.String()
	}
	saved, unread := os.ReadFile(paths[0])
	if err = errors.Join(err, unread); err != nil {
		t.Fatal(err)
	}
	id, _, _ := strings.Cut(string(saved), ",")
	return id
}

// notesItsPlace reports whether a release's folders know that unpacking has moved them. As after any move of
// all regions, they then need an order, which ends older sessions.
func notesItsPlace(release string) bool { return release >= "v0.7.0" }

// unlessMoved returns a region that has no data, if it is the only one to need an order.
func unlessMoved(release, emptied string) string {
	if notesItsPlace(release) {
		return ""
	}
	return emptied
}

// expectFounding shows that no other order was needed, except in a region that has no data. A dev cluster gives one if it is asked to.
func (w world) expectFounding(id, release, emptied string) {
	for _, n := range w.cluster.Nodes {
		if saved, err := os.ReadFile(filepath.Join(n.Dir, "founding")); !strings.Contains(string(saved), id) {
			w.Errorf("the founding of %s is %q, %v", n.Name, saved, err)
		}
		log := w.logOf(n.Name)
		if notesItsPlace(release) || n.Region == emptied {
			log = strings.ReplaceAll(log, "an operator has declared a node's former folders lost", "")
		}
		if strings.Contains(log, "an operator has declared") {
			w.Errorf("%s was given an order", n.Name)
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
	"v0.2.0-rebuild": "rebuilding",
	"v0.3.0-rebuild": "rebuilding",
	"v0.4.0-rebuild": "rebuilding",
	"v0.5.0-rebuild": "rebuilding",
	"v0.6.0-rebuild": "rebuilding",
	"v0.7.0-rebuild": "rebuilding",
}

func (w world) expectFoldersUsed(release, amid string) {
	var all strings.Builder
	for _, n := range w.cluster.Nodes {
		log := w.logOf(n.Name)
		if all.WriteString(log); (amid == "" || amid == "load") && (strings.Contains(log, "damaged") || strings.Contains(log, "a copy of the data")) {
			w.Errorf("%s could not use its folder:\n%s", n.Name, log)
		}
	}
	if sign := interruptions[release+"-"+amid]; !strings.Contains(all.String(), sign) {
		w.Errorf("no node has logged %s", sign)
	}
}

func (w world) expectPurchasesKept(path string) {
	var buyers []buyer
	text, err := os.ReadFile(path)
	w.must(err)
	if w.must(json.Unmarshal(text, &buyers)); !slices.ContainsFunc(buyers, func(b buyer) bool { return b.Confirmed > 0 }) {
		w.Fatalf("the buyers are %s", text)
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
	text, err := os.ReadFile(path)
	w.must(err)
	w.must(json.Unmarshal(text, &shoppers))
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

func (w world) expectReceiptsHonoured(path, release string) {
	var receipts []receipt
	text, err := os.ReadFile(path)
	w.must(err)
	if w.must(json.Unmarshal(text, &receipts)); len(receipts) != len(fixtureTags) {
		w.Fatalf("the receipts are %s", text)
	}
	for _, r := range receipts {
		for _, region := range w.cluster.Regions {
			expect := func(want string, args ...any) {
				if got := w.answer(region, args...); !strings.HasSuffix(fmt.Sprint(got), want) {
					w.Errorf("%v in %s gave %v, want %s", args, region, got, want)
				}
			}
			expect(" [OK 70]]", charge(r.Tag)...) // run again, it would be aborted
			if notesItsPlace(release) {
				w.expectBadToken(r.Token, "balance"+r.Tag)
				expect("70", "GET", "balance"+r.Tag)
			} else {
				expect(" [70]]", "HS.DO", r.Tag, "SESSION", r.Token, "RUN", 2, "GET", "balance"+r.Tag)
			}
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
