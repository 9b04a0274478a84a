//go:build linux

package main

import (
	"crypto/ed25519"
	cryptorand "crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"syscall"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/sys/poll"
	"github.com/homestead-db/homestead/internal/transport"
)

const port = 7101

func runEnd(side int, b briefing) report {
	configure(side, b.Device)
	var r report
	lastArrival := b.Start
	send, stop := connect(side, b, func(frame []byte) {
		now, sent := time.Now(), sentAt(frame)
		if measured(b.Start, sent) {
			r.Lateness = append(r.Lateness, now.Sub(sent)-*roundTrip/2)
			r.LongestSilence, lastArrival = max(r.LongestSilence, now.Sub(lastArrival)), now
		}
	})

	random := rand.New(rand.NewPCG(1, uint64(side)))
	buffer := make([]byte, 2**frameBytes+8)
	var cpuAtStart time.Duration
	for next := time.Now(); next.Before(b.Start.Add(*duration + coolDown)); {
		next = next.Add(time.Duration(random.ExpFloat64() / *rate * float64(time.Second)))
		time.Sleep(time.Until(next))
		now, frame := time.Now(), buffer[:max(8, *frameBytes/2+random.IntN(*frameBytes))]
		binary.BigEndian.PutUint64(frame, uint64(now.UnixNano()))
		send(frame)
		if measured(b.Start, now) {
			r.Sent++
			r.SentBytes += len(frame)
		}
		if cpuAtStart == 0 && now.After(b.Start) {
			cpuAtStart = cpuTime()
		} else if r.CPU == 0 && now.After(b.Start.Add(*duration)) {
			r.CPU = cpuTime() - cpuAtStart
		}
	}
	stop()
	return r
}

func sentAt(frame []byte) time.Time { return time.Unix(0, int64(binary.BigEndian.Uint64(frame))) }

func connect(side int, b briefing, receive func([]byte)) (send func([]byte), stop func()) {
	address := func(side int) string { return net.JoinHostPort(host(side), fmt.Sprint(port)) }
	trusted := x509.NewCertPool()
	trusted.AddCert(must(x509.ParseCertificate(b.Certificate)))
	config := &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{b.Certificate}, PrivateKey: ed25519.PrivateKey(b.Key)}},
		RootCAs:      trusted, ClientCAs: trusted, ClientAuth: tls.RequireAndVerifyClientCert,
		ServerName: "peer", MinVersion: tls.VersionTLS13, DynamicRecordSizingDisabled: true,
	}
	loop := must(poll.New())
	go loop.Run(nil)
	t := transport.New(transport.Options{
		ClusterID: "lossbench", Self: topology.NodeID(side + 1), Region: topology.Region(side), Loop: loop,
		Listener: must(net.Listen("tcp", address(side))),
		Lookup: func(id topology.NodeID) (topology.Node, bool) {
			return topology.Node{ID: id, PeerAddr: address(int(id) - 1)}, true
		},
		TLS:     func() *tls.Config { return config },
		Receive: func(_ topology.NodeID, _ transport.Class, frame []byte) { receive(frame) },
	})
	return func(frame []byte) { t.Send(topology.NodeID(2-side), transport.Writes, frame) }, func() { check(t.Close()) }
}

func newCertificate() (certificate, key []byte) {
	public, private, err := ed25519.GenerateKey(nil)
	check(err)
	template := &x509.Certificate{DNSNames: []string{"peer"}, NotAfter: time.Now().AddDate(0, 0, 1)}
	return must(x509.CreateCertificate(cryptorand.Reader, template, template, public, private)), private
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
