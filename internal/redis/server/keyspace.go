package server

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/redis/command"
	"github.com/homestead-db/homestead/internal/redis/resp"
	"github.com/homestead-db/homestead/internal/redis/slotmap"
	"github.com/homestead-db/homestead/internal/storage/keycount"
)

// This file is DBSIZE and INFO keyspace, which ask the leader of each shard for its count.

const (
	// Libraries send INFO as they connect, and must not be held up by a shard that is down. So one that does
	// not name the section shares a count for passingAge, and waits for it until it has taken passingWait.
	passingAge, passingWait = time.Second, 100 * time.Millisecond
	// countingPause is how often a shard is asked whether it has finished counting.
	countingPause = 10 * time.Millisecond

	causeCounting = "the keys are being counted, which takes some seconds for each gigabyte of their names"
)

// A shardCount is one shard's answer. Unless its cause is empty, it has no count.
type shardCount struct {
	keycount.Count
	cause string
}

// A keyspace has the counts of some shards, once it is done.
type keyspace struct {
	began  time.Time
	queued time.Duration // what its request had used of its time by then
	done   chan struct{}
	shards map[topology.Shard]shardCount
}

// passingCount is the keyspace that plain INFO shares.
type passingCount struct {
	mu   sync.Mutex
	last *keyspace
}

func (s *Server) allShards() []topology.Shard {
	shards := make([]topology.Shard, s.options.Cluster.Shards)
	for i := range shards {
		shards[i] = topology.Shard(i)
	}
	return shards
}

// countedShards returns those that this connection takes to be the database. A cluster client adds up what its masters say.
func (c *conn) countedShards() []topology.Shard {
	o, shards := &c.server.options, c.server.allShards()
	if layout := o.Backend.Layout(); c.routing != nil && layout.Direct && c.dialect() != slotmap.OneMaster {
		return slices.DeleteFunc(shards, func(s topology.Shard) bool { return layout.Shards[s].Primary.Node != o.Self.ID })
	}
	return shards
}

// dbsize runs DBSIZE.
func (c *conn) dbsize() error {
	total, err := c.countKeys()
	if err != nil {
		return err
	}
	return c.reply(resp.AppendInt(c.work.out, total.Keys))
}

// countKeys returns a count that covers the connection's earlier writes, or says why there is none.
func (c *conn) countKeys() (keycount.Count, error) {
	total := shardCount{cause: string(c.awaitEarlierCalls())}
	if total.cause == "" {
		shards, k := c.countedShards(), &keyspace{began: time.Now(), queued: min(c.now-c.since(), c.server.limits.roomTimeout)}
		c.block(func() { c.server.askShards(k, c.stream(), shards, false) })
		total = k.sum(shards)
	}
	switch {
	case total.cause == "":
		return total.Count, nil
	case c.refusedRead() == call.Unknown:
		return total.Count, refusal(unknown + total.cause)
	}
	return total.Count, refusal(tryAgain + total.cause)
}

func (c *conn) countKeysInPassing() shardCount {
	s, p := c.server, &c.server.passingCount
	p.mu.Lock()
	if p.last == nil || p.last.ended() && time.Since(p.last.began) > passingAge {
		k := &keyspace{began: time.Now(), done: make(chan struct{})}
		p.last = k
		go func() {
			defer close(k.done)
			s.askShards(k, s.streamBase, s.allShards(), true)
		}()
	}
	k := p.last
	p.mu.Unlock()
	if wait := passingWait - time.Since(k.began); wait > 0 && !k.ended() {
		c.block(func() {
			select {
			case <-k.done:
			case <-time.After(wait):
			}
		})
	}
	if !k.ended() {
		return shardCount{cause: "a shard has not answered yet"}
	}
	return k.sum(c.countedShards())
}

func (k *keyspace) ended() bool {
	select {
	case <-k.done:
		return true
	default:
		return false
	}
}

func (k *keyspace) sum(shards []topology.Shard) (total shardCount) {
	for _, shard := range shards {
		one := k.shards[shard]
		total.Count, total.cause = total.Plus(one.Count), cmp.Or(total.cause, one.cause)
	}
	return total
}

// askShards fills k, and waits for those that are counting for as long as a request may take.
func (s *Server) askShards(k *keyspace, stream call.Stream, shards []topology.Shard, inPassing bool) {
	patience := call.Timeout - 20*countingPause - k.queued
	if inPassing {
		patience = passingWait - 2*countingPause
	}
	k.shards = make(map[topology.Shard]shardCount, len(shards))
	for {
		calls, waited := make([]call.Call, len(shards)), time.Since(k.began)
		request := command.CountRequest{Waited: waited, InPassing: inPassing}.Command()
		var answered sync.WaitGroup
		answered.Add(len(shards))
		for i, shard := range shards {
			q := &calls[i]
			q.Kind, q.Stream, q.Slot, q.Waited = call.Survey, stream, s.options.Cluster.SlotsOf(shard).First, k.queued+waited
			q.Program.Commands, q.Done = [][][]byte{request}, func(*call.Call) { answered.Done() }
			s.options.Backend.Submit(q)
		}
		s.options.Backend.Flush()
		answered.Wait()
		var counting []topology.Shard
		for i, shard := range shards {
			if k.shards[shard] = parseShardCount(shard, &calls[i].Result); k.shards[shard].cause == causeCounting {
				counting = append(counting, shard)
			}
		}
		if shards = counting; len(shards) == 0 || time.Since(k.began) > patience {
			return
		}
		time.Sleep(countingPause)
	}
}

func parseShardCount(shard topology.Shard, result *call.Result) shardCount {
	reply, _, _ := resp.ParseReply(result.Reply)
	switch {
	case result.Outcome != call.Answered:
		return shardCount{cause: fmt.Sprintf("shard %d cannot count its keys: %s", shard, result.Reply)}
	case failed(result):
		return shardCount{cause: fmt.Sprintf("shard %d is led by a node of an older release, which cannot count its keys", shard)}
	case reply.Len < 2:
		return shardCount{cause: causeCounting}
	}
	return shardCount{Count: keycount.Count{Keys: reply.Next().Int, Expiring: reply.Next().Int}}
}

// keyspaceSection returns those lines of INFO. Valkey has none for an empty database, and tools take their absence
// for that. So a count that is not known is an error for a client that names the section, and -1 for any other.
func (c *conn) keyspaceSection(named bool) (_ resp.Fields, err error) {
	var total shardCount
	if named {
		total.Count, err = c.countKeys()
	} else {
		total = c.countKeysInPassing()
	}
	switch {
	case total.cause != "":
		return resp.Fields{"db0", "keys=-1,expires=-1,avg_ttl=0", "keyspace_unknown", "ask with INFO keyspace"}, nil
	case total.Keys == 0:
		return nil, err
	}
	return resp.Fields{"db0", fmt.Sprintf("keys=%d,expires=%d,avg_ttl=0", total.Keys, total.Expiring)}, err
}
