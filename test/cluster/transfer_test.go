package cluster

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
	"github.com/homestead-db/homestead/internal/lab/valkeytest"
)

// A tool is a run of the program, whose messages a test follows.
type tool struct {
	world
	*exec.Cmd
	input    io.WriteCloser
	messages *bufio.Scanner
	said     strings.Builder
	output   bytes.Buffer
}

func (w world) startTool(dir string, args ...string) *tool {
	t := &tool{world: w, Cmd: exec.CommandContext(w.Context(), devtest.Binary(w), args...)}
	t.Dir, t.Stdout = dir, &t.output
	messages, err := t.StderrPipe()
	w.must(err)
	t.input, err = t.StdinPipe()
	w.must(err)
	w.must(t.Start())
	t.messages = bufio.NewScanner(messages)
	return t
}

// await reads up to a line with some text, or with none to the end.
func (t *tool) await(text string) {
	t.Helper()
	for t.messages.Scan() {
		if t.said.WriteString(t.messages.Text() + "\n"); text != "" && strings.Contains(t.messages.Text(), text) {
			return
		}
	}
	if text != "" {
		t.Fatalf("it never said %q:\n%s", text, &t.said)
	}
}

func (t *tool) expect(succeeds bool, texts ...string) *tool {
	t.Helper()
	t.await("")
	if err := t.Wait(); (err == nil) != succeeds || slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(t.said.String(), text) }) {
		t.Fatalf("%q ended with %v, and should have said %q:\n%s", t.Args[1:], err, texts, &t.said)
	}
	return t
}

func (w world) addr(name string) string { return w.at(name).Options().Addr }

// change makes one to a user's keys, of any type.
func change(ctx context.Context, p redis.Pipeliner, random *rand.Rand, user int) {
	n := random.IntN(1000)
	command := [][]any{
		{"SET", "name", n}, {"SET", "session", n, "EX", 3600 + n}, {"HSET", "cart", n % 9, "\xff" + fmt.Sprint(n)}, {"HDEL", "cart", n % 9},
		{"RPUSH", "log", n}, {"LPOP", "log"}, {"SADD", "tags", n}, {"ZADD", "orders", float64(n) / 7, n}, {"XADD", "events", "*", "n", n},
		{"DEL", "name"}, {"PERSIST", "session"}, {"SET", "order", strings.Repeat("o", n)},
	}[random.IntN(12)]
	command[1] = fmt.Sprint(command[1], ":", user)
	p.Do(ctx, command...)
}

func (w world) changeUsers(client redis.Cmdable, random *rand.Rand, users, times int) {
	p := client.Pipeline()
	for range times {
		change(w.Context(), p, random, random.IntN(users))
	}
	_, _ = p.Exec(w.Context()) // LPOP may find nothing
}

// addLargeKeys adds those that take several writes each.
func (w world) addLargeKeys(source *valkeytest.Server) {
	w.must(source.Eval(w.Context(), `
		for i = 1, 12000 do
			redis.call('HSET', 'large hash', i, i) redis.call('RPUSH', 'large list', i) redis.call('SADD', 'large set', 'm' .. i)
			redis.call('ZADD', 'large zset', i / 3, i) redis.call('XADD', 'large stream', i .. '-1', 'n', i)
		end
		redis.call('EXPIRE', 'large list', 9999) redis.call('ZADD', 'large zset', '-inf', 'least')
		redis.call('XGROUP', 'CREATE', 'large stream', 'g', 0)
		redis.call('XREADGROUP', 'GROUP', 'g', 'w', 'COUNT', 9, 'STREAMS', 'large stream', '>')
		redis.call('XDEL', 'large stream', '7-1') redis.call('XTRIM', 'large stream', 'MINID', 3)
		return redis.call('SET', 'large string', string.rep('s', 400000))`, nil).Err())
}

// describe gives a Valkey's keys by its own commands, without the braces of their tags.
func (w world) describe(server *valkeytest.Server) map[string]string {
	keys, all := server.Keys(w.Context(), "*").Val(), map[string]string{}
	for _, key := range keys {
		ctx, kind := w.Context(), server.Type(w.Context(), key).Val()
		var value any
		switch kind {
		case "string":
			value = server.Get(ctx, key).Val()
		case "hash":
			value = server.HGetAll(ctx, key).Val()
		case "list":
			value = server.LRange(ctx, key, 0, -1).Val()
		case "set":
			value = server.SMembersMap(ctx, key).Val()
		case "zset":
			value = server.ZRangeWithScores(ctx, key, 0, -1).Val()
		default:
			info := server.XInfoStreamFull(ctx, key, 1<<20).Val()
			value = []any{info.Entries, info.LastGeneratedID, info.EntriesAdded, info.MaxDeletedEntryID, server.XPending(ctx, key, "g").Val() == nil, len(info.Groups)}
		}
		all[strings.NewReplacer("{", "", "}", "").Replace(key)] = fmt.Sprint(kind, server.Do(ctx, "PEXPIRETIME", key).Val(), value)
	}
	return all
}

// exportInto pipes an export into a Valkey.
func (w world) exportInto(server *valkeytest.Server) {
	commands := w.startTool("", "export", "--addr", w.addr(usEast), "--format", "resp").expect(true).output
	conn, err := net.Dial("tcp", server.Addr)
	w.must(err)
	go func() { _, _ = conn.Write(append(commands.Bytes(), "QUIT\r\n"...)) }() // the replies show how far it got
	if replies, err := io.ReadAll(conn); err != nil || bytes.Contains(replies, []byte("\n-")) {
		w.Fatalf("piping the export: %v, %.200q", err, replies[max(0, bytes.Index(replies, []byte("\n-"))):])
	}
}

func (w world) expectExportEquals(source *valkeytest.Server) {
	again := valkeytest.Start(w)
	w.exportInto(again)
	got, want := w.describe(again), w.describe(source)
	for key := range want {
		if got[key] != want[key] {
			w.Fatalf("%s came back as %.300q, want %.300q", key, got[key], want[key])
		}
	}
	if len(got) != len(want) {
		w.Fatalf("%d keys came back, want %d", len(got), len(want))
	}
}

const userTag = `^\w+:(\d+)$`

func TestDataMovesInFromValkeyAndOutAgain(t *testing.T) {
	valkeytest.Binary(t)
	w, dir, random := start(t), t.TempDir(), rand.New(rand.NewPCG(1, 2))
	source := valkeytest.Start(t)
	w.changeUsers(source, random, 300, 6000)
	w.addLargeKeys(source)
	w.must(source.Set(w.Context(), "name:7", "Åsa <7>", 0).Err())
	w.must(os.WriteFile(filepath.Join(dir, "homes.csv"), []byte("\ufeffuser,region\r\n7,eu-north\r\n{8}, EU-West\r\nnobody,us-east\r\n"), 0o600))
	args := []string{"import", "--from", "redis://" + source.Addr, "--addr", w.addr(usWest), "--tag", userTag, "--homes", "homes.csv", "--follow"}

	w.run("what cannot be taken is listed, and nothing is written", func(w world) {
		w.must(source.MSet(w.Context(), "name:{7}", "twin", "huge", strings.Repeat("h", 9<<20), "old", "theirs").Err())
		w.must(source.Copy(w.Context(), "old", "old", 3, false).Err())
		w.eventually("a write", func() error { return w.do(usWest, "SET", "old", "ours").Err() })
		w.startTool(dir, args...).expect(false, "the same name as another key", `over 8 MiB: "huge"`, `--replace would overwrite: "old"`, "Database 3 has 1 key", `"nobody"`)
		w.expectKeys(usWest, 1, 0)
		w.must(source.Del(w.Context(), "name:{7}", "huge", "old").Err())
		w.must(source.Eval(w.Context(), "redis.call('SELECT', 3) return redis.call('DEL', 'old')", nil).Err())
		w.eventually("a delete", func() error { return w.do(usWest, "DEL", "old").Err() })
	})

	w.run("it resumes, and follows changes through the loss of a node and of its notices", func(w world) {
		ctx, stopWriting := context.WithCancel(w.Context())
		var writer sync.WaitGroup
		writer.Go(func() {
			for ctx.Err() == nil {
				w.changeUsers(source, random, 400, 1)
				time.Sleep(time.Millisecond)
			}
		})
		first := w.startTool(dir, args...)
		first.await("Following.")
		w.must(first.Process.Kill())
		first.expect(false)
		w.must(source.Del(w.Context(), "large set").Err())

		second, victim := w.startTool(dir, args...), w.cluster.NodesOf(usWest)[1].Name
		second.await("Checking")
		w.fault("kill", victim)
		second.await("Following.")
		w.must(source.ClientKillByFilter(w.Context(), "TYPE", "normal").Err())
		second.await("may have been missed")
		second.await("Following.")
		stopWriting()
		writer.Wait()
		w.must(source.Set(w.Context(), "name:7", "Åsa <7>", 0).Err())
		_, err := second.input.Write([]byte("\n"))
		w.must(err)
		second.expect(true, "Resuming", "The cluster equals the source.")
		w.fault("start", victim)
		w.awaitHome(usWest, euNorth, true, "{7}")
		w.awaitHome(usWest, euWest, true, "{8}")
		if left, _ := os.ReadDir(dir); len(left) != 1 {
			w.Errorf("it has left %v", left)
		}
	})

	w.run("an export has it all", func(w world) { w.expectExportEquals(source) })

	w.run("one user is exported to a file, which is not overwritten", func(w world) {
		args := []string{"export", "--addr", w.addr(euWest), "--partition", "7", "--match", "n*", "--out", "7.jsonl"}
		w.startTool(dir, args...).expect(true, "Exported 1 key,")
		w.startTool(dir, args...).expect(false, "exists")
		text, err := os.ReadFile(filepath.Join(dir, "7.jsonl"))
		w.must(err)
		var got map[string]any
		w.must(json.Unmarshal(text, &got))
		if want := map[string]any{"key": "name:{7}", "partition": "7", "home": euNorth, "type": "string", "value": "Åsa <7>"}; !reflect.DeepEqual(got, want) {
			w.Errorf("the file has %s", text)
		}
	})
}

func TestDataMovesInFromAFileAValkeyClusterAndAnotherHomestead(t *testing.T) {
	valkeytest.Binary(t)
	small := dev.Options{Shards: 2}
	w, dir, random := startWith(t, small), t.TempDir(), rand.New(rand.NewPCG(3, 4))
	source := valkeytest.Start(t)
	w.changeUsers(source, random, 100, 2000)
	w.must(source.Save(w.Context()).Err())
	file, err := os.ReadFile(filepath.Join(source.Dir, "dump.rdb"))
	w.must(err)

	w.must(os.WriteFile(filepath.Join(dir, "cut.rdb"), file[:len(file)/2], 0o600))
	w.startTool(dir, "import", "--from", "cut.rdb", "--addr", w.addr(usWest)).expect(false, "cut short")
	w.expectKeys(usWest, 0, 0)
	w.startTool(dir, "import", "--from", filepath.Join(source.Dir, "dump.rdb"), "--addr", w.addr(usWest)).expect(true, "The cluster equals the source.")
	w.expectExportEquals(source)

	halves := []*valkeytest.Server{valkeytest.Start(t, "--cluster-enabled", "yes"), valkeytest.Start(t, "--cluster-enabled", "yes")}
	for i, half := range halves {
		w.must(half.ClusterAddSlotsRange(w.Context(), i*8192, i*8192+8191).Err())
	}
	host, port, _ := net.SplitHostPort(halves[1].Addr)
	w.must(halves[0].Do(w.Context(), "CLUSTER", "MEET", host, port, halves[1].ConfigGet(w.Context(), "cluster-port").Val()["cluster-port"]).Err())
	for _, half := range halves {
		w.eventually("a Valkey cluster", func() error {
			if info := half.ClusterInfo(w.Context()).Val(); !strings.Contains(info, "cluster_state:ok") {
				return fmt.Errorf("%s", info)
			}
			return nil
		})
	}
	sharded := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{halves[0].Addr}})
	defer func() { _ = sharded.Close() }()
	followInto := func(from string, into world, changed redis.Cmdable) {
		run := w.startTool(dir, "import", "--from", "redis://"+from, "--addr", into.addr(usWest), "--follow", "--replace")
		run.await("Following.")
		for i := range 20 {
			w.eventually("a write", func() error { return changed.Set(w.Context(), fmt.Sprint("late", i), from, 0).Err() })
		}
		_, err := run.input.Write([]byte("\n"))
		w.must(err)
		run.expect(true, "The cluster equals the source.")
		into.expectAll(usWest, "strong", from, "late0", "late1", "late2", "late19")
	}
	w.changeUsers(sharded, random, 100, 500)
	followInto(halves[0].Addr, w, sharded)

	w.run("what is written before the cut-over stops it, and outlives a repeat of the import", func(w world) {
		source, dir := valkeytest.Start(w), w.TempDir()
		w.must(source.Set(w.Context(), "cut over", "old", 0).Err())
		args := []string{"import", "--from", "redis://" + source.Addr, "--addr", w.addr(usWest)}
		run := w.startTool(dir, append(args, "--follow")...)
		run.await("Following.")
		w.eventually("a write", func() error { return w.do(usWest, "SET", "cut over", "new").Err() }) // early, so that the comparison meets it
		_, err := run.input.Write([]byte("\n"))
		w.must(err)
		run.expect(false, "another client has since changed").neverSaid("Cut over")
		w.startTool(dir, args...).expect(false, "--replace would overwrite")
		w.expectAll(usWest, "strong", "new", "cut over")
	})

	w.startTool(dir, "import", "--from", "redis://"+w.addr(euWest), "--addr", w.addr(usWest)).expect(false, "the cluster itself")
	followInto(w.addr(euWest), open(t, devtest.Start(t, small).ManifestPath()), w.at(usEast))
}
