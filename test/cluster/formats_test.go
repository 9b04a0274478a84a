package cluster

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/dev"
	"github.com/homestead-db/homestead/internal/verify"
	"github.com/homestead-db/homestead/internal/workload"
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
			startWith(t, dev.Options{Dir: dir}).expectFixtureData()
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
			var got any
			w.eventually(data.read, func() (err error) {
				if got, err = w.do(usWest, words(data.read, tag)...).Result(); hasCode(err, "TRYAGAIN") {
					return err
				}
				return nil
			})
			if !strings.HasSuffix(fmt.Sprint(got), data.want) {
				w.Errorf("%s in %s gave %v, want %s", data.read, tag, got, data.want)
			}
		}
		w.incrementAll(usWest, "counter"+tag)
		w.expectAll(usEast, "strong", 8, "counter"+tag)
	}
	w.must(verify.CompareReplicas(w.Context(), w.cluster.Target()))
}

// TestWriteFixture keeps what a loss of power leaves of the smallest cluster.
func TestWriteFixture(t *testing.T) {
	if *fixtureName == "" {
		t.Skip("runs only with -fixture")
	}
	regions := &workload.Workload{Regions: []string{usWest, usEast}, RTTMillis: [][]float64{{0, 10}, {10, 0}}}
	w := startOnBadDisks(t, volatile, dev.Options{Shards: 1, Workload: regions})
	write := func(tag string) {
		for _, data := range fixtureData {
			w.must(w.do(usWest, words(data.write, tag)...).Err())
		}
		w.incrementAll(usWest, "once"+tag) // leaves an outcome
	}
	write(fixtureTags[0])
	w.must(w.do(usWest, "SET", "ballast", strings.Repeat("x", scantMemory/4)).Err()) // sets off a checkpoint
	w.must(verify.CompareReplicas(w.Context(), w.cluster.Target()))
	write(fixtureTags[1])
	w.must(verify.CompareReplicas(w.Context(), w.cluster.Target()))
	w.cutPower()

	layout := dev.Manifest{Version: w.cluster.Version, ID: w.cluster.ID, Shards: 1, Regions: regions.Regions, RTTMillis: regions.RTTMillis}
	for _, n := range w.cluster.Nodes {
		layout.Nodes = append(layout.Nodes, dev.ManifestNode{Name: n.Name, Region: n.Region})
	}
	text, err := json.Marshal(layout)
	w.must(err)
	folder := t.TempDir()
	w.must(os.WriteFile(filepath.Join(folder, "layout.json"), text, 0o600))
	w.must(os.CopyFS(filepath.Join(folder, "data"), os.DirFS(filepath.Dir(w.cluster.Nodes[0].Dir))))

	var zipped bytes.Buffer
	archive := zip.NewWriter(&zipped)
	w.must(archive.AddFS(os.DirFS(folder)))
	w.must(archive.Close())
	w.must(os.WriteFile(filepath.Join(fixtureDir, *fixtureName+".zip"), zipped.Bytes(), 0o644))
}
