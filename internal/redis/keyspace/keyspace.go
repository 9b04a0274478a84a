// Package keyspace counts keys for DBSIZE and INFO, by asking the leader of each shard.
package keyspace

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/storage/keycount"
)

const (
	// Libraries send INFO as they connect, and must not be held up by a shard that is down. So one that does
	// not name the section shares a count for passingAge, and waits for it until it has taken passingWait.
	passingAge, passingWait = time.Second, 100 * time.Millisecond
	// countingPause is how often a shard is asked whether it has finished counting.
	countingPause = 10 * time.Millisecond

	causeCounting = "the keys are being counted, which takes some seconds for each gigabyte of their names"
)

// A Count is some shards' answer. Unless its Cause is empty, it has no count.
type Count struct {
	keycount.Count
	Cause string
}

// A survey has the counts of some shards, once it is done.
type survey struct {
	stream call.Stream
	began  time.Time
	queued time.Duration // what its request had used of its time by then
	done   chan struct{}
	shards map[topology.Shard]Count
}

// A Counter asks the shards. Any goroutine may use it.
type Counter struct {
	Cluster *topology.Cluster
	// Do returns once some calls have ended.
	Do func([]*call.Call)

	mu   sync.Mutex
	last *survey // which InPassing shares
}

// Count blocks until it has asked some shards, for a request that has used some of its time.
func (c *Counter) Count(stream call.Stream, shards []topology.Shard, queued time.Duration) Count {
	k := &survey{began: time.Now(), queued: queued, stream: stream}
	c.askShards(k, shards, command.CountRequest{})
	return k.sum(shards)
}

// Leftovers is Count for the shards that have any: see restores.HasLeftovers.
func (c *Counter) Leftovers(stream call.Stream) Count {
	k := &survey{began: time.Now(), stream: stream}
	c.askShards(k, c.Shards(), command.CountRequest{Leftovers: true})
	return k.sum(c.Shards())
}

// Shards returns all that there may be.
func (c *Counter) Shards() []topology.Shard {
	shards := make([]topology.Shard, c.Cluster.MaxShards())
	for i := range shards {
		shards[i] = topology.Shard(i)
	}
	return shards
}

// InPassing returns a recent count of some shards. It hands any wait to block.
func (c *Counter) InPassing(shards []topology.Shard, block func(wait func())) Count {
	c.mu.Lock()
	if c.last == nil || c.last.ended() && time.Since(c.last.began) > passingAge {
		k := &survey{began: time.Now(), done: make(chan struct{})}
		c.last = k
		go func() {
			defer close(k.done)
			c.askShards(k, c.Shards(), command.CountRequest{InPassing: true})
		}()
	}
	k := c.last
	c.mu.Unlock()
	if wait := passingWait - time.Since(k.began); wait > 0 && !k.ended() {
		block(func() {
			select {
			case <-k.done:
			case <-time.After(wait):
			}
		})
	}
	if !k.ended() {
		return Count{Cause: "a shard has not answered yet"}
	}
	return k.sum(shards)
}

func (k *survey) ended() bool {
	select {
	case <-k.done:
		return true
	default:
		return false
	}
}

func (k *survey) sum(shards []topology.Shard) (total Count) {
	for _, shard := range shards {
		one := k.shards[shard]
		total.Count, total.Cause = total.Plus(one.Count), cmp.Or(total.Cause, one.Cause)
	}
	return total
}

// askShards fills k, and waits for those that are counting for as long as a request may take.
func (c *Counter) askShards(k *survey, shards []topology.Shard, asked command.CountRequest) {
	patience := call.Timeout - 20*countingPause - k.queued
	if asked.InPassing {
		patience = passingWait - 2*countingPause
	}
	k.shards = make(map[topology.Shard]Count, len(shards))
	holders := c.Cluster.Map()
	shards = slices.DeleteFunc(slices.Clone(shards), func(s topology.Shard) bool { _, some := holders.SlotsOf(s); return !some })
	for {
		calls, waited := make([]*call.Call, len(shards)), time.Since(k.began)
		asked.Waited = waited
		request := asked.Command()
		for i, shard := range shards {
			slots, _ := holders.SlotsOf(shard) // one that has given the last away refuses, as its count would be short
			q := &call.Call{Request: call.Request{Stream: k.stream}, Waited: k.queued + waited}
			calls[i], q.Kind, q.Slot, q.Target, q.Program.Commands = q, call.Survey, slots.End-1, shard.Target(), [][][]byte{request}
		}
		c.Do(calls)
		var counting []topology.Shard
		for i, shard := range shards {
			if k.shards[shard] = parseShardCount(shard, &calls[i].Result); k.shards[shard].Cause == causeCounting {
				counting = append(counting, shard)
			}
		}
		if shards = counting; len(shards) == 0 || time.Since(k.began) > patience {
			return
		}
		time.Sleep(countingPause)
	}
}

func parseShardCount(shard topology.Shard, result *call.Result) Count {
	reply, _, _ := resp.ParseReply(result.Reply)
	switch {
	case result.Outcome != call.Answered:
		return Count{Cause: fmt.Sprintf("shard %d cannot count its keys: %s", shard, result.Reply)}
	case result.Failed():
		return Count{Cause: fmt.Sprintf("shard %d is led by a node of an older release, which cannot count its keys", shard)}
	case reply.Len < 2:
		return Count{Cause: causeCounting}
	}
	return Count{Count: keycount.Count{Keys: reply.Next().Int, Expiring: reply.Next().Int}}
}
