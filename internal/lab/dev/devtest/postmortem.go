package devtest

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/homestead-db/homestead/internal/lab/dev"
)

const (
	shownEvents     = 30
	shownCrashes    = 2
	shownCrashLines = 20
	shownLineBytes  = 240
)

// An event is all the times that one node logged one message.
type event struct {
	node, message, details string // the details are those of the last time
	first, last            time.Time
	count                  int
}

// postmortem sums up a cluster's logs in a few dozen lines: the nodes that are not
// running, the start of any panic, and the latest events of all nodes in one order.
func postmortem(nodes []dev.ManifestNode) string {
	var events []*event
	var lines, crashes []string
	for _, n := range nodes {
		if n.State != dev.Running {
			lines = append(lines, fmt.Sprintf("%s is %s", n.Name, n.State))
		}
		log, err := os.ReadFile(n.Log)
		if err != nil {
			log = []byte(err.Error())
		}
		logged, plain := parseLog(n.Name, string(log))
		events = append(events, logged...)
		if len(plain) > 0 {
			crashes = append(crashes, n.Name+" printed:\n"+strings.Join(plain[:min(len(plain), shownCrashLines)], "\n"))
		}
	}
	lines = append(lines, crashes[:min(len(crashes), shownCrashes)]...)
	slices.SortFunc(events, func(a, b *event) int { return a.last.Compare(b.last) })
	for _, e := range events[max(0, len(events)-shownEvents):] {
		lines = append(lines, e.String())
	}
	return strings.Join(lines, "\n")
}

// parseLog returns a log's events, and the lines that are not JSON.
func parseLog(node, log string) (events []*event, plain []string) {
	byMessage := map[string]*event{}
	for line := range strings.Lines(log) {
		var fields map[string]any
		if json.Unmarshal([]byte(line), &fields) != nil {
			plain = append(plain, strings.TrimRight(line, "\n"))
			continue
		}
		message := fmt.Sprint(fields["msg"])
		at, _ := time.Parse(time.RFC3339Nano, fmt.Sprint(fields["time"]))
		e := byMessage[message]
		if e == nil {
			e = &event{node: node, message: message, first: at}
			byMessage[message], events = e, append(events, e)
		}
		e.last, e.count, e.details = at, e.count+1, ""
		for _, key := range slices.Sorted(maps.Keys(fields)) {
			if !slices.Contains([]string{"time", "level", "msg", "node"}, key) {
				e.details += fmt.Sprintf(" %s=%v", key, fields[key])
			}
		}
	}
	return events, plain
}

func (e *event) String() string {
	const clock = "15:04:05.000"
	line := fmt.Sprintf("%s %s: %s", e.last.Format(clock), e.node, e.message)
	if e.count > 1 {
		line += fmt.Sprintf(" (%d times since %s)", e.count, e.first.Format(clock))
	}
	line += e.details
	return line[:min(len(line), shownLineBytes)]
}
