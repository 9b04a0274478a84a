//go:build !linux

package transport

import (
	"syscall"
	"time"
)

// Other systems are for development: they work, without Linux's tuning.

func readNow(fd uintptr, b []byte) (int, error)  { return syscall.Read(int(fd), b) }
func writeNow(fd uintptr, b []byte) (int, error) { return syscall.Write(int(fd), b) }

func giveUpAfter(int, time.Duration) {}
func tuneForDistance(int)            {}
func muteArrivals(int, bool)         {}

type alarm struct{}

func newAlarm() (*alarm, error)           { return new(alarm), nil }
func (*alarm) sleepUntil(t time.Duration) { time.Sleep(t - clock()) }
func (*alarm) close()                     {}
