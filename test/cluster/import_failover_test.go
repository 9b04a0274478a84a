package cluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/backup/load"
	"github.com/homestead-db/homestead/internal/lab/knownbug"
	"github.com/homestead-db/homestead/internal/lab/valkeytest"
)

const mayHaveGoneBack = "has restarted or is another server"

// addReplica starts one of the source, and waits until it gets writes.
func (m *move) addReplica() *valkeytest.Server {
	host, port, _ := net.SplitHostPort(m.source.Addr)
	replica := valkeytest.Start(m, "--replicaof", host, port, "--repl-diskless-sync-delay", "0")
	m.awaitText("link_status:up", replica, "INFO", "replication")
	m.awaitText(replica.Addr[len(host)+1:]+",state=online", m.source, "INFO", "replication")
	return replica
}

// promote makes a replica a primary, and waits until the source has only so many left.
func (m *move) promote(replica *valkeytest.Server, left int) {
	m.must(replica.ReplicaOf(m.Context(), "NO", "ONE").Err())
	m.awaitText(fmt.Sprint("connected_slaves:", left), m.source, "INFO", "replication")
}

// doubts returns a function that surveys the source, and says why an import would wait for it.
func (m *move) doubts() func() string {
	source, err := load.Dial(m.Context(), redis.Options{Addr: m.source.Addr})
	m.must(err)
	m.Cleanup(func() { _ = source.Close() })
	return func() (doubt string) {
		ctx, cancel := context.WithCancel(m.Context())
		defer cancel()
		_, err := source.Survey(ctx, func(cause error) {
			if strings.Contains(cause.Error(), "--accept-lost-replicas") {
				doubt = cause.Error()
				cancel()
			}
		})
		if doubt == "" {
			m.must(err)
		}
		return doubt
	}
}

func (m *move) expectDoubt(doubts func() string, want string) {
	m.Helper()
	if got := doubts(); !strings.Contains(got, want) || want == "" && got != "" {
		m.Fatalf("the doubt is %q, want %q", got, want)
	}
}

func TestAnImportCutsOverOnlyFromThePrimary(t *testing.T) {
	w := startForImports(t)
	syncAtOnce := []string{"--repl-diskless-sync-delay", "0"}

	w.runMove("one that has crashed and restarted is not, once its replica is promoted", func(m *move) {
		replica, doubts, later := m.addReplica(), m.doubts(), m.doubts()
		m.expectDoubt(doubts, "")
		m.expectDoubt(later, "")
		m.promote(replica, 0)
		m.source.Restart(m)
		m.expectDoubt(doubts, "has become a primary")
		_ = replica.ShutdownNoSave(m.Context()) // which has no reply
		m.expectDoubt(later, "may have become a primary")
	}, syncAtOnce...)

	w.runMove("one whose replica has only ended is", func(m *move) {
		replica, doubts := m.addReplica(), m.doubts()
		m.expectDoubt(doubts, "")
		_ = replica.ShutdownNoSave(m.Context()) // which has no reply
		m.awaitText("connected_slaves:0", m.source, "INFO", "replication")
		m.eventually("its port to close", func() error {
			if doubt := doubts(); doubt != "" {
				return errors.New(doubt)
			}
			return nil
		})
	}, syncAtOnce...)

	w.runMove("a resumed import knows the replicas of its earlier runs", func(m *move) {
		lost := m.addReplica()
		m.addReplica()
		m.there("SET", "resumed", 1)
		m.follow().kill()
		m.promote(lost, 1)
		run := m.start()
		run.await("has become a primary")
		run.kill()
		m.follow("--accept-lost-replicas").kill()
		m.start().expect(true, equals)
	}, syncAtOnce...)

	w.runMove("a promotion is remembered once the new primary has ended", func(m *move) {
		replica, doubts := m.addReplica(), m.doubts()
		m.there("SET", "remembered", 1)
		run := m.follow()
		m.expectDoubt(doubts, "")
		m.promote(replica, 0)
		m.expectDoubt(doubts, "has become a primary")
		run.await("has become a primary")
		run.kill()
		_ = replica.ShutdownNoSave(m.Context()) // which has no reply
		run = m.start()
		run.await("has become a primary")
		run.kill()
		m.expectDoubt(doubts, "has become a primary")
	}, syncAtOnce...)

	w.runMove("a promotion is remembered though the import has yet to write", func(m *move) {
		replica := m.addReplica()
		run := m.follow() // of a source without keys
		m.promote(replica, 0)
		run.cutOver().await("has become a primary")
		run.kill()
		m.addReplica() // so the source shows no sign of it
		run = m.start()
		run.await("has become a primary")
		run.kill()
	}, syncAtOnce...)

	w.runMove("a replica was lost before the import began", func(m *move) {
		m.promote(m.addReplica(), 0)
		m.expectDoubt(m.doubts(), "has lost its replicas")
		m.there("SET", "split off", 1)
		m.start("--accept-lost-replicas").expect(true, equals)
	}, syncAtOnce...)

	w.runMove("a Sentinel watches a primary that has had no replica since it started", func(m *move) {
		m.there("SET", "watched", 1)
		listen := func(channel string) {
			listener := m.source.Subscribe(m.Context(), channel)
			m.Cleanup(func() { _ = listener.Close() })
			m.awaitText(channel, m.source, "PUBSUB", "CHANNELS")
		}
		doubts := m.doubts()
		listen("news")
		m.expectDoubt(doubts, "")
		listen("__sentinel__:hello")
		m.expectDoubt(doubts, "the Sentinel that watches it")
		m.there("REPLICAOF", "NO", "ONE") // as it tells the one that it promotes
		m.expectDoubt(doubts, "")
	})

	w.runMove("one of two replicas was promoted before the import began", func(m *move) {
		lost := m.addReplica()
		m.addReplica()
		m.promote(lost, 1)
		doubt := m.doubts()()
		knownbug.Expect(m.TB.(*testing.T), "import-misses-a-sentinel-failover", func(t testing.TB) {
			if doubt == "" {
				t.Error("the source passes for the only primary")
			}
		})
	}, syncAtOnce...)
}

func TestASurveyShowsThatKeysHaveLeftANodeAndComeBack(t *testing.T) {
	w := world{TB: t}
	w.runMove("as when a migration is undone", func(m *move) {
		other, slot := valkeytest.Start(m, "--cluster-enabled", "yes"), m.source.ClusterKeySlot(m.Context(), "moved").Val()
		m.there("CLUSTER", "ADDSLOTSRANGE", 0, 16383)
		m.must(other.Do(m.Context(), "CLUSTER", "SET-CONFIG-EPOCH", 1).Err())
		m.there("CLUSTER", "SET-CONFIG-EPOCH", 2)
		m.meet(other)
		m.awaitText("OK", m.source, "SET", "moved", 1)
		m.awaitText("cluster_state:ok", other, "CLUSTER", "INFO")
		source, err := load.Dial(m.Context(), redis.Options{Addr: m.source.Addr})
		m.must(err)
		defer func() { _ = source.Close() }()
		before, err := source.Survey(m.Context(), func(error) {})
		m.must(err)
		m.must(other.Do(m.Context(), "CLUSTER", "SETSLOT", slot, "IMPORTING", m.source.Do(m.Context(), "CLUSTER", "MYID").Val()).Err())
		for _, ends := range [][2]*valkeytest.Server{{m.source, other}, {other, m.source}} {
			host, port, _ := net.SplitHostPort(ends[1].Addr)
			m.awaitText("OK", ends[0], "MIGRATE", host, port, "moved", 0, 60_000)
		}
		m.must(other.Do(m.Context(), "CLUSTER", "SETSLOT", slot, "STABLE").Err())
		if after, err := source.Survey(m.Context(), func(error) {}); err != nil || load.Same(before, after) {
			m.Errorf("a walk that missed the key would pass (%v)", err)
		}
	}, "--cluster-enabled", "yes")
}

func TestAnImportNeverFollowsItsSourceBack(t *testing.T) {
	w := startForImports(t)
	fill := func(m *move, prefix string) {
		m.script(`for i = 1, 20 do redis.call('SET', '` + prefix + `' .. i, 'old') end`)
		m.awaitText("OK", m.source, "SAVE") // which is refused while a replica's copy is being ended
	}

	w.runMove("to a snapshot in which one key is older", func(m *move) {
		fill(m, "older:")
		m.there("SET", "older:1", "new")
		run := m.follow()
		m.source.Restart(m)
		run.cutOver().expect(false, mayHaveGoneBack, `"older:1"`)
		m.expectHere("new", "GET", "older:1")
	})

	w.runMove("to one that has a key which was deleted", func(m *move) {
		fill(m, "revived:")
		run := m.follow()
		m.there("DEL", "revived:1")
		m.world.awaitText("0", func() string { return fmt.Sprint(m.here("EXISTS", "revived:1")) })
		m.source.Restart(m)
		run.cutOver().expect(false, mayHaveGoneBack, `"revived:1"`)
		m.expectHere(0, "EXISTS", "revived:1")
	})

	w.runMove("to one that has a key which was made to expire", func(m *move) {
		fill(m, "expired:")
		run := m.follow()
		m.there("PEXPIRE", "expired:1", 1000)
		m.awaitText("0", m.source, "EXISTS", "expired:1")
		run.await("Following:") // by when it knows that the key has gone
		m.source.Restart(m)
		run.cutOver().expect(false, mayHaveGoneBack, `"expired:1"`)
	})

	w.runMove("to a replica that was behind", func(m *move) {
		replica := m.addReplica()
		fill(m, "behind:")
		m.awaitText("keys=20", replica, "INFO", "keyspace")
		m.promote(replica, 0)
		run := m.follow("--accept-lost-replicas")
		m.there("SET", "behind:unreplicated", "new")
		m.world.awaitText("new", func() string { return fmt.Sprint(m.here("GET", "behind:unreplicated")) })
		run.kill()
		host, port, _ := net.SplitHostPort(replica.Addr)
		m.there("REPLICAOF", host, port)
		m.start().expect(false, mayHaveGoneBack)
		m.expectHere("new", "GET", "behind:unreplicated")
	}, "--repl-diskless-sync-delay", "0")

	w.runMove("to a cluster that has given a dead primary's slots to another", func(m *move) {
		const key = "in the dead one"
		dead, slot := valkeytest.Start(m, "--cluster-enabled", "yes"), m.source.ClusterKeySlot(m.Context(), key).Val()
		m.there("CLUSTER", "ADDSLOTSRANGE", 0, slot-1, slot+1, 16383)
		m.must(dead.ClusterAddSlots(m.Context(), int(slot)).Err())
		m.meet(dead)
		m.awaitText("OK", dead, "SET", key, 1)
		m.follow().kill()
		name := dead.Do(m.Context(), "CLUSTER", "MYID").Val()
		_ = dead.ShutdownNoSave(m.Context()) // which has no reply
		m.there("CLUSTER", "FORGET", name)
		m.there("CLUSTER", "ADDSLOTS", slot)
		m.start().expect(false, mayHaveGoneBack)
		m.expectHere(1, "GET", key)
	}, "--cluster-enabled", "yes")

	w.runMove("to one whose slot was with another primary while no run looked", func(m *move) {
		const key = "in the brief one"
		brief, slot := valkeytest.Start(m, "--cluster-enabled", "yes"), m.source.ClusterKeySlot(m.Context(), key).Val()
		m.there("CLUSTER", "ADDSLOTSRANGE", 0, 16383)
		m.must(brief.Do(m.Context(), "CLUSTER", "SET-CONFIG-EPOCH", 1).Err())
		m.there("CLUSTER", "SET-CONFIG-EPOCH", 2)
		m.awaitText("OK", m.source, "SET", key, 1)
		m.follow().kill()
		m.meet(brief)
		m.must(brief.Do(m.Context(), "CLUSTER", "SETSLOT", slot, "IMPORTING", m.source.Do(m.Context(), "CLUSTER", "MYID").Val()).Err())
		host, port, _ := net.SplitHostPort(brief.Addr)
		m.awaitText("OK", m.source, "MIGRATE", host, port, key, 0, 60_000)
		_ = brief.ShutdownNoSave(m.Context()) // which has no reply
		m.start().expect(false, mayHaveGoneBack)
		m.expectHere(1, "GET", key)
	}, "--cluster-enabled", "yes")

	w.runMove("but it goes on with a Redis 6 that has kept its data, though no two readings of an expiry agree", func(m *move) {
		var readings atomic.Int64
		m.interpose(func(words []string, reply string) string {
			if words[0] == "pttl" {
				time.Sleep(time.Duration(readings.Add(1)) * 5 * time.Millisecond)
			} else if before, after, found := strings.Cut(reply, "redis_version:"); found {
				return before + "redis_version:6" + after[1:]
			}
			return reply
		})
		m.there("SET", "in a day", 1, "EX", 86400)
		m.there("SAVE")
		run := m.follow()
		m.source.Restart(m)
		run.cutOver().expect(true, "Checking what the source still has", equals)
	})

	w.runMove("but it goes on with one that had everything, whatever has changed since", func(m *move) {
		replica := m.addReplica()
		m.there("SET", "ahead", "old")
		m.follow().kill()
		m.there("SET", "ahead", "replicated")
		m.awaitText("replicated", replica, "GET", "ahead")
		m.promote(replica, 0)
		m.must(replica.Set(m.Context(), "ahead", "new", 0).Err())
		m.source.Restart(m)
		host, port, _ := net.SplitHostPort(replica.Addr)
		m.there("REPLICAOF", host, port)
		m.start().expect(true, equals)
		m.expectHere("new", "GET", "ahead")
	}, "--repl-diskless-sync-delay", "0")
}
