package command

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"strconv"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A send is stored in its sender's outbox by the write that makes it. A relay then has the receiver run it, and
// afterwards deletes it. It may do either twice, but keeps the order of each sender's sends to a receiver. So the
// receiver need remember only the number of the last. None of these records is a key, so
// erasing a user, or restoring their keys, leaves them alone.

// SendName is that of HS.SEND.
const SendName = "hs.send"

// EarlyCode starts the error of a relay's call that has come too soon, and is to be made again.
const EarlyCode = "EARLY"

const (
	errSendTooLarge  replyError = "ERR the command in HS.SEND exceeds the limit of 1 MiB"
	errSendScattered replyError = "CROSSSLOT The command in HS.SEND must have its keys in one partition"
	errSendAgain     replyError = "ERR a script that was sent with HS.SEND cannot send another script"
	errSendUntagged  replyError = "ERR the sender of HS.SEND must have a hash tag, or a key that could be one"
	errReceiverGone  replyError = LoadErasedCode + " the receiver was erased while the send was on its way, or just before"
	errEarly         replyError = EarlyCode + " the partition's home has yet to reach the date"

	// numbersPerMilli leaves a number within seven bytes.
	numbersPerMilli = store.SendsPerMilli
	senderBytes     = 16
)

func errSendsNoWrite(name string) error {
	return replyError("ERR HS.SEND takes a command that writes and does not block, so not '" + name + "'")
}

// Receiver returns the partition in which a command would run, or why it cannot be sent.
func Receiver(args [][]byte) ([]byte, error) {
	spec := Lookup(args[0])
	switch {
	case spec == nil:
		return nil, replyError("ERR HS.SEND cannot send '" + quote(args[0]) + "', as Homestead has no such command")
	case !spec.CheckArity(len(args)):
		return nil, errArity(spec.Name)
	case spec.run == nil || spec.Flags&Write == 0 || spec.Flags&(Admin|Guard|Blocks) != 0 || spec.Name == "evalsha":
		return nil, errSendsNoWrite(spec.Name)
	case (&event.Send{Command: args}).Size() > event.MaxSendBytes:
		return nil, errSendTooLarge
	}
	keys := spec.Keys(args, nil)
	if len(keys) == 0 {
		return nil, replyError("ERR a script in HS.SEND must declare a key")
	}
	name := partition.Of(keys[0])
	if slices.ContainsFunc(keys, func(key []byte) bool { return !bytes.Equal(partition.Of(key), name) }) {
		return nil, errSendScattered
	}
	return name, CheckSizes(keys, nil)
}

// IsSend reports whether a command is HS.SEND.
func IsSend(args [][]byte) bool { return len(args) > 0 && is(args[0], SendName) }

func send(r *Runner, args [][]byte) error {
	to, err := Receiver(args[1:])
	if err != nil {
		return err
	} else if r.receiving && Lookup(args[1]).Flags&Scripted != 0 { // or they could multiply for ever, with no client to stop
		return errSendAgain
	} else if key := event.ErrorsKeyOf(r.env.Partition); len(key) > MaxKeyBytes || !bytes.Equal(partition.Of(key), r.env.Partition) {
		return errSendUntagged
	}
	r.hasSend = true
	r.post(to, args[1:])
	return r.ok()
}

// post adds a send to the partition's outbox.
func (r *Runner) post(to []byte, args [][]byte) {
	s := event.Send{From: r.env.Partition, To: to, Number: r.advanceCounter(), AtMillis: r.changeTime(), Command: args}
	encoded := event.Encode(&s)
	r.put(store.Members, r.outboxKey(s.Number), encoded)
	r.emit(event.Sent, encoded)
}

// advanceCounter is called for each send that the partition makes or runs. So a restore can tell whether any came after its moment.
func (r *Runner) advanceCounter() uint64 {
	stored, _ := r.load(store.Members, r.ownKey(counterPrefix))
	last, _ := binary.Uvarint(stored)
	// The date keeps new sends from passing for repeats, should an operator ever give up a sender's last writes.
	next := max(last+1, uint64(r.earliest())*numbersPerMilli)
	r.put(store.Members, r.ownKey(counterPrefix), binary.AppendUvarint(r.digits[:0], next))
	return next
}

// outboxKey and receivedKey are valid until the next use of r.key.
func (r *Runner) outboxKey(number uint64) []byte {
	r.key = append(binary.BigEndian.AppendUint64(appendID(r.key[:0], 0), number), r.env.Partition...)
	copy(r.key, outboxPrefix)
	return r.key
}

// receivedKey does not spell out the sender, as it outlasts an erasure of either.
func (r *Runner) receivedKey(from []byte) []byte {
	r.key = append(appendField(r.key[:0], from), r.env.Partition...)
	digest := sha256.Sum256(r.key)
	r.key = append(append(append(r.key[:0], receivedPrefix...), digest[:senderBytes]...), r.env.Partition...)
	return r.key
}

func (r *Runner) takeParcel(op event.Op, encoded []byte) (receipt []byte, _ error) {
	var p event.Parcel
	if event.Decode(encoded, &p) != nil {
		return nil, errMalformed
	} else if r.report.DateMillis = r.earliest(); r.report.DateMillis <= p.AfterMillis {
		return nil, errEarly
	}
	if op == event.Settle {
		for i := range p.Sends {
			r.delete(store.Members, r.outboxKey(p.Sends[i].Number))
		}
		return nil, nil
	} else if r.env.Full != "" {
		return nil, r.errFull()
	}
	return event.Encode(r.deliver(p.Sends, op == event.Abandon)), nil
}

// deliver runs sends until one passes a limit of the program. That one has failed only if it had the program to itself.
func (r *Runner) deliver(sends []event.Send, abandoned bool) *event.Receipt {
	receipt := &event.Receipt{AtMillis: r.latest()}
	for r.atomic, r.receiving = true, true; receipt.Done < len(sends); receipt.Done++ {
		if receipt.Ran > 0 && r.env.Slow != nil && r.env.Slow() {
			break
		}
		s, start := &sends[receipt.Done], r.savepoint()
		stored, _ := r.load(store.Members, r.receivedKey(s.From))
		last, _ := binary.Uvarint(stored)
		fresh, failed := r.refusal == nil && s.Number > last, false
		if fresh || s.Restored { // which may have run in the cluster that was backed up
			r.noteSender(s.From)
		}
		if fresh {
			r.put(store.Members, r.receivedKey(s.From), binary.AppendUvarint(r.digits[:0], s.Number))
			r.advanceCounter()
			failed = r.receive(s, receipt.Done == 0, abandoned)
		}
		if r.refusal != nil {
			if receipt.Done > 0 && !r.void() {
				r.undo(start)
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
func (r *Runner) receive(s *event.Send, first, abandoned bool) (failed bool) {
	start := r.savepoint()
	var err error = errReceiverGone
	returned := isFailure(s, event.ErrorsKeyOf(s.To))
	listing := isFailure(s, []byte(event.ErrorsKey))
	if returned {
		r.takeBack(s)
		err = nil
	} else if abandoned && !listing {
		r.post(s.From, s.Command)
		return true
	} else if listing || isPurgeStep(s) || !r.mayBeErasedSince(s) {
		err = r.runCommand(s.Command, true)
		err = cmp.Or(err, r.broken())
		r.payment = payment{} // each send is a transaction of its own, whose failure is not the delivery's
	}
	if r.refusal != nil && (!first || r.void()) {
		return false
	} else if r.refusal != nil {
		err = r.refusal
	}
	if r.out = r.out[:start.out]; err == nil {
		return false
	}
	if r.undo(start); first && !r.env.Brevity.bounds() {
		r.renewSteps()
	}
	if returned || listing { // someone has put another value in the place of the cluster's stream, where only other listings wait
		r.refuse(err)
		return false
	}
	r.post(s.From, failureOf(s, err.Error()))
	return true
}

// skewMillis is how far one home's date may be ahead of another's, while the cluster accepts both clocks.
const skewMillis = 2000

// mayBeErasedSince compares what the two homes' clocks showed. Either side's date may have been put later than that, to follow
// some earlier write, but a send's number still has its clock's reading.
func (r *Runner) mayBeErasedSince(s *event.Send) bool {
	_, clockMillis := r.tombstone()
	return clockMillis != 0 && min(s.AtMillis, int64(s.Number/numbersPerMilli)) <= clockMillis+skewMillis
}

// The record of a failure keeps so much of its error. If it has to be abridged, it keeps as much of each of its first few words.
const keptBytes, keptWords = 1 << 10, 32

// failureOf returns the command that records a send in its sender's stream.
func failureOf(s *event.Send, cause string) [][]byte {
	words := failureWords(event.ErrorsKeyOf(s.From), "from", string(s.From), "to", string(s.To), "time", strconv.FormatInt(s.AtMillis, 10), "error", cause[:min(len(cause), keptBytes)])
	for i := range s.Command {
		words = append(words, strconv.AppendInt(nil, int64(i), 10), asSent(s.Command, i))
	}
	return words
}

// GiveUp returns what event.Abandon takes in place of a send. That is abridged if it is large, or if it must be.
func GiveUp(s event.Send, cause string, abridge bool) event.Send {
	if isFailure(&s, []byte(event.ErrorsKey)) {
		return s
	} else if !isFailure(&s, event.ErrorsKeyOf(s.To)) {
		s.Command = failureOf(&s, "ERR "+cause)
	}
	if abridge || s.Size() > pieceBytes {
		s.Command = slices.Clone(s.Command[:min(len(s.Command), failureError+1+2*keptWords)])
		for i := failureError; i < len(s.Command); i++ {
			s.Command[i] = s.Command[i][:min(len(s.Command[i]), keptBytes)]
		}
		s.Command = append(s.Command, []byte("omitted"), []byte("1"))
	}
	return s
}

// A failure is an XADD, with these among its words.
const failureTo, failureTime, failureError = 6, 8, 10

// takeBack stores a send that has failed, unless its sender has been erased since it was sent.
func (r *Runner) takeBack(s *event.Send) {
	fields := []string{"from", string(s.To), "to", string(s.Command[failureTo]), "time", string(s.Command[failureTime])}
	if sentAt, _ := parseInt(s.Command[failureTime]); sentAt <= r.erasedAt() {
		fields = append(fields, "erased", "1")
	} else if key, err := r.storeFailure(s.Command); err != nil {
		fields = append(fields, "error", err.Error())
	} else {
		fields = append(fields, "key", string(key))
	}
	r.post([]byte(event.ErrorsKey), failureWords([]byte(event.ErrorsKey), fields...))
}

// storeFailure uses a spare stream if someone has put another value in the usual one's place. Waiting would stop all other sends to the sender.
func (r *Runner) storeFailure(words [][]byte) (key []byte, err error) {
	if err = r.runCommand(words, true); err != nil {
		words = slices.Clone(words)
		words[1] = append(slices.Clip(words[1]), ":spare"...)
		err = r.runCommand(words, true)
	}
	return words[1], err
}

func failureWords(key []byte, fields ...string) [][]byte {
	words := [][]byte{[]byte("xadd"), key, []byte("*")}
	for _, word := range fields {
		words = append(words, []byte(word))
	}
	return words
}

func isFailure(s *event.Send, key []byte) bool {
	if len(s.Command) <= failureTime || len(s.Command)%2 == 0 {
		return false
	}
	start := failureWords(key, "from")
	return slices.EqualFunc(s.Command[:len(start)], start, bytes.Equal)
}

// isPurgeStep relies on Receiver, which lets no client send that command.
func isPurgeStep(s *event.Send) bool { return len(s.Command) > 0 && is(s.Command[0], "hs.load") }

// void reports that the run counts for nothing, whatever it goes on to do.
func (r *Runner) void() bool { return r.report.Expensive || r.report.Unaffordable || r.tx.Err() != nil }

// undo returns to a savepoint as if nothing had failed.
func (r *Runner) undo(s savepoint) {
	r.refusal = nil
	r.fail(s, errMalformed)
	r.out = r.out[:s.out]
}

// Outboxes visits the sends that a shard has stored, with each sender's in order.
func Outboxes(data *store.Snapshot, slots topology.SlotRange, visit func(event.Send)) (err error) {
	for slot := slots.First; slot < slots.End && err == nil; slot++ {
		unread := data.Walk(slot, store.Members, []byte(outboxPrefix), func(key, stored []byte) bool {
			var s event.Send
			if !bytes.HasPrefix(key, []byte(outboxPrefix)) {
				return false
			} else if err = event.Decode(bytes.Clone(stored), &s); err == nil {
				visit(s)
			}
			return err == nil
		})
		err = errors.Join(err, unread)
	}
	return err
}

// IsOfSends reports whether a write is of an outbox, of its counter, or of what has been received.
func IsOfSends(w store.Write) bool {
	has := func(prefix string) bool { return bytes.HasPrefix(w.Key, []byte(prefix)) }
	return w.Space == store.Members && len(w.Key) >= deadlineBytes &&
		(has(outboxPrefix) || has(counterPrefix) || has(receivedPrefix) && len(w.Key) >= deadlineBytes+senderBytes)
}

// DigestOfSends returns a number that changes with each send that a partition makes or runs, in any format. It is zero until the first.
func DigestOfSends(effects []byte) (digest uint64) {
	for w := range store.Writes(effects) {
		if IsOfSends(w) && !bytes.HasPrefix(w.Key, []byte(outboxPrefix)) {
			digest += KeyHash(slices.Concat(w.Key, w.Value))
		}
	}
	return digest
}

func (r *Runner) loadCounter(counter []byte) error {
	if stored, _ := r.load(store.Members, r.ownKey(counterPrefix)); !bytes.Equal(stored, counter) {
		return errLoadSends
	}
	return r.ok()
}

// CounterWrite returns the one that stores a Load's Counter.
func CounterWrite(name, counter []byte) store.Write {
	return store.Write{Slot: partition.Slot(name), Space: store.Members, Key: append([]byte(counterPrefix), name...), Value: counter}
}

func isCounter(w store.Write) bool {
	return w.Space == store.Members && bytes.HasPrefix(w.Key, []byte(counterPrefix))
}

// loadOfSends stores such a write for a whole restore, or a counter for an import. That counts as a send, since the source's
// counter misses what format 6 has received, and one that is here may be from before the source's latest sends.
func (r *Runner) loadOfSends(w store.Write) error {
	if name, _ := Owner(w.Slot, w.Space, w.Key); !bytes.Equal(name, r.env.Partition) {
		return errLoadMalformed
	} else if isCounter(w) && !r.env.Fenced {
		r.advanceCounter()
		return nil
	}
	if bytes.HasPrefix(w.Key, []byte(outboxPrefix)) {
		var s event.Send
		if event.Decode(w.Value, &s) != nil || !bytes.Equal(s.From, r.env.Partition) || !bytes.Equal(w.Key, r.outboxKey(s.Number)) {
			return errLoadMalformed
		}
		s.Restored = true
		w.Value = event.Encode(&s)
		r.emit(event.Restored, nil)
	}
	r.put(w.Space, w.Key, w.Value)
	return nil
}
