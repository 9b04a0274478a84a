package cluster

import (
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/lab/knownbug"
	"github.com/homestead-db/homestead/internal/redis/rdb"
	"github.com/homestead-db/homestead/internal/transfer/load"
)

// comeBackEmpty has an import copy two keys from a source with an append-only file, which then loses them.
func (m *move) comeBackEmpty() {
	m.there("MSET", "sold:1", 5000, "sold:2", 5000)
	m.follow().kill()
	m.there("FLUSHALL")
	m.source.Restart(m)
	m.awaitText("PONG", m.source, "PING")
}

func TestAnImportDoesNotCountNewKeysAsKept(t *testing.T) {
	startForImports(t).runMove("by a source that came back empty", func(m *move) {
		m.comeBackEmpty()
		m.there("INCR", "sold:1")
		m.start().expect(false, "has restarted or is another server")
		m.expectAll(usWest, "strong", 5000, "sold:1", "sold:2")
	}, "--appendonly", "yes", "--appendfsync", "always")
}

func TestKnownBugsOfImports(t *testing.T) {
	w := startForImports(t)
	expectBug := func(m *move, name string, got, want any) {
		knownbug.Expect(m.TB.(*testing.T), name, func(t testing.TB) {
			if got != want {
				t.Errorf("the cluster has %v, want %v", got, want)
			}
		})
	}

	w.runMove("a copy that another client deletes stays deleted", func(m *move) {
		m.there("SET", "deleted", 1)
		run := m.follow("--skip")
		m.here("DEL", "deleted")
		run.cutOver().expect(true)
		expectBug(m, "import-undoes-changes-to-its-copies", m.here("GET", "deleted"), nil)
	})

	w.runMove("the home notices any change to a large collection", func(m *move) {
		m.script(`for i = 1, 20000 do redis.call('HSET', 'large', i, i) end`)
		m.start().expect(true)
		cluster, err := load.Dial(m.Context(), redis.Options{Addr: m.addr(usWest)})
		m.must(err)
		defer func() { _ = cluster.Close() }()
		_, err = cluster.Survey(m.Context(), func(error) {})
		m.must(err)
		items, err := cluster.Read(m.Context(), [][]byte{[]byte("large")})
		m.must(err)
		m.here("HSET", "large", 1, "theirs")
		m.must(cluster.Write(m.Context(), []*load.Change{{From: items[0], To: &rdb.Entry{Key: items[0].Key}}}, func([]*load.Change) error { return nil }))
		expectBug(m, "import-undoes-changes-to-its-copies", m.here("HGET", "large", 1), "theirs")
	})

	w.runMove("copies outlive an emptied source whose keys have all been made anew", func(m *move) {
		m.comeBackEmpty()
		m.there("MSET", "sold:1", 1, "sold:2", 1)
		run := m.start()
		run.await("")
		_ = run.Wait() // as only the keys matter
		expectBug(m, "import-from-an-emptied-server", m.here("GET", "sold:1"), "5000")
	}, "--appendonly", "yes", "--appendfsync", "always")
}
