package upkeep

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/storage/history"
	"github.com/homestead-db/homestead/internal/storage/pace"
	"github.com/homestead-db/homestead/internal/storage/pack"
)

// batchBytes of entries have their pointers looked up together. A user with more than that has theirs
// searched once for each batch, as entries come by age.
const batchBytes = 6 << 20

// A packer copies the live ones of the entries that it is given to packs, and commits each pack as it fills.
// It looks up only those entries' pointers, so neither its work nor its memory grows with the bank.
type packer struct {
	bank      Bank
	pacer     *pace.Worker
	from      []history.Extent // oldest first
	fileBytes int64

	batch history.Batch
	mover Mover // nil between packs
	out   *history.Writer
	moves []Move
	bytes int64
}

func (p *packer) add(ctx context.Context, e *history.Entry) error {
	p.pacer.Breathe()
	if p.batch.Add(*e); int64(p.batch.Bytes()) < min(batchBytes, p.fileBytes/2) {
		return nil
	}
	err := cmp.Or(p.copyLive(), ctx.Err())
	if err == nil && (p.bytes >= p.fileBytes || len(p.moves) >= history.MaxFileEntries*15/16) {
		return p.commit(false)
	}
	return err
}

func (p *packer) copyLive() (err error) {
	defer p.batch.Reset()
	if p.mover == nil { // before any lookup, so that it knows of all that changes afterwards
		if p.mover, err = p.bank.BeginMoving(); err != nil {
			return err
		}
		p.out = p.mover.NewWriter()
	}
	entries := p.batch.Entries
	moves, sorted := make([]Move, len(entries)), make([]*Move, len(entries))
	for i := range entries {
		moves[i].Key, sorted[i] = entries[i].Key, &moves[i]
	}
	slices.SortFunc(sorted, func(a, b *Move) int { return bytes.Compare(a.Key, b.Key) })
	if err = p.mover.LookUp(sorted, p.pacer.Breathe); err != nil {
		return err
	}
	for i, m := range moves {
		if m.Was.Address != entries[i].At.Address {
			continue
		} else if m.Of != entries[i].Of {
			return m.Was.Foreign()
		} else if m.At, err = p.out.Copy(&entries[i]); err != nil {
			return err
		}
		m.Key = bytes.Clone(m.Key)
		p.moves, p.bytes = append(p.moves, m), p.bytes+int64(m.At.Length)
	}
	return nil
}

// commit is told whether the files that the entries came from have no others.
func (p *packer) commit(emptied bool) error {
	defer p.close()
	if err := p.copyLive(); err != nil || len(p.moves) == 0 && !emptied {
		return err
	}
	return p.mover.Commit(p.from, emptied, p.out, p.moves)
}

// close gives up what has not been committed.
func (p *packer) close() {
	if p.mover != nil {
		p.out.Close()
		p.mover.End()
	}
	p.mover, p.moves, p.bytes = nil, p.moves[:0], 0
}

// repack moves the live entries of some sealed files to packs. It is told whether to delete those files.
// The census may be nil.
func (k *Keeper) repack(ctx context.Context, bank Bank, piece []history.Extent, c *census, deleting bool) error {
	p := packer{bank: bank, pacer: k.Pace.Upkeep.NewWorker(), from: piece, fileBytes: bank.Inventory().FileBytes}
	defer p.close()
	held := bank.HoldFiles()
	defer held.Release()
	var files []pack.Source
	content := bank.Inventory().Content
	for _, e := range p.from {
		f := held.Find(e.Number)
		if f == nil || !f.Is(e) {
			return ErrReplaced
		}
		files = append(files, pack.Source{File: f, Dead: c.deadIn(e, content)})
	}
	interrupted := func() error {
		p.pacer.Breathe()
		return ctx.Err()
	}
	if len(files) == 0 {
		return nil
	} else if err := pack.Merge(files, p.pacer, interrupted, func(e *history.Entry) error { return p.add(ctx, e) }); err != nil {
		return err
	}
	return p.commit(deleting)
}

// Each gathering adds a file, and a layer to the tables. So unless many entries wait, it is followed by a rest.
const gatherRests, longestGatherRest = 1000, 10 * time.Second

// gather writes a pack of the entries that requests have found scattered.
func (k *Keeper) gather(ctx context.Context, v Volume, roomBytes func() int64) error {
	s, began := v.Schedule(), k.Now()
	full := s.Scattered.Fullness()
	if full == 0 || full < 0.5 && began.Before(s.gatherAt) || k.Pace.Thrifty.Load() || int64(full*pack.MaxQueuedBytes) > roomBytes() {
		return nil
	}
	bank := v.Live()
	inventory := bank.Inventory()
	if len(inventory.Files) == 0 || bank.Damage() != nil {
		return nil
	}
	defer k.Pace.Upkeep.Collect(0)()
	files, p := bank.HoldFiles(), packer{bank: bank, pacer: k.Pace.Upkeep.NewWorker(), from: inventory.Files[len(inventory.Files)-1:], fileBytes: inventory.FileBytes}
	defer files.Release()
	defer p.close()
	var entries int64
	err := s.Scattered.Drain(files, p.pacer, func(e *history.Entry) error {
		entries++
		return p.add(ctx, e)
	})
	if bank.CountDeletes(entries); err == nil {
		err = p.commit(false)
	}
	s.gatherAt = k.Now().Add(min(gatherRests*k.Now().Sub(began), longestGatherRest))
	return bank.Note(err)
}
