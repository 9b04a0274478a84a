package cluster

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
	"github.com/homestead-db/homestead/internal/lab/workload"
	"github.com/homestead-db/homestead/internal/node/status"
	"github.com/homestead-db/homestead/internal/storage/bucket/buckettest"
)

func (w world) tool(args ...string) (string, error) {
	output, err := exec.CommandContext(w.Context(), devtest.Binary(w), args...).CombinedOutput()
	return string(output), err
}

func (w world) expectTool(succeeds bool, want string, args ...string) {
	w.Helper()
	if output, err := w.tool(args...); (err == nil) != succeeds || !strings.Contains(output, want) {
		w.Fatalf("homestead %q ended with %v, and should have printed %q:\n%s", args, err, want, output)
	}
}

// addToConfigs restarts every node with more in its file.
func (w world) addToConfigs(table string) {
	w.restartOn(func() {
		for _, n := range w.cluster.Nodes {
			text, err := os.ReadFile(n.Config)
			w.must(err)
			w.must(os.WriteFile(n.Config, append(text, "\n"+table...), 0o600))
		}
	})
	w.awaitReady()
}

func (w world) addrIn(region string) string { return w.cluster.NodesOf(region)[0].Addr }

// surely repeats a command that does no harm if it runs twice.
func (w world) surely(at string, args ...any) (reply any) {
	w.Helper()
	w.eventually(fmt.Sprint(args[:2]), func() (err error) {
		if reply, err = w.do(at, args...).Result(); err == redis.Nil { //nolint:errorlint // it is never wrapped
			return nil
		}
		return err
	})
	return reply
}

// strongly returns the replies of some reads of a partition, as text.
func (w world) strongly(at, tag string, reads ...[]any) string {
	w.Helper()
	words := []any{"HS.DO", tag, "READ", "strong", "RUN"}
	for _, read := range reads {
		words = append(append(words, len(read)), read...)
	}
	return fmt.Sprint(w.surely(at, words...).([]any)[1])
}

// A shopper's transactions are numbered. Each changes keys of every kind, so a restored one shows which it is as of.
type shopper struct {
	tag              string
	began, confirmed []time.Time
}

func (s *shopper) transaction(n int) []any {
	text := strings.Repeat(fmt.Sprintf("%08d", n), 40)
	words := []any{"HS.DO", s.tag, "ONCE", n, "RUN"}
	for _, command := range [][]any{
		{"INCR", s.tag + "count"}, {"RPUSH", s.tag + "list", text}, {"HSET", s.tag + "hash", n, text}, {"ZADD", s.tag + "ranks", n, n},
		{"XADD", s.tag + "events", n, "text", text},
		{"SET", fmt.Sprint(s.tag, "order:", n), text}, {"DEL", fmt.Sprint(s.tag, "order:", n-3)}, {"SET", s.tag + "session", n, "PXAT", 4_000_000_000_000 + n},
	} {
		words = append(append(words, len(command)), command...)
	}
	return words
}

// shop turns to another region after each failure, and travels now and then.
func (s *shopper) shop(ctx context.Context, w world, region int) {
	for n := 1; ctx.Err() == nil; n++ {
		if s.began = append(s.began, time.Now()); n%25 == 0 {
			region++
		}
		for w.at(w.cluster.Regions[region%len(w.cluster.Regions)]).Do(ctx, s.transaction(n)...).Err() != nil {
			if region++; ctx.Err() != nil {
				return
			}
			time.Sleep(20 * time.Millisecond)
		}
		s.confirmed = append(s.confirmed, time.Now())
	}
}

func countBefore(times []time.Time, moment time.Time) int {
	n, _ := slices.BinarySearchFunc(times, moment, time.Time.Compare)
	return n
}

// expectAsOf returns the number of the transaction that a cluster has the shopper as of.
func (s *shopper) expectAsOf(w world, at string, moment time.Time) (n int) {
	w.Helper()
	_, _ = fmt.Sscanf(s.strongCount(w, at), "[%d]", &n)
	// A node that doubts its own clock dates an entry by the earliest that the others allow.
	if least, most := countBefore(s.confirmed, moment), countBefore(s.began, moment.Add(time.Second)); n < least || n > most {
		w.Fatalf("%s is restored as of its transaction %d, and had got to between %d and %d", s.tag, n, least, most)
	}
	got := w.strongly(at, s.tag,
		[]any{"LLEN", s.tag + "list"}, []any{"HLEN", s.tag + "hash"}, []any{"ZCARD", s.tag + "ranks"}, []any{"PEXPIRETIME", s.tag + "session"},
		[]any{"EXISTS", fmt.Sprint(s.tag, "order:", n-3), fmt.Sprint(s.tag, "order:", n+1)}, []any{"GET", fmt.Sprint(s.tag, "order:", n)},
		[]any{"HGET", s.tag + "hash", n}, []any{"LRANGE", s.tag + "list", 0, -1}, []any{"XRANGE", s.tag + "events", "-", "+"})
	var list []string
	var events []any
	for i := range n {
		list = append(list, strings.Repeat(fmt.Sprintf("%08d", i+1), 40))
		events = append(events, []any{fmt.Sprint(i+1, "-0"), []any{"text", list[i]}})
	}
	if n > 0 && got != fmt.Sprint([]any{n, n, n, 4_000_000_000_000 + n, 0, list[n-1], list[n-1], list, events}) {
		w.Fatalf("%s is not restored as of one transaction, %d: %.200s", s.tag, n, got)
	}
	return n
}

func (s *shopper) strongCount(w world, at string) string {
	return w.strongly(at, s.tag, []any{"GET", s.tag + "count"})
}

// awaitBackup waits until the status of the cluster says that its backup has reached the present.
func (w world) awaitBackup(region string) {
	w.Helper()
	now := time.Now()
	w.eventually("the backup", func() error {
		output, _ := exec.Command(devtest.Binary(w), "status", "--json", "--addr", w.addrIn(region)).Output()
		var c status.Cluster
		if err := json.Unmarshal(output, &c); err != nil || c.Backup == nil || len(c.Backup.Lacking) > 0 || c.Backup.Complete.Before(now) {
			time.Sleep(200 * time.Millisecond)
			return fmt.Errorf("its status is %+v (%v)", c.Backup, err)
		}
		return nil
	})
}

func TestScheduledBackupsOutliveARegionAndRestoreIntoAnotherShape(t *testing.T) {
	takeRoom(t)
	dir := t.TempDir()
	url, keyFile := buckettest.FolderAt(t, filepath.Join(dir, "backups")), filepath.Join(dir, "key")
	source := devtest.Start(t, dev.Options{Shards: 3})
	w := open(t, source.ManifestPath())
	w.must(os.WriteFile(keyFile, []byte(strings.Repeat("5a", 32)+"\r\n"), 0o600))
	w.addToConfigs(fmt.Sprintf("[backup]\nto = %q\nevery = \"8s\"\nregion = %q\nkey_file = %q\n", url, euNorth, keyFile))

	ctx, stop := context.WithCancel(t.Context())
	var shopping sync.WaitGroup
	defer shopping.Wait()
	defer stop()
	var shoppers []*shopper
	for i := range 12 {
		s := &shopper{tag: fmt.Sprintf("{shopper %d}", i)}
		shoppers = append(shoppers, s)
		shopping.Go(func() { s.shop(ctx, w, i) })
	}
	w.awaitBackup(usWest)
	w.fault("kill", w.cluster.NodesOf(euNorth)[0].Name, w.cluster.NodesOf(usEast)[1].Name)
	moments := []time.Time{time.Now()}
	w.awaitBackup(usWest)
	w.fault("kill", euNorth)
	time.Sleep(time.Second) // which is amid the takeovers
	moments = append(moments, time.Now())
	w.awaitBackup(usWest)
	reached := time.Now()
	w.awaitBackup(usWest)
	w.fault("kill", w.cluster.Regions...)
	died := time.Now()
	stop()
	shopping.Wait()
	w.must(source.Stop())

	w.expectTool(true, "is sound", "backup", "verify", "--from", url, "--key-file", keyFile)
	w.expectTool(false, "is encrypted", "backup", "list", "--from", url)
	var listing struct {
		Moments []struct{ From, To time.Time }
	}
	output, _ := w.tool("backup", "list", "--json", "--from", url, "--key-file", keyFile)
	if err := json.Unmarshal([]byte(output), &listing); err != nil || len(listing.Moments) != 1 || listing.Moments[0].To.Before(reached) {
		t.Fatalf("the backup should have one span, up to %v: %s", reached, output)
	}
	latest := listing.Moments[0].To
	t.Logf("the backup ends %v before the cluster did", died.Sub(latest))

	shape := &workload.Workload{Regions: []string{usWest, "asia"}, RTTMillis: [][]float64{{0, 10}, {10, 0}}}
	var restore []string
	startTarget := func() {
		w = open(t, devtest.Start(t, dev.Options{Shards: 5, Workload: shape}).ManifestPath())
		restore = []string{"restore", "--from", url, "--key-file", keyFile, "--addr", w.addrIn("asia")}
	}
	for _, moment := range moments {
		startTarget()
		w.expectTool(true, "Restored", append(restore, "--at", moment.Format(time.RFC3339Nano))...)
		w.expectTool(false, "only fills an empty one", restore...)
		for _, s := range shoppers {
			s.expectAsOf(w, usWest, moment)
		}
		w.fault("kill", w.cluster.Regions...)
	}
	startTarget()
	w.expectTool(true, "2 other shards of the backup remain", append(restore, "--shards", "1")...)
	w.expectTool(false, "another backup or moment", append(restore, "--at", moments[0].Format(time.RFC3339Nano))...)
	plan := w.surely("asia", "HGET", "homestead:restore", "plan")
	w.surely("asia", "HSET", "homestead:restore", "run 1", "process 1 on a paused host")
	w.expectTool(false, "process 1 on a paused host", restore...)
	w.expectTool(true, "Restored", append(restore, "--others-stopped")...)
	if got := w.strongly(usWest, "homestead:restore", []any{"EXISTS", "homestead:restore"}); got != "[0]" {
		t.Errorf("a finished restore has left its note: %s", got)
	}
	for _, s := range shoppers {
		n := s.expectAsOf(w, usWest, latest)
		if w.surely(usWest, s.transaction(n)...); n == 0 || s.strongCount(w, usWest) != fmt.Sprint([]int{n}) {
			t.Errorf("%s's transaction %d ran again, though it has a ONCE id", s.tag, n)
		}
	}
	// So it is when a run was paused between finding the cluster empty and noting its plan.
	w.surely("asia", "HSET", "homestead:restore", "plan", plan)
	w.expectTool(false, "only fills an empty one", restore...)
}

func TestChosenUsersAreRestoredFromAFolder(t *testing.T) {
	restoreChosenUsers(start(t), buckettest.Folder(t))
}

// This one sets the environment, so it runs before those that run side by side.
func TestChosenUsersAreRestoredFromS3(t *testing.T) {
	url := buckettest.S3(t)
	restoreChosenUsers(open(t, devtest.Start(t, dev.Options{}).ManifestPath()), url)
}

func restoreChosenUsers(w world, url string) {
	create := []string{"backup", "create", "--no-encrypt", "--to", url, "--addr", w.addrIn(euWest)}
	restore := func(more ...string) []string {
		return append([]string{"restore", "--from", url, "--addr", w.addrIn(usEast)}, more...)
	}
	ann := func() string {
		return w.strongly(usWest, "{ann}", []any{"MGET", "cart:{ann}", "name:{ann}", "later:{ann}"}, []any{"SCARD", "likes:{ann}"}, []any{"SISMEMBER", "likes:{ann}", 299})
	}
	expectAnn := func(want string) {
		if w.Helper(); ann() != want {
			w.Fatalf("the user is %s, not %s", ann(), want)
		}
	}
	likes := []any{"SADD", "likes:{ann}"}
	for i := range 300 {
		likes = append(likes, i)
	}
	w.surely(usWest, "MSET", "cart:{ann}", "kettle", "name:{ann}", "Ann")
	w.surely(usWest, "SET", "cart:{bob}", "lamp")
	w.surely(usWest, "HS.DO", "{eve}", "ONCE", "o-1", "RUN", 3, "SET", "cart:{eve}", "secret", 2, "GET", "cart:{eve}")
	w.expectTool(true, "has every write", create...)
	w.surely(usWest, likes...)
	beforeMistake := time.Now().Format(time.RFC3339Nano)
	time.Sleep(time.Second) // as much as clocks may disagree by
	w.surely(usWest, "DEL", "cart:{ann}", "likes:{ann}")
	w.surely(usWest, "MSET", "name:{ann}", "Anne", "later:{ann}", "yes")
	w.surely(usWest, "SET", "cart:{bob}", "two lamps")
	w.surely(usWest, "HS.ERASE", "{eve}")

	// The backup does not know of the erasure yet, and the cluster does.
	w.expectTool(true, "Left out 1", restore("--partition", "eve")...)
	w.expectTool(true, "has every write", create...)
	w.expectTool(false, "has been erased", restore("--partition", "eve", "--at", beforeMistake)...)
	w.expectTool(false, "no chosen key", restore("--partition", "ann", "--partition", "anne", "--replace", "--at", beforeMistake)...)
	w.expectTool(false, "does not have 2020", restore("--partition", "ann", "--replace", "--at", "2020-01-01T00:00:00Z")...)
	w.expectTool(false, "add --replace", restore("--partition", "ann", "--at", beforeMistake)...)
	expectAnn("[[<nil> Anne yes] 0 0]")

	w.expectTool(true, "Restored 1 key of", restore("--partition", "ann", "--match", "cart:*", "--at", beforeMistake)...)
	expectAnn("[[kettle Anne yes] 0 0]")
	for range 2 {
		w.expectTool(true, "Restored 3 keys", restore("--partition", "{ann}", "--replace", "--at", beforeMistake)...)
		expectAnn("[[kettle Ann <nil>] 300 1]")
	}
	if got := w.strongly(usWest, "{bob}", []any{"GET", "cart:{bob}"}); got != "[two lamps]" {
		w.Fatalf("another user's later write has become %s", got)
	}
	w.expectTool(true, "Restored 2 keys of 2 partitions", restore("--match", "cart:*", "--replace", "--at", beforeMistake)...)
	if got := w.strongly(usWest, "{bob}", []any{"GET", "cart:{bob}"}) + w.strongly(usWest, "{eve}", []any{"GET", "cart:{eve}"}); got != "[lamp][<nil>]" {
		w.Fatalf("after a restore of all carts, two are %s", got)
	}
	w.expectTool(true, "is sound", "backup", "verify", "--from", url)
}
