// Package progress tells a person how far a long job has come, and how long it will still take.
package progress

import (
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
)

// interval is the time between two lines.
const interval = 2 * time.Second

// A Unit writes an amount of work.
type Unit func(n int64) string

// Bytes is the unit of a job that moves data.
func Bytes(n int64) string { return humanize.Bytes(uint64(max(n, 0))) }

// Keys is the unit of a job that visits keys.
func Keys(n int64) string {
	if n == 1 {
		return "1 key"
	}
	return humanize.Comma(n) + " keys"
}

// A Meter writes a line every few seconds, and one at the end. It is safe for concurrent use.
type Meter struct {
	out         io.Writer
	label       string
	unit        Unit
	began       time.Time
	done, total atomic.Int64
	stop        chan struct{}
	stopping    sync.Once
	printer     sync.WaitGroup
}

// New starts a meter, which Done or Stop ends. A total of zero is not known.
func New(out io.Writer, label string, unit Unit, total int64) *Meter {
	m := &Meter{out: out, label: label, unit: unit, began: time.Now(), stop: make(chan struct{})}
	m.total.Store(total)
	m.printer.Go(func() {
		ticker := time.NewTicker(interval)
		defer ticker.Stop()
		for {
			select {
			case <-m.stop:
				return
			case <-ticker.C:
				_, _ = fmt.Fprintln(out, m.line(time.Since(m.began))) // the job matters more than its report
			}
		}
	})
	return m
}

// Add counts work that has been done.
func (m *Meter) Add(n int64) { m.done.Add(n) }

// SetTotal replaces the estimate of all the work.
func (m *Meter) SetTotal(n int64) { m.total.Store(n) }

// Stop ends the meter of a job that has failed. It does nothing after Done, so it can be deferred.
func (m *Meter) Stop() {
	m.stopping.Do(func() { close(m.stop) })
	m.printer.Wait()
}

// Done ends the meter, and writes what the job came to.
func (m *Meter) Done() {
	m.Stop()
	done, took := m.done.Load(), time.Since(m.began)
	_, _ = fmt.Fprintf(m.out, "%s: %s in %s, %s\n", m.label, m.unit(done), took.Round(10*time.Millisecond), m.rate(done, took))
}

func (m *Meter) line(took time.Duration) string {
	done, total := m.done.Load(), m.total.Load()
	if done == 0 || done >= total {
		return fmt.Sprintf("%s: %s, %s", m.label, m.unit(done), m.rate(done, took))
	}
	left := time.Duration(float64(took) * float64(total-done) / float64(done))
	return fmt.Sprintf("%s: %s of %s (%d%%), %s, %s left", m.label, m.unit(done), m.unit(total), 100*done/total, m.rate(done, took), left.Round(time.Second))
}

func (m *Meter) rate(done int64, took time.Duration) string {
	return m.unit(int64(float64(done)/max(took.Seconds(), 1e-3))) + "/s"
}
