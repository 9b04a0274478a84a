package archive

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/redis/command"
	"github.com/homestead-db/homestead/internal/storage/bucket"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A Partition is all that is stored of one user, at a moment.
type Partition struct {
	Name []byte
	// Effects put it in an empty store: its header, keys, members and ONCE ids.
	Effects []byte
	// Erased says that the user had keys, but was erased after the moment.
	Erased bool
}

// Banks puts one partition at a time in a store in memory, where commands can read it. Its zero value is ready for use.
type Banks struct {
	store *store.Store
	bank  *store.Bank
	slot  topology.Slot
}

// Load returns a bank with just the partition, which is valid until the next call.
func (b *Banks) Load(p *Partition) (_ *store.Bank, err error) {
	if slot := partition.Slot(p.Name); b.bank == nil || b.slot != slot {
		if b.bank != nil {
			b.bank.Erase()
			_ = b.store.Close() // memory does not fail
		}
		b.store = store.NewMemory()
		if b.bank, _, err = b.store.Shard(topology.SlotRange{First: slot, End: slot + 1}); err != nil {
			return nil, err
		}
		b.slot = slot
	}
	b.bank.Erase()
	return b.bank, b.bank.Apply(p.Effects)
}

func (p *Partition) header() (_ partition.Header, stored bool) {
	for w := range store.Writes(p.Effects) {
		if w.Space == store.Headers {
			header, err := partition.DecodeHeader(w.Value)
			return header, err == nil
		}
	}
	return partition.Header{}, false
}

// Fenced reports that a restore was writing the partition in steps, so that it has only some of its keys.
func (p *Partition) Fenced() bool {
	header, _ := p.header()
	return header.Fence != 0
}

// Home returns the region whose lane the partition was in, and whether it was pinned there.
// The region is empty if the archive does not name it, as v0.7.0 could miss one that was added.
func (m *Moment) Home(p *Partition) (region string, pinned bool) {
	header, stored := p.header()
	if !stored {
		header = partition.First(m.Topology(), p.Name, partition.Hash(p.Name))
	}
	if regions := m.AllRegions(); int(header.Lane) < len(regions) {
		region = regions[header.Lane]
	}
	return region, header.Pinned
}

// Each visits a shard's chosen partitions, always in the same order. Each is in memory whole,
// and is the visitor's to keep. Any goroutine may call it.
func (m *Moment) Each(ctx context.Context, shard topology.Shard, visit func(*Partition) error) (err error) {
	r := &reading{Moment: m, generation: m.generations[shard], ranks: m.chosenRanks(), visit: visit, merge: merge{advanced: m.Advanced}}
	if m.Advanced == nil {
		r.merge.advanced = func(int64) {}
	}
	defer func() {
		if err = r.generation.explain(ctx, err); r.scratchDir != "" {
			err = errors.Join(err, os.RemoveAll(r.scratchDir))
		}
	}()
	var parts index
	if err := m.load(ctx, r.generation.folder+indexName, &parts); err != nil {
		return err
	}
	for _, part := range parts {
		r.merge.add(&m.objects, part, r.ranks)
	}
	if err := r.sortLog(ctx); err != nil {
		return err
	}
	if m.audits {
		r.erased, err = r.generation.auditLists(ctx)
	} else {
		r.erased, err = m.erasures(ctx, shard)
	}
	if err != nil {
		return err
	} else if err := r.merge.each(ctx, r.take); err != nil {
		return err
	}
	return r.finish()
}

// chosenRanks returns those of the chosen partitions in order, or nil for all.
func (m *Moment) chosenRanks() (ranks []rank) {
	for _, name := range m.names {
		ranks = append(ranks, rankOf(name))
	}
	slices.Sort(ranks)
	return ranks
}

// A reading is of one shard. It merges the copy's runs with the log, which it has sorted in the same way.
type reading struct {
	*Moment
	generation *Generation
	ranks      []rank // of the chosen partitions
	erased     map[string]erasure
	merge      merge
	visit      func(*Partition) error

	scratchDir string
	scratch    *objects

	// The partition that is being gathered, and whether the log has changed it.
	partition *Partition
	changed   bool
	banks     Banks
}

func (r *reading) chosen(name []byte) bool {
	if r.generation != nil && !r.audits && r.ShardOf(name) != r.generation.Shard {
		return false
	} else if len(r.names) == 0 {
		return true
	}
	_, likely := slices.BinarySearch(r.ranks, rankOf(name))
	return likely && slices.ContainsFunc(r.names, func(chosen []byte) bool { return bytes.Equal(chosen, name) })
}

func (r *reading) sortLog(ctx context.Context) error {
	var s sorter
	err := r.generation.replay(ctx, r.cut(), r.merge.advanced, func(e *stream.Entry) error {
		for transaction := range store.Transactions(e.Effects) {
			if name, found := partitionOf(transaction); found && r.chosen(name) {
				s.add(name, transaction)
			}
		}
		if s.full() {
			return r.spill(ctx, &s)
		}
		return nil
	})
	r.merge.addSorted(&s)
	return err
}

// partitionOf relies on every write's changing a key's record, a header, a ONCE id or a loading list.
func partitionOf(transaction []byte) (name []byte, found bool) {
	for w := range store.Writes(transaction) {
		if name, id := command.Owner(w.Slot, w.Space, w.Key); id == 0 && isUsers(w.Slot, name) {
			return name, true
		}
	}
	return nil, false
}

// spill seals a run under a key that is never stored, so a crash leaves nothing readable.
func (r *reading) spill(ctx context.Context, s *sorter) (err error) {
	if r.scratch == nil {
		if r.scratchDir, err = os.MkdirTemp(r.Scratch, "homestead-sort-"); err != nil {
			return err
		}
		r.scratch = &objects{bucket: bucket.Folder(r.scratchDir), key: []byte(rand.Text())}
	}
	run, err := s.write(ctx, r.scratch, fmt.Sprint(len(r.merge.readers)))
	r.merge.addLog(r.scratch, run)
	return err
}

func (r *reading) take(i *item, logged bool) error {
	if r.partition != nil && !bytes.Equal(i.name, r.partition.Name) {
		if err := r.finish(); err != nil {
			return err
		}
	}
	if r.partition != nil {
		r.partition.Effects = append(r.partition.Effects, i.effects...)
	} else if r.chosen(i.name) {
		r.partition, r.changed = &Partition{Name: i.name, Effects: i.effects}, false
	}
	r.changed = r.changed || logged
	return nil
}

func (r *reading) finish() (err error) {
	p := r.partition
	if r.partition = nil; p == nil {
		return nil
	}
	if r.changed {
		if p.Effects, err = r.settle(p); err != nil {
			return fmt.Errorf("%w: the log of partition %.64q does not fit its copy in %s: %w", ErrDamaged, p.Name, r.generation, err)
		}
	}
	if r.audits && !r.notesErasure(p) {
		return fmt.Errorf("%w: %s%s lacks an erasure", ErrDamaged, r.generation, erasedFolder)
	}
	if e, erased := r.erased[string(p.Name)]; erased {
		p.Effects, p.Erased = e.without(p.Effects)
	}
	if len(p.Effects) == 0 {
		return nil
	}
	return r.visit(p)
}

// settle leaves it to a store to work out what puts, patches and deletions come to.
func (r *reading) settle(p *Partition) (settled []byte, err error) {
	bank, err := r.banks.Load(p)
	if err != nil {
		return nil, err
	}
	snapshot := bank.Snapshot()
	defer snapshot.Close()
	for place, more := []byte(nil), true; more; more = len(place) > 0 {
		var chunk []byte
		if chunk, place, err = snapshot.Chunk(place, 1<<20); err != nil {
			return nil, err
		}
		for w := range store.Writes(chunk) {
			// A restore leaves such a value's key out. One that the copy has as lost is no fault of the backup's.
			if r.audits && store.Unfit(w.Value) && !bytes.Contains(p.Effects, w.Value) {
				return nil, errors.New("a change is for another value")
			} else if w.Space != store.Headers || !partition.IsFloor(w.Key) {
				settled = store.AppendPut(settled, w)
			}
		}
	}
	return settled, nil
}
