package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/lab/history"
	"github.com/homestead-db/homestead/internal/transport"
)

// scriptSeeds vary the timing under each script.
const scriptSeeds = 3

// referenceLayout is the reference map, with sizes like production's.
func referenceLayout() layout {
	return layout{
		regions: 4, nodesPerRegion: 3, shards: 1,
		limits: cell.Limits{
			DirtyBytes: 1 << 20, CheckpointInterval: 2 * second, ChunkBytes: 1 << 20, BatchBytes: 1 << 20,
			Remembered: 64, SweepKeys: 4,
		},
		segmentBytes: 1 << 20, keptSegments: 4, diskTime: millisecond,
	}
}

// crampedLayout has logs that a second of probing overruns.
func crampedLayout() layout {
	l := referenceLayout()
	l.limits.BatchBytes, l.limits.ChunkBytes, l.segmentBytes, l.keptSegments = 4<<10, 1<<10, 1<<10, 2
	return l
}

// play runs a script on a healthy reference cluster. It then holds the cluster to
// all that a random run must do.
func play(t *testing.T, script func(w *world)) {
	t.Helper()
	playOn(t, referenceLayout(), scriptSeeds, script)
}

func playOn(t *testing.T, l layout, seeds uint64, script func(w *world)) {
	t.Helper()
	if testing.Short() {
		seeds = 1
	}
	for seed := range seeds {
		playSeed(t, l, seed, script)
	}
}

func playSeed(t *testing.T, l layout, seed uint64, script func(w *world)) {
	t.Helper()
	w := newWorld(newRandom(seed), l, flaggedTrace())
	w.undated = seed%scriptSeeds == 1
	w.play(t, seed, script)
}

func (w *world) play(t *testing.T, seed uint64, script func(w *world)) {
	t.Helper()
	err := w.attempt(func() {
		w.await(recoveryTime, w.unsettled)
		w.run(1500 * millisecond) // for the leases that new leaders assume to end
		clear(w.coverage)
		script(w)
		w.conclude()
	})
	if err != nil {
		t.Fatalf("seed %d: %v", seed, err)
	}
}

func (w *world) expect(ok bool, format string, args ...any) {
	if !ok {
		w.failf(format, args...)
	}
}

func (w *world) expectSeen(event string) {
	w.expect(w.coverage[event] > 0, "the script never came to %q", event)
}

// until lets time pass, in small steps, up to the moment that a script waits for.
func (w *world) until(what string, ok func() bool) {
	for began := w.now; !ok(); w.run(100 * microsecond) {
		w.expect(w.now-began < recoveryTime, "the script never came to %s", what)
	}
}

func (w *world) write(via *process, partition string) *request {
	return w.send(via, &request{Op: history.Op{Kind: history.Write, Partition: partition, ID: w.nextWrite()}})
}

func (w *world) read(via *process, partition string, level history.Level) *request {
	return w.send(via, &request{Op: history.Op{Kind: history.Read, Partition: partition, Level: level}})
}

func (w *world) move(via *process, partition string, to topology.Region) *request {
	return w.send(via, &request{Op: history.Op{Kind: history.Move, Partition: partition, Home: w.cluster.Regions[to]}})
}

// pin keeps a partition in a region's lane, whoever comes to own that.
func (w *world) pin(partition string, to topology.Region) {
	w.must(w.send(w.gateway(to), &request{Op: history.Op{Kind: history.Move, Partition: partition, Home: w.cluster.Regions[to]}, pins: true}))
}

// home asks a process for a partition's home.
func (w *world) home(via *process, partition string) string {
	return w.must(w.send(via, &request{Op: history.Op{Kind: history.Route, Partition: partition}})).Home
}

// connect opens a connection, and returns what sends its next write.
func (w *world) connect(via *process, partition string) (write func() *request) {
	stream, step := w.nextStream(), 0
	return func() *request {
		step++
		return w.send(via, &request{stream: call.Stream(stream), Op: history.Op{
			Kind: history.Write, Partition: partition, ID: w.nextWrite(), Session: stream, Step: step, Ordered: true,
		}})
	}
}

// waylay copies the frames from one process to another, to deliver them late.
func (w *world) waylay(sender, receiver *process) (deliver func()) {
	var frames [][]byte
	w.network.eavesdrop = func(from, to *process, frame []byte) {
		if from == sender && to == receiver {
			frames = append(frames, frame)
		}
	}
	return func() {
		for _, frame := range frames {
			receiver.life.arrive(sender, transport.Writes, frame)
		}
	}
}

// A session makes requests with a token.
type session struct {
	*world
	number uint64
	step   int
	token  []lane.Cursor
}

func (w *world) newSession() *session {
	return &session{world: w, number: w.nextStream(), token: make([]lane.Cursor, w.shards)}
}

func (s *session) do(via *process, op history.Op) *request {
	s.step++
	op.Session, op.Step = s.number, s.step
	return s.send(via, &request{Op: op, token: s.token})
}

// wait lets time pass until a request has ended.
func (w *world) wait(r *request) *request {
	for r.Outcome == "" {
		w.expect(w.now-r.Start < recoveryTime, "a request has not ended: %+v", r.Op)
		w.run(100 * microsecond)
	}
	return r
}

func (w *world) must(r *request) *request {
	w.expect(w.wait(r).Outcome == history.OK, "a request has failed: %+v", r.Op)
	return r
}

// A prober writes a partition and reads it, every 20 ms, until it is stopped.
type prober struct {
	requests []*request
	stopped  bool
}

func (w *world) probe(via *process, partition string, once bool) *prober {
	p := new(prober)
	var step func()
	step = func() {
		if !p.stopped {
			write := &request{Op: history.Op{Kind: history.Write, Partition: partition, ID: w.nextWrite()}, once: once}
			p.requests = append(p.requests, w.send(via, write), w.read(via, partition, history.Session))
			w.after(20*millisecond, step)
		}
	}
	step()
	return p
}

// stop ends probes, and waits for their last requests.
func (w *world) stop(probers ...*prober) {
	for _, p := range probers {
		p.stopped = true
	}
	for _, p := range probers {
		for _, r := range p.requests {
			w.wait(r)
		}
	}
}

// outage returns how long after a moment a write sent after it was first confirmed.
func (p *prober) outage(since time.Duration) time.Duration {
	first := time.Hour
	for _, r := range p.requests {
		if r.Kind == history.Write && r.Outcome == history.OK && r.Start > since {
			first = min(first, r.End-since)
		}
	}
	return first
}

// failure describes the first request that was not answered, if any.
func (p *prober) failure() string {
	for _, r := range p.requests {
		if r.Outcome != history.OK {
			return fmt.Sprintf("%+v", r.Op)
		}
	}
	return ""
}

// last returns how far a region's cell has the first shard's lane of another.
func (w *world) last(in, of topology.Region) lane.Position {
	return w.leader(in).cells()[0].Status().Lanes[of].Last
}

// apart cuts some regions off from others.
func (w *world) apart(side []topology.Region, d direction, other ...topology.Region) (heal func()) {
	in := func(regions []topology.Region) (processes []*process) {
		for _, region := range regions {
			processes = append(processes, w.in(region)...)
		}
		return processes
	}
	return w.cut(in(side), d, in(other))
}

func regions(list ...topology.Region) []topology.Region { return list }
