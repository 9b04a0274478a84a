package clock

import (
	"testing"
	"time"
)

func TestTheLagFollowsTheDateOfTheFastestRegion(t *testing.T) {
	m := newMachine()
	for _, c := range []struct{ wall, date, lag time.Duration }{{0, 0, 0}, {time.Hour, 0, 0}, {0, 700 * ms, 670 * ms}, {-700 * ms, -700 * ms, 0}} {
		m.ask(1, 0, 0, ms, ms)
		m.ask(2, 0, 0, ms, ms)
		m.ask(3, 1, 0, 30*ms, 30*ms)
		query := m.Ask()
		m.pass(30 * ms)
		answer := &Answer{Query: *query, Wall: m.date + c.wall, Date: m.date + c.date}
		m.pass(30 * ms)
		m.Hear(4, 2, answer)
		if m.Tick(); m.Lag() != c.lag {
			t.Errorf("beside a node whose clock is off by %v and whose date by %v, the lag is %v", c.wall, c.date, m.Lag())
		}
	}
}
