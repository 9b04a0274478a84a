package client

import (
	"crypto/rand"
	"strings"
	"sync"
	"time"
)

const (
	// drawnPrefix marks the ids that Write draws. A caller can only have one from an UnknownError.
	drawnPrefix = "go:"
	// idLifetime is how long the cluster remembers an id.
	idLifetime = 24 * time.Hour
)

func drawID() string { return drawnPrefix + rand.Text() }

// doubts are the callers' own ids that have ended in an UnknownError, for at least idLifetime.
type doubts struct {
	mutex         sync.Mutex
	recent, older map[string]bool
	since         time.Time
}

// has reports whether a write that a caller names is known to have been in doubt.
func (d *doubts) has(id string) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return strings.HasPrefix(id, drawnPrefix) || d.recent[id] || d.older[id]
}

func (d *doubts) add(id string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if time.Since(d.since) > idLifetime {
		d.recent, d.older, d.since = make(map[string]bool), d.recent, time.Now()
	}
	d.recent[id] = true
}
