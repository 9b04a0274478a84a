package status

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// String lays the cluster out for a terminal: a line for each region, and then
// one for each thing that is wrong.
func (c Cluster) String() string {
	var b strings.Builder
	verdict := "healthy"
	if !c.Healthy {
		verdict = "NOT healthy"
	}
	fmt.Fprintf(&b, "Cluster %s is %s.\n\n", c.Cluster, verdict)

	table := tabwriter.NewWriter(&b, 0, 0, 3, ' ', 0)
	_, _ = fmt.Fprintln(table, "REGION\tNODES READY\tCELLS LED\tLAG\tITS LANES ARE OWNED BY")
	for i, r := range c.Regions {
		name, lag := r.Name, "-"
		if r.DrainedCells > 0 {
			name += " (drained)"
		}
		if r.LedCells > 0 {
			lag = fmt.Sprintf("%d ms", r.LagMillis)
		}
		_, _ = fmt.Fprintf(table, "%s\t%d/%d\t%d/%d\t%s\t%s\n", name, r.ReadyNodes, len(r.Nodes), r.LedCells, c.Shards, lag, c.Lanes[i].owners())
	}
	_ = table.Flush() // a Builder takes everything

	if troubles := slices.Concat(c.Backup.lines(), eventLines(c.Events), c.troubles()); len(troubles) > 0 {
		fmt.Fprintf(&b, "\n%s\n", strings.Join(troubles, "\n"))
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

func (c Cluster) troubles() (lines []string) {
	awaited := Unfounded
	if len(c.Full) > 0 {
		lines = append(lines, "Writes that add data are refused, for lack of room in "+strings.Join(c.Full, ", "))
	}
	if len(c.Foundings) > 0 {
		lines = append(lines, describeFoundings(c.Foundings))
	}
	unfounded := 0
	versions := map[string]bool{}
	for _, r := range c.Regions {
		if r.Copying != nil {
			lines = append(lines, fmt.Sprintf("%s: %s", r.Name, r.Copying))
		}
		if len(r.ShortCells) > 0 && r.LedCells > 0 {
			lines = append(lines, fmt.Sprintf("%s: fewer than three replicas are live of %s", r.Name, nameShards(r.ShortCells)))
		}
		lines = append(lines, r.zoneTroubles()...)
		if r.LedCells == 0 && r.ReadyNodes == len(r.Nodes) && r.ReadyNodes > 0 {
			lines = append(lines, r.Name+": the nodes that its cells are thought to be on have none of them. If they have moved, "+
				"put back the file `directory` that any node had in its folder, and restart that node")
		}
		for _, other := range r.Relayed {
			lines = append(lines, fmt.Sprintf("%s: reaches %s only through a third region", r.Name, other))
		}
		for _, n := range r.Nodes {
			if n.Unreachable != "" {
				lines = append(lines, fmt.Sprintf("%s: unreachable: %s", n.Name, n.Unreachable))
				continue
			}
			versions[n.Version] = true
			for _, trouble := range []string{n.Refusal, n.Certificate, n.Reload, n.Clock, n.Disk} {
				if trouble != "" {
					lines = append(lines, fmt.Sprintf("%s: %s", n.Name, trouble))
				}
			}
			if len(n.GivenUp) > 0 {
				lines = append(lines, fmt.Sprintf("%s: has set aside data that the cluster went on without, in %s", n.Name, strings.Join(n.GivenUp, ", ")))
			}
			for _, wait := range n.Waiting {
				if wait.For == Unfounded {
					unfounded++
				} else {
					lines = append(lines, fmt.Sprintf("%s: %s", n.Name, wait))
				}
				if wait.For == Unrecorded {
					awaited = "the founding of those that have data"
				}
			}
		}
	}
	if unfounded > 0 {
		lines = append(lines, fmt.Sprintf("%d of the nodes have empty folders, and are waiting for %s", unfounded, awaited))
	}
	if len(versions) > 1 {
		lines = append(lines, "Nodes run different versions: "+strings.Join(slices.Sorted(maps.Keys(versions)), ", "))
	}
	if c.FinishUpgradeAt != "" {
		lines = append(lines, "Every node is upgraded, but new features are off, so that you can still go back. To turn them on for good:",
			"    homestead finish-upgrade --addr "+c.FinishUpgradeAt)
	}
	return lines
}
