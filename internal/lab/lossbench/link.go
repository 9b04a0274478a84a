//go:build linux

package main

import (
	"bytes"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// newTunnel creates a network device without offloads, so that its reader sees
// packets as they would be on a wire.
func newTunnel() (device *os.File, name string) {
	fd := must(unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0))
	request := must(unix.NewIfreq("lossbench%d"))
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	check(unix.IoctlIfreq(fd, unix.TUNSETIFF, request))
	return os.NewFile(uintptr(fd), "tunnel"), request.Name()
}

// configure sets up an end's namespace.
func configure(side int, device string) {
	run("ip address add %s/30 dev %s", host(side), device)
	run("ip link set %s mtu 1500 txqueuelen 10000 up", device)
	run("nft add table ip loss")
	run("nft add chain ip loss in { type filter hook input priority 0 ; }")
	if *loss > 0 {
		run("nft add rule ip loss in numgen random mod 100000 < %d drop", int(*loss*1000))
	}
	if *noUDP {
		run("nft add rule ip loss in meta l4proto udp drop")
	}
}

// A link delays packets, and counts those of the measurement.
type link struct {
	start time.Time
	bytes atomic.Int64
}

func (l *link) relay(from, to *os.File) {
	type packet struct {
		data []byte
		due  time.Time
	}
	inFlight := make(chan packet, 1<<16)
	go func() {
		for p := range inFlight {
			for wait := time.Until(p.due); wait > 0; wait = time.Until(p.due) {
				pause := unix.NsecToTimespec(int64(wait))
				_ = unix.Nanosleep(&pause, nil) // more precise than time.Sleep
			}
			_, _ = to.Write(p.data) // fails while the far end is down
		}
	}()
	var busyUntil time.Time
	buffer := make([]byte, 1500)
	for {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		now := time.Now()
		if measured(l.start, now) {
			l.bytes.Add(int64(n))
		}
		sinceHalfway, queueing := now.Sub(l.start)-*duration/2, max(busyUntil.Sub(now), 0)
		if sinceHalfway >= 0 && sinceHalfway < *outage || queueing > *roundTrip {
			continue
		}
		busyUntil = now.Add(queueing)
		if *capacity > 0 {
			busyUntil = busyUntil.Add(time.Duration(float64(n) / *capacity * float64(time.Second)))
		}
		inFlight <- packet{bytes.Clone(buffer[:n]), busyUntil.Add(*roundTrip / 2)}
	}
}

func measured(start, t time.Time) bool { return !t.Before(start) && t.Sub(start) < *duration }
