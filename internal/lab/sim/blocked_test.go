package sim

import (
	"bytes"
	"maps"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
)

// A poller asks whether a list has an element, as a process does for its blocked clients.
type poller struct {
	via   *process
	calls int
	metAt time.Duration
}

// submit sends a program on a key that is a partition's name. Its call must end once, and in time.
func (w *world) submit(via *process, kind call.Kind, mode command.Mode, text, key string, done func(*call.Call)) {
	c, began, ended := new(call.Call), w.now, false
	c.Kind, c.Stream, c.Partition, c.Slot = kind, call.Stream(w.nextStream()), []byte(key), partition.Slot([]byte(key))
	c.Program = command.Program{Mode: mode, Commands: [][][]byte{bytes.Fields([]byte(text))}}
	c.Done = func(c *call.Call) {
		w.expect(!ended, "a call ended twice")
		ended = true
		done(c)
	}
	w.after(call.Timeout+100*millisecond, func() { w.expect(ended, "%s has not ended %v after it began", text, w.now-began) })
	via.life.do(func() { via.life.deliver(via.life.host.Prepare(c)) })
}

func (w *world) poll(p *poller, key string) {
	began := w.now
	p.calls++
	w.submit(p.via, call.BoundedRead, command.Ready, "list "+key, key, func(c *call.Call) {
		if string(c.Reply) == ":1\r\n" {
			p.metAt = w.now
		} else {
			w.after(max(began+100*millisecond-w.now, microsecond), func() { w.poll(p, key) })
		}
	})
}

func TestBlockedClientsHearOfAnElementAtOnce(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*world, topology.Region) func(){"none": func(*world, topology.Region) func() { return func() {} }}
	maps.Copy(faults, regionFaults)
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playOn(t, referenceLayout(), 1, func(w *world) {
				key := w.homed(usWest, "queue")
				var pollers []*poller
				for _, region := range []topology.Region{usEast, euWest, euNorth} {
					for _, via := range w.in(region) {
						p := &poller{via: via}
						pollers = append(pollers, p)
						w.after(w.between(0, second), func() { w.poll(p, key) })
					}
				}
				clients := w.startWorkload(400*millisecond, 0)
				w.run(5 * second)
				for _, p := range pollers {
					w.expect(p.calls <= 5, "%s made %d calls in five quiet seconds", p.via.node.Name, p.calls)
				}

				end := fault(w, usWest)
				w.run(4 * second)
				w.must(w.move(w.gateway(euWest), key, euWest))
				w.run(w.between(second, 2*second))
				pushedAt := w.now
				w.submit(w.gateway(euWest), call.Write, command.Single, "rpush "+key+" job", key, func(*call.Call) {})
				w.run(2 * second)
				for _, p := range pollers {
					w.expect(p.metAt > pushedAt && p.metAt < pushedAt+400*millisecond, "%s heard after %v", p.via.node.Name, p.metAt-pushedAt)
				}
				end()
				w.await(20*second, w.unsettled)
				clients.stopped = true
			})
		})
	}
}
