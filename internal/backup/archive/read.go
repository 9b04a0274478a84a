package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A Partition is all that is stored of one user, at a moment.
type Partition struct {
	Name []byte
	// Effects put it in an empty store: its header, keys, members and ONCE ids.
	Effects []byte
	// Parts is nil unless the partition is large, and its moment is InParts. Effects then lack the keys and their members,
	// which this visits some at a time. It may be called once, and only by the partition's visitor.
	Parts func(visit func(effects []byte) error) error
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
// but for its Parts, and is the visitor's to keep. Any goroutine may call it.
func (m *Moment) Each(ctx context.Context, shard topology.Shard, visit func(*Partition) error) (err error) {
	r := &reading{Moment: m, generation: m.generations[shard], ranks: m.chosenRanks(), visit: visit, merge: merge{advanced: m.Advanced}}
	if r.scratch.parent = m.Scratch; m.Advanced == nil {
		r.merge.advanced = func(int64) {}
	}
	defer func() {
		if err = errors.Join(r.generation.explain(ctx, err), r.scratch.remove()); r.large != nil {
			err = errors.Join(err, r.large.remove())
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
	} else if err := r.merge.each(ctx, func(i *item, logged bool) error { return r.take(ctx, i, logged) }); err != nil {
		return err
	}
	return r.finish(ctx)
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

	scratch scratch

	// The partition that is being gathered, and whether the log has changed it.
	partition *Partition
	changed   bool
	large     *large // has its effects instead, unless nil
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
			return r.scratch.spill(ctx, &s, &r.merge)
		}
		return nil
	})
	r.merge.addSorted(&s)
	return err
}

// partitionOf relies on every write's changing a key's record, a header, a ONCE id or a loading list.
func partitionOf(transaction []byte) (name []byte, found bool) {
	for w := range store.Writes(transaction) {
		if name, id := layout.Owner(w.Slot, w.Space, w.Key); id == 0 && isUsers(w.Slot, name) {
			return name, true
		}
	}
	return nil, false
}

func (r *reading) take(ctx context.Context, i *item, logged bool) error {
	if r.partition != nil && !bytes.Equal(i.name, r.partition.Name) {
		if err := r.finish(ctx); err != nil {
			return err
		}
	}
	switch p := r.partition; {
	case r.large != nil:
		r.changed = r.changed || logged
		return r.large.add(ctx, i.effects)
	case p != nil:
		p.Effects = append(p.Effects, i.effects...)
	case r.chosen(i.name):
		r.partition, r.changed = &Partition{Name: i.name, Effects: i.effects}, false
	}
	if r.changed = r.changed || logged; r.InParts && r.partition != nil && len(r.partition.Effects) > partBytes {
		r.large = &large{scratch: scratch{parent: r.Scratch}, mostRestBytes: r.MostHeldBytes}
		return r.large.add(ctx, r.partition.Effects)
	}
	return nil
}

func (r *reading) finish(ctx context.Context) (err error) {
	p, large := r.partition, r.large
	if r.partition, r.large = nil, nil; p == nil {
		return nil
	} else if large != nil {
		defer func() { err = errors.Join(err, large.remove()) }()
		p.Effects, large.rest = large.rest, nil
	}
	settle := func(effects []byte) (_ []byte, err error) {
		if !r.changed {
			return effects, nil
		} else if effects, err = r.settle(&Partition{Name: p.Name, Effects: effects}); err != nil {
			return nil, fmt.Errorf("%w: the log of partition %.64q does not fit its copy in %s: %w", ErrDamaged, p.Name, r.generation, err)
		}
		return effects, nil
	}
	if p.Effects, err = settle(p.Effects); err != nil {
		return err
	} else if r.audits && !r.notesErasure(p) {
		return fmt.Errorf("%w: %s%s lacks an erasure", ErrDamaged, r.generation, erasedFolder)
	}
	e, erased := r.erased[string(p.Name)]
	switch {
	case erased && !e.isIn(p.Effects):
		p.Effects, p.Erased = e.without(p.Effects)
		p.Erased = p.Erased || large != nil
	case large != nil:
		return r.visitInParts(ctx, p, large, settle)
	case len(p.Effects) == 0:
		return nil
	}
	return r.visit(p)
}

// visitInParts settles the keys even if the visitor does not ask for them, as that shows damage.
func (r *reading) visitInParts(ctx context.Context, p *Partition, l *large, settle func([]byte) ([]byte, error)) error {
	read := false
	p.Effects, p.Parts = l.takeMembers(p.Effects), func(visit func([]byte) error) error {
		read = true
		return l.eachPart(ctx, settle, visit)
	}
	if err := r.visit(p); err != nil || read || !r.changed {
		return err
	}
	return p.Parts(func([]byte) error { return nil })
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
