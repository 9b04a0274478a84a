// Package sends is what runs at a home for HS.SEND: it stores a send in its sender's outbox, has its receiver
// run it once, and returns one that fails. Package outbox carries them.
package sends

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A send is stored in its sender's outbox by the write that makes it. A relay then has the receiver run it, and
// afterwards deletes it. It may do either twice, but keeps the order of each sender's sends to a receiver. So the
// receiver need remember only the number of the last. None of these records is a key, so
// erasing a user, or restoring their keys, leaves them alone.

const (
	errReceiverGone engine.Error = engine.ErasedCode + " the receiver was erased while the send was on its way, or just before"
	errEarly        engine.Error = engine.EarlyCode + " the partition's home has yet to reach the date"

	// numbersPerMilli leaves a number within seven bytes.
	numbersPerMilli = store.SendsPerMilli
)

// Post adds a send to the partition's outbox.
func Post(tx *engine.Tx, to []byte, args [][]byte) {
	s := event.Send{From: tx.Env.Partition, To: to, Number: AdvanceCounter(tx), AtMillis: tx.ChangeTime(), Command: args}
	encoded := event.Encode(&s)
	tx.Put(store.Members, OutboxKey(tx, s.Number), encoded)
	if tx.Env.Format >= loggedOnceSince {
		s.Command = nil
		encoded = event.Encode(&s)
	}
	tx.Emit(event.Sent, encoded)
}

// loggedOnceSince is the format from which a send's command is only in its entry's effects, and not in its event too.
const loggedOnceSince wire.Version = 8

// Posted finds the sends that one entry's events tell of.
type Posted struct {
	Effects []byte
	// outboxes has what those put there, by key, once that has been needed.
	outboxes map[string][]byte
}

// Send returns a copy of the one that an event.Sent has or stands for.
func (p *Posted) Send(body []byte) (s event.Send, found bool) {
	if event.Decode(body, &s) == nil && len(s.Command) == 0 {
		if p.outboxes == nil {
			p.outboxes = map[string][]byte{}
			for w := range store.Writes(p.Effects) {
				if w.Put && w.Space == store.Members && bytes.HasPrefix(w.Key, []byte(layout.OutboxPrefix)) {
					p.outboxes[string(w.Key)] = w.Value
				}
			}
		}
		body = p.outboxes[string(outboxKeyIn(make([]byte, 0, 64), s.From, s.Number))]
	}
	found = len(body) > 0 && event.Decode(bytes.Clone(body), &s) == nil
	return s, found
}

// AdvanceCounter is called for each send that the partition makes or runs. So a restore can tell whether any came after its moment.
func AdvanceCounter(tx *engine.Tx) uint64 {
	stored, _ := tx.Load(store.Members, tx.OwnKey(layout.CounterPrefix))
	last, _ := binary.Uvarint(stored)
	// The date keeps new sends from passing for repeats, should an operator ever give up a sender's last writes.
	next := max(last+1, uint64(tx.Earliest())*numbersPerMilli)
	tx.Put(store.Members, tx.OwnKey(layout.CounterPrefix), binary.AppendUvarint(tx.Digits[:0], next))
	return next
}

// OutboxKey and receivedKey are valid until the next use of KeyBuffer.
func OutboxKey(tx *engine.Tx, number uint64) []byte {
	tx.KeyBuffer = outboxKeyIn(tx.KeyBuffer, tx.Env.Partition, number)
	return tx.KeyBuffer
}

// outboxKeyIn overwrites a buffer.
func outboxKeyIn(buffer, from []byte, number uint64) []byte {
	buffer = append(binary.BigEndian.AppendUint64(layout.AppendID(buffer[:0], 0), number), from...)
	copy(buffer, layout.OutboxPrefix)
	return buffer
}

func receivedKey(tx *engine.Tx, from []byte) []byte {
	tx.KeyBuffer = receivedKeyIn(tx.KeyBuffer, from, tx.Env.Partition)
	return tx.KeyBuffer
}

// receivedKeyIn overwrites a buffer. The key does not spell out the sender, as it outlasts an erasure of either.
func receivedKeyIn(buffer, from, to []byte) []byte {
	buffer = append(layout.AppendField(buffer[:0], from), to...)
	digest := sha256.Sum256(buffer)
	return append(append(append(buffer[:0], layout.ReceivedPrefix...), digest[:layout.SenderBytes]...), to...)
}

// Outboxes visits the sends that a shard has stored, with each sender's in order.
func Outboxes(data *store.Snapshot, slots topology.SlotRange, visit func(event.Send)) (err error) {
	for slot := slots.First; slot < slots.End && err == nil; slot++ {
		unread := data.Walk(slot, store.Members, []byte(layout.OutboxPrefix), func(key, stored []byte) bool {
			var s event.Send
			if !bytes.HasPrefix(key, []byte(layout.OutboxPrefix)) {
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

// Owns reports whether a write is of an outbox, of its counter, or of what has been received.
func Owns(w store.Write) bool {
	has := func(prefix string) bool { return bytes.HasPrefix(w.Key, []byte(prefix)) }
	return w.Space == store.Members && len(w.Key) >= layout.DeadlineBytes &&
		(has(layout.OutboxPrefix) || has(layout.CounterPrefix) || has(layout.ReceivedPrefix) && len(w.Key) >= layout.DeadlineBytes+layout.SenderBytes)
}

// Digest returns a number that changes with each send that a partition makes or runs, in any format. It is zero until the first.
func Digest(effects []byte) (digest uint64) {
	for w := range store.Writes(effects) {
		if Owns(w) && !bytes.HasPrefix(w.Key, []byte(layout.OutboxPrefix)) {
			digest += engine.KeyHash(slices.Concat(w.Key, w.Value))
		}
	}
	return digest
}

// IsCounter reports whether a write is of a partition's count of sends.
func IsCounter(w store.Write) bool {
	return w.Space == store.Members && bytes.HasPrefix(w.Key, []byte(layout.CounterPrefix))
}
