package snapshot

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/flow"
	"github.com/homestead-db/homestead/internal/core/lane"
)

const (
	chunkBytes = 1 << 20
	queueTime  = 10 * time.Millisecond
)

// content is a Source of records of one size.
type content struct {
	data        []byte
	recordBytes int
	closed      bool
	err         error
}

func offsetOf(cursor []byte) int {
	offset, _ := binary.Uvarint(cursor)
	return int(offset)
}

func (c *content) Chunk(cursor []byte, maxBytes int) (effects, next []byte, err error) {
	from := offsetOf(cursor)
	end := min(len(c.data), from+max(1, maxBytes/c.recordBytes)*c.recordBytes)
	if end < len(c.data) {
		next = binary.AppendUvarint(nil, uint64(end))
	}
	return c.data[from:end], next, c.err
}

func (c *content) Share(cursor []byte) float64 {
	return float64(offsetOf(cursor)) / float64(len(c.data))
}
func (c *content) Close() { c.closed = true }

// A transfer is both ends, and a link with one queue between them.
type transfer struct {
	t      *testing.T
	random *rand.Rand
	now    time.Duration
	events []event

	bytesPerSecond int
	trip           time.Duration
	busyUntil      time.Duration
	queues         []time.Duration // that each chunk met
	carriedBytes   int
	cut            bool
	mishaps        float64 // the chance each of a loss, a repeat and a delay

	content  content
	opened   []*content
	sender   *Sender
	failure  error
	window   flow.Window
	download *Download
	full     bool
	received []byte
	meta     []byte
}

type event struct {
	at time.Duration
	do func()
}

func newTransfer(t *testing.T, seed uint64, size, bytesPerSecond int, trip time.Duration) *transfer {
	x := &transfer{t: t, random: rand.New(rand.NewPCG(seed, 1)), now: time.Hour, bytesPerSecond: bytesPerSecond, trip: trip}
	x.content = content{data: make([]byte, size), recordBytes: 500}
	_, _ = rand.NewChaCha8([32]byte{}).Read(x.content.data)
	x.restartSender()
	x.restartReceiver(Position{}, lane.Vector{})
	return x
}

func (x *transfer) Now() time.Duration { return x.now }
func (x *transfer) Random() uint64     { return x.random.Uint64() }

func (x *transfer) Background(work, done func()) {
	x.at(x.now+100*time.Microsecond, func() { work(); done() })
}

func (x *transfer) at(at time.Duration, do func()) {
	i, _ := slices.BinarySearchFunc(x.events, at+1, func(e event, at time.Duration) int { return cmp.Compare(e.at, at) })
	x.events = slices.Insert(x.events, i, event{at, do})
}

func (x *transfer) restartSender() {
	x.sender = NewSender(x, chunkBytes, func(err error) { x.failure = err })
}

func (x *transfer) restartReceiver(from Position, needs lane.Vector) {
	x.window = flow.NewWindow(queueTime, 32<<10, 8*chunkBytes)
	x.download = NewDownload(from, Wants{Needs: needs}, x.Random(), &x.window, x.request, x.now)
}

func (x *transfer) open() *Upload {
	snapshot := new(x.content)
	x.opened = append(x.opened, snapshot)
	return &Upload{Source: snapshot, Meta: []byte("meta"), Applied: lane.Vector{7}}
}

func (x *transfer) carry(leavesAt time.Duration, sent, arrived wire.Value, deliver func()) {
	if err := wire.Decode(wire.Append(nil, sent), arrived); err != nil {
		x.t.Fatal(err)
	}
	at := leavesAt + x.trip/2
	late := at + time.Duration(x.random.Int64N(int64(time.Second)))
	switch fate := x.random.Float64(); {
	case x.cut || fate < x.mishaps:
	case fate < 2*x.mishaps:
		x.at(late, deliver)
	case fate < 3*x.mishaps:
		x.at(late, deliver)
		fallthrough
	default:
		x.at(at, deliver)
	}
}

func (x *transfer) request(sent *Request) {
	m := new(Request)
	x.carry(x.now, sent, m, func() { x.sender.Receive(m, x.open, x.answer) })
}

func (x *transfer) answer(sent *Chunk) {
	x.queues, x.carriedBytes = append(x.queues, max(0, x.busyUntil-x.now)), x.carriedBytes+len(sent.Effects)
	x.busyUntil = max(x.busyUntil, x.now) + time.Duration(len(sent.Effects))*time.Second/time.Duration(x.bytesPerSecond)
	m := new(Chunk)
	x.carry(x.busyUntil, sent, m, func() {
		if x.download.Receive(m, x.now) {
			x.received, x.meta = append(x.received, m.Effects...), m.Meta
		}
		x.download.Ask(0, x.full, x.now)
	})
}

func (x *transfer) run(span time.Duration) {
	for end := x.now + span; x.now < end; {
		x.sender.Tick(x.now)
		x.download.Ask(0, x.full, x.now)
		tick := x.now + 10*time.Millisecond
		for len(x.events) > 0 && x.events[0].at <= tick {
			e := x.events[0]
			x.now, x.events = e.at, x.events[1:]
			e.do()
		}
		x.now = tick
	}
}

// finish runs the transfer to its end, and returns how long that took.
func (x *transfer) finish() time.Duration {
	x.t.Helper()
	began := x.now
	for !x.download.Complete() {
		if x.run(time.Millisecond); x.now-began > 10*time.Minute || x.download.Refused() {
			x.t.Fatalf("the transfer has stopped at %+v", x.download.Position())
		}
	}
	if !bytes.Equal(x.received, x.content.data) || string(x.meta) != "meta" {
		x.t.Fatalf("%d bytes and %q arrived, which differ from the %d sent", len(x.received), x.meta, len(x.content.data))
	}
	return x.now - began
}

func TestStreamFillsALinkAndKeepsItsQueueShort(t *testing.T) {
	for _, rate := range []int{1e6, 3e6} {
		for _, trip := range []time.Duration{time.Millisecond, 30 * time.Millisecond, 180 * time.Millisecond} {
			const seconds = 30
			x := newTransfer(t, 1, seconds*rate, rate, trip)
			took := x.finish()
			slices.Sort(x.queues)
			queue, piece := x.queues[len(x.queues)*9/10], 4<<10*time.Second/time.Duration(rate)
			if took > seconds*time.Second*110/100 || queue > 2*queueTime+piece || x.carriedBytes != len(x.received) {
				t.Errorf("at %d B/s and %v, %d bytes were sent for %d in %v, with a queue of %v", rate, trip, x.carriedBytes, len(x.received), took, queue)
			}
		}
	}
}

func TestRecordsThatTakeLongToCrossAreSentOnce(t *testing.T) {
	x := newTransfer(t, 1, 3<<20, 100e3, 60*time.Millisecond)
	x.content.recordBytes = 1 << 20
	if x.finish(); x.carriedBytes != len(x.received) {
		t.Errorf("%d bytes were sent for %d", x.carriedBytes, len(x.received))
	}
}

func TestRecordMayTakeLongerThanAnyTimeout(t *testing.T) {
	x := newTransfer(t, 1, 16<<20, 100e3, 60*time.Millisecond)
	x.content.recordBytes = 8 << 20
	x.run(Patience / 2)
	x.cut = true
	x.run(5 * time.Second)
	x.cut = false
	if x.finish(); x.carriedBytes > len(x.received)*101/100 || len(x.opened) != 1 {
		t.Errorf("%d bytes were sent for %d, from %d snapshots", x.carriedBytes, len(x.received), len(x.opened))
	}
}

func TestAnotherReceiverTakesARecordFromItsStart(t *testing.T) {
	x := newTransfer(t, 1, 3<<20, 1e6, 60*time.Millisecond)
	x.content.recordBytes = 1 << 20
	x.run(2 * time.Second)
	x.restartReceiver(x.download.Position(), lane.Vector{})
	x.finish()
}

func TestMessagesMayBeLostRepeatedAndLate(t *testing.T) {
	for seed := range uint64(200) {
		x := newTransfer(t, seed, int(seed%20)*10e3, 1e6, 30*time.Millisecond)
		x.mishaps, x.content.recordBytes = 0.1, []int{500, 500, 90e3}[seed%3]
		x.finish()
	}
}

func TestTransferGoesOnWhereItStopped(t *testing.T) {
	for name, interrupt := range map[string]func(*transfer){
		"cut":              func(x *transfer) { x.cut = true; x.run(Patience / 2); x.cut = false },
		"full receiver":    func(x *transfer) { x.full = true; x.run(Patience / 2); x.full = false },
		"another receiver": func(x *transfer) { x.restartReceiver(x.download.Position(), lane.Vector{7}) },
	} {
		x := newTransfer(t, 1, 4e6, 1e6, 60*time.Millisecond)
		x.run(2 * time.Second)
		if p := x.download.Progress(x.now); p.Bytes < 1e6 || p.TotalBytes < 3.99e6 || p.TotalBytes > 4.01e6 || p.BytesPerSecond != p.Bytes/2 {
			t.Errorf("after 2 s, the progress is %+v", p)
		}
		interrupt(x)
		if x.finish(); len(x.opened) != 1 || x.carriedBytes > 4.2e6 {
			t.Errorf("%s: %d snapshots were taken, and %d bytes sent", name, len(x.opened), x.carriedBytes)
		}
		x.download.Close()
		if x.run(time.Second); !x.opened[0].closed {
			t.Errorf("%s: the snapshot is still open", name)
		}
	}
}

func TestReceiverIsRefusedOnceItsSnapshotWillNotDo(t *testing.T) {
	for name, interrupt := range map[string]func(*transfer){
		"long stall":     func(x *transfer) { x.full = true; x.run(Patience + 2*time.Second) },
		"withdrawal":     func(x *transfer) { x.sender.Withdraw() },
		"unreadable":     func(x *transfer) { x.opened[0].err = errors.New("damaged") },
		"sender restart": func(x *transfer) { x.sender.Close(); x.restartSender() },
		"higher needs": func(x *transfer) {
			x.restartReceiver(x.download.Position(), lane.Vector{8})
			x.run(time.Second)
			x.download.Close()
		},
	} {
		x := newTransfer(t, 1, 4e6, 1e6, 60*time.Millisecond)
		x.run(time.Second)
		interrupt(x)
		if x.run(time.Second); !x.download.Refused() || len(x.opened) != 1 || !x.opened[0].closed || !errors.Is(x.failure, x.opened[0].err) {
			t.Errorf("%s: refused is %v, with %d snapshots, closed is %v, and the error %v", name, x.download.Refused(), len(x.opened), x.opened[0].closed, x.failure)
		}
	}
}

func TestSenderKeepsOnlySoManySnapshots(t *testing.T) {
	x := newTransfer(t, 1, 4e6, 1e6, 60*time.Millisecond)
	for stream := range uint64(3 * maxUploads) {
		x.run(100 * time.Millisecond)
		x.sender.Receive(&Request{Stream: stream + 1}, x.open, func(*Chunk) {})
	}
	x.finish() // the one that was getting on was not among those let go
	if open := slices.DeleteFunc(x.opened, func(c *content) bool { return c.closed }); len(open) != maxUploads {
		t.Errorf("%d snapshots are open", len(open))
	}
}
