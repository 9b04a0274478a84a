package command

import (
	"hash/crc32"
	"slices"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/redis/event"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A user who is too large to be restored in one write is fenced meanwhile, so that nobody reads or writes a part.
// The fence is in the header, which every call reads anyway. It names the restore's nonce and its pattern.

// LoadFencedCode begins the errors that say that a partition's fence is not the one that a step needs.
const LoadFencedCode = "FENCED"

const (
	errLoadUnfinished replyError = LoadFencedCode + " another restore of the partition has not finished; run that again, with --replace and the same --match"
	errLoadOvertaken  replyError = LoadFencedCode + " another restore has taken the partition over"
)

// heedFence reports whether a program must not run.
func (r *Runner) heedFence(p *Program) (barred bool) {
	if stored, found := r.tx.Get(store.Headers, r.env.Partition); found {
		header, _ := partition.DecodeHeader(stored) // the caller has read it too, and reports any error
		r.report.Fence = header.Fence
	}
	switch {
	case r.report.Fence == 0:
		return false
	case p.Mode == Relay: // whose other operations touch no user's key
		return len(p.Commands) > 0 && len(p.Commands[0]) > 0 && slices.Contains([]event.Op{event.Deliver, event.Abandon}, event.Op(p.Commands[0][0]))
	case p.Mode != Single && p.Mode != Atomic:
		return true
	}
	return slices.ContainsFunc(p.Commands, func(args [][]byte) bool {
		return len(args) == 0 || !is(args[0], "hs.load") && !is(args[0], "hs.erase")
	})
}

func fenceOf(nonce uint64, pattern []byte) uint64 {
	return (nonce|1)<<32 | uint64(crc32.ChecksumIEEE(pattern))
}

func (r *Runner) holdsFence(nonce uint64) bool { return r.report.Fence>>32 == fenceOf(nonce, nil)>>32 }

// loadFence takes over from a restore that has not finished, if it will mend all that that one has touched.
func (r *Runner) loadFence(nonce uint64, pattern []byte) error {
	old, fence := r.report.Fence, fenceOf(nonce, pattern)
	if old != 0 && !r.holdsFence(nonce) {
		if uint32(old) != uint32(fence) && string(pattern) != "*" {
			return errLoadUnfinished
		}
		r.dropLoading()
	}
	r.report.Fence = fence
	return r.ok()
}

// loadExpect fails unless the partition has the fence of a nonce, or for zero has none.
func (r *Runner) loadExpect(nonce uint64) error {
	switch {
	case nonce == 0 && r.report.Fence != 0:
		return errLoadUnfinished
	case nonce != 0 && !r.holdsFence(nonce):
		return errLoadOvertaken
	}
	r.unfenced = nonce == 0
	return r.ok()
}
