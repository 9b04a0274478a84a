package status

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// maxLines leaves one of 25 for the command's last word.
const maxLines = 24

func (c Cluster) String() string { return c.Text() }

// Text lays the cluster out for a terminal: who can read and write, each thing that is wrong, and what to do.
// The flags are added to the commands that it suggests.
func (c Cluster) Text(flags ...string) string {
	var b strings.Builder
	verdict := "healthy"
	if !c.Healthy {
		verdict = "NOT healthy"
	} else if c.Restoring() {
		verdict = "sound, but a restore is UNFINISHED"
	} else if c.Backup.Fails() {
		verdict = "serving, but its backup is FAILING"
	}
	fmt.Fprintf(&b, "Cluster %s is %s.\n\n", c.Cluster, verdict)

	table := tabwriter.NewWriter(&b, 0, 0, 3, ' ', 0)
	_, _ = fmt.Fprintln(table, "REGION\tITS USERS CAN\tNODES UP\tCELLS LED\tLAG\tTHEIR HOME IS NOW")
	for i, r := range c.Regions {
		name, lag := r.Name, "-"
		if r.Stage != "" {
			name += " (" + r.Stage + ")"
		} else if r.DrainedCells > 0 {
			name += " (drained)"
		}
		if r.LedCells > 0 {
			lag = fmt.Sprintf("%d ms", r.LagMillis)
		}
		_, _ = fmt.Fprintf(table, "%s\t%s\t%d/%d\t%d/%d\t%s\t%s\n",
			name, r.Service.describe(c.Shards, len(c.Full) > 0), len(r.live()), len(r.Nodes), r.LedCells, c.Shards, lag, c.Lanes[i].owners())
	}
	_ = table.Flush() // a Builder takes everything

	advice := c.advice(flags)
	causes := slices.Concat(c.causes(), c.Backup.lines(), eventLines(c.Events))
	if room := maxLines - strings.Count(b.String(), "\n") - len(advice) - 2; len(causes) > room {
		causes = append(causes[:room-1], fmt.Sprintf("And %d more, which --json shows.", len(causes)-room+1))
	}
	for _, lines := range [][]string{causes, advice} {
		if len(lines) > 0 {
			fmt.Fprintf(&b, "\n%s\n", strings.Join(lines, "\n"))
		}
	}
	return b.String()
}

func (l Lane) owners() string {
	var parts []string
	for _, region := range slices.Sorted(maps.Keys(l.Owners)) {
		parts = append(parts, fmt.Sprintf("%s (%d)", region, l.Owners[region]))
	}
	if l.Unowned > 0 {
		parts = append(parts, fmt.Sprintf("NOBODY (%d)", l.Unowned))
	}
	return strings.Join(parts, ", ")
}

// nameNodes lists some nodes briefly.
func (c Cluster) nameNodes(names []string) string {
	const most = 6
	var parts []string
	named, all := 0, 0
	for _, r := range c.Regions {
		own := slices.DeleteFunc(slices.Clone(r.Nodes), func(n NodeHealth) bool { return !slices.Contains(names, n.Name) })
		if all += len(r.Nodes); len(own) == len(r.Nodes) && len(own) > 1 {
			parts, named = append(parts, "all of "+r.Name), named+len(own)
			continue
		}
		for _, n := range own[:max(0, min(len(own), most-len(parts)))] {
			parts, named = append(parts, n.Name), named+1
		}
	}
	switch {
	case len(names) == all && all > 1:
		return "all nodes"
	case len(names) > named:
		return fmt.Sprintf("%s and %d more", strings.Join(parts, ", "), len(names)-named)
	}
	return strings.Join(parts, ", ")
}

// include adds to a list what it lacks.
func include[T comparable](list *[]T, items ...T) {
	for _, item := range items {
		if !slices.Contains(*list, item) {
			*list = append(*list, item)
		}
	}
}
