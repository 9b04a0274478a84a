package status

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Nodes decide what an operator may do, and say so in their waits, as in "WHAT (REMEDY; REMEDY)". The first remedy
// loses nothing. Taking that text apart, rather than asking for fields, works with the previous release too.

var (
	remediesPattern = regexp.MustCompile(`^(.*?) \((\D.*)\)$`)
	orderPattern    = regexp.MustCompile("`homestead (found|vouch|start-empty|declare-lost) ?([\\w-]*)`(?: in ([\\w-]+))?")
	plainPattern    = regexp.MustCompile(`^[\w./:@=-]+$`)
)

func (w Wait) split() (cause string, remedies []string) {
	if parts := remediesPattern.FindStringSubmatch(w.For); parts != nil {
		return parts[1], strings.Split(strings.TrimSuffix(parts[2], "; "), "; ")
	}
	return w.For, nil
}

// A step is something to do, with the commands that do it.
type step struct {
	text     string
	commands []string
	about    []string // the nodes whose folders it gives up, if its text names none
	risk     int
}

func (s *step) sentence() string {
	first := min(1, len(s.text))
	return strings.ToUpper(s.text[:first]) + s.text[first:]
}

// The risks of steps. A node must be declared lost before any region.
const (
	safe = iota
	unlessTrue
	losesNode
	losesMore
)

type adviser struct {
	Cluster
	flags []string
	steps []*step
}

// advice says what to do. What loses nothing comes first.
func (c Cluster) advice(flags []string) []string {
	a := adviser{Cluster: c, flags: flags}
	a.mendMachines()
	lacksFolders := len(c.waitingFor("the folders that ")) > 0
	for n := range c.nodes() {
		for _, w := range n.Waiting {
			cause, remedies := w.split()
			if lacksFolders && strings.Contains(cause, "has restarted too") {
				continue // whatever ends that wait ends this one
			}
			for i, remedy := range remedies {
				a.relay(n.Region, remedy, i == 0)
			}
		}
	}
	if len(c.waitingFor(Unfounded)) > 0 && len(c.waitingFor(Unrecorded, Misplaced)) == 0 {
		a.add(safe, "If the cluster is not new, stop the nodes, and start them on their own folders")
		a.add(unlessTrue, "If it is new", a.order("", "found"))
	}
	a.about(c.waitingFor(Misplaced), "Stop %s, put each folder where its node looks for it, and start them again, which loses nothing")
	damaged := c.namesOf(func(n NodeHealth) bool { // which may wait for something else first
		return slices.ContainsFunc(n.Waiting, func(w Wait) bool { return strings.Contains(w.For, "a sound copy in place") })
	})
	a.about(damaged, "Let %s fetch sound data from other replicas. If none has any, put back a sound folder, or restore a backup")
	a.mendGateways()
	unexplained := len(a.steps) == 0 && !c.Healthy && len(c.namesOf(func(n NodeHealth) bool { return n.Reload != "" })) == 0
	a.heedWarnings()
	if a.heedEvents(); unexplained {
		a.add(safe, "No order applies. Unless a line above says what to do, wait, and ask again")
	}
	if c.FinishUpgradeAt != "" { // which cannot be undone, and so is never the first answer to a fault
		a.add(safe, "Every node is upgraded, but new features are off, so that you can still go back. To turn them on for good", a.order("", "finish-upgrade"))
	}
	return a.lines()
}

// about adds a safe step for some nodes, if there are any.
func (a *adviser) about(nodes []string, format string, commands ...string) {
	if len(nodes) > 0 {
		a.add(safe, fmt.Sprintf(format, a.nameNodes(nodes)), commands...)
	}
}

// mendMachines adds what no order can do.
func (a *adviser) mendMachines() {
	stopped, silent := a.namesOf(NodeHealth.stopped), a.namesOf(func(n NodeHealth) bool { return n.Unreachable != "" && !n.stopped() })
	for _, r := range a.Regions { // a removal is stored with the data, and so may have been given up
		if len(r.Nodes) > 0 && !slices.ContainsFunc(r.Nodes, func(n NodeHealth) bool { return n.Addr != "" || n.Unreachable == "" }) {
			silent = slices.DeleteFunc(silent, func(name string) bool {
				return slices.ContainsFunc(r.Nodes, func(n NodeHealth) bool { return n.Name == name })
			})
			a.add(safe, "The description lacks "+r.Name+", but the cluster still counts it. Once the shards serve, remove it", a.order("", "regions", "remove", r.Name))
		}
	}
	if a.DevDir == "" {
		a.about(stopped, "Start %s again, on the same data, which loses nothing. If a node exits, the end of its log says why. Under systemd, run this on each host", "systemctl start homestead")
	} else {
		a.about(stopped, "Start %s again, which loses nothing. If a node exits, the end of its log says why", a.fault("start", stopped...)...)
	}
	a.about(silent, "Bring back %s, whose machines may be down, frozen or cut off from this one", a.fault("resume", silent...)...)
	for _, r := range a.Regions {
		if len(r.Relayed) > 0 {
			a.add(safe, "Repair the link between those regions", a.fault("heal")...)
		}
	}
	if len(stopped)+len(silent) == 0 {
		a.about(a.waitingFor("contact with any other region"), "Repair the network between %s and the other regions", a.fault("heal")...)
	}
	unnoted := a.namesOf(func(n NodeHealth) bool { return n.Unnoted }) // which have a step of their own
	stalled := slices.DeleteFunc(a.waitingFor("the disk, which does not respond"), func(name string) bool { return slices.Contains(unnoted, name) })
	a.about(stalled, "Fix or replace the disks of %s")
	a.about(a.namesOf(func(n NodeHealth) bool { return n.Disk != "" }), "Enlarge the disks of %s, add nodes, or delete data")
	if len(a.waitingFor("most regions to agree")) > 0 {
		a.add(safe, "Let the regions compare their data")
		a.add(losesMore, "If that does not end, they are evenly divided, and HS.ADMIN DIGEST shows which agree. "+
			"Stop the nodes of a region that is wrong, keep their folders, and start them on empty ones")
	}
	a.about(a.waitingFor("its store, ", "its log, ", "its own store"), "Mount the volumes that hold the store and the log of %s")
}

// relay adds a remedy that a node of some region has named.
func (a *adviser) relay(region, remedy string, first bool) {
	if first && strings.HasPrefix(remedy, "start or reconnect") && len(a.namesOf(func(n NodeHealth) bool { return n.Unreachable != "" })) > 0 {
		return // mendMachines has said whom
	}
	text, _, listed := strings.Cut(strings.TrimPrefix(remedy, "or, "), " with `")
	text = strings.NewReplacer("this region", region, "each node here", "each node in "+region).Replace(text)
	risk, commands, about := losesMore, []string{}, []string{}
	for _, found := range orderPattern.FindAllStringSubmatch(remedy, -1) {
		verb, name, home := found[1], found[2], found[3]
		switch {
		case verb == "vouch":
			risk, commands = unlessTrue, append(commands, a.order(region, verb))
		case name == "":
			commands = append(commands, a.order("", verb))
		case home == "":
			commands = append(commands, a.order(region, verb, a.unambiguous("region:", name)))
		case strings.Contains(text, "the folders are gone"): // a region's own name stands for all such nodes
			risk, commands = losesNode, append(commands, a.order(home, verb, a.unambiguous("region:", home)))
		default:
			risk, commands = losesNode, append(commands, a.order(home, verb, a.unambiguous("node:", name)))
		}
		if listed {
			about = append(about, name)
		}
	}
	if first {
		risk = safe
	} else {
		text = orderPattern.ReplaceAllString(text, "this")
	}
	include(&a.add(risk, text, commands...).about, about...)
}

func (a *adviser) unambiguous(prefix, name string) string {
	if a.region(name) != nil && len(a.namesOf(func(n NodeHealth) bool { return n.Name == name })) > 0 {
		return prefix + name
	}
	return name
}

func (a *adviser) add(risk int, text string, commands ...string) *step {
	i := slices.IndexFunc(a.steps, func(s *step) bool { return s.text == text })
	if i < 0 {
		i, a.steps = len(a.steps), append(a.steps, &step{text: text, risk: risk})
	}
	include(&a.steps[i].commands, slices.DeleteFunc(commands, func(command string) bool { return command == "" })...)
	return a.steps[i]
}

// order returns the command that gives one in a region, or in any if that is empty. It is empty if no node there answers.
func (a *adviser) order(region string, words ...string) string {
	for n := range a.nodes() {
		if n.Unreachable == "" && cmp.Or(region, n.Region) == n.Region {
			return shellLine(slices.Concat(words, []string{"--addr", n.Addr}, a.flags))
		}
	}
	return ""
}

// fault returns the command that mends a dev cluster, if this is one.
func (a *adviser) fault(verb string, nodes ...string) []string {
	if a.DevDir == "" {
		return nil
	}
	return []string{shellLine(append([]string{"fault", "--dir", a.DevDir, verb}, nodes...))}
}

func shellLine(words []string) string {
	for i, word := range words {
		if !plainPattern.MatchString(word) {
			words[i] = "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
		}
	}
	return "homestead " + strings.Join(words, " ")
}

// lines has every safe step, and then up to two others. Further safe steps share a line, and get their commands
// once the first two are done.
func (a *adviser) lines() (lines []string) {
	slices.SortStableFunc(a.steps, func(x, y *step) int { return cmp.Compare(x.risk, y.risk) })
	risky, _ := slices.BinarySearchFunc(a.steps, unlessTrue, func(s *step, risk int) int { return cmp.Compare(s.risk, risk) })
	show := func(steps []*step, labels ...string) {
		for i, s := range steps[:min(len(steps), len(labels))] {
			text := labels[i] + s.sentence()
			if len(s.about) > 0 {
				text += " (" + a.nameNodes(s.about) + ")"
			}
			if len(s.commands) == 0 {
				lines = append(lines, text+".")
			} else {
				lines = append(lines, text+":", "    "+strings.Join(s.commands, "; "))
			}
		}
	}
	show(a.steps[:risky], "TO DO: ", "ALSO: ")
	if risky > 2 {
		line := "ALSO:"
		for _, s := range a.steps[2:risky] {
			line += " " + s.sentence() + "."
		}
		lines = append(lines, line)
	}
	others := a.steps[risky:]
	// Every region may offer to be vouched for, which is no way out for an operator who cannot.
	if i := slices.IndexFunc(others, func(s *step) bool { return s.risk > unlessTrue }); i > 1 {
		others = []*step{others[0], others[i]}
	}
	show(others, "OR ELSE: ", "OR ELSE: ")
	return lines
}
