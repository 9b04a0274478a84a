package status

import (
	"fmt"
	"iter"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// A complaint is one thing that some nodes say, though their figures and the nodes that they name may differ.
type complaint struct {
	Wait
	gist   string
	nodes  []string
	varies bool
}

func (c Cluster) nodes() iter.Seq[NodeHealth] {
	return func(yield func(NodeHealth) bool) {
		for _, r := range c.Regions {
			for _, n := range r.Nodes {
				if !yield(n) {
					return
				}
			}
		}
	}
}

var wordPattern = regexp.MustCompile(`[\w-]+`)

// gather returns a line for each complaint.
func (c Cluster) gather(of func(NodeHealth) []Wait, word func(Wait) string) (lines []string) {
	particular := map[string]bool{"and": true, "or": true, "those": true, "of": true} // which join lists of nodes
	for n := range c.nodes() {
		particular[n.Name] = true
	}
	var all []*complaint
	for n := range c.nodes() {
		for _, w := range of(n) {
			gist := strings.Join(slices.DeleteFunc(wordPattern.FindAllString(w.For, -1), func(word string) bool {
				return particular[word] || strings.ContainsAny(word, "0123456789") && c.region(word) == nil
			}), " ")
			i := slices.IndexFunc(all, func(known *complaint) bool { return known.gist == gist })
			if w.For == "" {
				continue
			} else if i < 0 {
				i, all = len(all), append(all, &complaint{Wait: Wait{For: w.For}, gist: gist})
			}
			include(&all[i].nodes, n.Name)
			include(&all[i].Shards, w.Shards...)
			all[i].varies = all[i].varies || w.For != all[i].For
		}
	}
	for _, one := range all {
		slices.Sort(one.Shards)
		line := c.nameNodes(one.nodes) + ": " + word(one.Wait)
		if one.varies {
			line += ", or the like"
		}
		lines = append(lines, line)
	}
	return lines
}

// causes says what is wrong, with the likeliest roots first.
func (c Cluster) causes() (lines []string) {
	trouble := func(prefix string, of func(NodeHealth) string) {
		lines = append(lines, c.gather(func(n NodeHealth) []Wait { return []Wait{{For: of(n)}} }, func(w Wait) string { return prefix + w.For })...)
	}
	waits := func(forOperator bool) {
		lines = append(lines, c.gather(func(n NodeHealth) (found []Wait) {
			for _, w := range n.Waiting {
				if cause, remedies := w.split(); w.For != Unfounded && forOperator == (remedies != nil) {
					found = append(found, Wait{cause, w.Shards})
				}
			}
			return found
		}, Wait.String)...)
	}
	trouble("unreachable: ", func(n NodeHealth) string {
		if n.stopped() {
			return refused
		}
		return n.Unreachable
	})
	lines = append(lines, c.clusterTroubles()...)
	trouble("", func(n NodeHealth) string { return n.Refusal })
	trouble("", func(n NodeHealth) string { return n.Disk })
	waits(true)
	trouble("", func(n NodeHealth) string { return n.Reload })
	trouble("", func(n NodeHealth) string { return n.Certificate })
	lines = append(lines, c.gatewayTroubles()...)
	waits(false)
	trouble("", func(n NodeHealth) string { return n.Clock })
	for _, r := range c.Regions {
		lines = append(lines, r.troubles()...)
	}
	lines = slices.Concat(lines, c.overloads(), c.shardWarnings())
	trouble("has left objects in the bucket that other folders or clusters may need, as listed in ", func(n NodeHealth) string { return n.SparedList })
	for _, w := range bucketWarnings {
		trouble(w.cause, w.subject)
	}
	trouble("has set aside data that the cluster went on without, in ", func(n NodeHealth) string { return strings.Join(n.GivenUp, ", ") })
	trouble("", func(n NodeHealth) string { return n.Slow })
	return lines
}

const refused = "connection refused"

// stopped reports whether the node's machine answered, and said that nothing listens there.
func (n NodeHealth) stopped() bool { return strings.HasSuffix(n.Unreachable, refused) }

func (c Cluster) clusterTroubles() (lines []string) {
	if len(c.Full) > 0 {
		lines = append(lines, "Writes that add data are refused, for lack of room in "+strings.Join(c.Full, ", "))
	}
	if len(c.Foundings) > 0 {
		lines = append(lines, describeFoundings(c.Foundings))
	}
	if empty := len(c.waitingFor(Unfounded)); empty > 0 {
		awaited := Unfounded
		if len(c.waitingFor(Unrecorded, Misplaced)) > 0 {
			awaited = "the founding of those that have data"
		}
		lines = append(lines, fmt.Sprintf("%d of the nodes have empty folders, and are waiting for %s", empty, awaited))
	}
	for _, name := range slices.Sorted(maps.Keys(c.Changing)) {
		lines = append(lines, fmt.Sprintf("%s: is still %s, and needs every other region for its next step", name, c.Changing[name]))
	}
	var versions []string
	for n := range c.nodes() {
		if n.Unreachable == "" {
			include(&versions, n.Version)
		}
	}
	if slices.Sort(versions); len(versions) > 1 {
		lines = append(lines, "Nodes run different versions: "+strings.Join(versions, ", "))
	}
	return lines
}

func (r *Region) troubles() (lines []string) {
	if r.Copying != nil {
		lines = append(lines, fmt.Sprintf("%s: %s", r.Name, r.Copying))
	}
	if len(r.ShortCells) > 0 && r.LedCells > 0 && len(r.live()) >= topology.CellSize { // or else its cause has been named
		lines = append(lines, fmt.Sprintf("%s: fewer than three replicas are live of %s", r.Name, nameShards(r.ShortCells)))
	}
	lines = append(lines, r.zoneTroubles()...)
	if r.LedCells == 0 && r.ReadyNodes == len(r.Nodes) && r.ReadyNodes > 0 {
		lines = append(lines, r.Name+": the nodes that its cells are thought to be on have none of them. If they have moved, "+
			"put back the file `directory` that any node had in its folder, and restart that node")
	}
	if len(r.Relayed) > 0 {
		lines = append(lines, fmt.Sprintf("%s: reaches %s only through a third region", r.Name, strings.Join(r.Relayed, " and ")))
	}
	return lines
}

func (c Cluster) region(name string) *Region {
	if i := slices.IndexFunc(c.Regions, func(r Region) bool { return r.Name == name }); i >= 0 {
		return &c.Regions[i]
	}
	return nil
}

// namesOf returns those of the nodes that meet a condition.
func (c Cluster) namesOf(meets func(NodeHealth) bool) (names []string) {
	for n := range c.nodes() {
		if meets(n) {
			names = append(names, n.Name)
		}
	}
	return names
}

func (c Cluster) waitingFor(prefixes ...string) []string {
	return c.namesOf(func(n NodeHealth) bool {
		return slices.ContainsFunc(n.Waiting, func(w Wait) bool {
			return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(w.For, prefix) })
		})
	})
}
