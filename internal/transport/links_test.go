package transport

import (
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/sys/alarm"
	"github.com/homestead-db/homestead/internal/transport/netem"
)

// emulate gives the network links, and returns another mapping of them, as
// another process would have.
func (n *testNetwork) emulate() *netem.Links {
	path := filepath.Join(n.t.TempDir(), "links")
	n.links = must(netem.CreateLinks(path))
	return must(netem.OpenLinks(path))
}

func TestDelayIsNeverShort(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, n *testNetwork) {
		const delay, count = 20 * time.Millisecond, 200
		link := n.emulate().Between(0, 1)
		link.Shape(delay, 2*time.Millisecond, 0)
		a, b := n.start(1), n.start(11)
		var sent [count]time.Time
		for i := range sent {
			sent[i] = time.Now()
			a.Send(11, Control, numbered(i, 100))
			time.Sleep(100 * time.Microsecond)
		}
		for i := range sent {
			r := b.next(t)
			if got, took := numberOf(t, r.frame), r.at.Sub(sent[i]); got != i || took < delay {
				t.Fatalf("frame %d came in place %d after %v", got, i, took)
			}
		}
	})
}

func TestLinkCountsItsBytes(t *testing.T) {
	const count, size = 10, 100
	n := &testNetwork{t: t}
	link := n.emulate().Between(0, 1)
	a, b := n.start(1), n.start(11)
	for range count {
		a.Send(11, Bulk, make([]byte, size)) // which is never repeated
		b.next(t)
	}
	if got, want := link.Bytes(), uint64(count*(size+frameHeaderBytes)); got != want {
		t.Errorf("counted %d bytes, want %d", got, want)
	}
}

func TestCutIsOneWayAndSparesTheRegion(t *testing.T) {
	n := &testNetwork{t: t}
	link := n.emulate().Between(0, 1)
	a, neighbour, far := n.start(1), n.start(2), n.start(11)
	a.Send(11, Control, nil)
	far.next(t)

	link.SetCut(true)
	a.Send(11, Control, numbered(1, 0))
	a.Send(2, Control, nil)
	neighbour.next(t)
	far.Send(1, Control, nil)
	a.next(t)

	link.SetCut(false)
	a.Send(11, Control, numbered(2, 0))
	if got := numberOf(t, far.next(t).frame); got != 2 {
		t.Errorf("frame %d crossed the cut", got)
	}
}

func TestCapIsSharedFairly(t *testing.T) {
	const capacity, size = 1 << 20, 256 << 10
	n := &testNetwork{t: t}
	link := n.emulate().Between(0, 1)
	link.SetCapacity(capacity)
	a, b, far := n.start(1), n.start(2), n.start(11)

	began := time.Now()
	a.Send(11, Bulk, make([]byte, size))
	b.Send(11, Bulk, make([]byte, size))
	far.next(t)
	if took, least := far.next(t).at.Sub(began), 2*size*time.Second/capacity; took < least {
		t.Errorf("took %v, but the cap allows no less than %v", took, least)
	}

	link.SetCapacity(capacity / 100) // so that the large frame takes 25 s
	a.Send(11, Bulk, make([]byte, size))
	await(t, "the link to be busy", link.IsBusy)
	b.Send(11, Bulk, nil)
	if far.next(t).from != 2 {
		t.Error("a small frame waited for another connection's large one")
	}
}

func TestFramesOutliveTheirSender(t *testing.T) {
	n := &testNetwork{t: t}
	n.emulate().Between(0, 1).Shape(50*time.Millisecond, 0, 0)
	a, b := n.start(1), n.start(11)
	a.Send(11, Bulk, nil)
	b.next(t)
	a.Send(11, Bulk, numbered(1, 0))
	_ = a.Close()
	numberOf(t, b.next(t).frame)
	await(t, "the connection to end", func() bool { return b.Stats().Connections == 0 })
}

func TestARegionCanHaveADelayInside(t *testing.T) {
	const delay = 20 * time.Millisecond
	n := &testNetwork{t: t}
	n.emulate().Between(0, 0).Shape(delay, 0, 0)
	a, b := n.start(1), n.start(2)
	sent := time.Now()
	a.Send(2, Writes, nil)
	if took := b.next(t).at.Sub(sent); took < delay {
		t.Errorf("took %v", took)
	}
}

// BenchmarkDelayLine reports how late frames are, on average, at 2,000 a second.
func BenchmarkDelayLine(b *testing.B) {
	const delay = 15 * time.Millisecond
	n := &testNetwork{t: b}
	n.emulate().Between(0, 1).Shape(delay, 0, 0)
	const far topology.NodeID = 11
	from, to := n.start(1), n.start(far)
	pace := must(alarm.New())
	defer pace.Close()
	var sent []time.Time
	for b.Loop() {
		sent = append(sent, time.Now())
		from.Send(far, Control, nil)
		pace.Set(500 * time.Microsecond)
		pace.Wait()
	}
	var late time.Duration
	for _, at := range sent {
		late += to.next(b).at.Sub(at) - delay
	}
	b.ReportMetric(float64(late.Microseconds())/float64(len(sent)), "µs-late")
}

// BenchmarkLossyLink reports what both ends spend on a frame that is repeated, at 500 a second.
func BenchmarkLossyLink(b *testing.B) {
	for _, size := range []int{200, 20_000} {
		b.Run(strconv.Itoa(size), func(b *testing.B) {
			n := &testNetwork{t: b}
			n.emulate().Between(0, 1).Shape(30*time.Millisecond, 1500*time.Microsecond, 0.005)
			from, to := n.start(1), n.start(11)
			pace, frame := must(alarm.New()), make([]byte, size)
			defer pace.Close()
			var before, after unix.Rusage
			_ = unix.Getrusage(unix.RUSAGE_SELF, &before)
			for b.Loop() {
				from.Send(11, Writes, frame)
				pace.Set(2 * time.Millisecond)
				for pace.Wait(); len(to.frames) > 0; {
					<-to.frames
				}
			}
			_ = unix.Getrusage(unix.RUSAGE_SELF, &after)
			spent := after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()
			b.ReportMetric(float64(spent)/1e3/float64(b.N), "µs-cpu/op")
			b.ReportMetric(float64(after.Nvcsw-before.Nvcsw)/float64(b.N), "sleeps/op")
		})
	}
}
