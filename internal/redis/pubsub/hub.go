// Package pubsub has a process's subscribers, and gives them the messages of their channels.
//
// A subscriber is known only to the process that has its connection. That listens to each shard on which any has a
// channel, and says in each request whose messages it wants. So no leader keeps a list of channels.
// A subscriber that may have missed a message is lost, and never gets another.
package pubsub

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
)

// A Kind is that of a subscription. Each has names of its own.
type Kind uint8

// The kinds.
const (
	Channel Kind = iota
	Pattern
	ShardChannel
	kinds
)

// prefixes begin the names of each kind's commands and messages.
var prefixes = [kinds]string{"", "p", "s"}

const (
	// maxBytes bounds all subscriptions, of which each takes subscriptionBytes and its name.
	maxBytes, subscriptionBytes = 256 << 20, 200
	// maxPatterns bounds those that differ, as each message is tried against all of its shard's.
	maxPatterns = 1000
)

// The errors of Subscribe, which are replies.
var (
	ErrFull         = errors.New("ERR the node's subscriptions exceed the limit of 256 MiB")
	ErrManyPatterns = errors.New("ERR the node's subscriptions exceed the limit of 1000 patterns")
)

// A Backend runs calls.
type Backend interface {
	Submit(c *call.Call)
	Flush()
}

// A Hub is a process's. It is safe for concurrent use.
type Hub struct {
	// Context ends its listeners.
	Context context.Context
	Cluster *topology.Cluster
	Backend Backend
	Logger  *slog.Logger

	subscribers, lost   atomic.Int64
	received, delivered atomic.Uint64
	roll                roll

	// mu is never held for long, as a reactor may wait for it.
	mu        sync.Mutex
	topics    [kinds]map[string]*topic
	listeners map[topology.Shard]*listener
	bytes     int
}

// A topic is a channel or a pattern that has subscribers.
type topic struct {
	kind    Kind
	name    string
	pattern []byte // its name, if it is one
	// partition is the hash of the one that has all its channels, if it is confined to one.
	partition uint64
	confined  bool
	listeners []*listener
	begun     []<-chan struct{} // all closed once each listener has it, or has failed
	count     int               // of those that have it or are about to, under the hub's lock

	// mu is held while messages are pushed to them all.
	mu          sync.Mutex
	subscribers map[*Subscriber]struct{}
	failed      bool
}

// A Sink is a subscriber's connection. Any goroutine may use it.
type Sink interface {
	// Push takes whole messages in both protocols, without blocking. It reports false if it has no room, and then ends.
	Push(resp2, resp3 []byte) bool
	// End closes the connection, once it has sent what it has.
	End()
	// Abort closes it at once.
	Abort()
	// Behind returns the bytes that its client has yet to take, and since when there have been any.
	Behind() (bytes int64, since time.Duration)
}

// A Subscriber is one connection's subscriptions. Its methods may block, and only one may run at a time.
type Subscriber struct {
	hub    *Hub
	sink   Sink
	topics [kinds]map[string]*topic
	lost   atomic.Bool
}

// NewSubscriber returns one without subscriptions, which must Leave in the end.
func (h *Hub) NewSubscriber(sink Sink) *Subscriber {
	h.subscribers.Add(1)
	s := &Subscriber{hub: h, sink: sink}
	h.roll.add(s)
	return s
}

// Len returns the number of its subscriptions.
func (s *Subscriber) Len() int {
	return len(s.topics[Channel]) + len(s.topics[Pattern]) + len(s.topics[ShardChannel])
}

// Subscribe pushes a confirmation for each name, and after that all that is published there later. If that
// cannot be promised before the context ends, the subscriber is lost. After an error nothing has changed.
func (s *Subscriber) Subscribe(ctx context.Context, kind Kind, names [][]byte) error {
	topics, err := s.hub.reserve(kind, names)
	for _, t := range topics {
		for _, begun := range t.begun {
			select {
			case <-begun:
			case <-ctx.Done():
				s.lose()
			}
		}
		if s.topics[kind] == nil {
			s.topics[kind] = map[string]*topic{}
		}
		former := s.topics[kind][t.name]
		s.topics[kind][t.name] = t
		t.mu.Lock()
		if t.subscribers[s] = struct{}{}; t.failed || former != nil && former != t {
			s.lose()
		}
		s.confirm(kind, "subscribe", &t.name)
		t.mu.Unlock()
		if former != nil {
			s.hub.release(former)
		}
	}
	return err
}

// Unsubscribe pushes a confirmation for each name, or without any for each subscription of the kind. No more of their messages follow that.
func (s *Subscriber) Unsubscribe(kind Kind, names [][]byte) {
	if len(names) == 0 {
		for name := range s.topics[kind] {
			names = append(names, []byte(name))
		}
		if slices.SortFunc(names, bytes.Compare); len(names) == 0 {
			s.confirm(kind, "unsubscribe", nil)
		}
	}
	for _, name := range names {
		if t := s.topics[kind][string(name)]; t != nil {
			s.leave(t)
		}
		s.confirm(kind, "unsubscribe", new(string(name)))
	}
}

// Leave ends all its subscriptions in silence.
func (s *Subscriber) Leave() {
	for _, topics := range s.topics {
		for _, t := range topics {
			s.leave(t)
		}
	}
	s.hub.roll.remove(s)
	s.hub.subscribers.Add(-1)
}

func (s *Subscriber) leave(t *topic) {
	t.mu.Lock()
	delete(t.subscribers, s)
	t.mu.Unlock()
	delete(s.topics[t.kind], t.name)
	s.hub.release(t)
}

func (s *Subscriber) confirm(kind Kind, verb string, name *string) {
	count := len(s.topics[ShardChannel])
	if kind != ShardChannel {
		count = s.Len() - count
	}
	var both [2][]byte
	for i, head := range []string{"*3\r\n", ">3\r\n"} {
		if both[i] = resp.AppendBulkString([]byte(head), prefixes[kind]+verb); name == nil {
			both[i] = resp.AppendNull(both[i], i == 1)
		} else {
			both[i] = resp.AppendBulkString(both[i], *name)
		}
		both[i] = resp.AppendInt(both[i], int64(count))
	}
	s.push(both[0], both[1])
}

func (s *Subscriber) push(resp2, resp3 []byte) {
	if !s.lost.Load() && !s.sink.Push(resp2, resp3) {
		s.lose()
	}
}

func (s *Subscriber) lose() {
	if !s.lost.Swap(true) {
		s.hub.lost.Add(1)
		s.sink.End()
	}
}

// reserve counts a subscription to each name, and has its shards listened to.
func (h *Hub) reserve(kind Kind, names [][]byte) (topics []*topic, err error) {
	for _, name := range names {
		t, err := h.reserveOne(kind, name)
		if err != nil {
			for _, t := range topics {
				h.release(t)
			}
			return nil, err
		}
		topics = append(topics, t)
	}
	return topics, nil
}

func (h *Hub) reserveOne(kind Kind, name []byte) (*topic, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	t := h.topics[kind][string(name)]
	switch {
	case h.bytes+subscriptionBytes+len(name) > maxBytes:
		return nil, ErrFull
	case t == nil && kind == Pattern && len(h.topics[kind]) >= maxPatterns:
		return nil, ErrManyPatterns
	case t == nil:
		t = h.open(kind, name)
	}
	t.count, h.bytes = t.count+1, h.bytes+subscriptionBytes+len(name)
	return t, nil
}

func (h *Hub) open(kind Kind, name []byte) *topic {
	t, shards := &topic{kind: kind, name: string(name), subscribers: map[*Subscriber]struct{}{}}, h.Cluster.Map()
	of, confined := partition.Of(name), true
	if kind == Pattern {
		t.pattern = bytes.Clone(name)
		of, confined = command.PartitionOfPattern(name)
	}
	t.partition, t.confined = partition.Hash(of), confined
	heard := []topology.Shard{shards.ShardOf(partition.Slot(of))}
	if !confined {
		heard = shards.Shards()
	}
	for _, shard := range heard {
		l := h.listenerOf(shards, shard)
		if begun := l.add(t); begun != nil {
			t.begun = append(t.begun, begun)
		}
		t.listeners = append(t.listeners, l)
	}
	if h.topics[kind] == nil {
		h.topics[kind] = map[string]*topic{}
	}
	h.topics[kind][t.name] = t
	return t
}

func (h *Hub) release(t *topic) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if t.count, h.bytes = t.count-1, h.bytes-subscriptionBytes-len(t.name); t.count == 0 {
		h.close(t)
	}
}

// close keeps any more from subscribing to a topic.
func (h *Hub) close(t *topic) {
	if h.topics[t.kind][t.name] == t {
		delete(h.topics[t.kind], t.name)
		for _, l := range t.listeners {
			l.remove(t)
		}
	}
}

// Receivers returns how many subscriptions here a message is for.
func (h *Hub) Receivers(channel []byte, sharded bool) (n int) {
	if h.subscribers.Load() == 0 {
		return 0
	}
	h.mu.Lock()
	l := h.listeners[h.Cluster.ShardOf(partition.Slot(partition.Of(channel)))]
	h.mu.Unlock()
	if l == nil {
		return 0
	}
	topics := l.topicsOf(nil, channel, sharded)
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, t := range topics {
		n += t.count
	}
	return n
}

// Subscriptions returns how many there are to a name.
func (h *Hub) Subscriptions(kind Kind, name []byte) int {
	h.mu.Lock()
	defer h.mu.Unlock()
	if t := h.topics[kind][string(name)]; t != nil {
		return t.count
	}
	return 0
}

// Names returns those of a kind that have subscribers.
func (h *Hub) Names(kind Kind) []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	names := make([]string, 0, len(h.topics[kind]))
	for name := range h.topics[kind] {
		names = append(names, name)
	}
	return names
}

// Stats describe a hub.
type Stats struct {
	Subscribers, Channels, Patterns, ShardChannels int
	// Lost counts the subscribers that were slow, or may have missed a message.
	Lost int64
	// Received counts the messages that shards have sent here, and Delivered each for every subscriber that it was for.
	Received, Delivered uint64
}

// Stats returns its present figures.
func (h *Hub) Stats() Stats {
	h.mu.Lock()
	defer h.mu.Unlock()
	return Stats{
		int(h.subscribers.Load()), len(h.topics[Channel]), len(h.topics[Pattern]), len(h.topics[ShardChannel]),
		h.lost.Load(), h.received.Load(), h.delivered.Load(),
	}
}
