package cluster

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/verify"
	"github.com/homestead-db/homestead/internal/lab/workload"
)

// This file writes the fixtures that formats_test.go opens. See the README beside them.

var (
	fixtureName     = flag.String("fixture", "", "write testdata/folders/`name`*.zip; see the README there")
	fixtureFrom     = flag.String("fixture-from", "", "write only the fixture that goes on from this earlier `name`")
	fixtureProgram  = flag.String("fixture-program", "", "the release's `program`, which goes on from it")
	fixtureFinishes = flag.Bool("fixture-finishes", false, "and finishes the upgrade")
)

// A fixture is a small cluster whose folders are going to be kept.
type fixture struct {
	world
	layout   dev.Manifest
	receipts []receipt
	shoppers []string
	buyers   []buyer
}

func beginFixture(t *testing.T, disks condition, regions ...string) *fixture {
	if *fixtureName == "" || *fixtureFrom != "" {
		t.Skip("runs only with -fixture")
	}
	load := &workload.Workload{Regions: regions}
	for from := range regions {
		row := make([]float64, len(regions))
		for to := range row {
			row[to] = float64(10 * max(from-to, to-from))
		}
		load.RTTMillis = append(load.RTTMillis, row)
	}
	f := &fixture{world: startOnBadDisks(t, disks, dev.Options{Shards: 1, Workload: load})}
	f.layout = dev.Manifest{Version: f.cluster.Version, ID: f.cluster.ID, Shards: 1, Regions: regions, RTTMillis: load.RTTMillis}
	f.nodes(usWest, "replace", "us-west-1", f.spawn(usWest, 1)[0])
	f.writeTag(fixtureTags[0])
	f.shopIn(regions...)
	f.checkpoint(usWest)
	f.must(verify.CompareReplicas(f.Context(), f.cluster.Target()))
	f.writeTag(fixtureTags[1])
	f.shopIn(usWest)
	f.must(verify.CompareReplicas(f.Context(), f.cluster.Target()))
	return f
}

func (f *fixture) writeTag(tag string) {
	for _, verb := range []string{"DRAIN", "UNDRAIN"} { // two takeovers
		f.must(f.cluster.Admin(f.Context(), usWest, verb))
		f.awaitHome(usWest, usWest, verb == "UNDRAIN", newKey(usWest))
	}
	for _, data := range fixtureData {
		f.must(f.do(usWest, words(data.write, tag)...).Err())
	}
	f.must(f.do(usWest, "SET", "overdue"+tag, "x", "PX", 2000).Err())
	f.must(f.do(usWest, "SET", "balance"+tag, 100).Err())
	reply, err := f.do(euWest, charge(tag)...).Slice() // forwarded, which puts its reply in the lane
	f.must(err)
	f.receipts = append(f.receipts, receipt{tag, reply[0].(string)})
}

// shopIn gives each region a new user with a history of orders.
func (f *fixture) shopIn(regions ...string) {
	for _, region := range regions {
		tag := newKey(region)
		f.eventually("orders in "+region, func() error { return f.pipeline(region, ordersOf(tag), checkout).err })
		f.shoppers = append(f.shoppers, tag)
	}
}

// checkpoint writes enough to set one off wherever the region's writes reach.
func (f *fixture) checkpoint(region string) {
	for range 2 {
		f.eventually("ballast", func() error {
			return f.do(region, "SET", "ballast{"+region+"/}", strings.Repeat("x", scantMemory/4)).Err()
		})
	}
}

// loseLogs restarts some regions with only their stores, so that they have no entries to send.
func (f *fixture) loseLogs(regions ...string) {
	time.Sleep(2 * time.Second) // for checkpoints to end
	f.fault("kill", regions...)
	for _, region := range regions {
		for _, n := range f.cluster.NodesOf(region) {
			f.loseLog(n)
		}
	}
	f.fault("start", regions...)
}

// awaitTear waits until a region has logged a message, and has saved some of a copy since.
func (f *fixture) awaitTear(region, message string) {
	f.eventually(message, func() error {
		if !slices.ContainsFunc(f.cluster.NodesOf(region), func(n dev.ManifestNode) bool { return strings.Contains(f.logOf(n.Name), message) }) {
			return errors.New("no node has logged it")
		}
		return nil
	})
	f.eventually("a part of the copy", func() error {
		for _, n := range f.cluster.NodesOf(region) {
			text, _ := f.do(n.Name, "HS.ADMIN", "STATUS").Text()
			var status struct {
				Cells []struct{ Copy struct{ Bytes int } }
			}
			if json.Unmarshal([]byte(text), &status) == nil && len(status.Cells) > 0 && status.Cells[0].Copy.Bytes > scantMemory/2 {
				return nil
			}
		}
		return errors.New("too little has come")
	})
}

func (f *fixture) keep(suffix string) {
	for _, n := range f.cluster.Nodes {
		f.layout.Nodes = append(f.layout.Nodes, dev.ManifestNode{Name: n.Name, Region: n.Region, Added: n.Added})
		f.must(os.RemoveAll(filepath.Join(n.Dir, "ballast"))) // megabytes of noise
	}
	folder, data := f.TempDir(), filepath.Dir(f.cluster.Nodes[0].Dir)
	for name, content := range map[string]any{"layout.json": f.layout, fixtureReceipts: f.receipts, fixtureShoppers: f.shoppers, fixtureBuyers: f.buyers} {
		text, err := json.Marshal(content)
		f.must(errors.Join(err, os.WriteFile(filepath.Join(folder, name), text, 0o600)))
	}
	f.must(os.Link(filepath.Join(data, "..", fixtureTokenKey), filepath.Join(folder, fixtureTokenKey)))
	f.must(os.CopyFS(filepath.Join(folder, "data"), os.DirFS(data)))

	var zipped bytes.Buffer
	archive := zip.NewWriter(&zipped)
	f.must(archive.AddFS(os.DirFS(folder)))
	f.must(archive.Close())
	f.must(os.WriteFile(filepath.Join(fixtureDir, fmt.Sprint(*fixtureName, suffix, ".zip")), zipped.Bytes(), 0o644))
}

func TestWriteFixtureOfALossOfPower(t *testing.T) {
	f := beginFixture(t, volatile, usWest, usEast, euWest)
	f.cutPower()
	f.keep("")
}

// Buyers write at home and abroad until the power goes, with checkpoints among their writes.
func TestWriteFixtureUnderLoad(t *testing.T) {
	f := beginFixture(t, volatile, usWest, usEast, euWest)
	f.buyUntil(f.cutPower)
	f.keep("-load")
}

// A release has taken over an earlier one's folders, and its processes are killed while buyers write.
func TestWriteFixtureAfterAnUpgrade(t *testing.T) {
	if *fixtureFrom == "" {
		t.Skip("runs only with -fixture-from")
	}
	dir, f := unpack(t, filepath.Join(fixtureDir, *fixtureFrom+".zip")), new(fixture)
	for name, content := range map[string]any{"layout.json": &f.layout, fixtureReceipts: &f.receipts, fixtureShoppers: &f.shoppers} {
		readJSON(t, filepath.Join(dir, name), content)
	}
	f.world, f.layout.Nodes = startWith(t, dev.Options{Dir: dir, Binary: *fixtureProgram}), nil
	if *fixtureFinishes {
		f.eventually("the upgrade's end", func() error { return exec.Command(*fixtureProgram, "finish-upgrade", "--addr", f.addrIn(usWest)).Run() })
	}
	f.buyUntil(func() { f.fault("power-off", f.cluster.Regions...) })
	f.keep("")
}

func (f *fixture) buyUntil(stop func()) {
	var buying sync.WaitGroup
	f.buyers = make([]buyer, 18)
	for i := range f.buyers {
		b, at := &f.buyers[i], f.cluster.Regions[i/3%3]
		b.Tag = newKey(f.cluster.Regions[i%3])
		buying.Go(func() {
			for f.do(at, b.purchase(b.Confirmed)...).Err() == nil {
				b.Confirmed++
			}
		})
	}
	time.Sleep(time.Second)
	f.checkpoint(usEast)
	stop()
	buying.Wait()
}

// Each region has a replica that is partly rebuilt: a wiped one, a new one and one that lagged.
func TestWriteFixtureAmidRebuilds(t *testing.T) {
	f := beginFixture(t, sound, usWest, usEast, euWest)
	fill := func() {
		for _, key := range bulkKeys() {
			f.eventually(key, func() error { return f.do(usWest, "SET", key, strings.Repeat("x", bulkBytes)).Err() })
		}
	}
	fill()
	for _, region := range []string{usWest, usEast} {
		f.loseLogs(region)
		f.awaitReady()
	}
	newcomer := f.spawn(usEast, 1)[0]
	f.interruptRebuild(newcomer, func() { f.nodes(usEast, "replace", "--no-wait", "us-east-3", newcomer) })
	f.fault("wipe", "us-west-3")
	f.interruptRebuild("us-west-3", func() { f.fault("start", "us-west-3") })
	f.fault("kill", "eu-west-3")
	f.shopIn(f.cluster.Regions...)
	fill()
	f.interruptRebuild("eu-west-3", func() { f.loseLogs(euWest) })
	f.fault("kill", f.cluster.Regions...)
	f.keep("-rebuild")
}

// interruptRebuild kills a node once it has saved some of the rebuild that cause sets off.
func (f *fixture) interruptRebuild(name string, cause func()) {
	const begun = "rebuilding the replica"
	before, store := strings.Count(f.logOf(name), begun), filepath.Join(f.cluster.NodesOf(name)[0].Dir, "store")
	cause()
	f.eventually(name+" to be rebuilt", func() error {
		if strings.Count(f.logOf(name), begun) == before {
			return errors.New("it has not begun")
		}
		return nil
	})
	for old, deadline := newestTable(store), time.Now().Add(patience); newestTable(store) < old+4; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			f.Fatal(name, "saves nothing")
		}
	}
	f.fault("kill", name)
}

// newestTable returns the highest number among the tables of a store.
func newestTable(store string) (newest int) {
	_ = fs.WalkDir(os.DirFS(store), ".", func(path string, _ fs.DirEntry, _ error) error { // files come and go
		var number int
		if _, err := fmt.Sscanf(filepath.Base(path), "%d.sst", &number); err == nil {
			newest = max(newest, number)
		}
		return nil
	})
	return newest
}

// strand splits the regions in two, has those on the first side write, and then loses the logs.
func (f *fixture) strand(writers, near, far []string) {
	for _, a := range near {
		for _, b := range far {
			f.fault("cut", a, b)
		}
	}
	for range 12 {
		f.shopIn(writers...)
	}
	for _, region := range writers {
		f.checkpoint(region)
	}
	f.loseLogs(f.cluster.Regions...)
	for _, a := range near {
		for _, b := range far {
			f.fault("heal", a, b)
			f.fault("cap", a, b, "300kB")
		}
	}
	// Every region now waits for its logs, until enough of the others have given theirs up.
	go func() {
		for f.Context().Err() == nil {
			for _, region := range f.cluster.Regions {
				_ = f.do(region, "HS.ADMIN", "LOST", region) // which is refused unless it is awaited
			}
			time.Sleep(200 * time.Millisecond)
		}
	}()
}

func TestWriteFixtureAmidACopy(t *testing.T) {
	f := beginFixture(t, sound, usWest, usEast, euWest)
	f.strand([]string{usWest, usEast}, []string{usWest, usEast}, []string{euWest})
	f.awaitTear(euWest, "loading a copy")
	f.fault("kill", f.cluster.Regions...)
	f.keep("-copy")
}

func TestWriteFixtureAmidAMerge(t *testing.T) {
	f := beginFixture(t, sound, usWest, usEast, euWest, euNorth)
	f.strand(f.cluster.Regions, []string{usWest, usEast}, []string{euWest, euNorth})
	f.awaitTear(usWest, "merging with one")
	f.fault("kill", f.cluster.Regions...)
	f.keep("-merge")
}

// A node and a region are declared lost, in a recovery that a cut keeps from ending.
func TestWriteFixtureAmidAnOrder(t *testing.T) {
	f := beginFixture(t, sound, usWest, usEast, euWest)
	f.fault("kill", usWest, "eu-west-3")
	f.fault("cut", usEast, euWest)
	f.fault("kill", "eu-west-1", "eu-west-2")
	for _, n := range f.cluster.NodesOf(euWest)[:2] { // which keep the founding, as no peer could tell them
		f.must(errors.Join(os.RemoveAll(filepath.Join(n.Dir, "store")), os.RemoveAll(filepath.Join(n.Dir, "log"))))
	}
	f.fault("start", "eu-west-1", "eu-west-2")
	for _, lost := range []string{"eu-west-3", usWest} {
		f.must(f.cluster.Admin(f.Context(), "eu-west-1", "LOST", lost))
	}
	f.fault("kill", f.cluster.Regions...)
	f.keep("-order")
}
