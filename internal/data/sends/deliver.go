package sends

import (
	"encoding/binary"

	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// Commands are what a delivery needs of those that it carries.
type Commands struct {
	// Run runs one as a transaction of its own, and drops its reply.
	Run func(args [][]byte) error
	// AsSent returns one of its words as the client gave it.
	AsSent func(args [][]byte, i int) []byte
}

// TakeParcel carries out event.Deliver, event.Abandon or event.Settle.
func TakeParcel(tx *engine.Tx, commands Commands, op event.Op, encoded []byte) (receipt []byte, _ error) {
	var p event.Parcel
	if event.Decode(encoded, &p) != nil {
		return nil, engine.ErrMalformed
	} else if tx.Report.DateMillis = tx.Earliest(); tx.Report.DateMillis <= p.AfterMillis {
		return nil, errEarly
	}
	if op == event.Settle {
		for i := range p.Sends {
			tx.Delete(store.Members, OutboxKey(tx, p.Sends[i].Number))
		}
		return nil, nil
	} else if tx.Env.Full != "" {
		return nil, tx.ErrFull()
	}
	return event.Encode(deliver(tx, commands, p.Sends, op == event.Abandon)), nil
}

// deliver runs sends until one passes a limit of the program. That one has failed only if it had the program to itself.
func deliver(tx *engine.Tx, commands Commands, sends []event.Send, abandoned bool) *event.Receipt {
	receipt := &event.Receipt{AtMillis: tx.Latest()}
	for ; receipt.Done < len(sends); receipt.Done++ {
		if receipt.Ran > 0 && tx.Slow() {
			break
		}
		s, start := &sends[receipt.Done], tx.Savepoint()
		stored, _ := tx.Load(store.Members, receivedKey(tx, s.From))
		last, _ := binary.Uvarint(stored)
		fresh, failed := tx.Refusal == nil && s.Number > last, false
		if fresh || s.Restored { // which may have run in the cluster that was backed up
			noteSender(tx, s.From)
		}
		if fresh {
			tx.Put(store.Members, receivedKey(tx, s.From), binary.AppendUvarint(tx.Digits[:0], s.Number))
			AdvanceCounter(tx)
			failed = receive(tx, commands, s, receipt.Done == 0, abandoned)
		}
		if tx.Refusal != nil {
			if receipt.Done > 0 && !tx.Void() {
				tx.Undo(start)
			}
			break
		} else if fresh {
			receipt.Ran++
		}
		if failed {
			receipt.Failed++
		}
	}
	return receipt
}

// receive runs a send. One that fails goes back to its sender, where an erasure will find it. The sender then lists it in the cluster's stream.
func receive(tx *engine.Tx, commands Commands, s *event.Send, first, abandoned bool) (failed bool) {
	start := tx.Savepoint()
	var err error = errReceiverGone
	returned := IsFailure(s, event.ErrorsKeyOf(s.To))
	listing := IsFailure(s, []byte(event.ErrorsKey))
	if returned {
		takeBack(tx, commands, s)
		err = nil
	} else if abandoned && !listing {
		Post(tx, s.From, s.Command)
		return true
	} else if listing || isPurgeStep(s) || !mayBeErasedSince(tx, s) {
		err = commands.Run(s.Command)
	}
	if tx.Refusal != nil && (!first || tx.Void()) {
		return false
	} else if tx.Refusal != nil {
		err = tx.Refusal
	}
	if err == nil {
		return false
	}
	if tx.Undo(start); first && !tx.Env.Brevity.Bounds() {
		tx.RenewSteps()
	}
	if returned || listing { // someone has put another value in the place of the cluster's stream, where only other listings wait
		tx.Refuse(err)
		return false
	}
	Post(tx, s.From, failureOf(s, err.Error(), commands.AsSent))
	return true
}

// mayBeErasedSince compares what the two homes' clocks showed. Either side's date may have been put later than that, to follow
// some earlier write, but a send's number still has its clock's reading.
func mayBeErasedSince(tx *engine.Tx, s *event.Send) bool {
	_, clockMillis := tx.Tombstone()
	return clockMillis != 0 && min(s.AtMillis, int64(s.Number/numbersPerMilli)) <= clockMillis+engine.SkewMillis
}

// isPurgeStep relies on Receiver, which lets no client send that command.
func isPurgeStep(s *event.Send) bool { return len(s.Command) > 0 && engine.Is(s.Command[0], "hs.load") }
