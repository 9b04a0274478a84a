package clock

import (
	"testing"
	"time"
)

func TestAWriteIsDatedThroughASmallStepOnly(t *testing.T) {
	for step, dated := range map[time.Duration]bool{20 * ms: true, -20 * ms: true, 10 * time.Second: false} {
		m := newMachine()
		m.consult(1, 0, ms, ms)
		m.Wall += step
		m.Leapt()
		m.Tick()
		if date := m.EntryDate(m.Now()); dated && date != m.date || !dated && date != 0 {
			t.Errorf("after a step of %v, a write is dated %v at %v", step, date, m.date)
		}
		if m.pass(time.Minute); m.EntryDate(m.Now()) != 0 {
			t.Errorf("long after a step of %v, a write is still dated", step)
		}
	}
}

func TestASessionIsNeverDatedByTheMachinesClockAlone(t *testing.T) {
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		m := newMachine()
		if m.Tick(); m.SessionDate(m.Now()) != 0 {
			t.Error("a session is dated before any other clock was heard")
		}
		m.consult(1, 0, ms, ms)
		m.Wall += step
		m.Leapt()
		m.Tick()
		if date := m.SessionDate(m.Now()); date != m.date {
			t.Errorf("after a step of %v, a session is dated %v at %v", step, date, m.date)
		}
	}
}
