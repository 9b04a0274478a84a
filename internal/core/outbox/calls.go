package outbox

import (
	"errors"
	"strings"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/split"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/event"
)

// newCall returns one that moves nobody, and would rather wait than be refused.
func newCall(kind call.Kind, name []byte, p command.Program) *call.Call {
	return &call.Call{Uncounted: true, Request: call.Request{
		Kind: kind, Slot: partition.StoredSlot(name), Partition: name, Program: p, Bulk: true, NoMove: true,
	}}
}

func writeTo(name []byte, op event.Op, words ...[]byte) *call.Call {
	return newCall(call.Write, name, command.RelayProgram(op, words...))
}

// laneCall returns a call for the partition that has a lane's catalog.
func laneCall(kind call.Kind, cluster *topology.Cluster, shard topology.Shard, id lane.ID, op event.Op, words ...[]byte) *call.Call {
	return split.LaneCall(kind, cluster, shard, id, command.RelayProgram(op, words...))
}

// laneCalls returns one for each of a shard's lanes.
func laneCalls(kind call.Kind, cluster *topology.Cluster, lanes topology.RegionSet, shard topology.Shard, op event.Op, word []byte) (calls []*call.Call) {
	for id := range lanes.All {
		calls = append(calls, laneCall(kind, cluster, shard, lane.ID(id), op, word))
	}
	return calls
}

// streamCall returns a call for one of a feed's streams.
func streamCall(kind call.Kind, op event.Op, f *event.Feed, number int, batch []byte) *call.Call {
	key, brief := f.Key(number), event.Feed{ID: f.ID, RetainSeconds: f.RetainSeconds, Snapshot: f.Snapshot}
	return newCall(kind, partition.Of(key), command.RelayProgram(op, key, event.Encode(&brief), batch))
}

// A Refusal is an error that a call was answered with. It begins with its code.
type Refusal string

func (r Refusal) Error() string { return string(r) }

func hasCode(err error, code string) bool {
	var refusal Refusal
	return errors.As(err, &refusal) && strings.HasPrefix(string(refusal), code+" ")
}

// replyOf returns an error for a call that failed in any way.
func replyOf(c *call.Call) (resp.Value, error) {
	if c.Outcome != call.Answered {
		return resp.Value{}, errors.New(string(c.Reply))
	}
	reply, _, err := resp.ParseReply(c.Reply)
	if reply.Kind == resp.Error {
		err = Refusal(reply.Bytes)
	}
	return reply, err
}

func (r *Relay) call(c *call.Call, done func(reply resp.Value, err error)) {
	c.Stream = call.Stream(r.env.Random())
	r.callInOrder(c, done)
}

// callInOrder is call for one that has its stream.
func (r *Relay) callInOrder(c *call.Call, done func(reply resp.Value, err error)) {
	r.env.Call(c, func() { done(replyOf(c)) })
}

func (r *Relay) advanceCall(progress *event.Progress, more ...[]byte) *call.Call {
	return laneCall(call.Write, r.cluster, r.shard, r.duty, event.Advance, append([][]byte{event.Encode(progress)}, more...)...)
}

func (r *Relay) advance(progress *event.Progress, done func(error)) {
	r.call(r.advanceCall(progress), func(_ resp.Value, err error) { done(err) })
}
