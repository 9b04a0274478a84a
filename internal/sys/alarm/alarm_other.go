//go:build !linux

package alarm

import (
	"math"
	"time"
)

// An Alarm wakes one goroutine.
type Alarm struct {
	timer  *time.Timer
	closed chan struct{}
}

// New returns an alarm that is not set.
func New() (*Alarm, error) {
	return &Alarm{timer: time.NewTimer(math.MaxInt64), closed: make(chan struct{})}, nil
}

// Set makes the alarm ring after d, and at no time that it was set for before. Any
// goroutine may call it, until Close.
func (a *Alarm) Set(d time.Duration) { a.timer.Reset(d) }

// Wait returns true once the alarm has rung, or false once it is closed.
func (a *Alarm) Wait() bool {
	select {
	case <-a.timer.C:
		return true
	case <-a.closed:
		return false
	}
}

// Close ends any Wait.
func (a *Alarm) Close() { close(a.closed) }

// Sleep pauses the caller for d.
func Sleep(d time.Duration) { time.Sleep(d) }
