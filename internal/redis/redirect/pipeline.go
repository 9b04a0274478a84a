package redirect

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// A Pipeline has the redirects of a connection whose client awaits its pipelines. Such a client sends the redirected
// requests again only when the whole pipeline has been answered, and to all nodes at once. So they keep their order
// only if the rest of a slot's requests are redirected too, and to the same node, wherever the lead has gone since.
//
// Nothing marks the end of a pipeline. The best sign is a rest: the input has run out, and just at the end of a request.
type Pipeline struct {
	targets []target
	// ever has the slots of earlier pipelines too, since a rest may have been only a gap.
	ever   *slotSet
	rested bool
}

// A target is a node that some slots have been sent to.
type target struct {
	addr  string
	slots *slotSet
	// until is the earliest that a rest ends it. It is never put off, or a client that follows it back could keep it for ever.
	until time.Duration
}

type slotSet [topology.Slots / 64]uint64

func (s *slotSet) add(slot topology.Slot) { s[slot/64] |= 1 << (slot % 64) }

func (s *slotSet) has(slot topology.Slot) bool { return s != nil && s[slot/64]>>(slot%64)&1 != 0 }

// Add notes the redirect of a slot that has no target.
func (p *Pipeline) Add(slot topology.Slot, addr string, until time.Duration) {
	i := slices.IndexFunc(p.targets, func(t target) bool { return t.addr == addr })
	if i < 0 {
		i, p.targets = len(p.targets), append(p.targets, target{addr, new(slotSet), until})
	}
	if p.ever == nil {
		p.ever = new(slotSet)
	}
	p.targets[i].slots.add(slot)
	p.ever.add(slot)
}

// Target returns where the current pipeline's requests for a slot must go, or "" if none has been redirected.
func (p *Pipeline) Target(slot topology.Slot) string {
	for _, t := range p.targets {
		if t.slots.has(slot) {
			return t.addr
		}
	}
	return ""
}

// Forget ends a target, for all its slots.
func (p *Pipeline) Forget(addr string) {
	p.targets = slices.DeleteFunc(p.targets, func(t target) bool { return t.addr == addr })
}

// HasTargets reports whether any slot has one.
func (p *Pipeline) HasTargets() bool { return len(p.targets) > 0 }

// EverMoved reports whether the connection has had any redirect for a slot.
func (p *Pipeline) EverMoved(slot topology.Slot) bool { return p.ever.has(slot) }

// Rest notes that the pipeline may have ended.
func (p *Pipeline) Rest() { p.rested = true }

// Resume precedes more input, which after a rest counts as another pipeline.
func (p *Pipeline) Resume(now time.Duration) {
	if p.rested {
		p.rested, p.targets = false, slices.DeleteFunc(p.targets, func(t target) bool { return now >= t.until })
	}
}
