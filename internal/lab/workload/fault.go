package workload

import (
	"fmt"
	"strconv"
	"strings"
)

// Action is what a fault does.
type Action string

// The faults that a workload can ask for.
const (
	KillNode     Action = "kill_node"
	RebootNode   Action = "reboot_node"
	WipeNode     Action = "wipe_node"
	PauseNode    Action = "pause_node"
	KillRegion   Action = "kill_region"
	RebootRegion Action = "reboot_region"
	WipeRegion   Action = "wipe_region"
	CutRegion    Action = "cut_region"
	CutLink      Action = "cut_link"
	CapLink      Action = "cap_link"
)

// Fault is one failure, and the time until it is undone.
type Fault struct {
	AtSeconds  float64 `json:"at_s"`
	Do         Action  `json:"do"`
	Target     string  `json:"target"`
	ForSeconds float64 `json:"for_s"`
	// CapRatio is a capped link's speed, relative to its first phase's traffic.
	CapRatio float64 `json:"cap_ratio,omitempty"`
}

// Target is what a fault strikes.
type Target struct {
	Region int
	Peer   int // a link's other end, or All
	Node   int // a node's index in its region, or All
}

// All stands for every link, or every node, of a target's region.
const All = -1

// Covers reports whether the target includes the link between two regions.
func (t Target) Covers(a, b int) bool {
	return t.Region == a && (t.Peer == All || t.Peer == b) || t.Region == b && (t.Peer == All || t.Peer == a)
}

func (a Action) strikesLinks() bool { return a == CutRegion || a == CutLink || a == CapLink }

// interfere reports whether ending one of two faults would end part of the
// other. Cuts alone can be told apart, link by link.
func (w *Workload) interfere(f, g Fault) bool {
	s, _ := w.TargetOf(f)
	t, _ := w.TargetOf(g)
	switch {
	case f.Do.strikesLinks() != g.Do.strikesLinks():
		return false
	case f.Do == CapLink:
		return t.Covers(s.Region, s.Peer)
	case g.Do == CapLink:
		return s.Covers(t.Region, t.Peer)
	}
	return !f.Do.strikesLinks() && s.Region == t.Region && (s.Node == t.Node || s.Node == All || t.Node == All)
}

// TargetOf parses a fault's target, whose form depends on its action.
func (w *Workload) TargetOf(f Fault) (Target, error) {
	t := Target{Peer: All, Node: All}
	switch f.Do {
	case KillNode, RebootNode, WipeNode, PauseNode:
		region, index, _ := strings.Cut(f.Target, "/")
		node, err := strconv.Atoi(index)
		if t.Region, t.Node = w.RegionIndex(region), node; t.Region < 0 || err != nil || node < 0 {
			return t, fmt.Errorf("target %q must be region/index", f.Target)
		}
	case KillRegion, RebootRegion, WipeRegion, CutRegion:
		if t.Region = w.RegionIndex(f.Target); t.Region < 0 {
			return t, fmt.Errorf("target %q must be a region", f.Target)
		}
	case CutLink, CapLink:
		a, b, _ := strings.Cut(f.Target, ":")
		if t.Region, t.Peer = w.RegionIndex(a), w.RegionIndex(b); t.Region < 0 || t.Peer < 0 || a == b {
			return t, fmt.Errorf("target %q must be two regions, as region:region", f.Target)
		}
	default:
		return t, fmt.Errorf("%q is not a known fault; choose from %s", f.Do,
			[]Action{KillNode, RebootNode, WipeNode, PauseNode, KillRegion, RebootRegion, WipeRegion, CutRegion, CutLink, CapLink})
	}
	return t, nil
}
