//go:build linux

package main

import (
	"encoding/binary"
	"flag"
	"sync"
)

var (
	connections = flag.Int("connections", 1, "TCP connections to spread frames over")
	copies      = flag.Int("copies", 1, "connections that each frame is sent on")
)

// connectStriped sends each frame on the next few of many TCP connections, and
// delivers the first copy to arrive, in order. A connection that has lost a
// packet then holds up only the frames whose other copies are held up too.
func connectStriped(side int, b briefing, receive func([]byte)) (send func([]byte), stop func()) {
	if *connections == 1 {
		return connect(side, port, b, receive)
	}
	var (
		mu    sync.Mutex
		next  uint64
		early = map[uint64][]byte{}
	)
	merge := func(frame []byte) {
		mu.Lock()
		defer mu.Unlock()
		sequence := binary.BigEndian.Uint64(frame)
		if sentAt(frame[8:]).Before(b.Start) {
			next = max(next, sequence+1) // frames may be lost while connecting
		}
		if sequence >= next {
			early[sequence] = frame[8:]
		}
		for ; early[next] != nil; next++ {
			receive(early[next])
			delete(early, next)
		}
	}
	var sends []func([]byte)
	var stops []func()
	for i := range *connections {
		send, stop := connect(side, port+i, b, merge)
		sends, stops = append(sends, send), append(stops, stop)
	}

	var sequence uint64
	var numbered []byte
	turn := 0
	send = func(frame []byte) {
		numbered = append(binary.BigEndian.AppendUint64(numbered[:0], sequence), frame...)
		sequence++
		for range *copies {
			sends[turn](numbered)
			turn = (turn + 1) % len(sends)
		}
	}
	return send, func() {
		for _, stop := range stops {
			stop()
		}
	}
}
