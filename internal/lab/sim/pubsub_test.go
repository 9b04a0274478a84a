package sim

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/published"
	"github.com/homestead-db/homestead/internal/data/command"
	events "github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/lab/market"
)

// A station publishes on one channel from any process, and has listeners at any. See market.Announce.
type station struct {
	*world
	channel   string
	attempts  int
	listeners []*listener
	stopped   bool
}

type listener struct {
	market.Subscription
	via     *process
	heardAt time.Duration
	failure error
}

// call gives up after a request's time, as the process may have died.
func (s *station) call(via *process, r call.Request, done func(*call.Result)) {
	c, ended := &call.Call{Request: r}, false
	end := func(result call.Result) {
		if !ended {
			ended = true
			s.after(microsecond, func() { done(&result) })
		}
	}
	c.Done = func(c *call.Call) { end(c.Result) }
	s.after(call.Timeout+100*millisecond, func() { end(call.Result{Outcome: call.Unknown}) })
	if l := via.life; l != nil {
		l.do(func() { l.deliver(l.host.Prepare(c)) })
	}
}

func (s *station) request(kind call.Kind, commands ...[]string) call.Request {
	r := call.Request{Kind: kind, Stream: call.Stream(s.nextStream()), Partition: []byte(s.channel), Slot: partition.Slot([]byte(s.channel))}
	r.Program.Mode = command.Atomic
	for _, words := range commands {
		var args [][]byte
		for _, word := range words {
			args = append(args, []byte(word))
		}
		r.Program.Commands = append(r.Program.Commands, args)
	}
	return r
}

func (s *station) anyProcess() *process { return s.processes[s.random.IntN(len(s.processes))] }

// move turns a request into one that moves the partition.
func (s *station) move(r *call.Request) {
	r.Kind, r.Region, r.Program = call.Move, s.anyProcess().node.Region, command.Program{}
}

// publish makes one attempt in five abort, and now and then moves the channel.
func (s *station) publish(via *process) {
	s.attempts++
	n := strconv.Itoa(s.attempts)
	r := s.request(call.Write, market.Announce("publish", s.channel, s.attempts, s.random.IntN(5) == 4)...)
	if s.chance(0.03) {
		s.move(&r)
	}
	s.call(via, r, func(*call.Result) {})
	if s.chance(0.3) { // for filters to pass over, if it is in the same shard
		other := &station{world: s.world, channel: "other" + n}
		s.call(via, other.request(call.Write, []string{"publish", other.channel, n}), func(*call.Result) {})
	}
}

func (s *station) keepPublishing() {
	if !s.stopped {
		s.publish(s.anyProcess())
		s.after(s.between(0, 60*millisecond), s.keepPublishing)
	}
}

// listen has another take the place of one that fails.
func (s *station) listen(via *process) *listener {
	l, life, stream := &listener{via: via}, via.life, call.Stream(s.nextStream())
	again := func(failure error) {
		if l.failure = failure; !s.stopped {
			s.after(200*millisecond, func() { s.listen(via) })
		}
	}
	if life == nil {
		again(nil)
		return l
	}
	s.listeners = append(s.listeners, l)
	reader := published.NewReader(life.shape.Map(), partition.Slot([]byte(s.channel)), s.now)
	own := published.NewFilter(1, slices.Values([]uint64{partition.Hash([]byte(s.channel))}))
	var ask func()
	ask = func() {
		s.call(via, reader.Request(stream, pick(s.random, nil, own, own), s.chance(0.1)), func(result *call.Result) {
			if via.life != life {
				again(fmt.Errorf("%s has stopped", via.node.Name))
			} else if err := reader.Take(result, life.shape.Map(), s.now, func(m *events.Message) { s.hear(l, m) }); err != nil {
				again(err)
			} else {
				if l.First == 0 && reader.Begun() {
					l.First = s.attempts + 1
				}
				s.after(pick(s.random, microsecond, microsecond, 20*millisecond), ask)
			}
		})
	}
	ask()
	return l
}

func (s *station) hear(l *listener, m *events.Message) {
	if string(m.Channel) != s.channel {
		return
	}
	n, _ := strconv.Atoi(string(m.Text))
	if l.Heard, l.heardAt = append(l.Heard, n), s.now; s.chance(0.1) {
		s.call(l.via, s.request(call.Read, []string{"lpos", s.channel, string(m.Text)}), func(result *call.Result) {
			s.expect(string(result.Reply) != "*1\r\n$-1\r\n", "%s heard %d, and then could not read its write", l.via.node.Name, n)
		})
	}
}

// check returns how many messages were heard.
func (s *station) check() (heard int) {
	s.stopped = true
	s.run(published.Patience + 2*call.Timeout)
	var reply resp.Value
	s.await(recoveryTime, func() (lacking string) {
		var err error
		reply, err = s.askAny(call.StrongRead, s.channel, "LRANGE", s.channel, "0", "-1")
		return errorText(err)
	})
	for _, l := range s.listeners {
		behind, err := l.Check(market.Announced(reply))
		s.expect(err == nil, "%s %v", l.via.node.Name, err)
		s.expect(!behind || l.failure != nil, "%s still listens, and heard only %v of %v", l.via.node.Name, l.Heard, market.Announced(reply))
		heard += len(l.Heard)
	}
	return heard
}

// eachTroubledSeed gives a script settled worlds, and their troubles: faults, and in one of four a split. Those end with the world settled again.
func eachTroubledSeed(t *testing.T, seeds uint64, script func(w *world, seed uint64, troubles func())) {
	eachSeed(t, seeds, func(seed uint64) error {
		random := newRandom(seed)
		l, draw := randomLayout(random), drawTorment
		if seed%4 == 0 {
			l.regions, draw = min(l.regions, 3), drawSplitting
		}
		faults := draw(random, &l)
		w := newWorld(random, l, flaggedTrace())
		return w.attempt(func() {
			w.await(recoveryTime, w.unsettled)
			script(w, seed, func() {
				w.run(second)
				faults(w)
				w.endFaults()
				w.await(recoveryTime, w.unsettled)
				w.run(second)
			})
			w.conclude()
		})
	})
}

func TestMessagesComeInOrderOrTheirListenerFails(t *testing.T) {
	t.Parallel()
	eachTroubledSeed(t, 8, func(w *world, seed uint64, troubles func()) {
		s := &station{world: w, channel: fmt.Sprint("news", seed)}
		for range 6 {
			s.listen(s.anyProcess())
		}
		s.keepPublishing()
		troubles()
		w.expect(s.check() > 0, "nothing was heard")
	})
}

func TestListenersOutliveALeaderAndAHomeAndHearAtOnce(t *testing.T) {
	t.Parallel()
	for name, fault := range regionFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playOn(t, referenceLayout(), 1, func(w *world) {
				s := &station{world: w, channel: w.homed(usWest, "news")}
				near, far := s.listen(w.gateway(usEast)), s.listen(w.gateway(euNorth))
				w.run(3 * second)
				for i := range 10 { // each at another time between two beacons
					s.attempts++
					began, n := w.now, strconv.Itoa(s.attempts)
					s.call(w.gateway(usWest), s.request(call.Write, []string{"publish", s.channel, n}, []string{"rpush", s.channel, n}), func(*call.Result) {})
					w.run(310 * millisecond)
					// A write waits for 60 ms there, and eu-north is 90 ms away.
					w.expect(len(far.Heard) == i+1 && near.heardAt-began < 90*millisecond && far.heardAt-began < 150*millisecond, "they heard after %v and %v", near.heardAt-began, far.heardAt-began)
				}

				s.keepPublishing()
				for _, p := range w.nodesIn(euNorth) {
					restart := w.kill(p)
					w.run(2 * second)
					restart()
					w.await(recoveryTime, w.unsettled)
				}
				end := fault(w, usWest)
				w.run(10 * second)
				end()
				w.await(20*second, w.unsettled)
				s.check()
				w.expect(near.failure == nil && far.failure == nil, "the listeners failed with %v and %v", near.failure, far.failure)
			})
		})
	}
}
