package bench

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A metronome ticks on time. Go's own timers are up to a millisecond late in a
// process that is mostly idle, which would double the generator's lateness.
type metronome struct {
	timer *os.File
	ticks [8]byte
}

func newMetronome(period time.Duration) (*metronome, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	m, interval := &metronome{timer: os.NewFile(uintptr(fd), "metronome")}, unix.NsecToTimespec(int64(period))
	if err := unix.TimerfdSettime(fd, 0, &unix.ItimerSpec{Interval: interval, Value: interval}, nil); err != nil {
		m.stop()
		return nil, os.NewSyscallError("timerfd_settime", err)
	}
	return m, nil
}

func (m *metronome) await() { _, _ = m.timer.Read(m.ticks[:]) } // fails only once stopped

func (m *metronome) stop() { _ = m.timer.Close() }
