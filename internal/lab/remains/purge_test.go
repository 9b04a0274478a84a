package remains

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/storage/store"
	"github.com/homestead-db/homestead/internal/storage/wal"
)

const secret, harmless = "Tulip-Street-7741", "Harbour-Road-1903"

var setAside = regexp.MustCompile("given-up|differing")

var oneShard = &topology.Cluster{Shards: 1}

// A shard runs commands on a real store, as a home does.
type shard struct {
	*testing.T
	dir   string
	store *store.Store
	data  *store.Bank
	now   time.Time
	seed  uint64
}

func (s *shard) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func openShard(t *testing.T, dir string) *shard {
	s := &shard{T: t, dir: dir, now: time.UnixMilli(1_800_000_000_000)}
	s.open()
	t.Cleanup(func() { s.must(s.store.Close()) })
	return s
}

func (s *shard) open() {
	var err error
	s.store, err = store.Open(s.dir, store.Options{FileBytes: 256 << 10, ReplayErasures: command.ReplayErasures, Now: func() time.Time { return s.now }})
	s.must(err)
	s.store.Hurry()
	s.data, _, err = s.store.Shard(oneShard.SlotsOf(0))
	s.must(err)
}

func (s *shard) do(user, id string, words ...string) string {
	p := command.Program{Once: []byte(id), Commands: [][][]byte{nil}}
	for _, word := range words {
		p.Commands[0] = append(p.Commands[0], []byte(word))
	}
	var tx store.Tx
	pending := s.data.NewPending()
	pending.Begin(&tx, partition.Slot([]byte(user)))
	s.seed++
	reply, _ := new(command.Runner).Run(&p, &tx, engine.Env{Partition: []byte(user), NowMillis: s.now.UnixMilli(), Seed: s.seed}, nil)
	effects := pending.Commit(&tx, 1, nil)
	s.must(errors.Join(tx.End(), s.data.Apply(effects)))
	return string(reply)
}

func (s *shard) save() { s.must(s.data.Freeze(nil).Write()) }

func (s *shard) reclaim(roomBytes int64) {
	s.now = s.now.Add(time.Minute)
	s.must(s.store.Reclaim(s.Context(), func() int64 { return roomBytes }))
}

func order(i int, address string) string {
	return fmt.Sprintf(`{"order":%d,"ship_to":%q,"items":[%s]}`, i, address, strings.Repeat(fmt.Sprintf(`{"sku":%d,"count":1},`, i*7919), 12))
}

// fill puts the secret in every place that a value can be, among others' data.
func (s *shard) fill() {
	for i := range 300 { // from which the first dictionary is learnt, and later files find that it suits them
		s.do("ann", "", "SET", fmt.Sprint("{ann}first", i), order(i, harmless)+secret)
	}
	s.save()
	for i := range 3000 {
		user, address := fmt.Sprint("u", i%50), harmless
		if i%100 == 0 {
			user, address = "ann", secret
		}
		tag := "{" + user + "}"
		s.do(user, "", "SET", fmt.Sprint(tag, "order", i), order(i, address))
		s.do(user, "", "HSET", tag+"notes", fmt.Sprint(i), strings.Repeat(address, 20))
		s.do(user, fmt.Sprint("id", i), "SET", tag+"address", address, "GET")
		if i%500 == 499 {
			s.save()
		}
	}
	s.do("ann", "", "DEL", "{ann}order0")
	s.save()
}

// search restarts the store, as Pebble writes and deletes tables in the background.
func (s *shard) search() []string {
	s.must(s.store.Close())
	paths, err := Search(s.dir, oneShard, secret)
	s.must(err)
	s.open()
	return paths
}

func (s *shard) kinds() (kinds []string) {
	for _, path := range s.search() {
		kinds = append(kinds, setAside.FindString(path)+filepath.Ext(path))
	}
	slices.Sort(kinds)
	return slices.Compact(kinds)
}

func (s *shard) expectGone() {
	s.Helper()
	if paths := s.search(); len(paths) > 0 {
		s.Fatalf("the erased value is still in %q", paths)
	}
}

func (s *shard) expectOthersWhole() {
	s.Helper()
	for i := 1; i < 3000; i += 37 {
		if user := fmt.Sprint("u", i%50); i%100 != 0 {
			if got := s.do(user, "", "GET", fmt.Sprint("{", user, "}order", i)); !strings.Contains(got, order(i, harmless)) {
				s.Fatalf("order %d reads as %q", i, got)
			}
			if got := s.do(user, fmt.Sprint("id", i), "SET", "{"+user+"}address", harmless, "GET"); i > 50 && !strings.Contains(got, harmless) {
				s.Fatalf("the id %d gives %q", i, got)
			}
		}
	}
	if got := s.do("ann", "id100", "SET", "{ann}address", secret, "GET"); !strings.HasPrefix(got, "-ERASED") {
		s.Fatalf("an erased id gives %q", got)
	}
}

func TestAPurgeLeavesNothingInAShardsFiles(t *testing.T) {
	s := openShard(t, t.TempDir())
	s.fill()
	s.do("ann", "", "HS.ERASE", "{ann}")
	awaited := s.data.PurgeAwaitsCheckpoint()
	if s.save(); !awaited || s.data.PurgeAwaitsCheckpoint() {
		t.Error("an erasure should call for exactly one checkpoint")
	}
	if s.reclaim(0); !slices.Contains(s.kinds(), ".history") || s.store.PurgesDue() != 2 {
		t.Fatalf("without room for a purge, and after a restart, the value is in %q and %d purges are due", s.kinds(), s.store.PurgesDue())
	}
	s.do("ann", "back", "SET", "{ann}new", "start")
	s.reclaim(math.MaxInt64)
	s.expectOthersWhole()
	s.save()
	s.expectGone()
	s.expectOthersWhole()
	if got := s.do("ann", "back", "SET", "{ann}new", "start"); got != "+OK\r\n" || s.store.PurgesDue() != 1 {
		t.Errorf("an id from after the erasure gives %q, and %d purges are due beside the log's", got, s.store.PurgesDue()-1)
	}
}

func TestAPurgeReachesDataThatWasSetAside(t *testing.T) {
	s := openShard(t, t.TempDir())
	s.fill()
	differing, err := s.data.SetAside()
	s.must(errors.Join(err, s.data.Quarantine(nil).Write()))
	if len(s.kinds()) != 6 {
		t.Fatalf("before the erasure, the value is only in %q", s.kinds())
	}
	s.do("ann", "", "HS.ERASE", "{ann}")
	s.save()
	_, err = s.data.SetAside() // which has the erasure, and the bytes too
	s.must(err)
	s.must(s.store.Reclaim(s.Context(), func() int64 { // which has room until it comes to the first such folder
		if _, err := os.Stat(filepath.Join(differing, "purge-due")); err == nil {
			return 0
		}
		return math.MaxInt64
	}))
	if s.store.PurgesDue() != 2 {
		t.Fatal("the purge counts as done, although a folder had no room")
	}
	s.reclaim(math.MaxInt64)
	s.expectGone()
	s.expectOthersWhole()

	dir := t.TempDir()
	s.must(os.Rename(differing, filepath.Join(dir, "00000")))
	openShard(t, dir).expectOthersWhole()
	openShard(t, s.store.GivenUp()[0]).expectOthersWhole()
}

func TestAPurgeLeavesNothingInALogsRecycledFiles(t *testing.T) {
	s := &shard{T: t, dir: t.TempDir()}
	log, err := wal.Open(s.dir, wal.Options{SegmentBytes: 64 << 10}, nil)
	s.must(err)
	write := func(text string, times int) (last wal.Location) {
		for range times {
			last = log.Append(nil, []byte(strings.Repeat(text, 500)))
			s.must(log.Sync())
		}
		return last
	}
	log.Release(write(secret, 40).Segment - 2)
	write(harmless, 7) // over the start of a recycled file
	from := log.Purge()
	if write(harmless, 7); log.Purged() {
		t.Fatal("it counts as purged while it keeps old segments")
	}
	for log.Release(from); !log.Purged(); {
		time.Sleep(time.Millisecond)
	}
	if paths, err := Search(s.dir, oneShard, secret); err != nil || len(paths) > 0 {
		t.Fatalf("the value is in %q (%v)", paths, err)
	}
	s.must(log.Close())
	records := 0
	log, err = wal.Open(s.dir, wal.Options{}, func([]byte, wal.Location) error {
		records++
		return nil
	})
	if s.must(err); records != 7 || log.Damage() != (wal.Location{}) {
		t.Errorf("it opens with %d records, and damage at %v", records, log.Damage())
	}
	s.must(log.Close())
}

func TestACopyHasAPartitionsLatestErasure(t *testing.T) {
	s := openShard(t, t.TempDir())
	const later = 8 * time.Hour
	s.now = s.now.Add(later + time.Hour)
	s.do("bob", "early", "GET", "{bob}") // begins the file that the second marker goes to, so it comes before the first's
	s.save()
	s.now = s.now.Add(-later - time.Hour)
	for _, id := range []string{"second", "third"} {
		s.do("ann", id, "SET", "{ann}address", secret, "GET")
		s.do("ann", "", "HS.ERASE", "{ann}")
		s.save()
		s.now = s.now.Add(later)
	}
	snapshot := s.data.Snapshot()
	effects, _, err := snapshot.Chunk(nil, 1<<30)
	snapshot.Close()
	copied := openShard(t, t.TempDir())
	s.must(errors.Join(err, copied.data.Apply(effects)))
	if got := copied.do("ann", "third", "SET", "{ann}address", secret, "GET"); !strings.HasPrefix(got, "-ERASED") {
		t.Errorf("in the copy, an erased id gives %q", got)
	}
}

func TestAPurgeFollowsTheSwitchToAStagedCopy(t *testing.T) {
	source, s := openShard(t, t.TempDir()), openShard(t, t.TempDir())
	source.fill()
	s.fill()
	source.do("ann", "", "HS.ERASE", "{ann}")
	snapshot := source.data.Snapshot() // which has the erased replies, as its own purge is yet to come
	effects, _, err := snapshot.Chunk(nil, 1<<30)
	snapshot.Close()
	s.must(errors.Join(err, s.data.Spare().Apply(effects)))
	s.save()
	s.reclaim(math.MaxInt64)
	s.must(s.store.Close())
	s.open()
	s.reclaim(math.MaxInt64)

	_, err = s.data.SetAside()
	s.must(err)
	s.data = s.data.Switch()
	s.save()
	s.reclaim(math.MaxInt64)
	s.expectGone()
	s.expectOthersWhole()
}

func TestAPurgeDeletesWhatACrashLeftInASetAsideFolder(t *testing.T) {
	s := openShard(t, t.TempDir())
	s.fill()
	differing, err := s.data.SetAside()
	s.must(errors.Join(err, os.WriteFile(filepath.Join(differing, "009999.history"), []byte(secret), 0o600)))
	s.do("ann", "", "HS.ERASE", "{ann}")
	s.save()
	s.reclaim(math.MaxInt64)
	if _, err := os.Stat(filepath.Join(differing, "009999.history")); err == nil {
		t.Fatal("a file that no checkpoint names is still there")
	}
}

func TestErasingOneUserOverAndOverStopsNoCheckpoint(t *testing.T) {
	s := openShard(t, t.TempDir())
	erasures := 0
	for erasures < 900_000 && s.do("ann", fmt.Sprint(erasures), "HS.ERASE", "{ann}") == ":0\r\n" {
		erasures++
	}
	if s.save(); erasures < 10_000 {
		t.Fatalf("only %d erasures in a row were taken", erasures)
	}
	s.now = s.now.Add(time.Minute)
	if got := s.do("ann", "", "HS.ERASE", "{ann}"); got != ":0\r\n" {
		t.Errorf("a minute later an erasure gives %q", got)
	}
}

func TestAPurgeIsDueWhileAReaderKeepsOldTables(t *testing.T) {
	s := openShard(t, t.TempDir())
	s.fill()
	reader := s.data.Snapshot() // as a backup or a copy of the shard takes
	s.do("ann", "", "HS.ERASE", "{ann}")
	s.save()
	s.reclaim(math.MaxInt64)
	paths, _ := Search(s.dir, oneShard, secret) // a newer table may be half written
	if len(paths) == 0 || s.store.PurgesDue() != 2 {
		t.Errorf("the value is in %q, and %d purges are due beside the log's", paths, s.store.PurgesDue()-1)
	}
	reader.Close()
	for began := time.Now(); s.store.PurgesDue() != 1; time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("the purge is still due, though its reader has gone")
		}
	}
	if paths, _ := Search(s.dir, oneShard, secret); len(paths) > 0 {
		t.Errorf("no purge is due, and the value is in %q", paths)
	}
}
