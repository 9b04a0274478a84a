package client_test

import (
	"context"
	"errors"
	"flag"
	"io"
	"log"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/homestead-db/homestead/client"
	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
)

// examples stands in for the testing.TB that devtest needs and examples lack.
type examples struct {
	testing.TB
	cleanups []func()
}

func (*examples) Helper()                  {}
func (*examples) Failed() bool             { return false }
func (*examples) Context() context.Context { return context.Background() }
func (*examples) Error(args ...any)        { log.Fatal(args...) }
func (*examples) Fatal(args ...any)        { log.Fatal(args...) }
func (e *examples) Cleanup(f func())       { e.cleanups = append(e.cleanups, f) }

var allExamples examples

func TestMain(m *testing.M) {
	if flag.Parse(); testing.Short() { // an example cannot skip itself
		_ = flag.Set("test.skip", "^Example|^TestAReadRefusesWrites$")
	}
	m.Run()
	for _, cleanup := range slices.Backward(allExamples.cleanups) {
		cleanup()
	}
}

// cluster is started by the first example that runs.
var cluster = sync.OnceValue(func() *dev.Manifest {
	dir, err := os.MkdirTemp("", "homestead-examples-")
	if err != nil {
		log.Fatal(err)
	}
	allExamples.Cleanup(func() { _ = os.RemoveAll(dir) })
	return devtest.Start(&allExamples, dev.Options{Dir: dir, Log: io.Discard}).Manifest()
})

// nearestFirst gives the addresses that an application has in its configuration.
func nearestFirst(names ...string) []client.Region {
	var regions []client.Region
	for _, name := range names {
		region := client.Region{Name: name}
		for _, node := range cluster().NodesIn(name) {
			region.Addrs = append(region.Addrs, node.Addr)
		}
		regions = append(regions, region)
	}
	return regions
}

func TestAReadRefusesWrites(t *testing.T) {
	store, err := client.New(client.Options{Regions: nearestFirst("us-west")})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = store.Close() }()
	session, key := store.Session(""), "balance:{barbara}"
	for _, read := range []func(context.Context, string, ...client.Command) ([]client.Reply, error){session.Read, session.ReadStrong} {
		for _, write := range []client.Command{{"INCRBY", key, "5"}, {"getdel", key}} {
			if _, err := read(t.Context(), key, client.Command{"GET", key}, write); !errors.Is(err, client.ErrNotARead) {
				t.Errorf("a read with %q: %v", write, err)
			}
		}
	}
	if _, err := session.ReadStrong(t.Context(), key, client.RequireMissing(key)); err != nil {
		t.Error(err)
	}
}

func TestAStoredErrorSettlesADoubt(t *testing.T) {
	if testing.Short() {
		t.Skip("it needs a cluster")
	}
	store, err := client.New(client.Options{Regions: nearestFirst("us-west")})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = store.Close() }()
	for _, key := range []string{"{us-west/grace}", "{eu-north/grace}", "{us-west/grace}", "{eu-north/grace}"} {
		const id = "go:of-an-unknown-write"
		_, err := store.Session("").WriteOnce(t.Context(), key, id, client.Command{"EVALSHA", strings.Repeat("0", 40), "1", key})
		if _, unknown := errors.AsType[*client.UnknownError](err); !unknown {
			t.Errorf("a missing script gave %v", err)
		}
		_, err = store.Session("").WriteOnce(t.Context(), key, id, client.Command{"SET", key, "text"}, client.Command{"INCR", key})
		if err == nil || err.Error() != "homestead: ERR value is not an integer or out of range" {
			t.Errorf("a failed write gave %v", err)
		}
	}
}
