package command

import (
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// Feeds and sends keep records that are no user's keys. Like tombstones, those are in the index of
// expiring keys, after every real deadline. See record.go.
const (
	counterPrefix  = "\x00\x00\x00\x00\x00\x00\x00\x00\x80\x00\x00\x00\x00\x00\x00\x02"
	receivedPrefix = "\x00\x00\x00\x00\x00\x00\x00\x00\x80\x00\x00\x00\x00\x00\x00\x03"
	catalogPrefix  = "\x00\x00\x00\x00\x00\x00\x00\x00\x80\x00\x00\x00\x00\x00\x00\x04"
	progressPrefix = "\x00\x00\x00\x00\x00\x00\x00\x00\x80\x00\x00\x00\x00\x00\x00\x05"
	splitPrefix    = "\x00\x00\x00\x00\x00\x00\x00\x00\x80\x00\x00\x00\x00\x00\x00\x64"
	outboxPrefix   = store.OutboxPrefix
)

// SplitKey returns the key in Members of what a lane's partition stores about splits.
func SplitKey(name []byte) []byte { return append([]byte(splitPrefix), name...) }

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
		result = event.Encode(r.catalog())
	case op == event.ReadProgress:
		p := r.progress()
		p.Stragglers, p.Undone, p.Retold, p.Stamp = nil, 0, 0, 0 // which a gateway of format 6 could not read
		result = event.Encode(p)
	case op != event.Untended && !r.writable:
		err = errNotAtHome
	case op == event.Deliver || op == event.Abandon || op == event.Settle:
		result, err = r.takeParcel(op, padded[1])
	case op == event.Define && r.catalog().Fence == event.Raised: // as the restore would take its streams for clients' keys
		err = errFeedFenced
	case op == event.Define || op == event.Retire || op == event.Forget:
		result, err = r.amendCatalog(op, padded[1], padded[2])
	case op == event.Raise:
		result, err = r.setFence(event.Raised, padded[1])
	case op == event.Lift:
		result, err = r.setFence(event.Lifted, padded[1])
	case op == event.Adopt:
		err = r.adoptCatalog(padded[1])
	case op == event.Install:
		err = r.install(padded[1])
	case op == event.Advance:
		if err = r.advance(padded[1]); len(words) > 2 && r.env.Format >= 8 {
			r.emit(event.Backlogged, words[2])
		}
	case (op == event.Announce || op == event.Mention) && len(words) > 1:
		result, err = r.announce(op, words[1], words[2:])
	default:
		result, err = r.runOnFeed(op, padded[1], padded[2], padded[3])
	}
	// The rest store little, and run on full disks too. Dropping a feed, or letting go of its log, is a way to make room.
	if op != event.Deliver && op != event.Append && (op != event.Tend || r.freed) {
		r.putBytes = 0
	}
	if err != nil {
		return err
	}
	return r.bulk(result)
}

// Events returns those of the last run, which go into the log with its writes. They are valid until the next.
func (r *Runner) Events() []byte { return r.events }

func (r *Runner) emit(kind event.Kind, body []byte) {
	r.event.Kind, r.event.Body = kind, body
	r.events = r.event.AppendTo(r.events)
	r.event = event.Event{Feeds: r.event.Feeds[:0]}
	r.touch(r.events)
}

// ownKey returns that of one of the partition's own records. It is valid until the next use of r.key.
func (r *Runner) ownKey(prefix string) []byte {
	r.key = append(append(r.key[:0], prefix...), r.env.Partition...)
	return r.key
}

// loadOwn decodes such a record, if there is one.
func (r *Runner) loadOwn(prefix string, v wire.Value) {
	if stored, found := r.load(store.Members, r.ownKey(prefix)); found && event.Decode(stored, v) != nil {
		r.refuse(errDamaged)
	}
}
