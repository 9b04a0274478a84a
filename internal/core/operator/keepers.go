package operator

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

// Keepers says when each was last heard.
type Keepers map[topology.NodeID]time.Duration

// Running returns those that run.
func (k Keepers) Running(now time.Duration) []topology.NodeID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(k)), func(id topology.NodeID) bool { return now-k[id] >= keeperSilence })
}

// keeperNames lists them, and those of other regions that an order to start empty would pass over.
func (o *Orders) keeperNames() string {
	ids := append(o.Leader.Keepers(), o.Replicator.OthersKeepers()...)
	var names []string
	for _, id := range ids {
		node, _ := o.Env.Lookup(id)
		names = append(names, node.Name)
	}
	return strings.Join(names, ", ")
}

// unlessKept returns the advice to give data up, or what takes its place while there are keepers.
func (o *Orders) unlessKept(advice string) string {
	names := o.keeperNames()
	if names == "" {
		return advice
	}
	return fmt.Sprintf("no order is taken while former members have the shard's data, as %[1]s do: "+
		"if a backup is being restored, begin again at step 1; if not, and the folders are gone for good, stop %[1]s, and keep theirs", names)
}

// passesOverKeepers reports an order that would have the cell go on without what its keepers have.
func (o *Orders) passesOverKeepers(r *forward.Request) bool {
	if o.keeperNames() == "" {
		return false
	}
	if r.Kind == call.StartEmpty {
		return o.Replicator.Vacant()
	}
	return slices.ContainsFunc(o.givenUp(r), func(id topology.NodeID) bool { return slices.Contains(o.Replicator.Forgetful(), id) })
}
