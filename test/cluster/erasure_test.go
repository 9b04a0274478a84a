package cluster

import (
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/remains"
)

func TestAnErasedUserLeavesEveryDiskOfAnIdleCluster(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for idle replicas to save, twice")
	}
	w := start(t)
	user, other, secret := newKey(usWest), newKey(usWest), rand.Text()
	order := []any{"HS.DO", user, "ONCE", "o-1", "RUN", 2, "GET", user + "address", 2, "INCR", user + "orders"}
	write := func(args ...any) { w.eventually("a write", func() error { return w.do(usWest, args...).Err() }) }
	write("SET", other, "stays")
	write("SET", user+"address", secret)
	write(order...)
	for i := range 20 {
		write("HS.DO", user, "RUN", 3, "SET", fmt.Sprint(user, i), strings.Repeat(secret, 40), 4, "HSET", user+"notes", i, secret)
	}
	search := func() (kinds map[string]int, err error) {
		kinds = map[string]int{}
		for _, n := range w.cluster.Nodes {
			paths, unread := remains.Search(n.Dir, &topology.Cluster{Shards: w.cluster.Shards}, secret)
			for _, path := range paths {
				kinds[filepath.Ext(path)]++
			}
			err = errors.Join(err, unread)
		}
		return kinds, err
	}
	await := func(what string, reached func(kinds map[string]int) bool) {
		began := time.Now()
		for kinds, err := search(); err != nil || !reached(kinds); kinds, err = search() {
			if time.Since(began) > 10*time.Minute {
				w.Fatalf("%s: the value is in %v (%v)", what, kinds, err)
			}
			time.Sleep(3 * time.Second)
		}
		w.Logf("%s took %s", what, time.Since(began).Round(time.Second))
	}
	await("saving", func(kinds map[string]int) bool {
		return kinds[".log"] > 0 && kinds[".sst"] > 0 && kinds[".history"] > 0
	})

	absent := w.followersOf(euNorth, w.leaderOf(euNorth, user))[0]
	w.fault("kill", absent)
	write("HS.ERASE", user)
	w.fault("start", absent)
	await("purging", func(kinds map[string]int) bool { return len(kinds) == 0 })
	w.eventually("a repeat", func() error {
		err := w.do(euWest, order...).Err()
		if err == nil {
			w.Fatal("the erased id ran again, or gave its reply")
		} else if hasCode(err, "ERASED") {
			return nil
		}
		return err
	})
	w.expectKeys(usWest, 1, 0)
	w.expectEverywhere("stays", other)
}
