package status

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/homestead-db/homestead/internal/core/health"
)

// These troubles leave every node ready, so a cluster that has only them counts as healthy. Their advice follows that for faults.

// Slowness says why a node would give its leads to one that is well, if it would.
func Slowness(f health.Fitness) string {
	var well health.Fitness
	switch {
	case f.SlowerThan(well) && 2*f.Starvation < f.IdleDelay:
		return fmt.Sprintf("%s, and takes %v to read or sync", slowDisk, (f.IdleDelay - f.Starvation).Round(time.Millisecond))
	case f.StarvedBeside(well):
		return fmt.Sprintf("%s, for which a request waits %v", starved, f.Starvation.Round(time.Millisecond))
	}
	return ""
}

const slowDisk, starved = "its disk is slow", "it gets too little CPU time"

// A shortage is why requests meet some of the limits that the metric refusals_total names.
type shortage struct {
	limits        []string
	cause, remedy string
	top           bool // "homestead top" shows who is to blame
}

var shortages = []shortage{
	{[]string{"link"}, "a link between regions is too slow for them", "Add bandwidth between the regions, or split up large values", false},
	{
		[]string{"processors", "shard", "connection", "lane", "overload"}, "more come than can be served",
		"Shed load, or add nodes. To see whether a few users cause it", true,
	},
	{
		[]string{"clients"}, "there are too many connections",
		"Close idle connections, or make clients' pools smaller. If INFO clients shows a maxclients under 20000, raise the limit on open files", false,
	},
	{[]string{"expensive"}, "some take too long", "Split up the requests that SLOWLOG GET shows on the nodes that refuse", false},
	{[]string{"memory", "buffers"}, "memory is short", "Send smaller pipelines, or raise the nodes' `memory`", false},
	{[]string{"disk"}, "disks cannot be read fast enough", "Add memory or faster disks", false},
	{[]string{"lag"}, "disks or other regions are behind", "Write less, or add faster disks or bandwidth where LAG is high", false},
}

func (s shortage) affects(n NodeHealth) bool {
	return slices.ContainsFunc(s.limits, func(limit string) bool { return slices.Contains(n.LimitsMet, limit) })
}

func (c Cluster) overloads() (lines []string) {
	for _, s := range shortages {
		if nodes := c.namesOf(s.affects); len(nodes) > 0 {
			lines = append(lines, c.nameNodes(nodes)+": requests have just been refused, as "+s.cause)
		}
	}
	return lines
}

func (a *adviser) heedWarnings() {
	a.about(a.namesOf(func(n NodeHealth) bool { return n.Unnoted }), // which may be an outage's cause
		"Let %s write to the cache in $XDG_CACHE_HOME, which is full, read-only or frozen. A node takes no writes until it can update its note there. If it has none, its folder counts as missing after a reboot")
	if slices.ContainsFunc(a.steps, func(s *step) bool { return s.risk > safe }) {
		return // an outage needs the whole screen
	}
	having := func(prefix string, trouble func(NodeHealth) string, format string) {
		a.about(a.namesOf(func(n NodeHealth) bool { return trouble(n) != "" && strings.HasPrefix(trouble(n), prefix) }), format)
	}
	having("", func(n NodeHealth) string { return n.Reload }, "Correct the files of %s, which are read again without a restart")
	having("", func(n NodeHealth) string { return n.Certificate }, "Renew the certificates of %s, which needs no restart")
	if a.Healthy { // or else a node may only lack others to ask
		having("", func(n NodeHealth) string { return n.Clock }, "Set the clocks of %s, which needs no restart")
	}
	if a.Backup.Fails() {
		a.add(safe, "Remove the cause of the backup's failure, and it goes on by itself")
	}
	for _, s := range shortages {
		switch {
		case len(a.namesOf(s.affects)) == 0:
		case s.top:
			a.add(safe, s.remedy, a.order("", "top"))
		default:
			a.add(safe, s.remedy)
		}
	}
	having(slowDisk, func(n NodeHealth) string { return n.Slow }, "Fix or replace the slow disks of %s")
	having("", func(n NodeHealth) string { return strings.Join(n.GivenUp, "") },
		`Delete what %s set aside, or first read it as "Data that was given up" in docs/operating/failures.md says`)
	having("", func(n NodeHealth) string { return n.SparedList },
		"Keep the objects listed by %s while any cluster that this one was copied from or to may run, or any old folder may return. Delete them after that")
	for _, w := range bucketWarnings {
		having("", w.subject, w.remedy)
	}
	having(starved, func(n NodeHealth) string { return n.Slow }, "Give %s more CPU time: raise their quota, or move other work away")
}
