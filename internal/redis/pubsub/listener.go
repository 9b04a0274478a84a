package pubsub

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/glob"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/published"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

const (
	// retryPause follows a request that was refused.
	retryPause = 20 * time.Millisecond
	// After pushing burstBytes, a listener pauses, so that connections send them or charge them to the budget.
	burstBytes, burstPause = 4 << 20, time.Millisecond
	// A topic's consecutive messages are pushed together, until they come to runBytes.
	runBytes = 4 << 10
	// For unfilteredTime after a new topic, a listener takes all messages, so that the next ones need not wait for a request.
	unfilteredTime = 50 * time.Millisecond
)

// A listener follows one shard for as long as that has topics. It has its own, so that after a split the
// new shard's listener gives nothing to those who missed its first messages.
type listener struct {
	hub   *Hub
	shard topology.Shard
	slots topology.SlotRange

	// These are under the hub's lock.
	channels [kinds]map[string]*topic
	patterns []*topic // replaced, and never changed
	// partitions counts the topics that lie in each, by its hash, and unconfined the others.
	partitions map[uint64]int
	unconfined int
	filter     published.Filter // of those, unless outdated
	outdated   bool
	addedAt    time.Duration
	// asked is the filter of the request under way. A topic that does not pass it has that request abandoned, and waits
	// for a prompt one. So it misses nothing later, and is not given what the abandoned one had passed over.
	asked   published.Filter
	abandon context.CancelFunc
	awaited chan struct{} // unless nil, closed once a prompt request is answered, or the listener fails

	// These are its goroutine's.
	matched []*topic
	// resp2 and resp3 have the messages that wait to be pushed, which are all of one topic.
	waiting      *topic
	messages     int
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
	l := &listener{hub: h, shard: shard, slots: slots, partitions: map[uint64]int{}, awaited: make(chan struct{})}
	l.channels[Channel], l.channels[ShardChannel], h.listeners[shard] = map[string]*topic{}, map[string]*topic{}, l
	go l.run(published.NewReader(shards, slots.First, poll.Now()))
	return l
}

// add returns what the topic's subscribers have to wait for, or nil.
func (l *listener) add(t *topic) <-chan struct{} {
	if l.count(t, 1); t.kind == Pattern {
		l.patterns = append(slices.Clip(l.patterns), t)
	} else {
		l.channels[t.kind][t.name] = t
	}
	if l.addedAt = poll.Now(); l.awaited == nil && l.asked != nil && (!t.confined || !l.asked.Passes(t.partition)) {
		l.awaited = make(chan struct{})
		l.abandon()
	}
	return l.awaited
}

func (l *listener) remove(t *topic) {
	if l.count(t, -1); t.kind == Pattern {
		l.patterns = slices.DeleteFunc(slices.Clone(l.patterns), func(other *topic) bool { return other == t })
	} else {
		delete(l.channels[t.kind], t.name)
	}
}

func (l *listener) count(t *topic, change int) {
	if l.outdated = true; !t.confined {
		l.unconfined += change
	} else if l.partitions[t.partition] += change; l.partitions[t.partition] == 0 {
		delete(l.partitions, t.partition)
	}
}

func (l *listener) run(reader *published.Reader) {
	h, stream := l.hub, call.Stream(rand.Uint64())
	for answered := false; ; {
		wanted, abandon := context.WithCancel(context.Background())
		filter, prompt, retires := l.next(answered, abandon)
		if retires {
			return
		}
		ended := make(chan struct{})
		k := &call.Call{Request: reader.Request(stream, filter, prompt), Uncounted: true, Done: func(*call.Call) { close(ended) }}
		h.Backend.Submit(k)
		h.Backend.Flush()
		var err error
		select {
		case <-ended:
			err = reader.Take(&k.Result, h.Cluster.Map(), poll.Now(), l.deliver)
			l.push()
			if answered = prompt && k.Outcome == call.Answered; err == nil && k.Outcome != call.Answered {
				time.Sleep(retryPause)
			}
		case <-wanted.Done():
			stream, answered = call.Stream(rand.Uint64()), false
		case <-h.Context.Done():
			err = h.Context.Err()
		}
		if err != nil {
			l.fail(err)
			return
		}
	}
}

// next returns the terms of the next request, given whether the last was prompt and answered. A listener that has no topic retires.
func (l *listener) next(answered bool, abandon context.CancelFunc) (filter published.Filter, prompt, retires bool) {
	l.hub.mu.Lock()
	defer l.hub.mu.Unlock()
	if answered {
		close(l.awaited)
		l.awaited = nil
	}
	switch prompt = l.awaited != nil; {
	case len(l.partitions)+l.unconfined == 0:
		l.unlist()
		return nil, false, true
	case l.unconfined > 0 || !prompt && poll.Now()-l.addedAt < unfilteredTime:
	case l.outdated:
		l.filter, l.outdated = published.NewFilter(len(l.partitions), maps.Keys(l.partitions)), false
		fallthrough
	default:
		filter = l.filter
	}
	l.asked, l.abandon = filter, abandon
	return filter, prompt, false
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
	if l.awaited != nil {
		defer close(l.awaited)
	}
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
		if glob.Match(t.pattern, channel) {
			topics = append(topics, t)
		}
	}
	return topics
}

// deliver must be followed by push.
func (l *listener) deliver(m *event.Message) {
	l.matched = l.topicsOf(l.matched[:0], m.Channel, m.Sharded)
	l.hub.received.Add(1)
	for _, t := range l.matched {
		if t != l.waiting || len(l.resp2)+len(m.Text) > runBytes {
			l.push()
		}
		start := len(l.resp2)
		if name := []byte(prefixes[t.kind] + "message"); t.kind == Pattern {
			l.resp2 = resp.AppendCommand(l.resp2, name, t.pattern, m.Channel, m.Text)
		} else {
			l.resp2 = resp.AppendCommand(l.resp2, name, m.Channel, m.Text)
		}
		l.resp3 = append(append(l.resp3, byte(resp.Push)), l.resp2[start+1:]...)
		l.waiting, l.messages = t, l.messages+1
	}
	clear(l.matched)
}

// push gives the messages that wait to their topic's subscribers.
func (l *listener) push() {
	t := l.waiting
	if t == nil {
		return
	}
	t.mu.Lock()
	l.hub.delivered.Add(uint64(l.messages * len(t.subscribers)))
	for s := range t.subscribers {
		if s.push(l.resp2, l.resp3); l.pushedBytes > burstBytes {
			time.Sleep(burstPause)
			l.pushedBytes = 0
		}
		l.pushedBytes += len(l.resp2)
	}
	t.mu.Unlock()
	if l.waiting, l.messages, l.resp2, l.resp3 = nil, 0, l.resp2[:0], l.resp3[:0]; cap(l.resp2) > burstBytes/16 {
		l.resp2, l.resp3 = nil, nil
	}
}
