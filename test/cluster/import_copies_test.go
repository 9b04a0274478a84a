package cluster

import (
	"context"
	"net"
	"strings"
	"syscall"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/backup/load"
	"github.com/homestead-db/homestead/internal/data/rdb"
	"github.com/homestead-db/homestead/internal/lab/knownbug"
	"github.com/homestead-db/homestead/internal/lab/valkeytest"
)

// comeBackEmpty has an import copy two keys from a source with an append-only file, which then loses them.
func (m *move) comeBackEmpty() {
	m.there("MSET", "sold:1", 5000, "sold:2", 5000)
	m.follow().kill()
	m.there("FLUSHALL")
	m.source.Restart(m)
	m.awaitText("PONG", m.source, "PING")
}

func TestAnImportUndoesNoChangeToItsCopies(t *testing.T) {
	w := startForImports(t)

	w.runMove("nor does a source that came back empty, however many keys it has made anew", func(m *move) {
		m.comeBackEmpty()
		for _, key := range []string{"sold:1", "sold:2"} {
			m.there("INCR", key)
			m.start().expect(false, "has restarted or is another server")
			m.expectAll(usWest, "strong", 5000, "sold:1", "sold:2")
		}
		m.start("--accept-restart").expect(true, equals)
		m.expectAll(usWest, "strong", 1, "sold:1", "sold:2")
	}, "--appendonly", "yes", "--appendfsync", "always")

	w.runMove("nor one that came back on a snapshot of other keys", func(m *move) {
		m.there("MSET", "other:1", 1, "other:2", 1)
		m.there("SAVE")
		m.there("DEL", "other:1", "other:2")
		m.there("SET", "unsaved", 5000)
		m.follow().kill()
		m.source.Restart(m)
		m.awaitText("OK", m.source, "SET", "unsaved", 1)
		m.start().expect(false, "has restarted or is another server")
		m.expectHere(5000, "GET", "unsaved")
	})

	w.runMove("a copy that another client deletes stays deleted", func(m *move) {
		m.there("SET", "deleted", 1)
		m.there("SET", "erased", 1, "EX", 100_000)
		run := m.follow()
		m.here("DEL", "deleted")
		m.here("HS.ERASE", "erased")
		run.cutOver().expect(false, "2 keys with a copy that another client has since deleted")
		m.start("--skip").expect(true, "but for the 2 keys left out")
		m.expectAll(usWest, "strong", nil, "deleted", "erased")
	})

	w.runMove("the home notices any change to a large collection", func(m *move) {
		m.script(`for i = 1, 20000 do redis.call('HSET', 'large', i, i) end`)
		m.start().expect(true)
		cluster, read := m.dialCluster()
		copied := read("large")
		m.here("HSET", "large", 1, "theirs")
		m.must(cluster.Write(m.Context(), []*load.Change{{From: copied, To: &rdb.Entry{Key: copied.Key}}}, func([]*load.Change) error { return nil }))
		m.expectHere("theirs", "HGET", "large", 1)

		field, rewrite := copied.Members[0].Name, &load.Change{From: read("large"), To: &copied.Entry}
		m.must(cluster.Write(m.Context(), []*load.Change{rewrite}, func([]*load.Change) error {
			if rewrite.Begun {
				m.here("HSET", "large", field, "amid the pieces")
			}
			return nil
		}))
		if rewrite.Done || load.PartialMark(&read("large").Entry) == rewrite.Before {
			m.Error("a change amid the pieces passes for the import's own")
		}
	})

	w.runMove("a key that is half written is known again, and so is a write that has run", func(m *move) {
		m.script(`for i = 1, 50 do
			local word = string.rep(i, 5000)
			redis.call('HSET', 'half:hash', word, i) redis.call('SADD', 'half:set', word) redis.call('ZADD', 'half:zset', (1 - i) / 7, word)
			redis.call('RPUSH', 'half:list', word) redis.call('XADD', 'half:stream', i, 'f', word)
		end`)
		m.there("XGROUP", "CREATE", "half:stream", "g", 0)
		m.there("XREADGROUP", "GROUP", "g", "c", "COUNT", 9, "STREAMS", "half:stream", ">")
		m.there("XDEL", "half:stream", 1, 5)
		m.start().expect(true)
		cluster, read := m.dialCluster()
		for _, kind := range []string{"hash", "set", "zset", "list", "stream"} {
			c := &load.Change{From: read("half:" + kind), To: &read("half:" + kind).Entry}
			c.To.ExpiresAt = 1 << 45 // which takes one more piece
			m.must(cluster.Write(m.Context(), []*load.Change{c}, func([]*load.Change) error {
				if c.Begun && load.PartialMark(&read("half:"+kind).Entry) != c.Before {
					m.Errorf("a %s that is half written passes for another client's", kind)
				}
				return nil
			}))
			if ran, err := cluster.Ran(m.Context(), []*load.Change{c, {To: c.To, ID: 2}}); !c.Done || err != nil || !ran[0] || ran[1] {
				m.Errorf("of a %s's last write and one that was never sent, %v have run (%v)", kind, ran, err)
			}
		}
	})
}

func TestAnImportKnowsItsSource(t *testing.T) {
	w := startForImports(t)

	w.runMove("with only the rights that the manual lists", func(m *move) {
		m.there("SET", "listed", 1)
		m.there("ACL", "SETUSER", "default", "-@all", "+scan", "+dump", "+pexpiretime", "+info", "+time", "+client|tracking")
		m.follow().cutOver().expect(true, equals)
	})

	w.runMove("an early client reads no key as absent", func(m *move) {
		run := m.follow()
		m.must(run.Process.Signal(syscall.SIGSTOP))
		var state syscall.WaitStatus
		_, err := syscall.Wait4(run.Process.Pid, &state, syscall.WUNTRACED, nil)
		m.must(err)
		m.there("SET", "early", 1)
		got := m.here("EXISTS", "early")
		run.kill()
		knownbug.Expect(m.TB.(*testing.T), "early-client-of-an-import", func(t testing.TB) {
			if got == int64(0) {
				t.Error("the source has the key, and the cluster says that there is none")
			}
		})
	})

	w.runMove("a field that has expired just before the cut-over", func(m *move) {
		m.there("HSET", "fleeting", "stays", 1, "goes", 1)
		run := m.follow()
		m.there("HPEXPIRE", "fleeting", 300, "FIELDS", 1, "goes")
		m.awaitText("1", m.source, "HLEN", "fleeting")
		run.cutOver().expect(true, "has every change", equals)
		m.expectHere("[stays]", "HKEYS", "fleeting")
	})

	w.runMove("a primary that has yet to hear of its successor", func(m *move) {
		host, port, _ := net.SplitHostPort(m.source.Addr)
		replica := valkeytest.Start(m, "--replicaof", host, port)
		m.there("SET", "succeeded", 1)
		m.awaitText("keys=1", replica, "INFO", "keyspace")
		run := m.follow()
		m.must(replica.ReplicaOf(m.Context(), "NO", "ONE").Err())
		m.awaitText("connected_slaves:0", m.source, "INFO", "replication")
		m.must(replica.Incr(m.Context(), "succeeded").Err())
		run.cutOver().await("has become a primary")
		m.there("REPLICAOF", host, replica.Addr[len(host)+1:])
		run.expect(true, equals)
		m.expectHere(2, "GET", "succeeded")
	}, "--repl-diskless-sync-delay", "0")

	w.runMove("a primary with a replica, which restarts on an old snapshot", func(m *move) {
		host, port, _ := net.SplitHostPort(m.source.Addr)
		m.awaitText("link_status:up", valkeytest.Start(m, "--replicaof", host, port), "INFO", "replication")
		m.there("SET", "snapshot:1", 1)
		m.awaitText("OK", m.source, "SAVE")
		m.there("MSET", "snapshot:2", 1, "snapshot:3", 1)
		run := m.follow()
		m.source.Restart(m)
		run.cutOver().expect(false, "has restarted or is another server")
		m.expectAll(usWest, "strong", 1, "snapshot:2", "snapshot:3")
	}, "--repl-diskless-sync-delay", "0")

	w.runMove("a replica that is promoted some time after it was cut off", func(m *move) {
		host, port, _ := net.SplitHostPort(m.source.Addr)
		lost, kept := valkeytest.Start(m, "--replicaof", host, port), valkeytest.Start(m, "--replicaof", host, port)
		m.awaitText("connected_slaves:2", m.source, "INFO", "replication")
		m.awaitText("link_status:up", lost, "INFO", "replication")
		var sources []*load.Server
		for _, addr := range []string{m.source.Addr, kept.Addr} {
			source, err := load.Dial(m.Context(), redis.Options{Addr: addr})
			m.must(err)
			defer func() { _ = source.Close() }()
			sources = append(sources, source)
		}
		expectSurveys := func(succeed bool) {
			for _, source := range sources {
				ctx, cancel := context.WithCancel(m.Context())
				_, err := source.Survey(ctx, func(cause error) {
					if strings.Contains(cause.Error(), "has become a primary") {
						cancel()
					}
				})
				if cancel(); (err == nil) != succeed {
					m.Errorf("a survey of %s gives %v", source.Options.Addr, err)
				}
			}
		}
		expectSurveys(true)
		m.must(lost.Do(m.Context(), "CONFIG", "SET", "masteruser", "nobody", "masterauth", "wrong").Err())
		m.must(lost.Do(m.Context(), "CLIENT", "KILL", "TYPE", "master").Err())
		m.awaitText("connected_slaves:1", m.source, "INFO", "replication")
		expectSurveys(true)
		m.must(lost.ReplicaOf(m.Context(), "NO", "ONE").Err())
		expectSurveys(false)
	}, "--repl-diskless-sync-delay", "0")
}

func (m *move) dialCluster() (_ *load.Server, read func(key string) *load.Item) {
	cluster, err := load.Dial(m.Context(), redis.Options{Addr: m.addr(usWest)})
	m.must(err)
	m.Cleanup(func() { _ = cluster.Close() })
	_, err = cluster.Survey(m.Context(), func(error) {})
	m.must(err)
	return cluster, func(key string) *load.Item {
		items, err := cluster.Read(m.Context(), [][]byte{[]byte(key)})
		m.must(err)
		return items[0]
	}
}
