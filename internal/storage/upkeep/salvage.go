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
	flaws *Flaws
	sweep history.Sweep
}

// salvage goes as far as it can with each of the live bank's damaged files.
func (k *Keeper) salvage(ctx context.Context, v Volume, _ func() int64) (err error) {
	for bank := v.Live(); err == nil; {
		flaws := bank.Flaws()
		if flaws == nil || flaws.ready() == 0 {
			break
		}
		err = bank.Note(k.mend(ctx, bank, flaws.ready()))
	}
	return err
}

// mend writes a file again by following its pointers, unless it has lost values that are still wanted.
func (k *Keeper) mend(ctx context.Context, bank Bank, n history.Number) error {
	defer k.Pace.Upkeep.Collect(0)()
	s := salvage{flaws: bank.Flaws(), sweep: history.Sweep{Pacer: k.Pace.Upkeep}}
	if s.flaws == nil {
		return nil
	}
	mended := func() { s.flaws.drop(func(m history.Number) bool { return m == n }) }
	old := bank.Seal(slices.DeleteFunc(slices.Clone(bank.Inventory().Files), func(e history.Extent) bool { return e.Number != n }))
	files := bank.HoldFiles()
	defer files.Release()
	if len(old) == 0 || files.Find(n) == nil { // it was a snapshot's
		mended()
		return nil
	}
	mover, err := bank.BeginMoving()
	if err != nil {
		return err
	}
	defer mover.End()
	moves, err := k.pointersInto(ctx, bank, n)
	if err != nil {
		return err
	}
	out := mover.NewWriter()
	defer out.Close()
	whole, err := s.copySound(ctx, files.Find(n), moves, out)
	if whole && err == nil {
		if err = mover.Commit(old, true, out, moves); err == nil {
			mended()
		}
	} else if err == nil {
		s.flaws.Add(n.Flawed())
	}
	return err
}

func (k *Keeper) allPointers(ctx context.Context, bank Bank, visit func(key []byte, at history.Pointer, of history.Summary)) (err error) {
	for from, more := []byte(nil), true; more && err == nil; more, err = from != nil, cmp.Or(err, ctx.Err()) {
		k.Pace.Upkeep.Step(func() { from, err = bank.SomePointers(from, stepPointers, visit) })
	}
	return err
}

// pointersInto returns those of a file, in the order of their entries.
func (k *Keeper) pointersInto(ctx context.Context, bank Bank, n history.Number) (moves []Move, err error) {
	err = k.allPointers(ctx, bank, func(key []byte, at history.Pointer, of history.Summary) {
		if at.File() == n {
			moves = append(moves, Move{Key: bytes.Clone(key), Was: at, Of: of})
		}
	})
	slices.SortFunc(moves, func(a, b Move) int { return cmp.Compare(a.Was.Address, b.Was.Address) })
	return moves, err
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
		if errors.Is(err, history.ErrDamaged) && !errors.Is(err, history.ErrUnavailable) {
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
