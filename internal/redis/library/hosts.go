package library

import "sync"

// Hosts counts the open connections that have shown some trait, by host. Any goroutine may use it.
type Hosts struct {
	mu   sync.Mutex
	open map[string]int
}

// Add changes a host's count, and returns it.
func (h *Hosts) Add(host string, n int) (count int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.open == nil {
		h.open = make(map[string]int)
	}
	if count = h.open[host] + n; count > 0 {
		h.open[host] = count
	} else {
		delete(h.open, host)
	}
	return count
}
