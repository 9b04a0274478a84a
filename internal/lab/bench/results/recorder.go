package results

import (
	"fmt"
	"io"
	"sync"
	"time"
)

// Refused is the wait of a request that ended refused, timed out or unsent.
const Refused time.Duration = -1

// openSeconds is how long a second's histograms stay unpacked: longer than any
// request lasts.
const openSeconds = 10

// A Sample is the end of one request.
type Sample struct {
	Scheduled time.Duration // since the measurement began; negative in the warm-up
	Wait      time.Duration
	Late      time.Duration // from its schedule to its first attempt; Refused if it had none
	Backoff   time.Duration // the part of Wait that passed before its last attempt was due
	Condition Condition
	Class     Class
	Region    uint8
}

// A Recorder fills a Recording on a goroutine of its own, so that generating
// load never waits for a histogram.
type Recorder struct {
	recording *Recording
	batches   chan []Sample
	spare     sync.Pool
	done      chan struct{}
	packed    int // seconds

	latest struct{ reads, writes, lateness Histogram } // since the last progress line
}

// NewRecorder starts a recorder that prints a line of progress each second.
// The measurement begins at start.
func NewRecorder(recording *Recording, start time.Time, progress io.Writer) *Recorder {
	r := &Recorder{recording: recording, batches: make(chan []Sample, 1024), done: make(chan struct{})}
	go func() {
		defer close(r.done)
		ticker := time.NewTicker(time.Second)
		defer ticker.Stop()
		for {
			select {
			case <-ticker.C:
				r.showProgress(progress, time.Since(start))
			case batch, open := <-r.batches:
				if !open {
					return
				}
				r.record(batch)
				r.spare.Put(&batch)
			}
		}
	}()
	return r
}

// Submit takes over a batch of samples, and returns an empty one to fill next.
func (r *Recorder) Submit(batch []Sample) []Sample {
	r.batches <- batch
	if spare, ok := r.spare.Get().(*[]Sample); ok {
		return (*spare)[:0]
	}
	return nil
}

// Close returns once every submitted sample is in the recording.
func (r *Recorder) Close() {
	close(r.batches)
	<-r.done
}

func (r *Recorder) record(batch []Sample) {
	for i := range batch {
		s := &batch[i]
		switch s.Class {
		case Probe:
		case Read:
			r.latest.reads.Record(s.Wait)
		default:
			r.latest.writes.Record(s.Wait)
		}
		r.latest.lateness.Record(s.Late)
		if s.Class != Probe && s.Wait != Refused {
			r.recording.complete(s.Class, s.Scheduled+s.Wait, s.Wait-s.Backoff)
		}
		if s.Scheduled < 0 {
			continue
		}
		r.recording.group(s.Condition).Waits[s.Class][s.Region].Record(s.Wait)
		if s.Class == Probe {
			continue
		}
		r.recording.Lateness.Record(s.Late)
		second := r.recording.second(int(s.Scheduled / time.Second))
		second.Disturbed = second.Disturbed || s.Condition.Waived || s.Condition.Degraded != 0
		if s.Class == Read {
			second.Reads.Record(s.Wait)
		} else {
			second.Writes.Record(s.Wait)
		}
	}
	for ; r.packed < len(r.recording.Seconds)-openSeconds; r.packed++ {
		r.recording.Seconds[r.packed].pack()
	}
}

func (r *Recorder) showProgress(out io.Writer, elapsed time.Duration) {
	reads, writes, late := r.latest.reads.Waits(), r.latest.writes.Waits(), r.latest.lateness.Waits()
	r.latest.reads, r.latest.writes, r.latest.lateness = Histogram{}, Histogram{}, Histogram{}
	when := fmt.Sprintf("%5.0f s", elapsed.Seconds())
	if elapsed < time.Second/2 {
		when = "warm-up"
	}
	_, _ = fmt.Fprintf(out, "%s %9d reads, p99 %6s ms %8d writes, p50 %6s p99 %6s ms %7d refused   sent late by %s ms\n",
		when, reads.Count, reads.P99, writes.Count, writes.P50, writes.P99, reads.Refused+writes.Refused, late.P99)
}
