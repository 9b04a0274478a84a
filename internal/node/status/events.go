package status

import (
	"fmt"
	"strings"
	"time"

	"github.com/homestead-db/homestead/internal/core/outbox"
	"github.com/homestead-db/homestead/internal/data/event"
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
	add(s.Fenced, "", "A whole restore has not finished, and clients are refused until it does")
	add(!s.Fenced && s.FencedSeconds > 0, "", "A restore has kept the clients of partition %q away for %v or more", s.FencedPartition, age(s.FencedSeconds))
	add(s.Waiting > 0, s.SendTrouble, "Sends waiting: %d, the oldest for %v", s.Waiting, age(s.OldestSeconds))
	add(s.Failed > 0, "", "Sends that have failed since the nodes started: %d. They are in the stream %s", s.Failed, event.ErrorsKey)
	add(s.LagSeconds > outbox.LateSeconds, s.FeedTrouble, "The feeds are %v behind", age(s.LagSeconds))
	add(s.SplitTrouble != "", s.SplitTrouble, "The split of the shards is held up")
	add(s.Gaps > 0, "", "The feeds have lost changes, so their readers have been given an error")
	return lines
}

// Restoring reports whether a restore is keeping clients away, for more than a moment.
func (c Cluster) Restoring() bool {
	return c.Events.Fenced || c.Events.FencedSeconds > outbox.LateSeconds
}

// heedEvents is for fences, and the one cause of late events that no other line shows. Any other is an outage, a full disk or overload.
func (a *adviser) heedEvents() {
	if a.Events.Fenced {
		a.add(safe, "If `homestead restore` has stopped, run it again")
	} else if a.Restoring() {
		a.add(safe, "If `homestead restore` has stopped, run it again for that --partition alone, with --replace and the same --match")
	}
	if strings.Contains(a.Events.SendTrouble, ": WRONGTYPE ") {
		a.add(safe, "Delete the key that the sends wait for, as its name belongs to the stream of failed sends")
	}
}
