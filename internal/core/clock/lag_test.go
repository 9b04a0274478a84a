package clock

import (
	"testing"
	"time"
)

func TestTheLagFollowsTheDateOfTheFastestRegion(t *testing.T) {
	m := newMachine()
	for _, c := range []struct{ date, lag time.Duration }{{0, 0}, {700 * ms, 670 * ms}, {-700 * ms, 0}} {
		m.ask(1, 0, 0, ms, ms)
		m.ask(2, 0, 0, ms, ms)
		m.ask(3, 1, 0, 30*ms, 30*ms)
		query := m.Ask()
		m.pass(30 * ms)
		answer := &DateAnswer{Answer{Query: *query}, m.date + c.date}
		m.pass(30 * ms)
		m.HearDate(2, answer)
		if m.Tick(); m.Lag() != c.lag {
			t.Errorf("beside a node whose date is off by %v, the lag is %v", c.date, m.Lag())
		}
	}
}
