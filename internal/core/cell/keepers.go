package cell

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/forward"
)

// A keeper is a former member that still has the shard's data. No recovery asks it, and yet it has the only
// copy if it was restored from a backup, and then heard of later members, whose folders have been emptied.
// So while one runs, its cell neither offers nor takes an order to go on without its members' folders.

// keeperSilence is how long a keeper counts after its last inquiry.
const keeperSilence = 2 * time.Second

// keepers says when each was last heard.
type keepers map[topology.NodeID]time.Duration

// Keepers returns those that run.
func (c *Cell) Keepers() []topology.NodeID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.keepers)), func(id topology.NodeID) bool { return c.env.Now()-c.keepers[id] >= keeperSilence })
}

// keeperNames lists them, and those of other regions that an order to start empty would pass over.
func (c *Cell) keeperNames() string {
	ids := c.Keepers()
	if c.leader != nil {
		ids = append(ids, c.leader.replicator.OthersKeepers()...)
	}
	var names []string
	for _, id := range ids {
		node, _ := c.env.Lookup(id)
		names = append(names, node.Name)
	}
	return strings.Join(names, ", ")
}

// unlessKept returns the advice to give data up, or what takes its place while there are keepers.
func (c *Cell) unlessKept(advice string) string {
	names := c.keeperNames()
	if names == "" {
		return advice
	}
	return fmt.Sprintf("no order is taken while former members have the shard's data, as %[1]s do: "+
		"if a backup is being restored, begin again at step 1; if not, and the folders are gone for good, stop %[1]s, and keep theirs", names)
}

// passesOverKeepers reports an order that would have the cell go on without what its keepers have.
func (l *leader) passesOverKeepers(r *forward.Request) bool {
	if l.keeperNames() == "" {
		return false
	}
	if r.Kind == call.StartEmpty {
		return l.replicator.Vacant()
	}
	return slices.ContainsFunc(l.givenUp(r), func(id topology.NodeID) bool { return slices.Contains(l.replicator.Forgetful(), id) })
}
