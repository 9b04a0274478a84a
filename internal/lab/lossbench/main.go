//go:build linux

// Lossbench measures the transport over a link that really drops packets.
//
// Two processes, each in a network namespace of its own, send each other
// Control frames over TLS. A relay delays every IP packet between them, at an
// MTU of 1,500, and nftables drops some. It needs root, ip and nft.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"
)

var (
	rate       = flag.Float64("rate", 400, "frames a second, each way")
	frameBytes = flag.Int("bytes", 300, "the mean size of a frame; sizes are uniform from half of it to one and a half")
	loss       = flag.Float64("loss", 1, "percent of packets lost, each way")
	roundTrip  = flag.Duration("rtt", 60*time.Millisecond, "the link's round trip")
	warmUp     = flag.Duration("warm-up", 20*time.Second, "how long to run before measuring")
	duration   = flag.Duration("duration", time.Minute, "how long to measure")
	capacity   = flag.Float64("capacity", 0, "the link's bytes a second, each way, behind a queue of one round trip; 0 is unlimited")
	outage     = flag.Duration("outage", 0, "lose every packet for this long, halfway through")
	noUDP      = flag.Bool("no-udp", false, "drop all UDP, as a firewall might")
	side       = flag.Int("side", -1, "internal: run one end")
)

const coolDown = 3 * time.Second

func host(side int) string { return fmt.Sprintf("192.0.2.%d", side+1) }

// A briefing tells an end that its namespace is ready.
type briefing struct {
	Device      string
	Certificate []byte
	Key         []byte
	Start       time.Time // of the measurement
}

// A report is what an end saw during the measurement.
type report struct {
	Sent, SentBytes int
	Lateness        []time.Duration // of each frame received, beyond the link's delay
	LongestSilence  time.Duration
	CPU             time.Duration
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func run(line string, args ...any) {
	words := strings.Fields(fmt.Sprintf(line, args...))
	if output, err := exec.Command(words[0], words[1:]...).CombinedOutput(); err != nil {
		log.Fatalf("%s: %v: %s", words, err, output)
	}
}

func main() {
	flag.Parse()
	if *side >= 0 {
		var b briefing
		check(json.NewDecoder(os.Stdin).Decode(&b))
		check(json.NewEncoder(os.Stdout).Encode(runEnd(*side, b)))
		return
	}

	b := briefing{Start: time.Now().Add(*warmUp)}
	b.Certificate, b.Key = newCertificate()
	var devices [2]*os.File
	var reports [2]*json.Decoder
	for side := range devices {
		end := exec.Command(must(os.Executable()), append(os.Args[1:], fmt.Sprint("-side=", side))...)
		end.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
		end.Stderr = os.Stderr
		input := must(end.StdinPipe())
		reports[side] = json.NewDecoder(must(end.StdoutPipe()))
		check(end.Start())
		devices[side], b.Device = newTunnel()
		run("ip link set %s netns %d", b.Device, end.Process.Pid)
		check(json.NewEncoder(input).Encode(b))
	}
	link := link{start: b.Start}
	go link.relay(devices[0], devices[1])
	go link.relay(devices[1], devices[0])

	var total report
	for _, decoder := range reports {
		var r report
		check(decoder.Decode(&r))
		total = report{
			total.Sent + r.Sent, total.SentBytes + r.SentBytes, append(total.Lateness, r.Lateness...),
			max(total.LongestSilence, r.LongestSilence), total.CPU + r.CPU,
		}
	}
	total.print(link.bytes.Load())
}

func (r report) print(wireBytes int64) {
	slices.Sort(r.Lateness)
	late := func(quantile float64) string {
		if i := int(quantile * float64(r.Sent)); i < len(r.Lateness) {
			return fmt.Sprintf("%.1f", r.Lateness[i].Seconds()*1000)
		}
		return "lost"
	}
	onTime, _ := slices.BinarySearch(r.Lateness, 15*time.Millisecond)
	fmt.Printf("frames %d, lost %d, late by ms p50 %s p99 %s p99.9 %s, over 15 ms %.3f%%, CPU µs/frame %.0f, wire bytes/byte %.2f, longest silence %v\n",
		r.Sent, r.Sent-len(r.Lateness), late(0.5), late(0.99), late(0.999), 100*float64(r.Sent-onTime)/float64(r.Sent),
		float64(r.CPU.Microseconds())/float64(r.Sent), float64(wireBytes)/float64(r.SentBytes), r.LongestSilence.Round(time.Millisecond))
}
