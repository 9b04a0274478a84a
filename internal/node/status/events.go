package status

import (
	"fmt"
	"time"

	"github.com/homestead-db/homestead/internal/core/outbox"
	"github.com/homestead-db/homestead/internal/redis/event"
)

func summarizeEvents(answers []Answer) (sum outbox.Status) {
	for i := range answers {
		sum.Add(answers[i].Status.Events)
	}
	return sum
}

func eventLines(s outbox.Status) (lines []string) {
	age := func(seconds float64) time.Duration {
		return time.Duration(seconds * float64(time.Second)).Round(10 * time.Millisecond)
	}
	add := func(wanted bool, trouble, format string, args ...any) {
		if line := fmt.Sprintf(format, args...); wanted && trouble != "" {
			lines = append(lines, fmt.Sprintf("%s: %q", line, trouble))
		} else if wanted {
			lines = append(lines, line)
		}
	}
	add(s.Waiting > 0, s.SendTrouble, "Sends waiting: %d, the oldest for %v", s.Waiting, age(s.OldestSeconds))
	add(s.Failed > 0, "", "Sends that have failed since the nodes started: %d. They are in the stream %s", s.Failed, event.ErrorsKey)
	add(s.LagSeconds > outbox.LateSeconds, s.FeedTrouble, "The feeds are %v behind", age(s.LagSeconds))
	add(s.Gaps > 0, "", "The feeds have lost changes, so their readers have been given an error")
	return lines
}
