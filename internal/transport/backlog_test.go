package transport

import (
	"testing"
	"time"
)

func TestEachBacklogRestartsBBROnce(t *testing.T) {
	const many = 10 * backlogBytes
	var w backlogWatch
	for _, step := range []struct {
		why                 string
		millis, unsentBytes int
		want                bool
	}{
		{"a few bytes, being paced", 1000, 500, false},
		{"and again", 2000, 500, false},
		{"a large frame", 2100, many, false},
		{"which has left", 2200, 0, false},
		{"a backlog begins", 3000, many, false},
		{"it is young", 3200, many, false},
		{"it lasts", 3300, many, true},
		{"the link is full", 9000, many, false},
		{"it clears", 9100, 0, false},
		{"another begins", 9200, many, false},
		{"and lasts", 9500, many, true},
	} {
		if got := w.observe(time.Duration(step.millis)*time.Millisecond, step.unsentBytes); got != step.want {
			t.Errorf("%s: restart is %v", step.why, got)
		}
	}
}
