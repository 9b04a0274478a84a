package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/absence"
	"github.com/homestead-db/homestead/internal/storage/bucket/buckettest"
	"github.com/homestead-db/homestead/internal/storage/offload"
	"github.com/homestead-db/homestead/internal/storage/table"
)

// A content is the naive twin of a shard: a map from the base's keys to values.
type content map[string]string

func contentKey(slot topology.Slot, space Space, key []byte) string {
	return string(appendKey(nil, slot, append([]byte{byte(space)}, key...)))
}

// A change is a committed transaction, and the content once it is applied.
type change struct {
	tag     uint64
	effects []byte
	after   content
	touched map[string]bool
}

type heldSnapshot struct {
	snapshot *Snapshot
	want     content
}

// A model drives a shard with random operations, and checks it against maps.
type model struct {
	applies int

	t      *testing.T
	random *rand.Rand
	crash  func(*Store) *Store

	bucket  *buckettest.Memory // or nil
	store   *Store
	shard   *Bank
	pending *Pending
	tx      Tx

	applied, durable content
	unapplied        []change
	tag              uint64
	collection       int // the one whose members are in use; those before were dropped

	checkpoint              *Checkpoint
	frozen                  content
	frozenMeta, durableMeta []byte
	snapshots               []heldSnapshot
}

var modelSlots = topology.SlotRange{First: 255, End: 259}

func TestShardAgreesWithAMap(t *testing.T) {
	const steps = 1500
	for seed := range uint64(24) {
		limitBytes := []int64{1, 16 << 10, 128 << 10, 64 << 20}[seed%4]
		t.Run(fmt.Sprint("memory/", seed), func(t *testing.T) {
			t.Parallel()
			s := NewMemory()
			s.budget.limitBytes = limitBytes
			runModel(t, seed, steps, s, (*Store).Reopen)
		})
		if seed >= 8 {
			continue
		}
		t.Run(fmt.Sprint("pebble/", seed), func(t *testing.T) {
			t.Parallel()
			fs := vfs.NewCrashableMem()
			open := func() *Store {
				s := must(Open("node/store", Options{FS: fs, MemoryBytes: 1 << 20, FileBytes: memoryFileBytes}))
				s.pace.Instant = true
				s.budget.limitBytes = limitBytes
				return s
			}
			runModel(t, seed, steps/3, open(), func(old *Store) *Store {
				fs = fs.CrashClone(vfs.CrashCloneCfg{})
				check(old.Close())
				return open()
			})
		})
	}
}

func runModel(t *testing.T, seed uint64, steps int, s *Store, crash func(*Store) *Store) {
	m := &model{t: t, random: rand.New(rand.NewPCG(seed, 0)), crash: crash, durable: content{}}
	if seed%3 == 0 {
		m.bucket = new(buckettest.Memory)
	}
	m.open(s)
	for range steps {
		switch n := m.random.IntN(1000); {
		case n < 400:
			m.write()
		case n < 600:
			m.apply()
		case n < 615 && m.bucket != nil:
			check(takeRole(m.shard, offload.Role(m.random.IntN(4))))
			sweepBucket(m.store, "a")
		case n < 860:
			m.read()
		case n < 925:
			m.advanceCheckpoint()
		case n < 940:
			m.store.SetThrifty(n%2 == 0)
			m.store.TendMemory()
			check(m.store.Reclaim(t.Context(), m.amidCollection))
		case n < 955:
			m.snapshots = append(m.snapshots, heldSnapshot{m.shard.Snapshot(), m.applied})
		case n < 965:
			m.checkSnapshots()
		case n < 975:
			m.replaceByFileCopy()
		case n < 990:
			m.shard.SetWarm(m.random.IntN(4) > 0)
		case n < 994:
			m.shard.Erase()
			m.applied, m.unapplied, m.pending = content{}, nil, m.shard.NewPending()
		default:
			m.checkSnapshots()
			m.open(m.crash(m.store))
		}
	}
	m.checkSnapshots()
	m.checkBudget()
	check(m.store.Close())
}

// checkBudget expects all memory back once the shard is erased.
func (m *model) checkBudget() {
	b := &m.store.budget
	m.shard.blank = false
	m.shard.Erase()
	if m.checkpoint != nil {
		m.advanceCheckpoint()
	}
	b.limitBytes = 0
	b.trim(math.MaxInt)
	if stats := m.store.Stats(); stats != (Stats{}) {
		m.t.Fatalf("an empty store counts %+v", stats)
	}
	if bytes := b.heap.UsedBytes(); bytes != 0 {
		m.t.Fatalf("an empty store has %d bytes of records", bytes)
	}
}

// amidCollection runs between a collection's marking and its moves, and returns the room for those.
func (m *model) amidCollection() int64 {
	for range m.random.IntN(3) {
		m.apply()
		m.advanceCheckpoint()
	}
	return 1 << 30
}

func (m *model) open(s *Store) {
	if m.bucket != nil {
		s.Offload(offloadingTo(m.bucket))
	}
	shard, meta, err := s.Shard(modelSlots)
	if err != nil || !bytes.Equal(meta, m.durableMeta) {
		m.t.Fatalf("opened with meta %q, %v; want %q", meta, err, m.durableMeta)
	}
	m.store, m.shard, m.pending = s, shard, shard.NewPending()
	m.applied, m.unapplied, m.checkpoint = m.durable, nil, nil
	m.snapshots = append(m.snapshots, heldSnapshot{shard.Snapshot(), m.durable})
}

func (m *model) slot() topology.Slot {
	return modelSlots.First + topology.Slot(m.random.IntN(1+m.random.IntN(int(modelSlots.End-modelSlots.First))))
}

// prefix confines keys to the part of a space that may be read.
func (m *model) prefix(space Space) []byte {
	if space != Members {
		return nil
	}
	return []byte{byte(m.collection >> 8), byte(m.collection), absence.PrefixBytes - 1: 0xff}
}

func (m *model) key(space Space) []byte {
	key := m.prefix(space)
	for range m.random.IntN(5) {
		key = append(key, "\x00ab\xfe\xff"[m.random.IntN(5)])
	}
	if m.random.IntN(50) == 0 {
		key = append(key, strings.Repeat("long", 40)...)
	}
	return key
}

// space leaves out Outcomes, which have a test of their own.
func (m *model) space() Space { return []Space{Headers, Records, Members, History}[m.random.IntN(4)] }

func (m *model) value() string {
	size := m.random.IntN([]int{1, 20, 20, 700}[m.random.IntN(4)])
	if m.random.IntN(500) == 0 {
		size = table.MaxRecordBytes - 20 + m.random.IntN(40)
	}
	return strings.Repeat(fmt.Sprintf("%08x", m.random.Uint32()), size/8+1)[:size]
}

func (m *model) write() {
	slot, state, touched := m.slot(), maps.Clone(m.applied), map[string]bool{}
	if len(m.unapplied) > 0 {
		state = maps.Clone(m.unapplied[len(m.unapplied)-1].after)
	}
	tx := &m.tx
	m.pending.Begin(tx, slot)
	mutate := func(state content, touched map[string]bool, count int) {
		for range count {
			space := m.space()
			key := m.key(space)
			if other := Records + History - space; (space == Records || space == History) && m.random.IntN(2) == 0 {
				key = m.userKey()
				if _, there := state[contentKey(slot, other, key)]; there {
					tx.Delete(other, key)
					delete(state, contentKey(slot, other, key))
					touched[contentKey(slot, other, key)] = true
				}
			}
			edits := patchable(space) && m.random.IntN(3) == 0
			if edits {
				key = append(m.prefix(space), "ab"[m.random.IntN(2)])
			}
			touched[contentKey(slot, space, key)] = true
			if old := state[contentKey(slot, space, key)]; edits {
				from := m.random.IntN(len(old) + 1)
				value := old[:from] + noise(m.random.IntN(60)) + old[min(len(old), from+m.random.IntN(50)):]
				m.checkGet(slot, state, space, key)
				tx.Put(space, key, []byte(value))
				state[contentKey(slot, space, key)] = value
			} else if m.random.IntN(4) == 0 {
				tx.Delete(space, key)
				delete(state, contentKey(slot, space, key))
			} else {
				value := m.value()
				tx.Put(space, key, []byte(value))
				state[contentKey(slot, space, key)] = value
			}
		}
	}
	m.checkDependency(slot, state)
	mutate(state, touched, m.random.IntN([]int{3, 3, 10, 80}[m.random.IntN(4)]))
	if m.random.IntN(4) == 0 {
		mark, size, undone := tx.Savepoint(), tx.WrittenBytes(), maps.Clone(state)
		mutate(undone, map[string]bool{}, 5)
		m.checkReads(slot, undone)
		tx.DropMembers(m.prefix(Members))
		if tx.Rollback(mark); tx.WrittenBytes() != size {
			m.t.Fatalf("WrittenBytes is %d after a rollback to %d", tx.WrittenBytes(), size)
		}
	}
	m.checkReads(slot, state)
	if m.random.IntN(10) > 0 {
		if m.random.IntN(30) == 0 {
			m.drop(slot, state)
		}
		m.tag += uint64(m.random.IntN(2))
		m.unapplied = append(m.unapplied, change{m.tag + 1, m.pending.Commit(tx, m.tag+1, nil), state, touched})
	}
	check(tx.End())
}

func (m *model) drop(slot topology.Slot, state content) {
	m.tx.DropMembers(append(m.prefix(Members), 'a')) // covered by the next
	m.tx.DropMembers(m.prefix(Members))
	prefix := contentKey(slot, Members, m.prefix(Members))
	maps.DeleteFunc(state, func(key, _ string) bool { return strings.HasPrefix(key, prefix) })
	m.collection++
}

// checkDependency reads one key, and expects the tag of its newest pending write.
func (m *model) checkDependency(slot topology.Slot, state content) {
	space := m.space()
	key := m.key(space)
	var want uint64
	for _, c := range m.unapplied {
		if c.touched[contentKey(slot, space, key)] {
			want = c.tag
		}
	}
	if m.random.IntN(2) == 0 {
		m.checkGet(slot, state, space, key)
	} else {
		m.tx.Scan(space, key, append(slices.Clip(key), 0), func(_, _ []byte) bool { return true })
	}
	if got := m.tx.DependsOn(); got != want {
		m.t.Fatalf("reading %q depends on %d, want %d", key, got, want)
	}
}

func (m *model) apply() {
	if len(m.unapplied) == 0 {
		return
	}
	tag := m.unapplied[m.random.IntN(len(m.unapplied))].tag
	var effects []byte
	for len(m.unapplied) > 0 && m.unapplied[0].tag <= tag {
		effects = append(effects, m.unapplied[0].effects...)
		m.applied, m.unapplied = m.unapplied[0].after, m.unapplied[1:]
	}
	if m.random.IntN(2) == 0 {
		m.shard.Forget(m.slot(), func() bool { return m.random.IntN(4) > 0 })
	}
	check(applyOrDefer(m.shard, effects, m.applies))
	m.applies++
	check(m.shard.Damage())
	clear(effects)
	m.pending.Release(tag)
	if len(m.unapplied) == 0 && m.pending.writes.Len() > 0 {
		m.t.Fatal("Pending holds writes after all were released")
	}
}

func (m *model) read() {
	slot, state := m.slot(), m.applied
	if m.random.IntN(2) == 0 {
		m.loadAhead(slot)
		state = m.applied
	}
	m.checkGlances(state)
	m.shard.Begin(&m.tx, slot)
	if m.random.IntN(4) == 0 {
		m.tx.Detach()
	}
	m.checkReads(slot, state)
	for range 3 {
		if m.tx.detached {
			m.apply()
			m.checkReads(slot, state)
			m.advanceCheckpoint()
		}
	}
	check(m.tx.End())
}

// loadAhead reads as a request that must not wait does. Its loads may be out of date by the
// time that it runs again.
func (m *model) loadAhead(slot topology.Slot) {
	seed := m.random.Uint64()
	for rs := (*ReadSet)(nil); !rs.Stalled(); {
		m.shard.Begin(&m.tx, slot)
		m.tx.Use(rs)
		if m.tx.StayInMemory(); m.random.IntN(4) == 0 {
			m.tx.Detach()
		}
		random := m.random
		m.random = rand.New(rand.NewPCG(seed, 0)) // for the same keys each time
		for range 1 + m.random.IntN(2*fewNames) {
			space := m.space()
			m.checkGet(slot, m.applied, space, m.key(space))
			m.checkFind(slot, m.applied)
		}
		m.checkSegment(slot, m.applied)
		if m.random = random; m.tx.End() == nil {
			return
		}
		rs = m.tx.ReadSet()
		m.meanwhile()
		check(rs.Load())
		m.meanwhile()
	}
}

func (m *model) checkSegment(slot topology.Slot, state content) {
	from, first := m.key(Members), "\x00b"[m.random.IntN(2)]
	g := Segment{append(m.prefix(Members), first), append(m.prefix(Members), 0xfe)}
	if bytes.Compare(from, g.First) < 0 || bytes.Compare(from, g.End) >= 0 {
		from = g.First
	}
	want, got := maps.Clone(state), content{}
	maps.DeleteFunc(want, func(key, _ string) bool {
		return key < contentKey(slot, Members, from) || key >= contentKey(slot, Members, g.End)
	})
	m.tx.ScanSegment(g, from, func(key, value []byte) bool {
		got[contentKey(slot, Members, key)] = string(value)
		return true
	})
	if m.tx.Err() == nil && !maps.Equal(got, want) {
		m.t.Fatalf("a segment has %d keys from %q, and differs from the %d wanted", len(got), from, len(want))
	}
}

func (m *model) meanwhile() {
	switch m.random.IntN(10) {
	case 0:
		check(m.shard.Preload())
	case 1, 2:
		m.apply()
	case 3, 4:
		m.advanceCheckpoint()
	}
}

// userKey is in only one tier at a time, unlike the rest. It is one of a few groups'.
func (m *model) userKey() []byte {
	return fmt.Appendf(nil, "u%d%s%d", m.random.IntN(3), []string{"{tag}", ""}[m.random.IntN(2)], m.random.IntN(12))
}

func (m *model) checkFind(slot topology.Slot, state content) {
	key := m.userKey()
	value, space, found := m.tx.Find(key)
	_, hot := state[contentKey(slot, Records, key)]
	_, old := state[contentKey(slot, History, key)]
	if want, ok := state[contentKey(slot, space, key)]; m.tx.Err() == nil && (found != (hot || old) || found != ok || string(value) != want) {
		m.t.Fatalf("Find(%q) = %.20q, %d, %v; want %.20q", key, value, space, found, want)
	}
}

func (m *model) checkGlances(state content) {
	var glances Glances
	var slots []topology.Slot
	for range m.random.IntN(20) {
		slots = append(slots, m.slot())
		glances.Add(m.shard, slots[len(slots)-1], m.key(Headers), m.userKey(), m.random.IntN(4) > 0)
	}
	glances.Take(nil)
	for i, g := range glances.All {
		header, hasHeader := state[contentKey(slots[i], Headers, g.name.Key)]
		hot, isHot := state[contentKey(slots[i], Records, g.key.Key)]
		old, isOld := state[contentKey(slots[i], History, g.key.Key)]
		if g.Known && (hasHeader != (g.Header != nil) || header != string(g.Header) || (isHot || isOld) != (g.Value != nil) || hot+old != string(g.Value)) {
			m.t.Fatalf("a glance at %q and %q found %.20q and %.20q; want %.20q and %.20q", g.name.Key, g.key.Key, g.Header, g.Value, header, hot+old)
		}
	}
}

func (m *model) checkReads(slot topology.Slot, state content) {
	for range 6 {
		space := m.space()
		m.checkGet(slot, state, space, m.key(space))
		m.checkFind(slot, state)
	}
	if m.random.IntN(3) == 0 {
		m.checkScan(slot, state)
	}
}

func (m *model) checkGet(slot topology.Slot, state content, space Space, key []byte) {
	want, wantOK := state[contentKey(slot, space, key)]
	if got, ok := m.tx.Get(space, key); !errors.Is(m.tx.Err(), ErrCold) && (ok != wantOK || string(got) != want) {
		m.t.Fatalf("Get(%d, %q) = %.20q, %v; want %.20q, %v", space, key, got, ok, want, wantOK)
	}
}

func (m *model) checkScan(slot topology.Slot, state content) {
	space, limit := m.space(), 1+m.random.IntN(100)
	from, to := m.key(space), m.key(space)
	if m.random.IntN(2) == 0 {
		from, to = m.prefix(space), nil
		if space == Members {
			to = append(m.prefix(space), bytes.Repeat([]byte{0xff}, 5)...)
		}
	}
	lower, upper := contentKey(slot, space, from), contentKey(slot, space, to)
	if to == nil {
		upper = contentKey(slot, space+1, nil)
	}
	var want, got []string
	for key := range state {
		if key >= lower && key < upper {
			want = append(want, key)
		}
	}
	slices.Sort(want)
	m.tx.Scan(space, from, to, func(key, value []byte) bool {
		if string(value) != state[contentKey(slot, space, key)] {
			m.t.Fatalf("Scan gave %q the value %.20q", key, value)
		}
		m.checkGet(slot, state, space, key)
		got = append(got, contentKey(slot, space, key))
		return len(got) < limit
	})
	if want = want[:min(limit, len(want))]; !slices.Equal(got, want) {
		m.t.Fatalf("Scan(%d, %q, %q) = %q, want %q", space, from, to, got, want)
	}
}

func (m *model) advanceCheckpoint() {
	if m.checkpoint == nil {
		m.frozen, m.frozenMeta = m.applied, fmt.Append(nil, m.random.Uint32())
		m.checkpoint = m.shard.Freeze(m.frozenMeta)
		return
	}
	check(m.checkpoint.Write())
	m.checkpoint, m.durable, m.durableMeta = nil, m.frozen, m.frozenMeta
}

// checkSnapshots copies each snapshot to a new shard, and compares both.
func (m *model) checkSnapshots() {
	for _, held := range m.snapshots {
		twin := openShard(NewMemory(), modelSlots)
		maxBytes := m.random.IntN(5000)
		for cursor, more := []byte(nil), true; more; more = len(cursor) > 0 {
			effects, next, err := held.snapshot.Chunk(cursor, maxBytes)
			check(err)
			check(twin.Apply(effects))
			cursor = next
		}
		if got := must(dump(twin)); !maps.Equal(got, held.want) {
			m.t.Fatalf("a snapshot has %d keys, and differs from the %d wanted", len(got), len(held.want))
		}
		if must(held.snapshot.Digest()) != digest(twin) {
			m.t.Fatal("a snapshot and its copy have different digests")
		}
		held.snapshot.Close()
	}
	m.snapshots = nil
}
