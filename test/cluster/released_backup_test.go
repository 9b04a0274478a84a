package cluster

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/workload"
	"github.com/homestead-db/homestead/internal/storage/bucket/buckettest"
)

const releasedBackups = "testdata/backups"

var (
	backupName    = flag.String("backup", "", "write testdata/backups/`name`")
	backupWriter  = flag.String("backup-writer", "", "the release's `program`, which writes it")
	backupFounder = flag.String("backup-founder", "", "an earlier release's `program`, which writes its first half, and whose format it keeps")
)

func twoNearRegions() *workload.Workload {
	return &workload.Workload{Regions: []string{usWest, usEast}, RTTMillis: [][]float64{{0, 10}, {10, 0}}}
}

// placeOf returns a partition's lane, and whether it is pinned.
func (w world) placeOf(at, tag string) string {
	w.Helper()
	reply := w.surely(at, "HS.HOME", tag)
	if fields, ok := reply.([]any); ok {
		return fmt.Sprint(fields[5], " ", fields[9])
	}
	return fmt.Sprint(reply.(map[any]any)["lane"], " ", reply.(map[any]any)["pinned"])
}

// stockEveryType writes a small and a large value of each. A second round changes them all.
func (w world) stockEveryType(round int) {
	for tag, members := range map[string]int{"{small}": 3, "{large}": 400} {
		hash, set, ranks, list := []any{"HSET", tag + "hash"}, []any{"SADD", tag + "set"}, []any{"ZADD", tag + "ranks"}, []any{"RPUSH", tag + "list"}
		for i := round; i < members+round; i++ {
			text := strings.Repeat(fmt.Sprint(round, ":", i, " "), 8)
			hash, set, ranks, list = append(hash, i, text), append(set, i), append(ranks, float64(i*round)/2, i), append(list, text)
		}
		for _, write := range [][]any{
			hash, set, ranks, list, {"HDEL", tag + "hash", round}, {"APPEND", tag + "text", strings.Repeat("\x00é\r\n", 100*members)},
			{"SET", fmt.Sprint(tag, "order", round), strings.Repeat("an order ", 100)}, {"SET", tag + "session", round, "PXAT", 4_000_000_000_000 + round},
			{"XADD", tag + "events", round, "text", strings.Repeat("x", 20*members)}, {"XGROUP", "CREATE", tag + "events", round, 0},
			{"XREADGROUP", "GROUP", round, "worker", "COUNT", 1, "STREAMS", tag + "events", ">"},
		} {
			w.surely(usWest, write...)
		}
	}
}

// describeStock has a line for each read, with the start of its reply and a checksum.
func (w world) describeStock() (text string) {
	for _, tag := range []string{"{small}", "{large}", "{us-east/eve}", "{us-west/moved}", "{us-east/stayed}"} {
		text += fmt.Sprintln(tag, "is in", w.placeOf(usWest, tag))
		for _, read := range [][]any{
			{"MGET", tag + "cart", tag + "text", tag + "order1", tag + "order2", tag + "session"}, {"PEXPIRETIME", tag + "session"},
			{"HGETALL", tag + "hash"}, {"SMEMBERS", tag + "set"}, {"ZRANGE", tag + "ranks", 0, -1, "WITHSCORES"}, {"LRANGE", tag + "list", 0, -1},
			{"XRANGE", tag + "events", "-", "+"}, {"XPENDING", tag + "events", 1}, {"XPENDING", tag + "events", 2},
		} {
			if read[0] == "MGET" || tag == "{small}" || tag == "{large}" {
				reply := w.strongly(usWest, tag, read)
				text += fmt.Sprintf("  %s %.60q %d %08x\n", read[0], reply, len(reply), crc32.ChecksumIEEE([]byte(reply)))
			}
		}
	}
	return text
}

func TestWriteBackup(t *testing.T) {
	if *backupName == "" {
		t.Skip("runs only with -backup")
	}
	dir, err := filepath.Abs(filepath.Join(releasedBackups, *backupName))
	installed := filepath.Join(t.TempDir(), "homestead")
	if err = errors.Join(err, os.Symlink(cmp.Or(*backupFounder, *backupWriter), installed)); err != nil {
		t.Fatal(err)
	}
	w := startWith(t, dev.Options{Shards: 2, Workload: twoNearRegions(), Binary: installed})
	save := func(name, text string) { w.must(os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644)) }
	create := func() {
		w.must(exec.Command(installed, "backup", "create", "--to", buckettest.FolderAt(t, dir+"/bucket"), "--key-file", dir+"/key", "--addr", w.addrIn(usWest)).Run())
	}
	w.must(os.RemoveAll(dir))
	w.must(os.MkdirAll(dir, 0o755))
	save("key", strings.Repeat("07", 32)+"\n")
	w.stockEveryType(1)
	for _, tag := range []string{"{us-east/eve}", "{us-west/moved}", "{us-east/stayed}"} {
		w.surely(usEast, "SET", tag+"cart", "kettle")
	}
	w.surely(usWest, "HS.MOVE", "{small}", usEast, "PIN")
	create()
	save("before-erasure", time.Now().UTC().Format(time.RFC3339Nano))
	if *backupFounder != "" {
		w.must(errors.Join(os.Remove(installed), os.Symlink(*backupWriter, installed)))
		w.fault("kill", w.cluster.Regions...)
		w.fault("start", w.cluster.Regions...)
		w.awaitReady()
	}
	w.stockEveryType(2)
	w.surely(usWest, "HS.MOVE", "{large}", usWest, "PIN")
	w.surely(usWest, "HS.MOVE", "{us-west/moved}", usEast)
	w.surely(usWest, "HS.ERASE", "{us-east/eve}")
	create()
	save("contents", w.describeStock())
}

func TestEveryReleasesBackupVerifiesAndRestoresWhole(t *testing.T) {
	t.Parallel()
	all, _ := filepath.Abs(releasedBackups)
	dirs, err := filepath.Glob(filepath.Join(all, "v*"))
	if len(dirs) == 0 {
		t.Fatal("there are no backups:", err)
	}
	for _, dir := range dirs {
		t.Run(filepath.Base(dir), func(t *testing.T) { restoreReleasedBackup(t, dir) })
	}
}

func restoreReleasedBackup(t *testing.T, dir string) {
	w := startWith(t, dev.Options{Shards: 3, Workload: twoNearRegions()})
	saved := func(name string) string {
		text, err := os.ReadFile(filepath.Join(dir, name))
		w.must(err)
		return string(text)
	}
	from := func(words ...string) []string {
		return append(words, "--from", "file://"+dir+"/bucket", "--key-file", dir+"/key")
	}
	w.expectTool(true, "is sound", from("backup", "verify")...)
	w.expectTool(false, "has been erased", from("restore", "--addr", w.addrIn(usWest), "--other-cluster", "--break-sends", "--partition", "us-east/eve", "--at", saved("before-erasure"))...)
	w.expectTool(true, "Restored 20 keys of 4 partitions", from("restore", "--addr", w.addrIn(usWest))...)
	w.awaitText(saved("contents"), w.describeStock)
}
