package upkeep

import (
	"context"
	"slices"

	"github.com/homestead-db/homestead/internal/storage/history"
)

// A file from before format 5 has no salt, so it may be another of the same name, which lacks entries that
// pointers lead to. Only a pass over all of the bank's pointers shows that none is left. That takes minutes in
// a large bank, so one pass serves for as many files as there is room to keep twice.

// unsalted are files whose live entries have been copied, and which await that pass.
type unsalted struct {
	files     []history.Extent
	liveBytes int64
}

// crowds reports that they should be deleted before another is copied. Most of the room is left to new writes.
func (u unsalted) crowds(next victim, roomBytes int64, thrifty bool) bool {
	roomParts := int64(4)
	if thrifty {
		roomParts = pieceFiles
	}
	return roomParts*(u.liveBytes+next.liveBytes) > roomBytes
}

// deleteCopied deletes the files that no pointer leads to, and mends the others.
func (k *Keeper) deleteCopied(ctx context.Context, bank Bank, files []history.Extent) error {
	if len(files) == 0 {
		return nil
	}
	wanted := map[history.Number]bool{}
	if err := k.allPointers(ctx, bank, func(_ []byte, at history.Pointer, _ history.Summary) { wanted[at.File()] = true }); err != nil {
		return err
	}
	err := deleteFiles(bank, slices.DeleteFunc(slices.Clone(files), func(e history.Extent) bool { return wanted[e.Number] }))
	for _, e := range files {
		if wanted[e.Number] && err == nil {
			err = k.mend(ctx, bank, e.Number)
		}
	}
	return err
}

func deleteFiles(bank Bank, files []history.Extent) error {
	if len(files) == 0 {
		return nil
	}
	mover, err := bank.BeginMoving()
	if err != nil {
		return err
	}
	defer mover.End()
	return mover.Commit(files, true, mover.NewWriter(), nil)
}
