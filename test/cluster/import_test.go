package cluster

import (
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/data/rdb"
	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/valkeytest"
	"github.com/homestead-db/homestead/internal/lab/workload"
)

const equals = "The cluster equals the source."

// startForImports starts a small cluster. Its subtests share it, so each has keys of its own.
func startForImports(t *testing.T) world {
	valkeytest.Binary(t)
	return startWith(t, twoRegions())
}

func twoRegions() dev.Options {
	return dev.Options{Shards: 2, Workload: &workload.Workload{Regions: []string{usWest, usEast}, RTTMillis: [][]float64{{0, 4}, {4, 0}}}}
}

// A move is the imports from one Valkey, which share a folder.
type move struct {
	world
	source    *valkeytest.Server
	from, dir string
}

func (w world) runMove(name string, test func(m *move), options ...string) {
	w.run(name, func(w world) {
		source := valkeytest.Start(w, options...)
		test(&move{w, source, "redis://" + source.Addr, w.TempDir()})
	})
}

// start starts an import, which is killed if it hangs.
func (m *move) start(flags ...string) *tool {
	run := m.startTool(m.dir, append([]string{"import", "--from", m.from, "--addr", m.addr(usWest)}, flags...)...)
	watchdog := time.AfterFunc(2*patience, func() { _ = run.Process.Kill() })
	m.Cleanup(func() { watchdog.Stop() })
	return run
}

func (m *move) follow(flags ...string) *tool {
	run := m.start(append(flags, "--follow")...)
	run.await("Following.")
	return run
}

func (t *tool) cutOver() *tool {
	_, _ = t.input.Write([]byte("\n")) // it may have ended, which expect reports
	return t
}

func (t *tool) kill() {
	t.must(t.Process.Kill())
	t.expect(false)
}

func (t *tool) neverSaid(texts ...string) {
	t.Helper()
	if slices.ContainsFunc(texts, func(text string) bool { return strings.Contains(t.said.String(), text) }) {
		t.Fatalf("it should have said none of %q:\n%s", texts, &t.said)
	}
}

// there runs a command in the source.
func (m *move) there(words ...any) {
	m.Helper()
	m.must(m.source.Do(m.Context(), words...).Err())
}

func (m *move) script(lua string) { m.there("EVAL", lua+" return 1", 0) }

// here runs one in the cluster, exactly once.
func (m *move) here(words ...any) (reply any) {
	m.Helper()
	id := newKey(usWest)
	m.eventually("a command", func() error {
		replies, err := m.do(usWest, append([]any{"HS.DO", words[1], "ONCE", id, "RUN", len(words)}, words...)...).Slice()
		if err == nil {
			reply = replies[1].([]any)[0]
		}
		return err
	})
	return reply
}

func (m *move) expectHere(want any, words ...any) {
	m.Helper()
	if got := m.here(words...); fmt.Sprint(got) != fmt.Sprint(want) {
		m.Fatalf("%v gives %v, want %v", words, got, want)
	}
}

// interpose has imports reach the source through a proxy, which may change each reply. It passes on no notice.
func (m *move) interpose(edit func(words []string, reply string) string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	m.must(err)
	m.Cleanup(func() { _ = listener.Close() })
	m.from = "redis://" + listener.Addr().String()
	next := func(conn net.Conn, buf *[]byte) []byte {
		for chunk := make([]byte, 4096); ; {
			if _, size, _ := resp.ParseReply(*buf); size > 0 {
				whole := (*buf)[:size]
				*buf = (*buf)[size:]
				return whole
			}
			n, err := conn.Read(chunk)
			if *buf = append(*buf, chunk[:n]...); err != nil {
				return nil
			}
		}
	}
	serve := func(client net.Conn) {
		defer func() { _ = client.Close() }()
		server, err := net.Dial("tcp", m.source.Addr)
		if err != nil {
			return
		}
		defer func() { _ = server.Close() }()
		var requests, replies []byte
		for request := next(client, &requests); request != nil; request = next(client, &requests) {
			var words []string
			parsed, _, _ := resp.ParseReply(request)
			for word := range parsed.Elements() {
				words = append(words, strings.ToLower(string(word.Bytes)))
			}
			_, _ = server.Write(request) // or else there is no reply
			reply := next(server, &replies)
			if reply == nil {
				return
			}
			_, _ = client.Write([]byte(edit(words, string(reply))))
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go serve(client)
		}
	}()
}

func TestAnImportTouchesOnlyItsOwn(t *testing.T) {
	w := startForImports(t)

	w.runMove("keys that another client has written since are neither rewritten nor deleted", func(m *move) {
		m.there("MSET", "own:changed", 1, "own:deleted", 1, "own:plain", 1)
		m.script(`for i = 1, 20000 do redis.call('SADD', 'own:large', i) end`)
		m.follow().kill()
		for _, key := range []string{"own:changed", "own:deleted"} {
			m.here("SET", key, "theirs")
		}
		m.here("SADD", "own:large", "theirs")
		m.script(`redis.call('MSET', 'own:changed', 2, 'own:plain', 2) redis.call('DEL', 'own:deleted')`)
		m.start().expect(false, "3 keys with a copy that another client has since changed")
		m.start("--skip").expect(true, "but for the 3 keys left out")
		m.expectAll(usWest, "strong", "theirs", "own:changed", "own:deleted")
		m.expectHere(1, "SISMEMBER", "own:large", "theirs")
		m.expectHere(2, "GET", "own:plain")
	})

	w.runMove("a key that was half written is finished, unless another client has replaced it", func(m *move) {
		m.script(`for i = 1, 150000 do redis.call('RPUSH', 'half:ours', i) redis.call('RPUSH', 'half:theirs', i) end`)
		run := m.start("--follow")
		m.eventually("the first pieces", func() error {
			return errors.Join(m.do(usWest, "LINDEX", "half:ours", 0).Err(), m.do(usWest, "LINDEX", "half:theirs", 0).Err())
		})
		run.kill()
		m.here("SET", "half:theirs", "theirs")
		m.start("--skip").expect(true, "but for the 1 key left out")
		m.expectHere("theirs", "GET", "half:theirs")
		m.expectHere(150000, "LLEN", "half:ours")
	})

	w.runMove("a name that it has deleted is free for others", func(m *move) {
		m.there("SET", "freed", 1)
		run := m.follow("--skip")
		m.there("DEL", "freed")
		m.eventually("the deletion", func() error { return m.do(usWest, "SET", "freed", "theirs", "NX").Err() })
		m.there("SET", "freed", 2)
		run.cutOver().expect(true, "but for the 1 key left out").neverSaid("has every change")
		m.expectHere("theirs", "GET", "freed")
	})

	w.runMove("a key that it can no longer take stays, and stops the cut-over until it is mended", func(m *move) {
		m.there("HSET", "fields", "balance", 50, "code", 1)
		run := m.follow()
		m.there("HSET", "fields", "photo", strings.Repeat("p", 9<<20))
		run.cutOver().expect(false, "keeps an earlier copy", "resume").neverSaid("Cut over")
		m.expectHere(50, "HGET", "fields", "balance")
		m.there("HSET", "fields", "photo", "small")
		m.follow().cutOver().expect(true, "Resuming", "has every change", equals)
		m.expectHere("small", "HGET", "fields", "photo")
	})

	w.runMove("a file is known by its content, and a finished import writes no key", func(m *move) {
		m.from = filepath.Join(m.source.Dir, "dump.rdb")
		m.there("SET", "file:{first}", 1)
		m.there("SAVE")
		first, err := os.ReadFile(m.from)
		m.must(err)
		// The homes are in a pipe, which gives them for the check, and then no more. So the import stops after its verdict.
		homes := filepath.Join(m.dir, "homes.csv")
		m.must(syscall.Mkfifo(homes, 0o600))
		run := m.start("--homes", homes)
		m.must(os.WriteFile(homes, []byte("first,us-east\n"), 0o600))
		run.await("Checking")
		m.must(os.WriteFile(homes, []byte("first,us-east\n"), 0o600))
		run.await(equals)
		run.kill()
		m.here("SET", "file:{first}", "theirs")

		m.there("RENAME", "file:{first}", "file:{second}")
		m.there("SAVE")
		m.start().expect(false, "is not the state of an import with this source")
		m.must(os.WriteFile(m.from, first, 0o600))
		m.must(os.Remove(homes))
		m.must(os.WriteFile(homes, []byte("first,us-east\n"), 0o600))
		m.start("--homes", homes, "--replace").expect(true, "has already copied")
		m.awaitHome(usWest, usEast, true, "{first}")
		m.expectAll(usWest, "strong", "theirs", "file:{first}")
	})

	w.runMove("a server that comes back empty undoes no copy", func(m *move) {
		m.there("MSET", "only:1", 1, "only:2", 1)
		run := m.follow()
		m.must(run.Process.Signal(syscall.SIGSTOP))
		m.source.Restart(m)
		m.there("MSET", "only:1", "stub", "only:2", "stub")
		m.must(run.Process.Signal(syscall.SIGCONT))
		run.cutOver().expect(false, "has restarted or is another server")
		m.there("FLUSHALL")
		m.start().expect(false, "has restarted or is another server")
		m.expectAll(usWest, "strong", 1, "only:1", "only:2")
	})

	w.runMove("nor does a cluster's smallest primary", func(m *move) {
		const key = "in the small one"
		small, slot := valkeytest.Start(m, "--cluster-enabled", "yes"), m.source.ClusterKeySlot(m.Context(), key).Val()
		m.there("CLUSTER", "ADDSLOTSRANGE", 0, slot-1, slot+1, 16383)
		m.must(small.ClusterAddSlots(m.Context(), int(slot)).Err())
		m.meet(small)
		m.awaitText("OK", small, "SET", key, 1)
		for i := range 20 {
			m.awaitText("OK", m.source, "SET", fmt.Sprint("{in the large one}", i), 1)
		}
		run := m.follow()
		small.Restart(m)
		run.cutOver().expect(false, "has restarted or is another server")
		m.expectHere(1, "GET", key)
	}, "--cluster-enabled", "yes")

	w.runMove("a server that comes back with its data is followed, and so is a flush", func(m *move) {
		m.there("MSET", "saved:1", 1, "saved:2", 1)
		m.there("SAVE")
		run := m.follow()
		m.source.Restart(m)
		run.await("Following.")
		m.there("FLUSHALL")
		run.cutOver().expect(true, equals)
		m.expectAll(usWest, "strong", nil, "saved:1", "saved:2")
	})

	w.runMove("it keeps pins, and gives a home to a user who comes late", func(m *move) {
		m.there("MSET", "{pinned}", 1, "{elsewhere}", 1)
		for _, key := range []string{"{pinned}", "{elsewhere}"} {
			m.eventually("a pin", func() error { return m.do(usEast, "HS.MOVE", key, usEast, "PIN").Err() })
		}
		late := newKey(usWest)
		m.must(os.WriteFile(filepath.Join(m.dir, "homes.csv"), []byte("pinned,us-east\nelsewhere,us-west\nnobody,us-east\n"+late+",us-east\n"), 0o600))
		run := m.follow("--homes", "homes.csv")
		m.there("SET", late, 1)
		run.cutOver().expect(true, `A pin keeps 1 partition in another region than homes.csv names: "elsewhere"`, `as no key with the tag was imported: "nobody"`)
		m.awaitHome(usWest, usEast, true, late, "{pinned}", "{elsewhere}")
		m.eventually("a pinned route", func() error {
			route, err := m.do(usWest, "HS.HOME", "{pinned}").Slice()
			if err == nil && !strings.Contains(fmt.Sprint(route), "pinned 1") {
				m.Fatalf("the route is %v", route)
			}
			return err
		})
	})
}

// TestAnImportLeavesDistantUsersAlone needs regions that are far apart.
func TestAnImportLeavesDistantUsersAlone(t *testing.T) {
	valkeytest.Binary(t)
	w := startWith(t, dev.Options{Shards: 2})

	w.runMove("names that they take meanwhile stay theirs", func(m *move) {
		run, keys := m.follow("--skip"), newKeys(euNorth)
		var theirs []string
		for _, key := range keys { // each of which us-west has yet to hear of, when the import does
			if m.do(euNorth, "SET", key, "theirs", "NX").Err() == nil {
				theirs = append(theirs, key)
			}
			m.there("SET", key, "imported")
		}
		if run.cutOver().expect(true); len(theirs) == 0 {
			m.Fatal("no write was confirmed")
		}
		m.expectAll(usWest, "strong", "theirs", theirs...)
	})

	w.runMove("its check draws no home", func(m *move) {
		const idle = 11 * time.Second
		keys := newKeys(euNorth)
		m.incrementAll(euNorth, keys...)
		checked, read := keys[1:], keys[0]
		for _, key := range checked {
			m.there("SET", key, 1)
		}
		time.Sleep(idle)
		m.start("--check").expect(false, "31 keys with a name that the cluster already has")
		m.eventually("a plain read to draw its home", func() error { // by when the check's would have
			if m.do(usWest, "GET", read); m.route(usWest, read).region != usWest {
				return fmt.Errorf("%s has not moved", read)
			}
			return nil
		})
		for _, key := range checked {
			if m.route(usWest, key).region == usWest {
				m.Fatalf("%s has moved", key)
			}
		}
	})
}

func TestAnImportsVerdictIsTrue(t *testing.T) {
	w := startForImports(t)

	w.runMove("groups change without a notice", func(m *move) {
		m.script(`redis.call('XADD', 'jobs', 1, 'a', 1) redis.call('XADD', 'jobs', 2, 'a', 2) redis.call('XGROUP', 'CREATE', 'jobs', 'g', 0)`)
		run := m.follow()
		m.there("XREADGROUP", "GROUP", "g", "ann", "STREAMS", "jobs", ">")
		m.there("XACK", "jobs", "g", 1)
		run.cutOver().expect(true, "has every change", equals)
		m.expectHere("[1 2-0 2-0 [[ann 1]]]", "XPENDING", "jobs", "g")
	})

	w.runMove("databases are swapped", func(m *move) {
		m.script(`redis.call('MSET', 'price', 'old', 'gone', 1) redis.call('SELECT', 1) redis.call('SET', 'price', 'new')`)
		run := m.follow("--db", "0", "--skip")
		m.there("SWAPDB", 0, 1)
		run.cutOver().expect(true, equals)
		m.expectHere("new", "GET", "price")
		m.expectHere(0, "EXISTS", "gone")
	})

	w.runMove("each database is imported by itself", func(m *move) {
		m.script(`redis.call('SET', 'of 0', 1) redis.call('SELECT', 1) redis.call('SET', 'of 1', 1)`)
		m.start().expect(false, "Database 1 has 1 key")
		m.start("--db", "2").expect(false, "Database 0 has 1 key")
		m.start("--db", "0").expect(true, equals)
		m.start("--db", "1").expect(true, equals)
		m.expectAll(usWest, "strong", 1, "of 0", "of 1")
	})

	w.runMove("a key is renamed to the name that it has here", func(m *move) {
		m.there("SET", "cart:42", "tulips")
		run := m.follow("--tag", userTag)
		m.there("RENAME", "cart:42", "cart:{42}")
		run.cutOver().expect(true, equals)
		m.expectHere("tulips", "GET", "cart:{42}")
	})

	w.runMove("two keys of a file would share a name", func(m *move) {
		m.there("MSET", "twin:1", "untagged", "twin:{1}", "tagged")
		m.there("SAVE")
		m.from = filepath.Join(m.source.Dir, "dump.rdb")
		m.start("--tag", userTag, "--skip").expect(true, `once tags are added: "twin:1"`, "but for the 1 key left out")
		m.expectHere("tagged", "GET", "twin:{1}")
	})

	w.runMove("the source's clock is slow", func(m *move) {
		const behind = 10 * time.Minute
		expiry := time.Now().Add(behind / 2)
		m.interpose(func(words []string, reply string) string {
			switch words[0] {
			case "time":
				now := time.Now().Add(-behind)
				return string(resp.AppendCommand(nil, fmt.Sprint(now.Unix()), fmt.Sprint(now.Nanosecond()/1000)))
			case "pexpiretime":
				return string(resp.AppendInt(nil, expiry.Add(-behind).UnixMilli()))
			}
			return reply
		})
		m.there("SET", "session", 1, "PXAT", expiry.UnixMilli())
		m.start().expect(true, equals)
		if got := time.UnixMilli(m.here("PEXPIRETIME", "session").(int64)); got.Sub(expiry).Abs() > time.Minute {
			m.Fatalf("it expires at %v, want %v", got, expiry)
		}
	})

	w.runMove("Redis 6 has a key with the longest expiry, and one whose time is cut a little", func(m *move) {
		m.interpose(func(words []string, reply string) string {
			if words[0] == "pttl" {
				time.Sleep(5 * time.Millisecond)
			} else if before, after, found := strings.Cut(reply, "redis_version:"); found {
				return before + "redis_version:6" + after[1:]
			}
			return reply
		})
		m.there("SET", "for life", 1, "PXAT", math.MaxInt64)
		expiry := time.Now().Add(24 * time.Hour).UnixMilli()
		m.there("SET", "for a day", 1, "PXAT", expiry+4500)
		m.follow().kill()
		first := m.here("PEXPIRETIME", "for a day")
		m.there("PEXPIREAT", "for a day", expiry)
		if m.start().expect(true, equals); m.here("PEXPIRETIME", "for a day") == first {
			m.Fatal("the key has its first expiry")
		}
		m.expectAll(usWest, "strong", 1, "for life", "for a day")
	})

	w.runMove("the source's scan hides a key", func(m *move) {
		m.there("MSET", "shown", 1, "hides", 1)
		m.interpose(func(_ []string, reply string) string { return strings.ReplaceAll(reply, "hides", "shown") })
		m.start().expect(false, "the source counts 2 keys").neverSaid(equals)
	})

	w.runMove("the source counts a key that has expired, and a hash without fields", func(m *move) {
		m.there("DEBUG", "SET-ACTIVE-EXPIRE", 0)
		m.there("SET", "overdue", 1, "PX", 1)
		m.there("HSETEX", "brief", "PX", 1, "FIELDS", 1, "f", 1)
		m.awaitText("0", m.source, "HEXISTS", "brief", "f")
		m.script(`redis.call('COPY', 'brief', 'empty') redis.call('DEL', 'brief')`)
		m.start().expect(true, equals)
	}, "--enable-debug-command", "yes")

	// One key is slow to read, so some hashes go with their last field during each walk.
	endHashes := func(m *move, prefix string, edit func(reply string) string) {
		for i := range 300 {
			m.there("HSETEX", fmt.Sprint(prefix, i), "PX", 100*(i+1), "FIELDS", 1, "line", 1)
		}
		m.interpose(func(words []string, reply string) string {
			if words[0] == "dump" && words[1] == prefix+"slow" {
				time.Sleep(500 * time.Millisecond)
			}
			return edit(reply)
		})
		m.there("SET", prefix+"slow", 1)
	}
	w.runMove("hashes keep going with their last field", func(m *move) {
		endHashes(m, "hold:", func(reply string) string { return reply })
		m.start().expect(true, equals)
	})

	w.runMove("the source's scan hides a key while hashes go", func(m *move) {
		m.there("MSET", "line:shown", 1, "line:hides", 1)
		endHashes(m, "line:", func(reply string) string { return strings.ReplaceAll(reply, "hides", "shown") })
		m.start().expect(false, "the source counts").neverSaid(equals)
	})

	w.runMove("the source is a replica that is not in sync", func(m *move) {
		primary := valkeytest.Start(m, "--repl-diskless-sync-delay", "1000")
		m.must(primary.Set(m.Context(), "replicated", 1, 0).Err())
		host, port, _ := net.SplitHostPort(primary.Addr)
		m.there("REPLICAOF", host, port)
		run := m.start()
		run.await("is not in sync")
		m.must(primary.ConfigSet(m.Context(), "repl-diskless-sync-delay", "0").Err())
		run.expect(true, equals)
		m.expectHere(1, "GET", "replicated")
	})

	w.runMove("a cluster has a second database, and a dead node without slots", func(m *move) {
		spare := valkeytest.Start(m, "--cluster-enabled", "yes")
		m.there("CLUSTER", "ADDSLOTSRANGE", 0, 16383)
		m.meet(spare)
		_ = spare.ShutdownNoSave(m.Context()) // which has no reply
		second := redis.NewClient(&redis.Options{Addr: m.source.Addr, DB: 1})
		defer func() { _ = second.Close() }()
		m.eventually("a write", func() error { return second.Set(m.Context(), "second", 1, 0).Err() })
		m.start("--db", "1").expect(true, equals)
		m.expectHere(1, "GET", "second")
	}, "--cluster-enabled", "yes", "--cluster-databases", "2")
}

// meet has the source and another node of a cluster know each other.
func (m *move) meet(other *valkeytest.Server) {
	host, port, _ := net.SplitHostPort(other.Addr)
	m.there("CLUSTER", "MEET", host, port, other.ConfigGet(m.Context(), "cluster-port").Val()["cluster-port"])
	for _, pair := range [][2]*valkeytest.Server{{m.source, other}, {other, m.source}} {
		m.awaitText(pair[1].Do(m.Context(), "CLUSTER", "MYID").Val().(string), pair[0], "CLUSTER", "NODES")
	}
}

func (m *move) awaitText(text string, server *valkeytest.Server, words ...any) {
	m.Helper()
	m.eventually(text, func() error {
		if reply := fmt.Sprint(server.Do(m.Context(), words...).Val()); !strings.Contains(reply, text) {
			return fmt.Errorf("%v gives %s", words, reply)
		}
		return nil
	})
}

func TestAnImportDoesNotHang(t *testing.T) {
	w := startForImports(t)

	w.runMove("the source fails over", func(m *move) {
		replica := valkeytest.Start(m, "--cluster-enabled", "yes")
		m.there("CLUSTER", "ADDSLOTSRANGE", 0, 16383)
		m.meet(replica)
		m.must(replica.Do(m.Context(), "CLUSTER", "REPLICATE", m.source.Do(m.Context(), "CLUSTER", "MYID").Val()).Err())
		m.awaitText("OK", m.source, "MSET", "{failover}kept", 1, "{failover}deleted", 1)
		m.awaitText("keys=2", replica, "INFO", "keyspace")
		run := m.follow()
		_ = m.source.ShutdownNoSave(m.Context()) // which has no reply
		m.must(replica.Do(m.Context(), "CLUSTER", "FAILOVER", "TAKEOVER").Err())
		m.awaitText("OK", replica, "RENAME", "{failover}deleted", "{failover}new")
		run.cutOver().expect(true, equals)
		m.expectHere("[1 <nil> 1]", "MGET", "{failover}kept", "{failover}deleted", "{failover}new")
	}, "--cluster-enabled", "yes", "--repl-diskless-sync-delay", "0")

	w.runMove("a walk outlasts the source's timeout", func(m *move) {
		m.there("SET", "idle", 1)
		m.interpose(func(words []string, reply string) string {
			if words[0] == "scan" {
				time.Sleep(2500 * time.Millisecond)
			}
			return reply
		})
		m.follow().cutOver().expect(true, equals)
	}, "--timeout", "1")

	w.runMove("the source is silent when SIGTERM comes", func(m *move) {
		asked := make(chan struct{})
		ask := sync.OnceFunc(func() { close(asked) })
		m.interpose(func(words []string, reply string) string {
			if words[0] == "scan" {
				ask()
				<-m.Context().Done()
			}
			return reply
		})
		run := m.start()
		<-asked
		m.must(run.Process.Signal(syscall.SIGTERM))
		run.expect(false, "again to resume")
	})
}

func TestAnImportFinishesWhatPassesItsCheck(t *testing.T) {
	w := startForImports(t)

	w.runMove("keys are too large for a DUMP, and have their home in another region", func(m *move) {
		m.eventually("a pin", func() error { return m.do(usEast, "HS.MOVE", "{wide}", usEast, "PIN").Err() })
		m.script(`local text = string.rep('x', 190000)
			for i = 1, 360 do redis.call('RPUSH', '{wide}list', i .. text) redis.call('XADD', '{wide}stream', i, 'f', text) end
			for i = 1, 180 do redis.call('XADD', '{wide}distant', i, 'f', text) end`)
		m.start().expect(true, equals)
		m.expectHere(360, "LLEN", "{wide}list")
		m.expectHere(180, "XLEN", "{wide}distant")
		m.expectHere(360, "XLEN", "{wide}stream")
	})

	w.runMove("a stream of Redis 6 has lost a pending entry, and has a delivery from a fast clock", func(m *move) {
		s := &rdb.StreamValue{LastID: rdb.ID{Millis: 3000}, EntriesAdded: 3000}
		for i := range uint64(3000) {
			s.Entries = append(s.Entries, rdb.StreamEntry{ID: rdb.ID{Millis: i + 1}, Fields: [][]byte{{'f'}, {'v'}}})
		}
		s.Groups = []rdb.Group{{Name: []byte("g"), LastID: s.LastID, EntriesRead: -1, Consumers: []rdb.Consumer{{Name: []byte("c")}},
			Pending: []rdb.Pending{{ID: rdb.ID{Millis: 5, Sequence: 1}, DeliveredAt: time.Now().Add(2 * time.Second).UnixMilli(), Deliveries: 1}}}}
		m.there("RESTORE", "old stream", 0, rdb.AppendPayload(nil, &rdb.Value{Type: rdb.Stream, Stream: s}))
		m.start().expect(true, equals)
		m.expectHere("[1 5-1 5-1 [[c 1]]]", "XPENDING", "old stream", "g")
	})

	w.runMove("a stream has many groups", func(m *move) {
		m.script(`redis.call('XADD', 'groups', 1, 'f', string.rep('x', 16378)) for i = 1, 25000 do redis.call('XGROUP', 'CREATE', 'groups', i, 0) end`)
		m.start().expect(true, equals)
	})

	w.runMove("names are long", func(m *move) {
		m.script(`redis.call('XGROUP', 'CREATE', 'long group', string.rep('g', 1025), 0, 'MKSTREAM')
			for i = 1, 300 do redis.call('XADD', '{long}' .. string.rep('k', 60000), i, 'f', string.rep('v', 600)) end`)
		m.start("--skip").expect(true, `over 1,024 bytes: "long group"`, "but for the 1 key left out")
		m.expectHere(300, "XLEN", "{long}"+strings.Repeat("k", 60000))
	})
}

func TestAStreamThatServersSerializeInTwoWaysMovesInAndOut(t *testing.T) {
	startForImports(t).runMove("with its groups", func(m *move) {
		m.script(`for i = 1, 2500 do redis.call('XADD', 'mail', i, 'body', i == 7 and string.rep('x', 16378) or i) end
			redis.call('XGROUP', 'CREATE', 'mail', 'g', 0) redis.call('XGROUP', 'CREATE', 'mail', 'idle', '$')
			redis.call('XREADGROUP', 'GROUP', 'g', 'bo', 'COUNT', 1200, 'STREAMS', 'mail', '>')
			redis.call('XREADGROUP', 'GROUP', 'g', 'ann', 'COUNT', 800, 'STREAMS', 'mail', '>')
			redis.call('XTRIM', 'mail', 'MINID', 3) redis.call('XDEL', 'mail', 9)`)
		m.start().expect(true, equals)
		m.expectExportEquals(m.source)
	})
}
