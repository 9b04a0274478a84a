package dev

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/node/config"
	"github.com/homestead-db/homestead/internal/transport/netem"
)

// Verbs lists the faults. docs/using/dev.md describes them.
var Verbs = []string{"kill", "power-off", "wipe", "start", "reboot", "pause", "stall", "resume", "cut", "cut-from", "cut-to", "cap", "heal", "spawn"}

// Undo maps each fault that lasts to the verb that ends it.
var Undo = map[string]string{
	"kill": "start", "power-off": "start", "wipe": "start", "pause": "resume", "stall": "resume",
	"cut": "heal", "cut-from": "heal", "cut-to": "heal", "cap": "heal",
}

// Fault applies a fault, which is in force when it returns. If any target is
// wrong, it does nothing.
func (c *Cluster) Fault(verb string, targets ...string) error {
	c.faultMu.Lock()
	defer c.faultMu.Unlock()
	if c.stopping {
		return errors.New("the cluster has stopped")
	}
	if !slices.Contains(Verbs, verb) {
		return fmt.Errorf("%q is not one of %s", verb, strings.Join(Verbs, ", "))
	}
	if verb == "spawn" {
		return c.spawnNodes(targets)
	}
	act := map[string]func([]int) error{
		"kill": c.kill, "power-off": c.powerOff, "wipe": c.wipe, "start": c.launch, "reboot": c.reboot,
		"pause": c.pause, "resume": c.resume,
	}[verb]
	if verb == "stall" {
		named, share, err := parseShare(targets)
		if err != nil {
			return err
		}
		targets, act = named, func(nodes []int) error { return c.stall(nodes, share) }
	}
	if act == nil {
		return c.faultLinks(verb, targets)
	}
	if len(targets) == 0 {
		return fmt.Errorf("%s needs a node or a region", verb)
	}
	var nodes []int
	for _, target := range targets {
		matches, err := c.Manifest().nodesNamed(target)
		if err != nil {
			return err
		}
		nodes = append(nodes, matches...)
	}
	return act(nodes)
}

// nodesNamed resolves a node's name, a region, or region/index from 0.
func (m *Manifest) nodesNamed(target string) ([]int, error) {
	region, index, indexed := strings.Cut(target, "/")
	var nodes []int
	for i, n := range m.Nodes {
		if n.Region == region {
			nodes = append(nodes, i)
		}
	}
	if len(nodes) == 0 {
		if i := slices.IndexFunc(m.Nodes, func(n ManifestNode) bool { return n.Name == target }); i >= 0 {
			return []int{i}, nil
		}
		return nil, fmt.Errorf("%q is neither a node, such as %q, nor one of the regions %q", target, m.Nodes[0].Name, m.Regions)
	}
	if !indexed {
		return nodes, nil
	}
	i, err := strconv.Atoi(index)
	if err != nil || i < 0 || i >= len(nodes) {
		return nil, fmt.Errorf("%q: the index must be from 0 to %d", target, len(nodes)-1)
	}
	return nodes[i : i+1], nil
}

func (m *Manifest) regionsNamed(names []string) ([]topology.Region, error) {
	var regions []topology.Region
	for _, name := range names {
		region, err := m.region(name)
		if err != nil {
			return nil, err
		}
		if slices.Contains(regions, region) {
			return nil, fmt.Errorf("a link joins two different regions, but %q is named twice", name)
		}
		regions = append(regions, region)
	}
	return regions, nil
}

func (c *Cluster) faultLinks(verb string, targets []string) error {
	var words []string
	if len(targets) > 0 {
		words = strings.Split(strings.Join(targets, ":"), ":")
	}
	change := func(l *netem.Link) { l.SetCut(true) }
	switch {
	case verb == "cap":
		if len(words) != 3 {
			return errors.New("cap needs two regions and a number of bytes a second")
		}
		capacity, err := config.ParseBytes(words[2])
		if err != nil {
			return err
		}
		words, change = words[:2], func(l *netem.Link) { l.SetCapacity(capacity) }
	case len(words) > 2 || len(words) == 0 && verb != "heal":
		return fmt.Errorf("%s takes one region, or the two ends of a link", verb)
	case verb == "heal":
		change = func(l *netem.Link) {
			l.SetCut(false)
			l.SetCapacity(0)
		}
	}

	m := c.Manifest()
	ends, err := m.regionsNamed(words)
	if err != nil {
		return err
	}
	for a := range topology.Region(len(m.Regions)) {
		for b := range topology.Region(len(m.Regions)) {
			if a == b || len(ends) > 0 && a != ends[0] || len(ends) > 1 && b != ends[1] {
				continue
			}
			if verb != "cut-to" {
				change(c.links.Between(a, b))
			}
			if verb != "cut-from" {
				change(c.links.Between(b, a))
			}
		}
	}
	return nil
}
