// Package netem emulates the network between regions, for processes on one host.
package netem

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

const (
	linksMagic = "HSLINKS1" // ends in the version

	packetBytes           = 1500
	packetPayloadBytes    = 1448 // after the IP and TCP headers
	minRetransmitTimer    = 200 * time.Millisecond
	longestRetransmission = 10 * time.Second
)

// Links are a file that all processes map into memory, so a change binds every one of
// them at once, even one that is paused or not yet started.
type Links struct {
	memory []byte
	table  *linkTable
}

type linkTable struct {
	magic [len(linksMagic)]byte
	_     [56]byte
	links [topology.MaxRegions][topology.MaxRegions]Link
}

// A Link is one direction between two regions. It fills a cache line.
type Link struct {
	delay, jitter atomic.Int64  // nanoseconds
	loss          atomic.Uint64 // the bits of a probability
	cut           atomic.Uint64
	capacity      atomic.Int64 // bytes a second; 0 is unlimited
	busyUntil     atomic.Int64 // clock reading up to which the capacity is spoken for
	bytes         atomic.Uint64
	_             [8]byte
}

// CreateLinks makes a file of links without delay or faults, in place of any
// that was there.
func CreateLinks(path string) (*Links, error) {
	if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	content := make([]byte, unsafe.Sizeof(linkTable{}))
	copy(content, linksMagic)
	if err := os.WriteFile(path, content, 0o600); err != nil {
		return nil, err
	}
	return OpenLinks(path)
}

// OpenLinks maps a file that CreateLinks made.
func OpenLinks(path string) (*Links, error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	var magic [len(linksMagic)]byte
	if _, err := file.ReadAt(magic[:], 0); err != nil || string(magic[:]) != linksMagic || info.Size() != int64(unsafe.Sizeof(linkTable{})) {
		return nil, fmt.Errorf("%s is not a file of emulated links in this version's format", path)
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	return &Links{memory, (*linkTable)(unsafe.Pointer(&memory[0]))}, nil
}

// Close unmaps the file. Every transport that uses it must be closed first.
func (l *Links) Close() error { return unix.Munmap(l.memory) }

// Between returns the link from one region to another, or inside one. That is emulated
// only for connections that are made while it has a delay.
func (l *Links) Between(from, to topology.Region) *Link { return &l.table.links[from][to] }

// Shape sets the one-way delay, the most that is added to it at random, and the
// probability of losing a packet.
func (l *Link) Shape(delay, jitter time.Duration, loss float64) {
	l.delay.Store(int64(delay))
	l.jitter.Store(int64(jitter))
	l.loss.Store(math.Float64bits(loss))
}

// SetCut cuts or restores the link. A cut also loses what is in flight.
func (l *Link) SetCut(cut bool) {
	if cut {
		l.cut.Store(1)
	} else {
		l.cut.Store(0)
	}
}

// IsCut reports whether the link is cut.
func (l *Link) IsCut() bool { return l.cut.Load() != 0 }

// SetCapacity limits the link to some bytes a second. Zero lifts the limit.
func (l *Link) SetCapacity(bytesPerSecond int64) {
	l.capacity.Store(bytesPerSecond)
	l.busyUntil.Store(0)
}

// IsBusy reports whether a capped link's capacity is spoken for.
func (l *Link) IsBusy() bool { return time.Duration(l.busyUntil.Load()) > poll.Now() }

// Bytes returns how much the link has carried.
func (l *Link) Bytes() uint64 { return l.bytes.Load() }

// arrival draws the time at which a packet sent now arrives.
func (l *Link) arrival() time.Duration {
	at := poll.Now() + poll.ClockError + time.Duration(l.delay.Load())
	if jitter := l.jitter.Load(); jitter > 0 {
		at += time.Duration(rand.Int64N(jitter))
	}
	return at
}

// loses draws the fate of one packet.
func (l *Link) loses() bool {
	loss := math.Float64frombits(l.loss.Load())
	return loss > 0 && rand.Float64() < loss
}

// streamArrival draws the time at which TCP has brought over all of a frame
// sent now, and counts the packets that this took. A loss is
// noticed after a round trip and a quarter; losing the same packet again takes
// a timeout.
func (l *Link) streamArrival(bytes int) (at time.Duration, sent, retransmitted uint32) {
	roundTrip := 2 * time.Duration(l.delay.Load())
	var worst time.Duration
	for ; bytes > 0; bytes -= packetPayloadBytes {
		var late time.Duration
		for wait := roundTrip * 5 / 4; late < longestRetransmission && l.loses(); wait = late + minRetransmitTimer {
			late += wait
			sent++
			retransmitted++
		}
		sent++
		worst = max(worst, late)
	}
	return l.arrival() + worst, sent, retransmitted
}

// datagramArrival draws the time at which a burst of datagrams arrives. On a
// capped link they get only capacity that the streams leave idle.
func (l *Link) datagramArrival(bytes int) (at time.Duration, ok bool) {
	at = l.arrival()
	if capacity := l.capacity.Load(); capacity > 0 {
		now := poll.Now()
		if l.IsBusy() {
			return 0, false
		}
		at += l.reserve(int64(bytes), capacity, now) - now
	}
	l.bytes.Add(uint64(bytes))
	return at, true
}

// reserve takes the next turn on a capped link for bytes that are ready at the
// given time, and returns when they will have crossed.
func (l *Link) reserve(bytes, capacity int64, ready time.Duration) time.Duration {
	for {
		busyUntil := l.busyUntil.Load()
		end := max(busyUntil, int64(ready)) + bytes*int64(time.Second)/capacity
		if l.busyUntil.CompareAndSwap(busyUntil, end) {
			return time.Duration(end)
		}
	}
}
