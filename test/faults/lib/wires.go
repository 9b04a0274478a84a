//go:build ignore

// A router for wires.py. It passes IP packets between TUN devices, which are its descriptors from 3 on, by the third byte of their address.
// Each line of input sets one direction of a link: from, to, delay in ms, bytes a second, queue in ms, share lost, and share of UDP lost.
package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"syscall"
	"time"
)

type packet struct {
	at    time.Time
	bytes []byte
}

type link struct {
	sync.Mutex
	delay, rate, queue, loss, udpLoss float64
	freeAt                            time.Time
	tcp, udp, overflowed              int
	out                               chan packet
}

func span(ms float64) time.Duration { return time.Duration(ms * float64(time.Millisecond)) }

func (l *link) take(p []byte) {
	l.Lock()
	defer l.Unlock()
	now, udp := time.Now(), p[9] == syscall.IPPROTO_UDP
	if rand.Float64() < l.loss || udp && rand.Float64() < l.udpLoss {
		return
	}
	if l.freeAt.Before(now) {
		l.freeAt = now
	} else if l.freeAt.Sub(now) > span(l.queue) {
		l.overflowed++
		return
	}
	if udp {
		l.udp += len(p)
	} else {
		l.tcp += len(p)
	}
	l.freeAt = l.freeAt.Add(span(1000 * float64(len(p)) / l.rate))
	select {
	case l.out <- packet{l.freeAt.Add(span(l.delay)), append([]byte(nil), p...)}:
	default:
	}
}

func main() {
	n, _ := strconv.Atoi(os.Args[1])
	var links [8][8]link
	for from := range n {
		for to := range n {
			l := &links[from][to]
			l.rate, l.out = 1, make(chan packet, 1<<16)
			go func() {
				for p := range l.out {
					time.Sleep(time.Until(p.at))
					_, _ = syscall.Write(3+to, p.bytes)
				}
			}()
		}
		go func() {
			for p := make([]byte, 65536); ; {
				if size, _ := syscall.Read(3+from, p); size >= 20 && p[0]>>4 == 4 && p[18] >= 1 && int(p[18]) <= n {
					links[from][p[18]-1].take(p[:size])
				}
			}
		}()
	}
	for {
		var from, to int
		var delay, rate, queue, loss, udpLoss float64
		if _, err := fmt.Scan(&from, &to, &delay, &rate, &queue, &loss, &udpLoss); err != nil {
			return
		}
		l := &links[from][to]
		l.Lock()
		l.delay, l.rate, l.queue, l.loss, l.udpLoss = delay, rate, queue, loss, udpLoss
		fmt.Println(l.tcp, l.udp, l.overflowed)
		l.Unlock()
	}
}
