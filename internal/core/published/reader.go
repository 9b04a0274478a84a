package published

import (
	"errors"
	"fmt"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/event"
)

// A request is a survey in mode Ready, whose words are a cursor, which is empty at first, a filter, and one that is empty unless
// the answer must be prompt. An answer is one of these bytes, the next cursor, and the events between the two that pass.
const (
	news  = 'n'
	quiet = 'q' // so the leader may hold it back, until there is news
	gap   = 'g'
)

// IsRequest reports whether a call is a Reader's.
func IsRequest(r *call.Request) bool { return r.Kind == call.Survey && r.Program.Mode == command.Ready }

// IsQuiet reports whether the answer to that has nothing that cannot wait.
func IsQuiet(reply []byte) bool { return len(reply) > 0 && reply[0] == quiet }

func parseRequest(words [][]byte) (cursor lane.Vector, filter Filter, prompt, ok bool) {
	if len(words) != 3 || len(words[0]) == 0 || wire.Decode(words[0], &cursor) != nil {
		return cursor, nil, false, false
	}
	return cursor, words[1], len(words[2]) > 0, true
}

func appendAnswer(reply []byte, kind byte, cursor *lane.Vector) []byte {
	encoded := wire.Append(nil, cursor)
	return append(append(reply, kind, byte(len(encoded))), encoded...)
}

// A Reader follows the messages of some slots of a shard, from its first answer on. It is a state machine.
type Reader struct {
	shard      topology.Shard
	slots      topology.SlotRange
	cursor     []byte
	branch     lane.Branch
	answeredAt time.Duration
}

// NewReader returns one for the shard that has a slot.
func NewReader(shards topology.ShardMap, slot topology.Slot, now time.Duration) *Reader {
	r := &Reader{shard: shards.ShardOf(slot), answeredAt: now}
	r.slots, _ = shards.SlotsOf(r.shard)
	return r
}

// Request returns the next, which waits for news unless it is to be prompt. It may take the place of one whose
// result is then never taken. A shard that has given its last slot away refuses it.
func (r *Reader) Request(stream call.Stream, filter Filter, prompt bool) call.Request {
	words := [][]byte{r.cursor, filter, nil}
	if prompt {
		words[2] = []byte{1}
	}
	return call.Request{
		Kind: call.Survey, Stream: stream, Slot: r.slots.End - 1, Target: r.shard.Target(), NoMove: true,
		Program: command.Program{Mode: command.Ready, Commands: [][][]byte{words}},
	}
}

// Begun reports whether it will get all that is published from now on and passes its filters, or else fail.
func (r *Reader) Begun() bool { return r.cursor != nil }

// Take delivers the messages of a request's result, which alias it. After an error the reader may have missed some, and is of no more use.
func (r *Reader) Take(result *call.Result, shards topology.ShardMap, now time.Duration, deliver func(*event.Message)) error {
	reply := result.Reply
	switch slots, _ := shards.SlotsOf(r.shard); {
	case slots != r.slots:
		return errors.New("the shard has been split")
	case result.Outcome != call.Answered && now-r.answeredAt < Patience:
		return nil
	case result.Outcome != call.Answered:
		return fmt.Errorf("the shard has not answered for %v: %s", Patience, reply)
	case len(reply) < 2 || reply[0] != news && reply[0] != quiet || len(reply) < 2+int(reply[1]):
		return errors.New("the shard's leader no longer has the next messages")
	case r.Begun() && result.Branch != r.branch:
		return errors.New("an operator has given up some of the shard's data")
	}
	end := 2 + int(reply[1])
	r.cursor, r.branch, r.answeredAt = append([]byte{}, reply[2:end]...), result.Branch, now
	var m event.Message
	for e := range event.All(reply[end:]) {
		if err := wire.Decode(e.Body, &m); err != nil {
			return err
		}
		// A replica that lags has yet to apply entries from before a split. The new shard's reader is ahead of those.
		if r.slots.Has(partition.Slot(partition.Of(m.Channel))) {
			deliver(&m)
		}
	}
	return nil
}
