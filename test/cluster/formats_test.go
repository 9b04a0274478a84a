package cluster

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/core/directory"
	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/verify"
	"github.com/homestead-db/homestead/internal/lab/workload"
)

var fixtureName = flag.String("fixture", "", "write testdata/folders/`name`.zip; see the README there")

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

// The files of a fixture that say what its clients were told. v0.1.0's has none.
const (
	fixtureReceipts = "receipts.json"
	fixtureTokenKey = "token.key"
)

// A receipt is what a client keeps of the charge that it made in one partition.
type receipt struct{ Tag, Token string }

// charge takes 30 from a balance of 100, once.
func charge(tag string) []any {
	return words("HS.DO balance@ ONCE order-1 RUN 4 HS.REQUIRE balance@ >= 100 3 DECRBY balance@ 30", tag)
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
			archive, err := zip.OpenReader(path)
			if err != nil {
				t.Fatal(err)
			}
			defer func() { _ = archive.Close() }()
			dir := t.TempDir()
			if err := os.CopyFS(dir, archive); err != nil {
				t.Fatal(err)
			}
			w := startWith(t, dev.Options{Dir: dir})
			w.expectFixtureData()
			if filepath.Base(path) != "v0.1.0.zip" {
				w.expectReceiptsHonoured(filepath.Join(dir, fixtureReceipts))
			}
		})
	}
}

func (w world) expectFixtureData() {
	for _, n := range w.cluster.Nodes {
		if log := w.logOf(n.Name); strings.Contains(log, "damaged") || strings.Contains(log, "a copy of the data") {
			w.Errorf("%s could not use its folder:\n%s", n.Name, log)
		}
	}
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
			expect(" [70]]", "HS.DO", r.Tag, "SESSION", r.Token, "RUN", 2, "GET", "balance"+r.Tag)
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

// TestWriteFixture keeps what a loss of power leaves of a small cluster with a past.
func TestWriteFixture(t *testing.T) {
	if *fixtureName == "" {
		t.Skip("runs only with -fixture")
	}
	regions := &workload.Workload{Regions: []string{usWest, usEast, euWest}, RTTMillis: [][]float64{{0, 10, 20}, {10, 0, 15}, {20, 15, 0}}}
	w := startOnBadDisks(t, volatile, dev.Options{Shards: 1, Workload: regions})
	w.nodes(usWest, "replace", "us-west-1", w.spawn(usWest, 1)[0])
	var receipts []receipt
	write := func(tag string) {
		for _, verb := range []string{"DRAIN", "UNDRAIN"} { // two takeovers
			w.must(w.cluster.Admin(w.Context(), usWest, verb))
			w.awaitHome(usWest, usWest, verb == "UNDRAIN", newKey(usWest))
		}
		for _, data := range fixtureData {
			w.must(w.do(usWest, words(data.write, tag)...).Err())
		}
		w.must(w.do(usWest, "SET", "overdue"+tag, "x", "PX", 2000).Err())
		w.must(w.do(usWest, "SET", "balance"+tag, 100).Err())
		reply, err := w.do(euWest, charge(tag)...).Slice() // forwarded, which puts its reply in the lane
		w.must(err)
		receipts = append(receipts, receipt{tag, reply[0].(string)})
	}
	write(fixtureTags[0])
	for range 2 { // sets off a checkpoint
		w.must(w.do(usWest, "SET", "ballast", strings.Repeat("x", scantMemory/4)).Err())
	}
	w.must(verify.CompareReplicas(w.Context(), w.cluster.Target()))
	write(fixtureTags[1])
	w.must(verify.CompareReplicas(w.Context(), w.cluster.Target()))
	w.cutPower()

	layout := dev.Manifest{Version: w.cluster.Version, ID: w.cluster.ID, Shards: 1, Regions: regions.Regions, RTTMillis: regions.RTTMillis}
	for _, n := range w.cluster.Nodes {
		layout.Nodes = append(layout.Nodes, dev.ManifestNode{Name: n.Name, Region: n.Region, Added: n.Added})
	}
	folder, data := t.TempDir(), filepath.Dir(w.cluster.Nodes[0].Dir)
	for name, content := range map[string]any{"layout.json": layout, fixtureReceipts: receipts} {
		text, err := json.Marshal(content)
		w.must(errors.Join(err, os.WriteFile(filepath.Join(folder, name), text, 0o600)))
	}
	w.must(os.Link(filepath.Join(data, "..", fixtureTokenKey), filepath.Join(folder, fixtureTokenKey)))
	w.must(os.CopyFS(filepath.Join(folder, "data"), os.DirFS(data)))

	var zipped bytes.Buffer
	archive := zip.NewWriter(&zipped)
	w.must(archive.AddFS(os.DirFS(folder)))
	w.must(archive.Close())
	w.must(os.WriteFile(filepath.Join(fixtureDir, *fixtureName+".zip"), zipped.Bytes(), 0o644))
}
