package store

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"sort"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/delta"
	"github.com/homestead-db/homestead/internal/storage/once"
)

var crowdSeeds = flag.Int("crowd-seeds", 4, "how many scripts to play to a crowd of readers")

// A script is numbered transactions, each of which also stores its number in its slot. So a
// reader on any goroutine can tell what it must see.
type script struct {
	effects [][]byte
	writes  map[topology.Slot]map[string][]scriptedWrite // by user's key
}

type scriptedWrite struct {
	number int
	space  Space // zero for a deletion
	value  string
}

const scriptKeys = 150

var scriptNumberKey = []byte("number")

func scriptKey(i int) string { return fmt.Sprintf("u%d{tag}%d", i%5, i) }

func newScript(seed uint64, length int) *script {
	return writeScript(seed, length, false, func(random *rand.Rand, n int, key string) scriptedWrite {
		return scriptedWrite{n, []Space{0, Records, History, History}[random.IntN(4)], strings.Repeat(fmt.Sprint(n, key), random.IntN(40))}
	})
}

// newScriptOfPatches changes the ends of values, often back to what they were.
func newScriptOfPatches(seed uint64, length int) *script {
	return writeScript(seed, length, true, func(random *rand.Rand, n int, key string) scriptedWrite {
		if random.IntN(10) == 0 {
			return scriptedWrite{number: n}
		}
		return scriptedWrite{n, Records, fmt.Sprint(key, noise(300), random.IntN(3))}
	})
}

func writeScript(seed uint64, length int, patches bool, next func(random *rand.Rand, n int, key string) scriptedWrite) *script {
	s := &script{effects: make([][]byte, 1), writes: map[topology.Slot]map[string][]scriptedWrite{}}
	random, outcome := rand.New(rand.NewPCG(seed, 0)), once.Outcome{Deadline: math.MaxInt32, RESP2: []byte("+OK")}
	for slot := testSlots.First; slot < testSlots.End; slot++ {
		s.writes[slot] = map[string][]scriptedWrite{}
	}
	for n := 1; n <= length; n++ {
		slot := testSlots.First + topology.Slot(n%2)
		s.effects = append(s.effects, appendTransaction(nil, slot, func(buf []byte) []byte {
			for range 1 + random.IntN(3) {
				key := scriptKey(random.IntN(scriptKeys))
				w, was := next(random, n, key), s.at(slot, key, n)
				patch := patches && was.space == w.space
				if was.space != 0 && !patch {
					buf = appendRecord(buf, opDelete, was.space, []byte(key), nil)
				}
				if w.space == 0 {
					w.value = ""
				} else if patch {
					buf = appendRecord(buf, opPatch, w.space, []byte(key), delta.Append(nil, []byte(was.value), []byte(w.value)))
				} else {
					buf = appendRecord(buf, opPut, w.space, []byte(key), []byte(w.value))
				}
				s.writes[slot][key] = append(s.writes[slot][key], w)
			}
			buf = appendRecord(buf, opPut, Outcomes, fmt.Append(nil, n), outcome.Append(nil))
			return appendRecord(buf, opPut, Headers, scriptNumberKey, fmt.Append(nil, n))
		}))
	}
	return s
}

func (s *script) at(slot topology.Slot, key string, number int) (w scriptedWrite) {
	writes := s.writes[slot][key]
	if i := sort.Search(len(writes), func(i int) bool { return writes[i].number > number }); i > 0 {
		w = writes[i-1]
	}
	return w
}

// read checks some keys, and a scan if asked to. It expects the slot's last transaction up to a number, or a later one.
func (s *script) read(sh *Bank, slot topology.Slot, least int, keys []int, scan bool) (wrong error) {
	var tx Tx
	err := sh.Read(&tx, slot, func() {
		stored, _ := tx.Get(Headers, scriptNumberKey)
		number, _ := strconv.Atoi(string(stored))
		if wrong = nil; number < least-1 {
			wrong = fmt.Errorf("at %d, after %d was applied", number, least)
		}
		for i, k := range keys {
			if i == 2 && k%3 == 0 {
				tx.Detach()
				runtime.Gosched()
			}
			value, space, found := tx.Find([]byte(scriptKey(k)))
			if want := s.at(slot, scriptKey(k), number); found != (want.space != 0) || found && (space != want.space || string(value) != want.value) {
				wrong = fmt.Errorf("at %d, %s has %.20q, not %.20q", number, scriptKey(k), value, want.value)
			}
			if id := number - 2*k; id > 0 {
				if _, found := tx.Get(Outcomes, fmt.Append(nil, id)); !found {
					wrong = fmt.Errorf("at %d, outcome %d is missing", number, id)
				}
			}
		}
		if scan {
			got := map[string]string{}
			for _, space := range []Space{Records, History} {
				tx.Scan(space, nil, nil, func(key, value []byte) bool {
					got[string(key)] += fmt.Sprint(space, string(value))
					return true
				})
			}
			for k := range scriptKeys {
				if want := s.at(slot, scriptKey(k), number); cmp.Or(got[scriptKey(k)], "0") != fmt.Sprint(want.space, want.value) {
					wrong = fmt.Errorf("at %d, a scan gives %s %.20q, not %.20q", number, scriptKey(k), got[scriptKey(k)], want.value)
				}
			}
		}
	})
	return cmp.Or(err, wrong)
}

func (s *script) readAll(sh *Bank, least int) error {
	keys := rand.Perm(scriptKeys)
	return errors.Join(s.read(sh, testSlots.First, least, keys, true), s.read(sh, testSlots.First+1, least, keys, true))
}

func copyInto(sh *Bank, sn *Snapshot) {
	defer sn.Close()
	for cursor, more := []byte(nil), true; more; more = len(cursor) > 0 {
		effects, next, err := sn.Chunk(cursor, 4<<10)
		check(cmp.Or(err, sh.Apply(effects)))
		cursor = next
	}
}

func TestReadersSnapshotsAndUpkeepRunTogether(t *testing.T) {
	for seed := range uint64(*crowdSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playToACrowd(t, seed, newScript(seed, 3000))
		})
		t.Run(fmt.Sprint(seed, " with patches"), func(t *testing.T) {
			t.Parallel()
			playToACrowd(t, seed, newScriptOfPatches(seed, 1500))
		})
	}
}

func playToACrowd(t *testing.T, seed uint64, script *script) {
	disk := &crashableDisk{MemFS: vfs.NewCrashableMem()}
	s := must(Open(testDir, Options{FS: disk, MemoryBytes: 1 << 20, FileBytes: 16 << 10}))
	s.budget.limitBytes = []int64{1, 24 << 10, 200 << 10, 64 << 20}[seed%4]
	s.pace.Instant = true
	s.SetThrifty(true)
	var live atomic.Pointer[Bank]
	var applied, saved, switches atomic.Int64
	var ended atomic.Bool
	var crowd sync.WaitGroup
	live.Store(openShard(s, testSlots))
	report := func(who string, err error) {
		if err != nil && !ended.Swap(true) {
			t.Errorf("%s: %v", who, err)
		}
	}
	repeat := func(who string, work func() error) {
		crowd.Go(func() {
			for ; !ended.Load(); runtime.Gosched() {
				report(who, work())
			}
		})
	}
	for range 2 {
		repeat("a reader", func() error {
			before, least := switches.Load(), int(applied.Load())
			err := script.read(live.Load(), testSlots.First+topology.Slot(rand.IntN(2)), least, rand.Perm(scriptKeys)[:4], rand.IntN(20) == 0)
			if before%2 == 1 || switches.Load() != before {
				return nil
			}
			return err
		})
	}
	repeat("upkeep", func() error {
		return cmp.Or(s.Reclaim(t.Context(), func() int64 { return math.MaxInt64 }), live.Load().Damage())
	})
	repeat("the care of memory", func() error {
		s.TendMemory()
		return nil
	})
	repeat("the backlog", func() error {
		live.Load().ApplyBacklog()
		return nil
	})
	repeat("a preload", func() error { return live.Load().Preload() })
	repeat("a power cut", func() error {
		least := int(saved.Load())
		after := must(Open(testDir, Options{FS: disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(rand.Uint64(), 0))})}))
		sh, meta, err := after.Shard(testSlots)
		number, _ := strconv.Atoi(string(meta))
		return errors.Join(cmp.Or(err, script.readAll(sh, max(least, number)), sh.Damage()), after.Close())
	})

	random, saving := rand.New(rand.NewPCG(seed, 1)), make(chan struct{}, 1)
	for n := 1; n < len(script.effects) && !ended.Load(); n++ {
		sh := live.Load()
		check(applyOrDefer(sh, script.effects[n], n))
		applied.Store(int64(n))
		switch draw := random.IntN(1000); {
		case draw < 60:
			saving <- struct{}{}
			cp := sh.Freeze(fmt.Append(nil, n))
			crowd.Go(func() {
				check(cp.Write())
				saved.Store(int64(n))
				<-saving
			})
		case draw < 70:
			sh.SetWarm(random.IntN(3) > 0)
		case draw < 75:
			sn := sh.Snapshot()
			crowd.Go(func() {
				twin := openShard(NewMemory(), testSlots)
				copyInto(twin, sn)
				report("a copy", script.readAll(twin, n))
			})
		case draw < 77:
			switches.Add(1)
			copyInto(sh.Spare(), sh.Snapshot())
			live.Store(sh.Switch())
			switches.Add(1)
		}
	}
	ended.Store(true)
	crowd.Wait()
	check(s.Close())
}
