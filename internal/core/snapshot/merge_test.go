package snapshot

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/split"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/storage/store"
)

var cluster = &topology.Cluster{Regions: []string{"a", "b", "c"}, Shards: 1}

// An entry is one write, or one handoff.
type entry struct {
	effects []byte
	after   lane.Vector
}

// A history is three lanes of entries.
type history [3][]entry

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newShard() *store.Bank {
	shard, _, err := store.NewMemory().Shard(cluster.SlotsOf(0))
	return must(shard, err)
}

func words(text string) (command [][]byte) {
	for word := range strings.FieldsSeq(text) {
		command = append(command, []byte(word))
	}
	return command
}

// drawHistory writes keys of every kind to a few partitions, and moves those about.
func drawHistory(random *rand.Rand) (h history) {
	large := strings.Repeat("x", 3000)
	writes := []string{"SET K:s N", "SET K:s N EX 100", "DEL K:s", "HSET K:h N " + large, "DEL K:h", "RPUSH K:l " + large, "LPOP K:l"}
	names := []string{"u1", "u2", "a/u3", "b/u4", "c/u5"}
	shard := newShard()
	pending := shard.NewPending()
	for n := range 120 {
		name, tx := []byte(names[random.IntN(len(names))]), new(store.Tx)
		pending.Begin(tx, partition.Slot(name))
		header := partition.First(cluster, name, partition.Hash(name))
		if stored, ok := tx.Get(store.Headers, name); ok {
			header = must(partition.DecodeHeader(stored))
		}
		id, e := header.Lane, entry{}
		e.after[header.From] = header.At
		if random.IntN(6) == 0 {
			header.Lane, header.Moves, header.From, header.At = (id+1+lane.ID(random.IntN(2)))%3, header.Moves+1, id, lane.Position(len(h[id])+1)
			tx.Put(store.Headers, name, wire.Append(nil, &header))
		} else {
			text := strings.NewReplacer("K:", "{"+string(name)+"}", " N", fmt.Sprint(" ", n)).Replace(writes[random.IntN(len(writes))])
			program := command.Program{Mode: command.Atomic, Commands: [][][]byte{words(text)}, Once: fmt.Append(nil, n)}
			new(command.Runner).Run(&program, tx, engine.Env{Partition: name, Seed: random.Uint64(), NowMillis: 1 << 40}, nil)
		}
		e.effects = pending.Commit(tx, uint64(n+1), nil)
		must(0, tx.End())
		h[id] = append(h[id], e)
	}
	return h
}

// apply applies the entries up to some positions, as far as their handoffs allow.
func (h *history) apply(limit lane.Vector) (shard *store.Bank, applied lane.Vector) {
	shard = newShard()
	for more := true; more; {
		more = false
		for id, entries := range h {
			if n := applied[id]; n < limit[id] && applied.Covers(&entries[n].after) {
				must(0, shard.Apply(entries[n].effects))
				applied[id], more = n+1, true
			}
		}
	}
	return shard, applied
}

func (h *history) anyLimit(random *rand.Rand) (v lane.Vector) {
	for id := range h {
		v[id] = lane.Position(random.IntN(len(h[id]) + 1))
	}
	return v
}

// merged stages both halves of a merge, a few keys at a time.
func merged(shard topology.Shard, into, from *store.Bank, own, source lane.Vector) *store.Bank {
	for _, part := range []*Part{Ahead(from.Snapshot(), cluster, shard, source, own), Kept(into.Snapshot(), cluster, shard, own, source)} {
		for cursor, first := []byte(nil), true; first || len(cursor) > 0; first = false {
			effects, next, err := part.Chunk(cursor, 256)
			cursor = next
			must(0, into.Spare().Apply(must(effects, err)))
		}
		part.Close()
	}
	return into.Switch()
}

func digest(shard *store.Bank) uint64 {
	snapshot := shard.Snapshot()
	defer snapshot.Close()
	return must(snapshot.Digest())
}

func TestAMergeKeepsMembersThatARestoreHasYetToGiveAKey(t *testing.T) {
	name, tx := []byte("u1"), new(store.Tx)
	member := store.AppendPut(nil, store.Write{Slot: partition.Slot(name), Space: store.Members, Key: []byte("12345678p1"), Value: name})
	pending := newShard().NewPending()
	pending.Begin(tx, partition.Slot(name))
	program := command.Program{Commands: [][][]byte{append(words("HS.LOAD u1 1 0 put"), member, []byte("9999999999999"))}}
	if reply, _ := new(command.Runner).Run(&program, tx, engine.Env{Partition: name, NowMillis: 1 << 40, Fenced: true}, nil); reply[0] != '+' {
		t.Fatalf("the load gives %q", reply)
	}
	var h history
	h[partition.First(cluster, name, partition.Hash(name)).Lane] = []entry{{effects: pending.Commit(tx, 1, nil)}}
	must(0, tx.End())
	loaded, applied := h.apply(lane.Vector{lane.Position(len(h[0])), lane.Position(len(h[1])), lane.Position(len(h[2]))})
	if digest(merged(0, newShard(), loaded, lane.Vector{}, applied)) != digest(loaded) {
		t.Error("the merge lacks them")
	}
}

// take appends a step of a split to a lane of a history, whose every entry a bank has applied.
func (h *history) take(data *store.Bank, shard topology.Shard, id lane.ID, step split.Step) {
	var tx store.Tx
	c, pending := step.Call(cluster, shard, id), data.NewPending()
	pending.Begin(&tx, c.Slot)
	result := must(split.Lane{Cluster: cluster, Shard: shard, Next: h.ends()[id] + 1, Applied: h.ends(), Date: 1}.Run(&tx, &c.Request))
	e := entry{append(pending.Commit(&tx, 1, nil), result.Effects...), result.After}
	must(0, errors.Join(tx.End(), data.Apply(e.effects)))
	h[id] = append(h[id], e)
}

func (h *history) ends() lane.Vector {
	return lane.Vector{lane.Position(len(h[0])), lane.Position(len(h[1])), lane.Position(len(h[2]))}
}

// idle gives each lane some entries that are for other slots.
func (h *history) idle(entries int) {
	for id := range h {
		h[id] = append(h[id], make([]entry, entries)...)
	}
}

// movingWrites returns what a history leaves in the slots of shard 1.
func (h *history) movingWrites() (data *store.Bank, writes []store.Write) {
	data, _ = h.apply(h.ends())
	snapshot := data.Snapshot()
	defer snapshot.Close()
	effects, _, err := snapshot.Chunk(nil, 1<<30)
	return data, slices.DeleteFunc(slices.Collect(store.Writes(must(effects, err))), func(w store.Write) bool {
		return !cluster.SlotsOf(1).Has(w.Slot) || w.Space == store.Outcomes
	})
}

func TestAMergeHasWhatEitherCopyOfANewShardHadApplied(t *testing.T) {
	tryMerges(t, 1, 150, func(random *rand.Rand) (h history) {
		parent, data, step := drawHistory(random), newShard(), split.Step{Op: split.Fill}
		_, writes := parent.movingWrites()
		h.idle(10)
		for i, w := range writes {
			if step.Arrival.Serial++; i == len(writes)-1 {
				step.Arrival.Stage = split.Filled
			}
			step.Effects = store.AppendRange(nil, store.AppendPut(nil, w), cluster.SlotsOf(1), split.Rehome)
			h.take(data, 1, 0, step)
		}
		link := split.Step{Op: split.Link, After: lane.Vector{h.ends()[0]}}
		for id := range lane.ID(len(h)) {
			h.take(data, 1, id, link)
		}
		return h
	})
}

func TestAMergeHasWhatEitherCopyOfItsParentHadDeleted(t *testing.T) {
	tryMerges(t, 0, 450, func(random *rand.Rand) history {
		h, step := drawHistory(random), split.Step{Op: split.Depart, Departure: split.Departure{Child: 1, Phase: split.Closed}}
		data, writes := h.movingWrites()
		for id := range lane.ID(len(h)) {
			h.take(data, 0, id, step)
		}
		step.Departure.Phase, step.After = split.Released, h.ends()
		for _, w := range writes {
			step.Effects = store.AppendDelete(nil, w)
			h.take(data, 0, 0, step)
			h.idle(5)
		}
		return h
	})
}

func TestAMergeHasWhatEitherCopyHadApplied(t *testing.T) { tryMerges(t, 0, 600, drawHistory) }

func tryMerges(t *testing.T, shard topology.Shard, seeds uint64, draw func(*rand.Rand) history) {
	mixed := 0
	for seed := range seeds {
		random := rand.New(rand.NewPCG(seed, 1))
		h := draw(random)
		into, own := h.apply(h.anyLimit(random))
		other, source := h.apply(h.anyLimit(random))
		got := merged(shard, into, other, own, source)
		if !own.Covers(&source) && !source.Covers(&own) {
			mixed++
		}
		source.Merge(&own)
		if want, _ := h.apply(source); digest(got) != digest(want) {
			t.Fatalf("seed %d: the merge differs from a copy that has applied %v", seed, source)
		}
	}
	if mixed < 50 {
		t.Fatalf("only %d pairs were each ahead in some lane", mixed)
	}
}
