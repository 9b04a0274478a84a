// Package machine times a machine with Homestead left out: its timers, processor, disk and
// links. Only this may void a benchmark's run, and its limits are fixed here.
package machine

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/homestead-db/homestead/internal/lab/bench/results"
)

const (
	// Each thing is tried this often, which adds too little load to disturb a run beside it.
	interval = 10 * time.Millisecond
	// The limits. A write has 20 ms of slack, and meets two syncs and several hops.
	wakeUpP99, syncP99, tripP99 results.Millis = 2, 5, 5
	longestP999                 results.Millis = 50
	// slowdown is how much longer than its median the processor may take, once in ten times.
	slowdown = 1.5
)

// Options say what to time.
type Options struct {
	Duration time.Duration
	Dir      string // on the disk to time
	Peers    []Peer
}

// A Peer is another machine that listens.
type Peer struct {
	Addr      string
	RoundTrip time.Duration // that the workload expects
}

// A Timing is one thing's waits, and the limit on their 99th percentile.
type Timing struct {
	Name string
	results.Waits
	Limit results.Millis
}

// A Report is what Probe found.
type Report struct {
	Timings []Timing
	// HashMicros are the median and the 90th percentile of a fixed piece of work.
	HashMicros [2]float64
}

// Probe times everything at once.
func Probe(ctx context.Context, o Options) (*Report, error) {
	report := &Report{Timings: make([]Timing, 2+len(o.Peers))}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return report.timeProcessor(ctx, o.Duration) })
	group.Go(func() (err error) {
		report.Timings[1], err = timeSyncs(ctx, o.Dir, o.Duration)
		return err
	})
	for i, peer := range o.Peers {
		group.Go(func() (err error) {
			report.Timings[2+i], err = timeTrips(ctx, peer, o.Duration)
			return err
		})
	}
	return report, group.Wait()
}

// repeat times a step, with a pause before each.
func repeat(ctx context.Context, duration time.Duration, step func() error) (results.Waits, error) {
	var waits results.Histogram
	for end := time.Now().Add(duration); time.Now().Before(end); {
		time.Sleep(interval)
		began := time.Now()
		if err := errors.Join(step(), ctx.Err()); err != nil {
			return results.Waits{}, err
		}
		waits.Record(time.Since(began))
	}
	return waits.Waits(), nil
}

func (r *Report) timeProcessor(ctx context.Context, duration time.Duration) error {
	var (
		lateness results.Histogram
		hashes   []float64
		data     = make([]byte, 256<<10)
	)
	for end := time.Now().Add(duration); time.Now().Before(end) && ctx.Err() == nil; {
		due := time.Now().Add(interval)
		time.Sleep(interval)
		woken := time.Now()
		lateness.Record(woken.Sub(due))
		sha256.Sum256(data)
		hashes = append(hashes, float64(time.Since(woken))/float64(time.Microsecond))
	}
	if slices.Sort(hashes); len(hashes) > 0 {
		r.HashMicros = [2]float64{hashes[len(hashes)/2], hashes[len(hashes)*9/10]}
	}
	r.Timings[0] = Timing{"a timer's lateness", lateness.Waits(), wakeUpP99}
	return ctx.Err()
}

// timeSyncs overwrites one block, so that the file system has nothing of its own to record.
func timeSyncs(ctx context.Context, dir string, duration time.Duration) (_ Timing, err error) {
	file, err := os.CreateTemp(dir, "homestead-probe-")
	if err != nil {
		return Timing{}, err
	}
	defer func() { err = errors.Join(err, file.Close(), os.Remove(file.Name())) }()
	block := make([]byte, 16<<10)
	waits, err := repeat(ctx, duration, func() error {
		_, err := file.WriteAt(block, 0)
		return errors.Join(err, file.Sync())
	})
	return Timing{"a sync of 16 KiB", waits, syncP99}, err
}

// dialPatiently waits for a peer that starts later.
func dialPatiently(ctx context.Context, addr string, patience time.Duration) (net.Conn, error) {
	dialer := net.Dialer{Deadline: time.Now().Add(patience)}
	for {
		conn, err := dialer.DialContext(ctx, "tcp", addr)
		if err == nil || ctx.Err() != nil || time.Until(dialer.Deadline) < 20*interval {
			return conn, err
		}
		time.Sleep(10 * interval)
	}
}

func timeTrips(ctx context.Context, peer Peer, duration time.Duration) (Timing, error) {
	end := time.Now().Add(duration)
	conn, err := dialPatiently(ctx, peer.Addr, duration/2)
	if err != nil {
		return Timing{}, err
	}
	defer conn.Close() //nolint:errcheck // nothing is lost
	if err := conn.SetDeadline(end.Add(silence)); err != nil {
		return Timing{}, err
	}
	message := make([]byte, 1<<10)
	waits, err := repeat(ctx, time.Until(end), func() error {
		if _, err := conn.Write(message); err != nil {
			return err
		}
		_, err := io.ReadFull(conn, message)
		return err
	})
	return Timing{"a round trip to " + peer.Addr, waits, results.Millis(peer.RoundTrip.Seconds()*1000) + tripP99}, err
}

// Faults lists the limits that the machine missed.
func (r *Report) Faults() (faults []string) {
	for _, t := range r.Timings {
		if t.P99 > t.Limit {
			faults = append(faults, fmt.Sprintf("the p99 of %s is %v ms, over %v", t.Name, t.P99, t.Limit))
		} else if t.P999 > t.Limit+longestP999 {
			faults = append(faults, fmt.Sprintf("the p99.9 of %s is %v ms, over %v", t.Name, t.P999, t.Limit+longestP999))
		}
	}
	if usual, slow := r.HashMicros[0], r.HashMicros[1]; slow > slowdown*usual {
		faults = append(faults, fmt.Sprintf("the processor is %.1f times slower than usual for a tenth of the time, over %v", slow/usual, slowdown))
	}
	return faults
}

func (r *Report) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%-44s%10s%10s%10s%10s\n", "", "p50 ms", "p99 ms", "p99.9 ms", "p99 limit")
	for _, t := range r.Timings {
		fmt.Fprintf(&b, "%-44s%10v%10v%10v%10v\n", t.Name, t.P50, t.P99, t.P999, t.Limit)
	}
	if r.HashMicros[0] > 0 {
		fmt.Fprintf(&b, "hashing 256 KiB takes %.0f µs, and %.0f at the 90th percentile\n", r.HashMicros[0], r.HashMicros[1])
	}
	for _, fault := range r.Faults() {
		fmt.Fprintln(&b, "VOID:", fault)
	}
	return b.String()
}
