package command

import (
	"slices"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/feeds"
	"github.com/homestead-db/homestead/internal/data/restores"
	"github.com/homestead-db/homestead/internal/data/sends"
	"github.com/homestead-db/homestead/internal/storage/store"
)

const errFeedFenced engine.Error = "TRYAGAIN: " + restores.ClusterFenced

// heedFence reports whether a program must not run.
func (r *Runner) heedFence(p *Program) (barred bool) {
	if !r.Env.Unfenced {
		if stored, found := r.Store.Get(store.Headers, r.Env.Partition); found {
			header, _ := partition.DecodeHeader(stored) // the caller has read it too, and reports any error
			r.Report.Fence = header.Fence
		}
	}
	switch {
	case r.Report.Fence == 0 && (!r.Env.Fenced || restores.OutsideFence(r.Env.Partition)):
		return false
	case p.Mode == Relay: // whose other operations touch no user's key
		return len(p.Commands) > 0 && len(p.Commands[0]) > 0 && slices.Contains([]event.Op{event.Deliver, event.Abandon}, event.Op(p.Commands[0][0]))
	case p.Mode != Single && p.Mode != Atomic:
		return true
	}
	return slices.ContainsFunc(p.Commands, func(args [][]byte) bool {
		return len(args) == 0 || !engine.Is(args[0], "hs.load") && !engine.Is(args[0], "hs.erase")
	})
}

func load(r *Runner, args [][]byte) error {
	result, err := r.loader.Step(&r.Tx, args)
	switch {
	case err != nil:
		return err
	case result == restores.Done:
		return r.ok()
	}
	return r.boolean(result == restores.KeysLeft)
}

// RelayProgram returns the program for an operation.
func RelayProgram(op event.Op, words ...[]byte) Program {
	return Program{Mode: Relay, Commands: [][][]byte{append([][]byte{[]byte(op)}, words...)}}
}

// runRelay replies with a string, which is empty unless the operation has a result.
func (r *Runner) runRelay(words [][]byte) (err error) {
	var padded [4][]byte // a word that is missing fails to decode
	copy(padded[:], words)
	var result []byte
	op := event.Op(padded[0])
	switch {
	case op == event.ReadCatalog:
		result = event.Encode(feeds.Catalog(&r.Tx))
	case op == event.ReadProgress:
		p := feeds.Progress(&r.Tx)
		p.Stragglers, p.Undone, p.Retold, p.Stamp = nil, 0, 0, 0 // which a gateway of format 6 could not read
		result = event.Encode(p)
	case op != event.Untended && !r.Writable:
		err = errNotAtHome
	case op == event.Deliver || op == event.Abandon || op == event.Settle:
		result, err = sends.TakeParcel(&r.Tx, sends.Commands{Run: r.runSent, AsSent: AsSent}, op, padded[1])
	case op == event.Define && feeds.Catalog(&r.Tx).Fence == event.Raised: // as the restore would take its streams for clients' keys
		err = errFeedFenced
	case op == event.Define || op == event.Retire || op == event.Forget:
		result, err = feeds.AmendCatalog(&r.Tx, op, padded[1], padded[2])
	case op == event.Raise:
		result, err = feeds.SetFence(&r.Tx, event.Raised, padded[1])
	case op == event.Lift:
		result, err = feeds.SetFence(&r.Tx, event.Lifted, padded[1])
	case op == event.Adopt:
		err = feeds.AdoptCatalog(&r.Tx, padded[1])
	case op == event.Install:
		err = feeds.Install(&r.Tx, padded[1])
	case op == event.Advance:
		if err = feeds.Advance(&r.Tx, padded[1]); len(words) > 2 && r.Env.Format >= 8 {
			r.Emit(event.Backlogged, words[2])
		}
	case (op == event.Announce || op == event.Mention) && len(words) > 1:
		result, err = feeds.Announce(&r.Tx, op, words[1], words[2:])
	default:
		result, err = feeds.RunOnStream(&r.Tx, op, padded[1], padded[2], padded[3])
	}
	// The rest store little, and run on full disks too. Dropping a feed, or letting go of its log, is a way to make room.
	if op != event.Deliver && op != event.Append && (op != event.Tend || r.Freed) {
		r.PutBytes = 0
	}
	if err != nil {
		return err
	}
	return r.bulk(result)
}
