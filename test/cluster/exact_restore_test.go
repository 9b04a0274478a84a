package cluster

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
	"github.com/homestead-db/homestead/internal/storage/bucket/buckettest"
)

func TestAResumedRestoreKeepsHomesAndPinsAndNoErasedUser(t *testing.T) {
	url := buckettest.Folder(t)
	old := startWith(t, dev.Options{Shards: 2, Workload: twoNearRegions()})
	places := map[string]string{"{us-west/moved}": usEast + " 0", "{pinned}": usEast + " 1", "{placed}": usEast + " 0", "{ann}": "", "{bob}": "", "{eve}": ""}
	for tag, place := range places {
		old.surely(usWest, "SET", tag, "kettle")
		old.surely(usWest, []any{"HS.MOVE", tag, usEast, "PIN"}[:3+strings.Count(place, "1")]...)
	}
	create := func() {
		old.expectTool(true, "has every write", "backup", "create", "--no-encrypt", "--to", url, "--addr", old.addrIn(usWest))
	}
	order := []any{"HS.DO", "{late}", "ONCE", "order", "RUN", 2, "INCR", "{late}"}
	old.surely(usWest, order...)
	create()

	w := open(t, devtest.Start(t, dev.Options{Shards: 1, Workload: twoNearRegions()}).ManifestPath())
	restore := []string{"restore", "--from", url, "--addr", w.addrIn(usWest)}
	w.surely(usWest, "HS.ERASE", "{late}") // which the backup never learns
	w.expectTool(true, "not finished", append(restore, "--shards", "0")...)
	w.surely(usWest, "HSET", "homestead:restore", "run 1", "killed")
	w.expectTool(false, "killed", restore...)
	for tag, place := range places {
		if place == "" {
			old.surely(usWest, "HS.ERASE", tag)
		}
	}
	old.surely(usWest, "HS.ERASE", "homestead:restore")
	old.surely(usWest, "HS.ERASE", "{back}")
	old.surely(usWest, "SET", "{back}", "teapot")
	create()
	w.expectTool(true, "Restored", append(restore, "--others-stopped")...)
	w.expectTool(false, `"back", as they have an erasure`, append(restore, "--partition", "back", "--other-cluster", "--break-sends")...)
	w.awaitText("true", func() string { return fmt.Sprint(redis.HasErrorPrefix(w.do(usWest, order...).Err(), "ERASED")) })
	w.expectAll(usWest, "strong", nil, "{late}")
	for tag, place := range places {
		if got := w.strongly(usWest, tag, []any{"GET", tag}); (got == "[kettle]") != (place != "") {
			t.Errorf("%s reads %s", tag, got)
		} else if place != "" {
			w.awaitText(place, func() string { return w.placeOf(usWest, tag) })
		}
	}
}

func TestUsersAreRestoredOverASlowLink(t *testing.T) {
	url, random := buckettest.Folder(t), rand.NewChaCha8([32]byte{})
	w := startWith(t, dev.Options{Shards: 1, Workload: twoNearRegions()})
	value := make([]byte, 50_000)
	for i := range 60 {
		_, _ = random.Read(value)
		w.surely(usWest, "SET", fmt.Sprint("{ann}", i), value)
	}
	w.expectTool(true, "has every write", "backup", "create", "--no-encrypt", "--to", url, "--addr", w.addrIn(usWest))
	w.fault("cap", usWest, usEast, "1MB")
	w.expectTool(true, "Restored 60 keys", "restore", "--from", url, "--addr", w.addrIn(usWest), "--partition", "ann", "--at", "latest", "--replace")
}

func TestNobodyReadsAUserWhoIsHalfRestored(t *testing.T) {
	url := buckettest.Folder(t)
	w := startWith(t, dev.Options{Shards: 1, Workload: twoNearRegions()})
	sample := []any{"MGET"}
	fill := func(value string) {
		for first := 0; first < 24_000; first += 1000 {
			write := []any{"MSET"}
			for i := range 1000 {
				write = append(write, fmt.Sprint("{ann}", first+i), value)
			}
			w.surely(usWest, write...)
			sample = append(sample, write[1])
		}
	}
	fill("right")
	w.expectTool(true, "has every write", "backup", "create", "--no-encrypt", "--to", url, "--addr", w.addrIn(usWest))
	fill("wrong")
	all := func(value string) string { return "[" + strings.Repeat(" "+value, len(sample)-1)[1:] + "]" }
	restore := []string{"restore", "--from", url, "--addr", w.addrIn(usWest), "--partition", "ann", "--at", "latest", "--replace"}

	var done atomic.Bool
	var reading sync.WaitGroup
	defer reading.Wait()
	defer done.Store(true)
	for _, region := range w.cluster.Regions {
		w.awaitText(all("wrong"), func() string { return fmt.Sprint(w.surely(region, sample...)) })
		reading.Go(func() {
			for !done.Load() {
				if got, err := w.do(region, sample...).Result(); err == nil && fmt.Sprint(got) != all("wrong") && fmt.Sprint(got) != all("right") {
					t.Errorf("a client in %s reads %v", region, got)
					return
				} else if found, err := w.do(region, "EXISTS", sample[1]).Int(); err == nil && found == 0 {
					t.Errorf("a client in %s misses a key", region)
					return
				}
			}
		})
	}
	w.expectTool(true, "Restored 24000 keys", restore...)

	// A restore is killed after its first steps.
	w.surely(usWest, "HS.LOAD", "ann", 7, 0, "fence", "*")
	w.surely(usWest, "HS.LOAD", "ann", 7, 0, "clear", "*")
	w.awaitText("being restored", func() string { return fmt.Sprint(w.do(usEast, "SET", sample[1], "lost").Err()) })
	w.expectTool(false, "has not finished", append(restore, "--match", "*1")...)
	w.expectTool(true, "Restored 24000 keys", restore...)
	if got := w.strongly(usEast, "{ann}", sample); got != "["+all("right")+"]" {
		t.Errorf("the restored user reads %s", got)
	}
}

func TestARestoreLiftsAFenceAlthoughItsKeysHaveExpired(t *testing.T) {
	url := buckettest.Folder(t)
	w := startWith(t, dev.Options{Shards: 1, Workload: twoNearRegions()})
	create := []string{"backup", "create", "--no-encrypt", "--to", url, "--addr", w.addrIn(usWest)}
	w.surely(usWest, "SET", "balance:{ann}", 100)
	w.expectTool(true, "has every write", create...)
	var moment time.Time
	for present := any(int64(0)); present == int64(0); present = w.surely(usWest, "EXISTS", "offer:{ann}") {
		w.surely(usWest, "SET", "offer:{ann}", 1, "PX", 2000)
		moment = time.Now()
	}
	w.awaitText("0", func() string { return fmt.Sprint(w.surely(usWest, "EXISTS", "offer:{ann}")) })
	w.expectTool(true, "has every write", create...)
	restore := []string{"restore", "--from", url, "--addr", w.addrIn(usWest), "--match", "offer:*", "--replace", "--at", moment.Format(time.RFC3339Nano)}
	for _, words := range [][]string{restore, append(restore, "--partition", "ann")} {
		w.surely(usWest, "SET", "offer:{ann}", "mistake")
		w.expectTool(true, "Restored 0 keys of 1 partition", words...)
		w.expectAll(usWest, "strong", nil, "offer:{ann}")
		w.surely(usWest, "HS.LOAD", "ann", 7, 0, "fence", "offer:*")
		w.expectTool(true, "Restored 0 keys of 1 partition", words...)
		if got := w.strongly(usWest, "{ann}", []any{"GET", "balance:{ann}"}); got != "[100]" {
			t.Errorf("the user's other key reads %s", got)
		}
	}
}

func TestAnotherClustersErasureNeitherCountsHereNorOutdatesOurs(t *testing.T) {
	options := dev.Options{Shards: 1, Workload: twoNearRegions()}
	old, w := startWith(t, options), open(t, devtest.Start(t, options).ManifestPath())
	theirs, ours := buckettest.Folder(t), buckettest.Folder(t)
	order := []any{"HS.DO", "{ann}", "ONCE", "order", "RUN", 3, "SET", "order:{ann}", "tulips"}
	w.surely(usWest, order...)
	w.expectTool(true, "has every write", "backup", "create", "--no-encrypt", "--to", ours, "--addr", w.addrIn(usWest))
	w.surely(usWest, "DEL", "order:{ann}")

	old.surely(usWest, "HS.ERASE", "{ann}")
	old.surely(usWest, "HS.LOAD", "bob", 0, math.MaxInt64, "put", layout.Tombstone([]byte("bob"), time.Now().Add(time.Hour).UnixMilli())) // as by a fast clock
	wish := []any{"HS.DO", "{ann}", "ONCE", "wish", "RUN", 3, "APPEND", "wishes:{ann}", "kettle"}
	old.surely(usWest, wish...)
	old.surely(usWest, "SET", "wishes:{bob}", "teapot")
	old.expectTool(true, "has every write", "backup", "create", "--no-encrypt", "--to", theirs, "--addr", old.addrIn(usWest))
	wishes := []string{"restore", "--from", theirs, "--addr", w.addrIn(usWest), "--other-cluster", "--break-sends", "--match", "wishes:*"}
	w.expectTool(true, "Restored 2 keys", wishes...)
	for _, repeat := range [][]any{order, wish} {
		if err := w.do(usWest, repeat...).Err(); redis.HasErrorPrefix(err, "ERASED") {
			t.Errorf("the id %q has lost its reply", repeat[3])
		}
	}
	w.expectTool(true, "Restored 1 key", "restore", "--from", ours, "--addr", w.addrIn(usWest), "--partition", "ann", "--match", "order:*")
	if got := w.strongly(usWest, "{ann}", []any{"MGET", "order:{ann}", "wishes:{ann}"}); got != "[[tulips kettle]]" {
		t.Errorf("her keys read %s", got)
	}

	w.surely(usWest, "HS.ERASE", "{ann}")
	w.surely(usWest, "HS.ERASE", "{bob}")
	w.surely(usWest, "HS.LOAD", "ann", 0, math.MaxInt64, "put", layout.Tombstone([]byte("ann"), time.Now().Add(time.Hour).UnixMilli())) // so that hers is surely the later
	w.expectTool(false, "left 2 partitions alone", wishes...)
	w.expectAll(usWest, "strong", nil, "wishes:{ann}", "wishes:{bob}")
}

func TestAnotherClustersBackupOnlyAddsUsers(t *testing.T) {
	options := dev.Options{Shards: 1, Workload: twoNearRegions()}
	old, w := startWith(t, options), open(t, devtest.Start(t, options).ManifestPath())
	url := buckettest.Folder(t)
	create := []string{"backup", "create", "--no-encrypt", "--to", url, "--addr", old.addrIn(usWest)}
	old.surely(usWest, "HS.ERASE", "{ann}")
	old.surely(usWest, "HS.LOAD", "bob", 0, math.MaxInt64, "put", layout.Tombstone([]byte("bob"), time.Now().Add(time.Hour).UnixMilli())) // as by a fast clock
	old.surely(usWest, "SET", "{kept}", "old")
	old.expectTool(true, "has every write", create...)
	w.expectTool(true, "Restored 1 key", "restore", "--from", url, "--addr", w.addrIn(usWest))

	w.surely(usWest, "HS.ERASE", "{bob}") // which gets the same date as his next in the other cluster
	w.surely(usWest, "HS.ERASE", "{carl}")
	old.surely(usWest, "HS.ERASE", "{ann}")
	old.surely(usWest, "HS.ERASE", "{bob}")
	for _, key := range []string{"{ann}", "{bob}", "{carl}", "{kept}", "{added}"} {
		old.surely(usWest, "SET", key, "new")
	}
	old.expectTool(true, "has every write", create...)
	add := []string{"restore", "--from", url, "--addr", w.addrIn(usWest), "--other-cluster"}
	w.expectTool(false, "add --break-sends", append(add, "--partition", "added")...) // who may have sent their last key before an export
	w.expectTool(false, "only adds users", append(add, "--partition", "kept", "--break-sends", "--replace", "--at", "latest")...)
	w.expectAll(usWest, "strong", nil, "{added}")
	add = append(add, "--break-sends")
	for _, user := range []string{"ann", "bob", "carl"} {
		w.expectTool(false, fmt.Sprintf("%q, as they have an erasure", user), append(add, "--partition", user)...)
	}
	w.expectTool(false, "delete those keys first", append(add, "--match", "*")...)
	w.expectAll(usWest, "strong", nil, "{ann}", "{bob}", "{carl}")
	w.expectAll(usWest, "strong", "old", "{kept}")
	w.expectAll(usWest, "strong", "new", "{added}")
}

func TestTheSameCommandFinishesAnotherClustersUser(t *testing.T) {
	options := dev.Options{Shards: 1, Workload: twoNearRegions()}
	old, w := startWith(t, options), open(t, devtest.Start(t, options).ManifestPath())
	url := buckettest.Folder(t)
	for _, user := range []string{"{ann}", "{bob}", "{eve}", "{own}"} {
		old.surely(usWest, "HS.ERASE", user)
		old.surely(usWest, "SET", "order:"+user, "tulips")
	}
	old.expectTool(true, "has every write", "backup", "create", "--no-encrypt", "--to", url, "--addr", old.addrIn(usWest))
	add := []string{"restore", "--from", url, "--addr", w.addrIn(usWest), "--other-cluster", "--break-sends", "--partition"}

	w.surely(usWest, "HS.LOAD", "ann", 7, 0, "fence", "") // as a run for all keys leaves it that is killed
	w.expectTool(true, "Restored 1 key", append(add, "ann")...)

	w.surely(usWest, "SET", "name:{bob}", "Bob")
	w.surely(usWest, "HS.LOAD", "bob", 7, 0, "fence", "\x00added order:*")
	w.expectTool(false, "half restored", append(add, "bob")...) // which would delete his name
	w.expectTool(true, "Restored 1 key", append(add, "bob", "--match", "order:*")...)
	w.expectAll(usWest, "strong", "Bob", "name:{bob}")

	w.surely(usWest, "HS.LOAD", "eve", 7, 0, "fence", "") // and a whole restore that was given up has brought a tombstone
	w.surely(usWest, "HS.LOAD", "eve", 7, 0, "put", layout.Tombstone([]byte("eve"), 1))
	w.expectTool(true, "Restored 1 key", append(add, "eve")...)
	w.expectAll(usWest, "strong", "tulips", "order:{ann}", "order:{bob}", "order:{eve}")

	w.surely(usWest, "HS.LOAD", "own", 7, 0, "fence", "*") // of a replacement from this cluster's backup
	w.expectTool(false, "half restored", append(add, "own")...)
}

func TestRestoringOneUserKeepsTheTotalOfTheirSends(t *testing.T) {
	url := buckettest.Folder(t)
	w := startWith(t, dev.Options{Shards: 1, Workload: twoNearRegions()})
	balances := func() (all string) {
		for _, tag := range []string{"{ann}", "{bob}", "{large}"} {
			all += w.strongly(usWest, tag, []any{"GET", tag})
		}
		return all
	}
	pay := func(from, id string) {
		w.surely(usWest, "HS.DO", from, "ONCE", id, "RUN", 3, "DECRBY", from, 5, 4, "HS.SEND", "INCRBY", "{bob}", 5)
	}
	for i := range 7 { // which take several writes to restore
		w.surely(usWest, "SET", fmt.Sprint("{large}", i), make([]byte, 1<<20))
	}
	pay("{ann}", "first")
	w.awaitText("[-5][5][<nil>]", balances)
	w.expectTool(true, "has every write", "backup", "create", "--no-encrypt", "--to", url, "--addr", w.addrIn(usWest))
	restore := []string{"restore", "--from", url, "--addr", w.addrIn(usWest), "--at", "latest", "--replace"}
	w.expectTool(true, "of 2 partitions", append(restore, "--partition", "ann", "--partition", "bob")...)

	pay("{ann}", "second")
	pay("{large}", "first")
	w.awaitText("[-10][15][-5]", balances)
	for _, tag := range []string{"ann", "bob", "large"} {
		w.expectTool(false, "add --break-sends", append(restore, "--partition", tag)...)
	}
	if got := balances(); got != "[-10][15][-5]" {
		t.Errorf("restores that were refused have left %s", got)
	}
	moved := open(t, devtest.Start(t, dev.Options{Shards: 1, Workload: twoNearRegions()}).ManifestPath())
	there := []string{"restore", "--from", url, "--addr", moved.addrIn(usWest), "--other-cluster", "--match", "*"}
	moved.expectTool(false, "add --break-sends", there...)
	moved.expectTool(true, "Restored 9 keys of 3 partitions", append(there, "--break-sends")...)
	w.expectTool(true, "of 3 partitions", append(restore, "--match", "*", "--break-sends")...)
	w.awaitText("[-5][5][<nil>]", balances)

	for i := range 7 {
		w.surely(usWest, "DEL", "{ann}", "{bob}", fmt.Sprint("{large}", i))
	}
	w.awaitText("0", func() string { return fmt.Sprint(w.do(usWest, "DBSIZE").Val()) })
	w.expectTool(false, "has been in use", "restore", "--from", url, "--addr", w.addrIn(usWest))
}

func TestAUserWhoIsReadInPartsIsRestoredWhole(t *testing.T) {
	options, url := dev.Options{Shards: 1, Workload: twoNearRegions()}, buckettest.Folder(t)
	old, w := startWith(t, options), open(t, devtest.Start(t, options).ManifestPath())
	const orders, fields = 5000, 20_000
	order := strings.Repeat("x", 4000)
	old.load(usWest, orders, 100, func(i int) []any { return []any{"SET", fmt.Sprint("order:{seller}", i), order} })
	old.load(usWest, fields, 1000, func(i int) []any { return []any{"HSET", "stock:{seller}", i, i} })
	old.surely(usWest, "HS.MOVE", "{seller}", usEast, "PIN")
	create := []string{"backup", "create", "--no-encrypt", "--to", url, "--addr", old.addrIn(usWest)}
	old.expectTool(true, "has every write", create...)
	old.surely(usWest, "DEL", "order:{seller}0")
	old.surely(usWest, "SETRANGE", "order:{seller}1", 0, "paid")
	old.surely(usWest, "HDEL", "stock:{seller}", 0)
	old.expectTool(true, "has every write", create...)

	w.expectTool(true, fmt.Sprintf("Restored %d keys of 1 partition", orders), "restore", "--from", url, "--addr", w.addrIn(usWest))
	got := w.strongly(usWest, "{seller}", []any{"EXISTS", "order:{seller}0"}, []any{"GETRANGE", "order:{seller}1", 0, 4}, []any{"HLEN", "stock:{seller}"})
	if size := w.at(usWest).DBSize(t.Context()).Val(); got != fmt.Sprintf("[0 paidx %d]", fields-1) || size != orders {
		t.Errorf("the seller reads %s, and the cluster has %v keys", got, size)
	}
	if err := w.do(usWest, "HS.MOVE", "{seller}", usWest, "KEEPPIN").Err(); !hasCode(err, "PINNED") {
		t.Errorf("moving the seller gives %v", err)
	}
}
