package resolver

import (
	"context"
	"encoding/json"
	"time"
)

const (
	// Keep takes a step every stepInterval. Each looks up one name whose answer is older than
	// refreshAge, and up to firstLookups that have never been asked for.
	stepInterval = time.Second
	refreshAge   = time.Minute
	firstLookups = 20
)

// Keep looks up all of a cluster's host:ports before they are needed, until ctx ends. A
// takeover makes processes talk that never have, and the name servers may have died in the same
// fault. It saves the answers whenever they or their scope have changed.
func (r *Resolver) Keep(ctx context.Context, addresses func() []string, scope func() string, save func([]byte)) {
	var savedChanges int
	var savedScope string
	for stopping := false; !stopping; {
		hosts := hostsOf(addresses())
		r.refresh(hosts)
		select {
		case <-ctx.Done():
			stopping = true
		case <-time.After(stepInterval):
		}
		s := saved{Scope: scope()}
		var changes int
		if s.Hosts, changes = r.answers(hosts); len(s.Hosts) > 0 && (changes != savedChanges || s.Scope != savedScope) {
			data, _ := json.Marshal(s) // only strings
			save(data)
			savedChanges, savedScope = changes, s.Scope
		}
	}
}

func hostsOf(addresses []string) (hosts []string) {
	for _, address := range addresses {
		if host, _, ok := splitName(address); ok {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

func (r *Resolver) refresh(hosts []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	oldest, oldestAt, room := "", time.Now().Add(-refreshAge), firstLookups
	for _, host := range hosts {
		if n := r.name(host); n.askedAt.IsZero() && room > 0 {
			r.start(host, n)
			room--
		} else if n.askedAt.Before(oldestAt) {
			oldest, oldestAt = host, n.askedAt
		}
	}
	if oldest != "" {
		r.start(oldest, r.names[oldest])
	}
}

func (r *Resolver) answers(hosts []string) (ips map[string][]string, changes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	ips = map[string][]string{}
	for _, host := range hosts {
		if n := r.names[host]; n.ips != nil {
			ips[host] = n.ips
		}
	}
	return ips, r.changes
}
