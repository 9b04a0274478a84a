package cluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/backup/load"
	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
	"github.com/homestead-db/homestead/internal/storage/bucket/buckettest"
	"github.com/homestead-db/homestead/internal/transfer/ingest"
)

func TestAnImportFromHomesteadTakesWaitingSendsAndOnceIDs(t *testing.T) {
	old := startWith(t, twoRegions())
	order := []any{"HS.DO", "{ann}", "ONCE", "order", "RUN", 3, "DECRBY", "{ann}", 5, 4, "HS.SEND", "INCRBY", "{bob}", 5}
	for range 10 { // each of which puts off the deadline of the next id
		old.surely(usWest, "HS.ERASE", "{ann}")
	}
	url := buckettest.Folder(t)
	old.surely(usWest, "SET", "{eve}", "ticket")
	old.expectTool(true, "has every write", "backup", "create", "--no-encrypt", "--to", url, "--addr", old.addr(usWest))
	old.surely(usWest, "HS.DO", "{eve}", "ONCE", "gift", "RUN", 2, "DEL", "{eve}", 4, "HS.SEND", "SET", "{friend}", "ticket")
	old.surely(usWest, order...)
	old.surely(usWest, "HS.DO", "cart:42", "ONCE", "add", "RUN", 2, "INCR", "cart:42")
	old.surely(usWest, "HS.DO", "{cart:43}", "ONCE", "add", "RUN", 2, "INCR", "{cart:43}")
	charge := func(key string) []any { return []any{"HS.DO", key, "ONCE", "checkout", "RUN", 2, "INCR", key} }
	for user := range 8 { // enough for either key's slot to come first
		old.surely(usWest, charge(fmt.Sprintf("cart:%d", user))...)
		old.surely(usWest, charge(fmt.Sprintf("wallet:{%d}", user))...)
	}
	// A failed send is listed by another, which waits for as long as the stream's name is taken.
	old.surely(usWest, "SET", "homestead:send-errors", "taken")
	old.surely(usWest, "HS.DO", "{ann}", "ONCE", "mistake", "RUN", 4, "HS.SEND", "LPUSH", "{bob}", 5)

	w := open(t, devtest.Start(t, twoRegions()).ManifestPath())
	w.expectNothingLeftBehind(old)
	run := w.startTool(t.TempDir(), "import", "--from", "redis://"+old.addr(usWest), "--addr", w.addr(usWest), "--tag", userTag)
	untagged := open(t, devtest.Start(t, twoRegions()).ManifestPath())
	plainRun := untagged.startTool(t.TempDir(), "import", "--from", "redis://"+old.addr(usWest), "--addr", untagged.addr(usWest))
	run.await("Waiting for the source to deliver")
	plainRun.await("Waiting for the source to deliver")
	old.surely(usWest, "HS.DO", "homestead:send-errors", "ONCE", "free", "RUN", 2, "DEL", "homestead:send-errors")
	run.expect(true, equals)
	plainRun.expect(true, equals)
	for _, w := range []world{w, untagged} {
		if got := w.strongly(usWest, "homestead:send-errors", []any{"XLEN", "homestead:send-errors"}); got != "[1]" {
			t.Errorf("the stream of errors has %s entries", got)
		}
		if got := fmt.Sprint(w.surely(usWest, order...).([]any)[1]); got != "[-5 OK]" {
			t.Errorf("an order that is repeated after the import gives %s", got)
		}
		w.expectAll(usWest, "strong", 5, "{bob}")
		w.expectTool(false, "add --break-sends", "restore", "--from", url, "--addr", w.addr(usWest), "--partition", "eve", "--other-cluster")
	}
	for user := range 8 {
		if got := fmt.Sprint(w.surely(usWest, charge(fmt.Sprintf("wallet:{%d}", user))...)); !strings.HasSuffix(got, "[1]]") {
			t.Errorf("a repeat whose id a renamed key also had gives %s", got)
		}
	}
	w.awaitText("ERASED", func() string { // as no erasure of {42} would reach a reply under that name
		return fmt.Sprint(w.do(usWest, "HS.DO", "cart:42", "ONCE", "add", "RUN", 2, "INCR", "cart:42").Err())
	})
	if got := fmt.Sprint(w.surely(usWest, "HS.DO", "{cart:43}", "ONCE", "add", "RUN", 2, "INCR", "{cart:43}")); !strings.HasSuffix(got, "[1]]") {
		t.Errorf("a repeat whose tag would be renamed if it were a key gives %s", got)
	}
	w.surely(usWest, "HS.ERASE", "{ann}")
	w.awaitText("ERASED", func() string { return fmt.Sprint(w.do(usWest, order...).Err()) })
	w.awaitText("already used", func() string {
		return fmt.Sprint(w.do(usWest, "HS.DO", "{42}", "ONCE", "add", "RUN", 2, "INCR", "cart:{42}").Err())
	})
}

// expectNothingLeftBehind runs imports that cannot ask all the nodes of a source whose send is stuck.
func (w world) expectNothingLeftBehind(old world) {
	const door = "127.0.0.1:1"
	cluster, err := load.Dial(w.Context(), redis.Options{Addr: w.addr(usWest)})
	w.must(err)
	defer func() { _ = cluster.Close() }()
	for walled, want := range map[bool]string{true: "would be left behind, so nothing was written", false: "Waiting for the source to deliver"} {
		source, err := load.Dial(w.Context(), redis.Options{Addr: door, Dialer: func(ctx context.Context, network, addr string) (net.Conn, error) {
			if addr == door {
				addr = old.addr(usWest)
			} else if walled {
				return nil, errors.New("there is no route")
			}
			return new(net.Dialer).DialContext(ctx, network, addr)
		}})
		w.must(err)
		ctx, cancel := context.WithCancelCause(w.Context())
		err = ingest.Run(ctx, ingest.Options{
			OpenSource: func() (ingest.Source, error) { return ingest.FromServer(source), nil }, Cluster: cluster, State: filepath.Join(w.TempDir(), "state"),
			WaitingSends: func(context.Context, *load.Server) (int, error) { return 0, errors.New("a node is silent") },
			Out:          stopAt{want, cancel},
		})
		if cancel(source.Close()); err == nil || !strings.Contains(err.Error(), want) {
			w.Fatalf("an import that should have said %q gives %v", want, err)
		}
	}
}

// stopAt is a log that ends a context with a text, once that is written.
type stopAt struct {
	text string
	stop context.CancelCauseFunc
}

func (s stopAt) Write(line []byte) (int, error) {
	if strings.Contains(string(line), s.text) {
		s.stop(errors.New(s.text))
	}
	return len(line), nil
}

func TestALoaderOutlivesTheOnlyLeader(t *testing.T) {
	w := startWith(t, dev.Options{Shards: 1, Workload: twoNearRegions()})
	leader := w.leaderOf(usWest, "key")
	server, err := load.Dial(t.Context(), redis.Options{Addr: w.addrIn(leader)})
	w.must(err)
	defer func() { _ = server.Close() }()
	w.must(server.RunAll(t.Context(), []load.Command{{"SET", "key", 1}}))
	w.fault("kill", leader)
	w.must(server.RunAll(t.Context(), []load.Command{{"SET", "key", 2}}))
}
