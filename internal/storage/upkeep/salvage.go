package upkeep

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/homestead-db/homestead/internal/storage/history"
)

// Damage to a history file is mended without a copy of the shard. A salvage follows every pointer
// into the file, and so finds the keys whose values are lost. The shard's owner gets those from
// any other replica, however far that has applied: a pointer has its value's hash. The file is
// then collected like any other, with those values in place of the damaged ones.

// A file that has lost more than this is damage to the whole bank.
const maxLostValues, maxLostBytes = 16 << 10, 64 << 20

// ErrTooFlawed says so.
var ErrTooFlawed = fmt.Errorf("%w: too much of a history file is lost", history.ErrDamaged)

type salvage struct {
	Mover
	flaws *Flaws
	sweep history.Sweep
}

// salvage goes as far as it can with each of the live bank's damaged files.
func (k *Keeper) salvage(ctx context.Context, v Volume, _ func() int64) (err error) {
	for bank := v.Live(); err == nil; {
		s := salvage{flaws: bank.Flaws(), sweep: history.Sweep{Pacer: k.Pace}}
		if s.flaws == nil || s.flaws.ready() == 0 {
			break
		}
		if s.Mover, err = bank.BeginMoving(); s.Mover == nil {
			break
		}
		err = bank.Note(s.mend(ctx, s.flaws.ready()))
		s.End(false)
	}
	return err
}

func (s *salvage) mend(ctx context.Context, n history.Number) error {
	mended := func() { s.flaws.drop(func(m history.Number) bool { return m == n }) }
	i := slices.IndexFunc(s.Inventory().Files, func(e history.Extent) bool { return e.Number == n })
	if i < 0 { // it was a snapshot's
		mended()
		return nil
	}
	file := s.Files().Borrow(n)
	defer file.Release()
	old := s.Seal(s.Inventory().Files[i : i+1])
	if len(old) == 0 { // it has just grown, for the last time
		return nil
	}
	var moves []Move
	if err := s.EachPointer(ctx, func(key []byte, at history.Pointer, of history.Summary) error {
		if at.File() == n {
			moves = append(moves, Move{Key: bytes.Clone(key), Was: at, Of: of})
		}
		return nil
	}); err != nil {
		return err
	}
	slices.SortFunc(moves, func(a, b Move) int { return cmp.Compare(a.Was.Address, b.Was.Address) })

	out := s.NewWriter()
	defer out.Close()
	whole, err := s.copySound(ctx, file, moves, out)
	if whole && err == nil {
		if err = s.Commit(old, out, moves); err == nil {
			mended()
		}
	}
	return err
}

// copySound writes the moves' values, until it finds one that is still wanted. It notes all of those.
func (s *salvage) copySound(ctx context.Context, from *history.File, moves []Move, out *history.Writer) (whole bool, err error) {
	lostValues, lostBytes := 0, 0
	whole = true
	for i := 0; i < len(moves) && err == nil; i++ {
		m := &moves[i]
		var key, value []byte
		if key, value, err = s.sweep.Read(from, m.Was); err == nil && (!bytes.Equal(key, m.Key) || history.Summarize(value) != m.Of) {
			err = m.Was.Foreign()
		}
		if errors.Is(err, history.ErrDamaged) {
			if lostValues, lostBytes = lostValues+1, lostBytes+int(m.Was.Length); lostValues > maxLostValues || lostBytes > maxLostBytes {
				return false, ErrTooFlawed
			}
			value, err = s.flaws.replacement(*m), nil
			whole = whole && value != nil
		}
		if err = cmp.Or(err, ctx.Err()); whole && err == nil {
			m.At, err = out.Add(m.Key, value)
		}
	}
	return whole, err
}
