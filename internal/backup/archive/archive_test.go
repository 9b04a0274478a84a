package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/restores"
	"github.com/homestead-db/homestead/internal/storage/bucket"
	"github.com/homestead-db/homestead/internal/storage/delta"
	"github.com/homestead-db/homestead/internal/storage/store"
)

var origin = originIn(wire.Newest)

func originIn(format wire.Version) Origin {
	return Origin{Cluster: "test", Founding: "1", Regions: []string{"a", "b"}, Shards: 1, Format: format}
}

// A shard runs real commands, and keeps their entries.
type shard struct {
	*testing.T
	number  topology.Shard
	dir     string
	archive *Archive
	bank    *store.Bank
	pending *store.Pending
	date    stream.Date
	cursor  stream.Cursor
	entries []stream.Entry
	moves   Moves
	// filling says that a whole restore has fenced the cluster.
	filling bool
}

func newShard(t *testing.T, key []byte) *shard {
	before := runBytes
	runBytes = 16 << 10
	t.Cleanup(func() { runBytes = before })
	s := &shard{T: t, dir: t.TempDir(), date: 1e18}
	s.archive = must(Create(t.Context(), bucket.Folder(s.dir), key, origin))
	s.bank, _, _ = store.NewMemory().Shard(topology.SlotRange{End: topology.Slots})
	s.pending = s.bank.NewPending()
	return s
}

func (s *shard) check(err error) {
	if s.Helper(); err != nil {
		s.Fatal(err)
	}
}

// write makes an entry of a command, whose second word is its key.
func (s *shard) write(id lane.ID, once string, words ...any) *stream.Entry {
	var args [][]byte
	for _, word := range words {
		args = append(args, fmt.Append(nil, word))
	}
	return s.run(id, partition.Of(args[1]), command.Program{Once: []byte(once), Commands: [][][]byte{args}})
}

func (s *shard) run(id lane.ID, name []byte, program command.Program) *stream.Entry {
	s.date += 1e6
	var tx store.Tx
	s.pending.Begin(&tx, partition.Slot(name))
	env := engine.Env{Partition: name, Seed: uint64(s.date), NowMillis: int64(s.date / 1e6), Fenced: s.filling}
	reply, _ := new(command.Runner).Run(&program, &tx, env, nil)
	effects := s.pending.Commit(&tx, uint64(s.date), nil)
	if s.check(errors.Join(tx.End(), s.bank.Apply(effects))); reply[0] == '-' {
		s.Fatalf("%q gives %s", program.Commands, reply)
	}
	s.pending.Release(uint64(s.date))
	s.cursor[id] = lane.Point{Epoch: 8, Position: s.cursor[id].Position + 1}
	s.entries = append(s.entries, stream.Entry{Lane: id, Point: s.cursor[id], Date: s.date, Effects: effects})
	return &s.entries[len(s.entries)-1]
}

func (s *shard) churn(random *rand.Rand, writes int) {
	for range writes {
		user, n := random.IntN(20), random.IntN(400)
		key, text := func(kind string) string { return fmt.Sprintf("%s:{u%d}", kind, user) }, strings.Repeat(fmt.Sprint(n), random.IntN(300))
		words := [][]any{
			{"SET", key(fmt.Sprint("order", n%30)), text}, {"APPEND", key("note"), text}, {"HSET", key("hash"), n, text}, {"HDEL", key("hash"), n},
			{"RPUSH", key("list"), text}, {"ZADD", key("ranks"), n, text}, {"SET", key("session"), n, "EX", 1000 + n}, {"DEL", key(fmt.Sprint("order", n%30))},
		}[random.IntN(8)]
		if n == 0 {
			words = []any{"DEL", key("hash"), key("list")}
		}
		s.write(lane.ID(user%2), strings.Repeat(fmt.Sprint(s.date), n%2), words...)
	}
}

func (s *shard) copy() *Generation {
	snapshot := s.bank.Snapshot()
	defer snapshot.Close()
	g := s.archive.NewGeneration(s.number, s.date, s.cursor)
	w := g.NewCopyWriter(nil)
	for place, more := []byte(nil), true; more; more = len(place) > 0 {
		var chunk []byte
		var err error
		chunk, place, err = snapshot.Chunk(place, 4<<10)
		s.check(errors.Join(err, w.Add(s.Context(), chunk)))
	}
	g.End.Date, g.End.Moves = s.date, s.moves
	s.check(g.Finish(s.Context(), must(w.Close(s.Context()))))
	return g
}

// flush appends all that a generation lacks.
func (s *shard) flush(g *Generation) {
	lacking := slices.DeleteFunc(slices.Clone(s.entries), func(e stream.Entry) bool { return e.Position <= g.End.Cursor[e.Lane].Position })
	s.date += 1e6
	must(g.Append(s.Context(), lacking, End{Date: s.date, Cursor: s.cursor, Moves: s.moves}))
}

type content map[string]string

func (c content) add(effects []byte) {
	for w := range store.Writes(effects) {
		c[fmt.Sprintf("%d %d %q", w.Slot, w.Space, w.Key)] = string(w.Value)
	}
}

func (s *shard) content() content {
	snapshot, c := s.bank.Snapshot(), content{}
	defer snapshot.Close()
	effects, _, err := snapshot.Chunk(nil, 1<<30)
	s.check(err)
	c.add(effects)
	return c
}

func (s *shard) read(date stream.Date, names ...[]byte) (content, error) {
	m, err := s.archive.At(s.Context(), date, names)
	if err != nil {
		return nil, err
	}
	c := content{}
	m.Scratch = s.TempDir()
	for _, shard := range m.ShardsRead() {
		err = errors.Join(err, m.Each(s.Context(), shard, func(p *Partition) error {
			c.add(p.Effects)
			return nil
		}))
	}
	return c, err
}

func (s *shard) expect(date stream.Date, want content) {
	s.Helper()
	if got, err := s.read(date); err != nil || !maps.Equal(got, want) {
		s.Fatalf("as of %d the archive has %d records, and the store had %d others (%v)", date, len(got), len(want), err)
	}
}

func TestEveryMomentHasWhatTheStoreHad(t *testing.T) {
	s, random := newShard(t, nil), rand.New(rand.NewPCG(1, 2))
	s.churn(random, 1500)
	writers, moments := []*Generation{s.copy()}, map[stream.Date]content{}
	for round := range 24 {
		s.churn(random, random.IntN(80))
		moments[s.date] = s.content()
		s.churn(random, random.IntN(80))
		switch round {
		case 4: // a second writer of the generation, whose segments overlap the first's
			writers = append(writers, must(s.archive.Newest(t.Context(), 0, Forever)))
		case 16:
			s.flush(writers[0])
			writers = []*Generation{s.copy()}
		}
		s.flush(writers[random.IntN(len(writers))])
	}
	for date, want := range moments {
		s.expect(date, want)
	}
	s.expect(Latest, s.content())
	s.expect(Ends, s.content())
	if spans := must(s.archive.Catalog(t.Context())).Spans(); len(spans) != 1 || spans[0].To != s.date {
		t.Errorf("the spans are %v", spans)
	}

	dates := slices.Sorted(maps.Keys(moments))
	if pruned := must(s.archive.Prune(t.Context(), 0, dates[16], false)); len(pruned) != 0 {
		t.Errorf("%v was pruned, though a moment needs it", pruned)
	}
	must(s.archive.Prune(t.Context(), 0, Forever, false))
	s.expect(dates[17], moments[dates[17]])
	if _, err := s.read(dates[16]); err == nil || !strings.Contains(err.Error(), "does not have") {
		t.Errorf("a moment that was pruned gives %v", err)
	}
}

func TestAReadingStaysAsItWasWhileTheLogGrows(t *testing.T) {
	for _, date := range []stream.Date{Latest, Ends} {
		s := newShard(t, nil)
		g := s.copy()
		s.write(0, "", "SET", "early", 1)
		s.flush(g)
		first, want := must(s.archive.At(t.Context(), date, nil)), s.content()
		reading := first.Reading(0)
		s.write(0, "", "DEL", "early").Date = first.Date // it was under way then
		s.flush(g)
		s.copy()
		if date == Latest {
			date = first.Date
		}
		got := content{}
		s.check(must(must(s.archive.At(t.Context(), date, nil)).Fixed(t.Context(), 0, reading)).Each(t.Context(), 0, func(p *Partition) error {
			got.add(p.Effects)
			return nil
		}))
		if !maps.Equal(got, want) {
			t.Errorf("the reading had %q, and now has %q", want, got)
		}
	}
}

// A cluster keeps a marker for a value that every replica has lost, until its key is deleted.
func TestALostValueKeepsNoOtherFromBeingRestored(t *testing.T) {
	for _, space := range []store.Space{store.Records, store.Members} {
		s := newShard(t, nil)
		for i := range 20 {
			s.write(0, "", "HSET", "lost:{ann}", i, strings.Repeat("x", 3000))
		}
		for w := range store.Writes(s.entries[len(s.entries)-1].Effects) {
			if w.Space == space {
				w.Value = []byte("\x00a patch did not fit \x9c\x41\xe7\x05\xb8\x6d\x2f\xd3\x7a\x18\xc6" + strings.Repeat("h", delta.HashBytes))
				s.check(s.bank.Apply(store.AppendPut(nil, w)))
			}
		}
		g := s.copy()
		s.write(0, "", "SET", "cart:{ann}", "kettle")
		s.flush(g)
		var load restores.Load
		s.check(s.archive.EndOf(g).Each(t.Context(), 0, func(p *Partition) error {
			load = restores.Loadable(p.Effects, nil, 0)
			return nil
		}))
		if load.Keys != 1 || load.Lost != 1 || len(load.Writes) != 1 {
			t.Errorf("%d keys are loaded, in %d writes, and %d are lost", load.Keys, len(load.Writes), load.Lost)
		}
	}
}

func TestAPatchThatDoesNotFitCostsOnlyItsKey(t *testing.T) {
	s := newShard(t, nil)
	s.write(0, "", "SET", "note:{ann}", strings.Repeat("x", 3000), "EX", 1000)
	s.write(0, "", "SET", "cart:{ann}", "kettle")
	g := s.copy()
	s.write(0, "", "SETRANGE", "note:{ann}", 5, "only at its author").Effects = nil
	s.write(0, "", "APPEND", "note:{ann}", "y")
	s.flush(g)
	var load restores.Load
	visit := func(p *Partition) error {
		load = restores.Loadable(p.Effects, nil, 0)
		return nil
	}
	if s.check(must(s.archive.At(t.Context(), Latest, nil)).Each(t.Context(), 0, visit)); load.Keys != 1 || load.Lost != 1 {
		t.Errorf("%d keys are loaded, and %d are lost", load.Keys, load.Lost)
	}
	if err := s.archive.EndOf(g).Each(t.Context(), 0, visit); !errors.Is(err, ErrDamaged) {
		t.Errorf("a verification gives %v", err)
	}
}

func TestAWrongClockLeavesAPrefixOfEachPartition(t *testing.T) {
	s := newShard(t, nil)
	g := s.copy()
	s.write(0, "", "SET", "k", 1)
	want, moment := s.content(), s.date
	handoff := s.write(0, "", "SET", "k", 2).Position
	s.write(0, "", "SET", "other", 1).Date = moment
	moved := s.write(1, "", "SET", "k", 3)
	moved.Date, moved.After[0] = moment, handoff
	s.flush(g)
	s.expect(moment, want)
}

func TestAnErasedUserIsInNoMoment(t *testing.T) {
	for _, gap := range []bool{false, true} {
		s := newShard(t, nil)
		s.write(0, "", "SET", "address:{eve}", "secret")
		s.write(0, "", "SET", "address:{bob}", "public")
		g := s.copy()
		s.write(0, "order-1", "GETSET", "address:{eve}", "secret too")
		s.flush(g)
		before := s.date
		if s.write(0, "", "HS.ERASE", "{eve}"); gap {
			g = s.copy()
		}
		s.write(0, "", "SET", "address:{eve}", "given again")
		s.flush(g)
		if got := fmt.Sprint(must(s.read(before))); strings.Contains(got, "secret") || !strings.Contains(got, "public") || !strings.Contains(got, "order-1") {
			t.Errorf("before the erasure, the archive has %q", got)
		}
		s.expect(Latest, s.content())

		s.check(os.RemoveAll(filepath.Join(s.dir, g.folder, erasedFolder)))
		if err := s.archive.EndOf(g).Each(t.Context(), 0, func(*Partition) error { return nil }); !errors.Is(err, ErrDamaged) {
			t.Errorf("without its list of erasures, a generation gives %v", err)
		}
	}
}

// counting counts the bytes of copies that are read.
type counting struct {
	bucket.Bucket
	bytes atomic.Int64
}

func (c *counting) GetRange(ctx context.Context, name string, offset, bytes int64) ([]byte, error) {
	c.bytes.Add(bytes)
	return c.Bucket.GetRange(ctx, name, offset, bytes)
}

func TestOneUserIsReadWithoutTheOthers(t *testing.T) {
	s, random := newShard(t, nil), rand.NewChaCha8([32]byte{})
	runBytes = 4 << 20
	value := make([]byte, 1000)
	for i := range 6000 {
		_, _ = random.Read(value)
		s.write(0, "", "SET", fmt.Sprintf("k{%d}", i), string(value))
	}
	g, counted := s.copy(), &counting{Bucket: s.archive.bucket}
	s.archive.bucket = counted
	if got := must(s.read(Latest, []byte("77"))); len(got) != 1 || counted.bytes.Load() > g.Copy.Bytes/20 {
		t.Errorf("one user has %d records, and took %d bytes of %d", len(got), counted.bytes.Load(), g.Copy.Bytes)
	}
}

func TestAnyDamageIsFound(t *testing.T) {
	key := bytes.Repeat([]byte{7}, KeyBytes)
	s, random := newShard(t, key), rand.New(rand.NewPCG(3, 4))
	s.churn(random, 150)
	g := s.copy()
	for range 3 {
		s.write(0, "", "SET", "k", "legible")
		s.flush(g)
	}
	s.flush(g)
	readAll := func() error {
		a, err := Open(t.Context(), bucket.Folder(s.dir), key)
		if err == nil {
			s.archive = a
			_, err = s.read(Latest)
		}
		return err
	}
	var other []byte
	s.check(filepath.WalkDir(s.dir, func(path string, d fs.DirEntry, err error) error {
		if err != nil || d.IsDir() {
			return err
		}
		data := must(os.ReadFile(path))
		if bytes.Contains(data, []byte("legible")) {
			t.Errorf("%s is not encrypted", path)
		}
		flipped := slices.Clone(data)
		flipped[len(data)*2/3] ^= 1
		for kind, damaged := range map[string][]byte{"a flipped bit": flipped, "a lost end": data[:len(data)-3], "another object": other} {
			if s.check(os.WriteFile(path, damaged, 0o600)); readAll() == nil {
				t.Errorf("%s in %s was not found", kind, path)
			}
		}
		if s.check(os.Remove(path)); strings.Contains(path, receiptsFolder) { // which only names others
			s.check(readAll())
			s.expect(Latest, s.content())
		} else if readAll() == nil {
			t.Errorf("the loss of %s was not found", path)
		}
		other = data
		return os.WriteFile(path, data, 0o600)
	}))
	s.check(readAll())
}

func TestADamagedGenerationHidesNoOtherAndIsPrunedInItsTurn(t *testing.T) {
	for _, name := range []string{headName, copyName} {
		s := newShard(t, nil)
		damaged := s.copy()
		s.check(os.WriteFile(filepath.Join(s.dir, damaged.folder, name), nil, 0o600))
		s.write(0, "", "SET", "k", 1)
		sound := s.copy()
		spans := []Span{{sound.From, sound.From}}
		if name == headName && origin.Format >= receiptsFormat { // its receipt has an end too
			spans = slices.Insert(spans, 0, Span{damaged.From, damaged.From})
			s.expect(damaged.From, content{})
		}
		if catalog := must(s.archive.Catalog(t.Context())); !errors.Is(catalog.Damage(), ErrDamaged) || !slices.Equal(catalog.Spans(), spans) {
			t.Errorf("the catalog has %v (%v)", catalog.Spans(), catalog.Damage())
		}
		for want, cutoff := range []stream.Date{sound.From - 1, sound.From} {
			if pruned, err := s.archive.Prune(t.Context(), 0, cutoff, false); err != nil || len(pruned) != want {
				t.Errorf("%v was pruned, and not %d (%v)", pruned, want, err)
			}
		}
		s.expect(Latest, s.content())
	}
}

func TestAllHoldsUntilAnUpgradeIsFinished(t *testing.T) {
	origin.Format = firstFormat
	defer func() { origin.Format = wire.Newest }()
	t.Run("moments", TestEveryMomentHasWhatTheStoreHad)
	t.Run("readings", TestAReadingStaysAsItWasWhileTheLogGrows)
	t.Run("lost values", TestALostValueKeepsNoOtherFromBeingRestored)
	t.Run("patches", TestAPatchThatDoesNotFitCostsOnlyItsKey)
	t.Run("clocks", TestAWrongClockLeavesAPrefixOfEachPartition)
	t.Run("erasures", TestAnErasedUserIsInNoMoment)
	t.Run("one user", TestOneUserIsReadWithoutTheOthers)
	t.Run("damage", TestAnyDamageIsFound)
	t.Run("pruning", TestADamagedGenerationHidesNoOtherAndIsPrunedInItsTurn)
	t.Run("keys", TestABucketTakesOneClusterAndOneKey)
	t.Run("loads", TestABackupHasWhatARestoreLoadedMeanwhile)
}

func TestABucketTakesOneClusterAndOneKey(t *testing.T) {
	key, refounded := bytes.Repeat([]byte{7}, KeyBytes), origin
	refounded.Founding = "2"
	s := newShard(t, key)
	b := bucket.Folder(s.dir)
	for want, try := range map[string]struct {
		key    []byte
		origin Origin
	}{"no key was given": {nil, origin}, "the key is not the one": {make([]byte, KeyBytes), origin}, "another cluster": {key, refounded}} {
		if _, err := Create(t.Context(), b, try.key, try.origin); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, and wanted %q", err, want)
		}
	}
	s.copy()
	s.check(b.Delete(t.Context(), rootName))
	if _, err := Create(t.Context(), b, key, refounded); err == nil {
		t.Error("another cluster has taken a bucket that lost its record")
	}
	must(Create(t.Context(), b, key, origin))
}

// A cluster that is being restored into gets a collection's members in writes that change no key.
func TestABackupHasWhatARestoreLoadedMeanwhile(t *testing.T) {
	source := newShard(t, nil)
	for i := range 20 {
		source.write(0, "", "HSET", "hash:{ann}", i, strings.Repeat("x", 3000))
	}
	snapshot := source.bank.Snapshot()
	defer snapshot.Close()
	effects, _, err := snapshot.Chunk(nil, 1<<30)
	source.check(err)
	writes := restores.Loadable(effects, nil, 0).Writes
	for _, copiedAt := range []int{0, len(writes) / 2} {
		s := newShard(t, nil)
		s.filling = true
		var g *Generation
		for i, w := range writes {
			if i == copiedAt {
				g = s.copy()
			}
			s.write(0, "", "HS.LOAD", "ann", 1, 0, restores.LoadPut, string(store.AppendPut(nil, w)), math.MaxInt64)
		}
		s.flush(g)
		s.expect(Latest, s.content())
	}
}
