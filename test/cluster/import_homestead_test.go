package cluster

import (
	"fmt"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
	"github.com/homestead-db/homestead/internal/transfer/load"
)

func TestAnImportFromHomesteadTakesWaitingSendsAndOnceIDs(t *testing.T) {
	old := startWith(t, twoRegions())
	order := []any{"HS.DO", "{ann}", "ONCE", "order", "RUN", 3, "DECRBY", "{ann}", 5, 4, "HS.SEND", "INCRBY", "{bob}", 5}
	for range 10 { // each of which puts off the deadline of the next id
		old.surely(usWest, "HS.ERASE", "{ann}")
	}
	old.surely(usWest, order...)
	old.surely(usWest, "HS.DO", "cart:42", "ONCE", "add", "RUN", 2, "INCR", "cart:42")
	charge := func(key string) []any { return []any{"HS.DO", key, "ONCE", "checkout", "RUN", 2, "INCR", key} }
	for user := range 8 { // enough for either key's slot to come first
		old.surely(usWest, charge(fmt.Sprintf("cart:%d", user))...)
		old.surely(usWest, charge(fmt.Sprintf("wallet:{%d}", user))...)
	}
	// A failed send is listed by another, which waits for as long as the stream's name is taken.
	old.surely(usWest, "SET", "homestead:send-errors", "taken")
	old.surely(usWest, "HS.DO", "{ann}", "ONCE", "mistake", "RUN", 4, "HS.SEND", "LPUSH", "{bob}", 5)

	w := open(t, devtest.Start(t, twoRegions()).ManifestPath())
	run := w.startTool(t.TempDir(), "import", "--from", "redis://"+old.addr(usWest), "--addr", w.addr(usWest), "--tag", userTag)
	run.await("Waiting for the source to deliver")
	old.surely(usWest, "HS.DO", "homestead:send-errors", "ONCE", "free", "RUN", 2, "DEL", "homestead:send-errors")
	run.expect(true, equals)
	if got := w.strongly(usWest, "homestead:send-errors", []any{"XLEN", "homestead:send-errors"}); got != "[1]" {
		t.Errorf("the stream of errors has %s entries", got)
	}
	if got := fmt.Sprint(w.surely(usWest, order...).([]any)[1]); got != "[-5 OK]" {
		t.Errorf("an order that is repeated after the import gives %s", got)
	}
	w.expectAll(usWest, "strong", 5, "{bob}")
	for user := range 8 {
		if got := fmt.Sprint(w.surely(usWest, charge(fmt.Sprintf("wallet:{%d}", user))...)); !strings.HasSuffix(got, "[1]]") {
			t.Errorf("a repeat whose id a renamed key also had gives %s", got)
		}
	}
	w.surely(usWest, "HS.ERASE", "{ann}")
	w.awaitText("ERASED", func() string { return fmt.Sprint(w.do(usWest, order...).Err()) })
	w.awaitText("already used", func() string {
		return fmt.Sprint(w.do(usWest, "HS.DO", "{42}", "ONCE", "add", "RUN", 2, "INCR", "cart:{42}").Err())
	})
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
