package resolver

// Saved answers may be months old, and the names may since have been given to a restored copy of the
// cluster. So none is used until the name servers have had their say on all, or have had time to.

import (
	"encoding/json"
	"slices"
	"sync"
	"time"
)

// savedPatience outlasts the 5 s after which a lookup turns from a silent name server to the next.
const savedPatience = 6 * time.Second

// saved is what outlives a process.
type saved struct {
	Scope string              `json:"scope"`
	Hosts map[string][]string `json:"hosts"`
}

// restored is the state of the answers that an earlier run has saved.
type restored struct {
	usable   chan struct{}   // closed once they may be used
	allow    func()          // closes it
	awaited  map[string]bool // their names whose first lookup has yet to end
	anyInUse bool
}

func (s *restored) isUsable() bool {
	select {
	case <-s.usable:
		return true
	default:
		return false
	}
}

// Restore takes on the answers that Keep has saved, if that was in the same scope. It must
// precede any other use. What cannot be read is looked up again.
func (r *Resolver) Restore(data []byte, scope string) {
	var s saved
	if json.Unmarshal(data, &s) != nil || s.Scope != scope {
		return
	}
	usable := make(chan struct{})
	r.restored = restored{usable: usable, allow: sync.OnceFunc(func() { close(usable) }), awaited: map[string]bool{}}
	time.AfterFunc(savedPatience, r.restored.allow)
	for host, ips := range s.Hosts {
		if len(ips) > 0 {
			r.names[host], r.restored.awaited[host] = &name{ips: ips, saved: true}, true
		}
	}
}

// review weighs the saved answers against a lookup of one of their names, whose ips are nil if it has
// failed. It needs mu to be held.
func (r *Resolver) review(host string, ips []string) {
	s, n := &r.restored, r.names[host]
	delete(s.awaited, host)
	if r.Misled != nil && ips != nil && !slices.ContainsFunc(ips, func(ip string) bool { return slices.Contains(n.ips, ip) }) {
		for _, other := range r.names {
			if other.saved {
				other.ips, other.saved = nil, false
			}
		}
		if clear(s.awaited); s.anyInUse {
			r.Misled()
		}
	}
	if len(s.awaited) == 0 {
		s.allow()
	}
}
