package resolver

// Saved answers may be months old, and the names may since have been given to a restored copy of the
// cluster. So none is used until the name servers have had their say on all, or have had time to.

import (
	"encoding/json"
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
	usable  chan struct{}   // closed once they may be used
	allow   func()          // closes it
	awaited map[string]bool // their names whose first lookup has yet to end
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

// asked notes that a lookup of one of the saved names has ended.
func (s *restored) asked(host string) {
	if delete(s.awaited, host); len(s.awaited) == 0 {
		s.allow()
	}
}
