// Package openfiles divides up the files that a process may have open, so that nothing
// which arrives over the network can take those that its data needs.
package openfiles

import (
	"fmt"
	"math"
	"sync"
	"syscall"
)

// A Limit is the most files that the process may have open.
type Limit int

// Current returns the limit, which another process can change at any time.
func Current() Limit {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return math.MaxInt32
	}
	return Limit(min(limit.Cur, math.MaxInt32))
}

// Tables is the share of the store's cache of open tables. That cannot be resized, so
// it follows the limit at the start.
var Tables = sync.OnceValue(func() int { return Current().tables() })

func (l Limit) tables() int { return min(int(l)/8, 500) }

// own is the share of the connections to peers, the log, and files that are being written.
func (l Limit) own() int { return min(int(l)/4, 8192) }

// Handshakes is the share of peers that have yet to show who they are.
func (l Limit) Handshakes() int { return min(int(l)/16, 1024) }

// HTTP is the share of the monitoring port.
func (l Limit) HTTP() int { return min(int(l)/32, 64) }

// Overflow is the share of clients that find no room: operators, and those who are
// being told so.
func (l Limit) Overflow() int { return min(int(l)/16, 512) }

// Clients is what is left beside the files that the replicas keep open. A few are let in even
// if the limit has fallen below what the others were promised.
func (l Limit) Clients(kept int) int { return max(l.unshared(Tables())-kept, (int(l)-kept)/16, 0) }

func (l Limit) unshared(tables int) int {
	return int(l) - tables - l.own() - l.Handshakes() - l.HTTP() - l.Overflow()
}

// Check says why the limit is too low for a cluster of some number of nodes, and for
// replicas that keep some number of files open.
func (l Limit) Check(nodes, kept int) error {
	const connectionsPerPeer, otherFiles = 5, 64
	needed := Limit(4 * (connectionsPerPeer*nodes + otherFiles))
	for needed.unshared(needed.tables())-kept < int(needed)/16 {
		needed += 64
	}
	if l < needed {
		return fmt.Errorf("the process may open %d files, and needs at least %d, as its data keeps %d open and the cluster has %d nodes: raise its limit (ulimit -n, or LimitNOFILE)",
			l, needed, kept, nodes)
	}
	return nil
}
