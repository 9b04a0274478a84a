package main

import (
	"bytes"
	"net"
	"time"
)

// relayChunks bounds what a relay holds each way, in reads of up to 64 KiB. It
// is far more than any link here has in flight.
const relayChunks = 16_384

// relayThreads is the room that relays get beside the generator.
const relayThreads = 2

// startRelay forwards connections to addr, with the given delay each way.
func startRelay(addr string, delay time.Duration) (net.Listener, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", addr)
			if err != nil {
				_ = near.Close()
				continue
			}
			go forward(near, far, delay)
			go forward(far, near, delay)
		}
	}()
	return listener, nil
}

func forward(from, to net.Conn, delay time.Duration) {
	type chunk struct {
		data []byte
		due  time.Time
	}
	line := make(chan chunk, relayChunks)
	go func() {
		for c := range line {
			time.Sleep(time.Until(c.due))
			if _, err := to.Write(c.data); err != nil {
				_ = from.Close()
			}
		}
		_ = to.Close()
	}()
	defer close(line)
	for buffer := make([]byte, 64<<10); ; {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		line <- chunk{bytes.Clone(buffer[:n]), time.Now().Add(delay)}
	}
}
