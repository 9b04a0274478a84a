package cluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
	"github.com/homestead-db/homestead/internal/redis/access"
)

// manyKeys are several times the sample that a cut-over compares.
const manyKeys = 40_000

const walksAgain = "very key is compared again"

func (m *move) fill(prefix string) {
	m.script(fmt.Sprintf(`for i = 1, %d do redis.call('SET', '%s' .. i, i) end`, manyKeys, prefix))
}

// eachKind gives the commands that make a key of each kind in 20 partitions, and those that change each a little.
func eachKind(prefix string) (making, changing [][]any) {
	for i := range 20 {
		key := func(kind string) string { return fmt.Sprintf("%s{%d}%s", prefix, i, kind) }
		large := []any{"HSET", key("large")}
		for field := range 600 {
			large = append(large, field, strings.Repeat("v", 100))
		}
		making = append(making, []any{"SET", key("long"), strings.Repeat("v", 3000)}, []any{"SET", key("deleted"), 1}, []any{"SET", key("expiry"), 1}, large,
			[]any{"XADD", key("grouped"), 1, "f", 1}, []any{"XGROUP", "CREATE", key("grouped"), "g", 0}, []any{"XADD", key("plain"), 1, "f", 1}, []any{"XADD", key("id"), 1, "f", 1})
		changing = append(changing, []any{"SETRANGE", key("long"), 7, "w"}, []any{"DEL", key("deleted")}, []any{"EXPIRE", key("expiry"), 100_000}, []any{"HSET", key("large"), 7, "w"},
			[]any{"XGROUP", "SETID", key("grouped"), "g", 1}, []any{"XGROUP", "CREATE", key("plain"), "g", 0}, []any{"XSETID", key("id"), 9})
	}
	return making, changing
}

// in runs commands in a Homestead, exactly once.
func (w world) in(commands [][]any) {
	for _, words := range commands {
		key, id := words[1], newKey(usWest)
		if words[0] == "XGROUP" {
			key = words[2]
		}
		w.eventually("a command", func() error {
			return w.do(usWest, append([]any{"HS.DO", key, "ONCE", id, "RUN", len(words)}, words...)...).Err()
		})
	}
}

func (m *move) allThere(commands [][]any) {
	for _, words := range commands {
		m.there(words...)
	}
}

func (m *move) expectChanged(prefix string) {
	for i := range 20 {
		key := func(kind string) string { return fmt.Sprintf("%s{%d}%s", prefix, i, kind) }
		m.expectHere("w", "GETRANGE", key("long"), 7, 7)
		m.expectHere(0, "EXISTS", key("deleted"))
		m.expectHere(1, "PERSIST", key("expiry"))
		m.expectHere("w", "HGET", key("large"), 7)
		for kind, want := range map[string]string{"grouped": "last-delivered-id 1-0", "plain": "name g", "id": "last-generated-id 9-0"} {
			m.eventually("a stream", func() error {
				info, err := m.do(usWest, "XINFO", "STREAM", key(kind), "FULL").Result()
				if err == nil && !strings.Contains(fmt.Sprint(info), want) {
					m.Fatalf("%s has %v, want %s", key(kind), info, want)
				}
				return err
			})
		}
	}
}

func (m *move) dumps() (calls int) {
	_, _ = fmt.Sscanf(m.source.InfoMap(m.Context(), "commandstats").Item("Commandstats", "cmdstat_dump"), "calls=%d", &calls)
	return calls
}

func TestACutOverReadsLittleAndMissesNothing(t *testing.T) {
	w := startForImports(t)

	w.runMove("the source changes keys of every kind", func(m *move) {
		making, changing := eachKind("there:")
		m.fill("there:")
		m.allThere(making)
		run := m.follow()
		m.allThere(changing)
		before := m.dumps()
		if run.cutOver().expect(true, "has every change", equals).neverSaid(walksAgain); m.dumps()-before > manyKeys/2 || before == 0 {
			m.Errorf("the cut-over read %d keys", m.dumps()-before)
		}
		m.expectChanged("there:")
	})

	w.runMove("another client changes copies of every kind", func(m *move) {
		making, changing := eachKind("here:")
		m.fill("here:")
		m.allThere(making)
		run := m.follow()
		m.in(changing)
		run.cutOver().expect(false, "120 keys with a copy that another client has since changed", "20 keys with a copy that another client has since deleted").neverSaid(walksAgain, equals)
	})

	w.runMove("keys and fields expire all the while", func(m *move) {
		m.fill("brief:")
		run := m.follow()
		m.script(`for i = 1, 3000 do
			redis.call('PEXPIRE', 'brief:' .. i, 5 * i) redis.call('HSETEX', 'brief:hold' .. i, 'PX', 5 * i, 'FIELDS', 1, 'line', 1)
			redis.call('HSET', 'brief:cart' .. i, 'kept', 1, 'line', 1, 'later', 1) redis.call('HPEXPIRE', 'brief:cart' .. i, 5 * i, 'FIELDS', 1, 'line')
			redis.call('HPEXPIREAT', 'brief:cart' .. i, 4e12 + i, 'FIELDS', 1, 'later')
		end`)
		run.await("Following:")
		m.there("HPERSIST", "brief:cart3000", "FIELDS", 1, "later")
		m.there("HGETDEL", "brief:cart2999", "FIELDS", 1, "later")
		run.cutOver().expect(true, "has every change", equals).neverSaid(walksAgain)
		m.expectHere("[-1 -2 4000000000001]", "HPEXPIRETIME", "brief:cart1", "FIELDS", 3, "kept", "line", "later")
		m.expectHere("[-1]", "HPEXPIRETIME", "brief:cart3000", "FIELDS", 1, "later")
		m.expectHere("[-2]", "HPEXPIRETIME", "brief:cart2999", "FIELDS", 1, "later")
		m.expectHere(0, "EXISTS", "brief:hold1")
	})

	w.runMove("a writer has not stopped", func(m *move) {
		m.fill("busy:")
		run, ended := m.follow(), make(chan struct{})
		defer close(ended)
		go func() {
			for ticks := time.Tick(10 * time.Millisecond); ; m.source.Incr(m.Context(), "busy:1") {
				select {
				case <-ended:
					return
				case <-ticks:
				}
			}
		}()
		run.cutOver().expect(false, "is being written to").neverSaid(equals)
	})

	w.runMove("the source has failed to tell of a change before the comparison", func(m *move) {
		m.fill("silent:")
		var scans atomic.Int32
		m.interposeWithoutNotices(func(words []string) {
			if words[0] == "scan" && words[1] == "0" && scans.Add(1) == 3 { // after the check and the copy
				m.source.Set(m.Context(), "silent:1", "early", 0)
			}
		})
		run := m.follow()
		m.script(`for i = 2, 9 do redis.call('SET', 'silent:' .. i, 'late') end`)
		run.cutOver().expect(true, `another value: "silent:1"`, walksAgain, equals)
		m.expectAll(usWest, "strong", "late", "silent:2", "silent:3", "silent:4", "silent:5", "silent:6", "silent:7", "silent:8", "silent:9")
	})

	w.runMove("or of many after it", func(m *move) {
		m.fill("unheard:")
		m.interposeWithoutNotices(func([]string) {})
		run := m.follow()
		m.script(`for i = 1, 200 do redis.call('SET', 'unheard:' .. i, 'late') end`)
		run.cutOver().expect(true, walksAgain, equals)
		for i := range 200 {
			m.expectHere("late", "GET", fmt.Sprint("unheard:", i+1))
		}
	})

	// Each changes only the last key of a scan, which the sample does not have, and keeps the count.
	for cause, silently := range map[string][][]any{
		`"BITFIELD"`: {{"BITFIELD", "KEY", "OVERFLOW", "FAIL", "SET", "u2", 8, 9}},
		"been reset": {{"SWAPDB", 0, 1}, {"CONFIG", "RESETSTAT"}},
	} {
		w.runMove("the source changes a key in silence: "+cause, func(m *move) {
			prefix := fmt.Sprint("quiet", len(silently), ":")
			m.fill(prefix)
			key := m.source.Eval(m.Context(), `local cursor, last = '0' repeat
				local step = redis.call('SCAN', cursor) cursor, last = step[1], step[2][1] or last until cursor == '0' return last`, nil).Val().(string)
			m.script(fmt.Sprintf(`redis.call('SET', '%s', 'a') redis.call('SELECT', 1) for i = 1, %d do redis.call('SET', '%s' .. i, i) end
				redis.call('SET', '%[1]s', 'a\0')`, key, manyKeys, prefix))
			run := m.follow("--db", "0")
			_, err := m.source.TxPipelined(m.Context(), func(p redis.Pipeliner) error {
				for _, words := range silently {
					if words[1] == "KEY" {
						words[1] = key
					}
					p.Do(m.Context(), words...)
				}
				return nil
			})
			m.must(err)
			run.cutOver().expect(true, equals)
			m.expectHere("a\x00", "GET", key)
			if !strings.Contains(run.said.String(), cause) {
				m.Errorf("it gave another reason:\n%s", &run.said)
			}
		})
	}

	w.run("the source is a Homestead", func(w world) {
		source := open(w, devtest.Start(w, twoRegions()).ManifestPath())
		m := &move{world: w, from: "redis://" + source.addr(usWest), dir: w.TempDir()}
		making, changing := eachKind("homestead:")
		for tag := range manyKeys / 1000 {
			words := []any{"MSET"}
			for i := range 1000 {
				words = append(words, fmt.Sprintf("homestead:{%d}%d", tag, i), i)
			}
			making = append(making, words)
		}
		source.in(making)
		run := m.follow("--keys-only")
		source.in(changing)
		run.cutOver().expect(true, equals).neverSaid(walksAgain)
		m.expectChanged("homestead:")
	})
}

func TestACutOverMissesNoChangeToTheCopiesAfterASplit(t *testing.T) {
	w := startForImports(t)
	w.makeRoom(4)
	w.runMove("which ends the cluster's notices", func(m *move) {
		making, changing := eachKind("")
		m.fill("")
		m.allThere(making)
		run := m.follow()
		m.expectTool(true, "The cluster has 4 shards.", "shards", "split", "--addr", m.addr(usEast), "--to", "4")
		m.in(changing)
		run.cutOver().expect(false, "in the cluster may have been missed", "120 keys with a copy that another client has since changed", "20 keys with a copy that another client has since deleted")
	})
}

func TestACutOverMissesNoCopyThatWasGivenUp(t *testing.T) {
	w := startForImports(t)
	w.runMove("as the cluster starts empty", func(m *move) {
		m.fill("")
		run := m.follow()
		m.must(run.Process.Signal(syscall.SIGSTOP))
		m.giveUpVolumes()
		m.must(run.Process.Signal(syscall.SIGCONT))
		run.cutOver().expect(false, "40,000 keys with a copy that another client has since deleted").neverSaid(equals)
	})
}

func TestACutOverWithoutTheAdminRightComparesEveryKey(t *testing.T) {
	w := startForImports(t)
	hash, err := access.HashPassword("secret")
	w.must(err)
	w.fault("kill", usEast)
	for _, n := range w.cluster.NodesOf(usEast) {
		file, err := os.ReadFile(n.Config)
		w.must(errors.Join(err, os.WriteFile(n.Config, fmt.Appendf(file, "\n[[user]]\nname = 'shop'\nright = 'write'\npassword_hash = %q\n", hash), 0o600)))
	}
	w.fault("start", usEast)
	w.awaitReady()
	follow := func(m *move, prefix string) (run *tool, changing [][]any) {
		making, changing := eachKind(prefix)
		m.fill(prefix)
		m.allThere(making)
		run = m.startTool(m.dir, "import", "--from", m.from, "--addr", m.addr(usEast), "--user", "shop", "--follow")
		_, err := run.input.Write([]byte("secret\n"))
		m.must(errors.Join(err, run.input.Close()))
		run.await("The cut-over will compare every key")
		run.await("Following.")
		return run, changing
	}

	w.runMove("the source changes", func(m *move) {
		run, changing := follow(m, "there:")
		m.allThere(changing)
		before := m.dumps()
		m.must(run.Process.Signal(syscall.SIGUSR1))
		if run.expect(true, "has every change", equals); m.dumps()-before < manyKeys {
			m.Errorf("the cut-over read only %d keys", m.dumps()-before)
		}
		m.expectChanged("there:")
	})

	w.runMove("another client changes the copies", func(m *move) {
		run, changing := follow(m, "here:")
		m.in(changing)
		m.must(run.Process.Signal(syscall.SIGUSR1))
		run.expect(false, "120 keys with a copy that another client has since changed", "20 keys with a copy that another client has since deleted").neverSaid(equals)
	})
}

// interposeWithoutNotices has a proxy put the source's notices out, and tell of each request that it has answered.
func (m *move) interposeWithoutNotices(answered func(words []string)) {
	m.there("ACL", "SETUSER", "default", "-client|tracking")
	m.interpose(func(words []string, reply string) string {
		if answered(words); words[0] == "client" && words[1] == "tracking" {
			return "+OK\r\n"
		}
		return reply
	})
}

func TestAnExportsJSONLinesAreImported(t *testing.T) {
	first, second := startForImports(t), open(t, devtest.Start(t, twoRegions()).ManifestPath())
	making, changing := eachKind("")
	first.in(append(append(making, changing...),
		[]any{"HSETEX", "{cart}", "EX", 100_000, "FIELDS", 1, "line", "\xff"}, []any{"ZADD", "{cart}z", "-inf", "a", 0.1, "b"},
		[]any{"RPUSH", "{cart}l", "b", "a", "b"}, []any{"XADD", "{cart}s", 5, "f", 1}, []any{"XGROUP", "CREATE", "{cart}s", "g", 0}))
	first.must(first.do(usWest, "XREADGROUP", "GROUP", "g", "ann", "STREAMS", "{cart}s", ">").Err())
	first.eventually("a move", func() error { return first.do(usWest, "HS.MOVE", "{cart}", usEast).Err() })
	m := &move{world: second, from: "first.jsonl", dir: t.TempDir()}
	export := func(w world, name string) []string {
		w.startTool(m.dir, "export", "--addr", w.addr(usWest), "--out", name).expect(true)
		text, err := os.ReadFile(filepath.Join(m.dir, name))
		w.must(err)
		return slices.Sorted(strings.Lines(string(text)))
	}
	want := export(first, m.from)

	for line, refusal := range map[string]string{
		`{"key":"k","type":"list","value":"x"}`:                          fmt.Sprintf("bad.jsonl: line %d: want an array for a list", len(want)+1),
		`{"key":"k","type":"string","value":"x","home":"mars"}`:          `the home "mars", which is none of the regions`,
		`{"key":"{cart}k","type":"string","value":"x","home":"us-west"}`: `"cart" was given the home "us-east" on an earlier line`,
	} {
		m.must(os.WriteFile(filepath.Join(m.dir, "bad.jsonl"), []byte(strings.Join(want, "")+line), 0o600))
		m.startTool(m.dir, "import", "--from", "bad.jsonl", "--addr", m.addr(usWest)).expect(false, refusal)
	}
	m.expectKeys(usWest, 0, 0)

	m.start().expect(true, equals)
	if got := export(second, "second.jsonl"); !slices.Equal(got, want) {
		t.Errorf("the second cluster has %.2000s", slices.DeleteFunc(got, func(line string) bool { return slices.Contains(want, line) }))
	}

	m.from = "past.jsonl"
	m.must(os.WriteFile(filepath.Join(m.dir, m.from), []byte(`{"key":"past:1","type":"string","value":1,"expires_at":"1969-01-01T00:00:00Z","home":"us-east"}
		{"key":"past:2","type":"hash","value":{"a":1},"fields_expire_at":{"a":"2001-01-01T00:00:00Z"}}
		{"key":"past:3","type":"hash","value":{"a":1,"b":2},"fields_expire_at":{"a":"2001-01-01T00:00:00Z"},"home":"US-East"}`), 0o600))
	m.start("--tag", userTag).expect(true, equals)
	m.awaitHome(usWest, usEast, true, "{3}")
	m.expectHere("[b 2]", "HGETALL", "past:{3}")
	m.expectAll(usWest, "strong", nil, "past:{1}", "past:{2}")
}
