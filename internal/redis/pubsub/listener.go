package pubsub

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/published"
	"github.com/homestead-db/homestead/internal/redis/command"
	"github.com/homestead-db/homestead/internal/redis/event"
	"github.com/homestead-db/homestead/internal/redis/resp"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

const (
	// retryPause follows a request that was refused.
	retryPause = 20 * time.Millisecond
	// After pushing burstBytes, a listener pauses, so that connections send them or charge them to the budget.
	burstBytes, burstPause = 4 << 20, time.Millisecond
)

// A listener follows one shard for as long as that has topics. It has its own, so that after a split the
// new shard's listener gives nothing to those who missed its first messages.
type listener struct {
	hub   *Hub
	shard topology.Shard
	slots topology.SlotRange
	begun chan struct{} // closed once it has begun, or failed

	// These are under the hub's lock.
	channels [kinds]map[string]*topic
	patterns []*topic // replaced, and never changed

	// These are its goroutine's.
	matched      []*topic
	resp2, resp3 []byte
	pushedBytes  int
}

// listenerOf needs the hub's lock.
func (h *Hub) listenerOf(shards topology.ShardMap, shard topology.Shard) *listener {
	slots, _ := shards.SlotsOf(shard)
	if l := h.listeners[shard]; l != nil && l.slots == slots {
		return l
	} else if h.listeners == nil {
		h.listeners = map[topology.Shard]*listener{}
	}
	l := &listener{hub: h, shard: shard, slots: slots, begun: make(chan struct{})}
	l.channels[Channel], l.channels[ShardChannel], h.listeners[shard] = map[string]*topic{}, map[string]*topic{}, l
	go l.run(published.NewReader(shards, slots.First, poll.Now()))
	return l
}

func (l *listener) add(t *topic) {
	if t.kind == Pattern {
		l.patterns = append(slices.Clip(l.patterns), t)
	} else {
		l.channels[t.kind][t.name] = t
	}
}

func (l *listener) remove(t *topic) {
	if t.kind == Pattern {
		l.patterns = slices.DeleteFunc(slices.Clone(l.patterns), func(other *topic) bool { return other == t })
	} else {
		delete(l.channels[t.kind], t.name)
	}
}

func (l *listener) run(reader *published.Reader) {
	h, stream, ended := l.hub, call.Stream(rand.Uint64()), make(chan struct{}, 1)
	for !l.retires() {
		k := &call.Call{Request: reader.Request(stream), Uncounted: true, Done: func(*call.Call) { ended <- struct{}{} }}
		h.Backend.Submit(k)
		h.Backend.Flush()
		var err error
		hadBegun := reader.Begun()
		select {
		case <-ended:
			err = reader.Take(&k.Result, h.Cluster.Map(), poll.Now(), l.deliver)
		case <-h.Context.Done():
			err = h.Context.Err()
		}
		if err != nil {
			l.fail(err)
		}
		if !hadBegun && (reader.Begun() || err != nil) {
			close(l.begun)
		}
		if err != nil {
			return
		} else if k.Outcome != call.Answered {
			time.Sleep(retryPause)
		}
	}
}

// retires ends a listener that has no topic.
func (l *listener) retires() bool {
	l.hub.mu.Lock()
	defer l.hub.mu.Unlock()
	idle := len(l.channels[Channel])+len(l.channels[ShardChannel])+len(l.patterns) == 0
	if idle {
		l.unlist()
	}
	return idle
}

func (l *listener) unlist() {
	if l.hub.listeners[l.shard] == l {
		delete(l.hub.listeners, l.shard)
	}
}

// fail loses all its subscribers.
func (l *listener) fail(cause error) {
	h := l.hub
	h.mu.Lock()
	l.unlist()
	topics := slices.Concat(l.patterns, slices.Collect(maps.Values(l.channels[Channel])), slices.Collect(maps.Values(l.channels[ShardChannel])))
	h.mu.Unlock()
	if h.Context.Err() == nil && len(topics) > 0 {
		h.Logger.Warn("closing subscribers, as they may have missed messages", "shard", l.shard, "cause", cause)
	}
	for _, t := range topics {
		h.mu.Lock()
		h.close(t)
		h.mu.Unlock()
		t.mu.Lock()
		t.failed = true
		for s := range t.subscribers {
			s.lose()
		}
		t.mu.Unlock()
	}
}

// topicsOf appends those that a message is for.
func (l *listener) topicsOf(topics []*topic, channel []byte, sharded bool) []*topic {
	l.hub.mu.Lock()
	own, patterns := l.channels[Channel][string(channel)], l.patterns
	if sharded {
		own, patterns = l.channels[ShardChannel][string(channel)], nil
	}
	l.hub.mu.Unlock()
	if own != nil {
		topics = append(topics, own)
	}
	for _, t := range patterns {
		if command.Matches(t.pattern, channel) {
			topics = append(topics, t)
		}
	}
	return topics
}

func (l *listener) deliver(m *event.Message) {
	l.matched = l.topicsOf(l.matched[:0], m.Channel, m.Sharded)
	for _, t := range l.matched {
		if name := []byte(prefixes[t.kind] + "message"); t.kind == Pattern {
			l.resp2 = resp.AppendCommand(l.resp2[:0], name, t.pattern, m.Channel, m.Text)
		} else {
			l.resp2 = resp.AppendCommand(l.resp2[:0], name, m.Channel, m.Text)
		}
		l.resp3 = append(append(l.resp3[:0], byte(resp.Push)), l.resp2[1:]...)
		t.mu.Lock()
		for s := range t.subscribers {
			if s.push(l.resp2, l.resp3); l.pushedBytes > burstBytes {
				time.Sleep(burstPause)
				l.pushedBytes = 0
			}
			l.pushedBytes += len(l.resp2)
		}
		t.mu.Unlock()
	}
	if clear(l.matched); cap(l.resp2) > burstBytes/16 {
		l.resp2, l.resp3 = nil, nil
	}
}
