package pubsub

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/published"
	"github.com/homestead-db/homestead/internal/data/event"
)

// A leader is that of the only shard. It holds quiet requests for ever.
type leader struct {
	mu        sync.Mutex
	backlog   published.Backlog
	position  lane.Position
	lingering []*call.Call
}

func (*leader) Flush() {}

func (l *leader) Submit(c *call.Call) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lingering = append(l.lingering, c)
	l.answer()
}

func (l *leader) answer() {
	l.lingering = slices.DeleteFunc(l.lingering, func(c *call.Call) bool {
		reply := l.backlog.Answer(nil, c.Program.Commands[0], lane.Vector{l.position})
		if !published.IsQuiet(reply) {
			c.Outcome, c.Reply = call.Answered, reply
			c.Done(c)
		}
		return !published.IsQuiet(reply)
	})
}

func (l *leader) publish(channel, text string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	e := event.Event{Kind: event.Published, Body: wire.Append(nil, &event.Message{Channel: []byte(channel), Text: []byte(text)})}
	l.position++
	l.backlog.Applied(0, l.position, e.AppendTo(nil), func() time.Duration { return 0 })
	l.answer()
}

// filters reports whether a request waits, and the latest has a filter.
func (l *leader) filters() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	n := len(l.lingering)
	return n > 0 && len(l.lingering[n-1].Program.Commands[0][1]) > 0
}

// awaitFilter returns once the listener has given up taking all messages.
func (l *leader) awaitFilter() {
	for !l.filters() {
		l.publish("noise", "")
		time.Sleep(time.Millisecond)
	}
}

// A client gets the texts of its messages.
type client chan string

func (c client) Push(messages, _ []byte) bool {
	for v, size, _ := resp.ParseReply(messages); size > 0; v, size, _ = resp.ParseReply(messages) {
		if words := strings.Split(string(messages[:size]), "\r\n"); strings.HasSuffix(string(v.Next().Bytes), "message") {
			c <- words[len(words)-2]
		}
		messages = messages[size:]
	}
	return true
}

func (c client) End()                         { c <- "the end" }
func (client) Abort()                         {}
func (client) Behind() (int64, time.Duration) { return 0, 0 }

func (c client) expect(t *testing.T, want string) {
	t.Helper()
	select {
	case got := <-c:
		if got != want {
			t.Fatalf("got %q, want %q", got, want)
		}
	case <-time.After(30 * time.Second):
		t.Fatalf("%q never came", want)
	}
}

func start(t *testing.T) (*Hub, *leader) {
	l := &leader{backlog: published.Backlog{MaxBytes: 1 << 20}}
	return &Hub{Context: t.Context(), Cluster: &topology.Cluster{Shards: 1}, Backend: l, Logger: slog.New(slog.DiscardHandler)}, l
}

func subscribe(t *testing.T, h *Hub, kind Kind, name string) (client, *Subscriber) {
	c := make(client, 100)
	s := h.NewSubscriber(c)
	if err := s.Subscribe(t.Context(), kind, [][]byte{[]byte(name)}); err != nil {
		t.Error(err)
	}
	return c, s
}

func TestAProcessGetsFewOfTheMessagesThatItDoesNotWant(t *testing.T) {
	h, l := start(t)
	own, _ := subscribe(t, h, Channel, "own")
	tagged, _ := subscribe(t, h, Pattern, "live:{ann}*")
	l.awaitFilter()
	const others, rounds = 500, 100 // which are many times what the backlog holds
	before := h.Stats().Received
	for round := range rounds {
		for i := range others {
			l.publish(fmt.Sprint("other", round, i), "x")
		}
		l.awaitFilter()
	}
	l.publish("own", "mine")
	l.publish("live:{ann}:7", "hers")
	own.expect(t, "mine")
	tagged.expect(t, "hers")
	if got := h.Stats().Received - before; got > others*rounds/100 {
		t.Errorf("it got %d of %d messages", got, others*rounds)
	}
}

// A recorder has each push in RESP3.
type recorder struct {
	client
	pushes []string
}

func (r *recorder) Push(_, messages []byte) bool {
	r.pushes = append(r.pushes, string(messages))
	return true
}

func TestAChannelsConsecutiveMessagesArePushedTogether(t *testing.T) {
	h, r := &Hub{}, &recorder{}
	l, s := &listener{hub: h}, h.NewSubscriber(r)
	l.channels[Channel] = map[string]*topic{}
	for _, name := range []string{"a", "b"} {
		l.channels[Channel][name] = &topic{subscribers: map[*Subscriber]struct{}{s: {}}}
	}
	var want [4]string
	for _, m := range []struct {
		channel, text string
		push          int
	}{{"a", "1", 0}, {"a", "2", 0}, {"b", "3", 1}, {"a", "4", 2}, {"a", strings.Repeat("5", runBytes), 3}} {
		l.deliver(&event.Message{Channel: []byte(m.channel), Text: []byte(m.text)})
		want[m.push] += ">" + string(resp.AppendCommand(nil, "message", m.channel, m.text)[1:])
	}
	if l.push(); !slices.Equal(r.pushes, want[:]) || h.Stats().Delivered != 5 {
		t.Errorf("%d messages came as %.100q", h.Stats().Delivered, r.pushes)
	}
}

func TestANewChannelGetsWhatFollowsAndNothingThatWasPassedOver(t *testing.T) {
	for kind, name := range map[Kind]string{Channel: "new", Pattern: "n*"} {
		h, l := start(t)
		subscribe(t, h, Channel, "own")
		l.awaitFilter()
		l.publish("new", "before")
		c, _ := subscribe(t, h, kind, name)
		l.publish("new", "after")
		c.expect(t, "after")
	}
}

func TestChannelsThatComeAndGoMissNothing(t *testing.T) {
	h, l := start(t)
	l.backlog.MaxBytes = 1 << 30
	var clients sync.WaitGroup
	for seed := range uint64(4) {
		clients.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for i := range 30 {
				name := fmt.Sprint(seed, "/", i)
				c, s := subscribe(t, h, Channel, name)
				for _, text := range []string{"first", "second"} {
					l.publish(name, text)
					if got := <-c; got != text {
						t.Errorf("%s got %q, want %q", name, got, text)
					}
					l.publish("noise", "")
					time.Sleep(time.Duration(random.Int64N(int64(3 * unfilteredTime / 2))))
				}
				s.Leave()
			}
		})
	}
	clients.Wait()
}
